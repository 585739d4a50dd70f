//! Cluster health, and sites and zones with their robots by motion mode.

use axum::{Extension, Json};
use qlease_client::{ClusterHealth, DiskForecast, GatewayStatus, ModeCounts};
use qlease_core::RobotId;
use qlease_registry::{RobotStatus, Role, SiteSummary};
use serde::{Deserialize, Serialize};

use super::signer::Signer;
use super::{ApiResult, Path, Query, SharedState};
use crate::error::ApiError;
use crate::monitor::{Snapshot, read_time_ms};

#[derive(Serialize)]
pub(super) struct Overview {
    time_ms: u64,
    age_ms: u64,
    signer: Signer,
    can_add_trust: bool,
    can_remove_trust: bool,
    is_key_refused: bool,
    decision_count: u64,
    health: ClusterHealth,
    read_error: Option<String>,
    sites_time_ms: Option<u64>,
    sites: Vec<SiteOverview>,
    pending_operations: Vec<PendingOperation>,
    pending_errors: Vec<String>,
    unread_operations: Vec<UnreadOperation>,
    feed_warnings: Vec<String>,
    cloned_robots: Vec<RobotId>,
    disks: Vec<DiskOverview>,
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
struct PendingOperation {
    id: String,
    robot_count: usize,
}

#[derive(Serialize)]
struct SiteOverview {
    #[serde(flatten)]
    summary: SiteSummary,
    is_in_role: bool,
    modes: ModeCounts,
    gateways: Vec<GatewayStatus>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct HistoryQuery {
    site: Option<String>,
}

#[derive(Serialize)]
pub(super) struct HistorySample {
    time_ms: u64,
    modes: ModeCounts,
}

#[derive(Serialize)]
pub(super) struct Zone {
    name: String,
    modes: ModeCounts,
}

pub(super) async fn get_overview(
    state: SharedState,
    Extension(signer): Extension<Signer>,
) -> Json<Overview> {
    let snapshot = state.get_snapshot();
    let role = state.client.get_known_role();
    let is_key_refused = snapshot.health.is_key_refused();
    let sites = snapshot.registry.sites.iter().filter_map(|site| {
        let reports = snapshot.reports.get(&site.name);
        Some(SiteOverview {
            summary: site.clone(),
            is_in_role: role.is_none_or(|role| role.can_change_site(site.id)),
            modes: *snapshot.samples.back()?.sites.get(&site.name)?,
            gateways: reports
                .map(|status| status.gateways.clone())
                .unwrap_or_default(),
        })
    });
    let sites_time_ms = snapshot.registry.time_ms;
    let newest_error = state.registry.borrow().read_error.clone();
    let operations = state
        .operations
        .list_operations(|operation| operation.is_resending);
    let pending_operations = operations.into_iter().map(|operation| PendingOperation {
        id: operation.id,
        robot_count: operation.preview.robot_count,
    });
    let reports = snapshot.reports.values().flat_map(|site| &site.robots);
    let cloned_robots = reports.filter(|(_, report)| report.is_key_cloned);
    Json(Overview {
        time_ms: snapshot.time_ms,
        age_ms: read_time_ms().saturating_sub(snapshot.time_ms),
        signer,
        can_add_trust: !is_key_refused && role.is_none_or(Role::can_add_trust),
        can_remove_trust: !is_key_refused && role != Some(&Role::Viewer),
        is_key_refused,
        decision_count: snapshot.registry.sequence.unwrap_or(0),
        health: snapshot.health.clone(),
        read_error: newest_error
            .or_else(|| snapshot.registry.read_error.clone())
            .or_else(|| {
                sites_time_ms
                    .is_none()
                    .then(|| ApiError::UnknownSites.to_string())
            }),
        sites_time_ms,
        sites: sites.collect(),
        pending_operations: pending_operations.collect(),
        unread_operations: (state
            .operations
            .list_operations(|operation| operation.describe_unread_result().is_some())
            .into_iter())
        .filter_map(|operation| {
            Some(UnreadOperation {
                message: operation.describe_unread_result()?,
                id: operation.id,
            })
        })
        .collect(),
        pending_errors: state.pending_errors.borrow().clone(),
        cloned_robots: cloned_robots.map(|(id, _)| id.clone()).collect(),
        disks: Vec::from_iter(state.disks.borrow().iter().map(|forecast| DiskOverview {
            forecast: forecast.clone(),
            description: forecast.to_string(),
        })),
        feed_warnings: state.feed_warnings.borrow().clone(),
    })
}

pub(super) async fn get_history(
    state: SharedState,
    Query(query): Query<HistoryQuery>,
) -> ApiResult<Vec<HistorySample>> {
    let snapshot = state.get_snapshot();
    let site = query
        .site
        .map(|name| find_site(&snapshot, &name))
        .transpose()?;
    let samples = snapshot.samples.iter().map(|sample| {
        let sites = sample
            .sites
            .iter()
            .filter(|(name, _)| site.is_none_or(|site| site.name == **name));
        HistorySample {
            time_ms: sample.time_ms,
            modes: sites.map(|(_, counts)| *counts).sum(),
        }
    });
    Ok(Json(samples.collect()))
}

pub(super) async fn list_zones(
    state: SharedState,
    Path(name): Path<String>,
) -> ApiResult<Vec<Zone>> {
    let snapshot = state.get_snapshot();
    let site = find_site(&snapshot, &name)?;
    let mut zones: Vec<_> = site
        .zone_names
        .iter()
        .map(|name| Zone {
            name: name.clone(),
            modes: ModeCounts::default(),
        })
        .collect();
    let members = snapshot.registry.get_members(site.id).iter();
    for (robot, member) in members.filter(|(_, member)| member.status == RobotStatus::Active) {
        let mode = snapshot.get_mode(&name, robot, member.status);
        for zone_id in member
            .enrolment
            .iter()
            .flat_map(|enrolment| enrolment.zones.iter())
        {
            // The robot may have been read after the site, and be in a newer zone.
            if let Some(zone) = zones.get_mut(usize::from(zone_id.0)) {
                zone.modes.add_robot(mode);
            }
        }
    }
    Ok(Json(zones))
}

pub(super) fn get_sites(snapshot: &Snapshot) -> Result<&[SiteSummary], ApiError> {
    snapshot.registry.time_ms.ok_or(ApiError::UnknownSites)?;
    Ok(&snapshot.registry.sites)
}

pub(super) fn find_site<'a>(
    snapshot: &'a Snapshot,
    name: &str,
) -> Result<&'a SiteSummary, ApiError> {
    let site = get_sites(snapshot)?.iter().find(|site| site.name == name);
    site.ok_or_else(|| ApiError::NotFound(format!("site {name:?}")))
}
