//! Names the robots whose extrapolated paths come near each other, so that they exchange key proofs
//! before they meet.
//!
//! Two robots are near within the larger of their radii. A search reads the grid cells within its radius,
//! or one cell, of its path. A path is listed in the cells within the rest of its own radius. Both are
//! bounded, so the cost of a site is linear in its robots.
//! An introduction grants no trust. A false position gains only proofs that any robot can request.

use std::hash::BuildHasher;
use std::ops::RangeInclusive;
use std::time::Duration;

use hashbrown::{DefaultHashBuilder, HashMap};
use parking_lot::Mutex;
use qlease_core::pose::{MapTag, PoseValues};
use qlease_core::{GrantIndex, MonotonicTime};
use smallvec::SmallVec;

/// The most robots that one search names, nearest first.
const INTRODUCTION_COUNT_MAX: usize = 96;

const CELL_SIZE_M: f32 = 8.0;
/// How far a path extends beyond its report: a period, a lost sync, and the longest horizon.
const PATH_DURATION: Duration = Duration::from_secs(3);
/// A faster robot is treated as having this speed, which bounds the cells of its path.
const SPEED_MAX_M_S: f32 = 8.0;
/// What is added to a robot's neighbour radius, for two robots' turns and acceleration until the horizon.
const RADIUS_MARGIN_M: f32 = 3.0;
/// The same for the shorter horizon within which a robot needs every pose of a peer.
const IMMINENT_MARGIN_M: f32 = 1.0;
/// The most paths in a cell, eight for each square metre. Robots that all report one position exceed it.
const CELL_PATH_COUNT_MAX: usize = 512;
/// The most paths that one search examines.
const EXAMINED_COUNT_MAX: usize = 4096;
const SHARD_COUNT: usize = 256;

/// A robot's straight path from its last report.
#[derive(Clone, Copy, Debug)]
pub(super) struct Path {
    robot: GrantIndex,
    map_id: u32,
    position_m: [f32; 2],
    velocity_m_s: [f32; 2],
    radius_m: f32,
    start_time: MonotonicTime,
    /// The lowest coordinates of the cells that list the path.
    first_cell: [i32; 2],
}

impl Path {
    pub(super) fn new(robot: GrantIndex, pose: &PoseValues, start_time: MonotonicTime) -> Self {
        let [vx, vy] = pose.velocity_m_s.map(|component| component as f32);
        let scale = (SPEED_MAX_M_S / vx.hypot(vy)).min(1.0);
        let mut path = Self {
            robot,
            map_id: pose.map.0,
            position_m: pose.position_m.map(|coordinate| coordinate as f32),
            velocity_m_s: [vx * scale, vy * scale],
            radius_m: pose.neighbour_radius_m as f32 + RADIUS_MARGIN_M,
            start_time,
            first_cell: [0; 2],
        };
        path.first_cell = path.find_listing_cells().map(|range| *range.start());
        path
    }

    pub(super) fn get_position_m(&self) -> [f32; 2] {
        self.position_m
    }

    /// Returns the map and the time of [`Self::get_position_m`].
    pub(super) fn get_origin(&self) -> (MapTag, MonotonicTime) {
        (MapTag(self.map_id), self.start_time)
    }

    fn extrapolate_position(&self, time: MonotonicTime) -> [f32; 2] {
        let elapsed_s = (time.as_micros() as i64 - self.start_time.as_micros() as i64) as f32 / 1e6;
        [0, 1].map(|axis| self.position_m[axis] + self.velocity_m_s[axis] * elapsed_s)
    }

    fn find_listing_cells(&self) -> CellRanges {
        self.find_cells(
            self.start_time,
            self.start_time + PATH_DURATION,
            (self.radius_m - CELL_SIZE_M).max(0.0),
        )
    }

    /// Finds the cells within `radius_m` of the path's bounding box from `start` to `end`.
    fn find_cells(&self, start: MonotonicTime, end: MonotonicTime, radius_m: f32) -> CellRanges {
        let [first, last] = [start, end].map(|time| self.extrapolate_position(time));
        let find_cell = |coordinate_m: f32| (coordinate_m / CELL_SIZE_M).floor() as i32;
        [0, 1].map(|axis| {
            find_cell(first[axis].min(last[axis]) - radius_m)
                ..=find_cell(first[axis].max(last[axis]) + radius_m)
        })
    }

    /// Computes the square of the least distance to `other` from `now` for `horizon_s`.
    fn compute_approach_m2(&self, other: &Self, now: MonotonicTime, horizon_s: f32) -> f32 {
        let [own, peer] = [self, other].map(|path| path.extrapolate_position(now));
        let [x, y] = [0, 1].map(|axis| peer[axis] - own[axis]);
        let [vx, vy] = [0, 1].map(|axis| other.velocity_m_s[axis] - self.velocity_m_s[axis]);
        let closest_s = (-(x * vx + y * vy) / (vx * vx + vy * vy + 1e-9)).clamp(0.0, horizon_s);
        (x + vx * closest_s).powi(2) + (y + vy * closest_s).powi(2)
    }
}

