//! `qlease-agent` and `qlease agent`: sets up, runs and inspects the daemon of one robot.
//!
//! This is a separate crate so that the C and Python bindings link no command-line code.

// The print macros panic on an output error; use the functions of `qlease_terminal`.
#![deny(clippy::print_stdout, clippy::print_stderr)]

mod doctor;
mod join;

use std::io::ErrorKind;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::Context;
use nix::sys::stat::{Mode, umask};
use qlease_agent::protocol::{MotionReason, Status};
use qlease_agent::{AgentClient, AgentConfig, StateDirectory};
use qlease_config::file::check_absent;
use qlease_config::{
    ConfigFile, FileAccess, FleetConfig, HostAddress, read_trust_bundle, write_newest_bundle,
    write_toml,
};
use qlease_core::{RobotId, TrustBundle, ZoneId};
use qlease_terminal::diagnosis::report_diagnosis;
use qlease_terminal::{OutputFormat, format_optional, format_table};

pub use self::doctor::check_agent;

const CONFIG_FILE_NAME: &str = "agent.toml";
/// The file that the systemd unit reads.
const SYSTEM_CONFIG_FILE: &str = "/etc/qlease/agent.toml";

/// Set up, run and inspect the daemon of one robot
#[derive(clap::Args)]
pub struct AgentArguments {
    #[command(subcommand)]
    command: AgentCommand,
    /// Output format
    #[arg(long, short, global = true, value_enum, default_value_t)]
    output: OutputFormat,
}

#[derive(clap::Subcommand)]
enum AgentCommand {
    /// Write the configuration from a join token, generate the robot's key and ask for approval
    Join(join::JoinArguments),
    /// Write DIR/agent.toml, generate the robot's key and print its enrolment record
    Init(Box<InitArguments>),
    /// Generate a key in a state directory that has none, and print its enrolment record
    Keygen(ConfigArgument),
    /// Print the enrolment record
    Enrolment(ConfigArgument),
    /// Run the agent until SIGTERM or SIGINT
    Run(ConfigArgument),
    /// Show the motion mode and the contacts of a running agent
    Status(ConfigArgument),
    /// Check the files, the running agent and each gateway
    Doctor(ConfigArgument),
}

#[derive(clap::Args)]
struct ConfigArgument {
    /// The agent's configuration file
    #[arg(long, value_name = "FILE", default_value = SYSTEM_CONFIG_FILE)]
    config: PathBuf,
}

#[derive(clap::Args)]
struct InitArguments {
    /// The robot's ID
    robot_id: RobotId,
    /// Directory for the configuration, the key and the socket
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// Directory for the key and the other state, relative to --dir
    #[arg(long = "state-dir", value_name = "DIR", default_value = "state")]
    state_directory: PathBuf,
    /// Unix socket for applications, relative to --dir
    #[arg(long = "socket", value_name = "PATH", default_value = "agent.sock")]
    socket_path: PathBuf,
    /// The robot's site
    #[arg(long)]
    site: String,
    /// A gateway of the site; repeat for each
    #[arg(long = "gateway", value_name = "HOST:PORT", requires = "trust_bundle")]
    gateways: Vec<HostAddress>,
    /// The cluster's trust bundle, which is copied to DIR
    #[arg(long, value_name = "FILE", requires = "gateways")]
    trust_bundle: Option<PathBuf>,
    /// Supplies the gateways and the trust bundle if those options are absent
    #[arg(
        long,
        value_name = "FILE",
        env = "QLEASE_CONFIG",
        required_unless_present = "trust_bundle"
    )]
    operator_config: Option<PathBuf>,
    /// UDP address for gateways; port 0 selects a free port at each start
    #[arg(long = "listen", value_name = "IP:PORT")]
    listen_address: Option<SocketAddr>,
    /// Only report what would have slowed the robot down
    #[arg(long)]
    observe_only: bool,
}

