//! Checks of each cell of an operator, and of what must not be in two of them.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use qlease_client::{Client, ClientOptions, Fleet, add_cell_prefix};
use qlease_config::{CellName, FleetConfig};

use super::cluster::check_cluster;
use super::{Diagnosis, Severity, create_outcome};

pub(super) async fn check_cells(
    config: &FleetConfig,
    chosen: &[CellName],
    timeout: Duration,
    diagnosis: &mut Diagnosis,
) -> anyhow::Result<()> {
    let fleet = Fleet::connect(config, chosen, |cell| {
        Ok(ClientOptions {
            timeout,
            ..ClientOptions::from_config(cell)?
        })
    })?;
    let cell_configs = BTreeMap::from_iter(config.list_cells());
    let checks = fleet.get_cells().iter().map(async |cell| {
        let (mut checks, name) = (Diagnosis::default(), cell.get_cell_name());
        let config = &cell_configs[&name.cloned().unwrap_or_default()];
        check_cluster(&cell.with_timeout(timeout), config, timeout, &mut checks).await;
        (name.map(|name| format!("cell {name}: ")), checks)
    });
    for (prefix, checks) in join_all(checks).await {
        diagnosis.add_checks(&prefix.unwrap_or_default(), checks);
    }
    // This follows the others, because its large reads would distort their round trips.
    if fleet.get_only_cell().is_err() {
        check_duplicates(&fleet, diagnosis).await;
        check_registrations(&fleet, diagnosis).await;
    }
    Ok(())
}

/// A cell that does not answer has failed an earlier check.
async fn check_registrations(fleet: &Fleet, diagnosis: &mut Diagnosis) {
    for registration in fleet.plan_registrations().await.0 {
        let details = "another cell's gateways or epoch are not registered, so a robot that moves while it is switched off may not find them";
        diagnosis.add_check(
            add_cell_prefix(registration.cell.get_cell_name(), "registered cells"),
            Err(details.into()),
            Severity::Warning,
            "Run `qlease cell register`.",
        );
    }
}

async fn check_duplicates(fleet: &Fleet, diagnosis: &mut Diagnosis) {
    let ((duplicates, failures), sites) =
        tokio::join!(fleet.find_duplicates(), fleet.ask_cells(Client::list_sites));
    for duplicate in &duplicates {
        let remedy = "Revoke or retire the wrong one with --cell.";
        diagnosis.add_check(
            "duplicates",
            Err(duplicate.to_string()),
            Severity::Failure,
            remedy,
        );
    }
    if duplicates.is_empty() || !failures.is_empty() {
        let names = Vec::from_iter(
            failures
                .iter()
                .filter_map(|failure| Some(failure.cell.as_ref()?.as_str())),
        );
        let details = match names.is_empty() {
            true => "no active robot has the ID or the key of a robot in another cell".into(),
            false => format!("these cells were not compared: {}", names.join(", ")),
        };
        let outcome = create_outcome(failures.is_empty(), details);
        diagnosis.add_check(
            "duplicates",
            outcome,
            Severity::Failure,
            "Repeat this once they answer.",
        );
    }
    let mut site_cells = BTreeMap::<_, Vec<_>>::new();
    for (cell, sites) in &sites.values {
        for site in sites {
            (site_cells.entry(&site.name).or_default())
                .extend(cell.get_cell_name().map(CellName::as_str));
        }
    }
    for (site, cells) in site_cells.iter().filter(|(_, cells)| cells.len() > 1) {
        let details = format!("site {site} is in the cells {}", cells.join(", "));
        diagnosis.add_check(
            "duplicates",
            Err(details),
            Severity::Warning,
            "Retire one, because --site takes a silent cell not to have it.",
        );
    }
}
