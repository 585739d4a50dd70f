//! What one robot receives from one Byzantine gateway.
//!
//! A gateway holds only session keys, so to its robots a Byzantine gateway is the same as a correct
//! one whose datagrams are altered on arrival.

mod behaviour;
mod forwarding;
mod mailbox;
mod session_keys;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use qlease_core::radio::{CookieReply, GatewayMessage, Refusal, RefusalReason, RobotMessage};
use qlease_core::session::{Delivery, DeliveryItem, SessionRequest, decode_unverified_request};
use qlease_core::{MonotonicTime, RobotId, SiteVersion, codec};
use qlease_fixtures::mutate_bytes;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

pub use self::behaviour::{GatewayBehaviour, GatewayFault};
use self::forwarding::{FalseForwarder, remove_forwarding_tags};
use self::mailbox::{advance_chain_indexes, alter_delivery, create_false_notices};
pub use self::session_keys::{SessionKeys, decode_sync};

/// A made-up reply arrives this long after its request, sooner than any true one on a radio.
const FALSE_REPLY_DELAY: Duration = Duration::from_millis(2);

const FALSE_NOTICE_INTERVAL: Duration = Duration::from_millis(200);

/// Most earlier replies that are kept for replay.
const RECORDED_REPLY_COUNT_MAX: usize = 4;

/// False notices name the robot itself, and the senders of this many recent items.
const RECENT_PEER_COUNT_MAX: usize = 12;

const NOTICE_BEHAVIOURS: [GatewayBehaviour; 2] = [
    GatewayBehaviour::FalseNotices,
    GatewayBehaviour::FalsePendingNotices,
];

const FALSE_REASONS: [RefusalReason; 8] = [
    RefusalReason::Unchanged,
    RefusalReason::NoGrant,
    RefusalReason::NotReady,
    RefusalReason::UnknownSite,
    RefusalReason::NewerEpoch,
    RefusalReason::Pending,
    RefusalReason::OtherCluster,
    RefusalReason::Stalled,
];

/// The datagrams that a Byzantine gateway injects. They must not be intercepted again.
#[derive(Debug, Default)]
pub struct GatewayOutput {
    /// For gateways, each with its destination.
    pub sends: Vec<(SocketAddr, Vec<u8>)>,
    /// For the robot, each with its source.
    pub deliveries: Vec<(SocketAddr, Vec<u8>)>,
    /// One entry for each time that a behaviour had an effect.
    pub effects: Vec<GatewayBehaviour>,
}

/// Intercepts all datagrams of one robot, and alters those of one gateway.
pub struct ByzantineGateway {
    address: SocketAddr,
    robot_id: RobotId,
    sessions: SessionKeys,
    recent_peers: VecDeque<RobotId>,
    forwarder: FalseForwarder,
    /// The last request for a lease that has had a false reply instead of its true one.
    answered_request_id: Option<u32>,
    fault: GatewayFault,
    output: GatewayOutput,
    /// True replies, each with all its datagrams.
    recorded_replies: VecDeque<Vec<GatewayMessage>>,
    /// Datagrams for the robot, by arrival time.
    scheduled: VecDeque<(MonotonicTime, Vec<u8>)>,
    next_notice_at: MonotonicTime,
    rng: StdRng,
}

impl ByzantineGateway {
    /// Creates the gateway at `address`, one of its site's `gateways`. It follows the protocol until
    /// [`Self::set_fault`].
    pub fn new(
        address: SocketAddr,
        gateways: &[SocketAddr],
        robot_id: RobotId,
        sessions: SessionKeys,
        seed: [u8; 32],
    ) -> Self {
        let other_gateways = gateways.iter().copied().filter(|&other| other != address);
        Self {
            address,
            robot_id,
            sessions,
            recent_peers: VecDeque::new(),
            forwarder: FalseForwarder::new(other_gateways.collect()),
            answered_request_id: None,
            fault: GatewayFault::default(),
            output: GatewayOutput::default(),
            recorded_replies: VecDeque::new(),
            scheduled: VecDeque::new(),
            next_notice_at: MonotonicTime::MAX,
            rng: StdRng::from_seed(seed),
        }
    }