/// Runs the subcommand that `arguments` selects.
pub fn run_command(arguments: AgentArguments) -> anyhow::Result<()> {
    let output = arguments.output;
    match arguments.command {
        AgentCommand::Join(arguments) => join::join_cluster(&arguments, output),
        AgentCommand::Doctor(argument) => report_diagnosis(
            &block_on(doctor::diagnose_robot(&argument.config))??,
            output,
        ),
        AgentCommand::Init(arguments) => {
            print_enrolment(&create_directory(*arguments)?, output, true)
        }
        AgentCommand::Keygen(argument) => {
            StateDirectory::generate_key(&AgentConfig::load(&argument.config)?.state_directory)?;
            print_enrolment(&argument.config, output, true)
        }
        AgentCommand::Enrolment(argument) => print_enrolment(&argument.config, output, false),
        AgentCommand::Run(argument) => block_on(run_daemon(&argument.config))?,
        AgentCommand::Status(argument) => {
            let status = AgentClient::connect(AgentConfig::load(&argument.config)?.socket_path)?
                .fetch_status()?;
            output.print_result(&status, || format_status(&status))
        }
    }
}

fn block_on<T>(future: impl Future<Output = T>) -> std::io::Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let result = runtime.block_on(future);
    // A blocked name lookup must not delay the exit.
    runtime.shutdown_background();
    Ok(result)
}

async fn run_daemon(config_file: &Path) -> anyhow::Result<()> {
    let shutdown = qlease_monitoring::listen_for_shutdown()?;
    Ok(qlease_agent::run_agent_from_file(config_file, shutdown).await?)
}

/// Returns the path of the new configuration file.
fn create_directory(arguments: InitArguments) -> anyhow::Result<PathBuf> {
    let (trust_bundle_file, gateways) = select_cluster(&arguments)?;
    let trust_bundle = read_trust_bundle(&trust_bundle_file)?;
    let config = AgentConfig {
        robot_id: arguments.robot_id,
        site: arguments.site,
        listen_address: arguments
            .listen_address
            .unwrap_or_else(select_listen_address),
        gateways,
        socket_path: arguments.socket_path,
        trust_bundle_file: "trust-bundle.toml".into(),
        state_directory: arguments.state_directory,
        observe_only: arguments.observe_only,
        conservative_speed_max_m_s: None,
        multicast_group: None,
        detections: Default::default(),
        robot: Default::default(),
    };
    let config_path = arguments.directory.join(CONFIG_FILE_NAME);
    check_absent(&config_path)?;
    write_key_and_bundle(&config_path, &config, &trust_bundle)?;
    write_toml(&config_path, &config, FileAccess::Public)?;
    Ok(config_path)
}

/// Selects a free port, of both IP versions if this host has them. A later gateway may need either.
fn select_listen_address() -> SocketAddr {
    let dual_stack = (Ipv6Addr::UNSPECIFIED, 0).into();
    if qlease_agent::bind_udp_socket(dual_stack).is_ok() {
        dual_stack
    } else {
        (Ipv4Addr::UNSPECIFIED, 0).into()
    }
}

/// Writes the trust bundle and a key for `config`, whose paths are relative to `config_path`. Returns
/// the state directory.
fn write_key_and_bundle(
    config_path: &Path,
    config: &AgentConfig,
    trust_bundle: &TrustBundle,
) -> anyhow::Result<PathBuf> {
    config.validate().map_err(anyhow::Error::msg)?;
    // The agent usually runs as another user. The key and its directory have modes of their own.
    umask(Mode::S_IWGRP | Mode::S_IWOTH);
    let directory = config_path.with_file_name("");
    let bundle_path = directory.join(&config.trust_bundle_file);
    write_newest_bundle(&bundle_path, trust_bundle)?;
    let state_directory = directory.join(&config.state_directory);
    match StateDirectory::generate_key(&state_directory) {
        // The existing key may be enrolled.
        Err(error) if error.cause.kind() == ErrorKind::AlreadyExists => {}
        result => result?,
    }
    Ok(state_directory)
}

/// Returns the trust bundle file and the gateways.
fn select_cluster(arguments: &InitArguments) -> anyhow::Result<(PathBuf, Vec<HostAddress>)> {
    if let Some(path) = &arguments.trust_bundle {
        return Ok((path.clone(), arguments.gateways.clone()));
    }
    let path = arguments
        .operator_config
        .as_ref()
        .context("expected --trust-bundle or --operator-config")?;
    let mut config = FleetConfig::load(path)?
        .find_cell_of_gateways(&arguments.site)
        .map_err(|message| anyhow::anyhow!("{} {message}", path.display()))?;
    let gateways = config.gateways.remove(&arguments.site).unwrap_or_default();
    Ok((config.trust_bundle_file, gateways))
}

