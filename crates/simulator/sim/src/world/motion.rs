//! The true positions of a site's robots. Their motion does not react to speed limits.

mod floor;
mod traffic;

use std::f64::consts::FRAC_PI_2;
use std::ops::Range;

use qlease_detection::Vector;

pub use self::floor::compute_floor_size_m;
pub(crate) use self::floor::{Floor, compute_segment_distance};
use self::traffic::Traffic;
use super::RobotIndex;
use super::random::RandomStream;
use crate::scenario::Motion;
use crate::time::RunTime;

/// The time between two control points of a trajectory.
const KNOT_INTERVAL_S: f64 = 0.05;
/// The robots are sorted by their x coordinate at every this many control points.
const SORT_INTERVAL: usize = 10;
/// How far a robot can be from its position at the last sort.
const SORT_ERROR_M: f64 = 3.0;
/// How long endless motion takes to stop at an end of its routes.
const REVERSAL_DURATION_S: f64 = 4.0;
/// The map ID in every simulated pose.
pub const SIMULATED_MAP_ID: &str = "floor-1";

/// Quadratic splines, so that position, velocity and the bound on acceleration agree exactly.
#[derive(Debug)]
pub(crate) struct Trajectories {
    pub(crate) floor: Floor,
    period: Range<RunTime>,
    is_endless: bool,
    robots: Range<RobotIndex>,
    /// By time, and then by robot.
    control_points: Vec<Vec<[f32; 2]>>,
    sorted_robots: Vec<Vec<(f32, RobotIndex)>>,
}

impl Trajectories {
    pub(super) fn new(
        motion: &Motion,
        robots: Range<RobotIndex>,
        period: Range<RunTime>,
        random: RandomStream,
    ) -> Self {
        let floor = Floor::new(motion.layout, robots.len());
        let mut traffic = Traffic::new(motion, &floor, robots.len(), random);
        let point_count =
            (period.end.duration_since(period.start).as_secs_f64() / KNOT_INTERVAL_S) as usize + 4;
        let control_points = Vec::from_iter((0..point_count).map(|_| {
            Vec::from_iter(
                traffic
                    .advance_time(KNOT_INTERVAL_S)
                    .map(|Vector(x, y)| [x as f32, y as f32]),
            )
        }));
        let sorted_robots =
            Vec::from_iter(control_points.iter().step_by(SORT_INTERVAL).map(|points| {
                let mut entries =
                    Vec::from_iter(points.iter().map(|[x, _]| *x).zip(robots.clone()));
                entries.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
                entries
            }));
        Self {
            floor,
            period,
            is_endless: motion.is_endless,
            robots,
            control_points,
            sorted_robots,
        }
    }

    /// Returns whether robots move at `time`. Other times are clamped.
    pub(crate) fn covers_time(&self, time: RunTime) -> bool {
        self.period.start <= time && (self.is_endless || time < self.period.end)
    }

    /// Returns the position and the velocity of `robot` at `time`.
    pub(crate) fn locate_robot(&self, robot: RobotIndex, time: RunTime) -> (Vector, Vector) {
        let (knot, fraction, rate) = self.find_knot(time);
        let [first, second, third] = [0, 1, 2].map(|offset| {
            Vector::from(
                self.control_points[knot + offset][(robot - self.robots.start) as usize]
                    .map(f64::from),
            )
        });
        let (slope, curvature) = (second - first, third - second * 2.0 + first);
        (
            (first + second) * 0.5 + slope * fraction + curvature * (fraction * fraction / 2.0),
            (slope + curvature * fraction) * (rate / KNOT_INTERVAL_S),
        )
    }

    /// Iterates over the robots within `radius_m` of `centre` at `time`, with their positions.
    pub(crate) fn find_robots(
        &self,
        centre: Vector,
        radius_m: f64,
        time: RunTime,
    ) -> impl Iterator<Item = (RobotIndex, Vector)> {
        let (knot, ..) = self.find_knot(time);
        let (entries, reach_m) = (
            &self.sorted_robots[knot / SORT_INTERVAL],
            radius_m + SORT_ERROR_M,
        );
        let [start, end] = [-reach_m, reach_m]
            .map(|offset_m| entries.partition_point(|(x, _)| f64::from(*x) < centre.0 + offset_m));
        entries[start..end]
            .iter()
            .filter(move |(_, robot)| {
                (f64::from(self.control_points[knot][(robot - self.robots.start) as usize][1])
                    - centre.1)
                    .abs()
                    < radius_m + 1.0
            })
            .map(move |&(_, robot)| (robot, self.locate_robot(robot, time).0))
            .filter(move |(_, position)| {
                (*position - centre).compute_squared_length() < radius_m * radius_m
            })
    }

