//! The `sim` commands. They are here so that a binary with an [`Extension`] offers the same ones.

use std::io::Write;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use qlease_client::Client;
use qlease_config::ConfigError;

use crate::distributed::{Participant, check_distributed_faults, merge_parts};
use crate::operator::check_test_cluster;
use crate::resources::ObservedServer;
use crate::{
    Extension, Report, RunOptions, Scenario, ScenarioError, SimError, World, enrol_fleet,
    run_scenario,
};

/// A simulator command.
#[derive(Debug, clap::Subcommand)]
#[allow(missing_docs, reason = "flattened arguments document themselves")]
pub enum SimCommand {
    /// Run a scenario on this machine against a cluster of its own
    Run(RunArguments),
    /// Create a scenario's sites and robots in an existing cluster
    Enrol {
        /// Scenario file
        scenario: PathBuf,
        #[command(flatten)]
        cluster: ClusterArguments,
        /// Enrol beside other robots, although anyone can derive the simulated robots' keys
        #[arg(long)]
        allow_other_robots: bool,
    },
    /// Run one shard of a scenario's robots against an existing cluster
    Shard {
        #[command(flatten)]
        part: PartArguments,
        #[command(flatten)]
        cluster: ClusterArguments,
        /// File with one HOST:FIRST_PORT line for each shard
        #[arg(long, value_name = "FILE")]
        shards: PathBuf,
        /// This shard's line in that file, from 0
        #[arg(long)]
        index: usize,
        /// Number of fleet threads
        #[arg(long)]
        threads: Option<NonZeroUsize>,
    },
    /// Submit a scenario's decisions to an existing cluster
    Decide {
        #[command(flatten)]
        part: PartArguments,
        #[command(flatten)]
        cluster: ClusterArguments,
    },
    /// Measure the CPU time and memory of this host's replicas and gateways
    Monitor {
        #[command(flatten)]
        part: PartArguments,
        /// PID_FILE of a replica or SITE=PID_FILE of a gateway; the file's stem names the server
        #[arg(required = true)]
        servers: Vec<String>,
    },
    /// Check and report a run from the parts that shard, decide and monitor wrote
    Merge {
        /// Scenario file
        scenario: PathBuf,
        /// Part files
        #[arg(required = true)]
        parts: Vec<PathBuf>,
        /// Largest difference between two hosts' clocks; it counts against the revocation bound
        #[arg(long, value_name = "MS")]
        clock_error_ms: u16,
        #[command(flatten)]
        report: ReportArguments,
    },
}

/// The arguments of `sim run`.
#[derive(Debug, clap::Args)]
pub struct RunArguments {
    /// Scenario file
    scenario: PathBuf,
    #[command(flatten)]
    report: ReportArguments,
    /// Change the scenario with a line of TOML, such as seed=2 or 'network="lan"'
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
    /// Keep the cluster's data and logs in this new directory
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// Number of fleet threads
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Number of fleet processes [default: as few as the limit on open files allows]
    #[arg(long)]
    processes: Option<NonZeroUsize>,
}

/// The way to an existing cluster.
#[derive(Debug, clap::Args)]
pub struct ClusterArguments {
    /// Operator configuration file
    #[arg(long, env = "QLEASE_CONFIG", value_name = "FILE")]
    config: PathBuf,
}

/// The arguments of every process of a distributed run.
#[derive(Debug, clap::Args)]
pub struct PartArguments {
    /// Scenario file
    scenario: PathBuf,
    /// Start of the measured time, in seconds since the Unix epoch
    #[arg(long, value_name = "SECONDS", value_parser = parse_unix_time)]
    start_at: SystemTime,
    /// Write this process's part of the run here
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

/// Where a report goes besides standard output.
#[derive(Debug, clap::Args)]
pub struct ReportArguments {
    /// Write the report as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Write the report as an HTML page with plots
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Write the plots as an SVG image
    #[arg(long, value_name = "FILE")]
    svg: Option<PathBuf>,
}

impl SimCommand {
    /// Runs the command on a new runtime until it finishes or SIGTERM or SIGINT arrives.
    pub fn run_command(self, extension: impl Extension + 'static) -> Result<(), SimError> {
        tokio::runtime::Runtime::new()?.block_on(async {
            tokio::select! {
                () = qlease_monitoring::listen_for_shutdown()? => Err(SimError::Interrupted),
                result = self.dispatch_command(Arc::new(extension)) => result,
            }
        })
    }