    /// Replaces the behaviours. Datagrams that are already delayed still arrive.
    pub fn set_fault(&mut self, fault: GatewayFault) {
        let has_notices = NOTICE_BEHAVIOURS
            .iter()
            .any(|behaviour| fault.behaviours.contains(behaviour));
        self.next_notice_at = match has_notices {
            true => fault.period.start,
            false => MonotonicTime::MAX,
        };
        self.fault = fault;
    }

    /// Returns what the calls since the last one have produced.
    pub fn take_output(&mut self) -> GatewayOutput {
        std::mem::take(&mut self.output)
    }

    /// Sees a datagram from the robot, and returns whether it is sent to `destination`.
    pub fn intercept_outbound(
        &mut self,
        now: MonotonicTime,
        destination: SocketAddr,
        datagram: &[u8],
    ) -> bool {
        if destination != self.address || !self.fault.period.contains(&now) {
            return true;
        }
        if let Some((request_id, is_sync)) = find_request(datagram)
            && self.answer_falsely(now, request_id, is_sync)
        {
            if !is_sync {
                return false;
            }
            // The sync's proofs still reach their recipients.
            self.answered_request_id = Some(request_id);
        }
        if self
            .fault
            .behaviours
            .contains(&GatewayBehaviour::FalseForwarding)
            && self
                .forwarder
                .forward_copies(datagram, &mut self.rng, &mut self.output)
        {
            self.output.effects.push(GatewayBehaviour::FalseForwarding);
        }
        if self
            .fault
            .behaviours
            .contains(&GatewayBehaviour::WithholdForwarding)
            && let Some(key) = self.sessions.get_key(destination)
            && let Some(datagram) = remove_forwarding_tags(key, datagram)
        {
            self.output
                .effects
                .push(GatewayBehaviour::WithholdForwarding);
            self.output.sends.push((destination, datagram));
            return false;
        }
        true
    }

    /// Sees a datagram from `source`, and returns whether the robot receives it.
    pub fn intercept_inbound(
        &mut self,
        now: MonotonicTime,
        source: SocketAddr,
        datagram: &[u8],
    ) -> bool {
        let delivery = self.sessions.read_inbound(source, datagram);
        if source != self.address {
            return true;
        } else if let Some(delivery) = delivery {
            return self.intercept_delivery(now, delivery);
        }
        let Ok(message @ (GatewayMessage::Fragment(_) | GatewayMessage::Summary(_))) =
            GatewayMessage::decode(datagram)
        else {
            return true;
        };
        // A delivery is always delayed, and so are the fragments before it.
        let is_delayed = self.fault.period.contains(&now)
            && self
                .fault
                .behaviours
                .contains(&GatewayBehaviour::DelayReplies);
        match self.alter_message(now, message) {
            Some(altered) if is_delayed => {
                self.output.effects.push(GatewayBehaviour::DelayReplies);
                self.schedule_datagram(now + self.fault.reply_delay, altered);
            }
            Some(altered) if altered == datagram => return true,
            altered => self
                .output
                .deliveries
                .extend(altered.map(|altered| (source, altered))),
        }
        false
    }

    /// Returns when [`Self::handle_timeout`] is next due, or [`MonotonicTime::MAX`].
    pub fn poll_timeout(&self) -> MonotonicTime {
        self.scheduled
            .front()
            .map_or(MonotonicTime::MAX, |(arrival, _)| *arrival)
            .min(self.next_notice_at)
    }