fn print_enrolment(
    config_path: &Path,
    output: OutputFormat,
    has_written_files: bool,
) -> anyhow::Result<()> {
    let AgentConfig {
        robot_id,
        site,
        state_directory,
        ..
    } = AgentConfig::load(config_path)?;
    let key_hash = StateDirectory::read_key(&state_directory)?.get_key_hash();
    let record = serde_json::json!({ "id": robot_id, "site": site, "key_hash": key_hash });
    let format_text = || {
        format!(
            "An operator enrols this robot with:\n  qlease robot enrol {robot_id} --site {site} --zone ZONE --key-hash {key_hash}"
        )
    };
    if !has_written_files {
        return output.print_result(&record, format_text);
    }
    output.print_outcome(&record, format_text);
    Ok(())
}

fn format_status(status: &Status) -> String {
    let format_zone = |zone: &ZoneId| match status.zone_names.get(usize::from(zone.0)) {
        Some(name) => name.clone(),
        None => format!("#{zone}"),
    };
    let format_zones = |zones: &[ZoneId]| match zones {
        [] => "no zone".to_owned(),
        _ => Vec::from_iter(zones.iter().map(format_zone)).join(", "),
    };
    let mode = match status.motion.speed_limit_m_s {
        Some(limit) => format!("conservative, {limit} m/s"),
        None if status.observe_only => "not enforcing (observe-only)".to_owned(),
        None => match status.limit_reason {
            Some(reason) => format!("slowed: {reason}"),
            None => "normal".to_owned(),
        },
    };
    let lease = match status.motion.reason {
        Some(MotionReason::Renewal(reason)) => format!("none: {reason}"),
        _ => format!("valid for {}", format_zones(&status.zones)),
    };
    let join_problem = status
        .setup
        .join_state
        .and_then(qlease_agent::JoinState::describe_problem);
    let lease = join_problem.map_or(lease, |problem| format!("none: {problem}"));
    let gateways = Vec::from_iter(status.setup.gateways.iter().map(HostAddress::as_str));
    let rows = [
        ("motion mode", mode),
        ("lease", lease),
        ("limited", describe_limited_time(status)),
        ("site", status.setup.site.clone()),
        ("gateways", gateways.join(" ")),
        ("epoch", status.epoch.to_string()),
        ("site version", format_optional(status.site_version)),
        (
            "slowdowns",
            format!(
                "{} ({} ms)",
                status.slowdown_count, status.slowdown_duration_ms
            ),
        ),
    ];
    let storage_row = status
        .storage_error
        .as_ref()
        .map(|error| ["storage".to_owned(), format!("cannot write {error}")]);
    let reload_row = status
        .setup
        .reload_error
        .clone()
        .map(|error| ["reload".to_owned(), error]);
    let detection_rows = status.detections.iter().flat_map(|detections| {
        [
            ["detections".to_owned(), detections.describe_limits()],
            ["position errors".to_owned(), detections.describe_errors()],
        ]
    });
    let peer_rows = status.peers.iter().map(|(robot_id, peer)| {
        let verdict = match peer.valid_until_us.as_micros() {
            0 => format!("untrusted: {}", peer.reason),
            _ => format!("trusted in {}", format_zones(&peer.zones)),
        };
        [format!("peer {robot_id}"), verdict]
    });
    format_table(
        ["FIELD", "VALUE"],
        rows.map(|(name, value)| [name.to_owned(), value])
            .into_iter()
            .chain(storage_row)
            .chain(reload_row)
            .chain(detection_rows)
            .chain(peer_rows),
    )
}

/// Describes the time with a cause for the conservative speed, and the longest causes.
fn describe_limited_time(status: &qlease_agent::protocol::Status) -> String {
    const LISTED_CAUSE_COUNT_MAX: usize = 3;
    let time = &status.limited_time;
    let causes = time
        .causes
        .iter()
        .take(LISTED_CAUSE_COUNT_MAX)
        .map(|cause| {
            let zone = cause
                .zone
                .map(|zone| format!(" in zone {zone}"))
                .unwrap_or_default();
            format!("; {:.1} s{zone}: {}", cause.limited_s, cause.reason)
        });
    format!(
        "{:.1}% of {:.0} s{}{}",
        100.0 * time.limited_s / time.measured_s.max(f64::MIN_POSITIVE),
        time.measured_s,
        if status.is_pilot_ended {
            " (the site's policy has ended observe-only mode)"
        } else {
            ""
        },
        String::from_iter(causes)
    )
}
