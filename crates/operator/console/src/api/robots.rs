//! One robot's explanation, report and contacts.

use std::collections::BTreeMap;

use axum::Json;
use qlease_client::{
    CellFailure, Client, ClientError, Explanation, Exposure, Finding, InCell, ReportedMode,
};
use qlease_config::CellName;
use qlease_core::RobotId;
use qlease_core::status::ReportedStatus;
use qlease_registry::RobotStatus;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use super::{ApiResult, ApiState, Path, Query, Scope, SharedState};
use crate::error::ApiError;
use crate::monitor::POLL_INTERVAL;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct PeriodQuery {
    since: Option<String>,
    until: Option<String>,
    #[serde(rename = "cell")]
    _cell: Option<IgnoredAny>,
}

#[derive(Serialize)]
pub(super) struct WithMode<T> {
    #[serde(flatten)]
    pub(super) value: T,
    pub(super) mode: ReportedMode,
}

#[derive(Serialize)]
pub(super) struct RobotExplanation {
    #[serde(flatten)]
    explanation: WithMode<Explanation>,
    /// The cells that did not answer, and may have a robot with the same ID.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    unchecked_cells: Vec<CellName>,
}

#[derive(Serialize)]
pub(super) struct ContactList {
    #[serde(flatten)]
    exposure: Exposure,
    statuses: BTreeMap<RobotId, RobotStatus>,
    sites: BTreeMap<RobotId, String>,
}

#[derive(Serialize)]
pub(super) struct RobotReport {
    report: Option<ReportedStatus>,
    mode: ReportedMode,
}

pub(super) async fn get_robot(
    state: SharedState,
    scope: Scope,
    Path(id): Path<RobotId>,
) -> ApiResult<RobotExplanation> {
    Ok(Json(explain_robot(&state, &scope, &id).await?.1))
}

/// Answers from the latest polls, so it needs no quorum.
pub(super) async fn get_report(scope: Scope, Path(id): Path<RobotId>) -> Json<InCell<RobotReport>> {
    let find_report = |is_registered: bool| {
        scope.cells.iter().find_map(|cell| {
            let snapshot = cell.get_snapshot();
            let (site, status) = match is_registered {
                true => snapshot.registry.sites.iter().find_map(|site| {
                    let record = snapshot.registry.get_members(site.id).get(&id)?;
                    Some((&site.name, record.status))
                })?,
                false => snapshot.reports.iter().find_map(|(site, status)| {
                    (status.robots.contains_key(&id)).then_some((site, RobotStatus::Active))
                })?,
            };
            let reports = snapshot.reports.get(site);
            Some(cell.client.label_value(RobotReport {
                report: reports.and_then(|reports| reports.robots.get(&id).copied()),
                mode: snapshot.get_mode(site, &id, status),
            }))
        })
    };
    // A console that started during the outage has no copy of the registry.
    Json(
        find_report(true)
            .or_else(|| find_report(false))
            .unwrap_or(InCell {
                cell: None,
                value: RobotReport {
                    report: None,
                    mode: ReportedMode::Unknown,
                },
            }),
    )
}

pub(super) async fn list_contacts(
    state: SharedState,
    scope: Scope,
    Path(id): Path<RobotId>,
    Query(query): Query<PeriodQuery>,
) -> ApiResult<InCell<ContactList>> {
    let (client, subject) = explain_robot(&state, &scope, &id).await?;
    let unchecked_cells = subject.unchecked_cells;
    let subject = subject.explanation.value;
    let period = (client.parse_exposure_period(query.since, query.until)).await?;
    let mut exposure = client.find_exposure(&subject, period).await;
    // Robots also report a neighbour that was never enrolled, so such an ID can have contacts.
    if subject.robot.version == 0 {
        scope.fleet.get_only_cell()?;
        if exposure.contacts.is_empty() {
            return Err(ApiError::NotFound(format!("robot {id}")));
        }
    }
    exposure.warnings.extend(unchecked_cells.iter().map(|cell| {
        format!("cell {cell} did not answer, and may have another robot with this ID")
    }));
    let ids = Vec::from_iter(exposure.contacts.iter().map(|contact| contact.id.clone()));
    let (records, directory) =
        tokio::try_join!(client.get_robots(&ids), client.get_site_directory())?;
    let (mut statuses, mut sites) = (BTreeMap::new(), BTreeMap::new());
    for (id, record) in ids.into_iter().zip(records) {
        let robot = directory.describe_robot(&id, &record.unwrap_or_default());
        sites.extend(robot.site.map(|site| (robot.id, site)));
        statuses.insert(id, robot.status);
    }
    Ok(Json(client.label_value(ContactList {
        exposure,
        statuses,
        sites,
    })))
}

/// Explains the robot in the cell in which it has the most trust, and returns that cell's client.
async fn explain_robot(
    state: &ApiState,
    scope: &Scope,
    id: &RobotId,
) -> Result<(Client, RobotExplanation), ApiError> {
    let fleet = scope.get_read_fleet(POLL_INTERVAL);
    let (client, location) = fleet.locate_robot(id).await?;
    let cell = scope.get_cell(&client);
    // The mode and the findings come from one poll, so that they cannot contradict each other.
    let snapshot = cell.get_snapshot();
    let mut explanation = (cell.client.with_timeout(POLL_INTERVAL))
        .explain_robot_from_reports(id, Some(&snapshot.reports))
        .await
        .map_err(|error| ClientError::from_failures(vec![CellFailure::new(&client, error)]))?;
    if explanation.robot.version == 0 && scope.cells.len() > 1 {
        explanation.robot.cell = None;
    }
    let duplicates = state.duplicates.borrow().clone();
    let findings = (duplicates.iter())
        .filter(|duplicate| duplicate.robots.iter().any(|robot| robot.id == *id))
        .map(|duplicate| Finding {
            code: if duplicate.kind == "id" {
                "duplicate_id"
            } else {
                "duplicate_key"
            },
            message: format!("The {duplicate}."),
            next_step: "Inspect each robot. Revoke the wrong one, and then retire it.".into(),
        });
    explanation.findings.splice(..0, findings);
    let failures = location.failures.into_iter();
    let explanation = RobotExplanation {
        explanation: WithMode {
            mode: snapshot.get_robot_mode(&explanation.robot),
            value: explanation,
        },
        unchecked_cells: failures.filter_map(|failure| failure.cell).collect(),
    };
    Ok((cell.client.clone(), explanation))
}
