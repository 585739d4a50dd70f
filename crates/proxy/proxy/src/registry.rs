//! Follows the site's robots, gateways and trust bundle at the replicas.
//!
//! A gateway is untrusted, and its "no grant" must not be able to pause a fleet. So only a quorum's
//! answers change the list, and an outage changes nothing.

use std::convert::Infallible;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::future::join_all;
use qlease_agent::GatewayResolver;
use qlease_client::{Client, ClientError, ClientOptions, Fleet, InputError, UntrustedRobots};
use qlease_config::bundle::{select_newest_bundle, write_newest_bundle};
use qlease_config::{ConfigFile, FleetConfig, HostAddress, JoinTokenFile};
use qlease_core::directory::GatewayDirectory;
use qlease_core::{ClusterId, TrustBundle};
use qlease_robot::GATEWAY_COUNT_MAX;
use qlease_vehicle::LABEL_KEYS;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::arguments::Arguments;
use crate::site::SharedSite;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const CONFIG_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Agents keep using replaced gateways for a minute.
const DIRECTORY_INTERVAL: Duration = Duration::from_secs(10);
const LOOKUP_INTERVAL: Duration = Duration::from_secs(2);
const MOVE_CHECK_INTERVAL: Duration = Duration::from_secs(2);
const EPOCH_FILE_NAME: &str = "newest-epoch.toml";

/// Keeps `lists` and `site` current. Returns only if the stored epoch is unreadable.
pub async fn follow_registry(
    arguments: &Arguments,
    site: &SharedSite,
    token: Option<&JoinTokenFile>,
    lists: &watch::Sender<UntrustedRobots>,
) -> anyhow::Error {
    let report_error = |error: anyhow::Error| {
        tracing::warn!("cannot read revocations: {error:#}");
        mark_stale(lists);
    };
    loop {
        let (client, config) = match connect_to_cell(arguments).await {
            Ok(result) => result,
            Err(error) => {
                report_error(error);
                sleep(RETRY_INTERVAL).await;
                continue;
            }
        };
        let epoch_file =
            (arguments.state_directory.as_ref()).map(|path| path.join(EPOCH_FILE_NAME));
        if let Some(path) = &epoch_file {
            match select_newest_bundle(path, TrustBundle::clone(&client.get_trust_bundle())) {
                Ok(bundle) => set_cluster(site, bundle.into()),
                Err(error) => return error.into(),
            }
        }
        let follow_robots = async {
            client.require_latest_rules().await?;
            let directory = client.get_full_site_directory().await?;
            let (site_id, label_keys) = (
                directory.find_site(&arguments.site)?.id,
                LABEL_KEYS.map(String::from),
            );
            let hints = &site.revocation_hints;
            anyhow::Ok(
                client
                    .follow_untrusted_robots(site_id, &label_keys, hints, lists)
                    .await,
            )
        };
        let follow_site = async {
            let Some(path) = &epoch_file else {
                return std::future::pending().await;
            };
            tokio::select! {
                never = follow_gateways(&client, &arguments.site, site, token) => never,
                never = store_epochs(site, path) => never,
            }
        };
        let Err(error) = tokio::select! {
            result = follow_robots => result,
            never = follow_site => match never {},
            error = wait_for_site_move(arguments, &client, lists) => Err(error),
            error = wait_for_config_change(&arguments.config_file, &client, &config) => Err(error),
        };
        report_error(error);
        sleep(RETRY_INTERVAL).await;
    }
}

async fn connect_to_cell(arguments: &Arguments) -> anyhow::Result<(Client, FleetConfig)> {
    let path = arguments.config_file.clone();
    let config = spawn_blocking(move || FleetConfig::load(&path)).await??;
    let fleet = Fleet::connect(
        &config,
        &arguments.cells,
        ClientOptions::from_config_for_removals,
    )?;
    // The configuration answers without a connection to any other cell.
    let mut cells = fleet.get_cells().to_vec();
    cells.retain(|cell| cell.get_configured_gateways().contains_key(&arguments.site));
    let client = match &cells[..] {
        [cell] if fleet.get_only_cell().is_ok() || has_open_site(cell, &arguments.site).await? => {
            cell.clone()
        }
        _ => match (fleet.find_site_cell(&arguments.site).await, &cells[..]) {
            // The vehicles of a retired site stay paused.
            (Err(ClientError::Input(InputError::UnknownSite(_))), [cell]) => cell.clone(),
            (result, _) => result?,
        },
    };
    Ok((client, config))
}

/// Returns whether the list was not stale yet.
fn mark_stale(lists: &watch::Sender<UntrustedRobots>) -> bool {
    lists.send_if_modified(|list| !std::mem::replace(&mut list.is_stale, true))
}

async fn has_open_site(client: &Client, name: &str) -> Result<bool, ClientError> {
    Ok(client.get_site_directory().await?.find_site(name).is_ok())
}

