//! A robot in an attacker's hands. It holds its real keys, so its damaged syncs authenticate.
//!
//! [`super::collusion`] presents its forged grants to its neighbours.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use qlease_byzantine::RecentItems;
use qlease_byzantine::gateway::SessionKeys;
use qlease_core::radio::{GatewayMessage, RefusalReason};
use qlease_core::session::{DeliveryItem, decode_unverified_request};
use qlease_core::{ClockReading, Lease, MonotonicTime, RobotId, WallTime};
use qlease_fixtures::mutate_bytes;
use qlease_robot::Robot;
use qlease_sim::{HookActions, RobotHook, RobotIndex, RunTime, World};

use super::create_session_keys;
use super::forgery::recombine_leases;
use crate::evidence::FaultEvidence;
use crate::scenario::RobotBehaviour;

/// Evidence key: recombined leases that the product's verifier accepted. Each is a violation of P2.
pub(crate) const ACCEPTED_FORGERY_KEY: &str = "accepted_forgeries";

/// How often the attacker copies the robot's current lease, also before the fault starts.
const COLLECTION_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct CompromisedRobot {
    behaviours: Vec<RobotBehaviour>,
    period: Range<RunTime>,
    evidence: FaultEvidence,
    robot_id: RobotId,
    sessions: SessionKeys,
    /// One lease for each site version that the robot has held.
    own_leases: RecentItems<Lease>,
    newest_lease: Option<Lease>,
    next_collection_at: RunTime,
}

impl CompromisedRobot {
    pub(super) fn new(
        world: &World,
        robot: RobotIndex,
        behaviours: Vec<RobotBehaviour>,
        period: Range<RunTime>,
        evidence: FaultEvidence,
    ) -> Self {
        Self {
            behaviours,
            period,
            evidence,
            robot_id: world.get_robot_id(robot),
            sessions: create_session_keys(world, robot),
            own_leases: RecentItems::default(),
            newest_lease: None,
            next_collection_at: RunTime::ZERO,
        }
    }

    /// Returns whether `behaviour` is active, and if so counts one action as evidence.
    fn begin_action(&self, now: RunTime, behaviour: RobotBehaviour) -> bool {
        let is_active = self.period.contains(&now) && self.behaviours.contains(&behaviour);
        if is_active {
            self.evidence.add_count(behaviour.into(), 1);
        }
        is_active
    }

    fn collect_lease(&mut self, core: &Robot) {
        let Some(lease) = core.export_lease() else {
            return;
        };
        if self
            .newest_lease
            .as_ref()
            .is_none_or(|newest| newest.certificate.header != lease.certificate.header)
        {
            self.own_leases
                .insert_items([lease.clone()], &mut rand::rng());
        }
        self.newest_lease = Some(lease);
    }

    /// Presents recombined leases to the offline verifier, as to a lift. Its clock is at zero, so
    /// that only the signatures and proofs can cause a rejection.
    fn present_recombined_leases(&self, now: RunTime, core: &Robot) {
        let (Some(older), Some(newest)) = (
            self.own_leases.choose_item(&mut rand::rng()),
            &self.newest_lease,
        ) else {
            return;
        };
        let verifier_time = ClockReading {
            monotonic: MonotonicTime::ZERO,
            wall: WallTime::ZERO,
        };
        for lease in recombine_leases(older, newest) {
            if self.begin_action(now, RobotBehaviour::RecombineSignatures) {
                self.evidence.add_count(
                    ACCEPTED_FORGERY_KEY,
                    lease
                        .verify(core.get_trust_bundle(), verifier_time)
                        .is_ok()
                        .into(),
                );
            }
        }
    }
}

impl RobotHook for CompromisedRobot {
    fn intercept_inbound(
        &mut self,
        now: RunTime,
        source: SocketAddr,
        datagram: &[u8],
        _: &mut HookActions,
    ) -> bool {
        let is_revocation_notice = |item: &DeliveryItem| match item {
            DeliveryItem::Removed { peer, .. } => *peer == self.robot_id,
            DeliveryItem::Refusal(refusal) => refusal.reason == RefusalReason::NoGrant,
            _ => false,
        };
        let delivery = self.sessions.read_inbound(source, datagram);
        // A core that never learns of its revocation keeps retrying, and keeps its old proofs.
        let is_revocation_notice = delivery
            .is_some_and(|delivery| delivery.items.iter().any(is_revocation_notice))
            || matches!(GatewayMessage::decode(datagram), Ok(GatewayMessage::Refusal(refusal)) if refusal.reason == RefusalReason::NoGrant);
        !(is_revocation_notice && self.begin_action(now, RobotBehaviour::KeepRenewing))
    }

    fn intercept_outbound(
        &mut self,
        now: RunTime,
        destination: SocketAddr,
        datagram: &[u8],
        actions: &mut HookActions,
    ) -> bool {
        let damaged = self
            .begin_action(now, RobotBehaviour::MalformMessages)
            .then(|| mutate_bytes(datagram, &mut rand::rng()));
        actions
            .sends
            .extend(damaged.clone().map(|damaged| (destination, damaged)));
        let (true, Some(key), Ok((mut header, request))) = (
            self.behaviours.contains(&RobotBehaviour::MalformMessages),
            self.sessions.get_key(destination),
            decode_unverified_request(datagram),
        ) else {
            return true;
        };
        // Doubled sequence numbers leave one for each damaged request that still decodes.
        header.sequence *= 2;
        let damaged = damaged.and_then(|damaged| Some(decode_unverified_request(&damaged).ok()?.1));
        for request in [Some(request), damaged].iter().flatten() {
            actions
                .sends
                .push((destination, key.encode_request(header, request)));
            header.sequence += 1;
        }
        false
    }

    fn poll_timeout(&self) -> RunTime {
        self.next_collection_at
    }

    fn handle_timeout(&mut self, now: RunTime, core: &mut Robot, _: &mut HookActions) {
        self.next_collection_at = now + COLLECTION_INTERVAL;
        self.collect_lease(core);
        self.present_recombined_leases(now, core);
    }
}