type CellRanges = [RangeInclusive<i32>; 2];
/// The map and the coordinates.
type CellKey = (u32, [i32; 2]);
type Shard = Mutex<HashMap<CellKey, Vec<Path>>>;

/// The paths of a site's robots. Threads that work on different cells rarely share a lock.
#[derive(Debug)]
pub(super) struct PathGrid {
    hasher: DefaultHashBuilder,
    shards: Box<[Shard]>,
}

impl Default for PathGrid {
    fn default() -> Self {
        Self {
            hasher: DefaultHashBuilder::default(),
            shards: (0..SHARD_COUNT).map(|_| Mutex::default()).collect(),
        }
    }
}

impl PathGrid {
    /// Replaces a robot's `held` path, which the caller keeps between calls, with `path`.
    pub(super) fn replace_path(&self, held: &mut Option<Path>, path: Option<Path>) {
        let list_cells = |path: &Option<Path>| -> SmallVec<[CellKey; 4]> {
            let paths = path.iter();
            paths
                .flat_map(|path| iter_cells(path.map_id, path.find_listing_cells()))
                .collect()
        };
        let previous = std::mem::replace(held, path);
        let (old_cells, new_cells) = (list_cells(&previous), list_cells(&path));
        let added_cells = new_cells.iter().filter(|key| !old_cells.contains(key));
        for key in old_cells.iter().chain(added_cells) {
            let mut shard = self.select_shard(key).lock();
            let paths = shard.entry(*key).or_default();
            // A grant index can pass to another robot, so the time is part of a path's identity.
            let index = previous.and_then(|previous| {
                paths.iter().position(|other| {
                    (other.robot, other.start_time) == (previous.robot, previous.start_time)
                })
            });
            if let Some(index) = index {
                paths.swap_remove(index);
            }
            if new_cells.contains(key) && paths.len() < CELL_PATH_COUNT_MAX {
                paths.extend(path);
            }
            if paths.is_empty() {
                shard.remove(key);
            }
        }
    }

    /// Finds the robots that come near `own` from `now` for `horizon`, in index order, and says of each
    /// whether it can do so within `imminent_horizon`.
    pub(super) fn find_near_robots(
        &self,
        now: MonotonicTime,
        own: &Path,
        [horizon, imminent_horizon]: [Duration; 2],
    ) -> Vec<(GrantIndex, bool)> {
        let horizon = horizon.min(PATH_DURATION);
        let ranges = own.find_cells(now, now + horizon, own.radius_m.max(CELL_SIZE_M));
        let first_cell = ranges.clone().map(|range| *range.start());
        let mut near = SmallVec::<[(f32, GrantIndex, bool); 64]>::new();
        let mut examined_count = 0;
        for key in iter_cells(own.map_id, ranges) {
            let shard = self.select_shard(&key).lock();
            for path in shard.get(&key).into_iter().flatten() {
                examined_count += 1;
                // Only the first cell that a path and the search share counts.
                let shared_cell = [0, 1].map(|axis| path.first_cell[axis].max(first_cell[axis]));
                if shared_cell != key.1
                    || path.robot == own.robot
                    || path.start_time + PATH_DURATION <= now
                {
                    continue;
                }
                let radius_m = own.radius_m.max(path.radius_m);
                // Proxied vehicles check no neighbour, and have no radius.
                if radius_m <= RADIUS_MARGIN_M {
                    continue;
                }
                let approach_m2 = own.compute_approach_m2(path, now, horizon.as_secs_f32());
                if approach_m2 <= radius_m.powi(2) {
                    let approach_m2 =
                        own.compute_approach_m2(path, now, imminent_horizon.as_secs_f32());
                    let imminent_radius_m = radius_m - RADIUS_MARGIN_M + IMMINENT_MARGIN_M;
                    near.push((
                        approach_m2,
                        path.robot,
                        approach_m2 <= imminent_radius_m.powi(2),
                    ));
                }
            }
            if examined_count >= EXAMINED_COUNT_MAX {
                break;
            }
        }
        if near.len() > INTRODUCTION_COUNT_MAX {
            near.select_nth_unstable_by(INTRODUCTION_COUNT_MAX, |left, right| {
                left.0.total_cmp(&right.0).then(left.1.cmp(&right.1))
            });
            near.truncate(INTRODUCTION_COUNT_MAX);
        }
        let mut robots = Vec::from_iter(
            near.into_iter()
                .map(|(_, robot, is_imminent)| (robot, is_imminent)),
        );
        robots.sort_unstable();
        robots.dedup_by_key(|(robot, _)| *robot);
        robots
    }

    fn select_shard(&self, key: &CellKey) -> &Shard {
        &self.shards[self.hasher.hash_one(key) as usize % SHARD_COUNT]
    }
}

