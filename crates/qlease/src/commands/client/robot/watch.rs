//! `qlease robot watch`, which gives the VDA 5050 bridge the list of robots to pause.
//!
//! It prints a line with the JSON of [`UntrustedRobots`] whenever that changes, and otherwise an empty
//! line every second. It exits if its standard output is closed or its configuration changes.

use std::io::{self, Write};
use std::time::Duration;

use anyhow::Context;
use qlease_client::{Client, Fleet, UntrustedRobots};
use tokio::sync::watch;

use crate::commands::client::session::SessionArguments;

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);

pub async fn watch_robots(
    fleet: &Fleet,
    site: &str,
    label_keys: &[String],
    arguments: &SessionArguments,
) -> anyhow::Result<()> {
    // The configuration answers without a connection to any other cell.
    let mut cells = fleet.get_cells().to_vec();
    cells.retain(|cell| cell.get_configured_gateways().contains_key(site));
    let client = &match &cells[..] {
        [cell] => cell.clone(),
        _ => fleet.find_site_cell(site).await?,
    };
    let (sender, lists) = watch::channel(UntrustedRobots::default());
    let follow_site = async {
        client.require_latest_rules().await?;
        let site_id = client.get_full_site_directory().await?.find_site(site)?.id;
        match client
            .follow_untrusted_robots(site_id, label_keys, &sender)
            .await {}
    };
    tokio::select! {
        result = follow_site => result,
        result = print_lists(client, lists, arguments) => result,
    }
}

async fn print_lists(
    client: &Client,
    mut lists: watch::Receiver<UntrustedRobots>,
    arguments: &SessionArguments,
) -> anyhow::Result<()> {
    let load_config = || {
        let config = arguments.load_selected_cells()?;
        let name = client.get_cell_name().cloned().unwrap_or_default();
        let cell = config.list_cells().find(|(other, _)| **other == name);
        anyhow::Ok(
            cell.context("the configuration no longer has the site's cell")?
                .1,
        )
    };
    let (config, mut printed) = (load_config()?, UntrustedRobots::default());
    loop {
        let change =
            tokio::time::timeout(HEARTBEAT_INTERVAL, lists.wait_for(|list| *list != printed));
        let mut line = String::new();
        if let Ok(list) = change.await {
            printed = list?.clone();
            line = serde_json::to_string(&printed)?;
        }
        writeln!(io::stdout(), "{line}")?;
        // The former cluster can still answer after a recovery.
        anyhow::ensure!(
            config.read_trust_bundle()?.cluster == client.get_trust_bundle().cluster
                && load_config()? == config,
            "the configuration or its cluster ID has changed"
        );
    }
}
