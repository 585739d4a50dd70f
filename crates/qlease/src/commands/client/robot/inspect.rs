//! The robot commands that only read.

use std::path::Path;

use qlease_client::inventory::write_inventory_csv;
use qlease_client::{ClientError, Explanation, Exposure, RobotView, Selector};
use qlease_config::{OutputKind, write_output_file};
use qlease_core::RobotId;
use serde_json::json;

use crate::commands::client::fleet_session::{FleetSession, format_cell_table};
use crate::terminal::{escape_text, format_count, format_optional, format_table, write_output};

const ROBOT_HEADER: [&str; 6] = ["ID", "STATUS", "VERSION", "SITE", "ZONES", "LABELS"];
/// Most zone names in one table cell.
const LISTED_ZONE_COUNT_MAX: usize = 6;

#[derive(clap::Args)]
pub struct ExplainArguments {
    /// The robot
    id: RobotId,
    /// Also list the robots that had a contact with it, by default in the last hour
    #[arg(long)]
    contacts: bool,
    /// List contacts from this time: an RFC 3339 time, a UTC date or an age such as 90m
    #[arg(long, value_name = "TIME")]
    since: Option<String>,
    /// List contacts up to this time
    #[arg(long, value_name = "TIME")]
    until: Option<String>,
}

#[derive(serde::Serialize)]
struct ExplainOutput {
    #[serde(flatten)]
    explanation: Explanation,
    #[serde(skip_serializing_if = "Option::is_none")]
    exposure: Option<Exposure>,
}

pub async fn list_robots(selector: &Selector, session: &FleetSession) -> anyhow::Result<()> {
    let (robots, failures) = session.fleet.list_robots(selector).await?;
    (session.output).print_result(&robots, || {
        format_robots(&robots, session.fleet.has_cell_names())
    })?;
    Ok(ClientError::check_failures(failures)?)
}

pub async fn export_robots(
    selector: &Selector,
    output_file: Option<&Path>,
    session: &FleetSession,
) -> anyhow::Result<()> {
    let (robots, retired_keys) = if *selector == Selector::default() {
        let (robots, retired_keys) = session.fleet.read_full_inventory().await?;
        (robots, Vec::from_iter(retired_keys))
    } else {
        let (robots, failures) = session.fleet.list_robots(selector).await?;
        ClientError::check_failures(failures)?;
        (robots, Vec::new())
    };
    let Some(path) = output_file else {
        return write_output(|output| write_inventory_csv(output, &robots, &retired_keys));
    };
    let mut bytes = Vec::new();
    write_inventory_csv(&mut bytes, &robots, &retired_keys)?;
    write_output_file(path, &bytes, OutputKind::Text)?;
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

pub async fn explain_robot(
    arguments: ExplainArguments,
    session: &FleetSession,
) -> anyhow::Result<()> {
    let (since, until) = (arguments.since, arguments.until);
    let (client, mut location) = session.fleet.locate_robot(&arguments.id).await?;
    let mut explanation = client.explain_robot(&arguments.id).await?;
    explanation.findings.splice(..0, location.finding.take());
    let exposure = if arguments.contacts || since.is_some() || until.is_some() {
        let period = client.parse_exposure_period(since, until).await?;
        Some(client.find_exposure(&explanation, period).await)
    } else {
        None
    };
    let output = ExplainOutput {
        explanation,
        exposure,
    };
    session.output.print_result(&output, || {
        let text = format_explanation(&output.explanation, session);
        match &output.exposure {
            Some(exposure) => format!("{text}\n\n{}", format_exposure(&arguments.id, exposure)),
            None => text,
        }
    })?;
    Ok(ClientError::check_failures(location.failures)?)
}

pub fn format_robots(robots: &[RobotView], has_cell_names: bool) -> String {
    let rows = robots
        .iter()
        .map(|robot| (robot.cell.clone(), format_robot(robot)));
    // `--ids-from` recognizes a row by its first three columns.
    format_cell_table(has_cell_names, ROBOT_HEADER, 3, rows)
}

fn format_robot(robot: &RobotView) -> [String; 6] {
    let names = robot.zones.iter().take(LISTED_ZONE_COUNT_MAX).map(|zone| {
        let end = robot.terms.zones_until.get(zone);
        end.map_or_else(|| zone.clone(), |end| format!("{zone} (until {end})"))
    });
    let mut zones = Vec::from_iter(names).join(", ");
    if robot.zones.len() > LISTED_ZONE_COUNT_MAX {
        zones += &format!(" and {} more", robot.zones.len() - LISTED_ZONE_COUNT_MAX);
    }
    zones.extend(
        robot
            .terms
            .until
            .iter()
            .map(|end| format!("; grant until {end}")),
    );
    zones.extend(robot.terms.proxied.then_some("; proxied"));
    [
        robot.id.to_string(),
        robot.status.to_string(),
        robot.version.to_string(),
        format_optional(robot.site.as_ref()),
        zones,
        robot.labels.to_string(),
    ]
}

fn format_explanation(explanation: &Explanation, session: &FleetSession) -> String {
    let mut sections = vec![format_robots(
        std::slice::from_ref(&explanation.robot),
        session.fleet.has_cell_names(),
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
    sections.extend((explanation.archived_sequence).map(|sequence| {
        format!(
            "The history starts after decision {sequence}; only archives hold the earlier ones."
        )
    }));
    sections.join("\n\n")
}

fn format_exposure(subject: &RobotId, exposure: &Exposure) -> String {
    let mut lines = vec![format!(
        "{} had a reported contact with {subject} from {} to {}. The list is advisory.",
        format_count(exposure.contacts.len(), "robot"),
        exposure.since,
        exposure.until
    )];
    if !exposure.contacts.is_empty() {
        let rows = exposure.contacts.iter().map(|contact| {
            let source = if contact.is_confirmed {
                contact.id.to_string()
            } else {
                format!("only {subject}")
            };
            let (first_at, last_at) = (contact.first_at.clone(), contact.last_at.clone());
            [contact.id.to_string(), first_at, last_at, source]
        });
        lines.push(format_table(["ID", "FROM", "TO", "REPORTED BY"], rows));
    }
    for warning in &exposure.warnings {
        lines.push(format!("Warning: {}", escape_text(warning)));
    }
    lines.join("\n")
}
