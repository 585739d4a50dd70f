//! What one robot receives from one Byzantine gateway.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use qlease_core::radio::{CookieReply, GatewayMessage, Hint, Refusal, RefusalReason, RobotMessage};
use qlease_core::session::{
    SessionReply, SessionRequest, decode_unverified_reply, decode_unverified_request,
};
use qlease_core::{Digest, SiteVersion, codec};
use qlease_fixtures::mutate_bytes;
use qlease_robot::Robot;
use qlease_sim::{HookActions, RobotHook, RobotIndex, RunTime};

use crate::evidence::FaultEvidence;
use crate::scenario::{ByzantineGateways, GatewayBehaviour};

/// A made-up reply arrives this long after its request, sooner than any true one on a radio.
const FALSE_REPLY_DELAY: Duration = Duration::from_millis(2);

const FALSE_HINT_INTERVAL: Duration = Duration::from_millis(200);

/// Most earlier replies that are kept for replay.
const RECORDED_REPLY_COUNT_MAX: usize = 4;

/// `withhold_relayed` affects one pair of robots in this many, so that the gateway mostly works.
const WITHHELD_PAIR_DIVISOR: u8 = 4;

const FALSE_REASONS: [RefusalReason; 6] = [
    RefusalReason::Unchanged,
    RefusalReason::NoGrant,
    RefusalReason::NotReady,
    RefusalReason::UnknownSite,
    RefusalReason::NewerEpoch,
    RefusalReason::Pending,
];

pub(super) struct ByzantineGateway {
    address: SocketAddr,
    robot: RobotIndex,
    behaviours: Vec<GatewayBehaviour>,
    reply_delay: Duration,
    period: Range<RunTime>,
    evidence: FaultEvidence,
    /// True replies, each with all its datagrams.
    recorded_replies: VecDeque<Vec<GatewayMessage>>,
    /// Datagrams for the robot, by arrival time.
    scheduled: VecDeque<(RunTime, Vec<u8>)>,
    next_hint_at: RunTime,
}

impl ByzantineGateway {
    pub(super) fn new(
        address: SocketAddr,
        robot: RobotIndex,
        fault: &ByzantineGateways,
        period: Range<RunTime>,
        evidence: FaultEvidence,
    ) -> Self {
        Self {
            address,
            robot,
            behaviours: fault.behaviours.clone(),
            reply_delay: Duration::from_millis(fault.delay_ms.into()),
            next_hint_at: if fault.behaviours.contains(&GatewayBehaviour::FalseHints) {
                period.start
            } else {
                RunTime::MAX
            },
            period,
            evidence,
            recorded_replies: VecDeque::new(),
            scheduled: VecDeque::new(),
        }
    }

    /// Request IDs are random, so each request meets one of the behaviours at random.
    fn select_behaviour(&self, now: RunTime, request_id: u32) -> Option<GatewayBehaviour> {
        self.period
            .contains(&now)
            .then(|| self.behaviours[request_id as usize % self.behaviours.len()])
    }

    fn should_withhold(&self, now: RunTime, datagram: &[u8]) -> bool {
        self.period.contains(&now)
            && self.behaviours.contains(&GatewayBehaviour::WithholdRelayed)
            && match decode_unverified_reply(datagram) {
                Ok(SessionReply::Grants(_)) => true,
                Ok(SessionReply::Relay(items, _)) => items.iter().any(|item| {
                    let pair_hash = Digest::compute("withheld pair", &(self.robot, &item.peer));
                    pair_hash.0[0].is_multiple_of(WITHHELD_PAIR_DIVISOR)
                }),
                _ => false,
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
        _: &mut HookActions,
    ) -> bool {
        let Some(request) = decode_request(datagram).filter(|_| destination == self.address) else {
            return true;
        };
        let request_id = request.request_id;
        let (behaviour, reply) = match self.select_behaviour(now, request_id) {
            Some(behaviour @ GatewayBehaviour::FalseRefusals) => {
                (behaviour, vec![create_false_refusal(request_id)])
            }
            Some(behaviour @ GatewayBehaviour::ReplayReplies)
                if !self.recorded_replies.is_empty() =>
            {
                (
                    behaviour,
                    self.recorded_replies[rand::random_range(..self.recorded_replies.len())]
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
        if source == self.address && self.should_withhold(now, datagram) {
            self.evidence
                .add_count(GatewayBehaviour::WithholdRelayed.into(), 1);
            return false;
        }
        let Some(Ok(message @ (GatewayMessage::Fragment(_) | GatewayMessage::Summary(_)))) =
            (source == self.address).then(|| GatewayMessage::decode(datagram))
        else {
            return true;
        };
        self.record_reply(message.clone());
        let Some(behaviour) = message
            .get_request_id()
            .and_then(|request_id| self.select_behaviour(now, request_id))
        else {
            return true;
        };
        match (behaviour, message) {
            (GatewayBehaviour::DelayReplies, _) => {
                self.schedule_datagram(now + self.reply_delay, datagram.to_vec())
            }
            (GatewayBehaviour::MalformReplies, _) => actions
                .deliveries
                .push((source, mutate_bytes(datagram, &mut rand::rng()))),
            (GatewayBehaviour::WithholdFragments, GatewayMessage::Fragment(fragment))
                if fragment.index == 0 => {}
            (GatewayBehaviour::FalseExpiry, GatewayMessage::Summary(mut summary)) => {
                summary.expiry += Duration::from_secs(3600);
                if rand::random() {
                    summary
                        .links
                        .iter_mut()
                        .for_each(|(_, link)| link.index = link.index.saturating_add(20));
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
            .min(self.next_hint_at)
    }

    fn handle_timeout(&mut self, now: RunTime, _: &mut Robot, actions: &mut HookActions) {
        if self.next_hint_at <= now {
            self.next_hint_at = if now < self.period.end {
                now + FALSE_HINT_INTERVAL
            } else {
                RunTime::MAX
            };
            let hint = Hint {
                site_version: SiteVersion(u64::MAX),
                removed: Vec::new(),
            };
            self.schedule_datagram(now, codec::encode(&GatewayMessage::Hint(hint)));
            self.evidence
                .add_count(GatewayBehaviour::FalseHints.into(), 1);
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
fn create_false_refusal(request_id: u32) -> GatewayMessage {
    match FALSE_REASONS.get(rand::random_range(..=FALSE_REASONS.len())) {
        Some(&reason) => GatewayMessage::Refusal(Refusal { request_id, reason }),
        None => GatewayMessage::Cookie(CookieReply {
            request_id,
            cookie: qlease_core::radio::Cookie(rand::random()),
            is_request_served: false,
        }),
    }
}
