//! Byzantine replicas. Each runs the real core, and the adversary rewrites what it sends.

use std::collections::BTreeMap;

use bytes::Bytes;
use qlease_byzantine::{
    self as byzantine, Behaviours, ByzantineSettings, ClientTraffic, ConsensusTraffic, Feed,
    Signer, rewrite_peer_message,
};
use qlease_consensus::Claim;
use qlease_core::{Digest, Epoch, ReplicaId, WallTime};
use qlease_fixtures::mutate_bytes;
use qlease_replica::message::PeerMessage;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::Node;
use crate::node::{GATEWAY_SITES, to_site_id};
use crate::process::replica::ReplicaProcess;
use crate::process::{decode_frame, encode_frame};

/// What the Byzantine replicas do. The default is to follow the protocol.
#[derive(Clone, Copy, Debug, Default)]
pub struct Behaviour {
    /// The probability that a frame is withheld.
    pub drop_probability: f64,
    /// The probability that a frame is corrupted, and also that an old frame is replayed.
    pub tampering_probability: f64,
    /// The probability that a receiver gets an empty block instead of a proposal, or a nil vote.
    /// At 1 this is censorship, and below 1 it is equivocation.
    pub equivocation_probability: f64,
    /// Proposes only empty blocks, and otherwise votes correctly, which keeps it the proposer.
    pub proposes_empty_blocks: bool,
    /// Signs each receipt at commit, without the delay of R2.
    pub acknowledges_early: bool,
    /// Attests whatever a lagging replica attests, with an expiry an hour ahead.
    pub signs_stale_state: bool,
    /// Reports a time an hour in the past to peers and robots.
    pub understates_time: bool,
    /// Reports height 0 in every status message (R6).
    pub understates_height: bool,
    /// One more behaviour that rewrites outgoing messages.
    pub additional: Option<byzantine::Behaviour>,
}

#[derive(Default)]
struct ByzantineReplica {
    /// By epoch, and by whether the signer has the attestation key.
    signers: BTreeMap<(Epoch, bool), Signer>,
    consensus: ConsensusTraffic,
    clients: ClientTraffic,
    feeds: BTreeMap<Node, Feed>,
}

pub(crate) struct Adversary {
    pub(crate) behaviour: Behaviour,
    /// For each gateway, the header that a replica with hidden commits last attested.
    pub(crate) stale_headers: BTreeMap<Node, Digest>,
    replicas: BTreeMap<ReplicaId, ByzantineReplica>,
    old_frames: BTreeMap<Node, Bytes>,
    rng: ChaCha8Rng,
}

impl Adversary {
    pub(crate) fn new(rng: ChaCha8Rng) -> Self {
        Self {
            behaviour: Behaviour::default(),
            stale_headers: BTreeMap::new(),
            replicas: BTreeMap::new(),
            old_frames: BTreeMap::new(),
            rng,
        }
    }

    /// Makes the Byzantine replicas follow the protocol, and returns their previous behaviour. They
    /// forget the blocks that they altered, for which they would otherwise keep voting.
    pub(crate) fn take_behaviour(&mut self) -> Behaviour {
        for replica in self.replicas.values_mut() {
            replica.consensus = ConsensusTraffic::default();
        }
        std::mem::take(&mut self.behaviour)
    }

    /// Returns the frames that `receiver` gets instead of `frame`.
    pub(crate) fn rewrite_frame(
        &mut self,
        now: WallTime,
        sender: &ReplicaProcess,
        receiver: Node,
        frame: Bytes,
    ) -> Vec<Bytes> {
        if self.rng.random_bool(self.behaviour.drop_probability) {
            return Vec::new();
        }
        let mut frames = self
            .rewrite_message(now, sender, receiver, &frame)
            .unwrap_or_else(|| vec![frame]);
        if frames.is_empty() {
            return frames;
        }
        if self.rng.random_bool(self.behaviour.tampering_probability) {
            frames.extend(self.old_frames.insert(receiver, frames[0].clone()));
        }
        if self.rng.random_bool(self.behaviour.tampering_probability) {
            frames[0] = mutate_bytes(&frames[0], &mut self.rng).into();
        }
        frames
    }

