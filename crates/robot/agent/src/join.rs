//! The robot's join request, which the agent repeats until it has a lease. The token is not stored.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use qlease_config::file::FormatVersion;
use qlease_config::{
    ConfigError, FileAccess, HostAddress, read_toml, read_trust_bundle, write_toml,
};
use qlease_core::discovery::{DiscoveryQuery, LookupResult};
use qlease_core::join::{JoinRequest, JoinSecret};
use qlease_core::{Digest, RobotId};
use serde::{Deserialize, Serialize};

use crate::cell_state::CurrentCell;
use crate::discovery::DiscoveryClient;
use crate::fixed_port::run_on_fixed_port;
use crate::site_state::SiteState;
use crate::{AgentConfig, GatewayResolver, StateDirectory};

const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);

/// What the gateways say about a join request. It is unauthenticated.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum JoinState {
    /// No gateway answered. The running agent sends the request again.
    #[default]
    GatewayUnreachable,
    /// The request waits for an operator.
    Waiting,
    /// The ID is enrolled with another key.
    IdInUse,
    /// The robot is already enrolled with its key.
    Enrolled,
}

impl JoinState {
    pub(crate) fn from_results(results: &[(SocketAddr, LookupResult)], key_hash: Digest) -> Self {
        let states = results.iter().map(|(_, result)| match result.key_hash {
            None => Self::Waiting,
            Some(enrolled) if enrolled == key_hash => Self::Enrolled,
            Some(_) => Self::IdInUse,
        });
        states.max().unwrap_or(Self::GatewayUnreachable)
    }

    /// Adds the lookup `results` of the site to which the robot was moved. That site can know its
    /// grant, but has no request that waits.
    pub(crate) fn add_lookup_results(
        self,
        results: &[(SocketAddr, LookupResult)],
        key_hash: Digest,
    ) -> Self {
        match Self::from_results(results, key_hash) {
            Self::Waiting => self,
            state => self.max(state),
        }
    }

    /// Describes why the robot is not enrolled, or returns `None` if it is.
    pub fn describe_problem(self) -> Option<&'static str> {
        match self {
            Self::GatewayUnreachable => {
                Some("no gateway answers the join request, which the running agent repeats")
            }
            Self::Waiting => Some(
                "a new robot waits for an operator to run `qlease robot approve`; it cannot tell whether its token was revoked or is used up, or whether it is revoked itself, but `qlease robot waiting` and `qlease robot explain` can",
            ),
            Self::IdInUse => Some(
                "a gateway says that this ID is enrolled with another key; if this robot replaces that one, an operator runs `qlease robot rotate-key`",
            ),
            Self::Enrolled => None,
        }
    }
}

/// Sends the join requests of many robots from one port, as a proxy does.
pub struct JoinSender(DiscoveryClient);

impl JoinSender {
    /// Binds a free port.
    pub async fn open() -> std::io::Result<Self> {
        let address = (std::net::Ipv6Addr::UNSPECIFIED, 0).into();
        DiscoveryClient::open(address, None).await.map(Self)
    }

    /// Sends `request` to `gateway`, and returns its answer.
    pub async fn send_request(&mut self, gateway: SocketAddr, request: JoinRequest) -> JoinState {
        let (key_hash, query) = (request.claim.key_hash, DiscoveryQuery::Join(request));
        JoinState::from_results(&self.0.look_up_robot(&[gateway], &query).await, key_hash)
    }
}

#[derive(Serialize, Deserialize)]
struct RequestFile {
    format_version: FormatVersion,
    request: JoinRequest,
}

/// Stores a join request of `robot_id` for the key in `state_directory`.
pub fn store_join_request(
    state_directory: &Path,
    robot_id: &RobotId,
    secret: &JoinSecret,
) -> Result<JoinRequest, ConfigError> {
    let key_hash = StateDirectory::read_key(state_directory)?.get_key_hash();
    let file = RequestFile {
        format_version: FormatVersion,
        request: secret.create_request(robot_id.clone(), key_hash),
    };
    write_toml(
        &get_request_path(state_directory),
        &file,
        FileAccess::Public,
    )?;
    Ok(file.request)
}

/// Returns whether no join request waits: the agent has deleted it, or a gateway has the robot's grant.
pub async fn is_join_finished(config: &AgentConfig) -> bool {
    match read_toml::<RequestFile>(&get_request_path(&config.state_directory)) {
        Ok(file) => send_join_request(config, file.request).await == JoinState::Enrolled,
        Err(error) => error.cause.kind() == ErrorKind::NotFound,
    }
}

/// Sends `request` to the gateways once.
pub async fn send_join_request(config: &AgentConfig, request: JoinRequest) -> JoinState {
    let query_gateways = async |gateways: &[HostAddress], query| {
        let addresses = GatewayResolver::new(gateways, config.listen_address)
            .resolve_within(LOOKUP_TIMEOUT)
            .await;
        let look_up_robot =
            async |fixed_socket| match DiscoveryClient::open(config.listen_address, fixed_socket)
                .await
            {
                Ok(mut client) => client.look_up_robot(&addresses, &query).await,
                Err(_) => Vec::new(),
            };
        // A running agent relays only to its own gateways, and reloads them during this attempt.
        let results = look_up_robot(None).await;
        if !results.is_empty() {
            return results;
        }
        run_on_fixed_port(config, |relay| look_up_robot(Some(relay.open_socket())))
            .await
            .unwrap_or_default()
    };
    let key_hash = request.claim.key_hash;
    let results = query_gateways(&config.gateways, DiscoveryQuery::Join(request)).await;
    let state = JoinState::from_results(&results, key_hash);
    let Some(gateways) = list_gateways_after_move(config) else {
        return state;
    };
    let results = query_gateways(&gateways, DiscoveryQuery::LookUp(config.robot_id.clone())).await;
    state.add_lookup_results(&results, key_hash)
}

/// Returns the gateways of the robot's current site, if that or its cell is not the configured one.
fn list_gateways_after_move(config: &AgentConfig) -> Option<Vec<HostAddress>> {
    let installed = read_trust_bundle(&config.trust_bundle_file).ok()?;
    let (cell, bundle) = CurrentCell::load(&config.state_directory, installed).ok()?;
    let site_state = SiteState::load(&config.state_directory, bundle.cluster);
    let current = site_state.apply_to_config(&cell.apply_to_config(config));
    (current.site != config.site || cell.has_moved()).then_some(current.gateways)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waiting_message_says_that_the_token_state_is_unknown() {
        let message = JoinState::Waiting.describe_problem().unwrap();
        assert!(message.contains("cannot tell whether its token was revoked"));
    }
}
