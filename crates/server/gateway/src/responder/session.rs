//! Answers the authenticated datagrams of robots, each within that robot's own rate limit.

use qlease_core::MonotonicTime;
use qlease_core::exposure::ContactReport;
use qlease_core::radio::{FragmentSize, Selection};
use qlease_core::session::{
    HandshakeReply, Hello, SessionHeader, SessionReply, SessionRequest, Sync, SyncKind,
    decode_unverified_request,
};

use super::cookie::CookieStatus;
use super::reply::Reply;
use super::sources::SourceKey;
use super::{Outcome, Responder};
use crate::catalog::Catalog;
use crate::sessions::{AuthenticationError, DeliveryContext, Sender};
use crate::{AddressPair, Outbox};

impl Responder {
    /// Another sender at the robot's address could exhaust any rate limit for hellos. None is needed:
    /// a welcome is smaller than a hello, and costs one hash.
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
            fragment_size: FragmentSize::Small,
        };
        let cookie = self.cookie_key.create_cookie(now, destination.remote);
        match (self.status_table.sessions).open_session(now, &catalog.site, &hello, cookie) {
            Some(welcome) => reply.send_message(&welcome, outbox),
            None => self.send_cookie(now, reply, true, outbox),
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
        let sync = match &request {
            SessionRequest::Sync(sync) => Some(sync),
            _ => None,
        };
        let result = self.status_table.sessions.authenticate_datagram(
            now,
            &catalog.site,
            address,
            header,
            (datagram, sync),
        );
        let mut sender = result.map_err(|error| {
            if error == AuthenticationError::UnknownSession {
                let request_id = header.session_id.to_request_id();
                reply.send_message(&HandshakeReply::UnknownSession { request_id }, outbox);
            }
            Outcome::Unauthenticated
        })?;
        // A cookie for each retry would feed the queue that caused it.
        let is_retry = sync.is_some_and(|sync| matches!(sync.kind, SyncKind::Retry { .. }));
        if cookie_status == CookieStatus::Outdated && !is_retry {
            self.send_cookie(now, reply, true, outbox);
        }
        reply.source = SourceKey::Session(header.session_id, sender.route.index);
        sender.overload_advice = self.backlog.get_advice(now, self.queue_delay);
        let route_count = sender.route.route_count;
        match request {
            SessionRequest::Sync(sync) => {
                Ok(self.serve_sync(now, catalog, &sender, (sync, datagram), reply, outbox))
            }
            SessionRequest::Object(request) => self.serve_within_limit(
                now,
                reply.source,
                route_count,
                outbox,
                |responder, outbox| {
                    let mut context = DeliveryContext {
                        now,
                        catalog,
                        queue: &mut responder.deliveries,
                        outbox,
                    };
                    responder
                        .status_table
                        .sessions
                        .queue_own_notice(&mut context, &sender);
                    responder.serve_object(now, catalog, &request, reply, outbox)
                },
            ),
            SessionRequest::Contacts(report) => self.serve_within_limit(
                now,
                reply.source,
                route_count,
                outbox,
                |responder, outbox| {
                    responder.store_contacts(now, catalog, &sender, report, outbox);
                    Outcome::Status
                },
            ),
        }
    }

    fn store_contacts(
        &self,
        now: MonotonicTime,
        catalog: &Catalog,
        sender: &Sender,
        report: ContactReport,
        outbox: &mut Outbox,
    ) {
        let table = &self.status_table;
        // `age_ms` omits the time in the socket. The robot repeats the report with its present age.
        if !self.pause_detector.has_backlog(now)
            && let Some(acknowledgement) =
                table
                    .contact_history
                    .store_report(now, &sender.robot, report)
        {
            let reply = SessionReply::ContactsStored {
                acknowledgement,
                directory_version: catalog.documents.directory.version,
            };
            table.sessions.send_reply(sender, &reply, outbox);
        }
    }
}

fn create_reply(
    destination: AddressPair,
    header: SessionHeader,
    request: &SessionRequest,
) -> Reply {
    let (request_id, selection, fragment_size) = match request {
        SessionRequest::Object(request) => {
            (request.request_id, request.selection, request.fragment_size)
        }
        SessionRequest::Sync(Sync {
            lease: Some(lease), ..
        }) => (lease.request_id, lease.selection, lease.fragment_size),
        _ => (
            header.session_id.to_request_id(),
            Selection::All,
            FragmentSize::Small,
        ),
    };
    Reply {
        destination,
        source: SourceKey::Session(header.session_id, 0),
        request_id,
        selection,
        fragment_size,
    }
}
