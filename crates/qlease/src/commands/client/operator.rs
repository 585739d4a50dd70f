//! `qlease operator`.

use std::path::PathBuf;

use anyhow::Context;
use qlease_config::read_public_key;
use qlease_core::Digest;
use qlease_registry::{Configuration, ConfigurationChange, Operator, Role};
use serde_json::json;

use super::decision::{ProposalArguments, propose_change};
use super::session::OperatorSession;
use crate::commands::doctor::operators::{find_lockout_warning, list_token_warnings};
use crate::exit_code::CommandError;
use crate::terminal::{format_count, format_table, print_notes};

#[derive(clap::Subcommand)]
pub enum OperatorCommand {
    /// List the operators and the approval threshold
    List,
    /// Add an operator
    Add {
        /// The name that the audit log shows
        name: String,
        /// The operator.pub file from `qlease keygen operator`
        #[arg(long = "public-key", value_name = "FILE")]
        public_key_file: PathBuf,
        /// What the operator may change
        #[arg(long, value_enum)]
        role: RoleName,
        /// The sites of a site operator or responder, separated by commas
        #[arg(long = "site", value_name = "NAME", value_delimiter = ',')]
        site_names: Vec<String>,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Remove an operator; its key stops working at once (known issue: gateways can be late)
    Remove {
        /// The operator's name
        name: String,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Set how many administrators must approve a change of operators or replicas
    SetThreshold {
        /// The number of administrators
        count: u8,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum RoleName {
    /// Changes everything
    Administrator,
    /// Changes the robots and zones of the sites in --site
    SiteOperator,
    /// Only revokes robots and removes their zones, in the sites in --site
    Responder,
    /// Only reads
    Viewer,
}

pub async fn run_command(
    command: OperatorCommand,
    session: &OperatorSession,
) -> anyhow::Result<()> {
    let configuration = session.client.get_configuration().await?;
    let (change, proposal) = match command {
        OperatorCommand::List => return list_operators(&configuration, session).await,
        OperatorCommand::Add {
            name,
            public_key_file,
            role,
            site_names,
            proposal,
        } => {
            let public_key = read_public_key(&public_key_file)?;
            let role = resolve_role(role, &site_names, session).await?;
            (
                ConfigurationChange::AddOperator(Operator {
                    name,
                    public_key,
                    role,
                }),
                proposal,
            )
        }
        OperatorCommand::Remove { name, proposal } => (
            ConfigurationChange::RemoveOperator(find_fingerprint(&configuration, &name)?),
            proposal,
        ),
        OperatorCommand::SetThreshold { count, proposal } => {
            (ConfigurationChange::SetApprovalThreshold(count), proposal)
        }
    };
    let mut next = configuration.clone();
    match &change {
        ConfigurationChange::SetApprovalThreshold(count) => next.approval_threshold = *count,
        ConfigurationChange::RemoveOperator(fingerprint) => {
            next.operators.remove(fingerprint);
            let warnings =
                list_token_warnings(&session.client, |author| author == fingerprint).await;
            // The removal of a stolen key must not depend on this read.
            print_notes(
                "warning",
                &warnings
                    .unwrap_or_else(|error| vec![format!("cannot read the join tokens: {error}")]),
            );
        }
        _ => {}
    }
    if next != configuration {
        print_notes("warning", find_lockout_warning(&next).as_slice());
    }
    propose_change(change, &configuration, &proposal, session).await
}

pub fn find_fingerprint(configuration: &Configuration, name: &str) -> anyhow::Result<Digest> {
    let mut operators = configuration.operators.iter();
    operators
        .find_map(|(fingerprint, operator)| (operator.name == name).then_some(*fingerprint))
        .with_context(|| format!("operator {name:?} does not exist"))
}

async fn resolve_role(
    role: RoleName,
    site_names: &[String],
    session: &OperatorSession,
) -> anyhow::Result<Role> {
    match (role, site_names) {
        (RoleName::Administrator, []) => Ok(Role::Administrator),
        (RoleName::Viewer, []) => Ok(Role::Viewer),
        (RoleName::SiteOperator | RoleName::Responder, [_, ..]) => {
            let sites = session.client.get_site_directory().await?;
            let site_ids = site_names
                .iter()
                .map(|name| sites.find_site(name).map(|site| site.id));
            let site_ids = site_ids.collect::<Result<_, _>>()?;
            Ok(match role {
                RoleName::Responder => Role::Responder(site_ids),
                _ => Role::SiteOperator(site_ids),
            })
        }
        _ => Err(CommandError::Usage(
            "--role responder or site-operator needs --site, and other roles take none".into(),
        )
        .into()),
    }
}

async fn list_operators(
    configuration: &Configuration,
    session: &OperatorSession,
) -> anyhow::Result<()> {
    print_notes("warning", find_lockout_warning(configuration).as_slice());
    let sites = session.client.get_full_site_directory().await?;
    let mut rows: Vec<_> = configuration
        .operators
        .iter()
        .map(|(fingerprint, operator)| {
            [
                operator.name.clone(),
                sites.describe_role(&operator.role),
                fingerprint.to_string(),
            ]
        })
        .collect();
    rows.sort();
    let operators = rows.iter().map(|[name, role, fingerprint]| json!({ "name": name, "role": role, "key_fingerprint": fingerprint }));
    let threshold = usize::from(configuration.approval_threshold);
    let summary =
        json!({ "approval_threshold": threshold, "operators": operators.collect::<Vec<_>>() });
    session.output.print_result(&summary, || {
        let table = format_table(["OPERATOR", "ROLE", "KEY FINGERPRINT"], rows);
        format!(
            "{table}\n\nA change of operators or replicas needs {}.",
            format_count(threshold, "administrator")
        )
    })
}
