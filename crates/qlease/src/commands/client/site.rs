//! `qlease site` and `qlease zone`.

use qlease_registry::{Command, SiteDefinition};
use serde_json::json;

use super::session::{DecisionArguments, OperatorSession};
use crate::terminal::format_table;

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
