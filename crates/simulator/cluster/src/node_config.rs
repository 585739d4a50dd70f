//! The configuration files that a local cluster generates.

use qlease_config::gateway_key::GATEWAY_KEY_FILE_NAME;
use qlease_config::keys::{
    ATTESTATION_KEY_FILE_NAME, IDENTITY_KEY_FILE_NAME, OPERATOR_KEY_FILE_NAME,
};
use qlease_config::{
    ConfigError, ConfigFile, FileAccess, GatewayConfig, HostAddress, OperatorConfig, ReplicaConfig,
    write_toml,
};
use qlease_core::ReplicaId;
use serde::Serialize;

use crate::{LocalCluster, Node};

impl LocalCluster {
    /// Returns the configuration of the cluster's administrator.
    pub fn get_operator_config(&self) -> OperatorConfig {
        let gateways = self.spec.site_names.iter().enumerate().map(|(site, name)| {
            (
                name.clone(),
                self.get_gateway_addresses(site)
                    .into_iter()
                    .map(Into::into)
                    .collect(),
            )
        });
        OperatorConfig {
            replica_addresses: self.get_replica_routes(None),
            trust_bundle_file: self.layout.get_trust_bundle_file(),
            key_file: (self.layout.get_operator_directory(&self.spec)).join(OPERATOR_KEY_FILE_NAME),
            gateways: gateways.collect(),
        }
    }

    /// Writes [`Self::get_operator_config`] to `operator.toml` and returns that file's path.
    pub fn write_operator_config(&self) -> Result<std::path::PathBuf, ConfigError> {
        let path = self.layout.get_operator_config_file();
        write_toml(&path, &self.get_operator_config(), FileAccess::Public)?;
        Ok(path)
    }

    pub(crate) fn write_node_config(&self, node: Node) -> Result<(), ConfigError> {
        let listen_address = self.get_address(node);
        let monitoring_address = Some(self.get_monitoring_address(node));
        let replica_addresses = self.get_replica_routes(Some(node));
        let trust_bundle_file = Some(self.layout.get_node_bundle_file(node))
            .filter(|path| path.exists())
            .unwrap_or_else(|| self.layout.get_trust_bundle_file());
        match node {
            Node::Replica(index) => {
                let key_directory = self.layout.get_node_directory(node);
                let config = ReplicaConfig {
                    id: ReplicaId(index),
                    listen_address,
                    replica_addresses,
                    data_directory: self.layout.get_data_directory(index),
                    trust_bundle_file,
                    identity_key_file: key_directory.join(IDENTITY_KEY_FILE_NAME),
                    attestation_key_file: key_directory.join(ATTESTATION_KEY_FILE_NAME),
                    monitoring_address,
                    monitoring_tls: None,
                    attestation: Default::default(),
                };
                self.write_with_overrides(node, &config, &self.spec.replica_overrides)
            }
            Node::Gateway { site, .. } => {
                let site_addresses = self.get_gateway_addresses(site).into_iter();
                let site = self.spec.site_names[site].clone();
                let config = GatewayConfig {
                    site,
                    listen_address,
                    replica_addresses,
                    trust_bundle_file,
                    monitoring_address,
                    monitoring_tls: None,
                    key_file: Some(
                        self.layout
                            .get_node_directory(node)
                            .join(GATEWAY_KEY_FILE_NAME),
                    ),
                    state_directory: Some(self.layout.get_node_directory(node)),
                    forwarding_addresses: Some(site_addresses.map(Into::into).collect()),
                    multicast_group: None,
                    udp: Default::default(),
                };
                self.write_with_overrides(node, &config, &self.spec.gateway_overrides)
            }
        }
    }

    fn write_with_overrides<T: ConfigFile + Serialize>(
        &self,
        node: Node,
        config: &T,
        overrides: &toml::Table,
    ) -> Result<(), ConfigError> {
        let path = self.layout.get_config_file(node);
        let mut table = toml::Table::try_from(config)
            .map_err(|error| ConfigError::from_message(&path, error))?;
        table.extend(overrides.clone());
        write_toml(&path, &table, FileAccess::Public)?;
        // Reports an invalid override to the caller instead of only in the node's log.
        T::load(&path).map(drop)
    }

    fn get_replica_routes(&self, source: Option<Node>) -> Vec<HostAddress> {
        let get_route = |ReplicaId(index)| {
            let route = source.and_then(|source| self.routes.get(&(source, index)).copied());
            route
                .unwrap_or_else(|| self.get_address(Node::Replica(index)))
                .into()
        };
        self.get_trust_bundle()
            .iter_replica_ids()
            .map(get_route)
            .collect()
    }
}
