//! The robot commands that only read.

use std::path::Path;

use qlease_client::inventory::write_inventory_csv;
use qlease_client::{Explanation, RobotView, Selector};
use qlease_config::{FileAccess, write_file};
use qlease_core::RobotId;
use serde_json::json;

use crate::commands::client::session::OperatorSession;
use crate::terminal::{escape_text, format_count, format_optional, format_table, write_output};

pub const ROBOT_HEADER: [&str; 6] = ["ID", "STATUS", "VERSION", "SITE", "ZONES", "LABELS"];
/// Most zone names in one table cell.
const LISTED_ZONE_COUNT_MAX: usize = 6;

pub async fn list_robots(selector: &Selector, session: &OperatorSession) -> anyhow::Result<()> {
    let robots = session
        .client
        .select_robots(selector)
        .await?
        .describe_robots();
    session.output.print_result(&robots, || {
        format_table(ROBOT_HEADER, robots.iter().map(format_robot))
    })
}

pub async fn export_robots(
    selector: &Selector,
    output_file: Option<&Path>,
    session: &OperatorSession,
) -> anyhow::Result<()> {
    let robots = session
        .client
        .select_robots(selector)
        .await?
        .describe_robots();
    let Some(path) = output_file else {
        return write_output(|output| write_inventory_csv(output, &robots));
    };
    let mut bytes = Vec::new();
    write_inventory_csv(&mut bytes, &robots)?;
    write_file(path, &bytes, FileAccess::Public)?;
    session
        .output
        .print_outcome(&json!({ "robot_count": robots.len() }), || {
            format!(
                "Wrote {} to {}",
                format_count(robots.len(), "robot"),
                path.display()
            )
        });
    Ok(())
}

pub async fn explain_robot(robot_id: &RobotId, session: &OperatorSession) -> anyhow::Result<()> {
    let explanation = session.client.explain_robot(robot_id).await?;
    session
        .output
        .print_result(&explanation, || format_explanation(&explanation))
}

pub fn format_robot(robot: &RobotView) -> [String; 6] {
    let mut zones = robot.zones[..robot.zones.len().min(LISTED_ZONE_COUNT_MAX)].join(", ");
    if robot.zones.len() > LISTED_ZONE_COUNT_MAX {
        zones += &format!(" and {} more", robot.zones.len() - LISTED_ZONE_COUNT_MAX);
    }
    [
        robot.id.to_string(),
        robot.status.to_string(),
        robot.version.to_string(),
        format_optional(robot.site.as_ref()),
        zones,
        robot.labels.to_string(),
    ]
}

fn format_explanation(explanation: &Explanation) -> String {
    let mut sections = vec![format_table(
        ROBOT_HEADER,
        [format_robot(&explanation.robot)],
    )];
    if explanation.findings.is_empty()
        && let Some(report) = explanation.report
    {
        sections.push(format!(
            "The robot is admitted and reports normal mode. The report is {} s old.",
            report.age_ms / 1000
        ));
    }
    for finding in &explanation.findings {
        sections.push(format!(
            "{}\nNext step: {}",
            escape_text(&finding.message),
            finding.next_step
        ));
    }
    if !explanation.history.is_empty() {
        let rows = explanation.history.iter().map(|event| {
            [
                event.version.to_string(),
                event.created_at.clone(),
                event.author.clone(),
                event.action.into(),
                event.reason.clone(),
                event.details.clone(),
            ]
        });
        sections.push(format_table(
            ["VERSION", "TIME", "AUTHOR", "ACTION", "REASON", "DETAILS"],
            rows,
        ));
    }
    sections.join("\n\n")
}
