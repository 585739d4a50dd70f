//! The polygons of a site's zones on each of its floors.
//!
//! The site's [policy](crate::SitePolicy) holds the map's hash, so a robot can take the map from
//! any source, and stops using it with the last lease that names it.

use alloc::string::String;
use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::grant::ZONE_COUNT_MAX;
use crate::{Digest, ZoneId, ZoneSet};

/// The largest encoded map in bytes, which is about 16,000 vertices. It fits one radio object.
pub const SITE_MAP_SIZE_MAX: usize = 128 * 1024;
/// The longest map ID in bytes.
pub const MAP_ID_SIZE_MAX: usize = 255;

/// All floors of a site, in ascending order of their map IDs.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SiteMap {
    /// The floors.
    pub floors: Vec<Floor>,
}

/// The zones in one coordinate frame.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Floor {
    /// The name by which poses refer to the frame: VDA 5050's `mapId`.
    pub map_id: String,
    /// The polygons. They may overlap, and several may belong to one zone.
    pub polygons: Vec<ZonePolygon>,
}

/// An area of one zone.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ZonePolygon {
    /// The zone.
    pub zone: ZoneId,
    /// The x and y coordinates in millimetres, in either orientation. The last connects to the first.
    pub vertices_mm: Vec<[i32; 2]>,
}

/// Why a map is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum SiteMapError {
    #[error("map takes {0} bytes, the limit is {SITE_MAP_SIZE_MAX}; use fewer vertices")]
    TooLarge(usize),
    #[error("map ID {0:?} is invalid, expected 1 to {MAP_ID_SIZE_MAX} bytes")]
    InvalidMapId(String),
    #[error("map ID {0:?} is repeated or out of order")]
    UnorderedFloor(String),
    #[error("a polygon has {0} vertices, expected at least 3")]
    TooFewVertices(usize),
    #[error("zone ID {0} is not below {ZONE_COUNT_MAX}")]
    InvalidZone(ZoneId),
}

impl SiteMap {
    /// Computes the hash that the site's policy holds.
    pub fn compute_hash(&self) -> Digest {
        Digest::compute("qlease/site-map", self)
    }

    /// Checks the size, the map IDs and the polygons.
    pub fn validate(&self) -> Result<(), SiteMapError> {
        let size = borsh::object_length(self).unwrap_or(usize::MAX);
        if size > SITE_MAP_SIZE_MAX {
            return Err(SiteMapError::TooLarge(size));
        }
        let mut previous_id = None;
        for floor in &self.floors {
            if !(1..=MAP_ID_SIZE_MAX).contains(&floor.map_id.len()) {
                return Err(SiteMapError::InvalidMapId(floor.map_id.clone()));
            }
            if previous_id.replace(&floor.map_id) >= Some(&floor.map_id) {
                return Err(SiteMapError::UnorderedFloor(floor.map_id.clone()));
            }
        }
        for polygon in self.iter_polygons() {
            if polygon.vertices_mm.len() < 3 {
                return Err(SiteMapError::TooFewVertices(polygon.vertices_mm.len()));
            }
            if usize::from(polygon.zone.0) >= ZONE_COUNT_MAX {
                return Err(SiteMapError::InvalidZone(polygon.zone));
            }
        }
        Ok(())
    }

    /// Iterates over the polygons of all floors.
    pub fn iter_polygons(&self) -> impl Iterator<Item = &ZonePolygon> {
        self.floors.iter().flat_map(|floor| &floor.polygons)
    }
}

/// Finds the zones at a position.
#[derive(Clone, Debug, Default)]
pub struct ZoneLocator {
    floors: Vec<(String, Vec<BoundedPolygon>)>,
}

impl ZoneLocator {
    /// Validates and indexes `map`.
    pub fn new(map: &SiteMap) -> Result<Self, SiteMapError> {
        map.validate()?;
        let floors = map.floors.iter().map(|floor| {
            let polygons = floor.polygons.iter().map(BoundedPolygon::new);
            (floor.map_id.clone(), polygons.collect())
        });
        Ok(Self {
            floors: floors.collect(),
        })
    }

    /// Returns every zone within `radius_m` of `centre_m`, or `None` if the map has no floor `map_id`
    /// or an argument is not finite. The set is empty outside all zones.
    pub fn find_touched_zones(
        &self,
        map_id: &str,
        centre_m: [f64; 2],
        radius_m: f64,
    ) -> Option<ZoneSet> {
        let (_, polygons) = self.floors.iter().find(|(id, _)| id == map_id)?;
        let is_finite = centre_m.iter().all(|value| value.is_finite()) && radius_m.is_finite();
        (is_finite && radius_m >= 0.0).then(|| {
            let touched = polygons
                .iter()
                .filter(|polygon| polygon.touches_disc(centre_m, radius_m));
            touched.map(|polygon| polygon.zone).collect()
        })
    }
}

/// A polygon in metres with its bounding box.
#[derive(Clone, Debug)]
struct BoundedPolygon {
    lower_corner: [f64; 2],
    upper_corner: [f64; 2],
    zone: ZoneId,
    vertices: Vec<[f64; 2]>,
}

impl BoundedPolygon {
    fn new(polygon: &ZonePolygon) -> Self {
        let convert_vertex = |vertex: &[i32; 2]| vertex.map(|value| f64::from(value) / 1000.0);
        let vertices = Vec::from_iter(polygon.vertices_mm.iter().map(convert_vertex));
        let find_corner = |select: fn(f64, f64) -> f64| {
            [0, 1].map(|axis| {
                let values = vertices.iter().map(|vertex| vertex[axis]);
                values.fold(vertices[0][axis], select)
            })
        };
        Self {
            lower_corner: find_corner(f64::min),
            upper_corner: find_corner(f64::max),
            zone: polygon.zone,
            vertices,
        }
    }

    /// Uses the non-zero winding rule, so a polygon that overlaps itself has no hole.
    fn touches_disc(&self, centre: [f64; 2], radius: f64) -> bool {
        let is_outside_box = (0..2).any(|axis| {
            centre[axis] + radius < self.lower_corner[axis]
                || centre[axis] - radius > self.upper_corner[axis]
        });
        if is_outside_box {
            return false;
        }
        let mut winding_number = 0;
        let mut start = self.vertices[self.vertices.len() - 1];
        for &end in &self.vertices {
            let edge = [end[0] - start[0], end[1] - start[1]];
            let offset = [centre[0] - start[0], centre[1] - start[1]];
            if compute_squared_distance(offset, edge) <= radius * radius {
                return true;
            }
            let is_left = edge[0] * offset[1] > edge[1] * offset[0];
            match (start[1] <= centre[1], end[1] <= centre[1]) {
                (true, false) if is_left => winding_number += 1,
                (false, true) if !is_left => winding_number -= 1,
                _ => {}
            }
            start = end;
        }
        winding_number != 0
    }
}

/// Computes the squared distance from `point` to the segment from the origin to `end`.
fn compute_squared_distance(point: [f64; 2], end: [f64; 2]) -> f64 {
    let squared_length = (end[0] * end[0] + end[1] * end[1]).max(f64::MIN_POSITIVE);
    let fraction = ((point[0] * end[0] + point[1] * end[1]) / squared_length).clamp(0.0, 1.0);
    let difference = [point[0] - fraction * end[0], point[1] - fraction * end[1]];
    difference[0] * difference[0] + difference[1] * difference[1]
}
