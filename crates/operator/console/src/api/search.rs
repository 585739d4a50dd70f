//! Robot search. A single cluster answers it with a quorum. Cells are searched in the console's
//! copies of their registries, so that the duration depends on no cell.

use std::sync::Arc;

use axum::Json;
use qlease_client::{
    Client, InputError, ReportedMode, RobotView, RobotViewPage, Selector, parse_labels,
};
use qlease_config::CellName;
use qlease_core::RobotId;
use qlease_registry::{RobotRecord, RobotStatus};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use super::robots::WithMode;
use super::{ApiResult, PAGE_SIZE_MAX, Query, Scope, validate_page_size};
use crate::cell::Cell;
use crate::error::ApiError;
use crate::monitor::Snapshot;
use crate::registry_cache::RegistryCache;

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
    #[serde(rename = "cell")]
    _cell: Option<IgnoredAny>,
}

#[derive(Serialize)]
pub(super) struct RobotPage {
    robots: Vec<WithMode<RobotView>>,
    next_cursor: Option<RobotId>,
    position: Option<PagePosition>,
    /// The robots that are left out only because their mode is unknown.
    unknown_mode_count: usize,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    cells: Vec<CopyAge>,
}

/// Where a page is among all matches, according to the console's copies of the registries.
#[derive(Serialize)]
struct PagePosition {
    offset: usize,
    total_count: usize,
    /// `None` if the previous page is the first.
    previous_cursor: Option<RobotId>,
}

/// The age of the copy in which a cell was searched.
#[derive(Serialize)]
struct CopyAge {
    name: Option<CellName>,
    sites_time_ms: Option<u64>,
    read_error: Option<String>,
}

/// One cell's newest copy of the registry, and its newest reports.
struct CellCopy {
    registry: RegistryCache,
    snapshot: Arc<Snapshot>,
}

struct Match<'a> {
    copy: &'a CellCopy,
    id: &'a RobotId,
    record: &'a RobotRecord,
}

pub(super) async fn list_robots(
    scope: Scope,
    Query(query): Query<RobotQuery>,
) -> ApiResult<RobotPage> {
    let limit = validate_page_size(query.limit)?;
    let selector = Selector {
        site: query.site,
        zones: Vec::from_iter(query.zone),
        labels: parse_labels(&query.labels)?,
        status: query.status,
        search: query.search,
        ..Selector::default()
    };
    let mode = (query.mode).or(query.conservative.then_some(ReportedMode::Conservative));
    let copies = Vec::from_iter(scope.cells.iter().map(|cell| CellCopy::new(cell)));
    let matches = find_matches(&copies, &selector, mode);
    let unknown_mode_count = (mode.filter(|mode| *mode != ReportedMode::Unknown))
        .and_then(|_| find_matches(&copies, &selector, Some(ReportedMode::Unknown)).ok())
        .map_or(0, |matches| matches.len());
    let cursor = query.cursor.as_ref();
    let position = (matches.as_ref().ok()).map(|matches| locate_page(matches, cursor, limit));
    let (page, cells) = if scope.fleet.has_cell_names() {
        let matches = matches.map_err(|error| match error {
            // A cell without a client may have the site.
            ApiError::Input(InputError::UnknownSite(_))
                if !scope.fleet.list_unusable_cells().is_empty() =>
            {
                ApiError::UnknownSites
            }
            error => error,
        });
        let page = take_page(matches?, cursor, limit);
        (page, list_copy_ages(&scope, &copies, &selector))
    } else {
        let client = scope.cells[0].get_read_client();
        let page = match mode {
            // Replicas cannot filter by mode, which only gateways know.
            Some(mode) => {
                let matches = find_matches(&copies, &Selector::default(), Some(mode))?;
                let ids = matches.iter().map(|robot| robot.id);
                let mut ids = Vec::from_iter(ids.filter(|id| Some(*id) > cursor));
                if let Some(site) = &selector.site {
                    ids.retain(|id| copies[0].has_member(site, id));
                }
                ids.sort_unstable();
                search_among_robots(&client, selector, &ids, limit).await?
            }
            None => client.search_robots(&selector, query.cursor, limit).await?,
        };
        (page, Vec::new())
    };
    let robots = page.robots.into_iter().map(|robot| {
        let index = (scope.cells.iter()).position(|cell| cell.get_name() == robot.cell.as_ref());
        WithMode {
            mode: copies[index.unwrap_or(0)].snapshot.get_robot_mode(&robot),
            value: robot,
        }
    });
    Ok(Json(RobotPage {
        robots: robots.collect(),
        next_cursor: page.next_cursor,
        position,
        unknown_mode_count,
        cells,
    }))
}

impl CellCopy {
    fn new(cell: &Cell) -> Self {
        Self {
            registry: cell.registry.borrow().clone(),
            snapshot: cell.get_snapshot(),
        }
    }

