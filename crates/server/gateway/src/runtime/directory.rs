//! Collects a quorum of replicas' signatures of the newest gateway directory.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use qlease_config::HostAddress;
use qlease_core::directory::{
    DirectoryStatement, GatewayDirectory, SIGNED_DIRECTORY_SIZE_MAX, SignedDirectory,
};
use qlease_core::{ReplicaId, Signature, TrustBundle, codec};
use qlease_net::{Endpoint, Identity, Protocol, ServerKey, connect};
use qlease_registry::{ClientRequest, ClientResponse, Request, Response};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::Shared;

/// The interval between requests to one replica. An unchanged directory costs about 250 bytes.
const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// The interval between connection attempts. A replica of an earlier release closes each connection.
const RECONNECT_INTERVAL: Duration = Duration::from_secs(15);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
/// The delay between the first connections, so that their handshakes do not fill a thin uplink.
const CONNECTION_SPACING: Duration = Duration::from_millis(300);

struct DirectoryCollector {
    shared: Arc<Shared>,
    identity: Identity,
    /// The latest answer of each replica. It is verified at each use, because replicas are replaced.
    answers: Mutex<BTreeMap<ReplicaId, (GatewayDirectory, Signature)>>,
}

/// Keeps the shared directory up to date until the future is dropped.
pub(super) async fn follow_directory(
    shared: Arc<Shared>,
    replica_addresses: Vec<HostAddress>,
    identity: Identity,
) -> io::Result<()> {
    while shared.check_readiness().is_err() {
        sleep(CONNECTION_SPACING).await;
    }
    let collector = Arc::new(DirectoryCollector {
        shared,
        identity,
        answers: Mutex::default(),
    });
    let mut tasks = JoinSet::new();
    for (replica, address) in (0..).map(ReplicaId).zip(replica_addresses) {
        let collector = collector.clone();
        tasks.spawn(async move {
            loop {
                collector.poll_replica(replica, &address).await;
                sleep(RECONNECT_INTERVAL + CONNECTION_SPACING * replica.0.into()).await;
            }
        });
        sleep(CONNECTION_SPACING).await;
    }
    tasks.join_all().await;
    Ok(())
}

impl DirectoryCollector {
    /// Returns when the connection fails or the replica is replaced.
    async fn poll_replica(&self, replica: ReplicaId, address: &HostAddress) -> Option<()> {
        let get_bundle = || self.shared.catalog.read().epochs.get_current_bundle();
        let bundle = get_bundle();
        let key = &bundle.get_replica_keys(replica).ok()?.identity_key;
        let endpoint = Endpoint {
            address: address.to_string(),
            protocol: Protocol::Client,
            server_key: ServerKey::Pinned(key.clone()),
            identity: Some(self.identity.clone()),
        };
        let connection = timeout(REQUEST_TIMEOUT, connect(&endpoint))
            .await
            .ok()?
            .ok()?;
        let (mut reader, mut writer) = connection.split(SIGNED_DIRECTORY_SIZE_MAX);
        let mut known_version = 0;
        while get_bundle().find_replica(key) == Some(replica) {
            let request = Request::SignDirectory { known_version };
            writer
                .write_frame(&codec::encode(&ClientRequest { id: 0, request }))
                .await
                .ok()?;
            let frame = timeout(REQUEST_TIMEOUT, reader.read_frame())
                .await
                .ok()?
                .ok()?;
            let ClientResponse { response, .. } =
                codec::decode(&frame, SIGNED_DIRECTORY_SIZE_MAX).ok()?;
            if let Response::SignedDirectory(Some((directory, signature))) = response {
                known_version = directory.version;
                self.add_answer(&get_bundle(), replica, directory, signature);
            }
            sleep(POLL_INTERVAL).await;
        }
        Some(())
    }

    /// Publishes `directory` once a quorum of the current `bundle` has signed it.
    fn add_answer(
        &self,
        bundle: &TrustBundle,
        replica: ReplicaId,
        directory: GatewayDirectory,
        signature: Signature,
    ) {
        let mut answers = self.answers.lock();
        answers.insert(replica, (directory.clone(), signature));
        let statement = DirectoryStatement::new(bundle, &directory);
        let signatures: Vec<_> = answers
            .iter()
            .filter(|&(&replica, (signed, signature))| {
                *signed == directory
                    && statement
                        .verify_signature(bundle, replica, signature)
                        .is_ok()
            })
            .map(|(replica, (_, signature))| (*replica, signature.clone()))
            .take(bundle.get_quorum_size())
            .collect();
        let state = &mut self.shared.status_table.lock().discovery;
        if signatures.len() == bundle.get_quorum_size()
            && directory.version >= state.directory_version
        {
            state.directory_version = directory.version;
            state.directory = codec::encode(&SignedDirectory {
                directory,
                signatures,
            });
        }
    }
}
