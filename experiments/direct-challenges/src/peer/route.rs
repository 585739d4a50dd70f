//! How peer datagrams travel: directly or through a gateway. What they contain does not depend on it.

use alloc::boxed::Box;
use alloc::vec::Vec;
use core::hash::{Hash, Hasher};
use core::net::SocketAddr;
use core::time::Duration;

use qlease_core::session::RelayItem;
use qlease_core::{MonotonicTime, RobotId};

use super::contact::Contact;
use super::path::{PathAttempts, PathTable, PeerPath};
use super::relay::{RelayBatch, RelayQueue};
use super::reply_limit::ReplyLimit;
use super::set::{Endpoint, PeerContext, PeerSet};
use super::state::ContactState;
use crate::{PeerRouting, TrafficClass};

/// The queues that a request and its reply pass through a gateway: the sender's and the gateway's, twice.
const BATCHING_STAGE_COUNT: u32 = 4;
/// The part of a key proof's lifetime that batching leaves for retransmissions.
const RETRANSMISSION_MARGIN: Duration = Duration::from_millis(450);

/// With fewer contacts, batches save too few frames to outweigh what a withholding gateway can cost.
const BATCHING_CONTACT_COUNT_MIN: u32 = 20;
/// The interval of the requests that test a gateway which has not proven reliable.
const TRIAL_INTERVAL: Duration = Duration::from_secs(1);
const TRIAL_QUEUE_DELAY_MAX: Duration = Duration::from_millis(5);

/// How long after its last reply a restarted key exchange avoids the gateway of that reply.
const EXCHANGE_FAILOVER_TIMEOUT: Duration = Duration::from_secs(4);

/// How long before its end a key proof is renewed in a batch that leaves anyway.
const PIGGYBACK_MARGIN: Duration = Duration::from_millis(1700);
/// How long before its end a key proof starts a batch.
const BATCHED_REFRESH_MARGIN: Duration = Duration::from_millis(900);
/// The longest batching delay of such a renewal in each stage.
const REFRESH_DELAY_MAX: Duration = Duration::from_millis(250);
/// The batching delay of a new contact in each stage, for each contact that the robot has.
const NEW_CONTACT_DELAY_STEP: Duration = Duration::from_millis(1);
const NEW_CONTACT_DELAY_MAX: Duration = Duration::from_millis(16);

/// The origin or the destination of a peer datagram. Neither is authenticated.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Route {
    /// The peer's own socket.
    Direct(SocketAddr),
    /// A gateway's session with the peer. Each gateway is a source of its own, so that a faulty one
    /// cannot disturb an exchange through another.
    Relay(RobotId, RelayOptions),
}

impl Route {
    fn get_path(&self) -> PeerPath {
        match self {
            Self::Direct(_) => PeerPath::Direct,
            Self::Relay(_, options) => PeerPath::Gateway(options.gateway_index),
        }
    }
}

/// How a datagram is relayed. Comparisons ignore the delay, which is no part of its origin.
#[derive(Clone, Copy, Debug, Eq)]
pub(crate) struct RelayOptions {
    pub(crate) gateway_index: u8,
    pub(crate) batching_delay_ms: u8,
}

impl PartialEq for RelayOptions {
    fn eq(&self, other: &Self) -> bool {
        self.gateway_index == other.gateway_index
    }
}

impl Hash for RelayOptions {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.gateway_index.hash(state);
    }
}

/// How soon a datagram is needed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Urgency {
    pub(crate) class: TrafficClass,
    /// When the key proof that the datagram renews ends. In the past if there is none.
    pub(crate) deadline: MonotonicTime,
}

impl Urgency {
    /// The urgency of a datagram for which a robot without trust is waiting.
    pub(super) const NEW_CONTACT: Self = Self {
        class: TrafficClass::NewContact,
        deadline: MonotonicTime::ZERO,
    };
}

/// The routing state that all contacts share.
#[derive(Default)]
pub(super) struct Router {
    routing: PeerRouting,
    paths: PathTable,
    queue: RelayQueue,
    next_trial_time: MonotonicTime,
}

