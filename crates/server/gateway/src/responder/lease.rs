//! The renewal path: sends the parts of a lease that a robot lacks.

use std::ops::RangeInclusive;
use std::time::Duration;

use qlease_core::bundle::REPLICA_COUNT_MAX;
use qlease_core::radio::{
    HEADER_COUNT_MAX, LeaseQuery, RefusalReason, Selection, Summary, encode_lease_update,
};
use qlease_core::session::{LeaseRequest, SyncKind};
use qlease_core::{ChainExtension, Grant, GrantIndex, MonotonicTime, SiteVersion};

use super::grants::append_changed_grants;
use super::reply::Reply;
use super::sources::SourceKey;
use crate::Outbox;
use crate::catalog::{Catalog, Offer, RELATIVE_OBJECT_FLAG, SignerSet, Site};

/// A robot whose certificate expires sooner than this has no time for a failover.
const FAILOVER_MARGIN_MIN: Duration = Duration::from_millis(700);

/// Returns whether the robot should ask another gateway before it gets a stalled offer. This gateway
/// cannot tell a lost uplink from a stall of the replicas, in which that offer is the best. So the poll
/// that follows the refusal gets it from any gateway.
pub(super) fn should_fail_over(
    now: MonotonicTime,
    catalog: &Catalog,
    kind: SyncKind,
    lease: &LeaseRequest,
) -> bool {
    let Ok(offer) = catalog.get_current_offer(now) else {
        return false;
    };
    offer.get_stall_duration(now).is_some_and(|stall_duration| {
        let wall_time = offer.expiry - catalog.timing.get_lease_duration() + stall_duration;
        kind != SyncKind::Poll
            && lease.selection == Selection::All
            && (wall_time + FAILOVER_MARGIN_MIN..offer.expiry).contains(&lease.expiry)
    })
}

/// Replaces a refusal that only the end of a stall can change by the promise of a push.
pub(super) fn report_stall(
    now: MonotonicTime,
    catalog: &Catalog,
    reason: RefusalReason,
) -> RefusalReason {
    let is_stalled =
        (catalog.get_newest_offer()).is_some_and(|offer| offer.get_stall_duration(now).is_some());
    match reason {
        RefusalReason::Unchanged | RefusalReason::NotReady if is_stalled => RefusalReason::Stalled,
        _ => reason,
    }
}

/// Sends the selected fragments of the update, and returns its summary.
pub(super) fn serve_lease(
    now: MonotonicTime,
    catalog: &Catalog,
    query: &LeaseQuery,
    contact_grants: &[GrantIndex],
    reply: Reply,
    object: &mut Vec<u8>,
    outbox: &mut Outbox,
) -> Result<Summary, RefusalReason> {
    let current = catalog
        .get_current_offer(now)
        .map_err(|_| RefusalReason::NotReady)?;
    if (query.site_version, query.expiry) >= (Some(current.version), current.expiry) {
        // R1: no quorum attests an older version this long after a newer one.
        let is_other_cluster = current.expiry > query.expiry + catalog.timing.get_lease_duration();
        return Err(if is_other_cluster {
            RefusalReason::OtherCluster
        } else {
            RefusalReason::Unchanged
        });
    }
    // A robot that holds the current version has its grant. The lookup would cost a cache miss.
    let needs_grant = query.site_version != Some(current.version)
        || matches!(reply.selection, Selection::Missing { .. })
        || matches!(reply.source, SourceKey::Address(_));
    let find_grant = || {
        catalog.site.get_grant(&query.robot).ok_or_else(|| {
            match catalog.site.find_removal_version(&query.robot) {
                Some(_) => RefusalReason::NoGrant,
                None => RefusalReason::NotReady,
            }
        })
    };
    let grant = needs_grant.then(find_grant).transpose()?;
    let (offer, signers) = grant
        .and_then(|grant| find_named_offer(now, catalog, reply.selection, grant))
        .filter(|(offer, _)| Some(offer.version) >= query.site_version)
        .unwrap_or_else(|| {
            let offer = grant.and_then(|grant| {
                let offer = catalog.find_multicast_offer(now, query)?;
                catalog.prove_grant(offer, grant).map(|_| offer)
            });
            let offer = offer.unwrap_or(current);
            (offer, offer.choose_signers(&query.attestations))
        });

    let candidates = offer.candidates(signers);
    let missing = candidates
        .clone()
        .filter(|candidate| !query.attestations.contains(&candidate.tag));
    let proof = grant
        .filter(|_| query.site_version != Some(offer.version))
        .map(|grant| (grant, offer.tree.create_proof(grant.index)));
    let site_change = proof.as_ref().map(|(grant, proof)| {
        let versions = choose_header_versions(&catalog.site, offer, query.site_version);
        (catalog.site.headers(versions), *grant, proof)
    });
    let held = proof.as_ref().and_then(|(grant, _)| {
        catalog.prove_grant(catalog.find_offer_of_version(query.site_version?)?, grant)
    });
    object.clear();
    encode_lease_update(
        missing.map(|candidate| &candidate.attestation),
        site_change,
        held.as_ref(),
        object,
    );
    if let Some(held_version) = query.site_version {
        append_changed_grants(catalog, offer, held_version, contact_grants, object);
    }

    let object_id = offer.compute_object_id(signers) | held.map_or(0, |_| RELATIVE_OBJECT_FLAG);
    let mut summary = reply.send_inline_fragments(object_id, object, outbox)?;
    summary.expiry = candidates
        .clone()
        .map(|candidate| candidate.expiry)
        .min()
        .unwrap_or(offer.expiry);
    let is_selected = match reply.selection {
        Selection::Nothing => false,
        Selection::All => true,
        Selection::Missing { object_id, .. } => object_id == summary.object_id,
    };
    // The chain values are useless without the fragments.
    if !is_selected && summary.fragment_count > 0 {
        return Ok(summary);
    }
    summary.links.reserve_exact(REPLICA_COUNT_MAX);
    summary.links.extend(candidates.filter_map(|candidate| {
        let value = candidate.extension.or_else(|| {
            let preimage = candidate.attestation.chain?.anchor;
            let is_added = !query.attestations.contains(&candidate.tag);
            is_added.then_some(ChainExtension { index: 0, preimage })
        });
        Some((candidate.attestation.replica, value?))
    }));
    Ok(summary)
}

/// Finds the offer that a retransmission names, unless `grant` has changed since its version.
fn find_named_offer<'a>(
    now: MonotonicTime,
    catalog: &'a Catalog,
    selection: Selection,
    grant: &Grant,
) -> Option<(&'a Offer, SignerSet)> {
    let Selection::Missing { object_id, .. } = selection else {
        return None;
    };
    let (offer, signers) = catalog.find_offer(now, object_id)?;
    catalog.prove_grant(offer, grant).map(|_| (offer, signers))
}

/// Chooses every header after `held_version` if they fit the window (R10). Otherwise the robot
/// discards its cached proofs anyway, and needs only the recent headers.
fn choose_header_versions(
    site: &Site,
    offer: &Offer,
    held_version: Option<SiteVersion>,
) -> RangeInclusive<SiteVersion> {
    let first = held_version.map(SiteVersion::next).filter(|first| {
        *first >= site.get_oldest_version()
            && offer.version.0.saturating_sub(first.0) < HEADER_COUNT_MAX as u64
    });
    first.unwrap_or(offer.first_recent_version)..=offer.version
}
