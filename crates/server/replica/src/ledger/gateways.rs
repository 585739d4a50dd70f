//! What the ledger tells gateways, and what it knows of them.

use std::collections::{BTreeMap, BTreeSet};

use qlease_core::zone_names::{ZoneStatement, ZoneTable, compute_zone_name_hash};
use qlease_core::{Digest, SiteId};

use super::phase::Phase;
use crate::ReplicaOptions;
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

    /// Lists the site and key fingerprint of each subscription, whether it is served or refused.
    pub(super) fn list_subscriptions(&self) -> BTreeSet<(SiteId, Digest)> {
        self.sites
            .iter()
            .map(|(link, site)| (*site, link.get_key_hash()))
            .collect()
    }
}

/// Returns whether the key with `key_hash` may read the feed of some site.
pub(super) fn has_gateway_access(phase: &Phase, key_hash: &Digest) -> bool {
    phase.get_log().is_some_and(|log| {
        let keys = log.state.registry.gateway_keys();
        !keys.is_required() || keys.contains_key(key_hash)
    })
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

/// Returns the table of `site` with this replica's signature, if `caller` may read the site's feed
/// and the site has at least `zone_count_min` zones.
pub(super) fn sign_zone_table(
    options: &ReplicaOptions,
    phase: &Phase,
    caller: &Digest,
    site: SiteId,
    zone_count_min: u16,
) -> Option<ZoneTable> {
    let registry = &phase.get_log()?.state.registry;
    let names = &find_accessible_site(phase, caller, site)?
        .get_definition()
        .zone_names;
    if names.len() < usize::from(zone_count_min) {
        return None;
    }
    let name_hashes = Vec::from_iter(names.iter().map(|name| compute_zone_name_hash(name)));
    let signature = options.identity_key.sign(&ZoneStatement {
        cluster: registry.get_trust_bundle().cluster,
        site,
        name_hashes: &name_hashes,
    });
    Some(ZoneTable {
        name_hashes,
        signatures: vec![(options.id, signature)],
    })
}
