//! Samples the CPU time and memory of server processes from outside.

use std::time::Duration;

use nix::time::{clock_getcpuclockid, clock_gettime};
use nix::unistd::{Pid, SysconfVar, sysconf};

use crate::metrics::{Periods, ServerMeasurements};
use crate::output::RunOutput;
use crate::time::{RunClock, RunTime};
use crate::world::World;

/// A killed process takes at most this much of its time with it unobserved.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// A replica or gateway, whose process may be replaced during the run.
pub(crate) struct ObservedServer<'a> {
    find_pid: Box<dyn Fn() -> Option<u32> + Send + 'a>,
    /// The process ID and CPU time of the previous sample.
    previous: Option<(u32, Duration)>,
    measurements: ServerMeasurements,
}

impl<'a> ObservedServer<'a> {
    /// `site` is `None` for a replica.
    pub(crate) fn new(
        name: String,
        site: Option<usize>,
        find_pid: impl Fn() -> Option<u32> + Send + 'a,
    ) -> Self {
        let measurements = ServerMeasurements {
            name,
            site,
            ..ServerMeasurements::default()
        };
        Self {
            find_pid: Box::new(find_pid),
            previous: None,
            measurements,
        }
    }

    /// Files the usage since the previous sample under `time`. Returns `None` without a process.
    fn sample_usage(&mut self, periods: &Periods, time: RunTime) -> Option<()> {
        let pid = (self.find_pid)()?;
        let cpu_time = Duration::from(
            clock_getcpuclockid(Pid::from_raw(pid.cast_signed()))
                .and_then(clock_gettime)
                .ok()?,
        );
        let previous = self
            .previous
            .replace((pid, cpu_time))
            .filter(|&(previous_pid, _)| previous_pid == pid);
        let used =
            cpu_time.saturating_sub(previous.map_or(Duration::ZERO, |(_, cpu_time)| cpu_time));
        for window in periods.find_windows(time) {
            *self.measurements.cpu_us.entry(window).or_default() += used.as_micros() as u64;
        }
        let resident_kib = read_resident_kib(pid)?;
        let peak_kib = self
            .measurements
            .memory_kib
            .entry(periods.find_interval(time)?)
            .or_default();
        *peak_kib = resident_kib.max(*peak_kib);
        Some(())
    }
}

/// Observes `servers` throughout the measured time.
pub(crate) async fn observe_servers(
    world: &World,
    clock: RunClock,
    mut servers: Vec<ObservedServer<'_>>,
) -> RunOutput {
    let periods = Periods::new(world.get_scenario());
    let mut interval_start = RunTime::ZERO - SAMPLE_INTERVAL;
    while interval_start < world.get_end_time() {
        clock.sleep_until(interval_start + SAMPLE_INTERVAL).await;
        for server in &mut servers {
            server.sample_usage(&periods, interval_start);
        }
        interval_start = interval_start + SAMPLE_INTERVAL;
    }
    let mut output = RunOutput::default();
    for server in servers {
        if server.previous.is_none() {
            output.warnings.push(format!(
                "no process of {} was found",
                server.measurements.name
            ));
        }
        output.measurements.servers.push(server.measurements);
    }
    output
}

fn read_resident_kib(pid: u32) -> Option<u64> {
    let fields = std::fs::read_to_string(format!("/proc/{pid}/statm")).ok()?;
    let page_count: u64 = fields.split(' ').nth(1)?.parse().ok()?;
    Some(page_count * sysconf(SysconfVar::PAGE_SIZE).ok()?? as u64 / 1024)
}
