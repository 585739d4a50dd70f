//! The robot side of the gateway: answers datagrams from the catalog.
//!
//! A reply is a function of the request and the catalog, so a retry costs no replica any work. The
//! only state for each robot is its session and its rate limit.

mod cookie;
mod discovery;
mod documents;
mod grants;
mod lease;
mod reply;
mod session;
mod sources;
mod sync;
mod time;

use std::sync::Arc;
use std::time::Duration;

use qlease_config::UdpConfig;
use qlease_core::radio::{
    Cookie, CookieReply, DocumentQuery, GatewayMessage, Query, RefusalReason, Request,
    RobotMessage, Summary,
};
use qlease_core::{DatagramType, GrantIndex, MonotonicTime, TimeNonce};

pub(crate) use self::cookie::COOKIE_LIFETIME_MAX;
use self::cookie::{CookieKey, CookieStatus};
use self::reply::Reply;
use self::sources::{SourceKey, SourceTable};
use self::time::TimeService;
use crate::backlog::Backlog;
use crate::catalog::Catalog;
use crate::contact_history::ContactHistory;
use crate::forwarder::Forwarder;
use crate::pause_detector::PauseDetector;
use crate::sessions::{DeliveryContext, DeliveryQueue};
use crate::status_table::StatusTable;
use crate::{AddressPair, Outbox};

/// What a gateway did with one datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It sent all or part of a lease update.
    Lease,
    /// It sent all or part of a time certificate, an epoch change or a document.
    Object,
    /// It processed a hello, a contact report or a discovery request.
    Status,
    /// It sent a refusal.
    Refusal,
    /// The cookie was invalid, so it sent only a new one.
    Cookie,
    /// The source exceeded its rate limit, so it sent nothing.
    RateLimited,
    /// The datagram was malformed, so it sent nothing.
    Malformed,
    /// It applied a sync without a request for a lease.
    Relay,
    /// A session datagram was forged, replayed or of an unknown session.
    Unauthenticated,
    /// It applied syncs that another gateway had forwarded.
    Forwarded,
    /// It was overloaded, so it sent nothing.
    Shed,
}

#[derive(Debug)]
pub(crate) struct Responder {
    cookie_key: CookieKey,
    sources: SourceTable,
    time: TimeService,
    /// Shared by all responders.
    pub(crate) status_table: Arc<StatusTable>,
    deliveries: DeliveryQueue,
    forwarder: Forwarder,
    /// The encoded object of the current request. Reused to avoid an allocation.
    object_buffer: Vec<u8>,
    pub(crate) pause_detector: PauseDetector,
    pub(crate) backlog: Backlog,
    /// How long the current datagram has waited at this gateway.
    queue_delay: Duration,
}

impl Responder {
    pub(crate) fn new(seed: [u8; 32], config: &UdpConfig, status_table: Arc<StatusTable>) -> Self {
        Self {
            deliveries: DeliveryQueue::default(),
            forwarder: Forwarder::default(),
            cookie_key: CookieKey::new(seed),
            sources: SourceTable::new(config.rate_limit_per_ip),
            time: TimeService::default(),
            status_table,
            object_buffer: Vec::new(),
            pause_detector: PauseDetector::default(),
            backlog: Backlog::default(),
            queue_delay: Duration::ZERO,
        }
    }

    /// Serves at most `count_max` datagrams of the backlog, and passes each outcome to `record_outcome`.
    pub(crate) fn serve_backlog(
        &mut self,
        now: MonotonicTime,
        catalog: &Catalog,
        count_max: usize,
        outbox: &mut Outbox,
        mut record_outcome: impl FnMut(Outcome),
    ) {
        let batch = self.backlog.take_batch(now, count_max);
        (0..self.backlog.take_shed_count()).for_each(|_| record_outcome(Outcome::Shed));
        let sessions = &self.status_table.sessions;
        let slots = sessions.find_slots(batch.iter().map(|datagram| &*datagram.bytes));
        for (index, datagram) in batch.iter().enumerate() {
            // The CPU would drop the prefetches of a whole batch.
            if let Some(&Some(slot)) = slots.get(index + 1) {
                self.status_table.sessions.prefetch_session(slot);
            }
            self.queue_delay = now.saturating_duration_since(datagram.arrival_time);
            record_outcome(self.handle_datagram(
                now,
                catalog,
                datagram.source,
                &datagram.bytes,
                outbox,
            ));
        }
        self.queue_delay = Duration::ZERO;
    }

