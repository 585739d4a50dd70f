//! `qlease site` and `qlease zone`.

use std::collections::BTreeMap;

use futures::future::join_all;
use qlease_client::Client;
use qlease_config::HostAddress;
use qlease_core::directory::GatewayDirectory;
use qlease_registry::{Command, SiteDefinition, SiteSummary};
use serde_json::json;

use super::deployment::{ApplyArguments, apply_deployment};
use super::fleet_session::FleetSession;
use super::report::check_results;
use super::session::{DecisionArguments, OperatorSession};
use super::site_settings;
use crate::commands::doctor::gateway::check_gateway_address;
use crate::exit_code::{CommandError, join_errors, name_cell};
use crate::terminal::{format_table, print_note};

#[derive(clap::Subcommand)]
pub enum SiteCommand {
    /// List the sites with their robot counts
    List,
    /// Create a site
    #[command(visible_alias = "add")]
    Create {
        /// The name by which gateways and robots are configured; it cannot be changed
        name: String,
        /// Zones to create with it, separated by commas
        #[arg(
            long = "zone",
            visible_alias = "zones",
            value_name = "NAME",
            value_delimiter = ','
        )]
        zone_names: Vec<String>,
        #[command(flatten)]
        decision: DecisionArguments,
    },
    /// Close a site without robots, withdraw its gateway keys and revoke its join tokens
    Retire {
        /// The site
        name: String,
        #[command(flatten)]
        decision: DecisionArguments,
    },
    /// Move a site and its robots to another cell
    Move(super::site_move::MoveArguments),
    /// Add the sites, zones and gateway keys of a deployment file that the cluster lacks
    Apply(ApplyArguments),
    #[command(flatten)]
    Settings(site_settings::SettingsCommand),
    /// List the gateway addresses that robots follow
    Gateways,
    /// Publish the addresses at which robots reach a site's gateways
    SetGateways {
        /// The site [default: each site, with its gateways in the operator's configuration]
        #[arg(requires = "gateways")]
        name: Option<String>,
        /// All gateways of the site
        #[arg(value_name = "HOST:PORT", value_delimiter = ',')]
        gateways: Vec<HostAddress>,
        /// Do not request a lease at each new address first, as when only robots can reach it
        #[arg(long)]
        skip_check: bool,
        #[command(flatten)]
        decision: DecisionArguments,
    },
}

#[derive(clap::Subcommand)]
pub enum ZoneCommand {
    /// List the zones of a site
    List {
        /// The site
        #[arg(long, value_name = "NAME")]
        site: String,
    },
    /// Create zones in a site
    #[command(visible_alias = "add")]
    Create {
        /// The names of the new zones
        #[arg(value_name = "NAME", required = true, value_delimiter = ',')]
        zone_names: Vec<String>,
        /// The site
        #[arg(long, value_name = "NAME")]
        site: String,
        #[command(flatten)]
        decision: DecisionArguments,
    },
    /// Give a zone another name; robots' planners can keep using the former one
    Rename {
        /// The zone
        name: String,
        /// A name that no other zone of the site has or had
        new_name: String,
        /// The site
        #[arg(long, value_name = "NAME")]
        site: String,
        #[command(flatten)]
        decision: DecisionArguments,
    },
    /// Remove zones that no robot, join token or map has; `zone create` opens them again
    #[command(visible_alias = "delete")]
    Retire {
        /// The names of the zones
        #[arg(value_name = "NAME", required = true, value_delimiter = ',')]
        zone_names: Vec<String>,
        /// The site
        #[arg(long, value_name = "NAME")]
        site: String,
        #[command(flatten)]
        decision: DecisionArguments,
    },
}

async fn list_sites_with_open_zones(
    client: &Client,
) -> Result<Vec<SiteSummary>, qlease_client::ClientError> {
    let (sites, retired_zones) = tokio::try_join!(client.list_sites(), client.get_retired_zones())?;
    Ok(sites
        .iter()
        .map(|site| retired_zones.omit_zones(site))
        .collect())
}

