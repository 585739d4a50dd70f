//! The files that are generated from a deployment file. `deploy/ansible` reads them.

use std::net::SocketAddr;
use std::path::Path;

use qlease_config::{
    AttestationConfig, FileAccess, GatewayConfig, HostAddress, OperatorConfig, ReplicaConfig,
    UdpConfig, write_file, write_toml,
};
use qlease_core::ReplicaId;
use serde_json::{Map, Value, json};

use super::{Deployment, Gateway, Host, get_local_monitoring_address, get_monitoring_port};

const TRUST_BUNDLE_FILE_NAME: &str = "trust-bundle.toml";
const REPLICA_KEY_DIRECTORY: &str = "/var/lib/qlease/keys";

impl Deployment {
    /// Writes the files to `directory`. `deployment_file` is the absolute path of the source.
    pub fn write_files(&self, deployment_file: &Path, directory: &Path) -> anyhow::Result<()> {
        self.write_server_configs(&directory.join("hosts"))?;
        write_toml(
            &directory.join("operator.toml"),
            &self.create_operator_config(),
            FileAccess::Public,
        )?;
        let (replica_targets, gateway_targets) = self.create_prometheus_targets();
        for (name, value) in [
            ("inventory.json", self.create_inventory(deployment_file)),
            ("prometheus/replicas.json", replica_targets),
            ("prometheus/gateways.json", gateway_targets),
        ] {
            write_file(
                &directory.join(name),
                format!("{value:#}\n").as_bytes(),
                FileAccess::Public,
            )?;
        }
        Ok(())
    }

    fn write_server_configs(&self, directory: &Path) -> anyhow::Result<()> {
        for (index, replica) in (0..).zip(&self.replicas) {
            let create_address = |port| SocketAddr::new(self.get_listen_ip(&replica.host), port);
            let config = ReplicaConfig {
                id: ReplicaId(index),
                listen_address: create_address(replica.port),
                replica_addresses: self.list_replica_addresses(),
                data_directory: "/var/lib/qlease/data".into(),
                trust_bundle_file: Path::new("/etc/qlease").join(TRUST_BUNDLE_FILE_NAME),
                identity_key_file: Path::new(REPLICA_KEY_DIRECTORY).join("identity.key"),
                attestation_key_file: Path::new(REPLICA_KEY_DIRECTORY).join("attestation.key"),
                monitoring_address: Some(
                    self.get_monitoring_listen_address(&replica.host, replica.port),
                ),
                monitoring_tls: self.monitoring_tls.clone(),
                attestation: AttestationConfig::default(),
            };
            let path = directory.join(&replica.host.0).join("replica.toml");
            write_toml(&path, &config, FileAccess::Public)?;
        }
        for site in &self.sites {
            for gateway in &site.gateways {
                let create_address =
                    |port| SocketAddr::new(self.get_listen_ip(&gateway.host), port);
                let config = GatewayConfig {
                    site: site.name.clone(),
                    listen_address: create_address(gateway.port),
                    replica_addresses: self.list_replica_addresses(),
                    trust_bundle_file: Path::new("/etc/qlease").join(TRUST_BUNDLE_FILE_NAME),
                    key_file: Some(Path::new(&get_key_directory(gateway)).join("gateway.key")),
                    state_directory: None,
                    monitoring_address: Some(
                        self.get_monitoring_listen_address(&gateway.host, gateway.port),
                    ),
                    monitoring_tls: self.monitoring_tls.clone(),
                    forwarding_addresses: None,
                    multicast_group: None,
                    udp: UdpConfig::default(),
                };
                let path = directory.join(&gateway.host.0).join("gateway.toml");
                write_toml(&path, &config, FileAccess::Public)?;
            }
        }
        Ok(())
    }

    fn list_replica_addresses(&self) -> Vec<HostAddress> {
        let replicas = self.replicas.iter();
        replicas
            .map(|replica| replica.host.get_address(replica.port))
            .collect()
    }

    fn create_operator_config(&self) -> OperatorConfig {
        let gateways = self.sites.iter().map(|site| {
            let addresses = site
                .gateways
                .iter()
                .map(|gateway| gateway.host.get_address(gateway.port));
            (site.name.clone(), addresses.collect())
        });
        OperatorConfig {
            replica_addresses: self.list_replica_addresses(),
            trust_bundle_file: TRUST_BUNDLE_FILE_NAME.into(),
            key_file: self.operator_key_file.clone(),
            gateways: gateways.collect(),
        }
    }

    /// Returns the `file_sd_configs` files of the replicas and of the gateways.
    fn create_prometheus_targets(&self) -> (Value, Value) {
        let replicas = self
            .replicas
            .iter()
            .map(|replica| get_monitoring_address(&replica.host, replica.port));
        let sites = self.sites.iter().map(|site| {
            let targets = site
                .gateways
                .iter()
                .map(|gateway| get_monitoring_address(&gateway.host, gateway.port));
            json!({ "targets": Vec::from_iter(targets), "labels": { "site": site.name } })
        });
        (
            json!([{ "targets": Vec::from_iter(replicas) }]),
            sites.collect(),
        )
    }

    fn create_inventory(&self, deployment_file: &Path) -> Value {
        let (mut replicas, mut gateways) = (Map::new(), Map::new());
        for (id, replica) in self.replicas.iter().enumerate() {
            let variables = json!({ "qlease_replica": {
                "id": id,
                "key_directory": REPLICA_KEY_DIRECTORY,
                "monitoring_address": get_local_monitoring_address(replica.port),
            }});
            replicas.insert(replica.host.0.clone(), variables);
        }
        for site in &self.sites {
            for gateway in &site.gateways {
                let hosts = site.gateways.iter().map(|other| &other.host);
                let variables = json!({ "qlease_gateway": {
                    "site": site.name,
                    "address": gateway.host.get_address(gateway.port),
                    "key_directory": get_key_directory(gateway),
                    "monitoring_address": get_local_monitoring_address(gateway.port),
                    "other_hosts": Vec::from_iter(hosts.filter(|host| **host != gateway.host)),
                }});
                gateways.insert(gateway.host.0.clone(), variables);
            }
        }
        let administrator_options = self
            .administrators
            .iter()
            .map(|(name, path)| mark_literal(format!("--admin={name}={}", path.display())));
        json!({ "all": {
            "children": { "replicas": { "hosts": replicas }, "gateways": { "hosts": gateways } },
            "vars": {
                "ansible_pipelining": true,
                "qlease_deployment_file": mark_literal(deployment_file.display()),
                "qlease_package_file": mark_literal(self.package_file.display()),
                "qlease_administrator_options": Vec::from_iter(administrator_options),
                "qlease_approval_threshold": self.approval_threshold,
                "qlease_replica_hosts": Vec::from_iter(self.replicas.iter().map(|replica| &replica.host)),
                "qlease_fault_margin_min": usize::from(self.get_fault_count_max() > 1),
                "qlease_time_servers": self.time_servers,
            },
        }})
    }
}

fn get_monitoring_address(host: &Host, port: u16) -> HostAddress {
    host.get_address(get_monitoring_port(port))
}

fn get_key_directory(gateway: &Gateway) -> String {
    format!("/etc/qlease/gateway-keys/{}", gateway.key_generation)
}

/// Prevents Ansible from evaluating `text` as a template.
fn mark_literal(text: impl ToString) -> Value {
    json!({ "__ansible_unsafe": text.to_string() })
}
