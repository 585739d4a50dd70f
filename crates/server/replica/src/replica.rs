//! Both halves of a replica as one deterministic state machine.

use std::sync::Arc;

use qlease_core::{ClockReading, Digest, MonotonicTime, ReplicaId, TrustBundle};
use qlease_registry::ReplicaStatus;

use crate::attester::Attester;
use crate::input::{Inputs, LedgerInput};
use crate::keys::KeyStore;
use crate::ledger::Ledger;
use crate::metrics::Metrics;
use crate::storage::Storage;
use crate::{LinkId, ReplicaError, ReplicaOptions, Transmit};

/// A replica without sockets, threads or clocks.
///
/// After every `handle_*` call, drain [`poll_transmit`](Self::poll_transmit). Call
/// [`handle_timeout`](Self::handle_timeout) at [`poll_timeout`](Self::poll_timeout), which may be in
/// the past. `now.monotonic` must never decrease. After an error, drop the replica.
pub struct Replica {
    ledger: Ledger,
    attester: Attester,
}

impl Replica {
    /// Starts a replica from the contents of `storage`.
    pub fn new(
        now: ClockReading,
        options: ReplicaOptions,
        storage: Box<dyn Storage>,
        key_store: Box<dyn KeyStore>,
    ) -> Result<Self, ReplicaError> {
        let metrics = Arc::new(Metrics::default());
        let attester = Attester::new(now, &options, metrics.clone());
        let ledger = Ledger::open(
            options,
            storage,
            key_store,
            metrics,
            attester.get_cluster_clock(),
        )?;
        Ok(Self { ledger, attester })
    }

    /// Handles a frame from `link`. A malformed frame changes no state.
    pub fn handle_frame(
        &mut self,
        now: ClockReading,
        link: LinkId,
        frame: &[u8],
    ) -> Result<(), ReplicaError> {
        self.handle_inputs(now, Inputs::from_frame(link, frame).unwrap_or_default())
    }

    /// Reports that frames can now reach `peer`. This only shortens recovery.
    pub fn handle_peer_connected(
        &mut self,
        now: ClockReading,
        peer: ReplicaId,
    ) -> Result<(), ReplicaError> {
        self.handle_inputs(now, LedgerInput::PeerConnected(peer).into())
    }

    /// Reports that the connection of `link` has closed.
    pub fn handle_disconnected(
        &mut self,
        now: ClockReading,
        link: LinkId,
    ) -> Result<(), ReplicaError> {
        self.handle_inputs(now, Inputs::from_disconnection(link))
    }

    /// Does the work that is due. Calling it early is harmless.
    pub fn handle_timeout(&mut self, now: ClockReading) -> Result<(), ReplicaError> {
        self.handle_inputs(now, Inputs::default())
    }

    /// Returns when [`handle_timeout`](Self::handle_timeout) must next be called.
    pub fn poll_timeout(&self) -> MonotonicTime {
        self.ledger.poll_timeout().min(self.attester.poll_timeout())
    }

    /// Returns the next frame to send.
    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        self.ledger
            .poll_transmit()
            .or_else(|| self.attester.poll_transmit())
    }

    /// Returns the bundle by which the transport must authenticate peers.
    pub fn get_certified_bundle(&self) -> &TrustBundle {
        self.ledger.get_certified_bundle()
    }

    /// Returns whether the transport should stop reading at an urgent submission by `author`.
    pub fn is_author_paused(&self, now: ClockReading, author: &Digest) -> bool {
        self.ledger
            .list_paused_authors(now.monotonic)
            .contains(author)
    }

    /// Returns the status that a client would get.
    pub fn create_status(&self, now: ClockReading) -> ReplicaStatus {
        let mut status = self.ledger.create_status(now.monotonic);
        self.attester.complete_status(now, &mut status);
        status
    }

    fn handle_inputs(&mut self, now: ClockReading, inputs: Inputs) -> Result<(), ReplicaError> {
        let is_ledger_due = inputs.ledger.is_some() || self.ledger.poll_timeout() <= now.monotonic;
        if let Some(input) = inputs.ledger {
            self.ledger.handle_input(now.monotonic, input)?;
        }
        if is_ledger_due {
            self.ledger.advance(now.monotonic)?;
        }
        while let Some(event) = self.ledger.poll_event() {
            self.attester.push_event(event);
        }
        while self.attester.apply_next_event(now) {}
        if let Some(input) = inputs.attester {
            self.attester.handle_input(now, input);
        }
        self.attester.handle_timeout(now);
        Ok(())
    }
}
