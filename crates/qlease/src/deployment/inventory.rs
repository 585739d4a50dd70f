//! The Ansible inventory of one cluster.

use std::path::Path;

use serde_json::{Map, Value, json};

use super::{Cluster, get_local_monitoring_address};

impl Cluster<'_> {
    /// Returns the cell's name in the characters that a group's name may have.
    pub(super) fn get_group_suffix(&self) -> String {
        self.get_cell_name().as_str().replace('-', "_")
    }

    pub(super) fn create_inventory(&self, deployment_file: &Path) -> Value {
        let deployment = self.deployment;
        let administrator_options = (deployment.administrators.iter())
            .map(|(name, path)| mark_literal(format!("--admin={name}={}", path.display())));
        let backup_hosts = (self.backup_host.iter()).map(|host| (host.0.clone(), json!({})));
        let mut inventory = json!({ "all": {
            "children": {
                "replicas": { "hosts": self.list_replica_variables() },
                "gateways": { "hosts": self.list_gateway_variables() },
                "robots": {},
                "backups": { "hosts": Map::from_iter(backup_hosts) },
            },
            "vars": {
                "ansible_pipelining": true,
                "qlease_deployment_file": mark_literal(deployment_file.display()),
                "qlease_package_file": mark_literal(deployment.package_file.display()),
                "qlease_administrator_options": Vec::from_iter(administrator_options),
                "qlease_approval_threshold": deployment.approval_threshold,
                "qlease_cell": self.get_cell_name(),
                "qlease_operator_file_name": self.get_operator_file_name(),
                "qlease_replica_hosts": Vec::from_iter(self.replicas.iter().map(|replica| replica.get_inventory_name())),
                "qlease_fault_margin_min": usize::from(self.get_fault_count_max() > 1),
                "qlease_time_servers": self.time_servers,
                "qlease_has_own_timescale": self.has_own_timescale(),
            },
        }});
        if self.is_cell() {
            let group = format!("robots_{}", self.get_group_suffix());
            inventory["all"]["children"]["robots"] = json!({ "children": { &group: {} } });
            inventory["all"]["vars"]["qlease_robot_group"] = group.into();
            inventory["all"]["vars"]["qlease_cell_count"] =
                self.deployment.list_clusters().len().into();
        }
        inventory
    }

    fn list_replica_variables(&self) -> Map<String, Value> {
        let entries = self.replicas.iter().map(|replica| {
            let mut variables = json!({ "qlease_replica": {
                "id": replica.id,
                "unit": replica.add_suffix("qlease-replica", '@'),
                "record": replica.add_suffix("qlease_replica", '_'),
                "config_directory": replica.get_config_directory(),
                "state_directory": replica.get_state_directory(),
                "key_directory": replica.get_state_directory() + "/keys",
                "monitoring_address": get_local_monitoring_address(replica.port),
            }});
            if replica.is_additional {
                variables["ansible_host"] = json!(replica.host);
            }
            (replica.get_inventory_name(), variables)
        });
        entries.collect()
    }

    fn list_gateway_variables(&self) -> Map<String, Value> {
        let entries = self.list_gateways().map(|(site, gateway)| {
            let hosts = site.gateways.iter().map(|other| &other.host);
            let variables = json!({ "qlease_gateway": {
                "site": site.name,
                "address": gateway.host.get_address(gateway.port),
                "unit": "qlease-gateway",
                "record": "qlease_gateway",
                "key_directory": gateway.get_key_directory(),
                "monitoring_address": get_local_monitoring_address(gateway.port),
                "other_hosts": Vec::from_iter(hosts.filter(|host| **host != gateway.host)),
            }});
            (gateway.host.0.clone(), variables)
        });
        entries.collect()
    }
}

/// Prevents Ansible from evaluating `text` as a template.
fn mark_literal(text: impl ToString) -> Value {
    json!({ "__ansible_unsafe": text.to_string() })
}
