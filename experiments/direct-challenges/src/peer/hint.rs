//! Keeps a revoked robot from gaining the trust of robots that it meets before their next renewal.
//!
//! A hint is unauthenticated, so it never ends trust. It only defers the first proof of a hinted grant
//! until the robot has renewed, or for [`DEFERRAL_DURATION`] if the renewal takes longer.

use alloc::vec::Vec;
use core::time::Duration;

use qlease_core::radio::{HINT_INDEX_COUNT_MAX, Hint};
use qlease_core::{GrantIndex, MonotonicTime, SiteVersion};

use super::cache::GrantChange;
use super::{PeerContext, PeerSet};

/// Covers a renewal with one retransmission, and bounds what a false hint can cost a contact.
const DEFERRAL_DURATION: Duration = Duration::from_millis(150);
/// The indexes of a burst of full hints.
const HINTED_INDEX_COUNT_MAX: usize = 4 * HINT_INDEX_COUNT_MAX;

struct HintedRemoval {
    index: GrantIndex,
    /// The hint's version if a renewal was under way when it arrived. That renewal can deliver an
    /// older version, which neither confirms nor disproves the hint.
    awaited_version: Option<SiteVersion>,
}

/// The grants that hints have named, and about which no renewal has decided.
#[derive(Default)]
pub(super) struct HintedRemovals {
    removals: Vec<HintedRemoval>,
    /// Set when the first proof is deferred.
    deferral_deadline: Option<MonotonicTime>,
    /// Whether a proof of a hinted grant has arrived since the latest renewal.
    has_received_proof: bool,
    is_renewal_requested: bool,
}

impl HintedRemovals {
    /// Returns whether a valid proof of the grant at `index` is ignored for now.
    pub(super) fn defer_grant(&mut self, now: MonotonicTime, index: GrantIndex) -> bool {
        if !self.has_index(index) {
            return false;
        }
        self.is_renewal_requested |= !core::mem::replace(&mut self.has_received_proof, true);
        now < *self
            .deferral_deadline
            .get_or_insert(now + DEFERRAL_DURATION)
    }

    /// Forgets the hints about which a renewal to `version` has decided, and returns whether a proof
    /// may have been deferred.
    pub(super) fn clear_decided_hints(&mut self, version: Option<SiteVersion>) -> bool {
        self.removals
            .retain_mut(|removal| removal.awaited_version.take() > version);
        if self.removals.is_empty() {
            self.deferral_deadline = None;
        }
        core::mem::take(&mut self.has_received_proof)
    }

    fn has_index(&self, index: GrantIndex) -> bool {
        self.removals.iter().any(|removal| removal.index == index)
    }
}

impl PeerSet {
    /// Makes the grants that `hint` names need a new proof, unless a contact holds them.
    pub(crate) fn record_hint(
        &mut self,
        context: &mut PeerContext<'_>,
        hint: &Hint,
        is_renewing: bool,
    ) {
        let hinted = &mut self.endpoint.hinted_removals;
        for &index in &hint.removed {
            if hinted.removals.len() < HINTED_INDEX_COUNT_MAX && !hinted.has_index(index) {
                hinted.removals.push(HintedRemoval {
                    index,
                    awaited_version: is_renewing.then_some(hint.site_version),
                });
            }
        }
        self.apply_grant_change(context, GrantChange::Hinted(&hint.removed));
    }

    /// Returns, once, whether a deferred proof is waiting for a renewal.
    pub(crate) fn take_renewal_request(&mut self) -> bool {
        core::mem::take(&mut self.endpoint.hinted_removals.is_renewal_requested)
    }
}
