//! `qlease operator`.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::Context;
use qlease_client::{Client, ClientError, InputError, Proposal};
use qlease_config::read_public_key;
use qlease_core::{Digest, SiteId};
use qlease_registry::{Configuration, ConfigurationChange, Operator, OperatorLimits, Role};
use serde_json::json;

use super::fleet_session::{FleetSession, Section};
use super::operator_limits::LimitArguments;
use super::operator_removal::remove_operator;
use super::proposal::{ProposalArguments, propose_change};
use super::session::OperatorSession;
use crate::commands::doctor::operators::{find_lockout_warning, list_token_warnings};
use crate::exit_code::CommandError;
use crate::terminal::{format_count, format_table};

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
        /// The sites of a site operator, responder or viewer, separated by commas; it reads no others
        #[arg(long = "site", value_name = "NAME", value_delimiter = ',')]
        site_names: Vec<String>,
        #[command(flatten)]
        limits: LimitArguments,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Set, change or remove limits of an operator, and keep its others
    #[command(group = clap::ArgGroup::new("changes").required(true).multiple(true).args(["until", "robots_per_hour", "read_all_sites", "read_own_sites"]))]
    SetLimits {
        /// The operator's name
        name: String,
        #[command(flatten)]
        limits: LimitArguments,
        /// Let a site operator or responder read only its sites
        #[arg(long, conflicts_with = "read_all_sites")]
        read_own_sites: bool,
        #[command(flatten)]
        proposal: ProposalArguments,
    },
    /// Remove an operator; its key stops working at once (known issue: gateways can be late)
    Remove {
        /// The operator's name, or with cells also the fingerprint of its key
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
    /// Only reads, everything or the sites in --site
    Viewer,
}

pub async fn run_command(command: OperatorCommand, session: &FleetSession) -> anyhow::Result<()> {
    let read_configurations =
        async || (session.fleet.ask_cells(Client::get_configuration).await).require_all();
    let (mut changes, proposal) = match command {
        OperatorCommand::List => {
            return session.print_result(session.create_sections(list_operators).await);
        }
        OperatorCommand::Remove { name, proposal } if session.fleet.has_cell_names() => {
            return remove_operator(&name, &proposal, session).await;
        }
        OperatorCommand::Remove { name, proposal } => {
            let session = &session.get_only_cell()?;
            let configuration = session.client.get_configuration().await?;
            let key = find_fingerprint(&configuration, &name)?;
            print_removal_warnings(&[key].into(), &configuration, session).await;
            let change = ConfigurationChange::RemoveOperator(key);
            return propose_change(change, &configuration, &proposal, session).await;
        }
        OperatorCommand::Add {
            name,
            public_key_file,
            role,
            site_names,
            limits,
            proposal,
        } => {
            let (cells, public_key) = (
                read_configurations().await?,
                read_public_key(&public_key_file)?,
            );
            limits.check_role(role)?;
            let roles = resolve_roles(role, &site_names, session).await?.into_iter();
            let defaults = limits.resolve_limits(session).await?;
            let changes = roles.map(|(role, site_ids)| {
                let limits = defaults.update_limits(
                    &role,
                    OperatorLimits {
                        read_sites: site_ids,
                        ..OperatorLimits::default()
                    },
                );
                let (name, public_key) = (name.clone(), public_key.clone());
                ConfigurationChange::AddOperator(Operator {
                    name,
                    public_key,
                    role,
                    limits: limits.into(),
                })
            });
            (Vec::from_iter(cells.into_iter().zip(changes)), proposal)
        }
        OperatorCommand::SetLimits {
            name,
            limits,
            read_own_sites,
            proposal,
        } => {
            let (cells, update) = (
                read_configurations().await?,
                limits.resolve_limits(session).await?,
            );
            let changes = update.plan_changes(&name, read_own_sites, cells)?;
            (changes, proposal)
        }
        OperatorCommand::SetThreshold { count, proposal } => {
            let cells = read_configurations().await?;
            for (cell, configuration) in &cells {
                let mut next = configuration.clone();
                next.approval_threshold = count;
                if next != *configuration {
                    (session.open_cell(cell))
                        .print_warnings(find_lockout_warning(&next).as_slice());
                }
            }
            let change = ConfigurationChange::SetApprovalThreshold(count);
            (
                Vec::from_iter(cells.into_iter().zip(std::iter::repeat(change))),
                proposal,
            )
        }
    };
    // The command can be repeated for the cells that it missed, and for new ones.
    let is_needed = |((_, configuration), change): &(
        (Client, Configuration),
        ConfigurationChange,
    )| {
        !matches!(change, ConfigurationChange::AddOperator(operator) if configuration.operators.values().any(|other| other == operator))
    };
    if changes.iter().any(is_needed) {
        changes.retain(is_needed);
    }
    let (configurations, changes): (Vec<_>, Vec<_>) = changes.into_iter().unzip();
    let decisions = (configurations.iter().zip(changes)).map(|((cell, configuration), change)| {
        proposal.sign_change(cell, change, configuration.version)
    });
    (proposal.propose(Proposal::new(decisions.collect()), &configurations, session)).await
}

