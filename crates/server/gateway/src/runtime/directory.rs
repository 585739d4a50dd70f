//! Collects a quorum of replicas' signatures of the newest gateway directory, and the keys of the
//! site's gateways.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use qlease_config::HostAddress;
use qlease_core::directory::{DirectoryStatement, GatewayDirectory, SignedDirectory};
use qlease_core::{ReplicaId, Signature, TrustBundle, codec};
use qlease_net::Identity;
use qlease_registry::{Request, Response};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep, sleep_until};

use super::Shared;
use super::replica_connection::{ConnectionPool, create_client_endpoint};

/// The replicas are asked in turn, this far apart. An unchanged directory costs about 250 bytes.
const POLL_SPACING: Duration = Duration::from_secs(1);
/// The interval between requests to a replica while another has answered with a newer directory.
const POLL_INTERVAL_MIN: Duration = Duration::from_secs(2);
/// The interval between requests for the site's gateway keys. A status request by a gateway causes more.
const KEY_POLL_INTERVAL: Duration = Duration::from_secs(20);
/// The interval between connection attempts.
const RECONNECT_INTERVAL: Duration = Duration::from_secs(15);
/// The additional delay for each byte of a response. It limits a Byzantine replica to 4 kB/s.
const DELAY_PER_BYTE: Duration = Duration::from_micros(250);
/// The delay between the first connections, so that their handshakes do not fill a thin uplink.
const CONNECTION_SPACING: Duration = Duration::from_millis(300);

struct DirectoryCollector {
    shared: Arc<Shared>,
    identity: Identity,
    connections: Arc<ConnectionPool>,
    /// The latest answer of each replica. It is verified at each use, because replicas are replaced.
    answers: Mutex<BTreeMap<ReplicaId, (GatewayDirectory, Signature)>>,
    /// The highest directory version in any answer, verified or not.
    newest_version: watch::Sender<u64>,
    start_time: Instant,
}

/// Keeps the shared directory up to date until the future is dropped.
pub(super) async fn follow_directory(
    shared: Arc<Shared>,
    replica_addresses: Vec<HostAddress>,
    identity: Identity,
    connections: Arc<ConnectionPool>,
) -> io::Result<()> {
    while shared.check_readiness().is_err() {
        sleep(CONNECTION_SPACING).await;
    }
    let collector = Arc::new(DirectoryCollector {
        shared,
        identity,
        connections,
        answers: Mutex::default(),
        newest_version: watch::Sender::default(),
        start_time: Instant::now(),
    });
    let (mut tasks, mut epochs) = (JoinSet::new(), collector.shared.epoch.subscribe());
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
    // A replaced replica's signature verifies no longer, although the directory is unchanged.
    loop {
        tokio::select! {
            Ok(()) = epochs.changed() => collector.publish_directory(),
            Some(result) = tasks.join_next() => result?,
        }
    }
}

impl DirectoryCollector {
    /// Returns when the connection fails or the replica is replaced.
    async fn poll_replica(&self, replica: ReplicaId, address: &HostAddress) -> Option<()> {
        let get_bundle = || self.shared.catalog.read().epochs.get_current_bundle();
        let bundle = get_bundle();
        let keys = bundle.get_replica_keys(replica).ok()?;
        let endpoint = create_client_endpoint(address, keys, &self.identity);
        let (mut known_version, mut newest_version) = (0, self.newest_version.subscribe());
        let mut turns = interval_at(
            self.start_time + POLL_SPACING * replica.0.into(),
            POLL_SPACING * bundle.replicas.len() as u32,
        );
        turns.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut next_key_poll_time = None;
        while get_bundle().find_replica(&keys.identity_key) == Some(replica) {
            let request = if next_key_poll_time.is_some_and(|time| time <= Instant::now()) {
                next_key_poll_time = Some(Instant::now() + KEY_POLL_INTERVAL);
                Request::GetSiteGatewayKeys
            } else {
                Request::SignDirectory { known_version }
            };
            let response = self
                .connections
                .send_request(replica, &endpoint, request)
                .await
                .ok()?;
            let response_size = codec::encode(&response).len() as u32;
            match response {
                Response::SignedDirectory(Some((directory, signature))) => {
                    known_version = directory.version;
                    self.newest_version
                        .send_modify(|version| *version = known_version.max(*version));
                    self.answers.lock().insert(replica, (directory, signature));
                    self.publish_directory();
                    // Gateways connect to each other only once their addresses are published.
                    next_key_poll_time.get_or_insert_with(Instant::now);
                }
                Response::SiteGatewayKeys(keys) => {
                    let bundle = get_bundle();
                    self.shared
                        .site_gateway_keys
                        .lock()
                        .record_answer(&bundle, replica, keys);
                }
                _ => {}
            }
            sleep(POLL_INTERVAL_MIN + DELAY_PER_BYTE * response_size).await;
            let key_poll_time = next_key_poll_time.unwrap_or(Instant::now() + KEY_POLL_INTERVAL);
            tokio::select! {
                _ = turns.tick() => {}
                () = sleep_until(key_poll_time) => {}
                _ = newest_version.wait_for(|version| *version > known_version) => {}
            }
        }
        Some(())
    }

    /// Publishes the newest directory that a quorum of the current bundle has signed.
    fn publish_directory(&self) {
        let answers = self.answers.lock();
        let bundle = self.shared.catalog.read().epochs.get_current_bundle();
        let Some(signed) = combine_answers(&answers, &bundle) else {
            return;
        };
        let state = &mut self.shared.status_table.discovery.lock();
        if signed.directory.version >= state.directory_version {
            state.directory_version = signed.directory.version;
            state.directory = codec::encode(&signed);
        }
    }
}

/// Returns the directory for which `answers` has valid signatures of a quorum of `bundle`.
fn combine_answers(
    answers: &BTreeMap<ReplicaId, (GatewayDirectory, Signature)>,
    bundle: &TrustBundle,
) -> Option<SignedDirectory> {
    let quorum_size = bundle.get_quorum_size();
    let directories = || answers.values().map(|(directory, _)| directory);
    let directory = directories().find(|&candidate| {
        directories().filter(|&other| other == candidate).count() >= quorum_size
    })?;
    let statement = DirectoryStatement::new(bundle, directory);
    let signatures: Vec<_> = answers
        .iter()
        .filter(|&(&replica, (signed, signature))| {
            signed == directory
                && statement
                    .verify_signature(bundle, replica, signature)
                    .is_ok()
        })
        .map(|(replica, (_, signature))| (*replica, signature.clone()))
        .take(quorum_size)
        .collect();
    (signatures.len() == quorum_size).then(|| SignedDirectory {
        directory: directory.clone(),
        signatures,
    })
}
