//! Reads a floor of a site's map from a VDA 5050 3.0 `zoneSet`.
//!
//! Only `mapId`, `zoneId` and `vertices` are read, so a zone's type and its other properties stay
//! the fleet manager's concern.

use std::collections::BTreeSet;

use qlease_core::ZoneId;
use qlease_core::pose::COORDINATE_MAX_M;
use qlease_core::site_map::{Floor, ZonePolygon};
use qlease_registry::SiteSummary;
use serde::Deserialize;
use serde_json::Value;

/// The largest `zoneSet` file in bytes: 500 bytes of JSON for each vertex of the largest map.
pub const ZONE_SET_SIZE_MAX: u64 = 8 << 20;

/// Why a file gives no floor.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum ZoneSetError {
    #[error("file is not a VDA 5050 zoneSet: {0}")]
    Syntax(String),
    #[error("zone {0:?} encloses no area, expected at least 3 vertices that are not on one line")]
    NoArea(String),
    #[error(
        "zone {zone:?} has the coordinate {value}, expected metres and, as in a pose, at most {COORDINATE_MAX_M} from 0"
    )]
    CoordinateOutOfRange { zone: String, value: f64 },
}

/// A floor, and the zones of the file that it omits.
#[derive(Debug)]
pub struct ParsedFloor {
    /// The polygons of the zones that the site has.
    pub floor: Floor,
    /// The `zoneId` values that name no zone of the site.
    pub unknown_zones: BTreeSet<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Message {
    zone_set: ZoneSet,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct ZoneSet {
    map_id: String,
    zones: Vec<Zone>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Zone {
    zone_id: String,
    vertices: Vec<Vertex>,
}

#[derive(Deserialize)]
struct Vertex {
    x: f64,
    y: f64,
}

/// Parses `text`, which is a `zoneSet` message or the object inside one, against the zones of `site`.
pub fn parse_zone_set(text: &str, site: &SiteSummary) -> Result<ParsedFloor, ZoneSetError> {
    let convert_error = |error: serde_json::Error| ZoneSetError::Syntax(error.to_string());
    // The second pass reports an error with its line.
    let document: Value = serde_json::from_str(text).map_err(convert_error)?;
    if !document.is_object() {
        let message = "expected one JSON object; save each zoneSet in its own file";
        return Err(ZoneSetError::Syntax(message.into()));
    }
    let zone_set = match document.get("zoneSet") {
        Some(_) => serde_json::from_str(text).map(|message: Message| message.zone_set),
        None => serde_json::from_str(text),
    };
    let ZoneSet { map_id, zones } = zone_set.map_err(convert_error)?;
    let (mut polygons, mut unknown_zones) = (Vec::new(), BTreeSet::new());
    for zone in zones {
        let name = zone.zone_id.trim();
        match site.zone_names.iter().position(|known| known == name) {
            Some(index) => polygons.push(ZonePolygon {
                zone: ZoneId(index as u16),
                vertices_mm: convert_vertices(&zone)?,
            }),
            None => drop(unknown_zones.insert(zone.zone_id)),
        }
    }
    Ok(ParsedFloor {
        floor: Floor {
            map_id: map_id.trim().into(),
            polygons,
        },
        unknown_zones,
    })
}

fn convert_vertices(zone: &Zone) -> Result<Vec<[i32; 2]>, ZoneSetError> {
    let convert_coordinate = |value: f64| {
        if value.abs() > COORDINATE_MAX_M {
            let zone = zone.zone_id.clone();
            return Err(ZoneSetError::CoordinateOutOfRange { zone, value });
        }
        Ok((value * 1000.0).round() as i32)
    };
    let vertices = zone.vertices.iter();
    let mut vertices = vertices
        .map(|vertex| Ok([convert_coordinate(vertex.x)?, convert_coordinate(vertex.y)?]))
        .collect::<Result<Vec<_>, _>>()?;
    vertices.dedup();
    let has_turn = vertices.windows(3).any(|corner| {
        let [first, second] = [1, 2].map(|index| {
            [0, 1].map(|axis| i128::from(corner[index][axis]) - i128::from(corner[0][axis]))
        });
        first[0] * second[1] != first[1] * second[0]
    });
    if !has_turn {
        return Err(ZoneSetError::NoArea(zone.zone_id.clone()));
    }
    Ok(vertices)
}
