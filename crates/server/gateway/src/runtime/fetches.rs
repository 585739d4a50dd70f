//! The task that asks the replicas for documents.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use qlease_clock::read_monotonic_time;
use qlease_config::HostAddress;
use qlease_core::ReplicaId;
use qlease_net::Identity;
use qlease_registry::{Request, Response};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::Shared;
use super::replica_connection::{ConnectionPool, create_client_endpoint};
use crate::fetch::{FetchInputs, QuorumFetch};

/// How often the catalog is read for new work.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub(super) struct ReplicaClient {
    pub(super) shared: Arc<Shared>,
    pub(super) addresses: Arc<[HostAddress]>,
    pub(super) identity: Identity,
    pub(super) connections: Arc<ConnectionPool>,
}

impl ReplicaClient {
    /// Runs `fetch` until the future is dropped.
    pub(super) async fn fetch_documents(self, mut fetch: QuorumFetch) -> io::Result<()> {
        let mut requests = JoinSet::new();
        loop {
            let result = tokio::select! {
                Some(result) = requests.join_next() => Some(result?),
                () = sleep(POLL_INTERVAL) => None,
            };
            let read_inputs = || FetchInputs::new(&self.shared.catalog.read());
            let now = read_monotonic_time();
            if let Some((replica, response)) = result {
                fetch.handle_response(now, &read_inputs(), replica, response);
            }
            for publication in fetch.drain_publications() {
                let mut catalog = self.shared.catalog.write();
                catalog.apply_publication(now, publication);
            }
            let inputs = read_inputs();
            for replica in inputs.bundle.iter_replica_ids() {
                let connection = &self.shared.feed_connections[usize::from(replica.0)];
                fetch.set_connected(replica, *connection.borrow());
            }
            while let Some((replica, request)) = fetch.poll_request(now, &inputs) {
                let client = self.clone();
                requests
                    .spawn(async move { (replica, client.send_request(replica, request).await) });
            }
        }
    }

    pub(super) async fn send_request(
        &self,
        replica: ReplicaId,
        request: Request,
    ) -> Option<Response> {
        let bundle = self.shared.catalog.read().epochs.get_current_bundle();
        let keys = bundle.get_replica_keys(replica).ok()?;
        let address = &self.addresses[usize::from(replica.0)];
        let endpoint = create_client_endpoint(address, keys, &self.identity);
        let result = self.connections.send_request(replica, &endpoint, request);
        (result.await)
            .inspect_err(|error| tracing::debug!(%replica, %error, "request to replica failed"))
            .ok()
    }
}