    pub(crate) fn handle_datagram(
        &mut self,
        now: MonotonicTime,
        catalog: &Catalog,
        address: AddressPair,
        datagram: &[u8],
        outbox: &mut Outbox,
    ) -> Outcome {
        let handle = match DatagramType::read(datagram) {
            Some(DatagramType::SessionRequest) => Self::handle_session_datagram,
            Some(DatagramType::ForwardedSyncs) => Self::handle_forwarded_syncs,
            Some(DatagramType::LookUp | DatagramType::Join | DatagramType::LookUpItinerary) => {
                Self::handle_discovery_request
            }
            Some(DatagramType::Hello) => Self::handle_hello,
            Some(DatagramType::Request) => Self::handle_object_request,
            _ => return Outcome::Malformed,
        };
        let result = handle(self, now, catalog, address, datagram, outbox);
        result.unwrap_or_else(|outcome| outcome)
    }

    pub(crate) fn get_contact_history(&self) -> Arc<ContactHistory> {
        self.status_table.contact_history.clone()
    }

    /// Removes the nonces that the subscriber should have signed.
    pub(crate) fn drain_nonces(&mut self) -> impl Iterator<Item = TimeNonce> {
        self.time.drain_nonces()
    }

    pub(crate) fn poll_timeout(&self, catalog: &Catalog) -> Option<MonotonicTime> {
        if self.time.has_new_batch(catalog) {
            return Some(MonotonicTime::ZERO);
        }
        let delivery_time = self
            .status_table
            .sessions
            .poll_timeout(catalog, &self.deliveries);
        delivery_time
            .into_iter()
            .chain(self.forwarder.poll_timeout())
            .min()
    }

