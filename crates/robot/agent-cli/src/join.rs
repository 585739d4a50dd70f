//! `qlease-agent join`: sets up a robot from a join token.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use qlease_agent::{
    AgentConfig, JoinState, StateDirectory, is_join_finished, send_join_request, store_join_request,
};
use qlease_config::{
    ConfigError, ConfigFile, FileAccess, JoinTokenFile, read_toml, read_trust_bundle, write_toml,
};
use qlease_core::RobotId;
use qlease_terminal::{OutputFormat, print_note};

use crate::{
    CONFIG_FILE_NAME, SYSTEM_CONFIG_FILE, block_on, select_listen_address, write_key_and_bundle,
};

#[derive(clap::Args)]
pub(crate) struct JoinArguments {
    /// The robot's permanent ID: 1 to 64 characters from A-Z a-z 0-9 _ . : -
    robot_id: RobotId,
    /// The file from `qlease robot join-token create`; it can be deleted afterwards
    #[arg(long, value_name = "FILE")]
    token_file: PathBuf,
    /// Directory for the configuration, the key and the socket [default: those of the systemd unit]
    #[arg(long = "dir", value_name = "DIR")]
    directory: Option<PathBuf>,
    /// UDP address for gateways [default: a free port at each start]
    #[arg(long = "listen", value_name = "IP:PORT")]
    listen_address: Option<SocketAddr>,
    /// Only report what would have slowed the robot down; an existing configuration keeps its value
    #[arg(long)]
    observe_only: bool,
}

/// Joining again keeps the robot's key and its other settings.
pub(crate) fn join_cluster(arguments: &JoinArguments, output: OutputFormat) -> anyhow::Result<()> {
    let token = JoinTokenFile::load(&arguments.token_file)?;
    let config_path = match &arguments.directory {
        Some(directory) => directory.join(CONFIG_FILE_NAME),
        None => SYSTEM_CONFIG_FILE.into(),
    };
    let new_config = create_config(arguments, &token, &config_path)?;
    let expired_duration = qlease_clock::read_wall_time().saturating_duration_since(token.expiry);
    let (config, state) = if let Some(config) = load_config_if_superseded(&config_path, &token)? {
        let message = format!(
            "{}: the robot has changed to another cluster since it used this join token, so nothing was changed; to join the token's cluster again, use a new token",
            arguments.token_file.display()
        );
        ensure!(block_on(is_join_finished(&config))?, message);
        print_note(format_args!("warning: {message}"));
        (config, JoinState::Enrolled)
    } else if expired_duration.is_zero() {
        send_request(&config_path, &new_config, &token).or_else(|error| resend_without_storage(&config_path, &new_config, &token, &error).ok_or(error)).with_context(|| {
            format!(
                "join is incomplete, and may have written {}, the trust bundle and the key; repeat it, which keeps the key",
                config_path.display()
            )
        })?
    } else {
        find_enrolment(&config_path, &token).with_context(|| {
            format!(
                "{}: join token expired {} s ago by this machine's clock, so nothing was changed; ask an operator for a new one",
                arguments.token_file.display(),
                expired_duration.as_secs()
            )
        })?
    };
    let key_hash = StateDirectory::read_key(&config.state_directory)?.get_key_hash();
    let record = serde_json::json!({ "id": config.robot_id, "site": config.site, "key_hash": key_hash, "state": state });
    output.print_outcome(&record, || {
        let description = state.describe_problem().unwrap_or("already enrolled");
        let start_command = match arguments.directory {
            Some(_) => format!("qlease-agent run --config {}", config_path.display()),
            None => "systemctl enable --now qlease-agent".into(),
        };
        format!("Robot {} has the key hash {key_hash}.\nEnrolment: {description}.\nStart the agent with: {start_command}", config.robot_id)
    });
    Ok(())
}

fn send_request(
    config_path: &Path,
    config: &AgentConfig,
    token: &JoinTokenFile,
) -> anyhow::Result<(AgentConfig, JoinState)> {
    let state_directory = write_key_and_bundle(config_path, config, &token.bundle)?;
    // A configuration without a request counts as a finished join, so the request comes first.
    let request = if config.site == token.site {
        store_join_request(&state_directory, &config.robot_id, &token.secret)?
    } else {
        // The robot has moved since its join finished. A stored request would make that join unfinished.
        let key_hash = StateDirectory::read_key(&state_directory)?.get_key_hash();
        (token.secret).create_request(config.robot_id.clone(), key_hash)
    };
    let marker_path = get_marker_path(&state_directory, token);
    // A start script repeats the first token after a move. A new one names the cell to trust.
    if !marker_path.exists() {
        qlease_agent::forget_cell_move(&state_directory)?;
    }
    write_toml(config_path, config, FileAccess::Public)?;
    // A used token's gateways are not copied again, so the marker comes last.
    File::create(&marker_path).with_context(|| marker_path.display().to_string())?;
    let config = AgentConfig::load(config_path)?;
    let state = block_on(send_join_request(&config, request))?;
    Ok((config, state))
}

