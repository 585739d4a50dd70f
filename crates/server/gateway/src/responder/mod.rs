//! The robot side of the gateway: answers datagrams from the catalog.
//!
//! A reply is a function of the request and the catalog, so a retry costs no replica any work. The
//! only state for each robot is its rate limit and whether it gets hints.

mod cookie;
mod hints;
mod lease;
mod reply;
mod sources;
mod time;

use std::sync::Arc;

use parking_lot::Mutex;
use qlease_config::UdpConfig;
use qlease_core::codec::encode_into;
use qlease_core::radio::{
    Cookie, CookieReply, GatewayMessage, Query, RefusalReason, Request, RobotMessage, Selection,
};
use qlease_core::status::{StatusRequest, is_status_datagram};
use qlease_core::{MonotonicTime, TimeNonce};

use self::cookie::{CookieKey, CookieStatus};
use self::hints::HintSender;
use self::reply::Reply;
use self::sources::SourceTable;
use self::time::TimeService;
use crate::catalog::Catalog;
use crate::status_table::StatusTable;
use crate::{AddressPair, Outbox};

/// What a gateway did with one datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It sent all or part of a lease update.
    Lease,
    /// It sent all or part of a time certificate or an epoch change.
    Object,
    /// It processed a status request.
    Status,
    /// It sent a refusal.
    Refusal,
    /// The cookie was invalid, so it sent only a new one.
    Cookie,
    /// The source exceeded its rate limit, so it sent nothing.
    RateLimited,
    /// The datagram was malformed, so it sent nothing.
    Malformed,
}

#[derive(Debug)]
pub(crate) struct Responder {
    cookie_key: CookieKey,
    sources: SourceTable,
    hints: HintSender,
    time: TimeService,
    /// Shared by all responders.
    status_table: Arc<Mutex<StatusTable>>,
    /// The encoded object of the current request. Reused to avoid an allocation.
    object_buffer: Vec<u8>,
}

impl Responder {
    pub(crate) fn new(
        seed: [u8; 32],
        config: &UdpConfig,
        status_table: Arc<Mutex<StatusTable>>,
    ) -> Self {
        Self {
            cookie_key: CookieKey::new(seed),
            sources: SourceTable::new(config.rate_limit_per_ip),
            hints: HintSender::default(),
            time: TimeService::default(),
            status_table,
            object_buffer: Vec::new(),
        }
    }

    pub(crate) fn handle_datagram(
        &mut self,
        now: MonotonicTime,
        catalog: &Catalog,
        address: AddressPair,
        datagram: &[u8],
        outbox: &mut Outbox,
    ) -> Outcome {
        let result = if is_status_datagram(datagram) {
            self.handle_status_request(now, catalog, address, datagram, outbox)
        } else {
            self.handle_object_request(now, catalog, address, datagram, outbox)
        };
        result.unwrap_or_else(|outcome| outcome)
    }

    /// Removes the nonces that the subscriber should have signed.
    pub(crate) fn drain_nonces(&mut self) -> impl Iterator<Item = TimeNonce> {
        self.time.drain_nonces()
    }

    pub(crate) fn poll_timeout(&self, catalog: &Catalog) -> Option<MonotonicTime> {
        if self.time.has_new_batch(catalog) {
            return Some(MonotonicTime::ZERO);
        }
        self.hints.poll_timeout(&catalog.site)
    }

    pub(crate) fn handle_timeout(
        &mut self,
        now: MonotonicTime,
        catalog: &Catalog,
        outbox: &mut Outbox,
    ) {
        self.time
            .send_ready_replies(now, catalog, &mut self.sources, outbox);
        self.hints
            .send_due_hints(now, &catalog.site, &self.sources, outbox);
    }