/// The routing state of one contact.
#[derive(Default)]
pub(super) struct ContactRouting {
    /// By gateway index.
    relay_reply_limits: Vec<ReplyLimit>,
    /// Another address from which the peer has replied. Requests never go to it.
    reply_address: Option<Box<SocketAddr>>,
    attempts: PathAttempts,
    /// The path of a retransmission that is in flight although a relayed reply has arrived.
    unanswered_path: Option<PeerPath>,
    /// The path of the previous step of a key exchange. The responder keeps its state by source, so
    /// the other steps take the same one.
    exchange_path: Option<(u64, PeerPath)>,
}

impl PeerSet {
    /// Sets `routing`, and discards all state that refers to a gateway by its index.
    pub(crate) fn set_routing(&mut self, routing: PeerRouting) {
        self.endpoint.router = Router {
            routing,
            ..Router::default()
        };
    }

    /// Sets the gateways that can relay, in the order of preference.
    pub(crate) fn set_relay_gateways(&mut self, indexes: impl Iterator<Item = u8>) {
        let router = &mut self.endpoint.router;
        if router.routing != PeerRouting::Direct {
            router.paths.gateway_indexes = indexes.collect();
        }
    }

    /// Returns when [`Self::pop_relay_batch`] is next due.
    #[inline]
    pub(crate) fn poll_relay_timeout(&self) -> MonotonicTime {
        self.endpoint.router.queue.poll_timeout()
    }

    /// Returns the next batch that is due. Key proofs that would soon need a frame of their own are
    /// renewed in it.
    pub(crate) fn pop_relay_batch(&mut self, context: &mut PeerContext<'_>) -> Option<RelayBatch> {
        let (now, endpoint) = (context.now, &mut self.endpoint);
        if now < endpoint.router.queue.poll_timeout() {
            return None;
        }
        if endpoint.is_batching(context) {
            for contact in self.contacts.iter_mut() {
                if contact.is_leader
                    && !contact.is_approaching
                    && matches!(contact.state, ContactState::Idle)
                    && contact.key_proof_deadline <= now + PIGGYBACK_MARGIN
                    && contact.get_zones(&endpoint.cache, now).is_ok()
                    && context.budget.get_peer_request_time() <= now
                {
                    context.budget.charge_peer_request(now);
                    endpoint.send_request(context, contact);
                }
            }
        }
        endpoint.router.queue.pop_due_batch(now)
    }
}

impl Contact {
    /// Returns whether `route` leads to this contact's peer, as far as the robot can tell.
    pub(super) fn is_at(&self, route: &Route) -> bool {
        match route {
            Route::Direct(address) => {
                self.session.address == *address
                    || self.session.route.reply_address.as_deref() == Some(address)
            }
            Route::Relay(robot_id, _) => self.robot_id == *robot_id,
        }
    }

    /// Returns whether a reply that repeats a random value of this contact may come from `source`.
    /// A peer with several IP addresses replies from the one that its kernel's routing selects.
    pub(super) fn accept_reply_source(&mut self, source: &Route) -> bool {
        if let Route::Direct(address) = source
            && !self.is_at(source)
            && address.port() == self.session.address.port()
        {
            self.session.route.reply_address = Some(Box::new(*address));
        }
        self.is_at(source)
    }

    /// Returns the limit of the large replies that `source` can request in this contact's name.
    pub(super) fn get_reply_limit_mut(&mut self, source: &Route) -> &mut ReplyLimit {
        let PeerPath::Gateway(index) = source.get_path() else {
            return &mut self.session.reply_limit;
        };
        let (limits, index) = (
            &mut self.session.route.relay_reply_limits,
            usize::from(index),
        );
        limits.resize(limits.len().max(index + 1), ReplyLimit::default());
        &mut limits[index]
    }

    /// Returns whether to believe `source` that the peer lacks the pair key. A gateway can forge that
    /// to cause key exchanges, so the challenge first takes another path.
    pub(super) fn confirm_unknown_key(&mut self, now: MonotonicTime, source: &Route) -> bool {
        let (attempts, path) = (self.session.route.attempts, source.get_path());
        if path != PeerPath::Direct && self.state.get_attempts().count == 1 {
            self.send_at = now;
            return false;
        }
        path == PeerPath::Direct || attempts.latest_path == Some(path)
    }

