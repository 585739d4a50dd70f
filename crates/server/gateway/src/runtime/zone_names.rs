//! Collects the replicas' signatures of the site's zone names, and serves the table to agents.
//!
//! The gateway asks the replicas only after a robot has asked it, so a steady site costs nothing.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use qlease_config::HostAddress;
use qlease_core::zone_names::{ZONE_TABLE_SIZE_MAX, ZoneDatagram, ZoneTable};
use qlease_core::{ReplicaId, SiteId, TrustBundle, codec};
use qlease_net::Identity;
use qlease_registry::{Request, Response};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::Shared;
use super::replica_connection::{FetchResult, ReplicaConnection, create_client_endpoint};
use crate::{AddressPair, Outbox, Outcome};

/// The shortest interval between two requests to a replica, which any datagram can cause.
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The longest pause after a failure. A replica of the previous release closes every connection
/// that asks, and each handshake costs about 15 kB of the uplink.
const RETRY_DELAY_MAX: Duration = Duration::from_secs(16);

/// A longer cause counts as a failure, so that a Byzantine replica cannot fill the uplink with it.
const UNAVAILABLE_CAUSE_SIZE_MAX: usize = 512;

/// How long a connection stays open without a request, which saves handshakes.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Debug, Default)]
pub(super) struct ZoneNames {
    /// The encoded table and its zone count.
    served: RwLock<(Vec<u8>, usize)>,
    /// Each replica's latest table, with its one verified signature.
    answers: Mutex<BTreeMap<ReplicaId, ZoneTable>>,
    demand: watch::Sender<()>,
}

impl ZoneNames {
    pub(super) fn handle_datagram(
        &self,
        source: AddressPair,
        datagram: &[u8],
        outbox: &mut Outbox,
    ) -> Outcome {
        let (table, zone_count) = &*self.served.read();
        let request = ZoneDatagram::decode(datagram).ok();
        let Some(reply) = request.and_then(|request| request.create_reply(table, *zone_count))
        else {
            return Outcome::Malformed;
        };
        self.demand.send_replace(());
        outbox.write_burst(source, |output| codec::encode_into(&reply, output));
        Outcome::Object
    }

    fn set_answer(
        &self,
        bundle: &TrustBundle,
        site: SiteId,
        replica: ReplicaId,
        answer: ZoneTable,
    ) {
        self.answers.lock().insert(replica, answer);
        self.rebuild_table(bundle, site);
    }

    /// Discards the answers of replaced replicas, and serves the longest table of the others.
    fn rebuild_table(&self, bundle: &TrustBundle, site: SiteId) {
        let mut answers = self.answers.lock();
        answers.retain(|_, table| table.verify_signatures(bundle, site).is_ok());
        // With one signature more than agents need, their table outlasts a replacement.
        if let Some(table) = combine_answers(&answers, bundle.get_fault_count_max() + 2) {
            *self.served.write() = (codec::encode(&table), table.name_hashes.len());
        }
    }
}

/// Rebuilds the served table in each epoch, before the robots ask for it.
pub(super) async fn follow_epochs(shared: Arc<Shared>) -> io::Result<()> {
    let mut epochs = shared.epoch.subscribe();
    while epochs.changed().await.is_ok() {
        let site = shared.catalog.read().site.id;
        let bundle = shared.catalog.read().epochs.get_current_bundle();
        shared.zone_names.rebuild_table(&bundle, site);
    }
    Ok(())
}

/// Returns the longest table that `signer_count` replicas signed.
fn combine_answers(
    answers: &BTreeMap<ReplicaId, ZoneTable>,
    signer_count: usize,
) -> Option<ZoneTable> {
    let combine_signatures = |candidate: &ZoneTable| ZoneTable {
        name_hashes: candidate.name_hashes.clone(),
        signatures: answers
            .values()
            .filter(|answer| answer.name_hashes == candidate.name_hashes)
            .take(signer_count)
            .flat_map(|answer| answer.signatures.clone())
            .collect(),
    };
    answers
        .values()
        .map(combine_signatures)
        .filter(|table| table.signatures.len() == signer_count)
        .max_by_key(|table| table.name_hashes.len())
}

/// Keeps the answer of one replica current, so that a slow replica delays no other.
pub(super) async fn follow_replica(
    shared: Arc<Shared>,
    replica: ReplicaId,
    address: HostAddress,
    identity: Identity,
) -> io::Result<()> {
    let mut connection = shared.feed_connections[usize::from(replica.0)].subscribe();
    let mut fetcher = Fetcher {
        demand: shared.zone_names.demand.subscribe(),
        retry_delay: POLL_INTERVAL,
        shared,
        replica,
    };
    // While the feed has no connection, an attempt would only lengthen the backoff.
    while fetcher.demand.changed().await.is_ok()
        && connection
            .wait_for(|&is_connected| is_connected)
            .await
            .is_ok()
    {
        if let Err(error) = fetcher.poll_replica(&address, &identity).await {
            tracing::debug!(%replica, %error, "cannot fetch the zone names");
            if timeout(fetcher.retry_delay, connection.changed())
                .await
                .is_ok()
            {
                // The feed's connection has ended too, so the next attempt follows its return.
                fetcher.demand.mark_changed();
                fetcher.retry_delay = POLL_INTERVAL;
            } else {
                fetcher.retry_delay = (2 * fetcher.retry_delay).min(RETRY_DELAY_MAX);
            }
        }
    }
    Ok(())
}