    fn select_behaviours(&mut self, now: WallTime) -> Behaviours<'static> {
        use byzantine::Behaviour::*;
        let behaviour = self.behaviour;
        let equivocates = self.rng.random_bool(behaviour.equivocation_probability);
        let behaviours = [
            (
                equivocates || behaviour.proposes_empty_blocks,
                ProposeEmptyBlocks,
            ),
            (equivocates, VoteNil),
            (behaviour.acknowledges_early, AcknowledgeEarly),
            (behaviour.signs_stale_state, ProlongLaggingState),
            (behaviour.understates_time, UnderstateTime),
            (behaviour.understates_height, UnderstateHeight),
        ]
        .into_iter()
        .filter_map(|(is_active, behaviour)| is_active.then_some(behaviour))
        .chain(behaviour.additional)
        .collect();
        let settings = ByzantineSettings {
            behaviours,
            ..ByzantineSettings::default()
        };
        Behaviours::new(now, vec![(0, settings)], &mut self.rng, |_, _| {})
    }

    fn rewrite_message(
        &mut self,
        now: WallTime,
        sender: &ReplicaProcess,
        receiver: Node,
        frame: &[u8],
    ) -> Option<Vec<Bytes>> {
        let behaviours = &self.select_behaviours(now);
        let (id, bundle) = (sender.get_id(), sender.get_bundle());
        let state = self.replicas.entry(id).or_default();
        // A replica can lack its attestation key for part of an epoch, and only feeds need it.
        let attestation_key = matches!(receiver, Node::Gateway(_))
            .then(|| sender.find_attestation_key())
            .flatten();
        let signer = state
            .signers
            .entry((bundle.epoch, attestation_key.is_some()))
            .or_insert_with(|| {
                let identity_key = sender.get_identity_key();
                let attestation_key = attestation_key.unwrap_or_else(|| identity_key.clone());
                Signer::new(id, bundle.clone(), identity_key.clone(), attestation_key)
            });
        Some(match receiver {
            Node::Replica(index) => {
                let messages = match decode_frame(frame)? {
                    PeerMessage::Consensus(message) => state
                        .consensus
                        .rewrite_message(ReplicaId(index), message, Vec::new, behaviours, signer)
                        .into_iter()
                        .map(PeerMessage::Consensus)
                        .collect(),
                    message => rewrite_peer_message(message, Vec::new, behaviours),
                };
                messages.iter().map(encode_frame).collect()
            }
            Node::Gateway(index) => {
                let message = decode_frame(frame)?;
                let feed = state
                    .feeds
                    .entry(receiver)
                    .or_insert_with(|| Feed::new(to_site_id(GATEWAY_SITES[usize::from(index)])));
                feed.lagging_hash = self.stale_headers.get(&receiver).copied();
                feed.observe_message(now, &message);
                feed.rewrite_message(message, behaviours, signer)
                    .iter()
                    .map(encode_frame)
                    .collect()
            }
            _ => state
                .clients
                .rewrite_response(decode_frame(frame)?, behaviours, signer)
                .iter()
                .map(encode_frame)
                .collect(),
        })
    }
}

/// Returns whether a frame between replicas can tell its receiver of a commit or a closed epoch.
pub(crate) fn reveals_commit(frame: &[u8]) -> bool {
    match decode_frame(frame) {
        Some(PeerMessage::Consensus(message)) => message
            .get_statements()
            .iter()
            .any(|signed| matches!(signed.statement.claim, Claim::Precommit(Some(_)))),
        Some(
            PeerMessage::Blocks(_)
            | PeerMessage::Segment(_)
            | PeerMessage::Manifest(_)
            | PeerMessage::Closing(..)
            | PeerMessage::EpochChange(_),
        ) => true,
        _ => false,
    }
}
