//! What the placement of a cluster's servers tolerates.

use std::collections::BTreeMap;

use anyhow::ensure;

use super::{Cluster, Deployment, Host};
use crate::commands::doctor::operators::format_lockout_warning;
use crate::terminal::format_count;

impl Deployment {
    pub fn list_warnings(&self) -> Vec<String> {
        let mut warnings = Vec::from_iter(format_lockout_warning(
            self.administrators.len(),
            self.approval_threshold.into(),
        ));
        for cluster in self.list_clusters() {
            let add_prefix = |warning| format!("{}{warning}", cluster.format_prefix());
            warnings.extend(cluster.list_warnings().into_iter().map(add_prefix));
        }
        warnings
    }
}

impl Cluster<'_> {
    pub(super) fn check_placement(&self) -> anyhow::Result<()> {
        let fault_count_max = self.get_fault_count_max();
        for (Host(host), replica_count) in self.count_replicas_by_host() {
            ensure!(
                replica_count <= fault_count_max,
                "host {host} has {replica_count} replicas, expected at most {fault_count_max}; losing it would slow every robot, and compromising it would break the safety promises"
            );
        }
        let mut domains = BTreeMap::new();
        for replica in &self.replicas {
            let domain = replica.failure_domain.map(normalize_domain);
            ensure!(
                *domains.entry(replica.host).or_insert(domain.clone()) == domain,
                "the replicas of host {} differ in failure_domain, expected equal values",
                replica.host.0
            );
        }
        Ok(())
    }

    /// Says how many hosts, whichever they are, may be lost or Byzantine at once.
    pub fn describe_tolerance(&self) -> String {
        let mut replica_counts = Vec::from_iter(self.count_replicas_by_host().into_values());
        replica_counts.sort_by(|left, right| right.cmp(left));
        let (mut host_count, mut margin) = (0, self.get_fault_count_max());
        while let Some(remainder) = margin.checked_sub(replica_counts[host_count]) {
            (host_count, margin) = (host_count + 1, remainder);
        }
        format!(
            "{}{} replicas on {} hosts ({}) tolerate {}, and then {}.",
            self.format_prefix(),
            self.replicas.len(),
            replica_counts.len(),
            Vec::from_iter(replica_counts.iter().map(usize::to_string)).join("+"),
            format_count(host_count, "lost or lying host"),
            match margin {
                0 => "no further fault".into(),
                _ => format_count(margin, "further faulty replica"),
            }
        )
    }

    fn count_replicas_by_host(&self) -> BTreeMap<&Host, usize> {
        count_values(self.replicas.iter().map(|replica| replica.host))
    }

    fn list_warnings(&self) -> Vec<String> {
        let domains = (self.replicas.iter()).filter_map(|replica| replica.failure_domain);
        let replica_counts = count_values(domains.map(normalize_domain));
        let mut warnings = Vec::new();
        for (domain, replica_count) in replica_counts.into_iter().filter(|(_, count)| *count > 1) {
            let consequence = match self.get_fault_count_max().checked_sub(replica_count) {
                None => {
                    "losing it slows every robot, and compromising it breaks the safety promises"
                        .into()
                }
                Some(margin) => format!("after losing it, {margin} more replicas may fail"),
            };
            warnings.push(format!("unsafe placement: failure_domain {domain:?} has {replica_count} replicas, expected 1; {consequence}"));
        }
        if self.is_cell() && self.backup_host.is_none() {
            warnings.push(
                "backup_host is not set, so the loss of the cell's building loses its decisions"
                    .into(),
            );
        }
        if self.time_servers.is_empty() {
            warnings.push("time_servers is empty, so the playbook does not configure chrony; replicas need clocks within 50 ms of true time".into());
        }
        for site in self.sites.iter().filter(|site| site.gateways.len() == 1) {
            warnings.push(format!("unsafe placement: site {} has 1 gateway, expected 2; its failure or upgrade slows the site's robots", site.name));
        }
        warnings
    }
}

fn normalize_domain(domain: &str) -> String {
    domain.trim().to_lowercase()
}

fn count_values<T: Ord>(values: impl Iterator<Item = T>) -> BTreeMap<T, usize> {
    let mut counts = BTreeMap::new();
    for value in values {
        *counts.entry(value).or_default() += 1;
    }
    counts
}
