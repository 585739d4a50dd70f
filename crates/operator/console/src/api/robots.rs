//! Robot search and explanation.

use std::collections::BTreeMap;

use axum::Json;
use qlease_client::{
    Client, Explanation, Exposure, ReportedMode, RobotView, RobotViewPage, Selector, parse_labels,
};
use qlease_core::RobotId;
use qlease_core::status::ReportedStatus;
use qlease_registry::RobotStatus;
use serde::{Deserialize, Serialize};

use super::fleet::get_sites;
use super::{ApiResult, PAGE_SIZE_MAX, Path, Query, SharedState, validate_page_size};
use crate::error::ApiError;
use crate::monitor::{POLL_INTERVAL, Snapshot};

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct RobotQuery {
    search: String,
    site: Option<String>,
    zone: Option<String>,
    labels: String,
    status: Option<RobotStatus>,
    mode: Option<ReportedMode>,
    conservative: bool,
    cursor: Option<RobotId>,
    limit: Option<usize>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct PeriodQuery {
    since: Option<String>,
    until: Option<String>,
}

#[derive(Serialize)]
pub(super) struct RobotPage {
    robots: Vec<WithMode<RobotView>>,
    next_cursor: Option<RobotId>,
    position: Option<PagePosition>,
    /// The robots that are left out only because their mode is unknown.
    unknown_mode_count: usize,
}

/// Where a page is among all matches, according to the console's copy of the registry.
#[derive(Serialize)]
struct PagePosition {
    offset: usize,
    total_count: usize,
    /// `None` if the previous page is the first.
    previous_cursor: Option<RobotId>,
}

#[derive(Serialize)]
pub(super) struct WithMode<T> {
    #[serde(flatten)]
    value: T,
    mode: ReportedMode,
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
}

pub(super) async fn list_robots(
    state: SharedState,
    Query(query): Query<RobotQuery>,
) -> ApiResult<RobotPage> {
    let snapshot = state.get_snapshot();
    let limit = validate_page_size(query.limit)?;
    let selector = Selector {
        site: query.site,
        zones: Vec::from_iter(query.zone),
        labels: parse_labels(&query.labels)?,
        status: query.status,
        search: query.search,
        ..Selector::default()
    };
    let mode = query
        .mode
        .or(query.conservative.then_some(ReportedMode::Conservative));
    let position = locate_page(&snapshot, &selector, mode, query.cursor.as_ref(), limit);
    let unknown_mode_count = mode
        .filter(|mode| *mode != ReportedMode::Unknown)
        .and_then(|_| {
            locate_page(
                &snapshot,
                &selector,
                Some(ReportedMode::Unknown),
                None,
                limit,
            )
        })
        .map_or(0, |position| position.total_count);
    let client = state.get_read_client();
    let page = match mode {
        Some(mode) => {
            let ids = find_robots_in_mode(&snapshot, mode, &selector, query.cursor.as_ref())?;
            search_among_robots(&client, selector, &ids, limit).await?
        }
        None => client.search_robots(&selector, query.cursor, limit).await?,
    };
    let robots = page.robots.into_iter().map(|robot| WithMode {
        mode: get_mode(&snapshot, &robot),
        value: robot,
    });
    Ok(Json(RobotPage {
        robots: robots.collect(),
        next_cursor: page.next_cursor,
        position,
        unknown_mode_count,
    }))
}

pub(super) async fn get_robot(
    state: SharedState,
    Path(id): Path<RobotId>,
) -> ApiResult<WithMode<Explanation>> {
    // The mode and the findings come from one poll, so that they cannot contradict each other.
    let snapshot = state.get_snapshot();
    let explanation = state
        .client
        .with_timeout(POLL_INTERVAL)
        .explain_robot_from_reports(&id, Some(&snapshot.reports))
        .await?;
    Ok(Json(WithMode {
        mode: get_mode(&snapshot, &explanation.robot),
        value: explanation,
    }))
}

/// Answers from the latest poll, so it needs no quorum.
pub(super) async fn get_report(
    state: SharedState,
    Path(id): Path<RobotId>,
) -> Json<WithMode<RobotReport>> {
    let snapshot = state.get_snapshot();
    let member = snapshot.registry.sites.iter().find_map(|site| {
        let record = snapshot.registry.get_members(site.id).get(&id)?;
        Some((&site.name, record.status))
    });
    // A console that started during the outage has no copy of the registry.
    let member = member.or_else(|| {
        let mut sites = snapshot.reports.iter();
        let (site, _) = sites.find(|(_, status)| status.robots.contains_key(&id))?;
        Some((site, RobotStatus::Active))
    });
    let report = member.and_then(|(site, _)| snapshot.reports.get(site)?.robots.get(&id).copied());
    Json(WithMode {
        mode: member.map_or(ReportedMode::Unknown, |(site, status)| {
            snapshot.get_mode(site, &id, status)
        }),
        value: RobotReport { report },
    })
}

pub(super) async fn list_still_revoked(
    state: SharedState,
    Path(id): Path<String>,
) -> ApiResult<Vec<RobotView>> {
    let preview = state.operations.find_preview(&id)?;
    if preview.still_revoked.is_empty() {
        return Ok(Json(Vec::new()));
    }
    let selector = Selector {
        ids: Vec::from_iter(
            preview
                .still_revoked
                .iter()
                .map(|robot| robot.id.to_string()),
        ),
        ..Selector::default()
    };
    let selection = state.get_read_client().select_robots(&selector).await?;
    Ok(Json(selection.describe_robots()))
}

pub(super) async fn list_contacts(
    state: SharedState,
    id: Path<RobotId>,
    Query(query): Query<PeriodQuery>,
) -> ApiResult<ContactList> {
    let subject = get_robot(state.clone(), id).await?.0.value;
    let period = state
        .client
        .parse_exposure_period(query.since, query.until)
        .await?;
    let exposure = state.client.find_exposure(&subject, period).await;
    // Robots also report a neighbour that was never enrolled, so such an ID can have contacts.
    if subject.robot.version == 0 && exposure.contacts.is_empty() {
        return Err(ApiError::NotFound(format!("robot {}", subject.robot.id)));
    }
    let ids = Vec::from_iter(exposure.contacts.iter().map(|contact| contact.id.clone()));
    let (records, directory) = tokio::try_join!(
        state.client.get_robots(&ids),
        state.client.get_site_directory()
    )?;
    let (mut statuses, mut sites) = (BTreeMap::new(), BTreeMap::new());
    for (id, record) in ids.into_iter().zip(records) {
        let robot = directory.describe_robot(&id, &record.unwrap_or_default());
        sites.extend(robot.site.map(|site| (robot.id, site)));
        statuses.insert(id, robot.status);
    }
    Ok(Json(ContactList {
        exposure,
        statuses,
        sites,
    }))
}

fn get_mode(snapshot: &Snapshot, robot: &RobotView) -> ReportedMode {
    robot.site.as_ref().map_or(ReportedMode::Unknown, |site| {
        snapshot.get_mode(site, &robot.id, robot.status)
    })
}

fn locate_page(
    snapshot: &Snapshot,
    selector: &Selector,
    mode: Option<ReportedMode>,
    cursor: Option<&RobotId>,
    limit: usize,
) -> Option<PagePosition> {
    let sites = get_sites(snapshot).ok()?.iter().cloned().collect();
    let filter = selector.create_filter(&sites).ok()?;
    let is_match = filter.create_predicate();
    let mode_ids = mode
        .map(|mode| find_robots_in_mode(snapshot, mode, selector, None))
        .transpose()
        .ok()?;
    // Reading each record costs a cache miss, which the default page does not need.
    let is_unconditional = selector.is_unconditional();
    let matches = snapshot.registry.iter_robots().filter(|(id, record)| {
        (is_unconditional || is_match(id, record))
            && mode_ids
                .as_ref()
                .is_none_or(|ids| ids.binary_search(id).is_ok())
    });
    let mut ids = Vec::from_iter(matches.map(|(id, _)| id));
    let total_count = ids.len();
    ids.retain(|id| Some(*id) <= cursor);
    let previous_index = ids.len().checked_sub(limit + 1);
    Some(PagePosition {
        offset: ids.len(),
        total_count,
        previous_cursor: previous_index
            .map(|index| RobotId::clone(ids.select_nth_unstable(index).1)),
    })
}

/// Returns the sorted IDs after `cursor`. Replicas cannot filter by mode, which only gateways know.
fn find_robots_in_mode<'a>(
    snapshot: &'a Snapshot,
    mode: ReportedMode,
    selector: &Selector,
    cursor: Option<&RobotId>,
) -> Result<Vec<&'a RobotId>, ApiError> {
    let mut ids: Vec<_> = get_sites(snapshot)?
        .iter()
        .filter(|site| {
            selector
                .site
                .as_ref()
                .is_none_or(|name| name.eq_ignore_ascii_case(&site.name))
        })
        .flat_map(|site| snapshot.list_modes(site))
        .filter_map(|(id, robot_mode)| (robot_mode == mode && Some(id) > cursor).then_some(id))
        .collect();
    ids.sort_unstable();
    Ok(ids)
}

/// Returns the first `limit` of the sorted `ids` that `selector` matches.
async fn search_among_robots(
    client: &Client,
    mut selector: Selector,
    ids: &[&RobotId],
    limit: usize,
) -> Result<RobotViewPage, ApiError> {
    if ids.is_empty() {
        // A misspelt site or zone is an error, not an empty page.
        client.search_robots(&selector, None, 1).await?;
    }
    let mut robots = Vec::new();
    for chunk in ids.chunks(PAGE_SIZE_MAX) {
        selector.ids = chunk.iter().map(ToString::to_string).collect();
        robots.extend(
            client
                .search_robots(&selector, None, limit + 1)
                .await?
                .robots,
        );
        if robots.len() > limit {
            break;
        }
    }
    let next_cursor = (robots.len() > limit).then(|| robots[limit - 1].id.clone());
    robots.truncate(limit);
    Ok(RobotViewPage {
        robots,
        next_cursor,
    })
}
