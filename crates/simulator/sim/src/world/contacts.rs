//! Which robots are neighbours, and when.
//!
//! The robots of a site stand on a ring. Each *round* draws one distance, and every robot meets the
//! two robots at that distance. Each meeting then draws its own start and an exponential length, so
//! meetings are not synchronized across the site. Both robots of a pair compute the same meeting
//! in constant time from the seed. Overlapping meetings of a pair are one contact.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use super::RobotIndex;
use super::random::{RandomField, Stream};
use crate::scenario::Neighbours;
use crate::time::RunTime;

/// Largest share of the time that one pair is in contact. It applies to sites with too few robots
/// for `mean_count`, where contacts must still end.
const PAIR_DUTY_MAX: f64 = 0.9;

/// Number of rounds over which the starts of one round's meetings are spread.
const START_SPREAD_ROUNDS: f64 = 4.0;

/// A schedule starts this many mean meeting lengths early, so that it is stationary from its start
/// (all but e^-6 of the meetings in progress are included).
const LOOKBACK_MEETINGS: f64 = 6.0;

/// One meeting, as one of its two robots sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Meeting {
    pub(crate) start: RunTime,
    pub(crate) end: RunTime,
    pub(crate) peer: RobotIndex,
    /// Whether the peer comes near, so that distrust of it slows the robot.
    pub(crate) is_near: bool,
}

/// A contact process among consecutive robots of one site.
#[derive(Clone, Debug)]
pub(crate) struct ContactModel {
    field: RandomField,
    first_robot: RobotIndex,
    robot_count: u32,
    distance_max: u32,
    round_s: f64,
    mean_meeting_s: f64,
    /// Meetings start and end within this period.
    pub(super) period: Range<RunTime>,
    pub(super) is_near: bool,
}

impl ContactModel {
    /// Returns `None` if the robots have no neighbours.
    pub(crate) fn new(
        field: RandomField,
        robots: Range<RobotIndex>,
        neighbours: &Neighbours,
    ) -> Option<Self> {
        let robot_count = robots.len() as u32;
        if robot_count < 2 || neighbours.mean_count == 0.0 {
            return None;
        }
        let pool_size = (robot_count - 1).min(neighbours.pool_size);
        // The meetings of a pair form an M/M/infinity queue. Its load and arrival rate are chosen
        // so that it is busy for `duty` of the time, in periods of `mean_contact_s` on average.
        let duty = (neighbours.mean_count / f64::from(pool_size)).min(PAIR_DUTY_MAX);
        let load = -(1.0 - duty).ln();
        let pair_rate = load.exp_m1() / neighbours.mean_contact_s;
        Some(Self {
            field,
            first_robot: robots.start,
            robot_count,
            distance_max: if pool_size < robot_count - 1 {
                pool_size / 2
            } else {
                pool_size
            },
            round_s: 2.0 / (pair_rate * f64::from(pool_size)),
            mean_meeting_s: load / pair_rate,
            period: RunTime::MIN..RunTime::MAX,
            is_near: true,
        })
    }

    fn list_meetings(&self, robot: RobotIndex, round: i64) -> [Meeting; 2] {
        let draw = self.field.sample_u64(
            Stream::ContactDistance,
            self.first_robot.into(),
            round as u64,
        );
        let distance = 1 + (draw % u64::from(self.distance_max)) as u32;
        let advance =
            |steps| self.first_robot + (robot - self.first_robot + steps) % self.robot_count;
        let (successor, predecessor) = (advance(distance), advance(self.robot_count - distance));
        [(robot, successor), (predecessor, predecessor)].map(|(origin, peer)| {
            let draw = |stream| {
                self.field
                    .sample_fraction(stream, origin.into(), round as u64)
            };
            let start_s =
                (round as f64 + START_SPREAD_ROUNDS * draw(Stream::ContactStart)) * self.round_s;
            let end_s = start_s - self.mean_meeting_s * (1.0 - draw(Stream::ContactDuration)).ln();
            Meeting {
                start: RunTime::from_seconds(start_s),
                end: RunTime::from_seconds(end_s).min(self.period.end),
                peer,
                is_near: self.is_near,
            }
        })
    }
}