    /// Returns whether an answer over `source` is that of the second transmission, and a gateway may
    /// have withheld the first. That is no evidence of radio loss.
    pub(super) fn is_failover(&self, source: &Route) -> bool {
        self.state.get_attempts().count == 2
            && self.session.route.attempts.is_failover(source.get_path())
    }

    /// Returns whether the next transmission replaces a relayed one that no queue can have delayed this long.
    pub(super) fn is_relay_overdue(&self, context: &PeerContext<'_>) -> bool {
        let attempts = self.state.get_attempts();
        attempts.count == 1
            && self.session.route.attempts.is_failover(PeerPath::Direct)
            && attempts.compute_silence(context.now)
                >= context.budget.compute_peer_timeout_min()
                    + BATCHING_STAGE_COUNT * NEW_CONTACT_DELAY_MAX
    }

    /// Returns, once, whether a second answer over `source` measures the queue. A late relayed
    /// answer alone does not, because one gateway could then throttle all peer traffic.
    pub(super) fn take_delay_confirmation(&mut self, source: &Route) -> bool {
        let unanswered_path = &mut self.session.route.unanswered_path;
        unanswered_path
            .take_if(|path| *path == source.get_path())
            .is_some()
    }

    /// Notes that a request has left over `route`, and adds the time that it and its reply may wait
    /// in batches to the retransmission timer, which the caller has just started.
    pub(super) fn record_route(&mut self, now: MonotonicTime, route: &Route) {
        let request = &mut self.session.route;
        if self.state.get_attempts().count <= 1 {
            request.attempts = PathAttempts::default();
        }
        request.unanswered_path = None;
        request.attempts.record_attempt(route.get_path());
        if let Route::Relay(_, options) = route {
            let allowance =
                BATCHING_STAGE_COUNT * Duration::from_millis(options.batching_delay_ms.into());
            let slack = (self.key_proof_deadline - RETRANSMISSION_MARGIN)
                .saturating_duration_since(self.send_at);
            self.send_at += allowance.min(if now < self.key_proof_deadline {
                slack
            } else {
                BATCHING_STAGE_COUNT * NEW_CONTACT_DELAY_MAX
            });
        }
    }
}

impl PeerContext<'_> {
    /// Returns how long the first transmission of a request waits for its reply.
    pub(super) fn compute_reply_timeout(&self) -> Duration {
        self.budget.compute_peer_timeout()
    }
}

impl Endpoint {
    /// Selects the route of the next request to `contact`. A reply takes the route of its request.
    pub(super) fn select_route(
        &mut self,
        context: &PeerContext<'_>,
        contact: &Contact,
        urgency: Urgency,
    ) -> Route {
        let attempt_count = usize::from(contact.state.get_attempts().count);
        // Only a renewal tests a gateway, because it has time for a failover.
        let is_trial = attempt_count == 0
            && context.now + RETRANSMISSION_MARGIN * 3 / 2 < urgency.deadline
            && self.is_trial_due(context);
        if is_trial {
            self.router.next_trial_time = context.now + TRIAL_INTERVAL;
        }
        // A key exchange step fills a frame by itself.
        let prefers_relay = (is_trial || self.is_batching(context)) && !contact.state.needs_key();
        let mut paths = self.router.paths.rank_paths(context.now, prefers_relay);
        if let Some((exchange_id, previous)) = contact.session.route.exchange_path
            && let Some(initiator) = contact.state.get_initiator()
        {
            let silence = contact.state.get_attempts().compute_silence(context.now);
            if initiator.exchange_id == exchange_id {
                paths.retain(|path| *path == previous);
            } else if previous != PeerPath::Direct && silence < EXCHANGE_FAILOVER_TIMEOUT {
                // A gateway that forwards only first steps would otherwise get every restart.
                paths.retain(|path| *path != previous);
            }
        }
        let Some(&PeerPath::Gateway(gateway_index)) = paths.iter().cycle().nth(attempt_count)
        else {
            return Route::Direct(contact.session.address);
        };
        let delay = match urgency.class {
            _ if !prefers_relay || attempt_count > 0 => Duration::ZERO,
            TrafficClass::NewContact => self.compute_new_contact_delay(),
            _ if is_trial => NEW_CONTACT_DELAY_MAX,
            _ => {
                let slack = (urgency.deadline - RETRANSMISSION_MARGIN)
                    .saturating_duration_since(context.now);
                (slack / BATCHING_STAGE_COUNT).min(REFRESH_DELAY_MAX)
            }
        };
        let options = RelayOptions {
            gateway_index,
            batching_delay_ms: delay.as_millis() as u8,
        };
        Route::Relay(contact.robot_id.clone(), options)
    }

