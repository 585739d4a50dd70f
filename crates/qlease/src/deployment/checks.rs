//! The errors and the placement warnings of a deployment file.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, ensure};
use qlease_core::bundle::REPLICA_COUNT_MAX;
use qlease_core::directory::SITE_ADDRESS_COUNT_MAX;
use qlease_core::grant::ZONE_COUNT_MAX;
use qlease_registry::limits::{OPERATOR_COUNT_MAX, SITE_COUNT_MAX};
use qlease_registry::validate_name;

use super::{Deployment, Site, get_monitoring_port};
use crate::commands::doctor::operators::format_lockout_warning;

impl Deployment {
    pub(super) fn check_values(&self) -> anyhow::Result<()> {
        let replica_count = self.replicas.len();
        ensure!(
            (4..=REPLICA_COUNT_MAX)
                .step_by(3)
                .any(|count| count == replica_count),
            "replicas has {replica_count} entries, expected 7, or another 3f + 1 from 4 to {REPLICA_COUNT_MAX}"
        );
        check_names(
            "administrator",
            self.administrators.keys(),
            OPERATOR_COUNT_MAX,
        )?;
        ensure!(
            (1..=self.administrators.len()).contains(&self.approval_threshold.into()),
            "approval_threshold is {}, expected 1 to the number of administrators, which is {}",
            self.approval_threshold,
            self.administrators.len()
        );
        check_names(
            "site",
            self.sites.iter().map(|site| &site.name),
            SITE_COUNT_MAX,
        )?;
        for site in &self.sites {
            check_site(site).with_context(|| format!("site {}", site.name))?;
        }
        self.check_hosts()
    }

    /// A host has one systemd unit of each kind, and those cannot bind privileged ports.
    fn check_hosts(&self) -> anyhow::Result<()> {
        let replicas = self
            .replicas
            .iter()
            .map(|replica| ("replica", &replica.host.0, replica.port));
        let gateways = self.sites.iter().flat_map(|site| &site.gateways);
        let gateways = gateways.map(|gateway| ("gateway", &gateway.host.0, gateway.port));
        let (mut services, mut sockets) = (BTreeSet::new(), BTreeSet::new());
        for (service, host, port) in replicas.chain(gateways) {
            ensure!(
                services.insert((host, service)),
                "host {host} has more than one {service}"
            );
            ensure!(
                (1024..u16::MAX).contains(&port),
                "port of {service} {host} is {port}, expected 1024 to 65534"
            );
            if let Some(listen_ip) = self.listen_ip {
                ensure!(
                    listen_ip.is_unspecified() && (listen_ip.is_ipv6() || !host.contains(':')),
                    "listen_ip {listen_ip} does not cover host {host}, expected 0.0.0.0 for IPv4 or :: for both versions"
                );
            }
            for port in [port, get_monitoring_port(port)] {
                ensure!(
                    sockets.insert((host, port)),
                    "host {host} uses port {port} twice; each server also uses port + 1 for monitoring"
                );
            }
        }
        Ok(())
    }

    pub(super) fn get_fault_count_max(&self) -> usize {
        self.replicas.len() / 3
    }

    pub fn list_warnings(&self) -> Vec<String> {
        let mut replica_counts = BTreeMap::<_, usize>::new();
        for replica in &self.replicas {
            *replica_counts
                .entry(replica.failure_domain.trim().to_lowercase())
                .or_default() += 1;
        }
        let mut warnings = Vec::from_iter(format_lockout_warning(
            self.administrators.len(),
            self.approval_threshold.into(),
        ));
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
        if self.time_servers.is_empty() {
            warnings.push("time_servers is empty, so the playbook does not configure chrony; replicas need clocks within 50 ms of true time".into());
        }
        for site in self.sites.iter().filter(|site| site.gateways.len() == 1) {
            warnings.push(format!("unsafe placement: site {} has 1 gateway, expected 2; its failure or upgrade slows the site's robots", site.name));
        }
        warnings
    }
}

fn check_site(site: &Site) -> anyhow::Result<()> {
    ensure!(
        (1..=SITE_ADDRESS_COUNT_MAX).contains(&site.gateways.len()),
        "gateways has {} entries, expected 1 to {SITE_ADDRESS_COUNT_MAX}",
        site.gateways.len()
    );
    check_names("zone", site.zones.iter(), ZONE_COUNT_MAX)
}

/// Names that differ only in letter case count as equal, because one is probably misspelt.
fn check_names<'a>(
    kind: &str,
    names: impl ExactSizeIterator<Item = &'a String>,
    count_max: usize,
) -> anyhow::Result<()> {
    ensure!(
        names.len() <= count_max,
        "{kind} count is {}, expected at most {count_max}",
        names.len()
    );
    let mut seen_names = BTreeSet::new();
    for name in names {
        validate_name(name).with_context(|| format!("{kind} {name:?}"))?;
        ensure!(
            seen_names.insert(name.to_lowercase()),
            "{kind} {name:?} is listed twice"
        );
    }
    Ok(())
}
