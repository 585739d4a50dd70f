//! What a contact needs next, how urgently and when. [`super::send`] builds the requests.

use core::time::Duration;

use qlease_core::MonotonicTime;

use super::cache::GrantState;
use super::contact::Contact;
use super::grant::GrantQuery;
use super::route::{Route, Urgency};
use super::set::{Endpoint, PeerContext, PeerSet};
use super::state::ContactState;
use crate::TrafficClass;
use crate::budget::{AirtimeBudget, Path};

/// How long before a key proof ends its leader renews it: time for five transmissions.
const REFRESH_MARGIN: Duration = Duration::from_millis(500);
/// The same on a slow radio, where a few certificates at once delay a round trip by 300 ms.
const SLOW_REFRESH_MARGIN: Duration = Duration::from_millis(750);
/// Spare airtime adds up to this much to the margin, which gives a key proof every second.
const EARLY_MARGIN_MAX: Duration = Duration::from_millis(1500);
/// The same for an approaching robot, which need not be trusted until 500 ms after it comes near.
const APPROACHING_MARGIN_MAX: Duration = Duration::from_millis(1000);
/// Each contact beyond this count shortens the early margin, so that a crowd does not multiply it.
const EARLY_CONTACT_COUNT_MAX: u32 = 20;
/// A key proof that is renewed with more time left than this counts as early work.
const EARLY_REMAINING_MIN: Duration = Duration::from_millis(700);

/// The part of a round trip's queue allowance for which a follower waits for the leader's challenge.
const FOLLOWER_ALLOWANCE_PERCENT: u32 = 150;

/// The interval of proof requests to a peer that has none yet. A peer that senses this robot sends
/// its proof unasked once it has one, so only one-sided contacts are polled.
const PROOF_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How often a contact with an approaching robot checks for spare airtime.
const SPARE_AIRTIME_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// On a congested radio, the interval of challenges to a peer whose grant was removed. A new grant
/// usually arrives unasked, from a gateway or from the peer.
const REMOVED_PEER_INTERVAL: Duration = Duration::from_secs(5);
/// The silence after which timeouts grow on a lossy radio. A new contact is overdue soon after.
const BACKOFF_START: Duration = Duration::from_millis(300);
/// A new contact should be trusted within this time.
const CONTACT_DEADLINE: Duration = Duration::from_millis(450);
/// A silent link is in a gap once probes to the gateways have been unanswered for this long.
const GAP_CONFIRMATION_DELAY: Duration = Duration::from_millis(200);
const GAP_RETRANSMISSION_INTERVAL: Duration = Duration::from_millis(15);
/// The end of the backoff, unless the round trip itself needs a longer timeout.
const BACKOFF_TIMEOUT_MAX: Duration = Duration::from_secs(1);

/// Key exchanges that a robot initiates at once. It bounds the airtime of a cold start.
const CONCURRENT_EXCHANGE_COUNT_MAX: usize = 3;

impl PeerSet {
    pub(crate) fn poll_timeout(&self, budget: &AirtimeBudget) -> MonotonicTime {
        self.contacts
            .iter()
            .map(|contact| contact.send_at)
            .fold(MonotonicTime::MAX, Ord::min)
            .max(budget.get_peer_request_time())
    }

    /// Repeats the requests that a gap has swallowed.
    pub(crate) fn handle_link_return(&mut self) {
        for contact in self.contacts.iter_mut() {
            if contact.state.restart_attempts() {
                contact.send_at = MonotonicTime::ZERO;
            }
        }
    }

    /// Sends the requests that are due, most urgent first, as far as the budget permits.
    pub(crate) fn handle_timeout(&mut self, context: &mut PeerContext<'_>) {
        let (now, endpoint) = (context.now, &mut self.endpoint);
        while context.budget.get_peer_request_time() <= now {
            let exchanges = self
                .contacts
                .iter()
                .filter(|contact| contact.state.is_exchange_active());
            let can_start_exchange = exchanges.count() < CONCURRENT_EXCHANGE_COUNT_MAX;
            let due_contacts = self
                .contacts
                .iter_mut()
                .filter(|contact| contact.send_at <= now);
            // Retransmissions come last, so that absent peers cannot use up the budget.
            let Some(contact) = due_contacts.min_by_key(|contact| {
                let urgency = endpoint.compute_urgency(now, contact);
                (
                    contact.state.get_attempts().count,
                    urgency.class,
                    urgency.deadline,
                )
            }) else {
                return;
            };
            contact.send_at = endpoint.compute_permitted_time(context, contact, can_start_exchange);
            if contact.send_at <= now {
                context.budget.charge_peer_request(now);
                endpoint.send_request(context, contact);
            }
        }
    }
}

