//! Robot search, in the console's copies of the registries.
//!
//! With cells, its duration therefore depends on no cell. A single cluster's result reflects every
//! acknowledged decision, so its copy first has to reach the head that a quorum names.

mod scan;

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use futures::future::try_join_all;
use qlease_client::{
    CellFailure, ClientError, InputError, PastTime, ReportedMode, RobotView, Selector,
    SiteDirectory, parse_labels,
};
use qlease_config::CellName;
use qlease_core::RobotId;
use qlease_registry::RobotStatus;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use self::scan::{CellCopy, PagePosition, Search, SearchResult};
use super::robots::WithMode;
use super::{ApiResult, Query, Scope, validate_page_size};
use crate::cell::Cell;
use crate::error::ApiError;
use crate::monitor::POLL_INTERVAL;
use crate::registry_cache::RegistryCache;

/// If a single cluster's copy stays behind for this long, as after an import, the replicas search instead.
const COPY_TIMEOUT: Duration = Duration::from_millis(500);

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
    at: Option<String>,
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

/// The age of the copy in which a cell was searched.
#[derive(Serialize)]
struct CopyAge {
    name: Option<CellName>,
    sites_time_ms: Option<u64>,
    read_error: Option<String>,
}

pub(super) async fn list_robots(
    scope: Scope,
    Query(query): Query<RobotQuery>,
) -> ApiResult<RobotPage> {
    let search = Arc::new(Search {
        selector: Selector {
            site: query.site,
            zones: Vec::from_iter(query.zone),
            labels: parse_labels(&query.labels)?,
            status: query.status,
            search: query.search,
            ..Selector::default()
        },
        mode: (query.mode).or(query.conservative.then_some(ReportedMode::Conservative)),
        cursor: query.cursor,
        limit: validate_page_size(query.limit)?,
    });
    let mut cells = Vec::new();
    let result = if let Some(time) = &query.at {
        search_past_state(&scope, search, time.parse()?).await?
    } else if scope.fleet.has_cell_names() {
        let copies =
            (scope.cells.iter()).map(|cell| create_copy(cell, cell.registry.borrow().clone()));
        let copies = Vec::from_iter(copies);
        cells = list_copy_ages(&scope, &copies, &search.selector);
        scan_copies(search, copies)
            .await
            .map_err(|error| match error {
                // A cell without a client may have the site.
                ApiError::Input(InputError::UnknownSite(_))
                    if !scope.fleet.list_unusable_cells().is_empty() =>
                {
                    ApiError::UnknownSites
                }
                error => error,
            })?
    } else {
        search_cluster(&scope.cells[0], search).await?
    };
    let snapshots = Vec::from_iter(scope.cells.iter().map(|cell| cell.get_snapshot()));
    let robots = result.page.robots.into_iter().map(|robot| {
        let index = (scope.cells.iter()).position(|cell| cell.get_name() == robot.cell.as_ref());
        WithMode {
            mode: match query.at {
                Some(_) => ReportedMode::Unknown,
                None => snapshots[index.unwrap_or(0)].get_robot_mode(&robot),
            },
            value: robot,
        }
    });
    Ok(Json(RobotPage {
        robots: robots.collect(),
        next_cursor: result.page.next_cursor,
        position: result.position,
        unknown_mode_count: result.unknown_mode_count,
        cells,
    }))
}

async fn search_cluster(cell: &Cell, search: Arc<Search>) -> Result<SearchResult, ApiError> {
    let client = cell.get_read_client();
    let (head, now) = tokio::join!(client.get_log_head(), client.read_corrected_time());
    // Replicas cannot filter by mode, which only gateways know.
    let timeout = search.mode.map_or(COPY_TIMEOUT, |_| POLL_INTERVAL);
    if let Ok(mut registry) =
        tokio::time::timeout(timeout, cell.wait_for_registry(head?.sequence)).await
    {
        let mut sites = SiteDirectory::clone(&registry.site_directory);
        sites.time = Some(now);
        registry.site_directory = sites.into();
        return scan_copies(search, vec![create_copy(cell, registry)]).await;
    }
    let registry = cell.registry.borrow().clone();
    if search.mode.is_some() {
        let cause = (registry.describe_staleness())
            .unwrap_or("the console is still reading the newest decisions".into());
        return Err(ClientError::UnusableCell(cause).into());
    }
    let result = scan_copies(search.clone(), vec![create_copy(cell, registry)]).await;
    Ok(SearchResult {
        page: (client.search_robots(&search.selector, search.cursor.clone(), search.limit)).await?,
        position: result.ok().and_then(|result| result.position),
        unknown_mode_count: 0,
    })
}

/// Fails unless every cell of `scope` answers.
async fn search_past_state(
    scope: &Scope,
    search: Arc<Search>,
    time: PastTime,
) -> Result<SearchResult, ApiError> {
    if search.mode.is_some() {
        return Err(ApiError::InvalidRequest(
            "past modes are not recorded; omit the mode or the time".into(),
        ));
    }
    ClientError::check_failures(scope.fleet.list_unusable_cells())?;
    let reads = scope.cells.iter().map(async |cell| {
        let registry = cell.clone().read_past_registry(time.clone()).await;
        let registry = registry.map_err(|error| {
            ClientError::from_failures(vec![CellFailure::new(&cell.client, error)])
        })?;
        Ok::<_, ClientError>(CellCopy {
            registry,
            snapshot: None,
        })
    });
    scan_copies(search, try_join_all(reads).await?).await
}

fn create_copy(cell: &Cell, registry: RegistryCache) -> CellCopy {
    let snapshot = Some(cell.get_snapshot());
    CellCopy { registry, snapshot }
}

async fn scan_copies(search: Arc<Search>, copies: Vec<CellCopy>) -> Result<SearchResult, ApiError> {
    let task = tokio::task::spawn_blocking(move || search.scan_copies(&copies));
    task.await.expect("the scan does not panic")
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
