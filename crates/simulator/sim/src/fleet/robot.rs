//! One simulated robot as a machine: its power state, clocks and network interface.

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;

use qlease_core::session::AccessPointId;
use qlease_core::{ClockReading, GrantTable, TrustBundle};

use super::application::Application;
use super::context::WorkerContext;
use super::hook::{HookActions, RobotHook};
use super::link::{Link, Reach};
use crate::scenario::{FaultKind, PairKeys};
use crate::time::RunTime;
use crate::world::{RobotClock, RobotIndex};

/// What stays the same across a robot's boots.
#[derive(Clone)]
pub(super) struct RobotProfile {
    pub(super) index: RobotIndex,
    pub(super) site: usize,
    pub(super) clock: RobotClock,
}

impl RobotProfile {
    pub(super) fn read_clocks(&self, context: &WorkerContext, time: RunTime) -> ClockReading {
        self.clock.read_clocks(&context.clock, time)
    }
}

/// From least to most active.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Power {
    Off,
    Suspended,
    On,
}

pub(super) struct SimulatedRobot {
    profile: RobotProfile,
    power: Power,
    /// When a boot or a fault next changes `power` or the link's reach.
    next_transition_at: RunTime,
    /// `None` while the robot is off.
    application: Option<Application>,
    /// What the robot has stored for its next boot (R11).
    trust_bundle: Arc<TrustBundle>,
    /// `None` if the robot stores none.
    grant_table: Option<GrantTable>,
    hook: Option<Box<dyn RobotHook>>,
    hook_actions: HookActions,
}

impl SimulatedRobot {
    pub(super) fn new(
        context: &WorkerContext,
        index: RobotIndex,
        hook: Option<Box<dyn RobotHook>>,
    ) -> Self {
        let world = &context.fleet.world;
        Self {
            profile: RobotProfile {
                index,
                site: world.find_site(index),
                clock: RobotClock::new(world, index),
            },
            power: Power::Off,
            next_transition_at: world.get_boot_time(index),
            application: None,
            trust_bundle: context.fleet.options.trust_bundle.clone(),
            grant_table: (world.get_scenario().neighbours.pair_keys == PairKeys::Cached)
                .then(|| world.get_initial_table(world.find_site(index)).clone()),
            hook,
            hook_actions: HookActions::default(),
        }
    }

    pub(super) fn poll_timeout(&self) -> RunTime {
        let (Power::On, Some(application)) = (self.power, &self.application) else {
            return self.next_transition_at;
        };
        let hook_timeout = self
            .hook
            .as_ref()
            .map_or(RunTime::MAX, |hook| hook.poll_timeout());
        application
            .poll_timeout()
            .min(hook_timeout)
            .min(self.next_transition_at)
    }

    /// Returns the part of [`Self::poll_timeout`] that concerns gateways.
    pub(super) fn poll_renewal_timeout(&self) -> RunTime {
        match (self.power, &self.application) {
            (Power::On, Some(application)) => application.poll_renewal_timeout(),
            _ => RunTime::MAX,
        }
    }

    pub(super) fn handle_timeout(
        &mut self,
        context: &mut WorkerContext,
        link: &mut Link,
        now: RunTime,
    ) {
        if self.next_transition_at <= now {
            self.apply_faults(context, link, now);
        }
        let (Power::On, Some(application)) = (self.power, &mut self.application) else {
            return;
        };
        if let Some(vehicle) = &mut application.vehicle {
            vehicle.handle_timeout(context, (&self.profile, link), &mut application.core, now);
        }
        application.handle_timeout(context, now);
        if let Some(hook) = self.hook.as_mut().filter(|hook| hook.poll_timeout() <= now) {
            hook.handle_timeout(now, &mut application.core, &mut self.hook_actions);
        }
        self.flush_outputs(context, link, now);
    }

    /// Handles a datagram that has crossed the radio.
    pub(super) fn handle_datagram(
        &mut self,
        context: &mut WorkerContext,
        link: &Link,
        now: RunTime,
        source: SocketAddr,
        datagram: &[u8],
    ) {
        let (Power::On, Some(application)) = (self.power, &mut self.application) else {
            return;
        };
        // A late worker must not let a robot answer after its outage has begun.
        if self.next_transition_at <= now
            && context
                .fleet
                .world
                .list_outages(self.profile.index)
                .any(|outage| outage.contains(&now))
        {
            return;
        }
        if self.hook.as_mut().is_none_or(|hook| {
            hook.intercept_inbound(now, source, datagram, &mut self.hook_actions)
        }) {
            application.handle_datagram(context, now, source, datagram);
        }
        self.flush_outputs(context, link, now);
    }

