//! The configuration file of `qlease gateway`.

use std::net::SocketAddr;
use std::path::PathBuf;

use qlease_core::TrustBundle;
use serde::{Deserialize, Serialize};

use crate::bundle::read_bundle_for_addresses;
use crate::{ConfigError, ConfigFile, HostAddress};

/// The settings of one gateway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayConfig {
    /// The name of the site that the gateway serves.
    pub site: String,
    /// The UDP address for robots, and the TCP address for operators' status requests.
    pub listen_address: SocketAddr,
    /// The address at which this gateway reaches each replica, in trust bundle order.
    pub replica_addresses: Vec<HostAddress>,
    /// The trust bundle of any epoch.
    pub trust_bundle_file: PathBuf,
    /// The gateway's private key. Only a cluster whose feeds are still open serves a gateway without one.
    pub key_file: Option<PathBuf>,
    /// The HTTP address of the metrics and health endpoints. Without it, none is served.
    pub monitoring_address: Option<SocketAddr>,
    /// How robots' datagrams are received and sent.
    #[serde(default)]
    pub udp: UdpConfig,
}

/// The `[udp]` table. `journal/gateway-io.md` has the gain of each setting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct UdpConfig {
    /// The number of threads that answer robots. The default of 2 carries the key proofs of 10,000 robots.
    pub thread_count: usize,
    /// The most messages in one system call. 1 turns batching off.
    pub batch_size: usize,
    /// Whether the kernel or the network device divides a reply into datagrams.
    pub segmentation_offload: bool,
    /// Whether requests outside a session share one rate limit for each IP address in each thread, so
    /// that a stranger gains nothing by sending from many ports. Turn it off only if hundreds of robots
    /// behind one address wait for approval, and so have no session. See `journal/gateway-sessions.md`.
    pub rate_limit_per_ip: bool,
}

/// The largest `udp.thread_count` and `udp.batch_size`. Linux truncates a longer batch.
const UDP_SETTING_MAX: usize = 1024;

impl Default for UdpConfig {
    fn default() -> Self {
        Self {
            thread_count: 2,
            batch_size: 32,
            segmentation_offload: true,
            rate_limit_per_ip: true,
        }
    }
}

impl GatewayConfig {
    /// Reads `trust_bundle_file` and checks it against `replica_addresses`.
    pub fn read_trust_bundle(&self) -> Result<TrustBundle, ConfigError> {
        read_bundle_for_addresses(&self.trust_bundle_file, &self.replica_addresses)
    }
}

impl ConfigFile for GatewayConfig {
    fn get_paths_mut(&mut self) -> Vec<&mut PathBuf> {
        let mut paths = vec![&mut self.trust_bundle_file];
        paths.extend(&mut self.key_file);
        paths
    }

    fn validate(&self) -> Result<(), String> {
        if self.site.is_empty() {
            return Err("site is empty, expected the name of a site".to_owned());
        }
        for (name, value) in [
            ("thread_count", self.udp.thread_count),
            ("batch_size", self.udp.batch_size),
        ] {
            if !(1..=UDP_SETTING_MAX).contains(&value) {
                return Err(format!(
                    "udp.{name} is {value}, expected 1 to {UDP_SETTING_MAX}"
                ));
            }
        }
        Ok(())
    }
}