    /// Outputs the datagrams that are due at `now`. `site_version` is the robot's.
    pub fn handle_timeout(&mut self, now: MonotonicTime, site_version: SiteVersion) {
        if self.next_notice_at <= now {
            self.next_notice_at = if now < self.fault.period.end {
                now + FALSE_NOTICE_INTERVAL
            } else {
                MonotonicTime::MAX
            };
            let peers = self.recent_peers.drain(..);
            let robots = Vec::from_iter(peers.chain([self.robot_id.clone()]));
            for behaviour in NOTICE_BEHAVIOURS {
                if self.fault.behaviours.contains(&behaviour) {
                    let is_pending = behaviour == GatewayBehaviour::FalsePendingNotices;
                    let delivery = create_false_notices(
                        robots.iter().cloned(),
                        site_version,
                        is_pending,
                        &mut self.rng,
                    );
                    let datagrams = self.sessions.encode_delivery(self.address, delivery);
                    self.output.deliveries.extend(datagrams);
                    self.output.effects.push(behaviour);
                }
            }
        }
        while let Some((_, datagram)) = self.scheduled.pop_front_if(|(arrival, _)| *arrival <= now)
        {
            self.output.deliveries.push((self.address, datagram));
        }
    }

    /// Request IDs are random, so each request meets one of the behaviours at random.
    fn select_behaviour(&self, now: MonotonicTime, request_id: u32) -> Option<GatewayBehaviour> {
        self.fault
            .period
            .contains(&now)
            .then(|| self.fault.behaviours[request_id as usize % self.fault.behaviours.len()])
    }

    /// Applies every behaviour to `delivery`, and returns whether it passes unchanged.
    fn intercept_delivery(&mut self, now: MonotonicTime, mut delivery: Delivery) -> bool {
        for peer in delivery
            .items
            .iter()
            .filter_map(|item| self.sessions.find_sender(item))
        {
            self.recent_peers.push_front(peer.clone());
        }
        self.recent_peers.truncate(RECENT_PEER_COUNT_MAX);
        let original = delivery.clone();
        let items = std::mem::take(&mut delivery.items).into_iter();
        delivery.items = items
            .filter_map(|item| self.alter_lease_answer(now, item))
            .collect();
        let mut arrival = (delivery != original).then_some(now);
        for &behaviour in self
            .fault
            .behaviours
            .iter()
            .filter(|_| self.fault.period.contains(&now))
        {
            if alter_delivery(
                behaviour,
                (&self.robot_id, &self.sessions),
                self.fault.reply_delay,
                &mut delivery,
                &mut self.rng,
            ) {
                self.output.effects.push(behaviour);
                let is_delayed = matches!(
                    behaviour,
                    GatewayBehaviour::DelayReplies | GatewayBehaviour::DelayDeliveries
                );
                arrival = arrival.max(Some(now + self.fault.reply_delay * is_delayed.into()));
            }
        }
        if let Some(arrival) = arrival
            && (!delivery.items.is_empty() || original.items.is_empty())
        {
            self.schedule_delivery(arrival, delivery);
        }
        arrival.is_none()
    }

    /// Treats a summary or a refusal in a delivery like one in a datagram of its own.
    fn alter_lease_answer(
        &mut self,
        now: MonotonicTime,
        item: DeliveryItem,
    ) -> Option<DeliveryItem> {
        let summary = match item {
            DeliveryItem::Summary(summary) => summary,
            DeliveryItem::Refusal(refusal)
                if self.answered_request_id == Some(refusal.request_id) =>
            {
                return None;
            }
            item => return Some(item),
        };
        match GatewayMessage::decode(&self.alter_message(now, GatewayMessage::Summary(summary))?) {
            Ok(GatewayMessage::Summary(summary)) => Some(DeliveryItem::Summary(summary)),
            _ => None,
        }
    }

    /// Returns the datagram that replaces a fragment or a summary, if any.
    fn alter_message(&mut self, now: MonotonicTime, message: GatewayMessage) -> Option<Vec<u8>> {
        if self.answered_request_id == Some(message.get_request_id()) {
            return None;
        }
        self.record_reply(message.clone());
        let datagram = codec::encode(&message);
        let Some(behaviour) = self.select_behaviour(now, message.get_request_id()) else {
            return Some(datagram);
        };
        let altered = match (behaviour, message) {
            (GatewayBehaviour::MalformReplies, _) => Some(mutate_bytes(&datagram, &mut self.rng)),
            (GatewayBehaviour::WithholdFragments, GatewayMessage::Fragment(fragment))
                if fragment.index == 0 =>
            {
                None
            }
            (GatewayBehaviour::FalseExpiry, GatewayMessage::Summary(mut summary)) => {
                summary.expiry += Duration::from_secs(3600);
                if self.rng.random() {
                    advance_chain_indexes(&mut summary.links);
                }
                Some(codec::encode(&GatewayMessage::Summary(summary)))
            }
            _ => return Some(datagram),
        };
        self.output.effects.push(behaviour);
        altered
    }

