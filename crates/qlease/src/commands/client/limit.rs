//! `qlease limit`: the limits on the permanent records that site operators add.

use qlease_registry::{Command, LimitScope};
use serde_json::json;

use super::operator::find_fingerprint;
use super::session::{DecisionArguments, OperatorSession};
use crate::terminal::format_table;

#[derive(clap::Subcommand)]
pub enum LimitCommand {
    /// List the sites with retired keys and the operators with blocked IDs since their last reset
    List,
    /// Set the usage of one limit to zero; needs an administrator
    #[command(group = clap::ArgGroup::new("scope").required(true))]
    Reset {
        /// The site whose count of retired keys to reset
        #[arg(long, value_name = "NAME", group = "scope")]
        site: Option<String>,
        /// The operator whose count of blocked IDs to reset
        #[arg(long, value_name = "NAME", group = "scope")]
        operator: Option<String>,
        #[command(flatten)]
        decision: DecisionArguments,
    },
}

pub async fn run_command(command: LimitCommand, session: &OperatorSession) -> anyhow::Result<()> {
    let LimitCommand::Reset {
        site,
        operator,
        decision,
    } = command
    else {
        return list_limits(session).await;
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

async fn list_limits(session: &OperatorSession) -> anyhow::Result<()> {
    let client = &session.client;
    let (usages, sites, configuration) = tokio::try_join!(
        client.list_limit_usage(),
        client.get_full_site_directory(),
        client.get_configuration()
    )?;
    let (mut values, mut rows) = (Vec::new(), Vec::new());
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
        values.push(json!({ "scope": scope, "name": name, "count": count, "limit": limit }));
        rows.push([scope.into(), name, format!("{count} of {limit} {unit}")]);
    }
    session
        .output
        .print_result(&values, || format_table(["SCOPE", "NAME", "USAGE"], rows))
}
