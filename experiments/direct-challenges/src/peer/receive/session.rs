//! Handling of authenticated challenges, answers and proofs.

use qlease_core::MonotonicTime;
use qlease_core::radio::Membership;

use super::authentication::VerifiedSender;
use crate::budget::SampleSource;
use crate::peer::PeerEventKind;
use crate::peer::cache::EntryIndex;
use crate::peer::contact::{Contact, KEY_PROOF_LIFETIME};
use crate::peer::grant::GrantQuery;
use crate::peer::message::{Challenge, ProofRequest, SessionMessage};
use crate::peer::reply_limit::ReplyKind;
use crate::peer::route::{Route, Urgency};
use crate::peer::set::{Endpoint, PeerContext, PeerSet};
use crate::peer::state::ContactState;

/// How a robot replies to a challenge.
struct Reply {
    own_challenge: Option<Challenge>,
    urgency: Urgency,
}

impl PeerSet {
    pub(super) fn handle_session(
        &mut self,
        context: &mut PeerContext<'_>,
        source: &Route,
        sender: &VerifiedSender,
        mut message: SessionMessage,
    ) {
        let entry = sender.entry;
        self.endpoint.cache[entry].record_use(context.now);
        self.link_sender(context.now, source, entry);
        let has_proof = message.membership.is_some();
        if let Some(mut membership) = message.membership.take() {
            if message.omits_robot_id {
                self.restore_robot_id(source, entry, &mut membership.grant);
            }
            self.accept_grant(context, entry, membership);
        }
        let endpoint = &mut self.endpoint;
        let mut reply = Some(Reply {
            own_challenge: None,
            urgency: Urgency::NEW_CONTACT,
        });
        for contact in self.contacts.iter_linked_mut(entry) {
            let announced = contact
                .session
                .announced_version_byte
                .replace(message.grant_version_byte);
            if announced.is_some_and(|previous| previous != message.grant_version_byte) {
                contact.session.grant_query = GrantQuery::None;
            }
            if let Some(sent_at) =
                endpoint.accept_answer(context, contact, source, sender, &message)
            {
                let nonce = message.challenge.map(|challenge| challenge.nonce);
                contact.session.peer_nonces.confirm_nonce(sent_at, nonce);
                contact
                    .session
                    .grant_query
                    .handle_answer(sent_at, has_proof);
                // A gateway does not relay to a revoked robot, which is no fault of that path.
                if contact.get_zones(&endpoint.cache, context.now).is_ok() {
                    endpoint.record_reply_route(context.now, contact, source);
                }
                endpoint.request_missing_grant(context, contact);
                contact.record_round_trip(context.now, source, sent_at);
                contact.state.handle_answer(sent_at);
            }
            if let Some(challenge) = message.challenge.filter(|_| contact.is_at(source)) {
                reply = match message.echo {
                    None if is_answer_queued(context, contact, &challenge) => None,
                    None => Some(endpoint.plan_second_message(context, contact, source)),
                    Some(_) => plan_third_message(contact, &challenge),
                };
                contact
                    .session
                    .peer_nonces
                    .record_answer(context.now, &challenge);
            }
            if matches!(contact.state, ContactState::Idle) {
                contact.send_at = endpoint.compute_challenge_time(context, contact);
            }
        }
        if let (Some(challenge), Some(reply)) = (message.challenge, reply) {
            self.answer_challenge(context, source, entry, &challenge, &reply);
        }
    }

    /// Gives the key of `entry` to the contacts at `source` that lack one. A source can be forged,
    /// so a trusted contact changes to another key only when that key proves its grant.
    fn link_sender(&mut self, now: MonotonicTime, source: &Route, entry: EntryIndex) {
        let cache = &mut self.endpoint.cache;
        for contact in self.contacts.iter_mut() {
            if contact.state.needs_key()
                && contact.is_at(source)
                && (contact.get_entry() == Some(entry) || contact.get_zones(cache, now).is_err())
            {
                contact.adopt_key(cache, Some(entry));
            }
        }
    }

    fn answer_challenge(
        &mut self,
        context: &mut PeerContext<'_>,
        source: &Route,
        entry: EntryIndex,
        challenge: &Challenge,
        reply: &Reply,
    ) {
        let request = challenge.proof_request;
        let answer = SessionMessage {
            echo: Some(challenge.timestamp),
            challenge: reply.own_challenge,
            membership: request
                .and_then(|request| self.serve_proof(context, source, entry, request)),
            omits_robot_id: request.is_some_and(ProofRequest::permits_omitted_robot_id),
            ..SessionMessage::default()
        };
        let endpoint = &mut self.endpoint;
        endpoint.cache[entry].peer_nonce = Some(challenge.nonce);
        let key = endpoint.cache[entry].get_key();
        let payload = endpoint.encode_session(key, answer, Some(&challenge.nonce));
        endpoint.send_datagram(context, source, payload, reply.urgency);
    }

