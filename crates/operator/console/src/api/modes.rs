//! The robots of the fleet, a site or a zone by motion mode.

use axum::Json;
use qlease_client::ModeCounts;
use qlease_registry::RobotStatus;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use super::scope::SiteLocation;
use super::{ApiResult, Path, Query, Scope};
use crate::monitor::{ModeSample, Snapshot};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct HistoryQuery {
    site: Option<String>,
    #[serde(rename = "cell")]
    _cell: Option<IgnoredAny>,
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

pub(super) async fn get_history(
    scope: Scope,
    Query(query): Query<HistoryQuery>,
) -> ApiResult<Vec<HistorySample>> {
    let snapshots = match &query.site {
        Some(name) => vec![scope.find_site(name)?.snapshot],
        None => Vec::from_iter(scope.cells.iter().map(|cell| cell.get_snapshot())),
    };
    // Cells are polled independently. The longest history gives the times, and its last sample takes
    // the newest of every cell.
    let reference = (snapshots.iter().map(|snapshot| &snapshot.samples))
        .max_by_key(|samples| samples.len())
        .expect("a scope has a cell");
    let samples = reference.iter().enumerate().map(|(index, sample)| {
        let end_time_ms = reference
            .get(index + 1)
            .map_or(u64::MAX, |next| next.time_ms);
        let sites = (snapshots.iter())
            .filter_map(|snapshot| find_sample_before(snapshot, end_time_ms))
            .flat_map(|sample| &sample.sites)
            .filter(|(name, _)| query.site.as_ref().is_none_or(|site| site == *name));
        HistorySample {
            time_ms: sample.time_ms,
            modes: sites.map(|(_, counts)| *counts).sum(),
        }
    });
    Ok(Json(samples.collect()))
}

pub(super) async fn list_zones(scope: Scope, Path(name): Path<String>) -> ApiResult<Vec<Zone>> {
    let SiteLocation { snapshot, site, .. } = scope.find_site(&name)?;
    let open_zones = snapshot.registry.retired_zones.iter_open_zones(&site);
    let mut zones = std::collections::BTreeMap::from_iter(open_zones.map(|(zone_id, name)| {
        (
            zone_id,
            Zone {
                name: name.clone(),
                modes: ModeCounts::default(),
            },
        )
    }));
    let members = snapshot.registry.get_members(site.id).iter();
    for (robot, member) in members.filter(|(_, member)| member.status == RobotStatus::Active) {
        let mode = snapshot.get_mode(&name, robot, member.status);
        for zone_id in member
            .enrolment
            .iter()
            .flat_map(|enrolment| enrolment.zones.iter())
        {
            // The robot may have been read after the site, and be in a newer zone.
            if let Some(zone) = zones.get_mut(&zone_id) {
                zone.modes.add_robot(mode);
            }
        }
    }
    Ok(Json(zones.into_values().collect()))
}

fn find_sample_before(snapshot: &Snapshot, end_time_ms: u64) -> Option<&ModeSample> {
    let count = (snapshot.samples).partition_point(|sample| sample.time_ms < end_time_ms);
    Some(&snapshot.samples[count.checked_sub(1)?])
}
