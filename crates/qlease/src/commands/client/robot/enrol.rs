//! `qlease robot enrol`.

use qlease_client::{CellFailure, ChangePlan, Client, EndTime, FleetPlan};
use qlease_core::{Admission, Digest, GrantTerms, RobotId};
use qlease_registry::{Labels, RobotAction, RobotChange};

use super::selector::{merge_labels, parse_label};
use crate::commands::client::fleet_session::FleetSession;
use crate::commands::client::session::DecisionArguments;
use crate::terminal::print_notes;

#[derive(clap::Args)]
pub struct EnrolArguments {
    /// The robot's permanent ID: 1 to 64 characters from A-Z a-z 0-9 _ . : -
    id: RobotId,
    /// The robot's site
    #[arg(long, value_name = "NAME")]
    site: String,
    /// The robot's zones, separated by commas
    #[arg(
        long = "zone",
        visible_alias = "zones",
        value_name = "NAME",
        value_delimiter = ','
    )]
    zones: Vec<String>,
    /// The hash of the robot's public key, as 64 hexadecimal digits
    #[arg(long, value_name = "HEX")]
    key_hash: Digest,
    /// A label; repeat for several
    #[arg(long = "label", value_name = "KEY=VALUE", value_parser = parse_label)]
    labels: Vec<Labels>,
    #[command(flatten)]
    terms: TermsArguments,
    #[command(flatten)]
    decision: DecisionArguments,
}

#[derive(clap::Args)]
pub struct TermsArguments {
    /// When the grant ends: an RFC 3339 time, the last UTC day, or a duration such as 90d
    #[arg(long, value_name = "TIME")]
    pub until: Option<EndTime>,
    /// Mark the grant as held by a fleet proxy, for a vehicle without an agent
    #[arg(long = "proxied")]
    pub is_proxied: bool,
}

pub async fn enrol_robot(arguments: EnrolArguments, session: &FleetSession) -> anyhow::Result<()> {
    let cell = session.fleet.find_site_cell(&arguments.site).await?;
    let (sites, record) =
        tokio::try_join!(cell.get_site_directory(), cell.get_robot(&arguments.id))?;
    let site_id = sites.find_site(&arguments.site)?.id;
    let end = cell.resolve_end(arguments.terms.until.as_ref()).await?;
    let terms = GrantTerms::default()
        .with_end(end)
        .with_proxied(arguments.terms.is_proxied);
    let action = RobotAction::Enrol {
        expected_version: record.version,
        key_hash: arguments.key_hash,
        site_id,
        admission: Admission {
            zones: sites.find_zones(site_id, &arguments.zones)?,
            terms,
        },
        labels: merge_labels(&arguments.labels)?,
    };
    let change = RobotChange {
        robot_id: arguments.id,
        action,
    };
    let plan = cell.plan_entries(vec![change]).await;
    let plan = check_enrolments(cell, plan, session).await?;
    session.print_report(
        &session
            .apply_plan(plan, arguments.decision.get_reason())
            .await,
    )
}

/// Returns `plan` without the robots whose ID or key another cell has.
pub async fn check_enrolments(
    cell: Client,
    plan: ChangePlan,
    session: &FleetSession,
) -> anyhow::Result<FleetPlan> {
    let mut plan = FleetPlan::from_parts(vec![(cell, plan)]);
    print_unchecked_cells(&session.fleet.exclude_duplicates(&mut plan).await?);
    Ok(plan)
}

pub fn print_unchecked_cells(failures: &[CellFailure]) {
    print_notes(
        "warning: not checked for these IDs and keys; run `qlease doctor` once it answers",
        failures,
    );
}
