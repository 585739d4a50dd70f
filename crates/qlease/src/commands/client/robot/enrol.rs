//! `qlease robot enrol`.

use qlease_core::{Digest, RobotId};
use qlease_registry::{Labels, RobotAction, RobotChange};

use super::selector::{merge_labels, parse_label};
use crate::commands::client::session::{DecisionArguments, OperatorSession};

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
    decision: DecisionArguments,
}

pub async fn enrol_robot(
    arguments: EnrolArguments,
    session: &OperatorSession,
) -> anyhow::Result<()> {
    let (sites, record) = tokio::try_join!(
        session.client.get_site_directory(),
        session.client.get_robot(&arguments.id)
    )?;
    let site_id = sites.find_site(&arguments.site)?.id;
    let action = RobotAction::Enrol {
        expected_version: record.version,
        key_hash: arguments.key_hash,
        site_id,
        zones: sites.find_zones(site_id, &arguments.zones)?,
        labels: merge_labels(&arguments.labels)?,
    };
    let change = RobotChange {
        robot_id: arguments.id,
        action,
    };
    let report = session
        .apply_changes(vec![change], arguments.decision.get_reason())
        .await;
    session.print_report(&report)
}
