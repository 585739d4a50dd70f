//! Handling of datagrams from other robots.

mod authentication;
mod key_exchange;
mod session;

use qlease_core::radio::DATAGRAM_SIZE_MAX;
use qlease_core::{MonotonicTime, codec};

use self::authentication::TaggedBody;
use super::PeerError;
use super::message::PeerMessage;
use super::reply_limit::ReplyKind;
use super::route::{Route, Urgency};
use super::set::{PeerContext, PeerSet};

impl PeerSet {
    pub(crate) fn handle_datagram(
        &mut self,
        context: &mut PeerContext<'_>,
        source: &Route,
        datagram: &[u8],
    ) -> Result<(), PeerError> {
        let result = self.dispatch_datagram(context, source, datagram);
        self.endpoint.statistics.dropped_datagram_count += u64::from(result.is_err());
        result
    }

    fn dispatch_datagram(
        &mut self,
        context: &mut PeerContext<'_>,
        source: &Route,
        datagram: &[u8],
    ) -> Result<(), PeerError> {
        if matches!(source, Route::Relay(..))
            && !self.try_acquire_reply(context.now, source, ReplyKind::Relayed)
        {
            return Err(PeerError::RateLimited);
        }
        match codec::decode(datagram, DATAGRAM_SIZE_MAX)? {
            PeerMessage::Session(message, tag) => {
                let body = &datagram[..datagram.len() - tag.len()];
                let Some(sender) = self.verify_sender(
                    source,
                    &TaggedBody {
                        message: &message,
                        body,
                        tag,
                    },
                ) else {
                    if let (Some(challenge), None) = (message.challenge, message.echo) {
                        let payload = codec::encode(&PeerMessage::UnknownKey(challenge.nonce));
                        self.endpoint
                            .send_datagram(context, source, payload, Urgency::NEW_CONTACT);
                    }
                    return Err(PeerError::InvalidTag);
                };
                self.handle_session(context, source, &sender, message);
                if context.budget.take_link_return() {
                    self.handle_link_return();
                }
                Ok(())
            }
            PeerMessage::UnknownKey(nonce) => self.handle_unknown_key(context, source, &nonce),
            PeerMessage::ExchangeRequest(request) => {
                self.handle_exchange_request(context, source, request)
            }
            PeerMessage::ExchangeReply(reply) => {
                self.handle_exchange_reply(context, source, &reply)
            }
        }
    }

    /// Charges one large reply to the contact at `source`, or to the limit of unknown sources.
    fn try_acquire_reply(&mut self, now: MonotonicTime, source: &Route, kind: ReplyKind) -> bool {
        match self.contacts.iter_at_mut(source).next() {
            Some(contact) => contact.get_reply_limit_mut(source).try_acquire(now, kind),
            None => self
                .endpoint
                .unknown_source_limits
                .try_acquire(now, source, kind),
        }
    }
}
