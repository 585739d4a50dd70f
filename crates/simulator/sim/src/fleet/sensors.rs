//! What a robot's localisation and detector report, and where impostors stand to deceive them.

use std::f64::consts::TAU;
use std::time::Duration;

use qlease_detection::{
    Detection, DetectionSettings, ERROR_BOUND_SIGMA_COUNT, ObjectClass, OwnPose, Vector,
};

use crate::scenario::{Attack, Motion, Noise};
use crate::time::RunTime;
use crate::world::{
    RandomStream, RobotIndex, SIMULATED_MAP_ID, Trajectories, World, compute_segment_distance,
};

const SENSOR_RANGE_M: f64 = 8.0;
const MISS_PROBABILITY: f64 = 0.01;
/// What remains of a localisation error after one check, for a correlation time of 2 s.
const ERROR_DECAY: f64 = 0.95;
/// The positions around its victim among which a swapping impostor chooses.
const SWAP_POSITION_COUNT: u32 = 24;

/// A robot's true position.
#[derive(Clone, Copy)]
pub(super) struct Body {
    pub(super) robot: RobotIndex,
    pub(super) position: Vector,
}

/// One scan. `bodies` has the source of each detection.
pub(super) struct Measurement {
    pub(super) pose: OwnPose,
    pub(super) detections: Vec<Detection>,
    pub(super) bodies: Vec<Body>,
}

pub(super) struct Sensors {
    random: RandomStream,
    /// In standard deviations, before clipping.
    position_error: Vector,
    yaw_error: f64,
    yaw: f64,
}

/// The surroundings of one observer at one time.
struct Scene<'a> {
    motion: &'a Motion,
    trajectories: &'a Trajectories,
    now: RunTime,
    origin: Vector,
    bodies: Vec<Body>,
}

impl Sensors {
    pub(super) fn new(mut random: RandomStream) -> Self {
        Self {
            position_error: random.sample_normal_pair(),
            yaw_error: random.sample_normal_pair().0,
            yaw: 0.0,
            random,
        }
    }

    /// Takes the scan of `observer` at `now`. `predict_position` returns where its agent expects a
    /// robot, which impostors know.
    pub(super) fn measure_scene(
        &mut self,
        (world, motion, settings): (&World, &Motion, &DetectionSettings),
        observer: RobotIndex,
        now: RunTime,
        predict_position: impl Fn(RobotIndex) -> Option<Vector>,
    ) -> Measurement {
        let scale_error = |error: Vector, sigma: f64| {
            let scale = match motion.noise {
                Noise::Normal => 1.0,
                Noise::Bounded => (ERROR_BOUND_SIGMA_COUNT / error.compute_length()).min(1.0),
            };
            error * (scale * sigma * motion.noise_factor)
        };
        let gain = (1.0 - ERROR_DECAY * ERROR_DECAY).sqrt();
        self.position_error =
            self.position_error * ERROR_DECAY + self.random.sample_normal_pair() * gain;
        self.yaw_error = self.yaw_error * ERROR_DECAY + self.random.sample_normal_pair().0 * gain;
        let position_error = scale_error(self.position_error, motion.get_position_sigma_m());

        let trajectories = world.get_trajectories(world.find_site(observer));
        let (origin, velocity) = trajectories.locate_robot(observer, now);
        let mut scene = Scene {
            motion,
            trajectories,
            now,
            origin,
            bodies: Vec::new(),
        };
        scene.add_bodies(world, observer, |robot| {
            Some(predict_position(robot)? - position_error)
        });
        if velocity.compute_length() > 0.05 {
            self.yaw = velocity.1.atan2(velocity.0);
        }
        let mut bodies = scene.bodies.clone();
        bodies.retain(|body| {
            scene.is_visible(body.position, &scene.bodies)
                && self.random.sample_fraction() >= MISS_PROBABILITY
        });
        let (sine, cosine) = self.yaw.sin_cos();
        let detections = Vec::from_iter(bodies.iter().map(|body| {
            let Vector(x, y) = body.position - origin
                + scale_error(self.random.sample_normal_pair(), motion.detection_sigma_m);
            Detection {
                x: cosine * x + sine * y,
                y: cosine * y - sine * x,
                sigma_m: motion.detection_sigma_m,
                class: ObjectClass::Robot,
            }
        }));
        let Vector(x, y) = origin + position_error;
        let Vector(vx, vy) = velocity
            + scale_error(
                self.random.sample_normal_pair(),
                settings.velocity_sigma_m_s,
            );
        let pose = OwnPose {
            map: SIMULATED_MAP_ID.into(),
            x,
            y,
            yaw: self.yaw + scale_error(Vector(self.yaw_error, 0.0), settings.yaw_sigma_rad).0,
            vx,
            vy,
            sigma_m: motion.get_position_sigma_m(),
            ..OwnPose::default()
        };
        Measurement {
            pose,
            detections,
            bodies,
        }
    }
}