/// Returns once another cell has the site. Its former cell still answers, but gets no revocations.
async fn wait_for_site_move(
    arguments: &Arguments,
    client: &Client,
    sender: &watch::Sender<UntrustedRobots>,
) -> anyhow::Error {
    let mut lists = sender.subscribe();
    let has_no_member = |list: &UntrustedRobots| {
        list.is_complete
            && list.robots.iter().all(|robot| robot.has_left)
            && list.active_robots.iter().all(|robot| robot.has_left)
    };
    loop {
        // A move ends with a decision that retires the empty site.
        lists.changed().await.ok();
        while has_no_member(&lists.borrow_and_update()) {
            match has_open_site(client, &arguments.site).await {
                Ok(true) => break,
                Ok(false) => match connect_to_cell(arguments).await {
                    Ok((cell, _)) if cell.get_cluster_id() != client.get_cluster_id() => {
                        return anyhow::anyhow!(
                            "site {} has moved to another cell",
                            arguments.site
                        );
                    }
                    _ if mark_stale(sender) => tracing::error!(
                        "site {} is retired in this cell; if it has moved, no revocation pauses a vehicle until --config has its new cell",
                        arguments.site
                    ),
                    _ => {}
                },
                Err(_) => {}
            }
            sleep(MOVE_CHECK_INTERVAL).await;
        }
        sleep(MOVE_CHECK_INTERVAL).await;
    }
}

/// The former cluster can still answer after a recovery.
async fn wait_for_config_change(
    path: &Path,
    client: &Client,
    config: &FleetConfig,
) -> anyhow::Error {
    let name = client.get_cell_name().cloned().unwrap_or_default();
    let find_cell = move |config: &FleetConfig| {
        let cell = config.list_cells().find(|(other, _)| **other == name);
        cell.map(|(_, cell)| cell)
            .context("the configuration no longer has the site's cell")
    };
    let expected = (find_cell(config).ok(), client.get_cluster_id());
    loop {
        sleep(CONFIG_CHECK_INTERVAL).await;
        let (path, find_cell) = (path.to_owned(), find_cell.clone());
        let read_files = move || -> anyhow::Result<(_, ClusterId)> {
            let cell = find_cell(&FleetConfig::load(&path)?)?;
            let cluster = cell.read_trust_bundle()?.cluster;
            Ok((Some(cell), cluster))
        };
        match spawn_blocking(read_files)
            .await
            .expect("reading a file does not panic")
        {
            Ok(current) if current == expected => {}
            Ok(_) => return anyhow::anyhow!("the configuration or its cluster ID has changed"),
            Err(error) => return error,
        }
    }
}

fn set_cluster(site: &SharedSite, bundle: Arc<TrustBundle>) {
    let cluster = site.bundle.borrow().as_ref().map(|held| held.cluster);
    if cluster == Some(bundle.cluster) {
        site.advance_epoch(&bundle);
    } else {
        site.bundle.send_replace(Some(bundle));
    }
}

/// Stores each new epoch, so that no restart returns to replaced replicas (R11).
async fn store_epochs(site: &SharedSite, path: &Path) -> Infallible {
    let mut bundles = site.bundle.subscribe();
    loop {
        let (bundle, path) = (bundles.borrow_and_update().clone(), path.to_owned());
        let write_bundle = move || {
            bundle
                .map(|bundle| write_newest_bundle(&path, &bundle))
                .transpose()
        };
        match spawn_blocking(write_bundle)
            .await
            .expect("writing a file does not panic")
        {
            Ok(_) => drop(bundles.changed().await),
            Err(error) => {
                tracing::warn!("cannot store the newest epoch: {error}");
                sleep(DIRECTORY_INTERVAL).await;
            }
        }
    }
}

async fn follow_gateways(
    client: &Client,
    name: &str,
    site: &SharedSite,
    token: Option<&JoinTokenFile>,
) -> Infallible {
    let (sender, mut directories) = watch::channel(GatewayDirectory::default());
    let read_directories = async {
        loop {
            if let Ok(directory) = client.get_gateway_directory().await {
                sender.send_replace(directory);
            }
            site.advance_epoch(&client.get_trust_bundle());
            sleep(DIRECTORY_INTERVAL).await;
        }
    };
    let resolve_names = async {
        directories.changed().await.ok();
        loop {
            let directory = directories.borrow_and_update().clone();
            // Peers meet only at a common gateway, and agents use the published addresses.
            let lists = [
                HostAddress::list_published(&directory, name),
                client.list_site_gateways(name, &directory),
                token
                    .map(|token| token.gateways.clone())
                    .unwrap_or_default(),
            ];
            let hosts = lists
                .into_iter()
                .find(|hosts| !hosts.is_empty())
                .unwrap_or_default();
            let mut addresses = join_all(hosts.iter().map(resolve_gateway)).await.concat();
            addresses.sort();
            addresses.dedup();
            addresses.truncate(GATEWAY_COUNT_MAX);
            if addresses.is_empty() {
                tracing::warn!(
                    "site {name} has no gateway with an address; run `qlease site publish-gateways`"
                );
            } else if *site.gateways.borrow() != addresses {
                tracing::info!(?addresses, "using gateways");
                site.gateways.send_replace(addresses);
            }
            timeout(LOOKUP_INTERVAL, directories.changed()).await.ok();
        }
    };
    tokio::select! {
        never = read_directories => never,
        never = resolve_names => never,
    }
}

/// Uses one IP version of a name, because a gateway would otherwise count twice (R12).
async fn resolve_gateway(host: &HostAddress) -> Vec<SocketAddr> {
    for local_address in [
        (Ipv4Addr::UNSPECIFIED, 0).into(),
        (Ipv6Addr::UNSPECIFIED, 0).into(),
    ] {
        let resolver = GatewayResolver::new(std::slice::from_ref(host), local_address);
        if let Ok(Ok(addresses)) = timeout(LOOKUP_INTERVAL, resolver.resolve_addresses()).await {
            return addresses;
        }
    }
    Vec::new()
}
