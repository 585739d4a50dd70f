//! Contacts' grants from a gateway.
//!
//! A robot whose grant has changed cannot prove the new one until it has renewed, and never under a
//! version that it skipped. A gateway can. Its proofs pass the same checks as a peer's (R9, R10).

use alloc::vec::Vec;
use core::time::Duration;

use qlease_core::MonotonicTime;
use qlease_core::radio::Membership;
use qlease_core::session::{REQUESTED_GRANT_COUNT_MAX, SessionRequest};

use super::PeerHandle;
use super::contact::Contact;
use super::set::{Endpoint, PeerContext, PeerSet};

/// A gateway does not answer for a revoked robot, so a request is repeated only this often.
const TRANSMISSION_COUNT_MAX: u8 = 4;
/// Without spare airtime, requests are this far apart unless a recent one was answered. In an
/// incident nearly every missing grant is revoked.
const CONGESTED_REQUEST_INTERVAL: Duration = Duration::from_secs(2);
/// How long after a gateway has supplied a grant the robot expects that of further missing ones.
const REPLACEMENT_MEMORY: Duration = Duration::from_secs(6);

/// The contacts whose grants the robot is about to ask a gateway for.
#[derive(Default)]
pub(super) struct GrantRequests {
    /// Each with its remaining transmissions.
    contacts: Vec<(PeerHandle, u8)>,
    next_request_time: MonotonicTime,
    replacements_expected_until: MonotonicTime,
    /// Successive requests go to successive gateways.
    request_count: usize,
}

impl Endpoint {
    /// Asks a gateway, once for each site version, if `contact` has proven its key but no grant.
    pub(super) fn request_missing_grant(
        &mut self,
        context: &PeerContext<'_>,
        contact: &mut Contact,
    ) {
        let version = context.view.get_version();
        if context.now < contact.key_proof_deadline
            && contact.get_grant(&self.cache).get_index().is_none()
            && core::mem::replace(&mut contact.session.gateway_query_version, version) != version
        {
            let contacts = &mut self.grant_requests.contacts;
            contacts.retain(|(handle, _)| *handle != contact.handle);
            contacts.truncate(REQUESTED_GRANT_COUNT_MAX - 1);
            contacts.insert(0, (contact.handle, TRANSMISSION_COUNT_MAX));
        }
    }
}

impl PeerSet {
    /// Returns when [`Self::pop_grant_request`] is next due.
    #[inline]
    pub(crate) fn poll_grant_request_timeout(&self) -> MonotonicTime {
        match &self.endpoint.grant_requests {
            requests if requests.contacts.is_empty() => MonotonicTime::MAX,
            requests => requests.next_request_time,
        }
    }

    /// Returns the request that is due, and the number of earlier ones.
    pub(crate) fn pop_grant_request(
        &mut self,
        context: &PeerContext<'_>,
    ) -> Option<(SessionRequest, usize)> {
        let now = context.now;
        if now < self.poll_grant_request_timeout() {
            return None;
        }
        let (cache, requests) = (&self.endpoint.cache, &mut self.endpoint.grant_requests);
        let is_repeated =
            !context.budget.is_congested(now) || now < requests.replacements_expected_until;
        if now < context.budget.get_peer_request_time() {
            requests.next_request_time = context.budget.get_peer_request_time();
            return None;
        }
        let mut robots = Vec::new();
        requests.contacts.retain_mut(|(handle, remaining_count)| {
            let contact = self
                .contacts
                .get(*handle)
                .filter(|contact| contact.get_grant(cache).get_index().is_none());
            robots.extend(contact.map(|contact| contact.robot_id.clone()));
            *remaining_count -= 1;
            contact.is_some() && is_repeated && *remaining_count > 0
        });
        let site_version = context.view.get_version().filter(|_| !robots.is_empty())?;
        requests.next_request_time = now
            + if is_repeated {
                context.compute_reply_timeout()
            } else {
                CONGESTED_REQUEST_INTERVAL
            };
        requests.request_count = requests.request_count.wrapping_add(1);
        Some((
            SessionRequest::GetGrants {
                site_version,
                robots,
            },
            requests.request_count,
        ))
    }

    /// Caches those of `grants` that verify.
    pub(crate) fn accept_gateway_grants(
        &mut self,
        context: &mut PeerContext<'_>,
        grants: Vec<Membership>,
    ) {
        let initial_count = self.endpoint.statistics.verified_grant_count;
        for membership in grants {
            self.offer_grant(context, membership);
        }
        if self.endpoint.statistics.verified_grant_count > initial_count {
            let requests = &mut self.endpoint.grant_requests;
            requests.replacements_expected_until = context.now + REPLACEMENT_MEMORY;
            requests.next_request_time = context.now;
        }
    }

    /// Caches the grants that came with the certificate that removed their predecessors.
    pub(crate) fn install_replaced_grants(
        &mut self,
        context: &mut PeerContext<'_>,
        grants: Vec<Membership>,
    ) {
        // These contacts were trusted until now, and a hint never ends trust.
        let hinted_removals = core::mem::take(&mut self.endpoint.hinted_removals);
        self.accept_gateway_grants(context, grants);
        self.endpoint.hinted_removals = hinted_removals;
    }
}
