//! The files that are generated from a deployment file. `deploy/ansible` reads them.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use qlease_config::{
    AttestationConfig, CellConfig, FileAccess, FleetConfig, GatewayConfig, HostAddress,
    OperatorConfig, ReplicaConfig, UdpConfig, write_file, write_toml,
};
use qlease_core::ReplicaId;
use serde_json::{Value, json};

use super::{Cluster, Deployment, Gateway, Host, get_monitoring_port};

const TRUST_BUNDLE_FILE_NAME: &str = "trust-bundle.toml";
const OPERATOR_FILE_NAME: &str = "operator.toml";

impl Deployment {
    /// Writes the files to `directory`. `deployment_file` is the absolute path of the source.
    pub fn write_files(&self, deployment_file: &Path, directory: &Path) -> anyhow::Result<()> {
        let clusters = self.list_clusters();
        let (mut replica_targets, mut gateway_targets) = (Vec::new(), Vec::new());
        for cluster in &clusters {
            cluster.write_files(deployment_file, &directory.join(cluster.get_directory()))?;
            replica_targets.push(cluster.create_replica_targets());
            gateway_targets.extend(cluster.create_gateway_targets());
        }
        write_json(
            &directory.join("prometheus/replicas.json"),
            &replica_targets.into(),
        )?;
        write_json(
            &directory.join("prometheus/gateways.json"),
            &gateway_targets.into(),
        )?;
        if self.cells.is_empty() {
            return Ok(());
        }
        let cells = clusters.iter().map(|cluster| {
            let cell = CellConfig {
                trust_bundle_file: cluster.get_directory().join(TRUST_BUNDLE_FILE_NAME),
                ..cluster.create_operator_config().into()
            };
            (cluster.get_cell_name(), cell)
        });
        let config = FleetConfig::new(self.operator_key_file.clone(), cells.collect());
        write_toml(
            &directory.join(OPERATOR_FILE_NAME),
            &config,
            FileAccess::Public,
        )?;
        // `run-cells` reads this list, because a removed cell keeps its directory.
        let format_line = |cluster: &Cluster| {
            let inventory_file = cluster.get_directory().join("inventory.json");
            format!("{} {}\n", cluster.get_cell_name(), inventory_file.display())
        };
        write_text(
            &directory.join("cells.txt"),
            &String::from_iter(clusters.iter().map(format_line)),
        )
    }
}

