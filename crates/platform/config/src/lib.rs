//! Configuration, key and trust bundle files.
//!
//! All are TOML. An unknown key is an error, a relative path is relative to the file that names it,
//! and every write is atomic and durable.

pub mod address;
pub mod bundle;
pub mod file;
mod fleet;
pub mod gateway;
pub mod gateway_key;
pub mod join_token;
pub mod keys;
pub mod monitoring;
pub mod multicast;
mod operator;
mod operator_files;
pub mod output;
pub mod replica;

pub use address::HostAddress;
pub use bundle::{export_trust_bundle, read_trust_bundle, write_newest_bundle, write_trust_bundle};
pub use file::{ConfigError, ConfigFile, FileAccess, read_file, read_toml, write_file, write_toml};
pub use fleet::{CELL_COUNT_MAX, CellConfig, CellName, FleetConfig};
pub use gateway::{GatewayConfig, UdpConfig};
pub use join_token::JoinTokenFile;
pub use keys::{read_public_key, read_replica_keys, read_signing_key, write_signing_key};
pub use monitoring::MonitoringTlsConfig;
pub use multicast::MulticastGroup;
pub use operator::OperatorConfig;
pub use operator_files::OperatorFiles;
pub use output::{OutputFile, OutputKind, resolve_output_file, write_output_file};
pub use replica::{ATTESTATION_INTERVAL_MS_MAX, AttestationConfig, ReplicaConfig};
