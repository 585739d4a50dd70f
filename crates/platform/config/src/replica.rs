//! The configuration file of `qlease replica`.

use std::net::SocketAddr;
use std::path::PathBuf;

use qlease_core::chain::CHAIN_LENGTH_MAX;
use qlease_core::{ReplicaId, TrustBundle};
use serde::{Deserialize, Serialize};

use crate::bundle::read_bundle_for_addresses;
use crate::{ConfigError, ConfigFile, HostAddress};

/// A lease's age counts towards the 300 ms renewal budget, which must also cover the network.
pub const ATTESTATION_INTERVAL_MS_MAX: u16 = 200;

/// The settings of one replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaConfig {
    /// This replica's index in the trust bundle.
    pub id: ReplicaId,
    /// The TCP address for replicas, gateways and operators.
    pub listen_address: SocketAddr,
    /// The address at which this replica reaches each replica, in trust bundle order.
    pub replica_addresses: Vec<HostAddress>,
    /// The directory of the log and the state.
    pub data_directory: PathBuf,
    /// The trust bundle.
    pub trust_bundle_file: PathBuf,
    /// The private identity key.
    pub identity_key_file: PathBuf,
    /// The private attestation key.
    pub attestation_key_file: PathBuf,
    /// The HTTP address of the metrics and health endpoints. Without it, none is served.
    pub monitoring_address: Option<SocketAddr>,
    /// Without this table, `monitoring_address` answers everybody who reaches it, in plain HTTP.
    pub monitoring_tls: Option<crate::MonitoringTlsConfig>,
    /// How the replica attests.
    #[serde(default)]
    pub attestation: AttestationConfig,
}

/// How a replica attests. Verifiers accept every combination.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AttestationConfig {
    /// The least time between attestations, or chain values, of an unchanged site. Hundreds of
    /// gateways lengthen it. It adds to renewal latency; 50 saves a quarter of the server CPU in a
    /// fleet of 4,000.
    pub interval_ms: u16,
    /// How long a hash chain extends one signature. 0 signs at every interval, which triples the
    /// radio traffic of renewals. See `journal/lease-design.md`.
    pub chain_duration_ms: u32,
}

impl Default for AttestationConfig {
    fn default() -> Self {
        Self {
            interval_ms: 25,
            chain_duration_ms: 60_000,
        }
    }
}

impl ReplicaConfig {
    /// Reads `trust_bundle_file` and checks it against `replica_addresses`.
    pub fn read_trust_bundle(&self) -> Result<TrustBundle, ConfigError> {
        read_bundle_for_addresses(&self.trust_bundle_file, &self.replica_addresses)
    }
}

impl ConfigFile for ReplicaConfig {
    fn get_paths_mut(&mut self) -> Vec<&mut PathBuf> {
        let mut paths = vec![
            &mut self.data_directory,
            &mut self.trust_bundle_file,
            &mut self.identity_key_file,
            &mut self.attestation_key_file,
        ];
        paths.extend(
            self.monitoring_tls
                .iter_mut()
                .flat_map(|tls| tls.get_paths_mut()),
        );
        paths
    }

    fn validate(&self) -> Result<(), String> {
        let AttestationConfig {
            interval_ms,
            chain_duration_ms,
        } = self.attestation;
        if !(1..=ATTESTATION_INTERVAL_MS_MAX).contains(&interval_ms) {
            return Err(format!(
                "attestation.interval_ms is {interval_ms}, expected 1 to {ATTESTATION_INTERVAL_MS_MAX}"
            ));
        }
        if chain_duration_ms / u32::from(interval_ms) > u32::from(CHAIN_LENGTH_MAX) {
            return Err(format!(
                "attestation.chain_duration_ms is {chain_duration_ms}, expected at most {CHAIN_LENGTH_MAX} times interval_ms"
            ));
        }
        Ok(())
    }
}
