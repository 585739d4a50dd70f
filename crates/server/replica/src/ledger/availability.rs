//! Tells the peers which decisions this replica holds (`journal/proposals.md`).
//!
//! A decision enters a proposal when a quorum holds it, so a block waits for no transfer and the
//! proposer does not repeat what the client is still sending.

use std::collections::BTreeSet;
use std::time::Duration;

use qlease_core::{Digest, MonotonicTime, ReplicaId};

use super::context::Context;
use super::heartbeat::HEARTBEAT_INTERVAL;
use super::mempool::Mempool;
use crate::link::{LinkId, encode_frame};
use crate::message::{ANNOUNCEMENT_COUNT_MAX, PeerMessage};

/// The shortest time between two reports. Their packet headers then take 4% of a 5 Mbit/s link.
const REPORT_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct HoldingReporter {
    /// The mempool's arrival count at the last report.
    reported_count: u64,
    next_report_at: MonotonicTime,
    has_unreported_decisions: bool,
    /// The peers that may have lost reports.
    reconnected_peers: BTreeSet<ReplicaId>,
    next_repetition_at: MonotonicTime,
}

impl HoldingReporter {
    pub(super) fn handle_reconnection(&mut self, peer: ReplicaId) {
        self.reconnected_peers.insert(peer);
    }

    /// Sends the reports that are due, if `is_enabled`.
    pub(super) fn send_reports(
        &mut self,
        context: &mut Context,
        mempool: &Mempool,
        now: MonotonicTime,
        is_enabled: bool,
    ) {
        self.has_unreported_decisions =
            is_enabled && self.reported_count < mempool.get_arrival_count();
        if self.has_unreported_decisions && now >= self.next_report_at {
            let names = mempool.list_names_after(self.reported_count);
            send_holdings(context, context.list_peer_ids(), &names);
            self.reported_count = mempool.get_arrival_count();
            (self.next_report_at, self.has_unreported_decisions) = (now + REPORT_INTERVAL, false);
        }
        if is_enabled && !self.reconnected_peers.is_empty() && now >= self.next_repetition_at {
            let peers = std::mem::take(&mut self.reconnected_peers);
            send_holdings(context, peers, &mempool.list_names_after(0));
            self.next_repetition_at = now + HEARTBEAT_INTERVAL;
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.has_unreported_decisions.then_some(self.next_report_at)
    }
}

/// Tells `peers` that this replica holds the decisions with `names`. Needs rules version 3.
pub(super) fn send_holdings(
    context: &mut Context,
    peers: impl IntoIterator<Item = ReplicaId>,
    names: &[Digest],
) {
    let links = Vec::from_iter(peers.into_iter().map(LinkId::Replica));
    for chunk in names.chunks(ANNOUNCEMENT_COUNT_MAX) {
        let frame = encode_frame(&PeerMessage::Holdings(chunk.to_vec()));
        context.outbox.send_frame(links.iter().copied(), &frame);
    }
}
