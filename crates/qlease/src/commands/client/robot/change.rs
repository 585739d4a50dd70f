//! The robot commands that apply one operation to selected robots.

use qlease_client::{ChangePlan, EndTime, FleetPlan, MissingCell, PlanOptions, RobotOperation};
use qlease_core::{Digest, RobotId};
use qlease_registry::{Labels, RobotAction};

use super::choice::plan_with_choice;
use super::inspect::format_robots;
use super::selector::{SelectorArguments, merge_labels, parse_label};
use crate::commands::client::fleet_session::FleetSession;
use crate::commands::client::report::{
    describe_unchanged_robots, print_missing_cells, print_selection_notes, print_still_revoked,
};
use crate::commands::client::session::DecisionArguments;
use crate::commands::client::unsaved::{delete_unsaved_removal, record_unsaved_removal};
use crate::exit_code::{CommandError, is_unacknowledged};
use crate::terminal::{
    LISTED_ITEM_COUNT_MAX, format_count, format_preview, format_remainder, print_note, print_notes,
};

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
        /// When these admissions end: an RFC 3339 time, the last UTC day, or a duration such as 90d [default: never]
        #[arg(long, value_name = "TIME")]
        until: Option<EndTime>,
        #[command(flatten)]
        targets: TargetArguments,
    },
    /// Set, extend or remove the end of robots' grants
    SetEnd {
        /// An RFC 3339 time, the last UTC day, a duration from now such as 90d, or never
        #[arg(long, value_name = "TIME")]
        until: EndTime,
        #[command(flatten)]
        targets: TargetArguments,
    },
    /// Mark robots' grants as held by a fleet proxy
    SetProxied {
        /// Remove the mark instead
        #[arg(long)]
        clear: bool,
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
    Revoke {
        /// Also accept IDs that are not enrolled, and block their enrolment
        #[arg(long = "block-unknown")]
        block_unknown_ids: bool,
        #[command(flatten)]
        targets: TargetArguments,
    },
    /// Lift one revocation of robots and restore their zones
    #[command(mut_arg("reason", |argument| argument.required(true)))]
    Reinstate {
        /// Lift every revocation of the selected robots, even if they have different causes
        #[arg(long = "all-revocations")]
        lift_all_revocations: bool,
        #[command(flatten)]
        targets: TargetArguments,
    },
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
    /// Retire revoked robots, or one active robot; their keys cannot be used again
    #[command(mut_arg("reason", |argument| argument.required(true)))]
    Retire(TargetArguments),
    /// Let retired or blocked IDs be enrolled again, with new keys; needs an administrator
    #[command(mut_arg("reason", |argument| argument.required(true)))]
    Release(TargetArguments),
    /// Set or remove labels of robots, and keep their other labels
    #[command(group = clap::ArgGroup::new("label_changes").required(true).multiple(true))]
    Label {
        /// A label to add or change; repeat for several
        #[arg(long = "set", value_name = "KEY=VALUE", value_parser = parse_label, group = "label_changes")]
        new_labels: Vec<Labels>,
        /// The keys of labels to remove, separated by commas
        #[arg(long = "remove", value_name = "KEY", value_delimiter = ',', value_parser = parse_label_key, group = "label_changes")]
        removed_keys: Vec<String>,
        /// Remove all labels except those of --set
        #[arg(
            long,
            visible_alias = "replace",
            conflicts_with = "removed_keys",
            group = "label_changes"
        )]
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

