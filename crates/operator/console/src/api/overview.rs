//! The health and the sites of every cell, and the alerts. It answers from the latest polls.

use std::sync::Arc;

use axum::{Extension, Json};
use qlease_client::{
    CellFailure, ClusterHealth, DiskForecast, Duplicate, GatewayStatus, InCell, ModeCounts,
    ReplicaState, add_cell_prefix,
};
use qlease_config::CellName;
use qlease_core::{ClusterId, RobotId};
use qlease_registry::{Role, SiteSummary};
use serde::Serialize;
use tokio::sync::watch;

use super::signer::Signer;
use super::{Scope, SharedState};
use crate::cell::Cell;
use crate::error::ApiError;
use crate::monitor::{Snapshot, read_time_ms};

const LISTED_DUPLICATE_COUNT_MAX: usize = 100;

#[derive(Serialize)]
pub(super) struct Overview {
    time_ms: u64,
    age_ms: u64,
    signer: Signer,
    can_add_trust: bool,
    can_remove_trust: bool,
    is_key_refused: bool,
    decision_count: u64,
    /// That of the cell that tolerates the fewest failures.
    health: ClusterHealth,
    read_error: Option<String>,
    sites_time_ms: Option<u64>,
    cells: Vec<CellOverview>,
    sites: Vec<InCell<SiteOverview>>,
    pending_operations: Vec<PendingOperation>,
    pending_errors: Vec<String>,
    pending_operator_removals: Vec<String>,
    unfinished_moves: Vec<String>,
    unread_operations: Vec<UnreadOperation>,
    feed_warnings: Vec<String>,
    alerts: Vec<String>,
    cloned_robots: Vec<RobotId>,
    duplicate_count: usize,
    duplicates: Vec<DuplicateOverview>,
    disks: Vec<InCell<DiskOverview>>,
}

#[derive(Default, Serialize)]
struct CellOverview {
    name: Option<CellName>,
    /// `None` if the cell's files cannot be read.
    cluster_id: Option<ClusterId>,
    role: Option<String>,
    can_add_trust: bool,
    can_remove_trust: bool,
    is_key_refused: bool,
    /// Whether a shared console's key can add trust here, which the console then refuses to do.
    is_key_privileged: bool,
    decision_count: u64,
    /// The first decisions, which only archives hold.
    archived_decision_count: u64,
    read_error: Option<String>,
    sites_time_ms: Option<u64>,
    replica_count: usize,
    ready_count: usize,
    quorum_size: usize,
    has_quorum: bool,
    is_health_unknown: bool,
    tolerable_failure_count: usize,
    data_loss: Option<String>,
}

#[derive(Serialize)]
struct UnreadOperation {
    id: String,
    message: String,
}

#[derive(Serialize)]
struct DiskOverview {
    #[serde(flatten)]
    forecast: DiskForecast,
    description: String,
}

#[derive(Serialize)]
struct DuplicateOverview {
    #[serde(flatten)]
    duplicate: Duplicate,
    description: String,
}

#[derive(Serialize)]
struct PendingOperation {
    id: String,
    robot_count: usize,
    cells: Vec<CellName>,
}

#[derive(Serialize)]
struct SiteOverview {
    #[serde(flatten)]
    summary: SiteSummary,
    is_in_role: bool,
    modes: ModeCounts,
    gateways: Vec<GatewayStatus>,
}

