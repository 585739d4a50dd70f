//! The robot's join request, which the agent repeats until it has a lease. The token is not stored.

use std::path::{Path, PathBuf};
use std::time::Duration;

use qlease_config::file::FormatVersion;
use qlease_config::{ConfigError, FileAccess, read_toml, write_toml};
use qlease_core::discovery::DiscoveryQuery;
use qlease_core::join::{JoinRequest, JoinSecret};
use serde::{Deserialize, Serialize};

use crate::discovery::DiscoveryClient;
use crate::{AgentConfig, GatewayResolver, StateDirectory};

const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);

/// What the gateways say about a new join request. It is unauthenticated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum JoinState {
    /// No gateway answered. The running agent sends the request again.
    GatewayUnreachable,
    /// The request waits for an operator.
    Waiting,
    /// The ID is enrolled with another key.
    IdInUse,
    /// The robot is already enrolled with its key.
    Enrolled,
}

#[derive(Serialize, Deserialize)]
struct RequestFile {
    format_version: FormatVersion,
    request: JoinRequest,
}

/// Stores a join request for the key in `config.state_directory`, and sends it to the gateways once.
pub async fn request_enrolment(
    config: &AgentConfig,
    secret: &JoinSecret,
) -> Result<JoinState, ConfigError> {
    let key_hash = StateDirectory::read_key(&config.state_directory)?.get_key_hash();
    let file = RequestFile {
        format_version: FormatVersion,
        request: secret.create_request(config.robot_id.clone(), key_hash),
    };
    write_toml(
        &get_request_path(&config.state_directory),
        &file,
        FileAccess::Public,
    )?;
    let Ok(mut client) = DiscoveryClient::open(config.listen_address).await else {
        return Ok(JoinState::GatewayUnreachable);
    };
    let gateways = GatewayResolver::new(&config.gateways, config.listen_address)
        .resolve_within(LOOKUP_TIMEOUT)
        .await;
    let results = client
        .look_up_robot(&gateways, &DiscoveryQuery::Join(file.request))
        .await;
    let states = results.iter().map(|(_, result)| match result.key_hash {
        None => JoinState::Waiting,
        Some(enrolled) if enrolled == key_hash => JoinState::Enrolled,
        Some(_) => JoinState::IdInUse,
    });
    Ok(states.max().unwrap_or(JoinState::GatewayUnreachable))
}

/// Returns the stored request, unless it is absent or unreadable.
pub(crate) fn read_request(state_directory: &Path) -> Option<JoinRequest> {
    Some(
        read_toml::<RequestFile>(&get_request_path(state_directory))
            .ok()?
            .request,
    )
}

pub(crate) fn get_request_path(state_directory: &Path) -> PathBuf {
    state_directory.join("join-request.toml")
}
