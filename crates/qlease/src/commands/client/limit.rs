//! `qlease limit`: the limits on the permanent records that site operators add, and on robots an hour.

use qlease_client::{Client, ClientError};
use qlease_registry::{Command, LimitScope};
use serde::Serialize;

use super::fleet_session::FleetSession;
use super::operator::find_fingerprint;
use super::session::DecisionArguments;

#[derive(clap::Subcommand)]
pub enum LimitCommand {
    /// List the sites with retired keys and the operators with blocked IDs since their last reset, and hourly limits
    List,
    /// Set the usage of one limit to zero; needs an administrator
    #[command(group = clap::ArgGroup::new("scope").required(true))]
    Reset {
        /// The site whose count of retired keys to reset
        #[arg(long, value_name = "NAME", group = "scope")]
        site: Option<String>,
        /// The operator whose counts of blocked IDs and of robots in this hour to reset
        #[arg(long, value_name = "NAME", group = "scope")]
        operator: Option<String>,
        #[command(flatten)]
        decision: DecisionArguments,
    },
}

#[derive(Serialize)]
struct Usage {
    scope: &'static str,
    name: String,
    count: u64,
    limit: u64,
    #[serde(skip)]
    unit: &'static str,
}

pub async fn run_command(command: LimitCommand, session: &FleetSession) -> anyhow::Result<()> {
    let LimitCommand::Reset {
        site,
        operator,
        decision,
    } = command
    else {
        let format_usage = |usage: &Usage| {
            let Usage {
                scope,
                name,
                count,
                limit,
                unit,
            } = usage;
            [
                scope.to_string(),
                name.clone(),
                format!("{count} of {limit} {unit}"),
            ]
        };
        return session
            .print_items(list_limits, ["SCOPE", "NAME", "USAGE"], format_usage)
            .await;
    };
    let session = match &site {
        Some(name) => session.find_site_cell(name).await?,
        None => session.get_only_cell()?,
    };
    let client = &session.client;
    let scope = match site {
        Some(name) => LimitScope::Site(client.get_site_directory().await?.find_site(&name)?.id),
        None => {
            let configuration = client.get_configuration().await?;
            LimitScope::Operator(find_fingerprint(
                &configuration,
                &operator.unwrap_or_default(),
            )?)
        }
    };
    session
        .submit_decision(&client.sign_decision(Command::ResetLimit(scope), decision.get_reason()))
        .await
}

async fn list_limits(client: &Client) -> Result<Vec<Usage>, ClientError> {
    let (alerts, usages, sites, configuration) = tokio::try_join!(
        client.read_alerts(),
        client.list_limit_usage(),
        client.get_full_site_directory(),
        client.get_configuration()
    )?;
    let mut values = Vec::new();
    for usage in usages {
        let (scope, name, unit) = match usage.scope {
            LimitScope::Site(site_id) => ("site", sites.get_site_name(site_id), "retired keys"),
            LimitScope::Operator(fingerprint) => {
                let operator = configuration.operators.get(&fingerprint);
                let name =
                    operator.map_or(fingerprint.to_string(), |operator| operator.name.clone());
                ("operator", name, "blocked IDs")
            }
        };
        let (count, limit) = (usage.count, usage.scope.get_count_max());
        values.push(Usage {
            scope,
            name,
            count,
            limit,
            unit,
        });
    }
    values.extend(alerts.operators.into_iter().filter_map(|usage| {
        Some(Usage {
            scope: "hour",
            name: usage.name,
            count: usage.used_count.into(),
            limit: usage.robots_per_hour?.into(),
            unit: "robots",
        })
    }));
    Ok(values)
}
