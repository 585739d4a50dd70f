//! Decides when a replica that has started may sign again (R6).

use std::collections::BTreeMap;

use aws_lc_rs::hmac;
use qlease_core::{Digest, Height, MonotonicTime, ReplicaId, TrustBundle, codec};

use super::peers::Peers;
use super::records::DiskStatus;
use crate::ReplicaOptions;
use crate::message::{Heartbeat, Nonce, Progress, ProgressMark};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    /// The disk was empty or rolled back, so earlier votes are unknown. A block that contains the
    /// session nonce was undecided when the replica lost its memory, so no earlier vote can be at
    /// a later height than that block.
    Rejoining,
    /// Waiting until the log has reached the heights that 2f peers reported in this session.
    CatchingUp,
    Recovered,
}

impl Stage {
    /// Returns the first stage of a session on `disk`.
    pub(super) fn from_disk_status(disk: &DiskStatus) -> Self {
        if disk.has_votes {
            Self::CatchingUp
        } else {
            Self::Rejoining
        }
    }
}

pub(super) struct Recovery {
    stage: Stage,
    session: Nonce,
    required_reply_count: usize,
    /// Each peer's lowest height in a reply to `session`.
    replies: BTreeMap<ReplicaId, Height>,
    mark_key: hmac::Key,
}

impl Recovery {
    pub(super) fn new(options: &ReplicaOptions, session: Nonce, stage: Stage) -> Self {
        let secret = (
            options.identity_key.get_seed(),
            options.trust_bundle.cluster,
        );
        Self {
            stage,
            session,
            required_reply_count: options.trust_bundle.get_quorum_size() - 1,
            replies: BTreeMap::new(),
            mark_key: hmac::Key::new(
                hmac::HMAC_SHA256,
                &Digest::compute("qlease/progress-key", &secret).0,
            ),
        }
    }

    pub(super) fn get_stage(&self) -> Stage {
        self.stage
    }

    pub(super) fn get_session(&self) -> Nonce {
        self.session
    }

    /// Starts again from `stage`, with a new session so that no earlier reply or block counts.
    pub(super) fn restart_session(&mut self, session: Nonce, stage: Stage) {
        self.session = session;
        self.stage = stage;
        self.replies.clear();
    }

    /// Returns whether `heartbeat` was sent after the start of this session.
    fn is_reply(&self, heartbeat: &Heartbeat) -> bool {
        heartbeat
            .echo
            .is_some_and(|(session, _)| session == self.session)
    }

    /// R6: returns whether 2f peers report in this session that they know no later epoch. Among f + 1
    /// peers one is correct only if none has been replaced while this replica was down.
    pub(super) fn is_epoch_confirmed(
        &self,
        peers: &Peers,
        bundle: &TrustBundle,
        now: MonotonicTime,
    ) -> bool {
        let confirmations = peers.iter_connected(now).filter(|(_, heartbeat)| {
            self.is_reply(heartbeat) && heartbeat.open_epoch <= bundle.epoch
        });
        confirmations.count() + 1 >= bundle.get_quorum_size()
    }

    pub(super) fn handle_heartbeat(&mut self, peer: ReplicaId, heartbeat: &Heartbeat) {
        if !heartbeat.is_rejoining && self.is_reply(heartbeat) {
            // A correct peer's first height is its lowest. A faulty peer may correct a false one.
            let height = self.replies.entry(peer).or_insert(heartbeat.height);
            *height = heartbeat.height.min(*height);
        }
    }

    pub(super) fn remove_reply(&mut self, peer: ReplicaId) {
        self.replies.remove(&peer);
    }

    /// Returns whether a block with `nonces` ends [`Stage::Rejoining`].
    pub(super) fn handle_block_nonces(&mut self, nonces: &[Nonce]) -> bool {
        let has_rejoined = self.stage == Stage::Rejoining && nonces.contains(&self.session);
        if has_rejoined {
            self.stage = Stage::CatchingUp;
        }
        has_rejoined
    }

    /// A reply counts only once its blocks have arrived, so a false height delays nothing.
    pub(super) fn handle_durable_height(&mut self, height: Height) {
        let reply_count = self
            .replies
            .values()
            .filter(|reported| **reported <= height)
            .count();
        if self.stage == Stage::CatchingUp && reply_count >= self.required_reply_count {
            self.stage = Stage::Recovered;
        }
    }

    pub(super) fn create_mark(&self, progress: Progress) -> ProgressMark {
        let mut tag = [0; 32];
        tag.copy_from_slice(hmac::sign(&self.mark_key, &codec::encode(&progress)).as_ref());
        ProgressMark { progress, tag }
    }

    /// Returns whether `mark` proves that this replica was once further than `progress`.
    pub(super) fn detect_rollback(&self, mark: &ProgressMark, progress: Progress) -> bool {
        self.stage != Stage::Rejoining
            && mark.progress > progress
            && hmac::verify(&self.mark_key, &codec::encode(&mark.progress), &mark.tag).is_ok()
    }
}
