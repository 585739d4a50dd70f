//! The configuration file of `qlease gateway`.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use qlease_core::{ClusterId, Digest, TrustBundle};
use serde::{Deserialize, Serialize};

use crate::bundle::read_bundle_for_addresses;
use crate::file::{FormatVersion, get_parent_directory};
use crate::{ConfigError, ConfigFile, FileAccess, HostAddress, read_toml, write_toml};

/// The directory that `qlease-gateway.service` creates.
const SERVICE_STATE_DIRECTORY: &str = "/var/lib/qlease-gateway";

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
    /// Where the gateway stores the newest trust bundle. The default is `/var/lib/qlease-gateway` if
    /// that exists, and otherwise the directory of `key_file`, or else of `trust_bundle_file`.
    pub state_directory: Option<PathBuf>,
    /// The HTTP address of the metrics and health endpoints. Without it, none is served.
    pub monitoring_address: Option<SocketAddr>,
    /// Without this table, `monitoring_address` answers everybody who reaches it, in plain HTTP.
    pub monitoring_tls: Option<crate::MonitoringTlsConfig>,
    /// The addresses at which this gateway reaches the site's others, to forward robots' syncs. They may
    /// include its own. The default is the site's published addresses.
    pub forwarding_addresses: Option<Vec<HostAddress>>,
    /// Where to multicast each certificate, so that an access point sends it once and not to each robot.
    /// That saves about half of the airtime of an incident. It is off because WLANs often filter multicast
    /// or convert it to unicast, and because it costs each access point up to 12% of its channel. Set it,
    /// also in the agents, with over 600 robots on one access point. It does nothing with a suite of
    /// ML-DSA alone. See `journal/certificate-multicast.md`.
    pub multicast_group: Option<crate::MulticastGroup>,
    /// How robots' datagrams are received and sent.
    #[serde(default)]
    pub udp: UdpConfig,
}

/// The `[udp]` table. `journal/gateway-io.md` has the gain of each setting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct UdpConfig {
    /// The number of threads that answer robots. The default is one for each core, up to 8.
    pub thread_count: Option<usize>,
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

/// Several times what the largest site needs. More threads would only shorten their batches.
const DEFAULT_THREAD_COUNT_MAX: usize = 8;

impl UdpConfig {
    /// Returns `thread_count`, or its default on this host.
    pub fn get_thread_count(&self) -> usize {
        self.thread_count.unwrap_or_else(|| {
            let core_count = std::thread::available_parallelism().map_or(1, usize::from);
            core_count.min(DEFAULT_THREAD_COUNT_MAX)
        })
    }
}

impl Default for UdpConfig {
    fn default() -> Self {
        Self {
            thread_count: None,
            batch_size: 32,
            segmentation_offload: true,
            rate_limit_per_ip: true,
        }
    }
}

/// Damage can leave a valid bundle with a wrong key or epoch, under which a gateway serves no lease.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredBundleFile {
    format_version: FormatVersion,
    bundle_hash: Digest,
    bundle: TrustBundle,
}

impl GatewayConfig {
    /// Reads `trust_bundle_file` and checks it against `replica_addresses`.
    pub fn read_trust_bundle(&self) -> Result<TrustBundle, ConfigError> {
        read_bundle_for_addresses(&self.trust_bundle_file, &self.replica_addresses)
    }

    /// Returns `state_directory` or its default.
    pub fn get_state_directory(&self) -> &Path {
        let adjacent_file = self.key_file.as_ref().unwrap_or(&self.trust_bundle_file);
        self.state_directory
            .as_deref()
            .or_else(|| Some(Path::new(SERVICE_STATE_DIRECTORY)).filter(|path| path.exists()))
            .unwrap_or(get_parent_directory(adjacent_file))
    }

    /// Returns the file for the newest bundle of `cluster`.
    pub fn get_stored_bundle_file(&self, cluster: ClusterId) -> PathBuf {
        self.get_state_directory()
            .join(format!("gateway.{cluster}.newest-bundle.toml"))
    }

    /// Reads the bundle of `cluster` that [`Self::write_stored_bundle`] wrote, if there is one (R11).
    pub fn read_stored_bundle(
        &self,
        cluster: ClusterId,
    ) -> Result<Option<TrustBundle>, ConfigError> {
        let path = self.get_stored_bundle_file(cluster);
        let StoredBundleFile {
            bundle_hash,
            bundle,
            ..
        } = match read_toml(&path) {
            Err(error) if error.cause.kind() == ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        if bundle.compute_hash() != bundle_hash || bundle.cluster != cluster {
            let message = format!("bundle does not match bundle_hash and cluster {cluster}");
            return Err(ConfigError::from_message(&path, message));
        }
        Ok(Some(bundle))
    }

    /// Creates or replaces the stored bundle of the cluster of `bundle`.
    pub fn write_stored_bundle(&self, bundle: &TrustBundle) -> Result<(), ConfigError> {
        let file = StoredBundleFile {
            format_version: FormatVersion,
            bundle_hash: bundle.compute_hash(),
            bundle: bundle.clone(),
        };
        write_toml(
            &self.get_stored_bundle_file(bundle.cluster),
            &file,
            FileAccess::Public,
        )
    }
}

impl ConfigFile for GatewayConfig {
    fn get_paths_mut(&mut self) -> Vec<&mut PathBuf> {
        let mut paths = vec![&mut self.trust_bundle_file];
        paths.extend(&mut self.key_file);
        paths.extend(&mut self.state_directory);
        paths.extend(
            self.monitoring_tls
                .iter_mut()
                .flat_map(|tls| tls.get_paths_mut()),
        );
        paths
    }

    fn validate(&self) -> Result<(), String> {
        if self.site.is_empty() {
            return Err("site is empty, expected the name of a site".to_owned());
        }
        for (name, value) in [
            ("thread_count", self.udp.get_thread_count()),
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