    fn has_member(&self, site: &str, id: &RobotId) -> bool {
        (self.registry.site_directory.find_site(site))
            .is_ok_and(|site| self.registry.get_members(site.id).contains_key(id))
    }

    /// Returns whether the cell has the site of `selector`, or its sites are unknown.
    fn may_have_site(&self, selector: &Selector) -> bool {
        let has_site = |name: &String| self.registry.site_directory.find_site(name).is_ok();
        self.registry.time_ms.is_none() || selector.site.as_ref().is_none_or(has_site)
    }
}

/// Returns the matches in no particular order. Fails if no known copy has the site of `selector`.
fn find_matches<'a>(
    copies: &'a [CellCopy],
    selector: &Selector,
    mode: Option<ReportedMode>,
) -> Result<Vec<Match<'a>>, ApiError> {
    let (known_copies, unknown_copies): (Vec<_>, Vec<_>) = (copies.iter())
        .filter(|copy| copy.may_have_site(selector))
        .partition(|copy| copy.registry.time_ms.is_some());
    if known_copies.is_empty() {
        return Err(match (&selector.site, unknown_copies.is_empty()) {
            (Some(site), true) => InputError::UnknownSite(site.clone()).into(),
            _ => ApiError::UnknownSites,
        });
    }
    // Reading each record costs a cache miss, which the default page does not need.
    let is_unconditional = selector.is_unconditional();
    let mut matches = Vec::new();
    for copy in known_copies {
        let (registry, snapshot) = (&copy.registry, &copy.snapshot);
        let filter = selector.create_filter(&registry.site_directory)?;
        let is_match = filter.create_predicate();
        let mut add_robot = |id, record: &'a Arc<RobotRecord>| {
            // As in `qlease robot list`, the record of a move is omitted if a cell owns the robot.
            let is_superseded = || {
                record.status.is_of_transfer()
                    && copies.iter().any(|copy| copy.registry.owns_id(id))
            };
            if (is_unconditional || is_match(id, record)) && !(copies.len() > 1 && is_superseded())
            {
                matches.push(Match { copy, id, record });
            }
        };
        let Some(mode) = mode else {
            (registry.iter_robots()).for_each(|(id, record)| add_robot(id, record));
            continue;
        };
        let sites = registry.sites.iter();
        for site in sites.filter(|site| filter.site_id.is_none_or(|id| id == site.id)) {
            (registry.get_members(site.id).iter())
                .filter(|(id, record)| snapshot.get_mode(&site.name, id, record.status) == mode)
                .for_each(|(id, record)| add_robot(id, record));
        }
    }
    Ok(matches)
}

fn locate_page(matches: &[Match], cursor: Option<&RobotId>, limit: usize) -> PagePosition {
    let ids = matches.iter().map(|robot| robot.id);
    let mut earlier_ids = Vec::from_iter(ids.filter(|id| Some(*id) <= cursor));
    let previous_index = earlier_ids.len().checked_sub(limit + 1);
    PagePosition {
        offset: earlier_ids.len(),
        total_count: matches.len(),
        previous_cursor: previous_index
            .map(|index| RobotId::clone(earlier_ids.select_nth_unstable(index).1)),
    }
}

/// Returns the first `limit` matches after `cursor`. A cursor is an ID, so the page also has the
/// other robots with its last ID.
fn take_page(mut matches: Vec<Match>, cursor: Option<&RobotId>, limit: usize) -> RobotViewPage {
    matches.retain(|robot| Some(robot.id) > cursor);
    let mut next_cursor = None;
    if matches.len() > limit {
        let last_id = (matches
            .select_nth_unstable_by_key(limit - 1, |robot| robot.id)
            .1)
            .id;
        let match_count = matches.len();
        matches.retain(|robot| robot.id <= last_id);
        next_cursor = (matches.len() < match_count).then(|| last_id.clone());
    }
    let mut robots =
        Vec::from_iter(matches.iter().map(|robot| {
            (robot.copy.registry.site_directory).describe_robot(robot.id, robot.record)
        }));
    robots.sort_by(|left, right| (&left.id, &left.cell).cmp(&(&right.id, &right.cell)));
    RobotViewPage {
        robots,
        next_cursor,
    }
}

/// Dates the copy of each cell that can have a match.
fn list_copy_ages(scope: &Scope, copies: &[CellCopy], selector: &Selector) -> Vec<CopyAge> {
    let cells = (scope.cells.iter().zip(copies)).filter(|(_, copy)| copy.may_have_site(selector));
    let ages = cells.map(|(cell, CellCopy { registry, .. })| CopyAge {
        name: cell.get_name().cloned(),
        sites_time_ms: registry.time_ms,
        read_error: registry.describe_staleness(),
    });
    let unusable_cells = scope.fleet.list_unusable_cells().into_iter();
    Vec::from_iter(ages.chain(unusable_cells.map(|failure| CopyAge {
        name: failure.cell,
        sites_time_ms: None,
        read_error: Some(failure.error.to_string()),
    })))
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