/// One robot's meetings under several models, in order of their start.
#[derive(Clone, Debug)]
pub(crate) struct MeetingSchedule {
    /// Each model and its next round.
    models: Vec<(ContactModel, i64)>,
    robot: RobotIndex,
    from: RunTime,
    upcoming: BinaryHeap<Reverse<Meeting>>,
}

impl MeetingSchedule {
    /// Lists the meetings of `robot` that end after `from`.
    pub(crate) fn new(
        models: impl IntoIterator<Item = ContactModel>,
        robot: RobotIndex,
        from: RunTime,
    ) -> Self {
        let add_first_round = |model: ContactModel| {
            let lookback_start_s = from.as_seconds() - LOOKBACK_MEETINGS * model.mean_meeting_s;
            let start_s = lookback_start_s.max(model.period.start.as_seconds());
            let round = (start_s / model.round_s - START_SPREAD_ROUNDS).floor() as i64;
            (model, round)
        };
        Self {
            models: models.into_iter().map(add_first_round).collect(),
            robot,
            from,
            upcoming: BinaryHeap::new(),
        }
    }
}

impl Iterator for MeetingSchedule {
    type Item = Meeting;

    fn next(&mut self) -> Option<Meeting> {
        loop {
            let first_start = self
                .upcoming
                .peek()
                .map_or(RunTime::MAX, |first| first.0.start);
            let Some((model, round)) = self.models.iter_mut().find(|(model, round)| {
                RunTime::from_seconds(*round as f64 * model.round_s)
                    < first_start.min(model.period.end)
            }) else {
                return self.upcoming.pop().map(|first| first.0);
            };
            let meetings = model.list_meetings(self.robot, *round).into_iter();
            let current = meetings
                .filter(|meeting| meeting.end > self.from && model.period.contains(&meeting.start));
            self.upcoming.extend(current.map(Reverse));
            *round += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    const HORIZON_S: f64 = 4_000.0;

    fn list_meetings(robot_count: u32, robot: RobotIndex) -> Vec<Meeting> {
        let model = ContactModel::new(
            RandomField::new(7),
            50..50 + robot_count,
            &Neighbours::default(),
        );
        MeetingSchedule::new(model, robot, RunTime::ZERO)
            .take_while(|meeting| meeting.start.as_seconds() < HORIZON_S)
            .collect()
    }

    #[test]
    fn both_robots_compute_the_same_meeting() {
        for robot_count in [2, 13, 5_000] {
            for meeting in list_meetings(robot_count, 51).into_iter().take(20) {
                assert_ne!(meeting.peer, 51);
                let expected = Meeting {
                    peer: 51,
                    ..meeting
                };
                assert!(list_meetings(robot_count, meeting.peer).contains(&expected));
            }
        }
    }

    #[test]
    fn neighbour_count_and_contact_length_match_the_scenario_at_every_site_size() {
        for robot_count in [20, 100, 1_400, 10_000] {
            let meetings = list_meetings(robot_count, 55);
            assert!(meetings.is_sorted_by_key(|meeting| meeting.start));
            let mut contact_ends = BTreeMap::new();
            let (mut contact_count, mut contact_s) = (0.0, 0.0);
            for meeting in meetings {
                let end = contact_ends.entry(meeting.peer).or_insert(RunTime::MIN);
                contact_count += f64::from(meeting.start > *end);
                contact_s += meeting
                    .end
                    .duration_since(meeting.start.max(*end))
                    .as_secs_f64();
                *end = meeting.end.max(*end);
            }
            let (mean_count, mean_contact_s) = (contact_s / HORIZON_S, contact_s / contact_count);
            assert!(
                (9.6..10.4).contains(&mean_count),
                "{robot_count} robots: {mean_count}"
            );
            assert!(
                (3.8..4.2).contains(&mean_contact_s),
                "{robot_count} robots: {mean_contact_s}"
            );
            assert!(contact_ends.len() <= Neighbours::default().pool_size as usize);
        }
    }
}
