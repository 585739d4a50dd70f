//! Runs a [`ByzantineGateway`] as the hook of one robot.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use qlease_byzantine::gateway::{ByzantineGateway, GatewayFault};
use qlease_core::{Digest, MonotonicTime};
use qlease_robot::Robot;
use qlease_sim::{HookActions, RobotHook, RobotIndex, RunTime, World};

use super::create_session_keys;
use crate::evidence::FaultEvidence;
use crate::scenario::ByzantineGateways;

pub(super) struct ByzantineGatewayHook {
    gateway: ByzantineGateway,
    evidence: FaultEvidence,
}

impl ByzantineGatewayHook {
    pub(super) fn new(
        world: &World,
        (address, gateways): (SocketAddr, &[SocketAddr]),
        robot: RobotIndex,
        fault: &ByzantineGateways,
        period: Range<RunTime>,
        evidence: FaultEvidence,
    ) -> Self {
        // The seed follows from the scenario's, so that a run in virtual time is reproducible.
        let seed = Digest::compute("byzantine gateway", &(world.get_scenario().seed, robot)).0;
        let (robot_id, sessions) = (world.get_robot_id(robot), create_session_keys(world, robot));
        let mut gateway = ByzantineGateway::new(address, gateways, robot_id, sessions, seed);
        gateway.set_fault(GatewayFault {
            behaviours: fault.behaviours.clone(),
            reply_delay: Duration::from_millis(fault.delay_ms.into()),
            period: to_monotonic_time(period.start)..to_monotonic_time(period.end),
        });
        Self { gateway, evidence }
    }

    fn forward_output(&mut self, actions: &mut HookActions) {
        let output = self.gateway.take_output();
        actions.sends.extend(output.sends);
        actions.deliveries.extend(output.deliveries);
        for behaviour in output.effects {
            self.evidence.add_count(behaviour.into(), 1);
        }
    }
}

impl RobotHook for ByzantineGatewayHook {
    fn intercept_inbound(
        &mut self,
        now: RunTime,
        source: SocketAddr,
        datagram: &[u8],
        actions: &mut HookActions,
    ) -> bool {
        let is_passed = self
            .gateway
            .intercept_inbound(to_monotonic_time(now), source, datagram);
        self.forward_output(actions);
        is_passed
    }

    fn intercept_outbound(
        &mut self,
        now: RunTime,
        destination: SocketAddr,
        datagram: &[u8],
        actions: &mut HookActions,
    ) -> bool {
        let is_passed =
            self.gateway
                .intercept_outbound(to_monotonic_time(now), destination, datagram);
        self.forward_output(actions);
        is_passed
    }

    fn poll_timeout(&self) -> RunTime {
        let time = self
            .gateway
            .poll_timeout()
            .min(to_monotonic_time(RunTime::MAX));
        RunTime(RunTime::MIN.0.saturating_add_unsigned(time.0))
    }

    fn handle_timeout(&mut self, now: RunTime, core: &mut Robot, actions: &mut HookActions) {
        let site_version = core.get_site_version().unwrap_or_default();
        self.gateway
            .handle_timeout(to_monotonic_time(now), site_version);
        self.forward_output(actions);
    }
}

fn to_monotonic_time(time: RunTime) -> MonotonicTime {
    MonotonicTime::ZERO + time.duration_since(RunTime::MIN)
}
