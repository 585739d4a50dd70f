//! When a robot sends to a contact, and what.
//!
//! Each contact has one timer, `send_at`. When it fires, the robot sends the request that the
//! contact needs next: a key exchange step, or a challenge that may also request a proof.

use core::net::SocketAddr;
use core::time::Duration;

use qlease_core::{MonotonicTime, SiteVersion, codec};
use rand::RngExt;

use super::cache::GrantState;
use super::contact::{Contact, IssuedNonce};
use super::exchange::Initiator;
use super::key::PairKey;
use super::message::{Challenge, Nonce, PeerMessage, SessionMessage, Timestamp};
use super::pacing::RetransmissionTimer;
use super::set::{Endpoint, PeerContext, PeerSet};

/// How long before a key proof ends its leader renews it: time for five transmissions.
const LEADER_REFRESH_MARGIN: Duration = Duration::from_millis(500);

/// The same for the follower, which only sends if the leader's first two transmissions were lost
/// or the contact is one-sided.
const FOLLOWER_REFRESH_MARGIN: Duration = Duration::from_millis(420);

/// Retransmissions reuse a nonce for this long, so that a late answer still counts.
const NONCE_REUSE_DURATION: Duration = Duration::from_secs(1);

/// The interval of proof requests to a peer that has none yet. A peer that senses this robot sends
/// its proof unasked once it has one, so only one-sided contacts are polled.
const PROOF_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Key exchanges that a robot initiates at once. It bounds the airtime of a cold start.
const CONCURRENT_EXCHANGE_COUNT_MAX: usize = 3;

/// An exchange with this many unanswered transmissions no longer counts towards the limit above,
/// so that absent peers do not block present ones.
const STALLED_ATTEMPT_COUNT: u8 = 4;

/// An exchange starts again after this many unanswered transmissions, at least 1.4 s.
const RESTART_ATTEMPT_COUNT: u8 = 6;

impl PeerSet {
    pub(crate) fn poll_timeout(&self) -> MonotonicTime {
        self.contacts
            .iter()
            .map(|contact| contact.send_at)
            .fold(MonotonicTime::MAX, Ord::min)
    }

    pub(crate) fn handle_timeout(&mut self, context: &mut PeerContext<'_>) {
        let now = context.now;
        let is_exchanging = |contact: &&Contact| {
            contact.needs_key()
                && contact.session.exchange.is_some()
                && contact.attempt_count < STALLED_ATTEMPT_COUNT
        };
        let mut exchange_count = self.contacts.iter().filter(is_exchanging).count();
        let endpoint = &mut self.endpoint;
        for contact in self
            .contacts
            .iter_mut()
            .filter(|contact| contact.send_at <= now)
        {
            // Without a header the robot can verify no grant, and its first lease needs the airtime.
            if context.view.get_version().is_none() {
                contact.send_at = MonotonicTime::MAX;
                continue;
            }
            if contact.needs_key() && contact.session.exchange.is_none() {
                if !endpoint.can_start_exchange(context, exchange_count) {
                    contact.send_at = now + endpoint.timer.compute_timeout(1) / 3;
                    continue;
                }
                exchange_count += 1;
                endpoint.last_exchange_started_at = now;
                contact.session.exchange = Some(Initiator::new(&mut endpoint.rng));
            }
            endpoint.send_request(context, contact);
        }
    }

    /// Starts the contacts that waited for the first header. A peer is twice as many hops away as a
    /// gateway, so `gateway_round_trip` gives the first estimate of their round trip.
    pub(crate) fn handle_first_header(&mut self, now: MonotonicTime, gateway_round_trip: Duration) {
        self.endpoint.timer = RetransmissionTimer::from_round_trip(2 * gateway_round_trip);
        for contact in self.contacts.iter_mut() {
            contact.send_at = now + self.endpoint.compute_opening_delay(contact);
        }
    }

    /// Exchanges the proofs that a new site version or a new own proof has made useful.
    pub(crate) fn handle_renewal(&mut self, context: &mut PeerContext<'_>) {
        let endpoint = &mut self.endpoint;
        let previous = core::mem::replace(&mut endpoint.versions, Versions::read(context));
        let has_new_grant = previous.grant_version_byte != endpoint.versions.grant_version_byte;
        let needs_proofs = endpoint
            .hinted_removals
            .clear_decided_hints(context.view.get_version())
            || previous.site_version != endpoint.versions.site_version;
        for contact in self.contacts.iter_mut() {
            let Some(entry) = contact.get_entry().filter(|_| !contact.needs_key()) else {
                continue;
            };
            if let Some(membership) = contact
                .session
                .unanswered_request
                .and_then(|request| context.select_proof(request))
            {
                contact.session.unanswered_request = None;
                let message = SessionMessage {
                    membership: Some(membership),
                    ..SessionMessage::default()
                };
                endpoint.send_session(
                    context,
                    contact.session.address,
                    endpoint.cache[entry].get_key(),
                    message,
                    None,
                );
            }
            if has_new_grant
                || needs_proofs && endpoint.build_proof_request(context, contact).is_some()
            {
                endpoint.send_request(context, contact);
            }
        }
    }
}

/// The robot's own versions, as far as its peers depend on them.
#[derive(Default)]
pub(super) struct Versions {
    site_version: Option<SiteVersion>,
    grant_version_byte: u8,
}

