//! Answers the authenticated datagrams of robots, each within that robot's own rate limit.

use std::hint::black_box;

use qlease_core::MonotonicTime;
use qlease_core::radio::Selection;
use qlease_core::session::{
    SessionHeader, SessionId, SessionReply, SessionRequest, decode_unverified_request,
};
use qlease_core::status::StatusReply;

use super::cookie::CookieStatus;
use super::reply::Reply;
use super::sources::SourceKey;
use super::{Outcome, Responder, grants};
use crate::catalog::Catalog;
use crate::sessions::{AuthenticationError, Sender};
use crate::{AddressPair, Outbox};

impl Responder {
    /// Loads the state that a batch of `datagrams` will need into the CPU cache, and changes nothing.
    ///
    /// The CPU overlaps the cache misses of these short loops. It cannot overlap those of whole
    /// requests. See `journal/gateway-session-cost.md`.
    pub(crate) fn prefetch_sessions<'a>(
        &self,
        now: MonotonicTime,
        datagrams: impl Iterator<Item = &'a [u8]> + Clone,
    ) {
        let session_ids = datagrams.filter_map(SessionId::from_request);
        self.sessions.lock().prefetch_sessions(session_ids.clone());
        for source in session_ids.map(SourceKey::Session) {
            black_box(self.sources.is_within_limit(now, source));
        }
    }

    pub(super) fn handle_session_datagram(
        &mut self,
        now: MonotonicTime,
        catalog: &Catalog,
        address: AddressPair,
        datagram: &[u8],
        outbox: &mut Outbox,
    ) -> Result<Outcome, Outcome> {
        let (header, request) =
            decode_unverified_request(datagram).map_err(|_| Outcome::Malformed)?;
        let reply = create_reply(address, header, &request);
        let cookie_status = self.check_cookie(now, reply, header.cookie, outbox)?;
        let result = self.sessions.lock().authenticate_datagram(
            now,
            &catalog.site,
            address,
            header,
            datagram,
        );
        let sender = result.map_err(|error| {
            if error == AuthenticationError::UnknownSession {
                let request_id = header.session_id.to_request_id();
                reply.send_message(&StatusReply::UnknownKey { request_id }, outbox);
            }
            Outcome::Unauthenticated
        })?;
        if cookie_status == CookieStatus::Outdated {
            self.send_cookie(now, reply, true, outbox);
        }
        // Relay traffic has a separate rate limit, so that it never costs the robot a renewal.
        if let SessionRequest::Relay(items, timestamp) = request {
            let mut sessions = self.sessions.lock();
            return Ok(if !sender.has_grant {
                Outcome::Unauthenticated
            } else if sessions.relay_items(now, &catalog.site, &sender, items, timestamp, outbox) {
                Outcome::Relay
            } else {
                Outcome::RateLimited
            });
        }
        self.serve_within_limit(now, reply.source, outbox, |responder, outbox| {
            responder.serve_session_request(now, catalog, &sender, request, reply, outbox)
        })
    }

    fn serve_session_request(
        &mut self,
        now: MonotonicTime,
        catalog: &Catalog,
        sender: &Sender,
        request: SessionRequest,
        reply: Reply,
        outbox: &mut Outbox,
    ) -> Outcome {
        let mut send_reply = |body| self.sessions.lock().send_reply(sender, &body, outbox);
        match request {
            SessionRequest::Object { request, options } => {
                return self.serve_object(now, catalog, &request, &options, reply, outbox);
            }
            SessionRequest::Status { query, .. } => {
                self.serve_status(now, catalog, Some(sender), query, reply, outbox)
            }
            SessionRequest::KeepAlive { needs_confirmation } => {
                if needs_confirmation {
                    send_reply(SessionReply::Confirmation);
                }
            }
            SessionRequest::Contacts(report) => {
                send_reply(SessionReply::ContactsStored(report.report_id));
                let history = self.get_contact_history();
                history.store_report(now, &sender.robot, report);
            }
            // The remaining requests are for members of the site.
            _ if !sender.has_grant => return Outcome::Unauthenticated,
            SessionRequest::GetGrants {
                site_version,
                robots,
            } => {
                grants::prove_grants(catalog, site_version, &robots, send_reply);
                return Outcome::Object;
            }
            SessionRequest::Relay(..) => unreachable!("the caller forwards relay items"),
        }
        Outcome::Status
    }
}

fn create_reply(
    destination: AddressPair,
    header: SessionHeader,
    request: &SessionRequest,
) -> Reply {
    let (request_id, selection) = match request {
        SessionRequest::Object { request, .. } => (request.request_id, request.selection),
        SessionRequest::Status { request_id, .. } => (*request_id, Selection::All),
        _ => (header.session_id.to_request_id(), Selection::All),
    };
    Reply {
        destination,
        source: SourceKey::Session(header.session_id),
        request_id,
        selection,
    }
}
