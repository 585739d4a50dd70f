//! Which robots are impostors, and whom they follow.

use std::ops::Range;

use super::random::Stream;
use super::{RobotIndex, World};
use crate::scenario::{Attack, FaultKind};
use crate::time::RunTime;

/// How long an impostor stays with one victim.
const VICTIM_INTERVAL_US: i64 = 4_000_000;

impl World {
    /// Returns what `robot` does at `now`, if it is an impostor.
    pub(crate) fn find_attack(&self, robot: RobotIndex, now: RunTime) -> Option<Attack> {
        let mut attacks = self.iter_attacks(self.find_site(robot), now);
        attacks.find_map(|(impostors, attack)| impostors.contains(&robot).then_some(attack))
    }

    /// Iterates over the impostors that have chosen `victim` at `now`. A fault's impostors choose
    /// distinct victims among the site's other robots.
    pub(crate) fn find_attackers(
        &self,
        victim: RobotIndex,
        now: RunTime,
    ) -> impl Iterator<Item = (RobotIndex, Attack)> {
        let site = self.find_site(victim);
        let robots = self.get_site_robots(site);
        let interval = now.0.div_euclid(VICTIM_INTERVAL_US) as u64;
        self.iter_attacks(site, now)
            .filter_map(move |(impostors, attack)| {
                if impostors.contains(&victim) {
                    return None;
                }
                let (impostor_count, robot_count) = (impostors.len() as u64, robots.len() as u64);
                let rank =
                    (u64::from(victim) + robot_count - u64::from(impostors.end)) % robot_count;
                let rotation =
                    self.field
                        .sample_u64(Stream::Victims, impostors.start.into(), interval)
                        >> 1;
                let offset = (rank + rotation) % (robot_count - impostor_count).max(impostor_count);
                (offset < impostor_count).then_some((impostors.start + offset as u32, attack))
            })
    }

    /// An attack begins when the revocation bound has passed since its revocations were submitted.
    fn iter_attacks(
        &self,
        site: usize,
        now: RunTime,
    ) -> impl Iterator<Item = (Range<RobotIndex>, Attack)> {
        self.scenario.faults.iter().filter_map(move |fault| {
            let FaultKind::Impostor { robots, attack } = &fault.kind else {
                return None;
            };
            let period = fault.get_period();
            let impostors = self.select_site_robots(robots, site);
            let is_active = (period.start + self.scenario.timing.get_revocation_bound()
                ..period.end)
                .contains(&now);
            (is_active && !impostors.is_empty()).then_some((impostors, *attack))
        })
    }
}
