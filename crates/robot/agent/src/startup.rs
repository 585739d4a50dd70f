//! The checks of an agent's files and settings, which the daemon and diagnosis commands share.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::unix::fs::FileTypeExt;
use std::path::Path;
use std::sync::Arc;

use qlease_config::file::check_write_access;
use qlease_config::{ConfigError, HostAddress, read_trust_bundle};
use qlease_core::{Digest, SiteId, TrustBundle};
use qlease_robot::{RobotConfig, RobotSettings};

use crate::cell_state::CurrentCell;
use crate::gateways::is_reachable;
use crate::site_state::SiteState;
use crate::{AgentConfig, AgentError, StateDirectory};

/// The state with which an agent starts.
#[derive(Debug)]
pub struct StartupReport {
    /// The hash of the robot's key.
    pub key_hash: Digest,
    /// The newest known trust bundle (R11) of the installed cluster, or of the cell to which the robot has moved.
    pub trust_bundle: Arc<TrustBundle>,
    pub(crate) cell: CurrentCell,
    /// Why the state directory cannot be written. The agent then runs without storing anything.
    pub storage_error: Option<ConfigError>,
}

/// The largest site, with room for replaced keys. The cache grows only as peers are met.
const CACHED_PEER_COUNT_DEFAULT: u16 = 12_000;

impl StartupReport {
    /// Creates the configuration of the robot core.
    pub fn create_robot_config(
        &self,
        config: &AgentConfig,
        gateways: Vec<SocketAddr>,
    ) -> RobotConfig {
        config.create_robot_config(&self.trust_bundle, gateways)
    }

    /// Returns `config` with the site and gateways to which the agent has followed the robot.
    pub fn apply_stored_changes(&self, config: &AgentConfig) -> AgentConfig {
        let site_state = SiteState::load(&config.state_directory, self.trust_bundle.cluster);
        site_state.apply_to_config(&self.cell.apply_to_config(config))
    }
}

impl AgentConfig {
    pub(crate) fn create_robot_config(
        &self,
        bundle: &Arc<TrustBundle>,
        gateways: Vec<SocketAddr>,
    ) -> RobotConfig {
        RobotConfig {
            robot_id: self.robot_id.clone(),
            site: SiteId::from_name(&self.site),
            trust_bundle: Arc::clone(bundle),
            gateways,
            settings: RobotSettings {
                cached_peer_count_max: self
                    .robot
                    .cached_peer_count_max
                    .or(Some(CACHED_PEER_COUNT_DEFAULT)),
                ..self.robot.clone()
            },
        }
    }
}

/// Runs the checks with which [`run_agent`](crate::run_agent) starts. It takes no lock, binds no
/// socket and changes no stored file, so the agent may be running.
pub fn check_startup(config: &AgentConfig) -> Result<StartupReport, AgentError> {
    // The addresses of a host name can change later.
    let is_usable = |gateway: &HostAddress| match gateway.as_str().parse() {
        Ok(address) => is_reachable(config.listen_address, address),
        Err(_) => true,
    };
    if !config.gateways.iter().any(is_usable) {
        return Err(AgentError::NoGateway(config.listen_address));
    }
    let installed_bundle = read_trust_bundle(&config.trust_bundle_file)?;
    let directory = &config.state_directory;
    let key_hash = StateDirectory::read_key(directory)?.get_key_hash();
    let (cell, bundle) = CurrentCell::load(directory, installed_bundle)?;
    let report = StartupReport {
        cell,
        key_hash,
        trust_bundle: StateDirectory::select_trust_bundle(directory, bundle)?.into(),
        storage_error: check_write_access(directory).err(),
    };
    check_socket_path(&config.socket_path).map_err(|cause| AgentError::UnixSocket {
        path: config.socket_path.clone(),
        cause,
    })?;
    Ok(report)
}

fn check_socket_path(path: &Path) -> io::Result<()> {
    std::os::unix::net::SocketAddr::from_pathname(path)?;
    if path
        .symlink_metadata()
        .is_ok_and(|metadata| !metadata.file_type().is_socket())
    {
        return Err(io::Error::new(
            ErrorKind::AlreadyExists,
            "file exists and is not a socket",
        ));
    }
    // The agent creates missing directories.
    let path = std::path::absolute(path)?;
    let directory = path
        .ancestors()
        .skip(1)
        .find(|directory| directory.exists());
    tempfile::tempfile_in(directory.ok_or(ErrorKind::NotFound)?).map(drop)
}
