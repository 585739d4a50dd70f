//! The deployment file: the replicas, sites, zones and gateways of one cluster.

mod checks;
mod output;

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;

use qlease_config::file::FormatVersion;
use qlease_config::{ConfigFile, HostAddress};
use qlease_registry::SiteDefinition;
use qlease_registry::limits::NAME_SIZE_MAX;
use serde::{Deserialize, Serialize};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Deployment {
    #[serde(rename = "format_version")]
    _format_version: FormatVersion,
    package_file: PathBuf,
    operator_key_file: PathBuf,
    /// The public key files of the first administrators, by name.
    administrators: BTreeMap<String, PathBuf>,
    #[serde(default = "get_default::<1>")]
    approval_threshold: u16,
    listen_ip: Option<IpAddr>,
    #[serde(default)]
    time_servers: Vec<Host>,
    /// Its paths are those on each server.
    monitoring_tls: Option<qlease_config::MonitoringTlsConfig>,
    replicas: Vec<Replica>,
    #[serde(default)]
    pub sites: Vec<Site>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Replica {
    host: Host,
    #[serde(default = "get_default::<7400>")]
    port: u16,
    /// Replicas with the same value can fail together.
    failure_domain: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Site {
    pub name: String,
    zones: Vec<String>,
    pub gateways: Vec<Gateway>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Gateway {
    pub host: Host,
    #[serde(default = "get_default::<7500>")]
    port: u16,
    /// Names the key directory, so that raising it rotates the key.
    #[serde(default = "get_default::<1>")]
    key_generation: u16,
}

/// A lowercase host name or an IP address. It is also a valid file name and gateway name.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Host(pub String);

impl TryFrom<String> for Host {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let name = text.strip_suffix('.').unwrap_or(&text).to_ascii_lowercase();
        let is_label = |label: &str| {
            label.starts_with(|character: char| character.is_ascii_alphanumeric())
                && label
                    .bytes()
                    .all(|byte| byte.is_ascii_alphanumeric() || b"_-".contains(&byte))
                && label != "localhost"
        };
        let is_reachable = match text.parse::<IpAddr>().map(|ip| ip.to_canonical()) {
            Ok(IpAddr::V4(ip)) if ip.is_broadcast() => false,
            Ok(IpAddr::V6(ip)) if ip.is_unicast_link_local() => false,
            Ok(ip) => !(ip.is_unspecified() || ip.is_loopback() || ip.is_multicast()),
            // A name that ends in a number is a mistyped IPv4 address.
            Err(_) => {
                name.split('.').all(is_label)
                    && name
                        .rsplit('.')
                        .take(1)
                        .all(|label| label.parse::<u64>().is_err())
            }
        };
        let is_valid = is_reachable
            && text.starts_with(|character: char| character.is_ascii_alphanumeric())
            && text.len() <= NAME_SIZE_MAX;
        if !is_valid {
            return Err(format!(
                "host is {text:?}, expected a name or IP address that other machines can reach, without a port and of at most {NAME_SIZE_MAX} bytes"
            ));
        }
        Ok(Self(text.to_ascii_lowercase()))
    }
}

impl Host {
    fn get_address(&self, port: u16) -> HostAddress {
        match self.0.parse() {
            Ok(ip_address) => SocketAddr::new(ip_address, port).into(),
            Err(_) => format!("{}:{port}", self.0)
                .parse()
                .expect("host and port are validated"),
        }
    }
}

impl Deployment {
    /// Returns where the server at `port` of `host` listens for monitoring. That is loopback, unless
    /// other hosts need a token.
    fn get_monitoring_listen_address(&self, host: &Host, port: u16) -> SocketAddr {
        let mut address = get_local_monitoring_address(port);
        if self.monitoring_tls.is_some() {
            address.set_ip(self.get_listen_ip(host));
        }
        address
    }

    fn get_listen_ip(&self, host: &Host) -> IpAddr {
        self.listen_ip.unwrap_or(match host.0.parse::<Ipv6Addr>() {
            Ok(_) => Ipv6Addr::UNSPECIFIED.into(),
            Err(_) => Ipv4Addr::UNSPECIFIED.into(),
        })
    }
}

impl Site {
    pub fn get_definition(&self) -> SiteDefinition {
        SiteDefinition {
            name: self.name.clone(),
            zone_names: self.zones.clone(),
        }
    }
}

impl ConfigFile for Deployment {
    fn get_paths_mut(&mut self) -> Vec<&mut PathBuf> {
        let mut paths = vec![&mut self.package_file, &mut self.operator_key_file];
        paths.extend(self.administrators.values_mut());
        paths
    }

    fn validate(&self) -> Result<(), String> {
        self.check_values().map_err(|error| format!("{error:#}"))
    }
}

fn get_local_monitoring_address(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, get_monitoring_port(port)).into()
}

fn get_monitoring_port(port: u16) -> u16 {
    port + 1
}

fn get_default<const VALUE: u16>() -> u16 {
    VALUE
}