    pub(super) fn handle_broker_frame(&mut self, now: RunTime, payload: &[u8]) {
        let application = self.application.as_mut();
        if let Some(vehicle) = application.and_then(|application| application.vehicle.as_mut()) {
            vehicle.handle_frame(now, payload);
        }
    }

    pub(super) fn handle_multicast(&mut self, context: &mut WorkerContext, datagram: &[u8]) {
        if let (Power::On, Some(application)) = (self.power, &mut self.application) {
            context.call_core(self.profile.site, || {
                application.core.handle_multicast(datagram)
            });
        }
    }

    fn flush_outputs(&mut self, context: &mut WorkerContext, link: &Link, now: RunTime) {
        let Some(application) = &mut self.application else {
            return;
        };
        loop {
            application.handle_events(context, now);
            while let Some(transmit) = application.poll_transmit(context) {
                let (destination, payload) = (transmit.destination, &transmit.payload);
                if self.hook.as_mut().is_none_or(|hook| {
                    hook.intercept_outbound(now, destination, payload, &mut self.hook_actions)
                }) {
                    link.send_datagram(context, now, destination, transmit.payload);
                }
            }
            for (destination, payload) in self.hook_actions.sends.drain(..) {
                link.send_datagram(context, now, destination, payload);
            }
            if self.hook_actions.deliveries.is_empty() {
                return;
            }
            let (source, payload) = self.hook_actions.deliveries.remove(0);
            application.handle_datagram(context, now, source, &payload);
        }
    }

    fn apply_faults(&mut self, context: &mut WorkerContext, link: &mut Link, now: RunTime) {
        // The scheduled time decides, so that a late worker does not skip a short fault.
        let time = std::mem::replace(&mut self.next_transition_at, RunTime::MAX);
        let (mut power, mut reach) = (Power::On, Reach::Everybody);
        for fault in context.fleet.world.list_robot_faults(self.profile.index) {
            let period = fault.get_period();
            self.schedule_transition(&period, time);
            let (power_limit, reach_limit) = match fault.kind {
                _ if !period.contains(&time) => continue,
                FaultKind::StopRobots { .. } => (Power::Off, Reach::Nobody),
                FaultKind::PauseRobots { .. } => (Power::Suspended, Reach::Nobody),
                FaultKind::DisconnectRobots {
                    peer_traffic: true, ..
                } => (Power::On, Reach::Peers),
                FaultKind::DisconnectRobots { .. } => (Power::On, Reach::Nobody),
                _ => continue,
            };
            (power, reach) = (power.min(power_limit), reach.min(reach_limit));
        }
        let mut location = self.profile.index;
        for crowd in context.fleet.world.iter_crowds(self.profile.index) {
            self.schedule_transition(&crowd.period, time);
            if crowd.period.contains(&time) {
                location = crowd.robots.start;
            }
        }
        link.move_station(context, location);
        link.is_isolated = false;
        for fault in &context.fleet.world.get_scenario().faults {
            if matches!(fault.kind, FaultKind::IsolateRobots {}) {
                self.schedule_transition(&fault.get_period(), time);
                link.is_isolated |= fault.get_period().contains(&time);
            }
        }
        link.reach = reach;
        self.set_power(context, now, power);
        // An agent reads the BSSID of its association.
        if let (Some(application), Some(_)) = (&mut self.application, link.station) {
            let access_point = AccessPointId::from_name(&link.access_point.to_le_bytes());
            application.core.set_access_point(access_point);
        }
    }

    fn schedule_transition(&mut self, period: &Range<RunTime>, after: RunTime) {
        let later_bounds = [period.start, period.end]
            .into_iter()
            .filter(|&bound| bound > after);
        self.next_transition_at = later_bounds.fold(self.next_transition_at, Ord::min);
    }

    fn set_power(&mut self, context: &mut WorkerContext, now: RunTime, power: Power) {
        match (
            std::mem::replace(&mut self.power, power),
            power,
            &mut self.application,
        ) {
            (Power::On, Power::Off | Power::Suspended, Some(application)) => {
                application.suspend(context, now)
            }
            (Power::Suspended, Power::On, Some(application)) => application.resume(now),
            (_, Power::On, None) => {
                self.application = Some(Application::boot(
                    context,
                    self.profile.clone(),
                    self.trust_bundle.clone(),
                    self.grant_table.clone().unwrap_or_default(),
                    now,
                ));
            }
            _ => {}
        }
        if let Some(application) = self.application.take_if(|_| power == Power::Off) {
            self.trust_bundle = application.core.get_trust_bundle().clone();
            if let Some(stored) = &mut self.grant_table
                && let Some(table) = application.core.get_grant_table()
            {
                *stored = table.clone();
            }
        }
    }
}
