//! Fetches changes of epoch from replicas whose identity keys this replica may not know (R11).
//!
//! Peers send the changes with their heartbeats, but a replica that was down while its correct peers
//! were replaced can authenticate none of them. A change carries its own proof, so any sender will do.

use std::sync::Arc;
use std::time::Duration;

use qlease_config::HostAddress;
use qlease_core::{EpochChange, ReplicaId, TrustBundle, codec};
use qlease_net::{Endpoint, Protocol, ServerKey, connect};
use qlease_registry::{ClientRequest, ClientResponse, Request, Response};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::network::Network;
use crate::input::LedgerInput;
use crate::message::{PEER_MESSAGE_SIZE_MAX, PeerMessage};

/// The time between two addresses. A replica that knows its peers recovers before the first.
const FETCH_INTERVAL: Duration = Duration::from_secs(1);

/// Allows for eight changes, 250 kB, at 1 Mbit/s.
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);

impl Network {
    /// Asks each peer's address in turn while the replica is inactive or lacks a quorum of peers.
    /// Runs until it is dropped.
    pub(super) async fn fetch_missed_epochs(&self, bundle: watch::Receiver<Arc<TrustBundle>>) {
        let peers = (0..).map(ReplicaId).zip(&self.addresses);
        for (peer, address) in peers.cycle() {
            sleep(FETCH_INTERVAL).await;
            let (known, metrics) = (bundle.borrow().clone(), &self.dispatcher.context.metrics);
            // A replica that missed its own replacement stays active, and its peers refuse its key.
            let has_quorum = metrics.connected_peers.get() as usize + 1 >= known.get_quorum_size();
            if peer == self.id || (metrics.active.get() == 1 && has_quorum) {
                continue;
            }
            let result = timeout(FETCH_TIMEOUT, fetch_verified_changes(address, &known)).await;
            for change in result.ok().flatten().unwrap_or_default() {
                let input = LedgerInput::Peer(peer, PeerMessage::EpochChange(change));
                // The queue is closed only while the replica stops.
                self.dispatcher.ledger_inputs[0].send((input, None)).ok();
            }
        }
    }
}

/// The sender is not authenticated, so an invalid change must not reach the ledger as evidence.
async fn fetch_verified_changes(
    address: &HostAddress,
    bundle: &TrustBundle,
) -> Option<Vec<EpochChange>> {
    let endpoint = Endpoint {
        address: address.to_string(),
        protocol: Protocol::Client,
        server_key: ServerKey::Unverified,
        identity: None,
    };
    let request = Request::GetEpochChanges {
        after: bundle.epoch,
    };
    let (mut reader, mut writer) = connect(&endpoint).await.ok()?.split(PEER_MESSAGE_SIZE_MAX);
    writer
        .write_frame(&codec::encode(&ClientRequest { id: 0, request }))
        .await
        .ok()?;
    let frame = reader.read_frame().await.ok()?;
    let reply: ClientResponse = codec::decode(&frame, PEER_MESSAGE_SIZE_MAX).ok()?;
    let Response::EpochChanges(changes) = reply.response else {
        return None;
    };
    changes
        .iter()
        .try_fold(bundle, |previous, change| change.verify(previous))
        .ok()?;
    Some(changes)
}
