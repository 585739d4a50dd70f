//! A site's signed map, and the positions that its gateways report.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Json;
use qlease_client::{ReportedMode, SitePositions};
use qlease_core::floor_plan::PositionMm;
use qlease_core::pose::MapTag;
use qlease_core::{RobotId, SiteId};
use qlease_net::CallTimeout;
use qlease_registry::RobotStatus;
use serde::Serialize;
use tokio::time::Instant;

use super::scope::SiteLocation;
use super::{ApiResult, Path, Scope};

/// `idle` exceeds the time for which a gateway waits for the replicas to confirm the key.
const FETCH_TIMEOUT: CallTimeout = CallTimeout {
    idle: Duration::from_millis(3500),
    total: Duration::from_secs(10),
};
/// Pages share a result for this long, so that the gateways' load does not depend on their number.
const RESULT_LIFETIME: Duration = Duration::from_millis(500);
/// A position that was older when its gateway answered is only the robot's last known one.
const CURRENT_AGE_MAX_MS: u32 = 3000;

/// The latest positions of one site, with the end of their fetch. It is locked during a fetch.
type CacheEntry = tokio::sync::Mutex<Option<(Instant, Arc<SitePositions>)>>;

#[derive(Default)]
pub(crate) struct PositionCache(Mutex<BTreeMap<SiteId, Arc<CacheEntry>>>);

impl PositionCache {
    /// Returns a recent result for `site`, or else that of `fetch`.
    async fn get_or_fetch(
        &self,
        site: SiteId,
        fetch: impl Future<Output = SitePositions>,
    ) -> Arc<SitePositions> {
        let entry = {
            let mut entries = self.0.lock().expect("no holder panics");
            entries.entry(site).or_default().clone()
        };
        let mut entry = entry.lock().await;
        if let Some((time, positions)) = &*entry
            && time.elapsed() < RESULT_LIFETIME
        {
            return positions.clone();
        }
        let positions = Arc::new(fetch.await);
        *entry = Some((Instant::now(), positions.clone()));
        positions
    }
}

#[derive(Serialize)]
pub(super) struct Floor {
    map_id: String,
    map_tag: MapTag,
    polygons: Vec<Polygon>,
}

#[derive(Serialize)]
struct Polygon {
    zone: String,
    vertices_mm: Vec<PositionMm>,
}

#[derive(Serialize)]
pub(super) struct Positions {
    groups: Vec<RobotGroup>,
    unmatched: Vec<UnmatchedDetection>,
    unlocated_count: usize,
    warnings: Vec<String>,
}

/// The robots that are drawn alike, so that each costs only its ID and its position.
#[derive(Serialize)]
struct RobotGroup {
    #[serde(flatten)]
    key: GroupKey,
    ids: Vec<RobotId>,
    positions_mm: Vec<PositionMm>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
struct GroupKey {
    map_tag: MapTag,
    is_revoked: bool,
    mode: ReportedMode,
    is_current: bool,
    is_proxied: bool,
}

#[derive(Serialize)]
struct UnmatchedDetection {
    map_tag: MapTag,
    position_mm: PositionMm,
    reported_by: RobotId,
}

pub(super) async fn list_floors(scope: Scope, Path(name): Path<String>) -> ApiResult<Vec<Floor>> {
    let SiteLocation { cell, site, .. } = scope.find_site(&name)?;
    let settings = cell.get_read_client().get_site_settings(site.id).await?;
    let floors = settings.map.floors.into_iter().map(|floor| Floor {
        map_tag: MapTag::compute(&floor.map_id),
        map_id: floor.map_id,
        // The map can be newer than `site`. The page reads it again for the next site version.
        polygons: Vec::from_iter(floor.polygons.into_iter().filter_map(|polygon| {
            Some(Polygon {
                zone: site.zone_names.get(usize::from(polygon.zone.0))?.clone(),
                vertices_mm: polygon.vertices_mm,
            })
        })),
    });
    Ok(Json(floors.collect()))
}

pub(super) async fn list_positions(scope: Scope, Path(name): Path<String>) -> ApiResult<Positions> {
    let SiteLocation {
        cell,
        snapshot,
        site,
    } = scope.find_site(&name)?;
    let directory = &snapshot.registry.gateway_directory;
    let gateways = cell.client.list_site_gateways(&name, directory);
    let fetch = cell.client.fetch_positions(&gateways, FETCH_TIMEOUT);
    let positions = cell.positions.get_or_fetch(site.id, fetch).await;

    let (mut groups, mut unmatched, mut unlocated_count) = (BTreeMap::new(), Vec::new(), 0);
    // The registry decides which robots exist and are revoked, so a gateway can invent neither.
    for (id, member) in snapshot.registry.get_members(site.id).iter() {
        let Some(position) = positions.robots.get(id) else {
            unlocated_count += 1;
            continue;
        };
        let key = GroupKey {
            map_tag: position.map,
            is_revoked: member.status != RobotStatus::Active,
            mode: snapshot.get_mode(&name, id, member.status),
            is_current: position.age_ms <= CURRENT_AGE_MAX_MS,
            is_proxied: (member.enrolment.as_ref())
                .is_some_and(|enrolment| enrolment.terms.is_proxied()),
        };
        let group = groups.entry(key).or_insert_with(|| RobotGroup {
            key,
            ids: Vec::new(),
            positions_mm: Vec::new(),
        });
        group.ids.push(id.clone());
        group.positions_mm.push(position.position_mm);
        let detections = position.unmatched_mm.iter();
        unmatched.extend(detections.map(|&position_mm| UnmatchedDetection {
            map_tag: position.map,
            position_mm,
            reported_by: id.clone(),
        }));
    }
    let mut warnings = positions.warnings.clone();
    if gateways.is_empty() {
        warnings.push("the operator configuration lists no gateway for this site".into());
    }
    Ok(Json(Positions {
        groups: groups.into_values().collect(),
        unmatched,
        unlocated_count,
        warnings,
    }))
}
