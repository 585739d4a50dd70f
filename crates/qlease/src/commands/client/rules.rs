//! `qlease rules`: the version of the rules by which the cluster applies decisions.

use qlease_registry::{ConfigurationChange, RulesVersion};
use serde_json::json;

use super::fleet_session::{FleetSession, Section};
use super::proposal::{ProposalArguments, propose_change};
use super::session::OperatorSession;
use crate::terminal::format_table;

#[derive(clap::Subcommand)]
pub enum RulesCommand {
    /// Show the active rules version, and the newest that each replica supports
    Status,
    /// Activate the newest rules without waiting for a faulty replica
    ///
    /// The cluster does this by itself once every replica supports them. A replica that does not
    /// support them stops following the log until it is upgraded. It cannot be undone.
    Activate(ProposalArguments),
}

pub async fn run_command(command: RulesCommand, session: &FleetSession) -> anyhow::Result<()> {
    let latest = RulesVersion::LATEST;
    if let RulesCommand::Activate(proposal) = command
        && let session = &session.get_only_cell()?
        && session.client.get_rules_version().await? < latest
    {
        let client = &session.client;
        let supported = client.list_supported_rules().await;
        let supporter_count = supported
            .iter()
            .filter(|version| **version >= Some(latest))
            .count();
        let quorum_size = client.get_trust_bundle().get_quorum_size();
        anyhow::ensure!(
            supporter_count >= quorum_size,
            "{supporter_count} replicas support rules version {latest}, expected at least {quorum_size}; upgrade the others first"
        );
        let configuration = client.get_configuration().await?;
        return propose_change(
            ConfigurationChange::ActivateRules(latest),
            &configuration,
            &proposal,
            session,
        )
        .await;
    }
    session.print_result(session.create_sections(read_rules).await)
}

async fn read_rules(session: &OperatorSession) -> anyhow::Result<Section> {
    let client = &session.client;
    let (active, supported) =
        tokio::join!(client.get_rules_version(), client.list_supported_rules());
    let (active, latest) = (active?, RulesVersion::LATEST);
    let replicas = supported.iter().enumerate();
    let values: Vec<_> = replicas
        .clone()
        .map(|(id, version)| json!({ "id": id, "supported_version": version }))
        .collect();
    let summary = json!({ "active_version": active, "latest_version": latest, "replicas": values });
    let rows = replicas.map(|(id, version)| {
        [
            id.to_string(),
            version.map_or("unknown".into(), |version| version.to_string()),
        ]
    });
    let table = format_table(["REPLICA", "SUPPORTED VERSION"], rows);
    let next_step = if active < latest {
        format!(
            " Version {latest} activates once every replica supports it. Use `qlease rules activate` only if a faulty replica prevents that."
        )
    } else {
        String::new()
    };
    Ok(Section::new(
        summary,
        format!("{table}\n\nRules version {active} is active.{next_step}"),
    ))
}
