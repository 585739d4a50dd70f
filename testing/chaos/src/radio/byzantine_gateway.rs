//! What one robot receives from one Byzantine gateway.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use qlease_core::radio::{CookieReply, GatewayMessage, Refusal, RefusalReason, RobotMessage};
use qlease_core::session::{Delivery, SessionRequest, decode_unverified_request};
use qlease_core::{Digest, RobotId, codec};
use qlease_fixtures::mutate_bytes;
use qlease_robot::Robot;
use qlease_sim::{HookActions, RobotHook, RobotIndex, RunTime, World};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::byzantine_mailbox::{alter_delivery, create_false_notices, get_sender};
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

const FALSE_REASONS: [RefusalReason; 7] = [
    RefusalReason::Unchanged,
    RefusalReason::NoGrant,
    RefusalReason::NotReady,
    RefusalReason::UnknownSite,
    RefusalReason::NewerEpoch,
    RefusalReason::Pending,
    RefusalReason::OtherCluster,
];

pub(super) struct ByzantineGateway {
    address: SocketAddr,
    robot_id: RobotId,
    sessions: SessionKeys,
    recent_peers: VecDeque<RobotId>,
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
        address: SocketAddr,
        robot: RobotIndex,
        fault: &ByzantineGateways,
        period: Range<RunTime>,
        evidence: FaultEvidence,
    ) -> Self {
        Self {
            address,
            robot_id: world.get_robot_id(robot),
            sessions: SessionKeys::new(world.derive_robot_key(robot)),
            recent_peers: VecDeque::new(),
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
        for peer in delivery.items.iter().filter_map(get_sender) {
            self.recent_peers.push_front(peer.clone());
        }
        self.recent_peers.truncate(RECENT_PEER_COUNT_MAX);
        let mut arrival = None;
        for &behaviour in self
            .behaviours
            .iter()
            .filter(|_| self.period.contains(&now))
        {
            if alter_delivery(
                behaviour,
                &self.robot_id,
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
            && !delivery.items.is_empty()
            && let Some((_, datagram)) = self.sessions.encode_delivery(self.address, delivery)
        {
            self.schedule_datagram(arrival, datagram);
        }
        arrival.is_none()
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
        _: &mut HookActions,
    ) -> bool {
        let Some(request) = decode_request(datagram).filter(|_| destination == self.address) else {
            return true;
        };
        let request_id = request.request_id;
        let (behaviour, reply) = match self.select_behaviour(now, request_id) {
            Some(behaviour @ GatewayBehaviour::FalseRefusals) => (
                behaviour,
                vec![create_false_refusal(request_id, &mut self.rng)],
            ),
            Some(behaviour @ GatewayBehaviour::ReplayReplies)
                if !self.recorded_replies.is_empty() =>
            {
                (
                    behaviour,
                    self.recorded_replies[self.rng.random_range(..self.recorded_replies.len())]
                        .clone(),
                )
            }
            _ => return true,
        };
        self.evidence.add_count(behaviour.into(), 1);
        for mut message in reply {
            match &mut message {
                GatewayMessage::Fragment(fragment) => fragment.request_id = request_id,
                GatewayMessage::Summary(summary) => summary.request_id = request_id,
                _ => {}
            }
            self.schedule_datagram(now + FALSE_REPLY_DELAY, codec::encode(&message));
        }
        false
    }

    fn intercept_inbound(
        &mut self,
        now: RunTime,
        source: SocketAddr,
        datagram: &[u8],
        actions: &mut HookActions,
    ) -> bool {
        if source == self.address
            && let Some(delivery) = self.sessions.read_inbound(source, datagram)
        {
            return self.intercept_delivery(now, delivery);
        }
        let Some(Ok(message @ (GatewayMessage::Fragment(_) | GatewayMessage::Summary(_)))) =
            (source == self.address).then(|| GatewayMessage::decode(datagram))
        else {
            return true;
        };
        self.record_reply(message.clone());
        let Some(behaviour) = self.select_behaviour(now, message.get_request_id()) else {
            return true;
        };
        match (behaviour, message) {
            (GatewayBehaviour::DelayReplies, _) => {
                self.schedule_datagram(now + self.reply_delay, datagram.to_vec())
            }
            (GatewayBehaviour::MalformReplies, _) => actions
                .deliveries
                .push((source, mutate_bytes(datagram, &mut self.rng))),
            (GatewayBehaviour::WithholdFragments, GatewayMessage::Fragment(fragment))
                if fragment.index == 0 => {}
            (GatewayBehaviour::FalseExpiry, GatewayMessage::Summary(mut summary)) => {
                summary.expiry += Duration::from_secs(3600);
                if self.rng.random() {
                    advance_chain_indexes(&mut summary.links);
                }
                actions
                    .deliveries
                    .push((source, codec::encode(&GatewayMessage::Summary(summary))));
            }
            _ => return true,
        }
        self.evidence.add_count(behaviour.into(), 1);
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

/// Decodes a request for an object, in a session or plain.
fn decode_request(datagram: &[u8]) -> Option<qlease_core::radio::Request> {
    match (
        decode_unverified_request(datagram),
        RobotMessage::decode(datagram),
    ) {
        (Ok((_, SessionRequest::Object { request, .. })), _)
        | (_, Ok(RobotMessage::Request(request))) => Some(request),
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
        }),
    }
}
