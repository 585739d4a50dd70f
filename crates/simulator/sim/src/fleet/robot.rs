//! One simulated robot as a machine: its power state, clocks and network interface.

use std::net::SocketAddr;
use std::ops::Range;

use qlease_agent::ACCESS_POINT_POLL_INTERVAL;
use qlease_core::ClockReading;
use qlease_core::session::AccessPointId;

use super::application::Application;
use super::context::WorkerContext;
use super::hook::{HookActions, RobotHook};
use super::link::{Link, Reach};
use super::storage::Storage;
use crate::scenario::FaultKind;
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
    /// When the application notices its access point, at the first timeout from then.
    bssid_poll_at: RunTime,
    /// `None` while the robot is off.
    application: Option<Application>,
    /// That of the last boot, while the robot is off.
    storage: Option<Box<Storage>>,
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
            bssid_poll_at: RunTime::MAX,
            application: None,
            storage: None,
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
        if self.bssid_poll_at <= now {
            self.bssid_poll_at = RunTime::MAX;
            let access_point = AccessPointId::from_name(&link.access_point.to_le_bytes());
            application.core.set_access_point(access_point);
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
        let (previous_access_point, was_on) = (link.access_point, self.power == Power::On);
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
        if link.access_point != previous_access_point || !was_on {
            self.schedule_bssid_poll(context, link, now);
        }
    }

    /// An agent reads the BSSID of its association at its start, and then periodically.
    fn schedule_bssid_poll(&mut self, context: &WorkerContext, link: &Link, now: RunTime) {
        let scenario = context.fleet.world.get_scenario();
        let radio = scenario.network.get_radio(&scenario.sites[link.site].name);
        if let Some(application) = &self.application
            && radio.is_some_and(|radio| radio.has_bssid)
        {
            let uptime = now.duration_since(application.booted_at);
            let poll_count = uptime
                .as_micros()
                .div_ceil(ACCESS_POINT_POLL_INTERVAL.as_micros());
            self.bssid_poll_at =
                application.booted_at + ACCESS_POINT_POLL_INTERVAL * poll_count as u32;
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
                let create_storage = || Storage::new(&context.fleet, self.profile.site);
                let storage = self
                    .storage
                    .take()
                    .map_or_else(create_storage, |stored| *stored);
                self.application = Some(Application::boot(
                    context,
                    self.profile.clone(),
                    storage,
                    now,
                ));
            }
            _ => {}
        }
        if let Some(application) = self.application.take_if(|_| power == Power::Off) {
            self.storage = Some(application.storage.into());
        }
    }
}
