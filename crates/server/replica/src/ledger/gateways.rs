//! What the ledger tells gateways, and what it knows of them.

use std::collections::{BTreeMap, BTreeSet};

use qlease_core::zone_names::{ZoneStatement, ZoneTable};
use qlease_core::{Digest, RobotId, SiteId, WallTime};
use qlease_registry::{Operator, OperatorLimits, ReaderList, Registry, Response};

use super::context::Context;
use super::phase::Phase;
use crate::ReplicaOptions;
use crate::event::LedgerEvent;
use crate::link::LinkId;

#[derive(Default)]
pub(super) struct Gateways {
    sites: BTreeMap<LinkId, SiteId>,
}

impl Gateways {
    pub(super) fn add_subscription(&mut self, link: LinkId, site: SiteId) {
        self.sites.insert(link, site);
    }

    pub(super) fn remove_subscription(&mut self, link: LinkId) {
        self.sites.remove(&link);
    }

    /// Lists the site and key fingerprint of each served or refused subscription that `limits` may read.
    pub(super) fn list_subscriptions(
        &self,
        limits: Option<&OperatorLimits>,
    ) -> BTreeSet<(SiteId, Digest)> {
        self.sites
            .iter()
            .filter(|(_, site)| limits.is_some_and(|limits| limits.can_read_site(**site)))
            .map(|(link, site)| (*site, link.get_key_hash()))
            .collect()
    }
}

/// Tells the attester who may read feeds in the durable `registry`, and whether the report readers changed.
pub(super) fn publish_access(context: &mut Context, registry: &Registry) {
    let keys = registry.gateway_keys().clone();
    context.events.push_back(LedgerEvent::GatewayKeys(keys));
    let hash = hash_reader_restrictions(registry);
    if std::mem::replace(&mut context.reader_restriction_hash, hash) != hash {
        let sequence = registry.log_head().sequence;
        (context.events).push_back(LedgerEvent::ReadersChanged(sequence));
    }
}

/// Hashes the removals and limits of keys, if there are any. A new reader itself causes a gateway's poll.
fn hash_reader_restrictions(registry: &Registry) -> Option<Digest> {
    let configuration = registry.get_configuration();
    let removal_count = configuration.removed_operator_keys.len()
        + registry.gateway_keys().get_withdrawn_keys().len();
    let limits = (configuration.operators.iter()).map(|(key, operator)| (key, &*operator.limits));
    let limits = Vec::from_iter(limits.filter(|(_, limits)| !limits.is_default()));
    (removal_count > 0 || !limits.is_empty())
        .then(|| Digest::compute("qlease/reader-restrictions", &(removal_count, limits)))
}

/// Returns whether the key with `key_hash` may read the feed of some site.
pub(super) fn has_gateway_access(phase: &Phase, key_hash: &Digest) -> bool {
    phase.get_log().is_some_and(|log| {
        let keys = log.state.registry.gateway_keys();
        !keys.is_required() || keys.contains_key(key_hash)
    })
}

/// Lists the operators' keys that may read the reports of the gateway with the key `caller` at `time`.
pub(super) fn list_report_readers(phase: &Phase, caller: &Digest, time: WallTime) -> ReaderList {
    let Some(registry) = phase.get_registry() else {
        return ReaderList::default();
    };
    let site = registry.gateway_keys().find_site_id(caller);
    let operators = registry.get_configuration().operators.iter();
    let readers = operators.filter(|(_, Operator { limits, .. })| {
        !limits.has_ended(time)
            && site.map_or(limits.read_sites.is_none(), |site| {
                limits.can_read_site(site)
            })
    });
    let compute_remaining_ms =
        |end: WallTime| end.saturating_duration_since(time).as_millis() as u64;
    let keys = readers.map(|(key, operator)| (*key, operator.limits.end.map(compute_remaining_ms)));
    ReaderList {
        sequence: registry.log_head().sequence,
        keys: keys.collect(),
    }
}

/// Lists the keys of the gateways that share a site with the key `caller`.
pub(super) fn list_site_gateways(registry: &Registry, caller: &Digest) -> ReaderList {
    let keys = registry.gateway_keys().list_site_keys(caller).into_iter();
    ReaderList {
        sequence: registry.log_head().sequence,
        keys: keys.map(|key| (key, None)).collect(),
    }
}

pub(super) fn read_site_map(phase: &Phase, caller: &Digest, site: SiteId) -> Response {
    let site = find_accessible_site(phase, caller, site);
    Response::SiteMap(site.map(|site| site.get_settings().map.clone()))
}

/// Finds `site`, if `caller` may read its feed.
pub(super) fn find_accessible_site<'a>(
    phase: &'a Phase,
    caller: &Digest,
    site: SiteId,
) -> Option<&'a qlease_registry::Site> {
    let registry = &phase.get_log()?.state.registry;
    registry.gateway_keys().check_access(caller, site).ok()?;
    registry.get_site(site)
}

/// Answers with the itinerary hashes of those `robot_ids` whose site's feed `caller` may read.
pub(super) fn list_itineraries(phase: &Phase, caller: &Digest, robot_ids: &[RobotId]) -> Response {
    let find_hash = |robot_id| {
        let registry = phase.get_registry()?;
        find_accessible_site(phase, caller, registry.get_robot(robot_id)?.get_site_id()?)?;
        registry.find_itinerary_hash(robot_id)
    };
    Response::ItineraryHashes(robot_ids.iter().map(find_hash).collect())
}

/// Answers with the document that has `hash`, if `caller` may read some feed.
pub(super) fn read_move_document(phase: &Phase, caller: &Digest, hash: &Digest) -> Response {
    let registry = (phase.get_registry()).filter(|_| has_gateway_access(phase, caller));
    Response::MoveDocument(registry.and_then(|registry| registry.find_move_document(hash)))
}

/// Returns the table of `site` with this replica's signature, if `caller` may read the site's feed
/// and the site has at least `zone_count_min` current and former zone names.
pub(super) fn sign_zone_table(
    options: &ReplicaOptions,
    phase: &Phase,
    caller: &Digest,
    site: SiteId,
    zone_count_min: u16,
) -> Option<ZoneTable> {
    let registry = &phase.get_log()?.state.registry;
    let names = find_accessible_site(phase, caller, site)?.list_zone_names();
    if names.count_names() < usize::from(zone_count_min) {
        return None;
    }
    let signature = options.identity_key.sign(&ZoneStatement {
        cluster: registry.get_trust_bundle().cluster,
        site,
        names: &names,
    });
    Some(ZoneTable {
        names,
        signatures: vec![(options.id, signature)],
    })
}