struct Fetcher {
    shared: Arc<Shared>,
    replica: ReplicaId,
    demand: watch::Receiver<()>,
    retry_delay: Duration,
}

impl Fetcher {
    /// Asks over one connection until the robots stop asking or the epoch changes.
    async fn poll_replica(
        &mut self,
        address: &HostAddress,
        identity: &Identity,
    ) -> FetchResult<()> {
        let (catalog, names) = (&self.shared.catalog, &self.shared.zone_names);
        let site = catalog.read().site.id;
        let bundle = catalog.read().epochs.get_current_bundle();
        let is_valid = |table: &ZoneTable| {
            matches!(table.signatures[..], [(signer, _)] if signer == self.replica)
                && table.verify_signatures(&bundle, site).is_ok()
        };
        let previous = names.answers.lock().get(&self.replica).cloned();
        let previous = previous.filter(is_valid);
        let mut zone_count = previous.as_ref().map(|table| table.name_hashes.len());

        let keys = bundle.get_replica_keys(self.replica)?;
        let endpoint = create_client_endpoint(address, keys, identity);
        let mut connection = ReplicaConnection::open(&endpoint, ZONE_TABLE_SIZE_MAX).await?;
        while catalog.read().epochs.get_current_epoch() == bundle.epoch {
            let request = Request::GetZoneTable {
                site,
                zone_count_min: zone_count.map_or(0, |count| count as u16 + 1),
            };
            match connection.send_request(request).await? {
                Response::ZoneTable(None) => {}
                // No connection changes when the replica has recovered, so nothing would end a backoff.
                Response::Unavailable(cause) if cause.len() <= UNAVAILABLE_CAUSE_SIZE_MAX => {
                    if names.served.read().0.is_empty() {
                        self.demand.mark_changed();
                    }
                }
                Response::ZoneTable(Some(table))
                    if Some(table.name_hashes.len()) > zone_count && is_valid(&table) =>
                {
                    zone_count = Some(table.name_hashes.len());
                    let current_bundle = catalog.read().epochs.get_current_bundle();
                    names.set_answer(&current_bundle, site, self.replica, table);
                }
                _ => {
                    return Err("response is not a longer zone table with a valid signature".into());
                }
            }
            sleep(POLL_INTERVAL).await;
            if timeout(IDLE_TIMEOUT, self.demand.changed()).await.is_err() {
                self.retry_delay = POLL_INTERVAL;
                return Ok(());
            }
        }
        self.demand.mark_changed();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use qlease_fixtures::TestCluster;

    use super::*;

    #[test]
    fn answer_of_a_replaced_replica_is_not_served() {
        let (names, site) = (ZoneNames::default(), SiteId(1));
        let [old, new] = [1, 2].map(TestCluster::new);
        for (replica, cluster) in (0..).zip([&old, &new, &new, &new, &new]) {
            let answer = cluster.sign_zone_table(site, &["dock"], [replica]);
            names.set_answer(&cluster.bundle, site, ReplicaId(replica), answer);
        }
        let table: ZoneTable = codec::decode(&names.served.read().0, ZONE_TABLE_SIZE_MAX).unwrap();
        assert_eq!(table.verify(&new.bundle, site), Ok(()));
    }

    #[test]
    fn served_table_has_a_spare_signature_before_and_after_a_replacement() {
        let (names, site, cluster) = (ZoneNames::default(), SiteId(1), TestCluster::new(1));
        for replica in 0..5 {
            let answer = cluster.sign_zone_table(site, &["dock"], [replica]);
            names.set_answer(&cluster.bundle, site, ReplicaId(replica), answer);
        }
        let mut next_bundle = cluster.bundle.clone();
        next_bundle.replicas[0] = TestCluster::new(2).bundle.replicas[0].clone();
        for bundle in [&cluster.bundle, &next_bundle] {
            names.rebuild_table(bundle, site);
            let table: ZoneTable =
                codec::decode(&names.served.read().0, ZONE_TABLE_SIZE_MAX).unwrap();
            assert_eq!(
                (table.verify(bundle, site), table.signatures.len()),
                (Ok(()), 4)
            );
        }
    }

    #[test]
    fn longest_table_with_three_signers_is_served_despite_two_byzantine_replicas() {
        let (cluster, site) = (TestCluster::new(1), SiteId(1));
        let (old, new) = (&["dock"][..], &["dock", "lift"][..]);
        let forged = &["lift", "dock", "yard"][..];
        let (mut answers, mut zone_counts) = (BTreeMap::new(), Vec::new());
        for (replica, names) in (0..).zip([forged, forged, old, old, old, new, new]) {
            let answer = cluster.sign_zone_table(site, names, [replica]);
            answers.insert(ReplicaId(replica), answer);
            zone_counts
                .push(combine_answers(&answers, 3).map_or(0, |table| table.name_hashes.len()));
        }
        assert_eq!(zone_counts, [0, 0, 0, 0, 1, 1, 1]);
        answers.insert(ReplicaId(2), cluster.sign_zone_table(site, new, [2]));
        let table = combine_answers(&answers, 3).unwrap();
        assert_eq!(table.name_hashes.len(), 2);
        assert_eq!(table.verify(&cluster.bundle, site), Ok(()));
    }
}