    pub(crate) fn handle_timeout(
        &mut self,
        now: MonotonicTime,
        catalog: &Catalog,
        outbox: &mut Outbox,
    ) {
        self.time
            .send_ready_replies(now, catalog, &mut self.sources, outbox);
        self.status_table.sessions.send_due_deliveries(
            &mut DeliveryContext {
                now,
                catalog,
                queue: &mut self.deliveries,
                outbox,
            },
            self.backlog.sheds_pushes(now),
        );
        self.forwarder
            .handle_timeout(now, &self.status_table.forwarding_targets, outbox);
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
            source: SourceKey::Address(destination.remote),
            request_id: request.request_id,
            selection: request.selection,
            fragment_size: request.fragment_size,
        };
        if request.query == Query::Document(DocumentQuery::Directory) {
            return self.serve_directory(now, catalog, &request, reply, outbox);
        }
        if request.cookie == Cookie::default()
            && let Query::Time { access_point, .. } = request.query
        {
            let starts = &self.status_table.starts;
            let delay = (starts.lock()).assign_delay(now, access_point, request.request_id);
            let message = CookieReply {
                start_delay_ms: delay.as_millis() as u16,
                ..self.create_cookie_reply(now, reply, false)
            };
            reply.send_message(&GatewayMessage::Cookie(message), outbox);
            return Err(Outcome::Cookie);
        }
        self.serve_plain_request(now, reply, request.cookie, outbox, |responder, outbox| {
            if let Query::Document(DocumentQuery::MoveDocument(hash)) = request.query {
                return responder.serve_move_document(hash, reply, outbox);
            }
            responder.serve_object(now, catalog, &request, reply, outbox)
        })
    }

    /// Calls `serve` if `cookie` is valid and the address is within its rate limit.
    fn serve_plain_request(
        &mut self,
        now: MonotonicTime,
        reply: Reply,
        cookie: Cookie,
        outbox: &mut Outbox,
        serve: impl FnOnce(&mut Self, &mut Outbox) -> Outcome,
    ) -> Result<Outcome, Outcome> {
        let cookie_status = self.check_cookie(now, reply, cookie, outbox)?;
        self.serve_within_limit(now, reply.source, 1, outbox, |responder, outbox| {
            if cookie_status == CookieStatus::Outdated {
                responder.send_cookie(now, reply, true, outbox);
            }
            serve(responder, outbox)
        })
    }

    /// Sends a new cookie and fails if `cookie` is invalid.
    fn check_cookie(
        &self,
        now: MonotonicTime,
        reply: Reply,
        cookie: Cookie,
        outbox: &mut Outbox,
    ) -> Result<CookieStatus, Outcome> {
        let status = self
            .cookie_key
            .check_cookie(now, reply.destination.remote, cookie);
        if status == CookieStatus::Invalid {
            self.send_cookie(now, reply, false, outbox);
            return Err(Outcome::Cookie);
        }
        Ok(status)
    }

    /// Calls `serve` if `source` is within its rate limit, and charges it `cost_factor` times the bytes
    /// that this sends.
    fn serve_within_limit(
        &mut self,
        now: MonotonicTime,
        source: SourceKey,
        cost_factor: u8,
        outbox: &mut Outbox,
        serve: impl FnOnce(&mut Self, &mut Outbox) -> Outcome,
    ) -> Result<Outcome, Outcome> {
        if !self.sources.is_within_limit(now, source) {
            return Err(Outcome::RateLimited);
        }
        let initial_byte_count = outbox.get_byte_count();
        let outcome = serve(self, outbox);
        let byte_count = outbox.get_byte_count() - initial_byte_count;
        for _ in 0..cost_factor {
            self.sources.charge_reply(now, source, byte_count);
        }
        Ok(outcome)
    }

    /// Sends an object or a refusal.
    fn serve_object(
        &mut self,
        now: MonotonicTime,
        catalog: &Catalog,
        request: &Request,
        reply: Reply,
        outbox: &mut Outbox,
    ) -> Outcome {
        match self.serve_request(now, catalog, request, &[], reply, outbox) {
            Ok(Some(summary)) => {
                reply.send_message(&GatewayMessage::Summary(summary), outbox);
                Outcome::Lease
            }
            Ok(None) => Outcome::Object,
            Err(reason) => {
                reply.send_refusal(reason, outbox);
                Outcome::Refusal
            }
        }
    }

    /// Sends an object. Of a lease update it sends only the fragments, and returns the summary.
    fn serve_request(
        &mut self,
        now: MonotonicTime,
        catalog: &Catalog,
        request: &Request,
        contact_grants: &[GrantIndex],
        reply: Reply,
        outbox: &mut Outbox,
    ) -> Result<Option<Summary>, RefusalReason> {
        if request.site != catalog.site.id {
            return Err(RefusalReason::UnknownSite);
        }
        let current_epoch = catalog.epochs.get_current_epoch();
        if request.epoch < current_epoch && !matches!(request.query, Query::Document(_)) {
            self.sources.record_closed_epoch(now, reply.source);
        }
        match &request.query {
            Query::Document(_)
                if matches!(reply.source, SourceKey::Session(..))
                    && !self.sources.has_spare_budget(now, reply.source) =>
            {
                Err(RefusalReason::NotReady)
            }
            Query::Document(query) => {
                documents::serve_document(catalog, *query, reply, outbox).map(|_| None)
            }
            &Query::ChangeOutline(missing) => {
                let source = catalog.epochs.find_outlines(request.epoch);
                let outline = source
                    .ok_or(RefusalReason::NotReady)?
                    .create_outline(missing);
                reply.send_inline_object(0, &qlease_core::codec::encode(&outline), outbox)?;
                Ok(None)
            }
            Query::EpochChange => {
                let change = catalog.epochs.find_change(
                    request.epoch,
                    request.selection,
                    request.request_id,
                );
                let (object_id, object) = change.ok_or(RefusalReason::NotReady)?;
                reply.send_object(object_id, object, outbox)?;
                Ok(None)
            }
            _ if request.epoch < current_epoch => Err(RefusalReason::NewerEpoch),
            // R11: no quorum attests in a closed epoch, so a gateway that only lags has a stalled offer.
            _ if request.epoch > current_epoch => match catalog.get_current_offer(now) {
                Ok(offer) if offer.get_stall_duration(now).is_none() => {
                    Err(RefusalReason::OtherCluster)
                }
                _ => Err(RefusalReason::NotReady),
            },
            Query::Time { nonce, .. } => {
                self.time.serve_time(now, catalog, *nonce, reply, outbox)?;
                Ok(None)
            }
            Query::Lease(query) => {
                let summary = lease::serve_lease(
                    now,
                    catalog,
                    query,
                    contact_grants,
                    reply,
                    &mut self.object_buffer,
                    outbox,
                )?;
                Ok(Some(summary))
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
        let message = self.create_cookie_reply(now, reply, is_request_served);
        reply.send_message(&GatewayMessage::Cookie(message), outbox);
    }

    fn create_cookie_reply(
        &self,
        now: MonotonicTime,
        reply: Reply,
        is_request_served: bool,
    ) -> CookieReply {
        CookieReply {
            request_id: reply.request_id,
            cookie: self.cookie_key.create_cookie(now, reply.destination.remote),
            is_request_served,
            start_delay_ms: 0,
        }
    }
}