impl Endpoint {
    /// Returns how soon `contact` needs its next key proof.
    pub(super) fn compute_urgency(&self, now: MonotonicTime, contact: &Contact) -> Urgency {
        let deadline = contact.key_proof_deadline;
        let class = if contact.is_approaching {
            TrafficClass::Early
        } else if contact.get_zones(&self.cache, now).is_err() {
            return Urgency::NEW_CONTACT;
        } else if deadline < now + EARLY_REMAINING_MIN {
            TrafficClass::ExpiringProof
        } else {
            TrafficClass::Early
        };
        Urgency { class, deadline }
    }

    /// Returns when an idle `contact` sends its next challenge.
    pub(super) fn compute_challenge_time(
        &self,
        context: &PeerContext<'_>,
        contact: &Contact,
    ) -> MonotonicTime {
        let session = &contact.session;
        if session.sent_version_byte != self.grant_version_byte {
            return context.now;
        }
        let refresh_at = self.adjust_refresh_time(
            context,
            contact,
            self.compute_refresh_time(context, contact),
        );
        let Some(request) = self.build_proof_request(context, contact) else {
            return refresh_at;
        };
        let timeout = context.compute_reply_timeout();
        let is_grant_unknown = matches!(contact.get_grant(&self.cache), GrantState::Unknown);
        refresh_at.min(match session.grant_query {
            query if !query.is_for(request) => context.now,
            GrantQuery::Sent { .. } => session.last_sent_at + timeout,
            GrantQuery::Deferred(_) if session.peer_nonces.is_mutual() => refresh_at,
            _ if is_grant_unknown && !context.budget.is_congested(context.now) => {
                session.last_sent_at + PROOF_POLL_INTERVAL.max(4 * timeout)
            }
            _ => refresh_at,
        })
    }

    fn compute_refresh_time(&self, context: &PeerContext<'_>, contact: &Contact) -> MonotonicTime {
        let has_grant = contact.get_grant(&self.cache).get_index().is_some();
        let (full_margin, contact_count) = if contact.is_approaching {
            (APPROACHING_MARGIN_MAX, self.contact_count)
        } else {
            (EARLY_MARGIN_MAX, self.near_contact_count)
        };
        let margin_max = full_margin * u32::from(has_grant) * EARLY_CONTACT_COUNT_MAX
            / contact_count.max(EARLY_CONTACT_COUNT_MAX);
        let margin = if context.budget.is_limited_by_bytes() {
            SLOW_REFRESH_MARGIN
        } else {
            REFRESH_MARGIN
        };
        let margin = margin + context.budget.compute_early_margin(context.now, margin_max);
        // The follower only sends if the leader's first transmissions were lost or the contact is one-sided.
        let delay =
            margin / 2 * u32::from(!contact.is_leader && contact.session.peer_nonces.is_mutual());
        contact.key_proof_deadline - (margin - delay)
    }

    /// Returns when `contact`, whose timer has fired, may send. The budget may have changed since
    /// the timer was set.
    fn compute_permitted_time(
        &self,
        context: &mut PeerContext<'_>,
        contact: &Contact,
        can_start_exchange: bool,
    ) -> MonotonicTime {
        let now = context.now;
        if !context.can_verify_peers() {
            return MonotonicTime::MAX;
        }
        let is_removed = matches!(contact.get_grant(&self.cache), GrantState::Removed);
        let is_deferred = contact.is_approaching && !context.budget.permits_early_work(now)
            || is_removed
                && context.budget.is_congested(now)
                && now < contact.session.last_sent_at + REMOVED_PEER_INTERVAL;
        if is_deferred {
            return now + SPARE_AIRTIME_POLL_INTERVAL;
        }
        let due_at = match contact.state {
            ContactState::KeyMissing | ContactState::Responding if !can_start_exchange => {
                now + context.compute_reply_timeout() / 3
            }
            ContactState::Idle => self.compute_challenge_time(context, contact),
            _ => now,
        };
        // A follower sends first only because the leader's challenge is overdue.
        let is_retransmission = contact.state.get_attempts().count > 0 || !contact.is_leader;
        let is_certainly_lost = contact.state.get_attempts().count > 0
            && !contact.state.needs_key()
            && now >= contact.session.last_sent_at + context.compute_reply_timeout() * 3 / 2;
        if due_at <= now
            && is_retransmission
            && !is_certainly_lost
            && !contact.is_relay_overdue(context)
        {
            return context.budget.acquire_retransmission(now);
        }
        due_at
    }
}

