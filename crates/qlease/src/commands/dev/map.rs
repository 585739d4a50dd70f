//! The map on which the robots of `qlease dev` drive.

use qlease_client::Client;
use qlease_core::floor_plan::convert_to_mm;
use qlease_core::site_map::{Floor, ZonePolygon};
use qlease_core::{SiteId, ZoneId};
use qlease_registry::{Command, ConfigurationChange, SiteSettingsChange};
use qlease_sim::{SIMULATED_MAP_ID, compute_floor_size_m};

use super::fleet::{LAYOUT, ZONE_COUNT};

const COLUMN_COUNT: u16 = 4;
/// The poses in the manual's examples are in `zone-0` at any fleet size.
const ZONE_SIZE_MIN_M: [f64; 2] = [16.0, 8.0];
/// How far the zones extend below 0.
const MARGIN_M: f64 = 1.0;

/// Adds or replaces the simulated floor in the map of `site`, unless it already fits `robot_count`.
pub async fn publish_floor(client: &Client, site: &str, robot_count: u32) -> anyhow::Result<()> {
    let (site_id, floor) = (SiteId::from_name(site), create_floor(robot_count));
    let expected_version = client.get_configuration().await?.version;
    let mut map = client.get_site_settings(site_id).await?.map;
    match map
        .floors
        .binary_search_by(|other| other.map_id.cmp(&floor.map_id))
    {
        Ok(index) if map.floors[index] == floor => return Ok(()),
        Ok(index) => map.floors[index] = floor,
        Err(index) => map.floors.insert(index, floor),
    }
    let command = Command::Configure {
        expected_version,
        change: ConfigurationChange::ChangeSiteSettings(site_id, SiteSettingsChange::Map(map)),
    };
    let record = client
        .submit_command(command, "simulated map")
        .await?
        .record;
    let outcome = &record.outcomes[0];
    anyhow::ensure!(outcome.is_applied(), "the outcome is {outcome:?}");
    Ok(())
}

/// Divides the floor into a grid of zones.
fn create_floor(robot_count: u32) -> Floor {
    let floor_size_m = compute_floor_size_m(LAYOUT, robot_count as usize);
    let cell_counts = [COLUMN_COUNT, ZONE_COUNT / COLUMN_COUNT];
    let locate_corner = |indexes: [u16; 2]| {
        convert_to_mm([0, 1].map(|axis| {
            let size_m = (floor_size_m[axis] + MARGIN_M) / f64::from(cell_counts[axis]);
            f64::from(indexes[axis]) * size_m.max(ZONE_SIZE_MIN_M[axis]) - MARGIN_M
        }))
    };
    let polygons = (0..ZONE_COUNT).map(|zone| {
        let (column, row) = (zone % COLUMN_COUNT, zone / COLUMN_COUNT);
        let corners = [[0, 0], [1, 0], [1, 1], [0, 1]];
        ZonePolygon {
            zone: ZoneId(zone),
            vertices_mm: Vec::from(corners.map(|[x, y]| locate_corner([column + x, row + y]))),
        }
    });
    Floor {
        map_id: SIMULATED_MAP_ID.into(),
        polygons: polygons.collect(),
    }
}
