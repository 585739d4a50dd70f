//! Handling of the unauthenticated messages that establish a pair key.

use qlease_core::codec;

use crate::peer::PeerError;
use crate::peer::message::{ExchangeMessage, Nonce, PeerMessage};

use crate::peer::route::{Route, Urgency};
use crate::peer::set::{PeerContext, PeerSet};
use crate::peer::state::{Attempts, ContactState};

/// The reply timeouts for which a robot waits for the peer's exchange: three round trips, with
/// retransmissions.
const RESPONDER_TIMEOUT_COUNT: u32 = 8;

impl PeerSet {
    /// The message is unauthenticated, so it only starts a key exchange. The present pair key and
    /// key proof stay until a new key is confirmed.
    pub(super) fn handle_unknown_key(
        &mut self,
        context: &PeerContext<'_>,
        source: &Route,
        nonce: &Nonce,
    ) -> Result<(), PeerError> {
        for contact in self.contacts.iter_mut() {
            let is_issued = contact
                .session
                .nonces
                .iter()
                .any(|issued| issued.nonce == *nonce);
            if is_issued
                && contact.accept_reply_source(source)
                && contact.confirm_unknown_key(context.now, source)
                && contact.state.handle_unknown_key()
            {
                contact.schedule_opening(context);
                return Ok(());
            }
        }
        Err(PeerError::UnexpectedMessage)
    }

    pub(super) fn handle_exchange_request(
        &mut self,
        context: &mut PeerContext<'_>,
        source: &Route,
        request: ExchangeMessage,
    ) -> Result<(), PeerError> {
        let kind = self
            .endpoint
            .responders
            .classify_request(source, &request)?;
        // Behind a long queue, a repeated request has crossed the reply to the first one.
        let queued_since = context.now - 2 * context.budget.get_queue_delay();
        let is_reply_queued = context.budget.is_overloaded(context.now)
            && self
                .endpoint
                .responders
                .has_replied_since(source, &request, queued_since);
        if is_reply_queued || !self.try_acquire_reply(context.now, source, kind) {
            return Err(PeerError::RateLimited);
        }
        let endpoint = &mut self.endpoint;
        let keys = endpoint.own_key.get_expanded();
        let reply = endpoint.responders.handle_request(
            context.now,
            keys,
            &mut endpoint.rng,
            source,
            request,
        )?;
        let mut urgency = Urgency::NEW_CONTACT;
        for contact in self.contacts.iter_at_mut(source) {
            urgency = endpoint.compute_urgency(context.now, contact);
            if contact.state.handle_exchange_request() {
                contact.send_at =
                    context.now + RESPONDER_TIMEOUT_COUNT * context.compute_reply_timeout();
            }
        }
        let payload = codec::encode(&PeerMessage::ExchangeReply(reply));
        endpoint.send_datagram(context, source, payload, urgency);
        Ok(())
    }

    /// Anyone can reply, so the round trip affects only this contact.
    pub(super) fn handle_exchange_reply(
        &mut self,
        context: &mut PeerContext<'_>,
        source: &Route,
        reply: &ExchangeMessage,
    ) -> Result<(), PeerError> {
        let endpoint = &mut self.endpoint;
        for contact in self.contacts.iter_mut() {
            let initiator = contact.state.get_initiator();
            if initiator.is_some_and(|initiator| initiator.exchange_id == reply.exchange_id)
                && contact.accept_reply_source(source)
                && let ContactState::Initiating {
                    initiator,
                    attempts,
                    yields_to_peer,
                } = &mut contact.state
            {
                initiator.handle_reply(
                    endpoint.own_key.get_expanded(),
                    &mut endpoint.rng,
                    &reply.payload,
                )?;
                let sent_at = reply
                    .timestamp
                    .compute_latest_time(context.now)
                    .max(attempts.first_sent_at);
                (*attempts, *yields_to_peer) = (Attempts::default(), false);
                contact.record_round_trip(context.now, source, sent_at);
                endpoint.record_reply_route(context.now, contact, source);
                endpoint.send_request(context, contact);
                return Ok(());
            }
        }
        Err(PeerError::UnexpectedMessage)
    }
}
