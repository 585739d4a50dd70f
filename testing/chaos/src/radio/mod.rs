//! Faults that act on datagrams at a robot's radio.

mod byzantine_gateway;
mod collusion;
mod compromised_robot;
mod flood;
mod forgery;

use std::net::SocketAddr;

use qlease_byzantine::gateway::SessionKeys;
use qlease_robot::Robot;
use qlease_sim::{HookActions, RobotHook, RobotIndex, RunTime, World};

use self::byzantine_gateway::ByzantineGatewayHook;
use self::collusion::{COLLUSION_BEHAVIOURS, Collusion};
pub(crate) use self::compromised_robot::ACCEPTED_FORGERY_KEY;
use self::compromised_robot::CompromisedRobot;
pub(crate) use self::flood::{RadioFlood, RequestFlood};
use crate::evidence::EvidenceLog;
use crate::scenario::{ChaosFault, ChaosKind, RobotBehaviour};

/// Returns the hook that applies every fault that concerns `robot` or one of its gateways.
pub(crate) fn create_hook(
    world: &World,
    gateways: &[SocketAddr],
    robot: RobotIndex,
    evidence: &EvidenceLog,
) -> Option<Box<dyn RobotHook>> {
    let mut hooks = Vec::<Box<dyn RobotHook>>::new();
    for fault in ChaosFault::list_faults(world) {
        let (period, evidence) = (
            fault.schedule.get_period(),
            evidence.select_fault(fault.index),
        );
        match fault.kind {
            ChaosKind::CompromisedRobots(settings)
                if world
                    .select_robots(&settings.robots)
                    .any(|selected| selected == robot) =>
            {
                if settings.behaviours.contains(&RobotBehaviour::FloodRequests)
                    && RadioFlood::applies_to(world, robot)
                {
                    hooks.push(Box::new(RadioFlood::new(
                        world,
                        gateways,
                        robot,
                        settings.flood_rate_per_s,
                        period.clone(),
                        evidence.clone(),
                    )));
                }
                hooks.push(Box::new(CompromisedRobot::new(
                    world,
                    robot,
                    settings.behaviours,
                    period,
                    evidence,
                )));
            }
            ChaosKind::CompromisedRobots(settings)
                if settings
                    .behaviours
                    .iter()
                    .any(|behaviour| COLLUSION_BEHAVIOURS.contains(behaviour))
                    && world
                        .select_robots(&settings.robots)
                        .any(|selected| world.find_site(selected) == world.find_site(robot)) =>
            {
                let gateway = *gateways.iter().min()?;
                hooks.push(Box::new(Collusion::new(
                    world, gateway, robot, &settings, period, evidence,
                )));
            }
            ChaosKind::ByzantineGateways(settings) => {
                let (site, scenario) = (world.find_site(robot), world.get_scenario());
                for (index, &address) in gateways.iter().enumerate() {
                    if settings
                        .gateways
                        .iter()
                        .any(|selector| selector.matches_gateway(&scenario.sites[site].name, index))
                    {
                        hooks.push(Box::new(ByzantineGatewayHook::new(
                            world,
                            (address, gateways),
                            robot,
                            &settings,
                            period.clone(),
                            evidence.clone(),
                        )));
                    }
                }
            }
            _ => {}
        }
    }
    (!hooks.is_empty()).then(|| Box::new(HookChain(hooks)) as Box<dyn RobotHook>)
}

fn create_session_keys(world: &World, robot: RobotIndex) -> SessionKeys {
    let initial_table = world.get_initial_table(world.find_site(robot));
    SessionKeys::new(world.derive_robot_key(robot), initial_table.clone())
}

/// Passes a datagram through each hook until one drops it.
struct HookChain(Vec<Box<dyn RobotHook>>);

impl RobotHook for HookChain {
    fn intercept_inbound(
        &mut self,
        now: RunTime,
        source: SocketAddr,
        datagram: &[u8],
        actions: &mut HookActions,
    ) -> bool {
        self.0
            .iter_mut()
            .all(|hook| hook.intercept_inbound(now, source, datagram, actions))
    }

    fn intercept_outbound(
        &mut self,
        now: RunTime,
        destination: SocketAddr,
        datagram: &[u8],
        actions: &mut HookActions,
    ) -> bool {
        self.0
            .iter_mut()
            .all(|hook| hook.intercept_outbound(now, destination, datagram, actions))
    }

    fn poll_timeout(&self) -> RunTime {
        self.0
            .iter()
            .map(|hook| hook.poll_timeout())
            .fold(RunTime::MAX, Ord::min)
    }

    fn handle_timeout(&mut self, now: RunTime, core: &mut Robot, actions: &mut HookActions) {
        for hook in self.0.iter_mut().filter(|hook| hook.poll_timeout() <= now) {
            hook.handle_timeout(now, core, actions);
        }
    }
}