    async fn dispatch_command(self, extension: Arc<dyn Extension>) -> Result<(), SimError> {
        let (part, arguments) = match self {
            Self::Run(arguments) => return arguments.run_locally(extension).await,
            Self::Enrol {
                scenario,
                cluster,
                allow_other_robots,
            } => {
                let world = World::new(Scenario::read_file(&scenario, &[])?)?;
                let client = Client::from_config_file(&cluster.config)?;
                if !allow_other_robots {
                    check_test_cluster(&client, &world).await?;
                }
                return enrol_fleet(&client, &world).await;
            }
            Self::Merge {
                scenario,
                parts,
                clock_error_ms,
                report,
            } => {
                let world = World::new(Scenario::read_file(&scenario, &[])?)?;
                check_distributed_faults(world.get_scenario())?;
                return report.write_report(&merge_parts(
                    &world,
                    &parts,
                    Duration::from_millis(clock_error_ms.into()),
                )?);
            }
            Self::Shard {
                part,
                cluster,
                shards,
                index,
                threads,
            } => (
                part.join_run()?
                    .run_shard(&cluster.config, &shards, index, threads)
                    .await?,
                part,
            ),
            Self::Decide { part, cluster } => {
                (part.join_run()?.run_operator(&cluster.config).await?, part)
            }
            Self::Monitor { part, servers } => {
                let participant = part.join_run()?;
                let servers = servers
                    .iter()
                    .map(|server| parse_server(participant.world.get_scenario(), server));
                (
                    participant
                        .run_monitor(servers.collect::<Result<_, _>>()?)
                        .await?,
                    part,
                )
            }
        };
        Ok(part.write_file(&arguments.out)?)
    }
}

impl RunArguments {
    async fn run_locally(self, extension: Arc<dyn Extension>) -> Result<(), SimError> {
        let scenario = Scenario::read_file(&self.scenario, &self.overrides)?;
        self.report
            .list_files()
            .try_for_each(|(path, _)| check_parent_directory(path))?;
        let options = RunOptions {
            program: std::env::current_exe()?,
            data_directory: self.data_dir,
            thread_count: self.threads,
            shard_count: self.processes,
        };
        self.report
            .write_report(&run_scenario(scenario, &options, extension).await?)
    }
}

impl PartArguments {
    fn join_run(&self) -> Result<Participant, SimError> {
        check_parent_directory(&self.out)?;
        Participant::new(Scenario::read_file(&self.scenario, &[])?, self.start_at)
    }
}

type Renderer = fn(&Report) -> String;

impl ReportArguments {
    /// Writes `report` in every requested form, and then fails if it has a violation.
    fn write_report(&self, report: &Report) -> Result<(), SimError> {
        for (path, render) in self.list_files() {
            std::fs::write(path, render(report)).map_err(|cause| ConfigError::new(path, cause))?;
        }
        write!(std::io::stdout(), "{report}")?;
        match report.run.fleet.safety.violation_count {
            0 => Ok(()),
            count => Err(SimError::Violations(count)),
        }
    }

    fn list_files(&self) -> impl Iterator<Item = (&Path, Renderer)> {
        let forms: [(_, Renderer); 3] = [
            (&self.report, Report::render_json),
            (&self.html, Report::render_html),
            (&self.svg, Report::render_svg),
        ];
        forms
            .into_iter()
            .filter_map(|(path, render)| Some((path.as_deref()?, render)))
    }
}

/// Fails before a run instead of after it.
fn check_parent_directory(path: &Path) -> Result<(), ConfigError> {
    path.with_file_name(".")
        .metadata()
        .map(drop)
        .map_err(|cause| ConfigError::new(path, cause))
}

fn parse_unix_time(text: &str) -> Result<SystemTime, &'static str> {
    let seconds = text
        .parse::<f64>()
        .ok()
        .filter(|seconds| (0.0..f64::from(u32::MAX)).contains(seconds));
    let seconds =
        seconds.ok_or("expected seconds since the Unix epoch, as `date +%s` prints them")?;
    Ok(UNIX_EPOCH + Duration::from_micros((seconds * 1e6).round() as u64))
}

fn parse_server<'a>(
    scenario: &Scenario,
    argument: &'a str,
) -> Result<ObservedServer<'a>, ScenarioError> {
    let (site, pid_file) = match argument.split_once('=') {
        Some((name, pid_file)) => {
            let site = scenario.find_site(name).ok_or_else(|| {
                ScenarioError::new("sites", format!("no site is called `{name}`"))
            })?;
            (Some(site), Path::new(pid_file))
        }
        None => (None, Path::new(argument)),
    };
    let name = pid_file
        .file_stem()
        .unwrap_or_default()
        .to_string_lossy()
        .into_owned();
    Ok(ObservedServer::new(name, site, move || {
        std::fs::read_to_string(pid_file).ok()?.trim().parse().ok()
    }))
}
