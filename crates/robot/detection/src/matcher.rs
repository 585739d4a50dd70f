//! The state that one sequence of scans shares.

use alloc::collections::VecDeque;
use alloc::vec::Vec;
use core::time::Duration;

use qlease_core::pose::{MapTag, POSE_AGE_MAX, PeerPose};

use crate::Scan;
use crate::history::PlacedScan;
use crate::track::{Search, Track};

/// A scan is retained only if it is this much later than the last one. Matches that are closer
/// together say little about a velocity.
const SCAN_SPACING_MIN: Duration = Duration::from_millis(80);
/// A new pose is matched through the retained scans from this long before its sample.
const REPLAY_LEAD_TIME: Duration = Duration::from_millis(150);
/// A pose's error is measured in a scan within this time of its sample.
const MEASURED_AGE_MAX_S: f64 = 0.06;

/// Matches the scans of one robot. The crate's documentation has the rule.
#[derive(Clone, Debug, Default)]
pub struct Matcher {
    /// The map and the separation under which `history` and `tracks` hold.
    context: Option<(MapTag, f64)>,
    /// Oldest first.
    history: VecDeque<PlacedScan>,
    current: PlacedScan,
    /// The pose of each track in use and its index in `tracks`, in the order of the last call's peers. A
    /// track is large, so it is neither searched nor moved.
    track_entries: Vec<(PeerPose, usize)>,
    tracks: Vec<Track>,
    unused_track_indexes: Vec<usize>,
    errors: Option<PositionErrors>,
}

/// Sums over the peers' poses that had a detection within `separation_m`, whether or not it matched.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct PositionErrors {
    /// The number of such poses.
    pub pose_count: u64,
    squared_error_sum: f64,
    declared_variance_sum: f64,
    time_error_sum_s: f64,
}

impl PositionErrors {
    /// Returns the standard deviation, on one axis, of the distance from a pose to its detection.
    pub fn compute_measured_sigma_m(&self) -> f64 {
        libm::sqrt(self.compute_mean(self.squared_error_sum) / 2.0)
    }

    /// Returns what [`Self::compute_measured_sigma_m`] should be by the robots' declarations.
    pub fn compute_declared_sigma_m(&self) -> f64 {
        libm::sqrt(self.compute_mean(self.declared_variance_sum))
    }

    /// Returns the mean bound, in either direction, on the error of a pose's time.
    pub fn compute_time_error_s(&self) -> f64 {
        self.compute_mean(self.time_error_sum_s)
    }

    fn compute_mean(&self, sum: f64) -> f64 {
        sum / self.pose_count.max(1) as f64
    }
}

