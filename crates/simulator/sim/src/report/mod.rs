//! The checked and summarized result of a run.

mod figures;
mod html;
mod number;
mod plot;
mod text;
mod timeline;

use std::collections::BTreeMap;

use qlease_checker::{Violation, check_history};
use serde::Serialize;

use figures::FigureSource;
pub use figures::Figures;
pub use number::Milliseconds;
pub use timeline::TimelinePoint;

use crate::metrics::{Measurements, Periods, ServerMeasurements};
use crate::output::{FaultRecord, RunOutput};
use crate::scenario::PairKeys;
use crate::time::{RunClock, RunTime};
use crate::world::World;

/// The generator fell behind if it was late for enough robot-time to move a 99th percentile.
const GENERATOR_LATE_PERCENT_MAX: f64 = 1.0;

/// The report of a run. Its JSON form has the fleet's [`Figures`] at the top level.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The figures of the whole run.
    #[serde(flatten)]
    pub run: WindowReport,
    /// The scenario's seed.
    pub seed: u64,
    /// The measured time.
    pub duration_s: f64,
    /// Whether the run was in virtual time.
    pub virtual_time: bool,
    /// The name of the emulated network.
    pub network: String,
    /// The scenario as it ran, with every override applied.
    pub scenario: toml::Table,
    /// Whether pair keys were cached.
    pub pair_keys: PairKeys,
    /// Number of robots that ran.
    pub robot_count: u32,
    /// The bound on clock differences between hosts that the checker allowed for.
    pub clock_error_ms: f64,
    /// Number of site headers for which the checker assembled a certificate from pooled signatures.
    pub assembled_certificate_count: u64,
    /// Number of leases that robots gave up for notices, although no decision had removed them.
    pub false_withdrawal_count: u64,
    /// Time from boot until 99% of admitted robots held a lease.
    pub boot_to_lease_p99_ms: Milliseconds,
    /// Time from boot until 99% of admitted neighbours were trusted.
    pub boot_to_trust_p99_ms: Milliseconds,
    /// Frames that emulated access points dropped at a full queue.
    pub radio_queue_drop_count: u64,
    /// How well the simulator kept its schedule.
    pub generator: GeneratorReport,
    /// Anything that makes the figures less trustworthy.
    pub warnings: Vec<String>,
    /// The first violations.
    pub violations: Vec<Violation>,
    /// The faults as they happened.
    pub faults: Vec<FaultRecord>,
    /// The figures of each of the scenario's windows.
    pub windows: BTreeMap<String, WindowReport>,
    /// The resources of each replica and gateway.
    pub servers: BTreeMap<String, ServerReport>,
    /// The fleet over time.
    pub timeline: Vec<TimelinePoint>,
}

/// The figures of one period.
#[derive(Clone, Debug, Serialize)]
pub struct WindowReport {
    /// The whole fleet.
    #[serde(flatten)]
    pub fleet: Figures,
    /// The largest `renewal_p99_ms` of any site.
    pub worst_site_renewal_p99_ms: Milliseconds,
    /// Each site by name.
    pub sites: BTreeMap<String, Figures>,
}

/// How well the simulator kept its schedule. Its lag is included in every latency.
#[derive(Clone, Debug, Serialize)]
pub struct GeneratorReport {
    /// Whether the lag was large enough to distort the figures.
    pub fell_behind: bool,
    /// The 99th percentile of how late peer checks ran.
    pub lag_p99_ms: Milliseconds,
    /// The latest that a peer check ran.
    pub lag_max_ms: Milliseconds,
    /// Number of worker threads on all hosts.
    pub thread_count: u64,
    /// Mean number of cores that they used, the robot cores included.
    pub cpu_cores: f64,
    /// Datagrams that the operating system refused to send.
    pub send_failure_count: u64,
}

/// The resources of one replica or gateway.
#[derive(Clone, Debug, Serialize)]
pub struct ServerReport {
    /// Mean number of cores used.
    pub cpu_cores: f64,
    /// Resident memory in the first timeline interval.
    pub memory_first_mib: f64,
    /// Resident memory in the last timeline interval.
    pub memory_last_mib: f64,
    /// Largest resident memory.
    pub memory_max_mib: f64,
}