/// Prints what the removal of `keys` leaves behind.
pub async fn print_removal_warnings(
    keys: &BTreeSet<Digest>,
    configuration: &Configuration,
    session: &OperatorSession,
) {
    let is_removed = |author: Option<&Digest>| author.is_none_or(|author| keys.contains(author));
    let warnings = list_token_warnings(&session.client, is_removed).await;
    // The removal of a stolen key must not depend on this read.
    session.print_warnings(
        &warnings.unwrap_or_else(|error| vec![format!("cannot read the join tokens: {error}")]),
    );
    let mut next = configuration.clone();
    next.operators.retain(|key, _| !keys.contains(key));
    session.print_warnings(find_lockout_warning(&next).as_slice());
}

pub fn find_fingerprint(configuration: &Configuration, name: &str) -> anyhow::Result<Digest> {
    let mut operators = configuration.operators.iter();
    operators
        .find_map(|(fingerprint, operator)| (operator.name == name).then_some(*fingerprint))
        .with_context(|| format!("operator {name:?} does not exist"))
}

/// Returns the role in each selected cell, and the cell's part of `site_names` if there are any. A cell without any of the sites gets a viewer, because an
/// enrolment and a revocation read every cell.
async fn resolve_roles(
    role: RoleName,
    site_names: &[String],
    session: &FleetSession,
) -> anyhow::Result<Vec<(Role, Option<Vec<SiteId>>)>> {
    let cell_count = session.fleet.get_cells().len();
    match (role, site_names) {
        (RoleName::Administrator, []) => Ok(vec![(Role::Administrator, None); cell_count]),
        (RoleName::Viewer, []) => Ok(vec![(Role::Viewer, None); cell_count]),
        (RoleName::SiteOperator | RoleName::Responder | RoleName::Viewer, [_, ..]) => {
            let cells =
                (session.fleet.ask_cells(Client::get_site_directory).await).require_all()?;
            let is_unknown = |name: &&String| {
                cells
                    .iter()
                    .all(|(_, sites)| sites.find_site(name).is_err())
            };
            if let Some(name) = site_names.iter().find(is_unknown) {
                return Err(ClientError::from(InputError::UnknownSite(name.clone())).into());
            }
            Ok(Vec::from_iter(cells.iter().map(|(_, sites)| {
                let site_ids = site_names
                    .iter()
                    .filter_map(|name| Some(sites.find_site(name).ok()?.id));
                let site_ids = Vec::from_iter(site_ids);
                let role = match role {
                    RoleName::Responder if !site_ids.is_empty() => {
                        Role::Responder(site_ids.clone())
                    }
                    RoleName::SiteOperator if !site_ids.is_empty() => {
                        Role::SiteOperator(site_ids.clone())
                    }
                    _ => Role::Viewer,
                };
                (role, Some(site_ids))
            })))
        }
        _ => Err(CommandError::Usage(
            "--role responder or site-operator needs --site, and an administrator takes none"
                .into(),
        )
        .into()),
    }
}

async fn list_operators(session: &OperatorSession) -> anyhow::Result<Section> {
    let configuration = &session.client.get_configuration().await?;
    session.print_warnings(find_lockout_warning(configuration).as_slice());
    let sites = session.client.get_full_site_directory().await?;
    let mut operators = Vec::from_iter(&configuration.operators);
    operators.sort_by_key(|(_, operator)| &operator.name);
    let rows = operators.iter().map(|(fingerprint, operator)| {
        [
            operator.name.clone(),
            sites.describe_role(&operator.role),
            fingerprint.to_string(),
            sites.describe_limits(&operator.limits).unwrap_or_default(),
        ]
    });
    let operators = operators.iter().map(
        |(
            fingerprint,
            Operator {
                name, role, limits, ..
            },
        )| {
            let list_names = |site_ids: &Vec<SiteId>| {
                Vec::from_iter(site_ids.iter().map(|id| sites.get_site_name(*id)))
            };
            json!({
                "name": name,
                "role": sites.describe_role(role),
                "key_fingerprint": fingerprint,
                "until": limits.end.map(qlease_client::format_time),
                "robots_per_hour": limits.robots_per_hour,
                "read_sites": limits.read_sites.as_ref().map(list_names),
            })
        },
    );
    let threshold = usize::from(configuration.approval_threshold);
    let summary =
        json!({ "approval_threshold": threshold, "operators": operators.collect::<Vec<_>>() });
    let table = format_table(["OPERATOR", "ROLE", "KEY FINGERPRINT", "LIMITS"], rows);
    let administrators = format_count(threshold, "administrator");
    let text = format!("{table}\n\nA change of operators or replicas needs {administrators}.");
    Ok(Section::new(summary, text))
}
