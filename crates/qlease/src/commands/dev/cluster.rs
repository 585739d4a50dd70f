//! One cluster of `qlease dev`, and the set-up of its sites and robots.

use std::env;
use std::path::Path;

use anyhow::Context;
use qlease_client::{Client, ClientOptions};
use qlease_cluster::{ClusterSpec, LocalCluster};
use qlease_registry::GatewayKeyChange;
use qlease_sim::{Scenario, World, enrol_fleet};
use tokio::time::{sleep, timeout};

use super::{POLL_INTERVAL, START_TIMEOUT, map};
use crate::terminal::print_note;

/// The only cluster, or a cell.
pub struct DevCluster {
    pub servers: LocalCluster,
    pub world: World,
}

impl DevCluster {
    /// Opens or creates the cluster of `scenario` in `directory`. Starts no process.
    pub fn open(
        scenario: Scenario,
        directory: &Path,
        operator_directory: &Path,
    ) -> anyhow::Result<Self> {
        let site_names = scenario.sites.iter().map(|site| site.name.clone());
        let spec = ClusterSpec {
            operator_directory: Some(operator_directory.into()),
            ..ClusterSpec::new(env::current_exe()?, site_names.collect())
        };
        Ok(Self {
            world: World::new(scenario)?,
            servers: LocalCluster::open(directory, spec)?,
        })
    }

    /// Starts the servers, and returns once they serve the enrolled fleet.
    pub async fn start_servers(&self, has_maps: bool) -> anyhow::Result<()> {
        self.servers.start_all()?;
        let preparation = prepare_cluster(&self.servers, &self.world, has_maps);
        timeout(START_TIMEOUT, preparation).await.with_context(|| {
            let directory = self.servers.get_layout().get_directory().display();
            format!("cluster is not ready after {START_TIMEOUT:?}; see the logs in {directory}")
        })?
    }

    /// Describes each server that has ended since the last call.
    pub fn take_exit_messages(&self) -> impl Iterator<Item = String> {
        let exits = self.servers.take_exited_nodes().into_iter();
        exits.map(|(node, status)| {
            let log_file = self.servers.get_layout().get_log_file(node);
            format!("{node} ended with {status}; see {}", log_file.display())
        })
    }
}

/// Enrols the fleet and waits until every gateway serves the resulting site versions.
async fn prepare_cluster(
    cluster: &LocalCluster,
    world: &World,
    has_maps: bool,
) -> anyhow::Result<()> {
    let config = &cluster.get_operator_config();
    let client = Client::connect(ClientOptions::from_config(config)?)?.with_timeout(START_TIMEOUT);
    register_gateway_keys(&client, cluster).await?;
    enrol_fleet(&client, world).await?;
    for site in world.get_scenario().sites.iter().filter(|_| has_maps) {
        // The user may have raised the approval threshold since an earlier start.
        if let Err(error) = map::publish_floor(&client, &site.name, site.robot_count).await {
            print_note(format_args!(
                "the map of {} is not updated: {error:#}",
                site.name
            ));
        }
    }
    let commands = client.plan_gateway_publication(None).await?.commands;
    client.submit_commands(commands, "local gateways").await?;
    for site in client.list_sites().await? {
        let addresses = config
            .gateways
            .get(&site.name)
            .map_or(&[][..], Vec::as_slice);
        loop {
            let status = client
                .fetch_site_status(addresses, None, START_TIMEOUT)
                .await;
            if status
                .gateways
                .iter()
                .all(|gateway| gateway.site_version >= Some(site.version))
            {
                break;
            }
            sleep(POLL_INTERVAL).await;
        }
    }
    Ok(())
}

/// Registers the gateways of a site that an earlier start with a smaller fleet lacked.
async fn register_gateway_keys(client: &Client, cluster: &LocalCluster) -> anyhow::Result<()> {
    let access = client.get_feed_access().await?;
    let mut keys = cluster.get_gateway_keys().to_vec();
    keys.retain(|key| {
        access
            .keys
            .iter()
            .all(|view| view.fingerprint != key.fingerprint)
    });
    if access.is_key_required && !keys.is_empty() {
        let command = qlease_registry::Command::ChangeGatewayKeys(GatewayKeyChange::Add(keys));
        let record = client.submit_command(command, "new gateways").await?.record;
        anyhow::ensure!(
            record.outcomes[0].is_applied(),
            "a gateway's key is withdrawn; delete the gateway-* directories in {} to generate new keys",
            cluster.get_layout().get_directory().display()
        );
    }
    Ok(())
}