fn iter_cells(map_id: u32, [columns, rows]: CellRanges) -> impl Iterator<Item = CellKey> {
    columns.flat_map(move |column| rows.clone().map(move |row| (map_id, [column, row])))
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const HORIZON: Duration = Duration::from_millis(1200);
    const START: MonotonicTime = MonotonicTime(10_000_000);

    fn create_pose(position_m: [f64; 2], velocity_m_s: [f64; 2]) -> PoseValues {
        PoseValues {
            map: MapTag(0),
            position_m,
            velocity_m_s,
            position_sigma_m: 0.0,
            velocity_sigma_m_s: 0.0,
            acceleration_max_m_s2: 0.0,
            neighbour_radius_m: 3.0,
        }
    }

    #[test]
    fn search_equals_a_comparison_of_all_pairs_while_robots_move_and_leave() {
        let (grid, mut rng) = (PathGrid::default(), ChaCha8Rng::seed_from_u64(1));
        let (mut paths, mut introduction_count) = (vec![None; 400], 0);
        for step in 0..2000 {
            let (now, index) = (START + Duration::from_millis(step), step as usize % 400);
            let position_m = [0; 2].map(|_| rng.random_range(-30.0..30.0));
            let velocity_m_s = [0; 2].map(|_| rng.random_range(-4.0..4.0));
            let (robot, map_id) = (GrantIndex(index as u32), rng.random_range(0..2));
            let pose = PoseValues {
                map: MapTag(map_id),
                neighbour_radius_m: if index % 100 == 0 { 9.0 } else { 3.0 },
                ..create_pose(position_m, velocity_m_s)
            };
            let own = Path::new(robot, &pose, now);
            grid.replace_path(&mut paths[index], rng.random_bool(0.9).then_some(own));
            let is_near = |path: &&Path| {
                let distances_m = (0..=1200).map(|elapsed_ms| {
                    let time = now + Duration::from_millis(elapsed_ms);
                    let [a, b] = [&own, *path].map(|path| path.extrapolate_position(time));
                    (a[0] - b[0]).hypot(a[1] - b[1])
                });
                (path.map_id == map_id && path.robot != robot)
                    && own.compute_approach_m2(path, now, 0.0) < 900.0
                    && distances_m.fold(f32::MAX, f32::min) <= own.radius_m.max(path.radius_m)
            };
            let near = paths.iter().flatten().filter(is_near);
            let expected = Vec::from_iter(near.map(|path| path.robot));
            let found = grid.find_near_robots(now, &own, [HORIZON; 2]);
            assert_eq!(
                Vec::from_iter(found.into_iter().map(|(robot, _)| robot)),
                expected
            );
            introduction_count += expected.len();
        }
        assert!(introduction_count > 10_000, "{introduction_count}");
        for path in &mut paths {
            grid.replace_path(path, None);
        }
        assert!(grid.shards.iter().all(|shard| shard.lock().is_empty()));
    }

    #[test]
    fn crowd_is_limited_to_the_nearest_robots_with_recent_reports() {
        let grid = PathGrid::default();
        let create_path = |index: u32| {
            let position_m = [f64::from(index) / 1000.0, 0.0];
            Path::new(GrantIndex(index), &create_pose(position_m, [0.0; 2]), START)
        };
        for index in 0..5000 {
            grid.replace_path(&mut None, Some(create_path(index)));
        }
        let search = |now| grid.find_near_robots(now, &create_path(0), [Duration::MAX, HORIZON]);
        assert_eq!(
            search(START),
            Vec::from_iter((1..=96).map(|index| (GrantIndex(index), true)))
        );
        assert_eq!(search(START + PATH_DURATION), []);
        let shard = grid.select_shard(&(0, [0, 0])).lock();
        assert_eq!(shard[&(0, [0, 0])].len(), CELL_PATH_COUNT_MAX);
    }

    #[test]
    fn robots_without_a_radius_are_introduced_only_to_those_with_one() {
        let grid = PathGrid::default();
        let paths = [(0, 0.0), (1, 0.0), (2, 5.0)].map(|(index, neighbour_radius_m)| {
            let pose = PoseValues {
                neighbour_radius_m,
                ..create_pose([f64::from(index * index), 0.0], [0.0; 2])
            };
            Path::new(GrantIndex(index), &pose, START)
        });
        paths
            .iter()
            .for_each(|&path| grid.replace_path(&mut None, Some(path)));
        let counts = paths.map(|path| grid.find_near_robots(START, &path, [HORIZON; 2]).len());
        assert_eq!(counts, [1, 1, 2]);
    }

    #[test]
    fn extreme_speed_touches_a_bounded_number_of_cells() {
        for position_m in [[7.9, 7.9], [-2e6, 2e6]] {
            let path = Path::new(GrantIndex(0), &create_pose(position_m, [3e4, -3e4]), START);
            assert!(iter_cells(0, path.find_listing_cells()).count() <= 16);
        }
    }
}
