//! Answers the authenticated datagrams of robots, each within that robot's own rate limit.

use std::hint::black_box;

use qlease_core::MonotonicTime;
use qlease_core::radio::Selection;
use qlease_core::session::{
    HandshakeReply, Hello, SessionHeader, SessionId, SessionReply, SessionRequest,
    decode_unverified_request,
};

use super::cookie::CookieStatus;
use super::reply::Reply;
use super::sources::SourceKey;
use super::{Outcome, Responder};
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
        for source in session_ids.map(|session_id| SourceKey::Session(session_id, 0)) {
            black_box(self.sources.is_within_limit(now, source));
        }
    }

    /// Another sender at the robot's address could exhaust any rate limit for hellos. None is needed:
    /// a cookie and a welcome together are smaller than a hello, and cost one hash.
    pub(super) fn handle_hello(
        &mut self,
        now: MonotonicTime,
        catalog: &Catalog,
        destination: AddressPair,
        datagram: &[u8],
        outbox: &mut Outbox,
    ) -> Result<Outcome, Outcome> {
        let hello = Hello::decode(datagram).map_err(|_| Outcome::Malformed)?;
        let reply = Reply {
            destination,
            source: SourceKey::Address(destination.remote),
            request_id: hello.request_id,
            selection: Selection::All,
        };
        self.send_cookie(now, reply, true, outbox);
        if let Some(welcome) = self
            .sessions
            .lock()
            .open_session(now, &catalog.site, &hello)
        {
            reply.send_message(&welcome, outbox);
        }
        Ok(Outcome::Status)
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
        let mut reply = create_reply(address, header, &request);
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
                reply.send_message(&HandshakeReply::UnknownSession { request_id }, outbox);
            }
            Outcome::Unauthenticated
        })?;
        if cookie_status == CookieStatus::Outdated {
            self.send_cookie(now, reply, true, outbox);
        }
        // Batches have a separate rate limit, so that they never cost the robot a renewal.
        if let SessionRequest::Batch(batch) = request {
            let is_within_limit = self
                .sessions
                .lock()
                .forward_batch(now, catalog, sender, batch, outbox);
            return is_within_limit
                .then_some(Outcome::Relay)
                .ok_or(Outcome::RateLimited);
        }
        reply.source = SourceKey::Session(header.session_id, sender.route.index);
        let route_count = sender.route.route_count;
        self.serve_within_limit(
            now,
            reply.source,
            route_count,
            outbox,
            |responder, outbox| {
                responder.serve_session_request(now, catalog, sender, request, reply, outbox)
            },
        )
    }

    fn serve_session_request(
        &mut self,
        now: MonotonicTime,
        catalog: &Catalog,
        sender: Sender,
        request: SessionRequest,
        reply: Reply,
        outbox: &mut Outbox,
    ) -> Outcome {
        let mut send_reply = |body| self.sessions.lock().send_reply(sender, &body, outbox);
        match request {
            SessionRequest::Object { request, options } => {
                if sender.removal_version.is_some() {
                    self.sessions
                        .lock()
                        .queue_own_notice(now, catalog, sender, outbox);
                }
                return self.serve_object(now, catalog, &request, &options, reply, outbox);
            }
            SessionRequest::Report(report) => {
                self.sessions.lock().store_report(now, sender, report)
            }
            SessionRequest::KeepAlive { needs_confirmation } => {
                if needs_confirmation {
                    send_reply(SessionReply::Confirmation);
                }
            }
            // `age_ms` omits the time in the socket. The robot repeats the report with its present age.
            SessionRequest::Contacts(_) if self.pause_detector.has_backlog(now) => {}
            SessionRequest::Contacts(report) => {
                let history = self.status_table.contact_history.clone();
                let robot = self.sessions.lock().find_robot(sender);
                let acknowledgement =
                    robot.and_then(|robot| history.store_report(now, &robot, report));
                if let Some(acknowledgement) = acknowledgement {
                    send_reply(SessionReply::ContactsStored(acknowledgement));
                }
            }
            SessionRequest::Batch(_) => unreachable!("the caller forwards batches"),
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
        _ => (header.session_id.to_request_id(), Selection::All),
    };
    Reply {
        destination,
        source: SourceKey::Session(header.session_id, 0),
        request_id,
        selection,
    }
}
