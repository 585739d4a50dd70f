//! The errors of a deployment file.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, anyhow, bail, ensure};
use qlease_config::{CELL_COUNT_MAX, CellName};
use qlease_core::bundle::REPLICA_COUNT_MAX;
use qlease_core::directory::SITE_ADDRESS_COUNT_MAX;
use qlease_core::grant::ZONE_COUNT_MAX;
use qlease_registry::limits::{OPERATOR_COUNT_MAX, SITE_COUNT_MAX};
use qlease_registry::validate_name;

use super::{Cluster, Deployment, Host, Site, get_monitoring_port};

impl Deployment {
    pub(super) fn check_values(&self) -> anyhow::Result<()> {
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
        ensure!(
            !self.cells.contains_key(&CellName::default()),
            "cells.{} is the name of the cluster at the top level, expected another name",
            CellName::default()
        );
        let clusters = self.list_clusters();
        let robot_groups = Vec::from_iter(clusters.iter().map(Cluster::get_group_suffix));
        check_names("cell", robot_groups.iter(), CELL_COUNT_MAX)?;
        for cluster in &clusters {
            let add_prefix = |error| anyhow!("{}{error:#}", cluster.format_prefix());
            cluster.check_values().map_err(add_prefix)?;
        }
        check_independence(&clusters)
    }
}

impl Cluster<'_> {
    fn check_values(&self) -> anyhow::Result<()> {
        let replica_count = self.replicas.len();
        ensure!(
            (4..=REPLICA_COUNT_MAX)
                .step_by(3)
                .any(|count| count == replica_count),
            "replicas has {replica_count} entries, expected 7, or another 3f + 1 from 4 to {REPLICA_COUNT_MAX}"
        );
        check_names(
            "site",
            self.sites.iter().map(|site| &site.name),
            SITE_COUNT_MAX,
        )?;
        for site in self.sites {
            check_site(site).with_context(|| format!("site {}", site.name))?;
        }
        if let Some(host) = self.backup_host {
            ensure!(
                self.list_sockets().all(|(_, other, _)| other != host),
                "backup_host {} also has a replica or gateway, expected a host at another site",
                host.0
            );
        }
        self.check_placement()?;
        self.check_hosts()
    }

    fn list_sockets(&self) -> impl Iterator<Item = (&'static str, &Host, u16)> {
        let replicas =
            (self.replicas.iter()).map(|replica| ("replica", replica.host, replica.port));
        let gateways = self.list_gateways();
        replicas.chain(gateways.map(|(_, gateway)| ("gateway", &gateway.host, gateway.port)))
    }

    /// A host has one systemd unit for a gateway. No unit can bind privileged ports.
    fn check_hosts(&self) -> anyhow::Result<()> {
        let (mut gateway_hosts, mut sockets) = (BTreeSet::new(), BTreeSet::new());
        for (service, Host(host), port) in self.list_sockets() {
            ensure!(
                service != "gateway" || gateway_hosts.insert(host),
                "host {host} has more than one gateway"
            );
            ensure!(
                (1024..u16::MAX).contains(&port),
                "port of {service} {host} is {port}, expected 1024 to 65534"
            );
            if let Some(listen_ip) = self.deployment.listen_ip {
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
}

/// A shared host would fail in two cells at once, and `--site` must select one cell.
fn check_independence(clusters: &[Cluster]) -> anyhow::Result<()> {
    let mut owners = BTreeMap::new();
    for cluster in clusters {
        let name = cluster.get_cell_name();
        let hosts = (cluster.list_sockets()).map(|(_, host, _)| ("host", host.0.clone()));
        let sites = (cluster.sites.iter()).map(|site| ("site", site.name.to_lowercase()));
        for key in hosts.chain(sites) {
            if let Some(other) = owners.insert(key.clone(), name.clone())
                && other != name
            {
                let (kind, value) = key;
                bail!("{kind} {value} is in the cells {other} and {name}, expected one cell");
            }
        }
    }
    Ok(())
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
