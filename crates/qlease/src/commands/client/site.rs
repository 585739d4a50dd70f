//! `qlease site` and `qlease zone`.

use qlease_client::create_gateway_command;
use qlease_config::HostAddress;
use qlease_registry::{Command, RulesVersion, SiteDefinition};
use serde_json::json;

use super::deployment::{ApplyArguments, apply_deployment};
use super::report::check_results;
use super::session::{DecisionArguments, OperatorSession};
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
    /// Add the sites, zones and gateway keys of a deployment file that the cluster lacks
    Apply(ApplyArguments),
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
}

pub async fn run_site_command(
    command: SiteCommand,
    session: &OperatorSession,
) -> anyhow::Result<()> {
    match command {
        SiteCommand::List => {
            let sites = session.client.list_sites().await?;
            let rows = sites.iter().map(|site| {
                [
                    site.name.clone(),
                    site.zone_names.len().to_string(),
                    site.active_count.to_string(),
                    site.revoked_count.to_string(),
                    site.version.to_string(),
                ]
            });
            session.output.print_result(&sites, || {
                format_table(["SITE", "ZONES", "ACTIVE", "REVOKED", "VERSION"], rows)
            })
        }
        SiteCommand::Apply(arguments) => apply_deployment(&arguments, session).await,
        SiteCommand::Gateways => print_gateways(session).await,
        SiteCommand::SetGateways {
            name,
            gateways,
            decision,
        } => {
            let client = &session.client;
            client.require_rules_version(RulesVersion::V2).await?;
            let commands = match name {
                Some(name) => {
                    let site_id = client.get_site_directory().await?.find_site(&name)?.id;
                    vec![create_gateway_command(site_id, &gateways)]
                }
                None => client.plan_gateway_publication().await?,
            };
            check_results(
                &client
                    .submit_commands(commands, decision.get_reason())
                    .await?,
            )?;
            print_note("Running robots learn these addresses within a minute.");
            print_gateways(session).await
        }
        SiteCommand::Create {
            name,
            zone_names,
            decision,
        } => {
            let command = Command::CreateSite(SiteDefinition { name, zone_names });
            session
                .submit_decision(&session.client.sign_decision(command, decision.get_reason()))
                .await
        }
    }
}

async fn print_gateways(session: &OperatorSession) -> anyhow::Result<()> {
    let sites = session.client.get_gateway_directory().await?.sites;
    let rows = sites
        .iter()
        .map(|(site, addresses)| [site.clone(), addresses.join(" ")]);
    session
        .output
        .print_result(&sites, || format_table(["SITE", "GATEWAYS"], rows))
}

pub async fn run_zone_command(
    command: ZoneCommand,
    session: &OperatorSession,
) -> anyhow::Result<()> {
    let sites = session.client.get_site_directory().await?;
    match command {
        ZoneCommand::List { site } => {
            let zones = sites.find_site(&site)?.zone_names.iter().enumerate();
            let values: Vec<_> = zones
                .clone()
                .map(|(id, name)| json!({ "id": id, "name": name }))
                .collect();
            let rows = zones.map(|(id, name)| [id.to_string(), name.clone()]);
            session
                .output
                .print_result(&values, || format_table(["ID", "ZONE"], rows))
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
