//! The requests that a robot sends to a contact: a key exchange step, or a challenge that may also
//! request a proof.

use alloc::vec::Vec;
use core::time::Duration;

use qlease_core::codec;

use super::contact::Contact;
use super::exchange::Initiator;
use super::key::PairKey;
use super::message::{Challenge, Nonce, PeerMessage, SessionMessage, Timestamp};
use super::route::Urgency;
use super::set::{Endpoint, PeerContext};
use super::state::ContactState;

/// An exchange starts again after this long without a reply, which exceeds a round trip through
/// full queues.
const EXCHANGE_RESTART_TIMEOUT: Duration = Duration::from_millis(1400);

impl Endpoint {
    /// Sends the request that `contact` needs next, and starts its retransmission timer.
    pub(super) fn send_request(&mut self, context: &mut PeerContext<'_>, contact: &mut Contact) {
        let urgency = self.compute_urgency(context.now, contact);
        contact.session.request_class = urgency.class;
        self.statistics.retransmission_count += u64::from(contact.state.get_attempts().count > 0);
        if matches!(
            contact.state,
            ContactState::KeyMissing | ContactState::Responding
        ) {
            let initiator = Initiator::new(&mut self.rng);
            contact.state.start_exchange(initiator, contact.is_leader);
        }
        let payload = self
            .encode_exchange_request(context, contact)
            .or_else(|| self.encode_challenge(context, contact));
        let route = self.select_route(context, contact, urgency);
        if let Some(payload) = payload {
            self.send_datagram(context, &route, payload, urgency);
        }
        contact.schedule_retransmission(context);
        contact.record_route(context.now, &route);
    }

    /// Sends the own proof for which the peer of `contact` has been waiting, if the robot has it now.
    pub(super) fn send_deferred_proof(
        &mut self,
        context: &mut PeerContext<'_>,
        contact: &mut Contact,
    ) {
        let request = contact.session.deferred_peer_request;
        if let Some(entry) = contact.get_entry()
            && let Some(membership) = request.and_then(|request| context.select_proof(request))
        {
            contact.session.deferred_peer_request = None;
            let message = SessionMessage {
                membership: Some(membership),
                ..SessionMessage::default()
            };
            let payload = self.encode_session(self.cache[entry].get_key(), message, None);
            let route = self.select_route(context, contact, Urgency::NEW_CONTACT);
            self.send_datagram(context, &route, payload, Urgency::NEW_CONTACT);
        }
    }

    /// Builds a challenge that the caller sends to `contact` now.
    pub(super) fn issue_challenge(
        &mut self,
        context: &PeerContext<'_>,
        contact: &mut Contact,
    ) -> Challenge {
        let now = context.now;
        let proof_request = self.build_proof_request(context, contact);
        let session = &mut contact.session;
        session.grant_query.handle_transmission(now, proof_request);
        session.last_sent_at = now;
        session.sent_version_byte = self.grant_version_byte;
        Challenge {
            nonce: session.nonces.issue_nonce(now, &mut self.rng),
            timestamp: Timestamp::new(now),
            proof_request,
        }
    }

    /// Completes `message` with its key ID, grant version and tag.
    pub(super) fn encode_session(
        &self,
        key: &PairKey,
        mut message: SessionMessage,
        answered_nonce: Option<&Nonce>,
    ) -> Vec<u8> {
        message.grant_version_byte = self.grant_version_byte;
        key.encode_session(&self.own_key.key.get_key_hash(), message, answered_nonce)
    }

    fn encode_exchange_request(
        &mut self,
        context: &PeerContext<'_>,
        contact: &mut Contact,
    ) -> Option<Vec<u8>> {
        let ContactState::Initiating {
            initiator,
            attempts,
            ..
        } = &mut contact.state
        else {
            return None;
        };
        if attempts.compute_silence(context.now) >= EXCHANGE_RESTART_TIMEOUT {
            initiator.restart_exchange(&mut self.rng);
        }
        let request =
            initiator.build_request(self.own_key.get_expanded(), Timestamp::new(context.now))?;
        Some(codec::encode(&PeerMessage::ExchangeRequest(request)))
    }

    fn encode_challenge(
        &mut self,
        context: &PeerContext<'_>,
        contact: &mut Contact,
    ) -> Option<Vec<u8>> {
        let message = SessionMessage {
            challenge: Some(self.issue_challenge(context, contact)),
            ..SessionMessage::default()
        };
        let linked_key = contact.get_entry().map(|entry| self.cache[entry].get_key());
        let key = contact.get_pending_key().or(linked_key)?;
        Some(self.encode_session(key, message, None))
    }
}