impl Cluster<'_> {
    /// The cluster at the top level keeps its files when cells are added.
    fn get_directory(&self) -> PathBuf {
        (self.table_name).map_or_else(PathBuf::new, |name| Path::new("cells").join(name.as_str()))
    }

    /// Names the operator's configuration that has only this cluster.
    pub(super) fn get_operator_file_name(&self) -> &'static str {
        match self.table_name {
            None if self.is_cell() => "default-cell.toml",
            _ => OPERATOR_FILE_NAME,
        }
    }

    fn write_files(&self, deployment_file: &Path, directory: &Path) -> anyhow::Result<()> {
        self.write_replica_configs(&directory.join("hosts"))?;
        self.write_gateway_configs(&directory.join("hosts"))?;
        let mut config = self.create_operator_config();
        write_toml(
            &directory.join(self.get_operator_file_name()),
            &config,
            FileAccess::Public,
        )?;
        if self.backup_host.is_some() {
            config.key_file = format!(
                "/var/lib/qlease-backup/{}/operator.key",
                self.get_cell_name()
            )
            .into();
            write_toml(&directory.join("backup.toml"), &config, FileAccess::Public)?;
        }
        for (path, text) in self.list_clock_files() {
            write_text(&directory.join(path), &text)?;
        }
        write_json(
            &directory.join("inventory.json"),
            &self.create_inventory(deployment_file),
        )
    }

    fn write_replica_configs(&self, directory: &Path) -> anyhow::Result<()> {
        let deployment = self.deployment;
        for (index, replica) in (0..).zip(&self.replicas) {
            let state_directory = PathBuf::from(replica.get_state_directory());
            let config = ReplicaConfig {
                id: ReplicaId(index),
                listen_address: SocketAddr::new(
                    deployment.get_listen_ip(replica.host),
                    replica.port,
                ),
                replica_addresses: self.list_replica_addresses(),
                data_directory: state_directory.join("data"),
                trust_bundle_file: Path::new(&replica.get_config_directory())
                    .join(TRUST_BUNDLE_FILE_NAME),
                identity_key_file: state_directory.join("keys/identity.key"),
                attestation_key_file: state_directory.join("keys/attestation.key"),
                monitoring_address: Some(
                    deployment.get_monitoring_listen_address(replica.host, replica.port),
                ),
                monitoring_tls: deployment.monitoring_tls.clone(),
                attestation: AttestationConfig::default(),
            };
            let path = directory
                .join(replica.get_inventory_name())
                .join("replica.toml");
            write_toml(&path, &config, FileAccess::Public)?;
        }
        Ok(())
    }

    fn write_gateway_configs(&self, directory: &Path) -> anyhow::Result<()> {
        let deployment = self.deployment;
        for (site, gateway) in self.list_gateways() {
            let config = GatewayConfig {
                site: site.name.clone(),
                listen_address: SocketAddr::new(
                    deployment.get_listen_ip(&gateway.host),
                    gateway.port,
                ),
                replica_addresses: self.list_replica_addresses(),
                trust_bundle_file: Path::new("/etc/qlease").join(TRUST_BUNDLE_FILE_NAME),
                key_file: Some(Path::new(&gateway.get_key_directory()).join("gateway.key")),
                state_directory: None,
                monitoring_address: Some(
                    deployment.get_monitoring_listen_address(&gateway.host, gateway.port),
                ),
                monitoring_tls: deployment.monitoring_tls.clone(),
                forwarding_addresses: None,
                multicast_group: None,
                udp: UdpConfig::default(),
            };
            let path = directory.join(&gateway.host.0).join("gateway.toml");
            write_toml(&path, &config, FileAccess::Public)?;
        }
        Ok(())
    }

    fn create_operator_config(&self) -> OperatorConfig {
        let gateways = self.sites.iter().map(|site| {
            let addresses =
                (site.gateways.iter()).map(|gateway| gateway.host.get_address(gateway.port));
            (site.name.clone(), addresses.collect())
        });
        OperatorConfig {
            replica_addresses: self.list_replica_addresses(),
            trust_bundle_file: TRUST_BUNDLE_FILE_NAME.into(),
            key_file: self.deployment.operator_key_file.clone(),
            gateways: gateways.collect(),
        }
    }

    /// Returns the replicas' entry in a `file_sd_configs` file of Prometheus.
    fn create_replica_targets(&self) -> Value {
        let targets = (self.replicas.iter())
            .map(|replica| get_monitoring_address(replica.host, replica.port));
        self.add_cell_label(json!({ "targets": Vec::from_iter(targets) }))
    }

    fn create_gateway_targets(&self) -> impl Iterator<Item = Value> {
        self.sites.iter().map(|site| {
            let targets = (site.gateways.iter())
                .map(|gateway| get_monitoring_address(&gateway.host, gateway.port));
            self.add_cell_label(
                json!({ "targets": Vec::from_iter(targets), "labels": { "site": site.name } }),
            )
        })
    }

    fn add_cell_label(&self, mut entry: Value) -> Value {
        if self.is_cell() {
            entry["labels"]["cell"] = json!(self.get_cell_name());
        }
        entry
    }
}

impl Gateway {
    pub(super) fn get_key_directory(&self) -> String {
        format!("/etc/qlease/gateway-keys/{}", self.key_generation)
    }
}

fn get_monitoring_address(host: &Host, port: u16) -> HostAddress {
    host.get_address(get_monitoring_port(port))
}

fn write_json(path: &Path, value: &Value) -> anyhow::Result<()> {
    write_text(path, &format!("{value:#}\n"))
}

fn write_text(path: &Path, text: &str) -> anyhow::Result<()> {
    Ok(write_file(path, text.as_bytes(), FileAccess::Public)?)
}