    fn handle_object_request(
        &mut self,
        now: MonotonicTime,
        catalog: &Catalog,
        destination: AddressPair,
        datagram: &[u8],
        outbox: &mut Outbox,
    ) -> Result<Outcome, Outcome> {
        let RobotMessage::Request(request) =
            RobotMessage::decode(datagram).map_err(|_| Outcome::Malformed)?;
        let reply = Reply {
            destination,
            request_id: request.request_id,
            selection: request.selection,
        };
        let source_index = self.admit_request(now, reply, request.cookie, outbox)?;
        let initial_byte_count = outbox.get_byte_count();
        let result = self.serve_request(now, catalog, &request, reply, outbox);
        if let Err(reason) = result {
            reply.send_refusal(reason, outbox);
        }
        let source = self.sources.get_source_mut(source_index);
        source.charge_reply(now, outbox.get_byte_count() - initial_byte_count);
        if let (Query::Lease(query), Ok(_) | Err(RefusalReason::Unchanged)) =
            (&request.query, result)
            && self
                .sources
                .subscribe_source(now, destination, catalog.timing.get_lease_duration())
        {
            self.status_table.lock().record_renewal_source(
                now,
                &catalog.site,
                &query.robot,
                destination.remote,
            );
        }
        result.map_err(|_| Outcome::Refusal)
    }

    fn handle_status_request(
        &mut self,
        now: MonotonicTime,
        catalog: &Catalog,
        destination: AddressPair,
        datagram: &[u8],
        outbox: &mut Outbox,
    ) -> Result<Outcome, Outcome> {
        let request = StatusRequest::decode(datagram).map_err(|_| Outcome::Malformed)?;
        let reply = Reply {
            destination,
            request_id: request.request_id,
            selection: Selection::All,
        };
        let source_index = self.admit_request(now, reply, request.cookie, outbox)?;
        let initial_byte_count = outbox.get_byte_count();
        if let Some(message) =
            self.status_table
                .lock()
                .handle_request(now, &catalog.site, destination.remote, request)
        {
            outbox.write_burst(destination, |output| encode_into(&message, output));
        }
        self.sources
            .get_source_mut(source_index)
            .charge_reply(now, outbox.get_byte_count() - initial_byte_count);
        Ok(Outcome::Status)
    }

    /// Checks the cookie and the rate limit, and returns the index of the source.
    fn admit_request(
        &mut self,
        now: MonotonicTime,
        reply: Reply,
        cookie: Cookie,
        outbox: &mut Outbox,
    ) -> Result<usize, Outcome> {
        let cookie_status = self
            .cookie_key
            .check_cookie(now, reply.destination.remote, cookie);
        if cookie_status == CookieStatus::Invalid {
            self.send_cookie(now, reply, false, outbox);
            return Err(Outcome::Cookie);
        }
        let source_index = self
            .sources
            .admit_source(now, reply.destination.remote)
            .ok_or(Outcome::RateLimited)?;
        if cookie_status == CookieStatus::Outdated {
            self.send_cookie(now, reply, true, outbox);
        }
        Ok(source_index)
    }

    fn serve_request(
        &mut self,
        now: MonotonicTime,
        catalog: &Catalog,
        request: &Request,
        reply: Reply,
        outbox: &mut Outbox,
    ) -> Result<Outcome, RefusalReason> {
        if request.site != catalog.site.id {
            return Err(RefusalReason::UnknownSite);
        }
        let current_epoch = catalog.epochs.get_current_epoch();
        match &request.query {
            Query::EpochChange => {
                let change = catalog.epochs.find_change(
                    request.epoch,
                    request.selection,
                    request.request_id,
                );
                let (object_id, object) = change.ok_or(RefusalReason::NotReady)?;
                reply.send_object(object_id, object, outbox)?;
                Ok(Outcome::Object)
            }
            _ if request.epoch < current_epoch => Err(RefusalReason::NewerEpoch),
            _ if request.epoch > current_epoch => Err(RefusalReason::NotReady),
            Query::Time { nonce } => {
                self.time.serve_time(now, catalog, *nonce, reply, outbox)?;
                Ok(Outcome::Object)
            }
            Query::Lease(query) => {
                lease::serve_lease(now, catalog, query, reply, &mut self.object_buffer, outbox)?;
                Ok(Outcome::Lease)
            }
        }
    }

    fn send_cookie(
        &self,
        now: MonotonicTime,
        reply: Reply,
        is_request_served: bool,
        outbox: &mut Outbox,
    ) {
        let cookie = self.cookie_key.create_cookie(now, reply.destination.remote);
        reply.send_message(
            &GatewayMessage::Cookie(CookieReply {
                request_id: reply.request_id,
                cookie,
                is_request_served,
            }),
            outbox,
        );
    }
}