impl Versions {
    fn read(context: &PeerContext<'_>) -> Self {
        Self {
            site_version: context.view.get_version(),
            grant_version_byte: context
                .view
                .get_own_membership()
                .map_or(0, |own| own.grant.version as u8),
        }
    }
}

impl Endpoint {
    /// Sends the request that `contact` needs next, and starts its retransmission timer.
    pub(super) fn send_request(&mut self, context: &mut PeerContext<'_>, contact: &mut Contact) {
        self.statistics.retransmission_count += u64::from(contact.attempt_count > 0);
        if let Some(exchange) = &mut contact.session.exchange {
            if contact.attempt_count >= RESTART_ATTEMPT_COUNT {
                exchange.restart_exchange(&mut self.rng);
            }
            if let Some(request) =
                exchange.build_request(self.own_key.get_expanded(), Timestamp::new(context.now))
            {
                self.start_timer(context.now, contact);
                context.outbox.push_transmit(
                    contact.session.address,
                    codec::encode(&PeerMessage::ExchangeRequest(request)),
                );
                return;
            }
        }
        let message = SessionMessage {
            challenge: Some(self.issue_challenge(context, contact)),
            ..SessionMessage::default()
        };
        let pending_key = contact
            .session
            .exchange
            .as_ref()
            .and_then(Initiator::get_pending_key);
        if let Some(key) =
            pending_key.or(contact.get_entry().map(|entry| self.cache[entry].get_key()))
        {
            self.send_session(context, contact.session.address, key, message, None);
        }
    }

    /// Builds a challenge for `contact`, and starts its retransmission timer.
    pub(super) fn issue_challenge(
        &mut self,
        context: &PeerContext<'_>,
        contact: &mut Contact,
    ) -> Challenge {
        let now = context.now;
        let proof_request = self.build_proof_request(context, contact);
        contact.session.last_proof_request = proof_request;
        self.start_timer(now, contact);
        contact
            .session
            .pending_nonce
            .take_if(|issued| now >= issued.created_at + NONCE_REUSE_DURATION);
        let issued = contact
            .session
            .pending_nonce
            .get_or_insert_with(|| IssuedNonce {
                nonce: self.rng.random(),
                created_at: now,
                highest_sequence: 0,
            });
        Challenge {
            nonce: issued.nonce,
            timestamp: Timestamp::new(now),
            proof_request,
        }
    }

    /// Completes `message` with its key ID, grant version and tag, and sends it.
    pub(super) fn send_session(
        &self,
        context: &mut PeerContext<'_>,
        destination: SocketAddr,
        key: &PairKey,
        mut message: SessionMessage,
        answered_nonce: Option<&Nonce>,
    ) {
        message.grant_version_byte = self.versions.grant_version_byte;
        let datagram =
            key.encode_session(&self.own_key.key.get_key_hash(), message, answered_nonce);
        context.outbox.push_transmit(destination, datagram);
    }

    /// Sets the timer of a contact that has no challenge outstanding.
    pub(super) fn schedule_challenge(&self, context: &PeerContext<'_>, contact: &mut Contact) {
        let margin = if contact.is_leader {
            LEADER_REFRESH_MARGIN
        } else {
            FOLLOWER_REFRESH_MARGIN
        };
        let refresh_at = contact.key_proof_deadline - margin;
        let is_grant_unknown = contact
            .get_entry()
            .is_some_and(|entry| matches!(self.cache[entry].grant, GrantState::Unknown));
        let will_peer_send_proof =
            contact.session.is_mutual && contact.session.is_proof_outstanding;
        contact.send_at = match self.build_proof_request(context, contact) {
            request @ Some(_) if request != contact.session.last_proof_request => context.now,
            Some(_) if is_grant_unknown && !will_peer_send_proof => refresh_at.min(
                contact.session.last_sent_at
                    + PROOF_POLL_INTERVAL.max(4 * self.timer.compute_timeout(1)),
            ),
            _ => refresh_at,
        };
    }

    /// Returns how long `contact` leaves the first transmission to its peer.
    pub(super) fn compute_opening_delay(&self, contact: &Contact) -> Duration {
        match (contact.is_leader, contact.needs_key()) {
            (true, _) => Duration::ZERO,
            // 30 ms on an idle radio: the 99th percentile of two hops.
            (false, false) => self.timer.compute_timeout(1) * 2 / 3,
            // A duplicate key exchange is expensive, so this allows for one retransmission.
            (false, true) => self.timer.compute_timeout(1) * 5 / 3,
        }
    }

    /// While renewals or the round trip show congestion, key exchanges yield: one runs at a time, and
    /// their starts are four timeouts apart, which is about twice the length of one.
    fn can_start_exchange(&self, context: &PeerContext<'_>, exchange_count: usize) -> bool {
        if context.view.is_download_stalled() || self.timer.is_congested() {
            return exchange_count == 0
                && context.now
                    >= self.last_exchange_started_at + 4 * self.timer.compute_timeout(1);
        }
        exchange_count < CONCURRENT_EXCHANGE_COUNT_MAX
    }

    fn start_timer(&self, now: MonotonicTime, contact: &mut Contact) {
        contact.attempt_count = contact.attempt_count.saturating_add(1);
        contact.session.last_sent_at = now;
        contact.send_at = now + self.timer.compute_timeout(contact.attempt_count);
    }
}
