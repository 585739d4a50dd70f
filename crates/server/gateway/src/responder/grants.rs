//! Proves the grants of a robot's contacts, which their holders cannot do until they have renewed.

use qlease_core::codec::encode_into;
use qlease_core::radio::Membership;
use qlease_core::session::{LIST_SIZE_MAX, SessionReply};
use qlease_core::{Grant, GrantIndex, RobotId, SiteVersion, codec};

use crate::catalog::{Catalog, Offer, Site};

/// The most bytes of grants in one object, which leaves room for the largest lease update. The robot
/// asks for any further ones separately.
const APPENDED_SIZE_MAX: usize = 32 * 1024;

/// Appends to `object` the grants at `indexes` that were replaced after `held_version`.
pub(super) fn append_changed_grants(
    site: &Site,
    offer: &Offer,
    held_version: SiteVersion,
    indexes: &[GrantIndex],
    object: &mut Vec<u8>,
) {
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
            && let Some(membership) = prove_grant(site, offer, grant)
        {
            encode_into(&membership, object);
        }
    }
}

/// Passes those grants of `robots` that can be proven under `version` to `send_reply`.
pub(super) fn prove_grants(
    catalog: &Catalog,
    version: SiteVersion,
    robots: &[RobotId],
    mut send_reply: impl FnMut(SessionReply),
) {
    let (site, Some(offer)) = (&catalog.site, catalog.find_offer_of_version(version)) else {
        return;
    };
    let (mut batch, mut batch_size) = (Vec::new(), 0);
    let grants = robots.iter().filter_map(|robot| site.get_grant(robot));
    for membership in grants.filter_map(|grant| prove_grant(site, offer, grant)) {
        let size = codec::encode(&membership).len();
        if batch_size + size > LIST_SIZE_MAX {
            send_reply(SessionReply::Grants(std::mem::take(&mut batch)));
            batch_size = 0;
        }
        batch.push(membership);
        batch_size += size;
    }
    if !batch.is_empty() {
        send_reply(SessionReply::Grants(batch));
    }
}

/// Proves the current `grant` under the version of `offer`, unless it has changed since.
pub(super) fn prove_grant(site: &Site, offer: &Offer, grant: &Grant) -> Option<Membership> {
    let proof = offer.tree.create_proof(grant.index);
    if offer.version != site.get_version() {
        let header = site.headers(offer.version..=offer.version).next()?;
        header.verify_grant(grant, &proof).ok()?;
    }
    Some(Membership {
        site_version: offer.version,
        grant: grant.clone(),
        proof,
    })
}