pub(super) async fn get_overview(
    state: SharedState,
    scope: Scope,
    Extension(signer): Extension<Signer>,
) -> Json<Overview> {
    let snapshots: Vec<Arc<Snapshot>> =
        scope.cells.iter().map(|cell| cell.get_snapshot()).collect();
    let polls = || scope.cells.iter().zip(&snapshots);
    let mut cells = Vec::from_iter(
        polls().map(|(cell, snapshot)| describe_cell(cell, snapshot, state.is_shared)),
    );
    cells.extend(
        scope
            .fleet
            .list_unusable_cells()
            .into_iter()
            .map(describe_unusable_cell),
    );
    cells.sort_by(|left, right| left.name.cmp(&right.name));
    let time_ms = (snapshots.iter().map(|snapshot| snapshot.time_ms).min()).unwrap_or(0);
    let health = (snapshots.iter().map(|snapshot| &snapshot.health))
        .min_by_key(|health| (health.has_quorum, health.tolerable_failure_count))
        .expect("a scope has a cell");
    let operations = (state.operations).list_operations(|operation| operation.is_resending);
    let pending_operations = operations.into_iter().map(|operation| PendingOperation {
        cells: operation.list_pending_cells(),
        id: operation.id,
        robot_count: operation.preview.robot_count,
    });
    let operations = (state.operations)
        .list_operations(|operation| operation.describe_unread_result().is_some());
    let unread_operations = operations.into_iter().filter_map(|operation| {
        Some(UnreadOperation {
            message: operation.describe_unread_result()?,
            id: operation.id,
        })
    });
    let sites = snapshots
        .iter()
        .flat_map(|snapshot| snapshot.reports.values());
    let cloned_robots = (sites.flat_map(|site| &site.robots))
        .filter(|(_, report)| report.is_key_cloned)
        .map(|(id, _)| id.clone());
    let duplicates = state.duplicates.borrow().clone();
    let listed_duplicates = duplicates.iter().take(LISTED_DUPLICATE_COUNT_MAX);
    let list_warnings = |get_messages: fn(&Cell) -> &watch::Receiver<Vec<String>>| {
        Vec::from_iter(scope.cells.iter().flat_map(|cell| {
            let messages = get_messages(cell).borrow().clone().into_iter();
            messages.map(|message| add_cell_prefix(cell.get_name(), message))
        }))
    };
    Json(Overview {
        time_ms,
        age_ms: read_time_ms().saturating_sub(time_ms),
        signer,
        can_add_trust: cells.iter().any(|cell| cell.can_add_trust),
        can_remove_trust: cells.iter().any(|cell| cell.can_remove_trust),
        is_key_refused: cells.iter().all(|cell| cell.is_key_refused),
        decision_count: cells.iter().map(|cell| cell.decision_count).sum(),
        health: health.clone(),
        read_error: (cells.iter()).find_map(|cell| {
            Some(add_cell_prefix(
                cell.name.as_ref(),
                cell.read_error.as_ref()?,
            ))
        }),
        sites_time_ms: cells.iter().filter_map(|cell| cell.sites_time_ms).min(),
        cells,
        sites: Vec::from_iter(polls().flat_map(|(cell, snapshot)| list_sites(cell, snapshot))),
        pending_operations: pending_operations.collect(),
        pending_errors: list_pending_errors(&state),
        unfinished_moves: (scope.cells.iter())
            .filter_map(|cell| cell.move_alert.borrow().clone())
            .collect(),
        pending_operator_removals: state.pending_operator_removals.borrow().clone(),
        unread_operations: unread_operations.collect(),
        feed_warnings: list_warnings(|cell| &cell.feed_warnings),
        alerts: list_warnings(|cell| &cell.alerts),
        cloned_robots: cloned_robots.collect(),
        duplicate_count: duplicates.len(),
        duplicates: Vec::from_iter(listed_duplicates.map(|duplicate| DuplicateOverview {
            description: duplicate.to_string(),
            duplicate: duplicate.clone(),
        })),
        disks: Vec::from_iter(
            (scope.cells.iter().flat_map(|cell| list_disks(cell)))
                .filter(|disk| disk.value.forecast.is_low || scope.cells.len() == 1),
        ),
    })
}

fn list_pending_errors(state: &SharedState) -> Vec<String> {
    let mut errors = state.pending_errors.borrow().clone();
    errors.extend((state.cells.iter()).flat_map(|cell| cell.removal_alerts.borrow().clone()));
    errors
}

fn describe_cell(cell: &Cell, snapshot: &Snapshot, is_shared: bool) -> CellOverview {
    let (health, registry) = (&snapshot.health, &snapshot.registry);
    let (role, is_key_refused) = (cell.client.get_known_role(), health.is_key_refused());
    // A single cluster's pages read from a quorum, so the age of its copy does not concern them.
    let newest_error = match cell.get_name() {
        Some(_) => cell.registry.borrow().describe_staleness(),
        None => cell.registry.borrow().read_error.clone(),
    };
    let read_error = (newest_error.or_else(|| registry.read_error.clone()))
        .or_else(|| (registry.time_ms.is_none()).then(|| ApiError::UnknownSites.to_string()));
    let mut states = health.replicas.iter().map(|replica| replica.state);
    CellOverview {
        name: cell.get_name().cloned(),
        cluster_id: Some(health.cluster_id),
        role: role.map(|role| registry.site_directory.describe_role(role)),
        can_add_trust: !is_key_refused && !is_shared && role.is_none_or(Role::can_add_trust),
        can_remove_trust: !is_key_refused && role != Some(&Role::Viewer),
        is_key_refused,
        is_key_privileged: is_shared && role.is_some_and(Role::can_add_trust),
        decision_count: registry.sequence.unwrap_or(0),
        archived_decision_count: registry.start_sequence,
        read_error,
        sites_time_ms: registry.time_ms,
        replica_count: health.replicas.len(),
        ready_count: health.ready_count,
        quorum_size: health.quorum_size,
        has_quorum: health.has_quorum,
        is_health_unknown: !health.has_quorum && states.any(|state| state == ReplicaState::Unknown),
        tolerable_failure_count: health.tolerable_failure_count,
        data_loss: health.data_loss.clone(),
    }
}

fn describe_unusable_cell(failure: CellFailure) -> CellOverview {
    CellOverview {
        read_error: Some(failure.error.to_string()),
        name: failure.cell,
        is_health_unknown: true,
        ..CellOverview::default()
    }
}

fn list_sites(cell: &Cell, snapshot: &Snapshot) -> impl Iterator<Item = InCell<SiteOverview>> {
    let role = cell.client.get_known_role();
    snapshot.registry.sites.iter().filter_map(move |site| {
        let reports = snapshot.reports.get(&site.name);
        Some(cell.client.label_value(SiteOverview {
            summary: snapshot.registry.retired_zones.omit_zones(site),
            is_in_role: role.is_none_or(|role| role.can_change_site(site.id)),
            modes: *snapshot.samples.back()?.sites.get(&site.name)?,
            gateways: reports.map_or_else(Vec::new, |status| status.gateways.clone()),
        }))
    })
}

fn list_disks(cell: &Cell) -> Vec<InCell<DiskOverview>> {
    Vec::from_iter(cell.disks.borrow().iter().map(|forecast| {
        cell.client.label_value(DiskOverview {
            forecast: forecast.clone(),
            description: forecast.to_string(),
        })
    }))
}
