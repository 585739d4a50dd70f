//! What one robot receives from one Byzantine gateway.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use qlease_core::radio::{CookieReply, GatewayMessage, Refusal, RefusalReason, RobotMessage};
use qlease_core::session::{Delivery, DeliveryItem, SessionRequest, decode_unverified_request};
use qlease_core::{Digest, RobotId, codec};
use qlease_fixtures::mutate_bytes;
use qlease_robot::Robot;
use qlease_sim::{HookActions, RobotHook, RobotIndex, RunTime, World};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::byzantine_forwarding::{FalseForwarder, remove_forwarding_tags};
use super::byzantine_mailbox::{alter_delivery, create_false_notices};
use super::forgery::advance_chain_indexes;
use super::session_keys::SessionKeys;
use crate::evidence::FaultEvidence;
use crate::scenario::{ByzantineGateways, GatewayBehaviour};

/// A made-up reply arrives this long after its request, sooner than any true one on a radio.
const FALSE_REPLY_DELAY: Duration = Duration::from_millis(2);

const FALSE_NOTICE_INTERVAL: Duration = Duration::from_millis(200);

/// Most earlier replies that are kept for replay.
const RECORDED_REPLY_COUNT_MAX: usize = 4;

/// False notices name the robot itself, and the senders of this many recent items.
const RECENT_PEER_COUNT_MAX: usize = 12;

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

pub(super) struct ByzantineGateway {
    address: SocketAddr,
    robot_id: RobotId,
    sessions: SessionKeys,
    recent_peers: VecDeque<RobotId>,
    forwarder: FalseForwarder,
    /// The last request for a lease that has had a false reply instead of its true one.
    answered_request_id: Option<u32>,
    behaviours: Vec<GatewayBehaviour>,
    reply_delay: Duration,
    period: Range<RunTime>,
    evidence: FaultEvidence,
    /// True replies, each with all its datagrams.
    recorded_replies: VecDeque<Vec<GatewayMessage>>,
    /// Datagrams for the robot, by arrival time.
    scheduled: VecDeque<(RunTime, Vec<u8>)>,
    next_notice_at: RunTime,
    /// Follows from the scenario's seed, so that a run in virtual time is reproducible.
    rng: StdRng,
}

impl ByzantineGateway {
    pub(super) fn new(
        world: &World,
        (address, gateways): (SocketAddr, &[SocketAddr]),
        robot: RobotIndex,
        fault: &ByzantineGateways,
        period: Range<RunTime>,
        evidence: FaultEvidence,
    ) -> Self {
        Self {
            address,
            robot_id: world.get_robot_id(robot),
            sessions: SessionKeys::new(world, robot),
            recent_peers: VecDeque::new(),
            forwarder: FalseForwarder::new(
                gateways
                    .iter()
                    .copied()
                    .filter(|&other| other != address)
                    .collect(),
            ),
            answered_request_id: None,
            behaviours: fault.behaviours.clone(),
            reply_delay: Duration::from_millis(fault.delay_ms.into()),
            next_notice_at: if fault.behaviours.contains(&GatewayBehaviour::FalseNotices) {
                period.start
            } else {
                RunTime::MAX
            },
            period,
            evidence,
            recorded_replies: VecDeque::new(),
            scheduled: VecDeque::new(),
            rng: StdRng::from_seed(
                Digest::compute("byzantine gateway", &(world.get_scenario().seed, robot)).0,
            ),
        }
    }

    /// Request IDs are random, so each request meets one of the behaviours at random.
    fn select_behaviour(&self, now: RunTime, request_id: u32) -> Option<GatewayBehaviour> {
        self.period
            .contains(&now)
            .then(|| self.behaviours[request_id as usize % self.behaviours.len()])
    }

