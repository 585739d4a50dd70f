//! Presenting the robot's own grant, and accepting a peer's (R9, R10).

use qlease_core::Grant;
use qlease_core::radio::Membership;

use super::cache::{EntryIndex, GrantState};
use super::contact::Contact;
use super::message::ProofRequest;
use super::set::{Endpoint, PeerContext, PeerSet};
use super::subtree::shorten_proof;
use crate::view::MembershipError;

impl Endpoint {
    /// Returns a request for the proofs of `contact` that would tell this robot something new.
    pub(super) fn build_proof_request(
        &self,
        context: &PeerContext<'_>,
        contact: &Contact,
    ) -> Option<ProofRequest> {
        let entry = contact
            .get_entry()
            .filter(|_| !contact.needs_key())
            .map(|entry| &self.cache[entry]);
        if let Some(&GrantState::Verified { version_byte, .. }) = entry.map(|entry| &entry.grant)
            && contact
                .session
                .announced_version_byte
                .is_none_or(|announced| announced == version_byte)
        {
            return None;
        }
        let mut request = ProofRequest {
            oldest: context.view.get_oldest_version()?,
            newest: context.view.get_version()?,
            known_subtrees: self.subtrees.get_known_mask(),
        };
        if let Some(entry) = entry {
            request.oldest = request.oldest.max(entry.oldest_useful_version);
            // If the grant itself has changed, the cached nodes above it are probably stale.
            if entry.needs_full_proof || !matches!(entry.grant, GrantState::Unknown) {
                request.known_subtrees = 0;
            }
        }
        (request.oldest <= request.newest).then_some(request)
    }
}

impl PeerContext<'_> {
    /// Returns the robot's newest own proof that satisfies `request`.
    pub(super) fn select_proof(&self, request: ProofRequest) -> Option<Membership> {
        let membership = self
            .view
            .select_membership(request.newest)
            .filter(|membership| membership.site_version >= request.oldest)?;
        Some(shorten_proof(membership.clone(), request.known_subtrees))
    }
}

impl PeerSet {
    /// Inserts the robot ID that the peer of `entry` is expected to have. The proof covers the ID, so a
    /// wrong one only costs a request for the full proof.
    pub(super) fn restore_robot_id(&mut self, entry: EntryIndex, grant: &mut Grant) {
        if let Some(contact) = self.contacts.iter_linked_mut(entry).next() {
            grant.robot = contact.session.robot_id.clone();
        }
    }

    /// Caches the grant that the peer of the entry at `index` sent, if it holds.
    pub(super) fn accept_grant(
        &mut self,
        context: &PeerContext<'_>,
        index: EntryIndex,
        mut membership: Membership,
    ) -> bool {
        let endpoint = &mut self.endpoint;
        let entry = &mut endpoint.cache[index];
        let version = membership.site_version;
        if version < entry.oldest_useful_version || Some(version) > context.view.get_version() {
            return false;
        }
        // R9: the proof verifies only if the grant is for the key that the peer authenticated with.
        membership.grant.key_hash = entry.get_key().peer_key_hash;
        if !endpoint.subtrees.accept_short_proof(&membership) {
            let result = context.view.check_membership(&membership);
            // An admission changes a subtree without a removal set, so a cached root can be stale.
            entry.needs_full_proof = result == Err(MembershipError::InvalidProof);
            if result == Err(MembershipError::Removed) {
                entry.grant = GrantState::Removed;
                entry.oldest_useful_version = version.next();
                self.refresh_grants();
                return false;
            }
            if result.is_err() {
                return false;
            }
            endpoint
                .subtrees
                .store_full_proof(&membership, context.view.iter_removals_after(version));
        }
        if endpoint
            .hinted_removals
            .defer_grant(context.now, membership.grant.index)
        {
            return false;
        }
        endpoint.cache.store_grant(index, membership);
        endpoint.statistics.verified_grant_count += 1;
        self.relink_contacts(index);
        true
    }
}