impl Scene<'_> {
    /// An impostor that has left its route has no speed limit, and appears to each observer at the
    /// position that suits it best. It only overlaps no other body.
    fn add_bodies(
        &mut self,
        world: &World,
        observer: RobotIndex,
        predict_position: impl Fn(RobotIndex) -> Option<Vector>,
    ) {
        let robots = self
            .trajectories
            .find_robots(self.origin, SENSOR_RANGE_M, self.now);
        let is_on_route = |robot| {
            world
                .find_attack(robot, self.now)
                .is_none_or(|attack| attack == Attack::Pass)
        };
        let robots = robots.filter(|&(robot, _)| robot != observer && is_on_route(robot));
        self.bodies
            .extend(robots.map(|(robot, position)| Body { robot, position }));
        for index in 0..self.bodies.len() {
            let victim = self.bodies[index];
            for (robot, attack) in world.find_attackers(victim.robot, self.now) {
                let position = match attack {
                    Attack::Pass => None,
                    Attack::Tailgate => self.find_rear_position(victim),
                    Attack::Swap => self.find_swap_position(
                        victim,
                        predict_position(victim.robot).unwrap_or(victim.position),
                    ),
                };
                self.bodies
                    .extend(position.map(|position| Body { robot, position }));
            }
        }
    }

    fn find_rear_position(&self, victim: Body) -> Option<Vector> {
        let distance_m = self.get_touching_distance_m();
        let times = (1..100).map(|step| self.now - Duration::from_millis(100) * step);
        let mut offsets = times
            .map(|time| self.trajectories.locate_robot(victim.robot, time).0 - victim.position);
        let direction = offsets.find(|offset| offset.compute_length() > distance_m)?;
        Some(victim.position + direction * (distance_m / direction.compute_length()))
            .filter(|position| self.is_vacant(*position))
    }

    fn find_swap_position(&self, victim: Body, prediction: Vector) -> Option<Vector> {
        let is_victim_visible = self.is_visible(victim.position, &self.bodies);
        let compute_cost = |position: Vector| {
            let stays_visible = is_victim_visible
                && self.is_visible(victim.position, &[Body { position, ..victim }]);
            (position - prediction).compute_length() + f64::from(u8::from(stays_visible))
        };
        let angles = (0..SWAP_POSITION_COUNT)
            .map(|step| f64::from(step) * TAU / f64::from(SWAP_POSITION_COUNT));
        let positions = angles.map(|angle| {
            victim.position + Vector(angle.cos(), angle.sin()) * self.get_touching_distance_m()
        });
        let mut choices = Vec::from_iter(
            positions
                .chain([prediction])
                .map(|position| (compute_cost(position), position)),
        );
        choices.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        let mut positions = choices.into_iter().map(|(_, position)| position);
        positions
            .find(|&position| self.is_vacant(position) && self.is_visible(position, &self.bodies))
    }

    fn get_touching_distance_m(&self) -> f64 {
        self.motion.get_body_size_m() * 1.001
    }

    fn is_vacant(&self, position: Vector) -> bool {
        let size_m = self.motion.get_body_size_m();
        // Robots beyond the sensor's range are not among `bodies`.
        (size_m..SENSOR_RANGE_M - size_m).contains(&(position - self.origin).compute_length())
            && self.trajectories.floor.is_free(position)
            && self
                .bodies
                .iter()
                .all(|body| (body.position - position).compute_length() >= size_m)
    }

    /// Returns whether the line to the centre `target` crosses no rack and none of `obstacles`.
    fn is_visible(&self, target: Vector, obstacles: &[Body]) -> bool {
        let is_clear = |body: &Body| {
            (body.position - target).compute_squared_length() < 1e-4
                || compute_segment_distance(body.position - self.origin, target - self.origin)
                    > 0.45 * self.motion.get_body_size_m()
        };
        !self.motion.occlusion
            || obstacles.iter().all(is_clear)
                && self
                    .trajectories
                    .floor
                    .has_line_of_sight(self.origin, target)
    }
}
