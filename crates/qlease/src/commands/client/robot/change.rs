//! The robot commands that apply one operation to selected robots.

use std::collections::BTreeSet;

use qlease_client::{RobotOperation, Selector};
use qlease_core::{Digest, RobotId};
use qlease_registry::{Labels, RobotAction, RobotChange};

use super::inspect::{ROBOT_HEADER, format_robot};
use super::selector::{SelectorArguments, merge_labels, parse_label};
use crate::commands::client::session::{DecisionArguments, Session};
use crate::exit_code::CommandError;
use crate::terminal::{format_count, format_preview, print_notes};

#[derive(clap::Subcommand)]
pub enum ChangeCommand {
    /// Admit robots to further zones of their site
    Admit {
        /// The zones to add, separated by commas
        #[arg(
            long = "to-zone",
            value_name = "NAME",
            value_delimiter = ',',
            required = true
        )]
        added_zones: Vec<String>,
        #[command(flatten)]
        targets: TargetArguments,
    },
    /// Remove robots from zones
    RemoveZones {
        /// The zones to remove, separated by commas
        #[arg(
            long = "from-zone",
            value_name = "NAME",
            value_delimiter = ',',
            required = true
        )]
        removed_zones: Vec<String>,
        #[command(flatten)]
        targets: TargetArguments,
    },
    /// Revoke robots: peers stop trusting them, and they slow down but do not stop
    #[command(mut_arg("reason", |argument| argument.required(true)))]
    Revoke(TargetArguments),
    /// Lift the revocation of robots and restore their zones
    #[command(mut_arg("reason", |argument| argument.required(true)))]
    Reinstate(TargetArguments),
    /// Move robots to a site and replace their zones
    Move {
        /// The new site
        #[arg(long = "to-site", value_name = "NAME")]
        new_site: String,
        /// The zones in the new site, separated by commas
        #[arg(
            long = "to-zone",
            value_name = "NAME",
            value_delimiter = ',',
            required = true
        )]
        new_zones: Vec<String>,
        #[command(flatten)]
        targets: TargetArguments,
    },
    /// Retire robots permanently; their IDs and keys cannot be used again
    #[command(mut_arg("reason", |argument| argument.required(true)))]
    Retire(TargetArguments),
    /// Replace all labels of robots
    Label {
        /// A new label; repeat for several
        #[arg(long = "set", value_name = "KEY=VALUE", value_parser = parse_label, required_unless_present = "clear")]
        new_labels: Vec<Labels>,
        /// Remove all labels
        #[arg(long, conflicts_with = "new_labels")]
        clear: bool,
        #[command(flatten)]
        targets: TargetArguments,
    },
    /// Replace a robot's key; peers stop trusting the old key
    RotateKey {
        /// The robot
        id: RobotId,
        /// The hash of the new public key, as 64 hexadecimal digits
        #[arg(long, value_name = "HEX")]
        key_hash: Digest,
        #[command(flatten)]
        decision: DecisionArguments,
    },
}

#[derive(clap::Args)]
pub struct TargetArguments {
    #[command(flatten)]
    decision: DecisionArguments,
    /// Show the selected robots without submitting anything
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    selector: SelectorArguments,
}

pub async fn change_robots(command: ChangeCommand, session: &Session) -> anyhow::Result<()> {
    let (
        verb,
        operation,
        TargetArguments {
            decision,
            dry_run,
            selector,
        },
    ) = command.into_parts()?;
    let selector = selector.into_selector()?;
    if selector.is_unconditional() {
        return Err(CommandError::Usage(
            "no robots are selected; pass IDs or an option such as --site".into(),
        )
        .into());
    }
    if operation == RobotOperation::Revoke
        && decision.confirmation.is_confirmed
        && !dry_run
        && let Some(changes) = plan_revocation_without_read(&selector)
    {
        return session.submit_changes(changes, decision.get_reason()).await;
    }

    let selection = session.client.select_robots(&selector).await?;
    let is_excluded = |robot_id: &&RobotId| {
        selection
            .robots
            .binary_search_by(|(id, _)| id.cmp(robot_id))
            .is_err()
    };
    let excluded_ids: Vec<_> = selector.ids.iter().filter(is_excluded).collect();
    print_notes("warning: another condition excludes this ID", &excluded_ids);
    anyhow::ensure!(
        !selection.robots.is_empty(),
        "no robot matches the selection"
    );
    let changes = selection.plan_changes(&operation)?;
    let robots = selection.describe_robots();
    let preview = format_preview(ROBOT_HEADER, robots.iter().map(format_robot));
    let robot_count = format_count(robots.len(), "robot");
    if dry_run {
        return session.output.print_result(&robots, || {
            format!("{preview}\nSelected {robot_count}. Nothing was submitted.")
        });
    }
    decision
        .confirmation
        .require_confirmation(|| format!("{preview}\n{verb} {robot_count}?"))?;
    session.submit_changes(changes, decision.get_reason()).await
}

/// A read needs a quorum. Without one, a revocation by ID still reaches the remaining replicas,
/// which then stop attesting the site (R8) and commit it first when the quorum returns.
fn plan_revocation_without_read(selector: &Selector) -> Option<Vec<RobotChange>> {
    let has_only_ids = Selector {
        ids: Vec::new(),
        ..selector.clone()
    }
    .is_unconditional();
    let robot_ids: BTreeSet<_> = selector.ids.iter().cloned().collect();
    let changes = robot_ids.into_iter().map(|robot_id| RobotChange {
        robot_id,
        action: RobotAction::Revoke,
    });
    has_only_ids.then(|| changes.collect())
}

impl ChangeCommand {
    /// Returns the verb of the confirmation question, the operation and its targets.
    fn into_parts(self) -> anyhow::Result<(&'static str, RobotOperation, TargetArguments)> {
        Ok(match self {
            Self::Admit {
                added_zones,
                targets,
            } => (
                "Admit",
                RobotOperation::Admit { zones: added_zones },
                targets,
            ),
            Self::RemoveZones {
                removed_zones,
                targets,
            } => (
                "Remove the zones from",
                RobotOperation::RemoveZones {
                    zones: removed_zones,
                },
                targets,
            ),
            Self::Revoke(targets) => ("Revoke", RobotOperation::Revoke, targets),
            Self::Reinstate(targets) => ("Reinstate", RobotOperation::Reinstate, targets),
            Self::Move {
                new_site,
                new_zones,
                targets,
            } => (
                "Move",
                RobotOperation::Move {
                    site: new_site,
                    zones: new_zones,
                },
                targets,
            ),
            Self::Retire(targets) => ("Permanently retire", RobotOperation::Retire, targets),
            Self::Label {
                new_labels,
                targets,
                ..
            } => (
                "Replace the labels of",
                RobotOperation::SetLabels {
                    labels: merge_labels(&new_labels)?,
                },
                targets,
            ),
            Self::RotateKey {
                id,
                key_hash,
                decision,
            } => {
                let selector = SelectorArguments {
                    ids: vec![id],
                    ..SelectorArguments::default()
                };
                (
                    "Replace the key of",
                    RobotOperation::RotateKey { key_hash },
                    TargetArguments {
                        decision,
                        dry_run: false,
                        selector,
                    },
                )
            }
        })
    }
}