pub async fn change_robots(command: ChangeCommand, session: &FleetSession) -> anyhow::Result<()> {
    let mut options = PlanOptions::default();
    let (operation, targets) = command.into_parts(&mut options)?;
    let is_revocation = matches!(
        operation,
        RobotOperation::Revoke | RobotOperation::RemoveZones { .. }
    );
    if !is_revocation && !targets.selector.ids.is_empty() && targets.selector.id_file.is_some() {
        return Err(CommandError::Usage(
            "IDs and --ids-from together would select the robots of either; pass only one of them"
                .into(),
        )
        .into());
    }
    let (decision, selector) = (targets.decision, targets.selector.into_selector()?);
    let fleet = &session.fleet;
    let can_ask = !decision.confirmation.is_confirmed;
    if targets.dry_run {
        let plan = plan_with_choice(&selector, can_ask, async |selector| {
            (fleet.plan_verified_change(selector, &operation, options)).await
        });
        return print_plan(&plan.await??, session);
    }
    let request = serde_json::to_string(&(&operation, &selector))?;
    let plan = plan_with_choice(&selector, can_ask, async |selector| {
        fleet.plan_change(selector, &operation, options).await
    });
    let plan = match plan.await? {
        Err(error) if operation.only_removes_trust() => {
            return Err(record_unsaved_removal(error.into(), &request, session));
        }
        result => result?,
    };
    let preview = &plan.preview;
    print_plan_notes(preview);
    if let RobotOperation::Move { site, .. } = &operation {
        for cell in plan.iter_changed_cells() {
            if !(cell.get_gateway_directory().await?.sites).contains_key(site) {
                print_note(
                    "warning: robots find the new site only after `qlease site set-gateways`",
                );
            }
        }
    }
    if !plan.unverified_ids.is_empty() {
        print_note(
            "warning: no quorum confirms the IDs; they are checked after the acknowledgement",
        );
    }
    if plan.iter_changes().next().is_some() || plan.has_deferred_removals() {
        decision.confirmation.require_confirmation(|| {
            print_selection_notes(&preview.corrected_ids, &preview.not_applied);
            print_still_revoked(&preview.still_revoked);
            print_missing_cells(&plan.missing_cells);
            let ending = match plan.has_deferred_removals() {
                true => {
                    ", and all that the selector matches in the missing cells once they answer?"
                }
                false => "?",
            };
            format_plan(&plan, get_verb(&operation), session) + ending
        })?;
    }
    let is_unsaved = |cell: &MissingCell| !cell.is_saved && !cell.is_refused;
    let mut record_error = None;
    if plan.missing_cells.iter().any(is_unsaved) {
        // An interrupted command must leave the record too.
        let error = CommandError::NoQuorum("the change is not saved for every cell".into());
        record_error = Some(record_unsaved_removal(error.into(), &request, session));
    }
    let mut change = fleet.sign_change(plan, decision.get_reason());
    if record_error.is_none() {
        delete_unsaved_removal(&request, session);
    }
    let result = session.print_report(&session.send_change(&mut change).await);
    record_error
        .filter(|error| !is_unacknowledged(error))
        .map_or(result, Err)
}

/// Fails as the change would, as far as the plan shows.
fn print_plan(plan: &FleetPlan, session: &FleetSession) -> anyhow::Result<()> {
    let preview = &plan.preview;
    print_plan_notes(preview);
    session.output.print_result(&preview.robots, || {
        format_plan(plan, "Selected", session) + ". Nothing was submitted."
    })?;
    print_selection_notes(&preview.corrected_ids, &preview.not_applied);
    print_still_revoked(&preview.still_revoked);
    let missing_cells =
        (plan.missing_cells.iter()).map(|cell| format!("cell {}: {}", cell.cell, cell.error));
    let message = Vec::from_iter(missing_cells).join("\n");
    match plan.missing_cells.iter().all(|cell| cell.is_refused) {
        false => Err(CommandError::NoQuorum(message).into()),
        true if !message.is_empty() => Err(CommandError::Rejected(message).into()),
        true if preview.not_applied.is_empty() => Ok(()),
        true => {
            let id_count = format_count(preview.not_applied.len(), "ID");
            Err(CommandError::Rejected(format!("the change would not apply to {id_count}")).into())
        }
    }
}

fn print_plan_notes(plan: &ChangePlan) {
    print_notes("title above the table", &plan.skipped_titles);
    print_notes("revocation to lift", &plan.revocations);
}

