//! What a robot is configured with.

use alloc::sync::Arc;
use alloc::vec::Vec;
use core::net::SocketAddr;
use core::ops::RangeInclusive;

use qlease_core::bundle::BundleError;
use qlease_core::{RobotId, SiteId, TrustBundle};
use serde::{Deserialize, Serialize};

/// Simultaneous contacts: 25 times the usual number of neighbours.
pub const CONTACT_COUNT_MAX: usize = 256;
/// The default limit of the peer cache, at about 150 bytes a peer: the robot then fits 256 KiB.
pub const CACHED_PEER_COUNT_MAX: usize = 1024;
/// The most gateways of one robot.
pub const GATEWAY_COUNT_MAX: usize = 8;
/// At the upper limit, clock rate error adds 300 ms to the time bound before it is refreshed.
const QUORUM_TIME_INTERVAL_RANGE_S: RangeInclusive<u32> = 5..=600;

/// The identity of a robot and the way to its cluster.
#[derive(Clone, Debug)]
pub struct RobotConfig {
    /// The ID under which the robot is enrolled.
    pub robot_id: RobotId,
    /// The only site for which the robot accepts leases (R4).
    pub site: SiteId,
    /// The newest trust bundle that the robot has stored (R11).
    pub trust_bundle: Arc<TrustBundle>,
    /// The site's gateways, in any order.
    pub gateways: Vec<SocketAddr>,
    /// The settings that have defaults.
    pub settings: RobotSettings,
}

/// The settings of a robot that have defaults.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RobotSettings {
    /// The speed limit without a fresh lease. It is positive, because an outage never stops a robot.
    pub conservative_speed_m_s: f64,
    /// The time between two requests for quorum time (R7). Each costs as much as one certificate.
    pub quorum_time_interval_s: u32,
    /// The most peers whose pair keys and grants are kept, at about 150 bytes each. It exceeds the
    /// limit of 256 contacts. `None` means 1,024, with which a robot fits 256 KiB.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cached_peer_count_max: Option<u16>,
}

impl Default for RobotSettings {
    fn default() -> Self {
        Self {
            conservative_speed_m_s: 0.3,
            quorum_time_interval_s: 300,
            cached_peer_count_max: None,
        }
    }
}

/// Why a [`RobotConfig`] is refused.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant")]
pub enum ConfigError {
    #[error("gateways has {0} addresses, expected 1 to {GATEWAY_COUNT_MAX}")]
    GatewayCount(usize),
    #[error("conservative_speed_m_s is {0}, expected a finite number above 0")]
    ConservativeSpeed(f64),
    #[error("quorum_time_interval_s is {0}, expected {QUORUM_TIME_INTERVAL_RANGE_S:?}")]
    QuorumTimeInterval(u32),
    #[error("cached_peer_count_max is {0}, expected more than {CONTACT_COUNT_MAX}")]
    CachedPeerCount(usize),
    #[error("trust bundle is invalid: {0}")]
    TrustBundle(#[from] BundleError),
}

impl RobotConfig {
    /// Checks the gateway count, the settings and the trust bundle.
    pub fn validate(&self) -> Result<(), ConfigError> {
        if self.gateways.is_empty() {
            return Err(ConfigError::GatewayCount(0));
        }
        self.validate_with_pending_gateways()
    }

    pub(crate) fn validate_with_pending_gateways(&self) -> Result<(), ConfigError> {
        check_gateway_limit(&self.gateways)?;
        self.settings.validate()?;
        Ok(self.trust_bundle.validate()?)
    }
}

impl RobotSettings {
    /// Checks that every value is in its range.
    pub fn validate(&self) -> Result<(), ConfigError> {
        if !self.conservative_speed_m_s.is_finite() || self.conservative_speed_m_s <= 0.0 {
            return Err(ConfigError::ConservativeSpeed(self.conservative_speed_m_s));
        }
        if !QUORUM_TIME_INTERVAL_RANGE_S.contains(&self.quorum_time_interval_s) {
            return Err(ConfigError::QuorumTimeInterval(self.quorum_time_interval_s));
        }
        match self.get_cached_peer_count_max() {
            count @ ..=CONTACT_COUNT_MAX => Err(ConfigError::CachedPeerCount(count)),
            _ => Ok(()),
        }
    }

    /// Returns `cached_peer_count_max` or its default.
    pub fn get_cached_peer_count_max(&self) -> usize {
        self.cached_peer_count_max
            .map_or(CACHED_PEER_COUNT_MAX, usize::from)
    }
}

pub(crate) fn check_gateway_limit(addresses: &[SocketAddr]) -> Result<(), ConfigError> {
    if addresses.len() > GATEWAY_COUNT_MAX {
        return Err(ConfigError::GatewayCount(addresses.len()));
    }
    Ok(())
}
