//! Proves the grants of a robot's contacts, which their holders cannot do until they have renewed.

use qlease_core::radio::encode_contact_grants;
use qlease_core::{GrantIndex, SiteVersion};

use crate::catalog::{Catalog, Offer};

/// Appends to `object` the grants at `indexes` that were replaced after `held_version`.
pub(super) fn append_changed_grants(
    catalog: &Catalog,
    offer: &Offer,
    held_version: SiteVersion,
    indexes: &[GrantIndex],
    object: &mut Vec<u8>,
) {
    let site = &catalog.site;
    if indexes.is_empty() || site.last_removal_version <= held_version {
        return;
    }
    let headers = site.headers(held_version.next()..=offer.version);
    let removal_sets = headers.map(|header| &header.removals);
    let removal_sets = Vec::from_iter(removal_sets.filter(|removals| !removals.is_empty()));
    let memberships = indexes
        .iter()
        .filter(|&&index| removal_sets.iter().any(|removals| removals.contains(index)))
        .filter_map(|&index| catalog.prove_grant(offer, site.find_grant(index)?));
    encode_contact_grants(&Vec::from_iter(memberships), object);
}