pub async fn run_site_command(command: SiteCommand, session: &FleetSession) -> anyhow::Result<()> {
    match command {
        SiteCommand::List => {
            let format_site = |site: &SiteSummary| {
                [
                    site.name.clone(),
                    site.zone_names.len().to_string(),
                    site.active_count.to_string(),
                    site.revoked_count.to_string(),
                    site.version.to_string(),
                ]
            };
            let header = ["SITE", "ZONES", "ACTIVE", "REVOKED", "VERSION"];
            session
                .print_items(list_sites_with_open_zones, header, format_site)
                .await
        }
        SiteCommand::Settings(command) => site_settings::run_command(command, session).await,
        SiteCommand::Move(arguments) => super::site_move::move_site(&arguments, session).await,
        SiteCommand::Apply(arguments) => {
            apply_deployment(&arguments, &session.get_only_cell()?).await
        }
        SiteCommand::Retire { name, decision } => {
            let session = session.find_site_cell(&name).await?;
            let site_id = session
                .client
                .get_site_directory()
                .await?
                .find_site(&name)?
                .id;
            decision.confirmation.require_confirmation(|| {
                format!(
                    "Retire site {name}? Its gateway keys and join tokens can never be used again."
                )
            })?;
            let signed = session
                .client
                .sign_decision(Command::RetireSite(site_id), decision.get_reason());
            session.submit_decision(&signed).await
        }
        SiteCommand::Gateways => print_gateways(session).await,
        SiteCommand::SetGateways {
            name,
            gateways,
            skip_check,
            decision,
        } => {
            let (fleet, output) = match &name {
                Some(name) => (
                    session.fleet.find_site_cell(name).await?.into(),
                    session.output,
                ),
                None => (session.fleet.clone(), session.output),
            };
            let session = &FleetSession { fleet, output };
            let publications = session.fleet.get_cells().iter().map(async |client| {
                let site = name.as_deref().map(|name| (name, &gateways));
                let plan = client.plan_gateway_publication(site).await?;
                if !skip_check {
                    check_addresses(&plan.additions, &session.open_cell(client)).await?;
                }
                let results = client.submit_commands(plan.commands, decision.get_reason());
                Ok(check_results(&results.await?)?)
            });
            let results = join_all(publications)
                .await
                .into_iter()
                .zip(session.fleet.get_cells());
            let errors = results
                .filter_map(|(result, cell)| Some(name_cell(result.err()?, cell.get_cell_name())));
            join_errors(errors.collect())?;
            print_note("Running robots learn these addresses within a minute.");
            print_gateways(session).await
        }
        SiteCommand::Create {
            name,
            zone_names,
            decision,
        } => {
            let (fleet, session) = (&session.fleet, session.get_only_cell()?);
            if let Some(cell) = fleet.find_other_cell_of_site(&name).await {
                return Err(
                    CommandError::Rejected(format!("site {name:?} exists in cell {cell}")).into(),
                );
            }
            let command = Command::CreateSite(SiteDefinition { name, zone_names });
            session
                .submit_decision(&session.client.sign_decision(command, decision.get_reason()))
                .await
        }
    }
}

async fn check_addresses(
    addresses: &[(String, HostAddress)],
    session: &OperatorSession,
) -> Result<(), CommandError> {
    let bundle = &session.client.get_trust_bundle();
    let checks = addresses.iter().map(|(site, address)| async move {
        let error = check_gateway_address(site, address, bundle).await.err()?;
        Some(format!("{address} does not serve site {site}: {error}\n"))
    });
    let problems = String::from_iter(join_all(checks).await.into_iter().flatten());
    if problems.is_empty() {
        return Ok(());
    }
    Err(CommandError::Rejected(format!(
        "{problems}Nothing was published. If only robots can reach an address, pass --skip-check."
    )))
}

async fn print_gateways(session: &FleetSession) -> anyhow::Result<()> {
    let (directories, result) =
        (session.fleet.ask_cells(Client::get_gateway_directory).await).into_partial()?;
    let (mut sites, mut rows) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for (cell, directory) in directories {
        let is_own = |(key, _): &(String, _)| GatewayDirectory::parse_peer_key(key).is_none();
        for (site, addresses) in directory.sites.into_iter().filter(is_own) {
            rows.push((
                cell.get_cell_name().cloned(),
                [site.clone(), addresses.join(" ")],
            ));
            sites.entry(site).or_default().extend(addresses);
        }
    }
    (session.output).print_result(&sites, || {
        session.format_table(["SITE", "GATEWAYS"], 0, rows)
    })?;
    Ok(result?)
}

pub async fn run_zone_command(command: ZoneCommand, session: &FleetSession) -> anyhow::Result<()> {
    let (ZoneCommand::List { site }
    | ZoneCommand::Create { site, .. }
    | ZoneCommand::Rename { site, .. }
    | ZoneCommand::Retire { site, .. }) = &command;
    let session = session.find_site_cell(site).await?;
    let sites = session.client.get_site_directory().await?;
    match command {
        ZoneCommand::List { site } => {
            let retired_zones = session.client.get_retired_zones().await?;
            let zones = retired_zones.iter_open_zones(sites.find_site(&site)?);
            let values: Vec<_> = zones
                .clone()
                .map(|(id, name)| json!({ "id": id.0, "name": name }))
                .collect();
            let rows = zones.map(|(id, name)| [id.to_string(), name.clone()]);
            session
                .output
                .print_result(&values, || format_table(["ID", "ZONE"], rows))
        }
        ZoneCommand::Rename {
            name,
            new_name,
            site,
            decision,
        } => {
            let site_id = sites.find_site(&site)?.id;
            sites.find_zones(site_id, std::slice::from_ref(&name))?;
            let command = Command::RenameZone {
                site_id,
                name,
                new_name,
            };
            session
                .submit_decision(&session.client.sign_decision(command, decision.get_reason()))
                .await
        }
        ZoneCommand::Retire {
            zone_names,
            site,
            decision,
        } => {
            let site_id = sites.find_site(&site)?.id;
            let command = Command::RetireZones {
                site_id,
                zones: sites.find_zones(site_id, &zone_names)?,
            };
            session
                .submit_decision(&session.client.sign_decision(command, decision.get_reason()))
                .await
        }
        ZoneCommand::Create {
            zone_names,
            site,
            decision,
        } => {
            let command = Command::AddZones {
                site_id: sites.find_site(&site)?.id,
                zone_names,
            };
            session
                .submit_decision(&session.client.sign_decision(command, decision.get_reason()))
                .await
        }
    }
}
