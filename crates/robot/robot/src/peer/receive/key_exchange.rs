//! Handling of the unauthenticated messages that establish a pair key.

use core::net::SocketAddr;

use qlease_core::{MonotonicTime, codec};

use crate::peer::PeerError;
use crate::peer::message::{ExchangeMessage, Nonce, PeerMessage};
use crate::peer::set::{Endpoint, PeerContext, PeerSet};

impl PeerSet {
    /// The message is unauthenticated, so it only starts a key exchange. The present pair key and
    /// key proof stay until a new key is confirmed.
    pub(super) fn handle_unknown_key(
        &mut self,
        now: MonotonicTime,
        source: SocketAddr,
        nonce: &Nonce,
    ) -> Result<(), PeerError> {
        let contact = self
            .contacts
            .iter_mut()
            .find(|contact| {
                contact.session.address == source
                    && !contact.needs_key()
                    && contact.is_nonce_pending(nonce)
            })
            .ok_or(PeerError::UnexpectedMessage)?;
        contact.is_key_rejected = true;
        contact.attempt_count = 0;
        contact.send_at = now + self.endpoint.compute_opening_delay(contact);
        Ok(())
    }

    pub(super) fn handle_exchange_request(
        &mut self,
        context: &mut PeerContext<'_>,
        source: SocketAddr,
        request: ExchangeMessage,
    ) -> Result<(), PeerError> {
        if !self.try_acquire_reply(context.now, source) {
            return Err(PeerError::RateLimited);
        }
        let Endpoint {
            responders,
            own_key,
            rng,
            timer,
            ..
        } = &mut self.endpoint;
        let reply = responders.handle_request(own_key.get_expanded(), rng, source, request)?;
        context
            .outbox
            .push_transmit(source, codec::encode(&PeerMessage::ExchangeReply(reply)));
        // One exchange serves both robots. If both have started one, the leader's continues.
        for contact in self
            .contacts
            .iter_mut()
            .filter(|contact| contact.needs_key() && contact.session.address == source)
        {
            if !contact.is_leader || contact.session.exchange.is_none() {
                contact.session.exchange = None;
                contact.attempt_count = 0;
                contact.send_at = context.now + timer.compute_timeout(5);
            }
        }
        Ok(())
    }

    pub(super) fn handle_exchange_reply(
        &mut self,
        context: &mut PeerContext<'_>,
        source: SocketAddr,
        reply: &ExchangeMessage,
    ) -> Result<(), PeerError> {
        let endpoint = &mut self.endpoint;
        for contact in self
            .contacts
            .iter_mut()
            .filter(|contact| contact.session.address == source)
        {
            let Some(exchange) = contact
                .session
                .exchange
                .as_mut()
                .filter(|exchange| exchange.exchange_id == reply.exchange_id)
            else {
                continue;
            };
            endpoint
                .timer
                .record_round_trip(reply.timestamp.compute_age(context.now));
            exchange.handle_reply(
                endpoint.own_key.get_expanded(),
                &mut endpoint.rng,
                &reply.payload,
            )?;
            contact.attempt_count = 0;
            endpoint.send_request(context, contact);
            return Ok(());
        }
        Err(PeerError::UnexpectedMessage)
    }
}
