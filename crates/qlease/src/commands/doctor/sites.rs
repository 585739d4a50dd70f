//! Checks of the gateways that an operator's configuration lists for each site, and of the published ones.

use std::collections::BTreeMap;
use std::iter::repeat;
use std::time::Duration;

use futures::future::join_all;
use qlease_client::{Client, GatewayStatus};
use qlease_config::{HostAddress, OperatorConfig};
use qlease_core::SiteVersion;
use qlease_robot::ConservativeReason;
use qlease_robot::udp::FetchError;

use super::gateway::{check_gateway_address, create_probe_robot_id};
use super::{Diagnosis, Outcome, Severity};

/// What the gateways answered, and the version of each site afterwards if it could be read.
struct Observation<'a> {
    gateways: Vec<(&'a str, GatewayStatus)>,
    versions: Option<BTreeMap<String, SiteVersion>>,
}

pub(super) async fn check_sites(
    client: &Client,
    config: &OperatorConfig,
    has_quorum: bool,
    timeout: Duration,
    diagnosis: &mut Diagnosis,
) {
    let (first, foreign_gateways) = tokio::join!(
        observe_sites(client, config, has_quorum, timeout),
        list_foreign_gateways(client, config)
    );
    // After a recent change, a gateway may serve the previous version until that certificate expires.
    let mut second = None;
    if first.has_version_difference() {
        let lease_duration_ms = client.get_trust_bundle().timing.lease_duration_ms;
        tokio::time::sleep(timeout.min(Duration::from_millis(lease_duration_ms.into()))).await;
        second = Some(observe_sites(client, config, has_quorum, timeout).await);
    }
    let last = second.as_ref().unwrap_or(&first);
    let check_service = |site: &str, gateway: &GatewayStatus| {
        let outcome = check_version(site, gateway, &first, last)?;
        if foreign_gateways.contains(&(site, &gateway.address)) {
            return Err("the gateway serves another site".into());
        }
        Ok(outcome)
    };
    for gateways in last.gateways.chunk_by(|left, right| left.0 == right.0) {
        let is_served = gateways
            .iter()
            .any(|(site, gateway)| check_service(site, gateway).is_ok());
        for (site, gateway) in gateways {
            let is_cut_off = has_quorum
                && gateway.error.is_none()
                && gateway.site_version.is_none()
                && last.get_version(site).is_some();
            let outcome = gateway
                .error
                .clone()
                .map_or_else(|| check_service(site, gateway), Err);
            diagnosis.add_check(
                format!("gateway {}", gateway.address),
                outcome.map_err(|problem| format!("site {site}: {problem}")),
                Severity::from_tolerance(is_served),
                if is_cut_off { "The replicas have a quorum, so the gateway may have lost its uplink. Run `qlease doctor` on its host." } else { "Check [gateways], and run `qlease doctor` on the gateway's host." },
            );
        }
    }
}

/// Requests a lease at each published address that [`check_sites`] does not cover. No answer is
/// only a warning, because the operator's host need not reach the robots' network.
pub(super) async fn check_published_gateways(
    client: &Client,
    config: &OperatorConfig,
    diagnosis: &mut Diagnosis,
) {
    let (sites, directory) =
        match tokio::try_join!(client.list_sites(), client.get_gateway_directory()) {
            Ok(results) => results,
            Err(error) => {
                return diagnosis.add_check(
                    "published gateways",
                    Err(error.to_string()),
                    Severity::Warning,
                    "Run `qlease status`.",
                );
            }
        };
    for site in &sites {
        if client.list_site_gateways(&site.name, &directory).is_empty() {
            diagnosis.add_check(
                format!("site {}", site.name),
                Err("no gateway is configured or published, so it is unknown whether the site gets leases".into()),
                Severity::Warning,
                "Run `qlease site set-gateways`, or add the site to [gateways].",
            );
        }
    }
    let bundle = &client.get_trust_bundle();
    let gateways = sites.iter().flat_map(|site| {
        let configured = config.gateways.get(&site.name);
        HostAddress::list_published(&directory, &site.name)
            .into_iter()
            .filter(move |address| !configured.is_some_and(|list| list.contains(address)))
            .map(|address| (&site.name, address))
    });
    let checks = gateways.map(|(site, address)| async move {
        let outcome = check_gateway_address(site, &address, bundle)
            .await
            .map(|()| format!("serves site {site}"))
            .map_err(|error| format!("site {site}: {error:#}"));
        (address, outcome)
    });
    for (address, outcome) in join_all(checks).await {
        diagnosis.add_check(
            format!("published gateway {address}"),
            outcome,
            Severity::Warning,
            "Robots use this address. If they cannot reach it either, run `qlease site set-gateways`.",
        );
    }
}

/// Returns the configured gateways that refuse a lease request as one for another site. A status
/// response names no site. No answer proves nothing, because the operator's host need not reach UDP ports.
async fn list_foreign_gateways<'a>(
    client: &Client,
    config: &'a OperatorConfig,
) -> Vec<(&'a str, &'a HostAddress)> {
    let bundle = &client.get_trust_bundle();
    let gateways = config
        .gateways
        .iter()
        .flat_map(|(site, addresses)| repeat(site.as_str()).zip(addresses));
    let checks = gateways.map(|(site, address)| async move {
        let error = check_gateway_address(site, address, bundle).await.err()?;
        matches!(
            error.downcast_ref(),
            Some(FetchError::Unavailable(ConservativeReason::UnknownSite))
        )
        .then_some((site, address))
    });
    join_all(checks).await.into_iter().flatten().collect()
}

async fn observe_sites<'a>(
    client: &Client,
    config: &'a OperatorConfig,
    has_quorum: bool,
    timeout: Duration,
) -> Observation<'a> {
    // The reports of a whole site might not cross a slow link within `timeout`.
    let robot_id = &create_probe_robot_id();
    let queries = config.gateways.iter().map(|(site, addresses)| async move {
        let status = client
            .fetch_site_status(addresses, Some(robot_id), timeout)
            .await;
        status
            .gateways
            .into_iter()
            .map(|gateway| (site.as_str(), gateway))
    });
    let gateways = join_all(queries).await.into_iter().flatten().collect();
    let sites = if has_quorum {
        client.list_sites().await.ok()
    } else {
        None
    };
    let versions = sites.map(|sites| {
        sites
            .into_iter()
            .map(|site| (site.name, site.version))
            .collect()
    });
    Observation { gateways, versions }
}

impl Observation<'_> {
    fn get_version(&self, site: &str) -> Option<SiteVersion> {
        self.versions.as_ref()?.get(site).copied()
    }

    fn has_version_difference(&self) -> bool {
        self.gateways
            .iter()
            .filter_map(|(site, gateway)| gateway.site_version.zip(self.get_version(site)))
            .any(|(served, current)| served != current)
    }
}

fn check_version(
    site: &str,
    gateway: &GatewayStatus,
    first: &Observation,
    last: &Observation,
) -> Outcome {
    if last.versions.is_some() && last.get_version(site).is_none() {
        return Err("the cluster has no such site".into());
    }
    let version = gateway.site_version.ok_or("no fresh certificate")?;
    match first.get_version(site).zip(last.get_version(site)) {
        Some((oldest, newest)) if !(oldest..=newest).contains(&version) => Err(format!(
            "version is {version}, expected {newest}, so the gateway lags or serves another site"
        )),
        _ => Ok(format!("serves site version {version}")),
    }
}