/// Finishes a repeated join that changes no setting, if `error` is that of a full or read-only file
/// system. The agent runs on one, so a start script must reach it.
fn resend_without_storage(
    config_path: &Path,
    new_config: &AgentConfig,
    token: &JoinTokenFile,
    error: &anyhow::Error,
) -> Option<(AgentConfig, JoinState)> {
    let cause = match error.downcast_ref::<ConfigError>() {
        Some(error) => &error.cause,
        None => error.downcast_ref::<io::Error>()?,
    };
    let is_unwritable = matches!(
        cause.kind(),
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::ReadOnlyFilesystem
    );
    if !is_unwritable || read_toml::<AgentConfig>(config_path).ok()? != *new_config {
        return None;
    }
    let config = load_config_of_cluster(config_path, token)?;
    let key_hash = StateDirectory::read_key(&config.state_directory)
        .ok()?
        .get_key_hash();
    let request = token
        .secret
        .create_request(config.robot_id.clone(), key_hash);
    let state = block_on(send_join_request(&config, request)).ok()?;
    (state == JoinState::Enrolled || is_token_used(&config, token)).then(|| {
        print_note(format_args!(
            "warning: this join request was not stored, so the agent does not repeat it: {error:#}"
        ));
        (config, state)
    })
}

/// Returns the configuration if its trust bundle is of the cluster of `token`.
fn load_config_of_cluster(config_path: &Path, token: &JoinTokenFile) -> Option<AgentConfig> {
    let config = AgentConfig::load(config_path).ok()?;
    let cluster = read_trust_bundle(&config.trust_bundle_file).ok()?.cluster;
    (cluster == token.bundle.cluster).then_some(config)
}

fn is_token_used(config: &AgentConfig, token: &JoinTokenFile) -> bool {
    get_marker_path(&config.state_directory, token).exists()
}

/// Returns whether the configured site and gateways are at least as new as those of `token`. A robot
/// that has still to join needs the token's site, because no other accepts its request.
fn has_newer_gateways(config_path: &Path, token: &JoinTokenFile) -> anyhow::Result<bool> {
    let Ok(config) = AgentConfig::load(config_path) else {
        return Ok(false);
    };
    Ok(is_token_used(&config, token)
        && (config.site == token.site
            || StateDirectory::read_key(&config.state_directory).is_ok()
                && block_on(is_join_finished(&config))?))
}

/// Returns the path of the empty file that records a use of `token`.
fn get_marker_path(state_directory: &Path, token: &JoinTokenFile) -> PathBuf {
    state_directory.join(format!("used-token-{}", token.secret.compute_token_id()))
}

/// Returns the configuration if another cluster's trust bundle has replaced that of `token`, as in a
/// recovery. A start script that repeats the command must not undo that.
fn load_config_if_superseded(
    config_path: &Path,
    token: &JoinTokenFile,
) -> anyhow::Result<Option<AgentConfig>> {
    let Ok(config) = AgentConfig::load(config_path) else {
        return Ok(None);
    };
    let is_superseded = read_trust_bundle(&config.trust_bundle_file)
        .is_ok_and(|bundle| bundle.cluster != token.bundle.cluster)
        && get_marker_path(&config.state_directory, token).try_exists()?;
    Ok(is_superseded.then_some(config))
}

/// Finds the result of an earlier join to the cluster of `token`. A start script may repeat the
/// command long after the token has expired.
fn find_enrolment(config_path: &Path, token: &JoinTokenFile) -> Option<(AgentConfig, JoinState)> {
    let config = load_config_of_cluster(config_path, token)?;
    let is_enrolled = block_on(is_join_finished(&config)).ok()?;
    is_enrolled.then_some((config, JoinState::Enrolled))
}

/// Creates the configuration to write, with its paths still relative.
fn create_config(
    arguments: &JoinArguments,
    token: &JoinTokenFile,
    config_path: &Path,
) -> anyhow::Result<AgentConfig> {
    let (state_directory, socket_path) = match arguments.directory {
        Some(_) => ("state", "agent.sock"),
        None => ("/var/lib/qlease-agent", "/run/qlease/agent.sock"),
    };
    let default_address = select_listen_address();
    let mut config = if config_path.exists() {
        read_toml(config_path)?
    } else {
        AgentConfig {
            robot_id: arguments.robot_id.clone(),
            site: String::new(),
            gateways: Vec::new(),
            listen_address: default_address,
            socket_path: socket_path.into(),
            trust_bundle_file: "trust-bundle.toml".into(),
            state_directory: state_directory.into(),
            observe_only: arguments.observe_only,
            conservative_speed_max_m_s: None,
            multicast_group: None,
            detections: Default::default(),
            robot: Default::default(),
        }
    };
    ensure!(
        config.robot_id == arguments.robot_id,
        "{} belongs to robot {}, expected {}; delete it and its state_directory to join as another robot",
        config_path.display(),
        config.robot_id,
        arguments.robot_id
    );
    if !has_newer_gateways(config_path, token)? {
        config.site.clone_from(&token.site);
        config.gateways.clone_from(&token.gateways);
    }
    let has_ipv6_gateway = config
        .gateways
        .iter()
        .any(|gateway| gateway.as_str().starts_with('['));
    if has_ipv6_gateway && config.listen_address == (Ipv4Addr::UNSPECIFIED, 0).into() {
        config.listen_address = default_address;
    }
    config.listen_address = arguments.listen_address.unwrap_or(config.listen_address);
    if arguments.observe_only && !config.observe_only {
        // A start script repeats its options, and must not end the enforcement that a person began.
        print_note(format_args!(
            "warning: --observe-only applies only to a new configuration, so the robot still enforces its limits; to change that, set observe_only in {}",
            config_path.display()
        ));
    }
    Ok(config)
}
