//! The simulated fleet: its scenario, its processes and its report.

use std::fs;
use std::ops::Range;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use qlease_cluster::ChildProcess;
use serde_json::Value;
use tokio::time::{Instant, sleep};

const SCENARIO_FILE_NAME: &str = "scenario.toml";

/// The time in which the simulator prepares, boots and warms up its robots.
const LEAD_TIME: Duration = Duration::from_secs(12);

/// The size of the fleet, and its load.
#[derive(Debug, clap::Args)]
pub(crate) struct Fleet {
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u64).range(2..))]
    site_count: u64,
    /// Enrolled robots
    #[arg(long, default_value_t = 1_000_000)]
    robot_count: u64,
    /// Robots that run. They form the first site, and their number must divide --robot-count
    #[arg(long, default_value_t = 2000)]
    running_robot_count: u64,
    /// Run the robots on these cores, in the syntax of `taskset --cpu-list`
    #[arg(long)]
    robot_cores: Option<String>,
    /// The first of the running robots' UDP ports
    #[arg(long, default_value_t = 61_000)]
    first_port: u16,
    #[arg(long, default_value_t = 12_500)]
    decisions_per_minute: u32,
    /// Measured time
    #[arg(long, default_value_t = 180, value_parser = clap::value_parser!(u64).range(40..))]
    pub(crate) duration_s: u64,
}

impl Fleet {
    /// Formats a scenario with one window for each second. Site sizes grow with the site index.
    pub(crate) fn format_scenario(&self) -> Result<String> {
        let Self {
            robot_count,
            running_robot_count,
            decisions_per_minute,
            duration_s,
            ..
        } = *self;
        ensure!(
            robot_count > running_robot_count && robot_count.is_multiple_of(running_robot_count),
            "--running-robot-count {running_robot_count} is not a proper divisor of {robot_count}"
        );
        let count_robots_through = |index: u64| {
            (robot_count - running_robot_count) * index.pow(2) / (self.site_count - 1).pow(2)
        };
        let sites = (0..self.site_count).map(|index| {
            let count = match index {
                0 => running_robot_count,
                _ => count_robots_through(index) - count_robots_through(index - 1),
            };
            format!("{{ name = 'site{index:03}', robot_count = {count}, zone_count = 40 }},\n")
        });
        let windows = (0..duration_s).map(|second| {
            format!(
                "{{ name = '{second}', from_s = {second}, to_s = {} }},\n",
                second + 1
            )
        });
        Ok(format!(
            "duration_s = {duration_s}\n\
             network = 'warehouse'\n\
             clocks.robot_offset_ms = [-250, 250]\n\
             decisions.rate_per_minute = {decisions_per_minute}\n\
             replica.attestation.interval_ms = 100\n\
             sites = [\n{}]\n\
             windows = [\n{}]\n",
            String::from_iter(sites),
            String::from_iter(windows)
        ))
    }
}

/// A running shard and operator.
pub(crate) struct FleetRun<'a> {
    program: &'a Path,
    directory: &'a Path,
    /// The start of the measured time.
    pub(crate) start: Instant,
    processes: Vec<(&'static str, ChildProcess)>,
}

impl<'a> FleetRun<'a> {
    /// Starts `fleet` against the cluster whose `operator.toml` is in `directory`.
    pub(crate) fn start(fleet: &Fleet, program: &'a Path, directory: &'a Path) -> Result<Self> {
        fs::write(directory.join(SCENARIO_FILE_NAME), fleet.format_scenario()?)?;
        // Shard 0 is exactly the first site, so no robot uses another shard's address.
        let shard_count = fleet.robot_count / fleet.running_robot_count;
        let shard_line = format!("127.0.0.1:{}\n", fleet.first_port);
        fs::write(
            directory.join("shards.txt"),
            shard_line.repeat(shard_count as usize),
        )?;
        let start_at = SystemTime::now().duration_since(UNIX_EPOCH)? + LEAD_TIME;
        let mut run = Self {
            program,
            directory,
            start: Instant::now() + LEAD_TIME,
            processes: Vec::new(),
        };
        for (name, arguments) in [
            (
                "shard",
                &["--shards=shards.txt", "--index=0", "--threads=2"][..],
            ),
            ("decide", &[]),
        ] {
            let cores = fleet.robot_cores.as_deref().filter(|_| name == "shard");
            let mut command = run.create_command(name, cores);
            command
                .args(arguments)
                .arg("--config=operator.toml")
                .arg(format!("--start-at={}", start_at.as_secs_f64()))
                .arg(format!("--out={name}.part"));
            let log_file = directory.join(format!("{name}.log"));
            run.processes
                .push((name, ChildProcess::spawn(command, &log_file)?));
        }
        Ok(run)
    }

    /// Waits for the end of the run. Fails if the checker finds a violation.
    pub(crate) async fn collect_report(mut self) -> Result<FleetReport> {
        for (name, process) in &mut self.processes {
            let status = loop {
                match process.poll_exit() {
                    Some(status) => break status,
                    None => sleep(Duration::from_millis(100)).await,
                }
            };
            ensure!(
                status.success(),
                "`sim {name}` ended with {status}; see {name}.log"
            );
        }
        let status = self
            .create_command("merge", None)
            .args([
                "shard.part",
                "decide.part",
                "--clock-error-ms=0",
                "--report=report.json",
            ])
            .status()?;
        ensure!(status.success(), "`sim merge` ended with {status}");
        let report = fs::read(self.directory.join("report.json"))?;
        Ok(FleetReport(serde_json::from_slice(&report)?))
    }

    fn create_command(&self, name: &str, cores: Option<&str>) -> Command {
        let mut command = Command::new(cores.map_or(self.program, |_| Path::new("taskset")));
        if let Some(cores) = cores {
            command.args(["--cpu-list", cores]).arg(self.program);
        }
        command
            .current_dir(self.directory)
            .args(["sim", name, SCENARIO_FILE_NAME])
            .stdout(Stdio::null());
        command
    }
}

pub(crate) struct FleetReport(Value);

impl FleetReport {
    /// Describes the one-second windows that overlap `period`. The largest of their 99th
    /// percentiles is an upper bound on that of all those windows together.
    pub(crate) fn describe_period(&self, period: &Range<Duration>) -> Result<String> {
        let seconds = period.start.as_secs()..period.end.as_secs_f64().ceil() as u64;
        let describe_figure = |key| {
            let values = seconds
                .clone()
                .map(|second| self.0["windows"][second.to_string()][key].as_f64());
            let mut values = values
                .collect::<Option<Vec<_>>>()
                .filter(|values| !values.is_empty())
                .with_context(|| format!("the report has no {key} for seconds {seconds:?}"))?;
            values.sort_by(f64::total_cmp);
            // The conversion to `f32` restores the infinity that JSON stores as `f64::MAX`.
            let (median, worst) = (
                values[values.len() / 2] as f32,
                values[values.len() - 1] as f32,
            );
            Ok(format!(
                "  {key}: median second {median:.3}, worst second {worst:.3}\n"
            ))
        };
        [
            "renewal_p99_ms",
            "degraded_percent",
            "decision_ack_p99_ms",
            "generator_late_percent",
        ]
        .into_iter()
        .map(describe_figure)
        .collect()
    }

    pub(crate) fn describe_totals(&self) -> String {
        [
            "renewal_count",
            "missing_renewal_count",
            "slowdown_count",
            "revocation_count",
            "violation_count",
            "warnings",
        ]
        .map(|key| format!("{key} {}", self.0[key]))
        .join(", ")
    }
}
