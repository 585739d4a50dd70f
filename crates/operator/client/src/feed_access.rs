//! Who may read the sites' feeds, and who is subscribed to them.
//!
//! The keys are a verified read. Subscriptions are the replicas' own reports: one counts if f + 1 of
//! the first quorum of answers list it, so Byzantine replicas can neither add nor hide a gateway
//! that is connected to every correct replica.

use std::collections::{BTreeMap, BTreeSet};

use qlease_core::{Digest, ReplicaId, SiteId};
use qlease_registry::{
    GatewayKey, GatewayKeyRecord, Genesis, Query, QueryResult, Request, Response, RulesVersion,
    SiteSummary,
};
use serde::Serialize;

use crate::read::read_result;
use crate::transport::CallEvent;
use crate::{Client, ClientError, SiteDirectory};

/// The most site names in one warning.
const LISTED_SITE_COUNT_MAX: usize = 10;

type SubscriptionReports = BTreeMap<ReplicaId, BTreeSet<(SiteId, Digest)>>;

/// The gateway keys of a cluster, and their use.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct FeedAccess {
    /// False while everybody who reaches a replica can read every site's feed.
    pub is_key_required: bool,
    /// The registered keys by site and name, oldest first.
    pub keys: Vec<GatewayKeyView>,
    /// The sites that have active robots and no key.
    pub sites_without_key: Vec<String>,
    /// The sites to which somebody subscribes without a key of that site.
    pub sites_with_unregistered_gateway: Vec<String>,
}

/// One registered key.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct GatewayKeyView {
    /// The site's name.
    pub site: String,
    /// The gateway's name.
    pub name: String,
    /// The audit log sequence of the decision that added the key.
    pub sequence: u64,
    /// Orders the keys of one gateway that the recovery of release 0.4.0 copied, which all have the sequence 0.
    #[serde(skip)]
    genesis_index: Option<usize>,
    /// The key's fingerprint.
    pub fingerprint: Digest,
    /// Whether a gateway subscribes with the key now.
    pub is_connected: bool,
}

impl Client {
    /// Returns the gateway keys and their use. Needs a quorum.
    pub async fn get_feed_access(&self) -> Result<FeedAccess, ClientError> {
        let ((is_key_required, records), sites, reports) = futures::try_join!(
            self.get_gateway_keys(),
            self.list_sites(),
            self.collect_subscriptions()
        )?;
        let fault_count_max = self.get_trust_bundle().get_fault_count_max();
        let mut access =
            FeedAccess::new(is_key_required, records, &sites, &reports, fault_count_max);
        let has_unordered_keys = access.keys.windows(2).any(|pair| {
            (&pair[0].site, &pair[0].name, 0) == (&pair[1].site, &pair[1].name, pair[1].sequence)
        });
        if has_unordered_keys {
            let genesis = self.get_genesis().await?;
            for key in &mut access.keys {
                key.genesis_index = find_genesis_index(&genesis, key.fingerprint);
            }
            access.keys.sort();
        }
        Ok(access)
    }

    pub(crate) async fn get_gateway_keys(
        &self,
    ) -> Result<(bool, Vec<GatewayKeyRecord>), ClientError> {
        read_result!(self, Query::GatewayKeys, QueryResult::GatewayKeys { is_required, records } => (is_required, records))
    }

    async fn collect_subscriptions(&self) -> Result<SubscriptionReports, ClientError> {
        let mut call = self
            .transport
            .call_all(Request::GetSubscriptions, self.timeout);
        let mut reports = BTreeMap::new();
        while reports.len() < call.get_trust_bundle().get_quorum_size() {
            if let CallEvent::Reply(reply) =
                call.receive_event().await.map_err(ClientError::NoQuorum)?
                && let Response::Subscriptions(subscriptions) = reply.response
            {
                reports.insert(reply.replica_id, subscriptions);
            }
        }
        Ok(reports)
    }
}

impl FeedAccess {
    /// Describes what an administrator should correct, each with its remedy.
    pub fn list_warnings(&self) -> Vec<String> {
        if !self.is_key_required {
            return vec![
                "feeds are open: anybody who reaches a replica can read every site's robots and zones; \
                 give each gateway a key, then run `qlease gateway-key require`"
                    .into(),
            ];
        }
        let problems = [
            (
                &self.sites_without_key,
                "robots get no lease, because no gateway key is registered for",
            ),
            (
                &self.sites_with_unregistered_gateway,
                "replicas refuse a gateway without a valid key for",
            ),
        ];
        problems
            .into_iter()
            .filter(|(sites, _)| !sites.is_empty())
            .map(|(sites, problem)| {
                format!(
                    "{problem} {}; see `qlease gateway-key add`",
                    format_sites(sites)
                )
            })
            .collect()
    }

