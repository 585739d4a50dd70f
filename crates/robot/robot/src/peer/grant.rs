//! Presenting the robot's own grant, and accepting a peer's (R9, R10).

use qlease_core::radio::Membership;
use qlease_core::{Grant, MonotonicTime};
use smallvec::SmallVec;

use super::PeerEventKind;
use super::cache::{EntryIndex, GrantChange, GrantState};
use super::contact::Contact;
use super::message::ProofRequest;
use super::route::Route;
use super::set::{Endpoint, PeerContext, PeerSet};
use super::subtree::shorten_proof;
use crate::view::MembershipError;

/// The state of the robot's request for a contact's proof.
#[derive(Clone, Copy)]
pub(super) enum GrantQuery {
    /// The latest challenge requested no proof.
    None,
    /// No challenge since `first_sent_at` is answered.
    Sent {
        request: ProofRequest,
        first_sent_at: MonotonicTime,
    },
    /// The answer had a proof.
    Answered(ProofRequest),
    /// The answer had no proof. A peer with a contact of its own sends it after its next renewal.
    Deferred(ProofRequest),
}

impl GrantQuery {
    /// Returns whether sending `other` would get the same answer as this query.
    pub(super) fn is_for(self, other: ProofRequest) -> bool {
        match self {
            Self::None => false,
            Self::Sent { request, .. } | Self::Answered(request) | Self::Deferred(request) => {
                request.is_equivalent(other)
            }
        }
    }

    pub(super) fn handle_transmission(
        &mut self,
        now: MonotonicTime,
        request: Option<ProofRequest>,
    ) {
        *self = match request {
            None => Self::None,
            Some(request) if matches!(self, Self::Sent { .. }) && self.is_for(request) => *self,
            Some(request) => Self::Sent {
                request,
                first_sent_at: now,
            },
        };
    }

    /// Handles the answer to the challenge of `sent_at`.
    pub(super) fn handle_answer(&mut self, sent_at: MonotonicTime, has_proof: bool) {
        if let Self::Sent {
            request,
            first_sent_at,
        } = *self
            && first_sent_at <= sent_at
        {
            *self = if has_proof {
                Self::Answered(request)
            } else {
                Self::Deferred(request)
            };
        }
    }
}

impl Endpoint {
    /// Returns a request for the proofs of `contact` that would tell this robot something new.
    pub(super) fn build_proof_request(
        &self,
        context: &PeerContext<'_>,
        contact: &Contact,
    ) -> Option<ProofRequest> {
        let entry = contact
            .get_entry()
            .filter(|_| !contact.state.needs_key())
            .map(|entry| &self.cache[entry]);
        if let Some(&GrantState::Verified { version_byte, .. }) =
            entry.map(|entry| entry.get_grant())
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
            request.oldest = request.oldest.max(entry.get_oldest_useful_version());
            // If the grant itself has changed, the cached nodes above it are probably stale.
            if entry.needs_full_proof || !matches!(entry.get_grant(), GrantState::Unknown) {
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
    pub(super) fn restore_robot_id(&self, source: &Route, entry: EntryIndex, grant: &mut Grant) {
        let linked = self
            .contacts
            .iter()
            .find(|contact| contact.get_entry() == Some(entry));
        if let Some(contact) =
            linked.or_else(|| self.contacts.iter().find(|contact| contact.is_at(source)))
        {
            grant.robot = contact.robot_id.clone();
        }
    }

    /// Applies `change` to the cache, and reports each contact whose verdicts it changes.
    pub(super) fn apply_grant_change(
        &mut self,
        context: &mut PeerContext<'_>,
        change: GrantChange<'_>,
    ) {
        let cache = &mut self.endpoint.cache;
        let had_grants: SmallVec<[bool; 64]> = self
            .contacts
            .iter()
            .map(|contact| contact.get_grant(cache).get_index().is_some())
            .collect();
        let verified_entry = match change {
            GrantChange::Verified { entry, .. } => Some(entry),
            _ => None,
        };
        let subtrees = &mut self.endpoint.subtrees;
        match change {
            GrantChange::Removed { headers, .. } => headers
                .iter()
                .for_each(|header| subtrees.remove_nodes(&header.removals)),
            GrantChange::HeaderGap => subtrees.discard_nodes(),
            GrantChange::Verified { .. }
            | GrantChange::Superseded { .. }
            | GrantChange::Hinted(_) => {}
        }
        cache.apply_change(change);
        if let Some(entry) = verified_entry {
            self.endpoint.statistics.verified_grant_count += 1;
            self.relink_contact(entry);
        }
        let cache = &self.endpoint.cache;
        for (contact, had_grant) in self.contacts.iter().zip(had_grants) {
            if had_grant && contact.get_grant(cache).get_index().is_none() {
                context.push_event(contact, PeerEventKind::GrantRemoved);
            } else if contact.get_entry() == verified_entry
                && contact.get_zones(cache, context.now).is_ok()
            {
                context.push_event(contact, PeerEventKind::Authenticated);
            }
        }
    }

    /// Caches a grant that a gateway sent, if it holds for the pair key of its robot.
    pub(crate) fn offer_grant(&mut self, context: &mut PeerContext<'_>, membership: Membership) {
        let robot_id = &membership.grant.robot;
        let contact = self
            .contacts
            .find_by_robot_id(robot_id)
            .and_then(|handle| self.contacts.get(handle));
        let entry = contact.and_then(Contact::get_entry);
        if let Some(entry) = entry.or_else(|| self.endpoint.cache.find_by_robot_id(robot_id)) {
            self.accept_grant(context, entry, membership);
        }
    }

    /// Caches `membership` if it holds for the key of the entry at `index`.
    pub(super) fn accept_grant(
        &mut self,
        context: &mut PeerContext<'_>,
        index: EntryIndex,
        mut membership: Membership,
    ) {
        let endpoint = &mut self.endpoint;
        let entry = &mut endpoint.cache[index];
        let version = membership.site_version;
        if version < entry.get_oldest_useful_version() || Some(version) > context.view.get_version()
        {
            return;
        }
        // R9: the proof verifies only if the grant is for the key that the peer authenticated with.
        membership.grant.key_hash = entry.get_key().peer_key_hash;
        if !endpoint.subtrees.accept_short_proof(&membership) {
            let result = context.view.check_membership(&membership);
            // An admission changes a subtree without a removal set, so a cached root can be stale.
            entry.needs_full_proof = result == Err(MembershipError::InvalidProof);
            if result == Err(MembershipError::Removed) {
                return self.apply_grant_change(
                    context,
                    GrantChange::Superseded {
                        entry: index,
                        version,
                    },
                );
            }
            if result.is_err() {
                return;
            }
            endpoint
                .subtrees
                .store_full_proof(&membership, context.view.iter_removals_after(version));
        }
        if endpoint
            .hinted_removals
            .defer_grant(context.now, membership.grant.index)
        {
            return;
        }
        self.apply_grant_change(
            context,
            GrantChange::Verified {
                entry: index,
                membership,
            },
        );
    }
}