    /// Notes that the current request of `contact` was answered over `source`.
    pub(super) fn record_reply_route(
        &mut self,
        now: MonotonicTime,
        contact: &mut Contact,
        source: &Route,
    ) {
        // No correct gateway relays for a robot without a grant, so its contact shows nothing.
        let is_conclusive =
            contact.state.needs_key() || contact.get_zones(&self.cache, now).is_ok();
        let (request, path) = (&mut contact.session.route, source.get_path());
        let attempts = core::mem::take(&mut request.attempts);
        if path != PeerPath::Direct
            && let Some(latest_path) = attempts.latest_path
        {
            request.unanswered_path = (latest_path != path).then_some(latest_path);
        }
        // A late reply shows a queue, and no failure of the retransmission's path.
        if is_conclusive && attempts.latest_path == Some(path) {
            self.router.paths.record_reply(now, attempts, path);
        }
        request.exchange_path = contact
            .state
            .get_initiator()
            .map(|initiator| (initiator.exchange_id, path));
    }

    /// Returns `refresh_time`, or an earlier time that leaves room for batching.
    pub(super) fn adjust_refresh_time(
        &self,
        context: &PeerContext<'_>,
        contact: &Contact,
        refresh_time: MonotonicTime,
    ) -> MonotonicTime {
        if contact.is_leader && (self.is_batching(context) || self.is_trial_due(context)) {
            return refresh_time.min(contact.key_proof_deadline - BATCHED_REFRESH_MARGIN);
        }
        refresh_time
    }

    /// Returns how much longer the follower of a new `contact` waits for the leader's batched request.
    pub(super) fn compute_opening_allowance(
        &self,
        context: &PeerContext<'_>,
        contact: &Contact,
    ) -> Duration {
        self.compute_new_contact_delay()
            * (BATCHING_STAGE_COUNT / 2)
            * u32::from(!contact.is_leader && self.is_batching(context))
    }

    pub(super) fn send_datagram(
        &mut self,
        context: &mut PeerContext<'_>,
        route: &Route,
        payload: Vec<u8>,
        urgency: Urgency,
    ) {
        match route {
            Route::Direct(address) => {
                context
                    .outbox
                    .push_transmit(*address, payload, urgency.class)
            }
            Route::Relay(peer, options) => {
                let item = RelayItem {
                    peer: peer.clone(),
                    batching_delay_ms: options.batching_delay_ms,
                    payload,
                };
                self.router.queue.push_item(
                    context.now,
                    options.gateway_index,
                    item,
                    urgency.class,
                );
            }
        }
    }

    fn prefers_relay(&self, context: &PeerContext<'_>) -> bool {
        self.router.routing == PeerRouting::Relay
            || context.budget.prefers_batching(context.now)
                && (self.contact_count >= BATCHING_CONTACT_COUNT_MIN
                    || context.budget.is_saturated(context.now)
                    || self.router.paths.is_demoted(context.now, PeerPath::Direct))
    }

    /// Returns whether the first transmission of a challenge waits in a batch.
    fn is_batching(&self, context: &PeerContext<'_>) -> bool {
        self.prefers_relay(context)
            && self.router.paths.check_relay_reliability(context.now) == Some(true)
    }

    /// A gateway that withholds wastes the airtime of a trial, so none runs behind a queue that
    /// would drain without batching.
    fn is_trial_due(&self, context: &PeerContext<'_>) -> bool {
        self.router.next_trial_time <= context.now
            && self.prefers_relay(context)
            && (context.budget.get_queue_delay() < TRIAL_QUEUE_DELAY_MAX
                || context.budget.is_saturated(context.now))
            && self.router.paths.check_relay_reliability(context.now) == Some(false)
    }

    /// Waiting pays only if further contacts begin meanwhile, so the delay grows with their number.
    fn compute_new_contact_delay(&self) -> Duration {
        (NEW_CONTACT_DELAY_STEP * self.contact_count).min(NEW_CONTACT_DELAY_MAX)
    }
}