    /// Applies every behaviour to `delivery`, and returns whether it passes unchanged.
    fn intercept_delivery(&mut self, now: RunTime, mut delivery: Delivery) -> bool {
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
            .behaviours
            .iter()
            .filter(|_| self.period.contains(&now))
        {
            if alter_delivery(
                behaviour,
                (&self.robot_id, &self.sessions),
                self.reply_delay,
                &mut delivery,
                &mut self.rng,
            ) {
                self.evidence.add_count(behaviour.into(), 1);
                let is_delayed = matches!(
                    behaviour,
                    GatewayBehaviour::DelayReplies | GatewayBehaviour::DelayDeliveries
                );
                arrival = arrival.max(Some(now + self.reply_delay * is_delayed.into()));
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
    fn alter_lease_answer(&mut self, now: RunTime, item: DeliveryItem) -> Option<DeliveryItem> {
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
    fn alter_message(&mut self, now: RunTime, message: GatewayMessage) -> Option<Vec<u8>> {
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
        self.evidence.add_count(behaviour.into(), 1);
        altered
    }

    /// Schedules a made-up reply to a request if its behaviour is one that does, and returns whether it is.
    fn answer_falsely(&mut self, now: RunTime, request_id: u32, is_sync: bool) -> bool {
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
        self.evidence.add_count(behaviour.into(), 1);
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

    fn schedule_delivery(&mut self, arrival: RunTime, delivery: Delivery) {
        for (_, datagram) in self.sessions.encode_delivery(self.address, delivery) {
            self.schedule_datagram(arrival, datagram);
        }
    }

    fn schedule_datagram(&mut self, arrival: RunTime, datagram: Vec<u8>) {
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

impl RobotHook for ByzantineGateway {
    fn intercept_outbound(
        &mut self,
        now: RunTime,
        destination: SocketAddr,
        datagram: &[u8],
        actions: &mut HookActions,
    ) -> bool {
        if destination != self.address || !self.period.contains(&now) {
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
        if self.behaviours.contains(&GatewayBehaviour::FalseForwarding)
            && self
                .forwarder
                .forward_copies(datagram, &mut self.rng, actions)
        {
            self.evidence
                .add_count(GatewayBehaviour::FalseForwarding.into(), 1);
        }
        if self
            .behaviours
            .contains(&GatewayBehaviour::WithholdForwarding)
            && let Some(key) = self.sessions.get_key(destination)
            && let Some(datagram) = remove_forwarding_tags(key, datagram)
        {
            self.evidence
                .add_count(GatewayBehaviour::WithholdForwarding.into(), 1);
            actions.sends.push((destination, datagram));
            return false;
        }
        true
    }

    fn intercept_inbound(
        &mut self,
        now: RunTime,
        source: SocketAddr,
        datagram: &[u8],
        actions: &mut HookActions,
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
        let is_delayed =
            self.period.contains(&now) && self.behaviours.contains(&GatewayBehaviour::DelayReplies);
        match self.alter_message(now, message) {
            Some(altered) if is_delayed => {
                self.evidence
                    .add_count(GatewayBehaviour::DelayReplies.into(), 1);
                self.schedule_datagram(now + self.reply_delay, altered);
            }
            Some(altered) if altered == datagram => return true,
            altered => actions
                .deliveries
                .extend(altered.map(|altered| (source, altered))),
        }
        false
    }

    fn poll_timeout(&self) -> RunTime {
        self.scheduled
            .front()
            .map_or(RunTime::MAX, |(arrival, _)| *arrival)
            .min(self.next_notice_at)
    }

    fn handle_timeout(&mut self, now: RunTime, core: &mut Robot, actions: &mut HookActions) {
        if self.next_notice_at <= now {
            self.next_notice_at = if now < self.period.end {
                now + FALSE_NOTICE_INTERVAL
            } else {
                RunTime::MAX
            };
            let robots = self.recent_peers.drain(..).chain([self.robot_id.clone()]);
            let delivery = create_false_notices(
                robots,
                core.get_site_version().unwrap_or_default(),
                &mut self.rng,
            );
            actions
                .deliveries
                .extend(self.sessions.encode_delivery(self.address, delivery));
            self.evidence
                .add_count(GatewayBehaviour::FalseNotices.into(), 1);
        }
        while let Some((_, datagram)) = self.scheduled.pop_front_if(|(arrival, _)| *arrival <= now)
        {
            actions.deliveries.push((self.address, datagram));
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
