//! Schedules, builds and sends this replica's heartbeats.

use std::time::Duration;

use qlease_core::{Height, MonotonicTime, ReplicaId};

use super::context::Context;
use super::epochs::Epochs;
use super::mempool::Mempool;
use super::peers::Peers;
use super::phase::Phase;
use super::recovery::Recovery;
use super::snapshot::SnapshotInstaller;
use crate::link::LinkId;
use crate::message::{Heartbeat, PeerMessage};

/// The time between heartbeats of an idle replica, and thus between repetitions of a lost message.
pub(super) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct HeartbeatTimer {
    due_at: MonotonicTime,
}

impl HeartbeatTimer {
    /// Makes the next heartbeat due at once.
    pub(super) fn request_heartbeat(&mut self) {
        self.due_at = MonotonicTime::ZERO;
    }

    /// Returns whether a heartbeat is due at `now`, and if so schedules the next.
    pub(super) fn poll_heartbeat(&mut self, now: MonotonicTime) -> bool {
        let is_due = now >= self.due_at;
        if is_due {
            self.due_at = now + HEARTBEAT_INTERVAL;
        }
        is_due
    }

    pub(super) fn poll_timeout(&self) -> MonotonicTime {
        self.due_at
    }
}

/// Creates the part of a heartbeat that is the same for all peers.
pub(super) fn create_heartbeat(
    context: &Context,
    phase: &Phase,
    recovery: &Recovery,
    epochs: &Epochs,
) -> Heartbeat {
    let log = phase.get_log();
    Heartbeat {
        session: recovery.get_session(),
        is_rejoining: !context.disk.has_votes,
        height: phase.get_height().max(context.disk.minimum_height),
        first_block_height: log.map_or(Height(u64::MAX), |log| log.state.first_block_height),
        open_epoch: epochs.find_open_epoch(),
        progress: recovery.create_mark(context.get_signed_progress(phase)),
        echo: None,
        snapshot_request: None,
        pending: Vec::new(),
    }
}

/// Completes `heartbeat` for each of `recipients`, and sends it.
pub(super) fn send_heartbeat(
    context: &mut Context,
    peers: &Peers,
    installer: &SnapshotInstaller,
    mempool: &Mempool,
    now: MonotonicTime,
    template: &Heartbeat,
    recipients: impl IntoIterator<Item = ReplicaId>,
) {
    for (peer, missed_digests) in mempool.list_missed_decisions(now, recipients) {
        let mut heartbeat = template.clone();
        heartbeat.pending = missed_digests;
        let mark = context.progress_record.get_mark(peer);
        heartbeat.echo = peers.get_session(peer).map(|session| (session, mark));
        heartbeat.snapshot_request = installer.create_request(peer);
        context
            .outbox
            .send_message(LinkId::Replica(peer), &PeerMessage::Heartbeat(heartbeat));
    }
}