impl Matcher {
    /// Calls `handle_match` with each peer that a detection of `scan` provably shows, and the index of
    /// that detection. Only peers with false poses can share one.
    ///
    /// A scan that is older than a retained one is matched against poses alone.
    #[inline(always)]
    pub fn match_scan<Peer>(
        &mut self,
        scan: &Scan,
        separation_m: f64,
        peers: impl Iterator<Item = (Peer, PeerPose)>,
        mut handle_match: impl FnMut(Peer, usize),
    ) {
        // These cache misses overlap, and those of the loop below would not.
        for (_, track_index) in &self.track_entries {
            self.tracks[*track_index].prefetch_fields();
        }
        let context = Some((scan.values.map, separation_m));
        if core::mem::replace(&mut self.context, context) != context {
            self.history.clear();
            self.release_tracks(0);
        }
        let previous = self.history.back().map(|previous| previous.odometry);
        let is_ordered = previous.is_none_or(|previous| previous.time <= scan.time);
        self.current
            .assign_scan(scan, previous.as_ref().filter(|_| is_ordered));
        let is_continuous = |earlier| self.current.is_continuous_with(earlier);
        if is_ordered && !self.history.back().is_none_or(is_continuous) {
            self.history.clear();
            self.tracks.iter_mut().for_each(Track::discard_matches);
        }
        let is_retained = (self.history.back())
            .is_none_or(|previous| previous.odometry.time + SCAN_SPACING_MIN <= scan.time);

        let mut track_count = 0;
        for (peer, pose) in peers.filter(|(_, pose)| pose.pose.decode().map == scan.values.map) {
            let track_index = self.move_entry_to(track_count, pose, separation_m);
            let track = &mut self.tracks[track_index];
            track_count += 1;
            let mut search = match is_ordered {
                true => track.find_point(&self.current, separation_m),
                false => Track::new(pose).find_point(&self.current, separation_m),
            };
            // A new pose usually matches by itself, so the earlier scans are seldom needed.
            let is_relevant =
                |scan: &&PlacedScan| scan.odometry.time + REPLAY_LEAD_TIME >= pose.earliest_time;
            if is_ordered
                && matches!(search, Search::Unproven)
                && track.replay_scans(self.history.iter().filter(is_relevant), separation_m)
            {
                search = track.find_point(&self.current, separation_m);
            }
            let Search::Match(point) = search else {
                continue;
            };
            if is_retained {
                track.add_match(self.current.odometry, point);
            }
            handle_match(peer, point.index);
        }
        self.release_tracks(track_count);

        if is_retained {
            let is_expired =
                |oldest: &mut PlacedScan| oldest.odometry.time + POSE_AGE_MAX < scan.time;
            let unused = self.history.pop_front_if(is_expired).unwrap_or_default();
            self.history
                .push_back(core::mem::replace(&mut self.current, unused));
        }
    }

    /// Makes each new pose add to [`Self::get_position_errors`], which about doubles its cost.
    pub fn enable_measurement(&mut self) {
        self.errors.get_or_insert_default();
    }

    /// Returns the errors that the matcher has measured since [`Self::enable_measurement`].
    pub fn get_position_errors(&self) -> PositionErrors {
        self.errors.unwrap_or_default()
    }

    /// Finds the entry of `pose` from `index` on, or creates it, and moves it to `index`. Returns the index
    /// of its track.
    #[inline(always)]
    fn move_entry_to(&mut self, index: usize, pose: PeerPose, separation_m: f64) -> usize {
        let offset = (self.track_entries[index..].iter())
            .position(|(other, _)| other.earliest_time == pose.earliest_time && *other == pose);
        let found_index = offset.map_or(self.track_entries.len(), |offset| index + offset);
        if offset.is_none() {
            let track_index = self.unused_track_indexes.pop().unwrap_or_else(|| {
                self.tracks.push(Track::new(pose));
                self.tracks.len() - 1
            });
            self.tracks[track_index].reset(pose);
            self.measure_error(track_index, separation_m);
            self.track_entries.push((pose, track_index));
        }
        self.track_entries.swap(index, found_index);
        self.track_entries[index].1
    }

    /// Ends the use of all tracks but those of the first `entry_count` entries.
    #[inline(always)]
    fn release_tracks(&mut self, entry_count: usize) {
        let entries = self.track_entries[entry_count..].iter();
        self.unused_track_indexes
            .extend(entries.map(|(_, track_index)| track_index));
        self.track_entries.truncate(entry_count);
    }

    fn measure_error(&mut self, track_index: usize, separation_m: f64) {
        let track = &self.tracks[track_index];
        let Some(errors) = &mut self.errors else {
            return;
        };
        let measurement = self.history.iter().chain([&self.current]).find_map(|scan| {
            let [age_max_s, age_min_s] = track.get_ages_s(&scan.odometry);
            let age_s = Some((age_max_s + age_min_s) / 2.0)
                .filter(|age_s| age_s.abs() <= MEASURED_AGE_MAX_S)?;
            Some((
                track.measure_error(scan, age_s, separation_m)?,
                age_max_s - age_s,
            ))
        });
        if let Some(((squared_error, variance), time_error_s)) = measurement {
            errors.pose_count += 1;
            errors.squared_error_sum += squared_error;
            errors.declared_variance_sum += variance;
            errors.time_error_sum_s += time_error_s;
        }
    }
}