impl Report {
    /// Checks the history in `output` and computes every figure.
    pub(crate) fn new(world: &World, clock: RunClock, output: RunOutput) -> Self {
        let RunOutput {
            history,
            faults,
            mut warnings,
            measurements,
            robot_count,
        } = output;
        let scenario = world.get_scenario();
        let check = check_history(&history, &world.get_check_parameters(&clock));
        let source = FigureSource {
            world,
            clock,
            periods: Periods::new(scenario),
            measurements: &measurements,
            check: &check,
            fault_ends: faults
                .iter()
                .filter_map(|fault| fault.end_s)
                .map(RunTime::from_seconds)
                .collect(),
        };
        let run = WindowReport::new(&source, Periods::WHOLE_RUN);
        let generator = GeneratorReport::new(&measurements, &run.fleet, scenario.duration_s);
        if generator.fell_behind {
            warnings.push(format!(
                "the load generator fell behind: lag p99 {}, max {}",
                generator.lag_p99_ms, generator.lag_max_ms
            ));
        }
        let windows = scenario.windows.iter().zip(Periods::WHOLE_RUN + 1..);
        let servers = measurements.servers.iter();
        Self {
            run,
            seed: scenario.seed,
            duration_s: scenario.duration_s,
            virtual_time: scenario.virtual_time,
            network: scenario.network.get_name(),
            scenario: scenario.text.parse().unwrap_or_default(),
            pair_keys: scenario.neighbours.pair_keys,
            robot_count,
            clock_error_ms: history.clock_error_us as f64 / 1e3,
            assembled_certificate_count: check.assembled_certificate_count,
            false_withdrawal_count: check.false_withdrawal_count,
            boot_to_lease_p99_ms: Milliseconds(measurements.boot_to_lease.find_p99_ms()),
            boot_to_trust_p99_ms: Milliseconds(measurements.boot_to_trust.find_p99_ms()),
            radio_queue_drop_count: measurements.radio_queue_drop_count,
            generator,
            warnings,
            faults,
            windows: windows
                .map(|(window, index)| (window.name.clone(), WindowReport::new(&source, index)))
                .collect(),
            servers: servers
                .map(|server| {
                    (
                        server.name.clone(),
                        ServerReport::new(server, scenario.duration_s),
                    )
                })
                .collect(),
            timeline: timeline::build_timeline(&measurements, &source.periods),
            violations: check.violations,
        }
    }

    /// Returns the report as a JSON document.
    pub fn render_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("all map keys are strings") + "\n"
    }
}

impl WindowReport {
    fn new(source: &FigureSource<'_>, window: usize) -> Self {
        let sites = source.world.get_scenario().sites.iter().enumerate();
        let sites: BTreeMap<_, _> = sites
            .map(|(index, site)| {
                (
                    site.name.clone(),
                    source.compute_figures(Some(index), window),
                )
            })
            .collect();
        let worst_p99_ms = sites
            .values()
            .map(|figures| figures.renewal_p99_ms.0)
            .fold(0.0, f64::max);
        Self {
            fleet: source.compute_figures(None, window),
            worst_site_renewal_p99_ms: Milliseconds(worst_p99_ms),
            sites,
        }
    }
}

impl GeneratorReport {
    fn new(measurements: &Measurements, fleet: &Figures, duration_s: f64) -> Self {
        let generator = &measurements.generator;
        Self {
            fell_behind: fleet.generator_late_percent > GENERATOR_LATE_PERCENT_MAX,
            lag_p99_ms: Milliseconds(generator.lag.get_quantile_ms(0.99)),
            lag_max_ms: Milliseconds(generator.lag.get_quantile_ms(1.0)),
            thread_count: generator.thread_count,
            cpu_cores: generator.cpu_us as f64 / 1e6 / duration_s,
            send_failure_count: generator.send_failure_count,
        }
    }
}

impl ServerReport {
    fn new(server: &ServerMeasurements, duration_s: f64) -> Self {
        let convert_to_mib = |kib: Option<&u64>| *kib.unwrap_or(&0) as f64 / 1024.0;
        Self {
            cpu_cores: *server.cpu_us.get(&Periods::WHOLE_RUN).unwrap_or(&0) as f64
                / 1e6
                / duration_s,
            memory_first_mib: convert_to_mib(server.memory_kib.values().next()),
            memory_last_mib: convert_to_mib(server.memory_kib.values().next_back()),
            memory_max_mib: convert_to_mib(server.memory_kib.values().max()),
        }
    }
}
