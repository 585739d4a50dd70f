//! Network emulation that needs no privileges.
//!
//! - [`NetworkConfig`] is the `network` value of a scenario: a preset with optional overrides.
//! - [`Radio`] is a sans-IO model of shared access points, for the robots' UDP datagrams.
//! - [`Wan`] runs TCP proxies on loopback that add wide-area delay, capacity limits and partitions
//!   to the links between replicas, gateways and operator clients.

mod config;
mod radio;
mod settings;
mod wan;

pub use config::{ConfigError, NetworkConfig};
pub use radio::{AccessPointId, Radio, StationId, Transmission, UDP_IP_HEADER_BYTES};
pub use settings::{RadioConfig, UplinkConfig, WanConfig};
pub use wan::{Node, Wan, WanStatistics};