impl Contact {
    /// Sets the timer of the first transmission, which the follower leaves to the leader at first.
    pub(super) fn schedule_opening(&mut self, context: &PeerContext<'_>) {
        let timeout = context.compute_reply_timeout();
        self.send_at = context.now
            + match (self.is_leader, self.state.needs_key()) {
                (true, _) => Duration::ZERO,
                // 30 ms on an idle radio: the 99th percentile of two hops.
                (false, false) => (timeout * 2 / 3).max(
                    context.budget.compute_queue_allowance(Path::Peer) * FOLLOWER_ALLOWANCE_PERCENT
                        / 100,
                ),
                // A duplicate key exchange is expensive, so this allows for one retransmission.
                (false, true) => timeout * 5 / 3,
            };
    }

    /// Records the round trip of the transmission of `sent_at`. A relayed one includes batching delays.
    pub(super) fn record_round_trip(
        &mut self,
        now: MonotonicTime,
        source: &Route,
        sent_at: MonotonicTime,
    ) {
        if matches!(source, Route::Direct(_)) {
            self.session.round_trip = now
                .saturating_duration_since(sent_at)
                .min(BACKOFF_TIMEOUT_MAX);
        }
    }

    /// Makes an idle contact send a challenge at once, although its key proof is fresh.
    pub(super) fn schedule_key_test(&mut self) {
        if self.state.start_challenge() {
            self.send_at = MonotonicTime::ZERO;
        }
    }

    /// Records the transmission of a request, and starts its retransmission timer.
    ///
    /// The timeout shrinks as the key proof's deadline approaches. Without a key proof it grows with
    /// the silence, so that absent peers cost little.
    pub(super) fn schedule_retransmission(&mut self, context: &PeerContext<'_>) {
        let now = context.now;
        self.state.handle_transmission(now);
        let attempts = self.state.get_attempts();
        let silence = attempts.compute_silence(now);
        let backoff = if context.budget.is_lossy() {
            silence.saturating_sub(BACKOFF_START) / 2
        } else if self.state.needs_key() && attempts.count > 2 {
            silence * 3 / 2
        } else {
            silence * 3 / 4
        };
        // The queue may be at the peer's access point, which the robot's other contacts do not show.
        let contact_timeout = self.session.round_trip * 5 / 4;
        let timeout = context.compute_reply_timeout().max(contact_timeout);
        self.send_at = now
            + match self.key_proof_deadline.saturating_duration_since(now) {
                // In the robot's own gap a transmission uses no airtime, and trust is already late.
                Duration::ZERO
                    if silence > BACKOFF_START
                        && !self.is_approaching
                        && !self.state.needs_key()
                        && context.budget.is_link_silent(now - GAP_CONFIRMATION_DELAY) =>
                {
                    GAP_RETRANSMISSION_INTERVAL
                }
                // The first timeout has passed without a sign of a queue, so a datagram was lost.
                Duration::ZERO
                    if attempts.count > 1
                        && silence < CONTACT_DEADLINE
                        && !self.state.needs_key()
                        && context.budget.is_idle_since(attempts.first_sent_at) =>
                {
                    timeout
                        .min((CONTACT_DEADLINE - silence) / 3)
                        .max(context.budget.compute_peer_timeout_min())
                        .max(contact_timeout)
                        .max(silence / 5)
                }
                Duration::ZERO if silence < CONTACT_DEADLINE && !self.state.needs_key() => {
                    timeout.max(backoff / 2)
                }
                Duration::ZERO => timeout.max(backoff.min(BACKOFF_TIMEOUT_MAX)),
                remaining => timeout
                    .min((remaining / 3).max(context.budget.compute_peer_timeout_min()))
                    .max(remaining / 8)
                    .max(contact_timeout),
            };
    }
}