fn format_plan(plan: &FleetPlan, verb: &str, session: &FleetSession) -> String {
    let (robots, mut tables) = (&plan.preview.robots, Vec::new());
    if plan.preview.is_verified {
        let first_robots = &robots[..robots.len().min(LISTED_ITEM_COUNT_MAX)];
        tables.push(
            format_robots(first_robots, session.fleet.has_cell_names())
                + &format_remainder(robots.len()),
        );
    }
    if !plan.unverified_ids.is_empty() {
        let rows = plan.unverified_ids.iter().map(|id| [id.to_string()]);
        tables.push(format_preview(["ID"], rows));
    }
    let admissions = plan
        .iter_changes()
        .filter_map(|change| match &change.action {
            RobotAction::Admit { admission, .. } => admission.terms.get_first_end(),
            action => action.get_admission()?.terms.get_end(),
        });
    tables.extend(
        admissions
            .min()
            .map(|end| format!("The end is {}.", qlease_client::format_time(end))),
    );
    let robot_count = robots.len() + plan.unverified_ids.len();
    let unchanged = describe_unchanged_robots(&plan.preview.unchanged_ids, robot_count);
    format!(
        "{}{unchanged}\n{verb} {}",
        tables.join("\n"),
        format_count(robot_count, "robot")
    )
}

fn parse_label_key(text: &str) -> Result<String, qlease_registry::LabelError> {
    Labels::from_pairs([(text, "value")]).map(|_| text.trim().into())
}

/// Returns the start of the confirmation question.
fn get_verb(operation: &RobotOperation) -> &'static str {
    match operation {
        RobotOperation::Admit { .. } => "Admit",
        RobotOperation::SetProxied { .. } => "Change the proxy mark of",
        RobotOperation::SetEnd { .. } => "Change the end of",
        RobotOperation::RemoveZones { .. } => "Remove the zones from",
        RobotOperation::Revoke => "Revoke",
        RobotOperation::Reinstate => "Reinstate",
        RobotOperation::Move { .. } => "Move",
        RobotOperation::Retire => "Permanently retire",
        RobotOperation::Release => "Release the IDs of",
        RobotOperation::UpdateLabels { .. } => "Change the labels of",
        RobotOperation::SetLabels { .. } => "Replace the labels of",
        RobotOperation::RotateKey { .. } => "Replace the key of",
    }
}

impl ChangeCommand {
    pub fn removes_trust(&self) -> bool {
        matches!(
            self,
            Self::Revoke { .. } | Self::RemoveZones { .. } | Self::Retire(_)
        )
    }

    fn into_parts(
        self,
        options: &mut PlanOptions,
    ) -> anyhow::Result<(RobotOperation, TargetArguments)> {
        Ok(match self {
            Self::Admit {
                added_zones: zones,
                until,
                targets,
            } => (RobotOperation::Admit { zones, until }, targets),
            Self::SetProxied { clear, targets } => {
                (RobotOperation::SetProxied { proxied: !clear }, targets)
            }
            Self::SetEnd { until, targets } => (RobotOperation::SetEnd { until }, targets),
            Self::RemoveZones {
                removed_zones: zones,
                targets,
            } => (RobotOperation::RemoveZones { zones }, targets),
            Self::Revoke {
                block_unknown_ids,
                targets,
            } => {
                options.block_unknown_ids = block_unknown_ids;
                (RobotOperation::Revoke, targets)
            }
            Self::Reinstate {
                lift_all_revocations,
                targets,
            } => {
                options.lift_all_revocations = lift_all_revocations;
                (RobotOperation::Reinstate, targets)
            }
            Self::Move {
                new_site: site,
                new_zones: zones,
                targets,
            } => (RobotOperation::Move { site, zones }, targets),
            Self::Retire(targets) => (RobotOperation::Retire, targets),
            Self::Release(targets) => (RobotOperation::Release, targets),
            Self::Label {
                new_labels,
                removed_keys: remove,
                clear,
                targets,
            } => match merge_labels(&new_labels)? {
                labels if clear => (RobotOperation::SetLabels { labels }, targets),
                labels => (RobotOperation::UpdateLabels { labels, remove }, targets),
            },
            Self::RotateKey {
                id,
                key_hash,
                decision,
            } => {
                let mut targets = TargetArguments {
                    decision,
                    dry_run: false,
                    selector: SelectorArguments::default(),
                };
                targets.selector.ids.push(id.to_string());
                (RobotOperation::RotateKey { key_hash }, targets)
            }
        })
    }
}
