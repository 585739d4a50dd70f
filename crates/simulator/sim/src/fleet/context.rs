//! What the robots of one worker thread have in common.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;

use qlease_checker::{HistoryRecorder, Timescale};
use qlease_core::WallTime;
use qlease_netem::{AccessPointId, Radio};

use super::FleetState;
use super::cpu::CpuMeter;
use super::link::Frame;
use crate::metrics::{Counter, Recorder};
use crate::scenario::FaultKind;
use crate::time::{RunClock, RunTime};
use crate::world::RobotIndex;

/// Sends a datagram that has crossed the radio, given its robot's slot and its destination.
pub(super) type DatagramSink = Box<dyn FnMut(usize, SocketAddr, &[u8]) -> io::Result<()> + Send>;

/// The radio and the instruments of one worker thread. It holds no protocol state.
pub(super) struct WorkerContext {
    pub(super) fleet: Arc<FleetState>,
    pub(super) clock: RunClock,
    pub(super) sink: DatagramSink,
    pub(super) recorder: Recorder,
    pub(super) history: HistoryRecorder,
    pub(super) radio: Radio<Frame>,
    /// By the index of their first robot.
    pub(super) access_points: BTreeMap<RobotIndex, AccessPointId>,
    timescale: Timescale,
    cpu_meter: CpuMeter,
}

impl WorkerContext {
    pub(super) fn new(
        fleet: Arc<FleetState>,
        robots: &Range<RobotIndex>,
        sink: DatagramSink,
    ) -> Self {
        let world = &fleet.world;
        let sites = world.find_sites(robots);
        let radio_seed = world.get_scenario().seed.rotate_left(32) ^ u64::from(robots.start);
        let parameters = world.get_check_parameters(&fleet.clock);
        let mut history = HistoryRecorder::new(fleet.options.watched_robots.iter().copied())
            .with_parameters(parameters);
        for robot in sites.clone().flat_map(|site| world.get_site_robots(site)) {
            if let Some(end) = world.find_grant_end(robot) {
                history.add_grant_end(robot, fleet.clock.to_wall_time(end).0);
            }
            for outage in world.list_outages(robot) {
                let [start, end] =
                    [outage.start, outage.end].map(|time| fleet.clock.to_wall_time(time).0);
                history.add_outage(robot, start..end);
            }
        }
        Self {
            recorder: Recorder::new(fleet.options.periods.clone(), sites),
            history,
            radio: Radio::new(radio_seed),
            access_points: BTreeMap::new(),
            timescale: parameters.timescale,
            cpu_meter: CpuMeter::default(),
            clock: fleet.clock,
            sink,
            fleet,
        }
    }

    /// Adds the access point of `first_robot` with its capacity limits, if the site has a radio.
    pub(super) fn add_access_point(&mut self, first_robot: RobotIndex) -> Option<AccessPointId> {
        let scenario = self.fleet.world.get_scenario();
        let site_name = &scenario.sites[self.fleet.world.find_site(first_robot)].name;
        let access_point = self
            .radio
            .add_access_point(scenario.network.get_radio(site_name)?);
        self.access_points.insert(first_robot, access_point);
        for fault in &scenario.faults {
            if let FaultKind::LimitRadio {
                site,
                capacity_percent,
            } = &fault.kind
                && site.as_ref().is_none_or(|name| name == site_name)
            {
                let period = fault.get_period();
                let period_us = self.to_unix_us(period.start)..self.to_unix_us(period.end);
                self.radio
                    .limit_capacity(access_point, period_us, capacity_percent / 100.0);
            }
        }
        Some(access_point)
    }

    /// Runs `work`, which calls a robot core, and charges its CPU time to `site`.
    #[inline]
    pub(super) fn call_core<T>(&mut self, site: usize, work: impl FnOnce() -> T) -> T {
        let (result, cpu_time) = self.cpu_meter.measure_call(work);
        if let Some(cpu_time) = cpu_time {
            self.recorder
                .add_count(site, Counter::RobotCpuNs, cpu_time.as_nanos() as u64);
        }
        result
    }

    /// Converts a reading of the replicas' clocks that a robot received at `observed_at`.
    pub(super) fn convert_replica_time(&self, reading: WallTime, observed_at: RunTime) -> RunTime {
        let time_us = (self.timescale).to_true_time(reading.0, self.to_unix_us(observed_at));
        self.clock.to_run_time(WallTime(time_us))
    }

    /// Converts `time` to the microseconds since the Unix epoch that history and radio use.
    pub(super) fn to_unix_us(&self, time: RunTime) -> u64 {
        self.clock.to_wall_time(time).0
    }
}
