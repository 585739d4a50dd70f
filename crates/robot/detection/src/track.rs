//! One pose of a peer, the detections that it has identified, and the gates that follow from them.

use qlease_core::pose::{
    POSE_AGE_MAX, POSITION_ROUNDING_M, PeerPose, PoseValues, VELOCITY_ROUNDING_M_S,
};

use crate::GATE_SIGMA_COUNT;
use crate::history::{Odometry, PlacedScan, Point, compute_seconds_between};
use crate::vector::Vector;

/// The first and the last of this many matches give the peer's velocity. More would lower its noise,
/// and raise what acceleration can add.
const MATCH_COUNT_MAX: usize = 4;

#[derive(Clone, Debug)]
pub(crate) struct Track {
    pub(crate) pose: PeerPose,
    pub(crate) values: PoseValues,
    /// The number of all matches so far.
    match_count: usize,
    is_replayed: bool,
    /// A ring buffer of the latest ones.
    matches: [(Odometry, Point); MATCH_COUNT_MAX],
}

/// What a scan shows of a peer.
pub(crate) enum Search {
    Match(Point),
    /// A point can be the peer, and further matches might prove that.
    Unproven,
    OutOfReach,
}

/// The peer is within `margin_m` of `centre`, apart from errors of `variance` on each axis.
#[derive(Clone, Copy)]
struct Prediction {
    centre: Vector,
    margin_m: f64,
    variance: f64,
}

impl Prediction {
    /// Returns the bound on the distance between the peer and the robot that `point` shows.
    fn compute_distance_bound(&self, point: &Point) -> f64 {
        (point.position - self.centre).compute_length()
            + self.margin_m
            + GATE_SIGMA_COUNT * libm::sqrt(self.variance + point.variance)
    }
}

impl Track {
    pub(crate) fn new(pose: PeerPose) -> Self {
        Self {
            pose,
            values: pose.pose.decode(),
            matches: Default::default(),
            match_count: 0,
            is_replayed: false,
        }
    }

    /// Makes the track equal to a new one of `pose`.
    pub(crate) fn reset(&mut self, pose: PeerPose) {
        (self.pose, self.values) = (pose, pose.pose.decode());
        (self.match_count, self.is_replayed) = (0, false);
    }

    /// Reads the cache lines that the next search and match use.
    #[inline]
    pub(crate) fn prefetch_fields(&self) {
        let (odometry, point) = &self.matches[self.match_count % MATCH_COUNT_MAX];
        core::hint::black_box((
            self.pose.latest_time,
            self.values.position_m[0],
            self.values.acceleration_max_m_s2,
            odometry.time,
            odometry.position.0,
            point.index,
        ));
    }

    /// Returns the point of `scan` that is provably within `separation_m` of the peer.
    #[inline]
    pub(crate) fn find_point(&self, scan: &PlacedScan, separation_m: f64) -> Search {
        let is_bounded =
            (self.values.position_sigma_m + self.values.velocity_sigma_m_s).is_finite();
        if !is_bounded || scan.odometry.time > self.pose.earliest_time + POSE_AGE_MAX {
            return Search::OutOfReach;
        }
        // The bound is convex in the pose's age, so it is largest at one end of the interval.
        let [oldest, newest] = self
            .get_ages_s(&scan.odometry)
            .map(|age_s| self.predict_from_pose(scan, age_s));
        let reach_m =
            separation_m + oldest.margin_m + (oldest.centre - newest.centre).compute_length();
        let (mut result, mut least_bound_m) = (Search::OutOfReach, separation_m);
        for point in &scan.points {
            if (point.position - oldest.centre).compute_squared_length() >= reach_m * reach_m {
                continue;
            }
            let mut bound_m = oldest
                .compute_distance_bound(point)
                .max(newest.compute_distance_bound(point));
            if bound_m >= separation_m {
                for prediction in self.predict_from_matches(&scan.odometry).iter().flatten() {
                    bound_m = bound_m.min(prediction.compute_distance_bound(point));
                }
            }
            if bound_m < least_bound_m {
                (result, least_bound_m) = (Search::Match(*point), bound_m);
            } else if matches!(result, Search::OutOfReach) {
                result = Search::Unproven;
            }
        }
        result
    }

