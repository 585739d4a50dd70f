//! Proves the grants of a robot's contacts, which their holders cannot do until they have renewed.

use qlease_core::codec::encode_into;
use qlease_core::{GrantIndex, SiteVersion};

use crate::catalog::{Catalog, Offer};

/// The most bytes of grants in one object, which leaves room for the largest lease update. The robot
/// asks for any further ones separately.
const APPENDED_SIZE_MAX: usize = 32 * 1024;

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
    let size_max = object.len() + APPENDED_SIZE_MAX;
    for &index in indexes {
        if object.len() < size_max
            && removal_sets.iter().any(|removals| removals.contains(index))
            && let Some(grant) = site.find_grant(index)
            && let Some(membership) = catalog.prove_grant(offer, grant)
        {
            encode_into(&membership, object);
        }
    }
}
