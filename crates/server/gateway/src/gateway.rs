//! The whole sans-IO core behind one type.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;

use qlease_config::UdpConfig;
use qlease_core::exposure::{AgeRange, WitnessRecord};
use qlease_core::feed::{FEED_MESSAGE_SIZE_MAX, FeedMessage, FeedRequest};
use qlease_core::radio::DocumentQuery;
use qlease_core::status::ReportedStatus;
use qlease_core::{MonotonicTime, ReplicaId, RobotId, SiteId, TrustBundle, codec};
use qlease_registry::{Request, Response};

use crate::catalog::Catalog;
use crate::contact_query::ContactQuery;
use crate::fetch::{FetchInputs, QuorumFetch};
use crate::multicast::MulticastSender;
use crate::responder::Responder;
use crate::status_table::StatusTable;
use crate::subscriber::{FeedState, Subscriber};
use crate::{AddressPair, FeedError, NotReady, Outbox, Outcome};

/// A gateway without sockets or clocks. Equal seeds and inputs give equal outputs.
///
/// After each `handle_*` call, drain [`Self::poll_feed_request`] and [`Self::poll_feed_datagram`],
/// follow [`Self::must_close_feed`], and call [`Self::handle_timeout`]
/// at the time that [`Self::poll_timeout`] returns, which may be in the past. `now` never decreases.
#[derive(Debug)]
pub struct Gateway {
    subscriber: Subscriber,
    fetch: QuorumFetch,
    catalog: Catalog,
    responder: Responder,
    multicast: Option<(SocketAddr, MulticastSender)>,
}

impl Gateway {
    /// Creates a gateway of `site` without a lasting key. `seed` must be secret, and fresh at each start.
    pub fn new(site: SiteId, bundle: TrustBundle, seed: [u8; 32]) -> Self {
        Self::with_identity(site, bundle, seed, seed)
    }

    /// Like [`Self::new`], with a secret `identity_seed` by which robots recognize it after a restart.
    pub fn with_identity(
        site: SiteId,
        bundle: TrustBundle,
        seed: [u8; 32],
        identity_seed: [u8; 32],
    ) -> Self {
        let status_table = Arc::new(StatusTable::new(seed, identity_seed));
        status_table.contact_history.set_volatile();
        Self {
            catalog: Catalog::new(site, &bundle, seed),
            fetch: QuorumFetch::new(Arc::new(bundle.clone()), seed),
            subscriber: Subscriber::new(site, bundle, seed),
            multicast: None,
            responder: Responder::new(seed, &UdpConfig::default(), status_table),
        }
    }

    /// Returns what each other robot has reported about contacts with `subject` in `period`.
    pub fn list_witnesses(
        &self,
        now: MonotonicTime,
        subject: &RobotId,
        period: AgeRange,
    ) -> Vec<(RobotId, WitnessRecord)> {
        let mut query = ContactQuery::new(now, subject.clone(), period);
        query.add_history(&self.responder.get_contact_history());
        query.finish_list(self.catalog.site.list_robots()).witnesses
    }

    /// Sets the addresses of the site's gateways, to which syncs are forwarded. They may include its own.
    pub fn set_forwarding_addresses(&mut self, addresses: impl IntoIterator<Item = SocketAddr>) {
        let targets = &self.responder.status_table.forwarding_targets;
        targets.set_addresses(addresses);
    }

    /// Sends the attestations of each new certificate to `group`, from [`Self::handle_timeout`].
    pub fn set_multicast_group(&mut self, group: SocketAddr) {
        self.multicast = Some((group, MulticastSender::default()));
    }

    /// Reports a new connection to `replica`.
    pub fn handle_connected(&mut self, replica: ReplicaId) {
        self.subscriber.handle_connected(replica);
        self.fetch.set_connected(replica, true);
    }

    /// Reports that the connection to `replica` ended.
    pub fn handle_disconnected(&mut self, replica: ReplicaId) {
        self.subscriber.handle_disconnected(replica);
        self.fetch.set_connected(replica, false);
    }

    /// Processes the next message from `replica`. An error is informational.
    pub fn handle_feed_message(
        &mut self,
        now: MonotonicTime,
        replica: ReplicaId,
        message: FeedMessage,
    ) -> Result<(), FeedError> {
        self.handle_feed_frame(now, replica, &codec::encode(&message))
    }

    /// Like [`Self::handle_feed_message`], for a message that is still encoded.
    pub fn handle_feed_frame(
        &mut self,
        now: MonotonicTime,
        replica: ReplicaId,
        frame: &[u8],
    ) -> Result<(), FeedError> {
        let message = codec::decode(frame, FEED_MESSAGE_SIZE_MAX);
        let result = self
            .subscriber
            .handle_frame(now, replica, frame.len(), message);
        self.apply_publications(now);
        result
    }

    /// Processes a datagram from the address of `replica`. An error is informational.
    pub fn handle_feed_datagram(
        &mut self,
        now: MonotonicTime,
        replica: ReplicaId,
        datagram: &[u8],
    ) -> Result<(), FeedError> {
        let result = self.subscriber.handle_datagram(now, replica, datagram);
        self.apply_publications(now);
        result
    }

    fn apply_publications(&mut self, now: MonotonicTime) {
        while let Some(publication) = self.subscriber.poll_publication() {
            self.catalog.apply_publication(now, publication);
        }
        for publication in self.fetch.drain_publications() {
            self.catalog.apply_publication(now, publication);
        }
    }

