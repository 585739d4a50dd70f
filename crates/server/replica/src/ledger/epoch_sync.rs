//! Asks one peer at a time for the changes of epoch that this replica missed (R11).

use std::time::Duration;

use qlease_core::{Epoch, MonotonicTime, ReplicaId};

use super::epochs::CHANGE_BATCH_SIZE;
use super::peers::Peers;
use crate::link::{LinkId, Outbox};
use crate::message::PeerMessage;

/// Allows for one batch, 250 kB, at 5 Mbit/s with a round trip of 400 ms.
const BATCH_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct EpochSync {
    last_asked: ReplicaId,
    /// The open epoch after the requested batch, and the deadline of the request.
    request: Option<(Epoch, MonotonicTime)>,
}

impl EpochSync {
    /// Requests the changes from `open_epoch` on, if a request is due. Peers take turns.
    pub(super) fn request_changes(
        &mut self,
        now: MonotonicTime,
        peers: &Peers,
        open_epoch: Epoch,
        outbox: &mut Outbox,
    ) {
        self.request
            .take_if(|(end, deadline)| open_epoch >= *end || now >= *deadline);
        // A peer that is one epoch ahead sends changes without a request.
        let sources = peers
            .iter_connected(now)
            .filter(|(_, heartbeat)| heartbeat.open_epoch > open_epoch.next());
        if self.request.is_none()
            && let Some((peer, heartbeat)) =
                sources.min_by_key(|(peer, _)| (*peer <= self.last_asked, *peer))
        {
            let end = heartbeat
                .open_epoch
                .min(Epoch(open_epoch.0.saturating_add(CHANGE_BATCH_SIZE as u32)));
            (self.last_asked, self.request) = (peer, Some((end, now + BATCH_TIMEOUT)));
            outbox.send_message(
                LinkId::Replica(peer),
                &PeerMessage::GetEpochChanges(open_epoch),
            );
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.request.map(|(_, deadline)| deadline)
    }
}