    /// Finds the unused keys whose gateway is connected with a newer one.
    pub fn find_superseded_keys(&self) -> Vec<&GatewayKeyView> {
        let gateways = self
            .keys
            .chunk_by(|left, right| (&left.site, &left.name) == (&right.site, &right.name));
        gateways
            .flat_map(|keys| {
                let newest_in_use = keys.iter().rfind(|key| key.is_connected);
                keys.iter().filter(move |key| {
                    !key.is_connected
                        && newest_in_use.is_some_and(|newest| {
                            (key.sequence, key.genesis_index)
                                < (newest.sequence, newest.genesis_index)
                        })
                })
            })
            .collect()
    }

    /// Finds the sites whose connected gateways all use one of `fingerprints`.
    pub fn find_dependent_sites(&self, fingerprints: &BTreeSet<Digest>) -> Vec<&str> {
        let sites = self.keys.chunk_by(|left, right| left.site == right.site);
        sites
            .filter(|keys| {
                let mut connected = keys.iter().filter(|key| key.is_connected).peekable();
                connected.peek().is_some()
                    && connected.all(|key| fingerprints.contains(&key.fingerprint))
            })
            .map(|keys| keys[0].site.as_str())
            .collect()
    }

    fn new(
        is_key_required: bool,
        records: Vec<GatewayKeyRecord>,
        sites: &[SiteSummary],
        reports: &SubscriptionReports,
        fault_count_max: usize,
    ) -> Self {
        let registered = BTreeSet::from_iter(
            records
                .iter()
                .map(|record| (record.key.site_id, record.key.fingerprint)),
        );
        let sites_with_key = BTreeSet::from_iter(registered.iter().map(|(site_id, _)| *site_id));
        let unregistered_reports = Vec::from_iter(reports.values().map(|report| {
            BTreeSet::from_iter(report.difference(&registered).map(|(site_id, _)| *site_id))
        }));
        let directory = SiteDirectory::from_iter(sites.iter().cloned());
        let mut keys = Vec::from_iter(records.into_iter().map(
            |GatewayKeyRecord { key, sequence }| {
                let listings = reports
                    .values()
                    .filter(|report| report.contains(&(key.site_id, key.fingerprint)));
                GatewayKeyView {
                    is_connected: listings.count() > fault_count_max,
                    site: directory.get_site_name(key.site_id),
                    name: key.name,
                    sequence,
                    genesis_index: None,
                    fingerprint: key.fingerprint,
                }
            },
        ));
        keys.sort();
        let list_sites = |is_listed: &dyn Fn(&SiteSummary) -> bool| {
            sites
                .iter()
                .filter(|site| is_listed(site))
                .map(|site| site.name.clone())
                .collect()
        };
        Self {
            is_key_required,
            keys,
            sites_without_key: list_sites(&|site| {
                site.active_count > 0 && !sites_with_key.contains(&site.id)
            }),
            sites_with_unregistered_gateway: list_sites(&|site| {
                let listings = unregistered_reports
                    .iter()
                    .filter(|report| report.contains(&site.id));
                listings.count() > fault_count_max
            }),
        }
    }
}

/// Returns the midpoint of the key's first and last index in `genesis`. The recovery of release 0.4.0
/// listed the keys there oldest first, and repeated those of unknown order in reverse. No other
/// genesis state has sites.
fn find_genesis_index(genesis: &Genesis, fingerprint: Digest) -> Option<usize> {
    let is_match = |key: &GatewayKey| key.fingerprint == fingerprint;
    let first_index = genesis.gateway_keys.iter().position(is_match)?;
    let last_index = genesis.gateway_keys.iter().rposition(is_match)?;
    (genesis.rules_version >= RulesVersion::V4 && !genesis.sites.is_empty())
        .then_some(first_index.midpoint(last_index))
}

fn format_sites(names: &[String]) -> String {
    match names.split_at_checked(LISTED_SITE_COUNT_MAX) {
        Some((listed, others @ [_, ..])) => {
            format!("{} and {} more", listed.join(", "), others.len())
        }
        _ => names.join(", "),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_byzantine_replicas_neither_add_nor_hide_a_gateway() {
        let site = SiteSummary {
            id: SiteId(1),
            name: "north".into(),
            zone_names: Vec::new(),
            version: Default::default(),
            active_count: 1,
            revoked_count: 0,
        };
        let records = [1, 2].map(|index| GatewayKeyRecord {
            key: GatewayKey {
                site_id: site.id,
                name: "north-1".into(),
                fingerprint: Digest([index; 32]),
            },
            sequence: index.into(),
        });
        let listed_keys: [&[u8]; 5] = [&[1], &[1], &[1], &[2, 3], &[2, 3]];
        let reports = (0..).zip(listed_keys).map(|(replica_index, keys)| {
            let subscriptions = keys.iter().map(|index| (site.id, Digest([*index; 32])));
            (ReplicaId(replica_index), subscriptions.collect())
        });
        let reports = reports.collect();
        let access = FeedAccess::new(true, records.into(), &[site], &reports, 2);
        assert!(
            access
                .keys
                .iter()
                .map(|key| key.is_connected)
                .eq([true, false])
        );
        assert_eq!(access.list_warnings(), [""; 0]);
        assert!(access.find_superseded_keys().is_empty());
    }
}