    /// Adds a datagram from `source` to the backlog, for a driver that models the gateway's CPU time.
    pub fn queue_datagram(
        &mut self,
        now: MonotonicTime,
        source: impl Into<AddressPair>,
        datagram: &[u8],
    ) {
        self.responder
            .backlog
            .push_datagram(now, source.into(), datagram);
    }

    /// Returns whether [`Self::serve_backlog`] has work.
    pub fn has_backlog(&self) -> bool {
        !self.responder.backlog.is_empty()
    }

    /// Answers at most `count_max` datagrams of the backlog into `outbox`. The result includes those that are shed.
    pub fn serve_backlog(
        &mut self,
        now: MonotonicTime,
        count_max: usize,
        outbox: &mut Outbox,
    ) -> Vec<Outcome> {
        let mut outcomes = Vec::new();
        self.responder
            .serve_backlog(now, &self.catalog, count_max, outbox, |outcome| {
                outcomes.push(outcome)
            });
        self.forward_nonces();
        outcomes
    }

    /// Answers one datagram from `source` into `outbox`.
    pub fn handle_datagram(
        &mut self,
        now: MonotonicTime,
        source: impl Into<AddressPair>,
        datagram: &[u8],
        outbox: &mut Outbox,
    ) -> Outcome {
        let outcome =
            self.responder
                .handle_datagram(now, &self.catalog, source.into(), datagram, outbox);
        self.forward_nonces();
        outcome
    }

    fn forward_nonces(&mut self) {
        for nonce in self.responder.drain_nonces() {
            self.subscriber.queue_nonce(nonce);
        }
    }

    /// Runs the timers that are due, and writes deliveries and time replies into `outbox`.
    pub fn handle_timeout(&mut self, now: MonotonicTime, outbox: &mut Outbox) {
        self.subscriber.handle_timeout(now);
        self.apply_publications(now);
        self.responder.handle_timeout(now, &self.catalog, outbox);
        if let Some((group, sender)) = &mut self.multicast {
            for datagram in sender.take_datagrams(now, &self.catalog) {
                outbox.write_burst((*group).into(), |output| output.extend(datagram));
            }
        }
    }

    /// Returns the next message to send to a replica.
    pub fn poll_feed_request(&mut self) -> Option<(ReplicaId, FeedRequest)> {
        self.subscriber.poll_request()
    }

    /// Returns the next request for a replica's client protocol, by which the gateway fetches the
    /// documents that it serves. Poll it after each result, and at least every 100 ms.
    pub fn poll_client_request(&mut self, now: MonotonicTime) -> Option<(ReplicaId, Request)> {
        let request = self
            .fetch
            .poll_request(now, &FetchInputs::new(&self.catalog));
        self.apply_publications(now);
        request
    }

    /// Processes the response to the last request for `replica`, or `None` if its connection has failed.
    pub fn handle_client_response(
        &mut self,
        now: MonotonicTime,
        replica: ReplicaId,
        response: Option<Response>,
    ) {
        let inputs = FetchInputs::new(&self.catalog);
        self.fetch.handle_response(now, &inputs, replica, response);
        self.apply_publications(now);
    }

    /// Returns the encoded document that a robot gets for `query`, if the gateway has one.
    pub fn find_document(&self, query: DocumentQuery) -> Option<&[u8]> {
        Some(&self.catalog.documents.find_document(query)?.bytes)
    }

    /// Returns the newest verified bundle, which a driver stores for the next start.
    pub fn get_bundle(&self) -> &TrustBundle {
        self.subscriber.get_bundle()
    }

    /// Returns the next datagram to send to a replica.
    pub fn poll_feed_datagram(&mut self) -> Option<(ReplicaId, Vec<u8>)> {
        self.subscriber.poll_datagram()
    }

    /// Returns whether `replica` is suspended, so that its connection must stay closed.
    pub fn is_feed_suspended(&self, replica: ReplicaId) -> bool {
        self.subscriber.get_state(replica).is_suspended()
    }

    /// Returns whether the connection to `replica` must be closed: during a suspension, or until
    /// [`Self::handle_disconnected`] in order to discard a backlog.
    pub fn must_close_feed(&self, replica: ReplicaId) -> bool {
        self.is_feed_suspended(replica) || self.subscriber.get_state(replica) == FeedState::Closing
    }

    /// Returns the latest status report of every robot, in any order.
    pub fn list_reports(&self, now: MonotonicTime) -> Vec<(RobotId, ReportedStatus)> {
        self.responder
            .status_table
            .list_reports(now, &self.catalog.site, None)
    }

    /// Returns the robots whose key several processes have recently used at once.
    pub fn list_cloned_robots(&self, now: MonotonicTime) -> BTreeSet<RobotId> {
        self.responder.status_table.list_cloned_robots(now)
    }

    /// Returns when [`Self::handle_timeout`] is due.
    pub fn poll_timeout(&self) -> Option<MonotonicTime> {
        let timeouts = [
            self.subscriber.poll_timeout(),
            self.responder.poll_timeout(&self.catalog),
            (self.multicast.as_ref()).and_then(|(_, sender)| sender.poll_timeout(&self.catalog)),
        ];
        timeouts.into_iter().flatten().min()
    }

    /// Checks that the gateway has a certificate that can still be valid.
    pub fn check_readiness(&self, now: MonotonicTime) -> Result<(), NotReady> {
        self.catalog.get_current_offer(now).map(drop)
    }
}
