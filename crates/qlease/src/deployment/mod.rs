//! The deployment file: the replicas, sites, zones and gateways of one cluster, or of each cell.

mod checks;
mod clocks;
mod host;
mod inventory;
mod output;
mod placement;

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;

use qlease_config::file::FormatVersion;
use qlease_config::{CellName, ConfigFile, HostAddress};
use qlease_registry::SiteDefinition;
use serde::Deserialize;

use self::host::Host;

const REPLICA_PORT: u16 = 7400;
/// The distance between the default ports of one host's replicas.
const REPLICA_PORT_STEP: u16 = 10;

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
    backup_host: Option<Host>,
    /// Its paths are those on each server.
    monitoring_tls: Option<qlease_config::MonitoringTlsConfig>,
    #[serde(default)]
    replicas: Vec<ReplicaEntry>,
    #[serde(default)]
    sites: Vec<Site>,
    #[serde(default)]
    cells: BTreeMap<CellName, CellTable>,
}

/// A `[cells.NAME]` table. Its optional settings replace those of the top level.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CellTable {
    time_servers: Option<Vec<Host>>,
    backup_host: Option<Host>,
    replicas: Vec<ReplicaEntry>,
    #[serde(default)]
    sites: Vec<Site>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ReplicaEntry {
    host: Host,
    port: Option<u16>,
    /// Replicas with the same value can fail together, as those of one host do.
    failure_domain: Option<String>,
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

/// A cell, or the cluster at the top level of the file, with the defaults filled in.
pub struct Cluster<'a> {
    deployment: &'a Deployment,
    /// `None` at the top level.
    table_name: Option<&'a CellName>,
    time_servers: &'a [Host],
    backup_host: Option<&'a Host>,
    replicas: Vec<Replica<'a>>,
    pub sites: &'a [Site],
}

struct Replica<'a> {
    id: usize,
    host: &'a Host,
    port: u16,
    failure_domain: Option<&'a str>,
    /// Whether another replica of the host has a lower port, and thus the default unit and paths.
    is_additional: bool,
}

impl Deployment {
    /// Lists the cluster at the top level, if there is one, and then the cells.
    pub fn list_clusters(&self) -> Vec<Cluster<'_>> {
        let has_top_level =
            self.cells.is_empty() || !self.replicas.is_empty() || !self.sites.is_empty();
        let top_level = has_top_level.then(|| Cluster {
            deployment: self,
            table_name: None,
            time_servers: &self.time_servers,
            backup_host: self.backup_host.as_ref(),
            replicas: resolve_replicas(&self.replicas),
            sites: &self.sites,
        });
        let cells = self.cells.iter().map(|(name, cell)| Cluster {
            deployment: self,
            table_name: Some(name),
            time_servers: cell.time_servers.as_ref().unwrap_or(&self.time_servers),
            backup_host: cell.backup_host.as_ref().or(self.backup_host.as_ref()),
            replicas: resolve_replicas(&cell.replicas),
            sites: &cell.sites,
        });
        top_level.into_iter().chain(cells).collect()
    }

    /// Returns the file's only cluster, or the cell that has `replica_addresses`.
    pub fn find_cluster(&self, replica_addresses: &[HostAddress]) -> Option<Cluster<'_>> {
        self.list_clusters().into_iter().find(|cluster| {
            self.cells.is_empty() || cluster.list_replica_addresses() == replica_addresses
        })
    }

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

impl Cluster<'_> {
    fn get_cell_name(&self) -> CellName {
        self.table_name.cloned().unwrap_or_default()
    }

    fn is_cell(&self) -> bool {
        !self.deployment.cells.is_empty()
    }

    /// Starts a message about this cluster.
    fn format_prefix(&self) -> String {
        match self.is_cell() {
            true => format!("cell {}: ", self.get_cell_name()),
            false => String::new(),
        }
    }

    fn get_fault_count_max(&self) -> usize {
        self.replicas.len() / 3
    }

    fn list_replica_addresses(&self) -> Vec<HostAddress> {
        (self.replicas.iter())
            .map(|replica| replica.host.get_address(replica.port))
            .collect()
    }

    fn list_replica_hosts(&self) -> impl Iterator<Item = &Host> {
        let replicas = self.replicas.iter();
        replicas.filter_map(|replica| (!replica.is_additional).then_some(replica.host))
    }

    fn list_gateways(&self) -> impl Iterator<Item = (&Site, &Gateway)> {
        (self.sites.iter())
            .flat_map(|site| site.gateways.iter().map(move |gateway| (site, gateway)))
    }
}

impl Replica<'_> {
    /// Returns its name in the inventory and in the directory `hosts`.
    fn get_inventory_name(&self) -> String {
        self.add_suffix(&self.host.0, '@')
    }

    fn get_config_directory(&self) -> String {
        self.add_suffix("/etc/qlease", '-')
    }

    fn get_state_directory(&self) -> String {
        self.add_suffix("/var/lib/qlease", '-')
    }

    fn add_suffix(&self, name: &str, separator: char) -> String {
        match self.is_additional {
            true => format!("{name}{separator}{}", self.id),
            false => name.into(),
        }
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

fn resolve_replicas(entries: &[ReplicaEntry]) -> Vec<Replica<'_>> {
    let mut default_ports = BTreeMap::new();
    let mut lowest_ports = BTreeMap::new();
    let mut replicas = Vec::new();
    for (id, entry) in entries.iter().enumerate() {
        let default_port = default_ports.entry(&entry.host).or_insert(REPLICA_PORT);
        let port = entry.port.unwrap_or(*default_port);
        *default_port = default_port.saturating_add(REPLICA_PORT_STEP);
        let lowest_port = lowest_ports.entry(&entry.host).or_insert(port);
        *lowest_port = port.min(*lowest_port);
        replicas.push(Replica {
            id,
            host: &entry.host,
            port,
            failure_domain: entry.failure_domain.as_deref(),
            is_additional: false,
        });
    }
    for replica in &mut replicas {
        replica.is_additional = replica.port > lowest_ports[replica.host];
    }
    replicas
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