    /// Schedules a made-up reply to a request if its behaviour is one that does, and returns whether it is.
    fn answer_falsely(&mut self, now: MonotonicTime, request_id: u32, is_sync: bool) -> bool {
        let (behaviour, reply) = match self.select_behaviour(now, request_id) {
            Some(behaviour @ GatewayBehaviour::FalseRefusals) => (
                behaviour,
                vec![create_false_refusal(request_id, &mut self.rng)],
            ),
            Some(behaviour @ GatewayBehaviour::ReplayReplies)
                if !self.recorded_replies.is_empty() =>
            {
                let index = self.rng.random_range(..self.recorded_replies.len());
                (behaviour, self.recorded_replies[index].clone())
            }
            _ => return false,
        };
        self.output.effects.push(behaviour);
        let arrival = now + FALSE_REPLY_DELAY;
        for mut message in reply {
            match &mut message {
                GatewayMessage::Fragment(fragment) => fragment.request_id = request_id,
                GatewayMessage::Summary(summary) => summary.request_id = request_id,
                _ => {}
            }
            let item = match message {
                GatewayMessage::Summary(summary) if is_sync => DeliveryItem::Summary(summary),
                GatewayMessage::Refusal(refusal) if is_sync => DeliveryItem::Refusal(refusal),
                message => {
                    self.schedule_datagram(arrival, codec::encode(&message));
                    continue;
                }
            };
            self.schedule_delivery(
                arrival,
                Delivery {
                    echo: None,
                    items: vec![item],
                },
            );
        }
        true
    }

    fn schedule_delivery(&mut self, arrival: MonotonicTime, delivery: Delivery) {
        for (_, datagram) in self.sessions.encode_delivery(self.address, delivery) {
            self.schedule_datagram(arrival, datagram);
        }
    }

    fn schedule_datagram(&mut self, arrival: MonotonicTime, datagram: Vec<u8>) {
        self.scheduled.insert(
            self.scheduled
                .partition_point(|(other, _)| *other <= arrival),
            (arrival, datagram),
        );
    }

    fn record_reply(&mut self, message: GatewayMessage) {
        match self.recorded_replies.back_mut() {
            Some(reply) if reply[0].get_request_id() == message.get_request_id() => {
                reply.push(message)
            }
            _ => self.recorded_replies.push_back(vec![message]),
        }
        if self.recorded_replies.len() > RECORDED_REPLY_COUNT_MAX {
            self.recorded_replies.pop_front();
        }
    }
}

/// Finds the ID of a request for an object, and whether it is part of a sync.
fn find_request(datagram: &[u8]) -> Option<(u32, bool)> {
    match (
        decode_unverified_request(datagram),
        RobotMessage::decode(datagram),
    ) {
        (Ok((_, SessionRequest::Sync(sync))), _) => Some((sync.lease?.request_id, true)),
        (Ok((_, SessionRequest::Object(request))), _) | (_, Ok(RobotMessage::Request(request))) => {
            Some((request.request_id, false))
        }
        _ => None,
    }
}

/// Returns a refusal with a random reason, or a demand to repeat the request with a new cookie.
fn create_false_refusal(request_id: u32, rng: &mut StdRng) -> GatewayMessage {
    match FALSE_REASONS.get(rng.random_range(..=FALSE_REASONS.len())) {
        Some(&reason) => GatewayMessage::Refusal(Refusal { request_id, reason }),
        None => GatewayMessage::Cookie(CookieReply {
            request_id,
            cookie: qlease_core::radio::Cookie(rng.random()),
            is_request_served: false,
            start_delay_ms: 0,
        }),
    }
}