    /// Matches `scans` from the start, which are in order of time. Returns false after the first call.
    pub(crate) fn replay_scans<'a>(
        &mut self,
        scans: impl Iterator<Item = &'a PlacedScan>,
        separation_m: f64,
    ) -> bool {
        if core::mem::replace(&mut self.is_replayed, true) {
            return false;
        }
        self.discard_matches();
        for scan in scans {
            if let Search::Match(point) = self.find_point(scan, separation_m) {
                self.add_match(scan.odometry, point);
            }
        }
        true
    }

    pub(crate) fn discard_matches(&mut self) {
        self.match_count = 0;
    }

    /// Adds a result of [`Self::find_point`] that is later than all others.
    pub(crate) fn add_match(&mut self, odometry: Odometry, point: Point) {
        self.matches[self.match_count % MATCH_COUNT_MAX] = (odometry, point);
        self.match_count += 1;
    }

    /// Returns the largest and the least age of the pose at the time of `odometry`.
    pub(crate) fn get_ages_s(&self, odometry: &Odometry) -> [f64; 2] {
        [self.pose.earliest_time, self.pose.latest_time]
            .map(|time| compute_seconds_between(time, odometry.time))
    }

    /// Returns the squared distance from the pose to the nearest point within `separation_m`, and the
    /// declared variance of one axis of it.
    pub(crate) fn measure_error(
        &self,
        scan: &PlacedScan,
        age_s: f64,
        separation_m: f64,
    ) -> Option<(f64, f64)> {
        let prediction = self.predict_from_pose(scan, age_s);
        let errors = scan.points.iter().map(|point| {
            (
                (point.position - prediction.centre).compute_squared_length(),
                prediction.variance + point.variance,
            )
        });
        errors
            .filter(|(squared_error, variance)| {
                *squared_error < separation_m * separation_m && variance.is_finite()
            })
            .min_by(|a, b| a.0.total_cmp(&b.0))
    }

    fn predict_from_pose(&self, scan: &PlacedScan, age_s: f64) -> Prediction {
        let values = &self.values;
        Prediction {
            centre: scan.map_offset
                + values.position_m.into()
                + Vector::from(values.velocity_m_s) * age_s,
            margin_m: POSITION_ROUNDING_M
                + VELOCITY_ROUNDING_M_S * age_s.abs()
                + values.acceleration_max_m_s2 * age_s * age_s / 2.0,
            variance: scan.map_variance
                + square(values.position_sigma_m)
                + square(values.velocity_sigma_m_s * age_s),
        }
    }

    /// Extrapolates the last match with the pose's velocity, and with that of the matches.
    fn predict_from_matches(&self, now: &Odometry) -> [Option<Prediction>; 2] {
        let Some(last_index) = self.match_count.checked_sub(1) else {
            return [None; 2];
        };
        let first_index = self.match_count.saturating_sub(MATCH_COUNT_MAX);
        let [(first, first_point), (last, last_point)] =
            [first_index, last_index].map(|index| &self.matches[index % MATCH_COUNT_MAX]);
        let values = &self.values;
        let elapsed_s = compute_seconds_between(last.time, now.time);
        let (drift_m, drift_sigma_m) = (
            now.error_sum_m - last.error_sum_m,
            now.sigma_sum_m - last.sigma_sum_m,
        );
        let [age_max_s, age_min_s] = self.get_ages_s(last);
        let velocity_error_m_s = VELOCITY_ROUNDING_M_S
            + values.acceleration_max_m_s2 * (age_max_s.max(-age_min_s) + elapsed_s / 2.0);
        let with_pose_velocity = Prediction {
            centre: last_point.position + Vector::from(values.velocity_m_s) * elapsed_s,
            margin_m: drift_m + velocity_error_m_s * elapsed_s,
            variance: last_point.variance
                + square(drift_sigma_m)
                + square(values.velocity_sigma_m_s * elapsed_s),
        };
        let with_match_velocity = (self.match_count > 1).then(|| {
            let baseline_s = compute_seconds_between(first.time, last.time);
            let ratio = elapsed_s / baseline_s;
            Prediction {
                centre: last_point.position + (last_point.position - first_point.position) * ratio,
                margin_m: drift_m
                    + ratio * (last.error_sum_m - first.error_sum_m)
                    + values.acceleration_max_m_s2 * elapsed_s * (elapsed_s + baseline_s) / 2.0,
                variance: square(1.0 + ratio) * last_point.variance
                    + square(ratio) * first_point.variance
                    + square(drift_sigma_m + ratio * (last.sigma_sum_m - first.sigma_sum_m)),
            }
        });
        [Some(with_pose_velocity), with_match_velocity]
    }
}

fn square(value: f64) -> f64 {
    value * value
}