    /// Returns the control point before `time`, the fraction of its interval, and the playback rate.
    fn find_knot(&self, time: RunTime) -> (usize, f64, f64) {
        let [elapsed_s, duration_s] =
            [time, self.period.end].map(|end| end.duration_since(self.period.start).as_secs_f64());
        let (offset_s, rate) = match self.is_endless {
            true => reflect_time(elapsed_s, duration_s),
            false => (elapsed_s.min(duration_s), 1.0),
        };
        let knots = offset_s / KNOT_INTERVAL_S;
        (knots as usize, knots.fract(), rate)
    }
}

/// Maps `elapsed_s` to a time from 0 to `duration_s` that runs forwards and backwards in turn, and returns
/// it with its derivative. That follows a sine at each end, so that no velocity jumps.
fn reflect_time(elapsed_s: f64, duration_s: f64) -> (f64, f64) {
    let ramp_s = REVERSAL_DURATION_S.min(duration_s / 2.0);
    let phase_s = elapsed_s % (2.0 * duration_s);
    let (linear_s, direction) = match phase_s < duration_s {
        true => (phase_s, 1.0),
        false => (2.0 * duration_s - phase_s, -1.0),
    };
    let distance_s = linear_s.min(duration_s - linear_s);
    let (sine, cosine) = (FRAC_PI_2 * distance_s / ramp_s).min(FRAC_PI_2).sin_cos();
    let warped_s = distance_s.max(ramp_s) - cosine * ramp_s / FRAC_PI_2;
    let is_first_half = linear_s < duration_s / 2.0;
    let offset_s = if is_first_half {
        warped_s
    } else {
        duration_s - warped_s
    };
    (offset_s, direction * sine)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::world::parse_world;

    #[test]
    fn endless_motion_is_continuous_and_its_velocity_is_its_derivative() {
        let world = parse_world(
            "duration_s = 20\nsites = [{ name = 'a', robot_count = 20 }]\nmotion.is_endless = true",
        );
        let (trajectories, mut late_distance_m) = (world.get_trajectories(0), 0.0);
        for time_ms in (0..400_000).step_by(10) {
            assert!(trajectories.covers_time(RunTime(time_ms * 1000)));
            let [(position, velocity), (next_position, next_velocity)] = [0, 10]
                .map(|step_ms| trajectories.locate_robot(3, RunTime((time_ms + step_ms) * 1000)));
            let step = next_position - position;
            assert!(
                (step - velocity * 0.01).compute_length() < 0.001,
                "{time_ms} ms"
            );
            assert!(
                (next_velocity - velocity).compute_length() < 0.025,
                "{time_ms} ms"
            );
            late_distance_m += step.compute_length() * f64::from(time_ms > 300_000);
        }
        assert!(late_distance_m > 30.0, "{late_distance_m} m");
    }

    #[test]
    fn robots_keep_moving_within_their_declared_acceleration_and_never_overlap() {
        for (layout, robot_count) in [("aisles", 250), ("grid", 300), ("aisles", 2), ("grid", 2)] {
            let world = parse_world(&format!(
                "sites = [{{ name = 'a', robot_count = {robot_count} }}]\nmotion.layout = '{layout}'"
            ));
            let (motion, trajectories) = (
                world.get_scenario().motion.as_ref().unwrap(),
                world.get_trajectories(0),
            );
            let mut speeds = Vec::new();
            for (robot, time_ms) in (0..robot_count)
                .flat_map(|robot| (0..30_000).step_by(70).map(move |time_ms| (robot, time_ms)))
            {
                let [(position, velocity), (_, next_velocity)] = [0, 10].map(|step_ms| {
                    trajectories.locate_robot(robot, RunTime((time_ms + step_ms) * 1000))
                });
                assert!(
                    (next_velocity - velocity).compute_length() / 0.01
                        <= motion.create_settings().acceleration_max_m_s2
                );
                let overlapping = trajectories.find_robots(
                    position,
                    motion.get_body_size_m() - 0.02,
                    RunTime(time_ms * 1000),
                );
                assert_eq!(
                    Vec::from_iter(overlapping.map(|(other, _)| other)),
                    [robot],
                    "{layout} at {time_ms} ms"
                );
                speeds.push(velocity.compute_length());
            }
            let mean_speed_m_s = speeds.iter().sum::<f64>() / speeds.len() as f64;
            assert!(
                mean_speed_m_s > 0.6,
                "{layout}: the mean speed is {mean_speed_m_s} m/s"
            );
        }
    }
}