    /// Returns the own proof for `request`, or defers the request until a renewal provides one.
    fn serve_proof(
        &mut self,
        context: &PeerContext<'_>,
        source: &Route,
        entry: EntryIndex,
        request: ProofRequest,
    ) -> Option<Membership> {
        let membership = context.select_proof(request);
        for contact in self.contacts.iter_linked_mut(entry) {
            contact.session.deferred_peer_request = membership.is_none().then_some(request);
        }
        membership.filter(|_| self.try_acquire_reply(context.now, source, ReplyKind::Proof))
    }
}

impl Endpoint {
    /// Extends the key proof of `contact` if `message` answers a newer nonce. The proof counts from
    /// the creation of the nonce, so delaying an answer gains nothing (R9). Returns when the
    /// answered challenge was sent.
    fn accept_answer(
        &self,
        context: &mut PeerContext<'_>,
        contact: &mut Contact,
        source: &Route,
        sender: &VerifiedSender,
        message: &SessionMessage,
    ) -> Option<MonotonicTime> {
        let (now, nonce) = (context.now, sender.answered_nonce?);
        let session = &contact.session;
        let created_at = session
            .nonces
            .iter()
            .find(|issued| issued.nonce == nonce)?
            .created_at;
        // The echo only selects among the local send times of this nonce.
        let sent_at = message
            .echo?
            .compute_latest_time(now)
            .min(session.last_sent_at)
            .max(created_at);
        if created_at + KEY_PROOF_LIFETIME <= contact.key_proof_deadline {
            if contact.take_delay_confirmation(source)
                && contact.get_zones(&self.cache, now).is_ok()
            {
                let round_trip = now.saturating_duration_since(sent_at);
                context.budget.record_round_trip(
                    now,
                    SampleSource::Peer(contact.handle),
                    round_trip,
                );
            }
            return Some(sent_at);
        }
        let was_trusted = contact.get_zones(&self.cache, now).is_ok();
        let was_proven = contact.key_proof_deadline != MonotonicTime::ZERO;
        contact.key_proof_deadline = created_at + KEY_PROOF_LIFETIME;
        // Only an admitted robot influences the budget, and only once for each nonce.
        if contact.get_zones(&self.cache, now).is_ok() {
            if matches!(source, Route::Direct(_)) {
                let round_trip = now.saturating_duration_since(sent_at);
                context.budget.record_round_trip(
                    now,
                    SampleSource::Peer(contact.handle),
                    round_trip,
                );
            }
            let silence = contact.state.get_attempts().compute_silence(sent_at);
            context.budget.record_reply(sent_at);
            if !contact.is_failover(source) {
                context
                    .budget
                    .record_answer(now, contact.state.get_attempts().count, silence);
            }
            if was_proven && contact.state.get_attempts().is_stalled() {
                context.budget.record_silence(now, silence);
            }
            let kind = if was_trusted {
                PeerEventKind::Renewed
            } else {
                PeerEventKind::Authenticated
            };
            context.push_event(contact, kind);
        }
        Some(sent_at)
    }

    /// The answer to an opening challenge carries the robot's own, so that both robots renew
    /// together with three messages instead of four.
    fn plan_second_message(
        &mut self,
        context: &mut PeerContext<'_>,
        contact: &mut Contact,
        source: &Route,
    ) -> Reply {
        let mut urgency = self.compute_urgency(context.now, contact);
        if !context.can_verify_peers() {
            return Reply {
                own_challenge: None,
                urgency,
            };
        }
        let reused = contact.session.nonces.get_reusable(context.now);
        let is_answered = reused.is_some_and(|issued| {
            issued.created_at + KEY_PROOF_LIFETIME <= contact.key_proof_deadline
        });
        let challenge = self.issue_challenge(context, contact);
        if is_answered && challenge.proof_request.is_none() {
            // The peer is retransmitting, because the last message of the exchange was lost.
            urgency = contact.get_reply_urgency();
        } else {
            contact.session.request_class = urgency.class;
            if contact.state.get_attempts().is_stalled()
                && context.budget.has_spare_airtime(context.now)
            {
                if contact.key_proof_deadline != MonotonicTime::ZERO {
                    context.budget.record_silence(
                        context.now,
                        contact.state.get_attempts().compute_silence(context.now),
                    );
                }
                contact.state.restart_attempts();
            }
            contact.schedule_retransmission(context);
            contact.record_route(context.now, source);
        }
        Reply {
            own_challenge: Some(challenge),
            urgency,
        }
    }
}

/// Returns whether an earlier answer to `challenge` is probably still in an overloaded queue.
fn is_answer_queued(context: &PeerContext<'_>, contact: &Contact, challenge: &Challenge) -> bool {
    context.budget.is_overloaded(context.now)
        && contact.session.peer_nonces.is_answered(challenge)
        && context.now < contact.session.last_sent_at + 2 * context.budget.get_queue_delay()
}

/// The third message carries no challenge, so an exchange ends even if both robots lack proofs. It
/// is omitted for a nonce that is already answered: if that answer was lost, the peer's timer
/// sends an opening challenge.
fn plan_third_message(contact: &Contact, challenge: &Challenge) -> Option<Reply> {
    let is_answered = contact.session.peer_nonces.is_answered(challenge);
    (!is_answered).then(|| Reply {
        own_challenge: None,
        urgency: contact.get_reply_urgency(),
    })
}
