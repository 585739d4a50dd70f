//! Contacts' grants from a gateway.
//!
//! A robot whose grant has changed cannot prove the new one until it has renewed, and never under a
//! version that it skipped. A gateway can. Its proofs pass the same checks as a peer's (R9, R10).

use alloc::vec::Vec;

use qlease_core::radio::Membership;

use super::set::{PeerContext, PeerSet};

impl PeerSet {
    /// Caches the grants that came with the certificate that removed their predecessors.
    pub(crate) fn install_replaced_grants(
        &mut self,
        context: &mut PeerContext<'_>,
        grants: Vec<Membership>,
    ) {
        // These contacts were trusted until now, and a hint never ends trust.
        let hinted_removals = core::mem::take(&mut self.endpoint.hinted_removals);
        for membership in grants {
            self.offer_grant(context, membership);
        }
        self.endpoint.hinted_removals = hinted_removals;
    }
}
