//! The decisions of a run, planned in advance from the seed.
//!
//! The workload is open loop: a decision is submitted at its planned time, whatever became of the
//! earlier ones. Every shard therefore knows which robots to record in its history.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use super::RobotIndex;
use super::random::{RandomField, Stream, ZipfTable};
use crate::scenario::{DecisionKind, Scenario};
use crate::time::RunTime;

/// A prime larger than any fleet. Multiplying by it permutes the Zipf ranks, so that the busiest
/// targets are scattered over sites and access points.
const RANK_MULTIPLIER: u64 = 2_654_435_761;

/// Number of Zipf draws for a suitable target, before the candidates are scanned in order.
const DRAW_COUNT_MAX: usize = 32;

/// One decision with a single entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PlannedDecision {
    pub(crate) at: RunTime,
    pub(crate) kind: DecisionKind,
    pub(crate) robot: RobotIndex,
}

/// A decision whose target has not been chosen.
struct Slot {
    at: RunTime,
    kind: DecisionKind,
    candidates: Range<RobotIndex>,
    is_burst: bool,
    /// Whether the only candidate is an impostor, which no later decision reinstates.
    is_final: bool,
}

struct Planner<'a> {
    scenario: &'a Scenario,
    site_robots: &'a [Range<RobotIndex>],
    field: RandomField,
    draw_count: u64,
    zipf_tables: BTreeMap<usize, ZipfTable>,
    last_targeted_at: BTreeMap<RobotIndex, RunTime>,
    revoked: BTreeSet<RobotIndex>,
    in_spare_zone: BTreeSet<RobotIndex>,
}

pub(super) fn plan_decisions(
    scenario: &Scenario,
    field: RandomField,
    site_robots: &[Range<RobotIndex>],
    impostors: impl Iterator<Item = (RunTime, RobotIndex)>,
) -> Vec<PlannedDecision> {
    let mut planner = Planner {
        scenario,
        site_robots,
        field,
        draw_count: 0,
        zipf_tables: BTreeMap::new(),
        last_targeted_at: BTreeMap::new(),
        revoked: BTreeSet::new(),
        in_spare_zone: BTreeSet::new(),
    };
    let mut slots = planner.list_slots();
    slots.extend(impostors.map(|(at, robot)| Slot {
        at,
        kind: DecisionKind::Revoke,
        candidates: robot..robot + 1,
        is_burst: true,
        is_final: true,
    }));
    slots.sort_by_key(|slot| slot.at);
    let decisions = slots.iter().filter_map(|slot| {
        let decision = planner.fill_slot(slot);
        if slot.is_final {
            planner
                .last_targeted_at
                .insert(slot.candidates.start, RunTime::MAX);
        }
        decision
    });
    decisions.collect()
}

impl Planner<'_> {
    fn list_slots(&mut self) -> Vec<Slot> {
        let Scenario {
            decisions: workload,
            duration_s,
            ..
        } = self.scenario;
        let fleet = 0..self.site_robots.last().map_or(0, |robots| robots.end);
        let mut slots = Vec::new();
        for _ in 0..(workload.rate_per_minute * duration_s / 60.0).round() as u64 {
            let at = RunTime::from_seconds(self.sample_fraction() * duration_s);
            slots.push(Slot {
                at,
                kind: self.sample_kind(),
                candidates: fleet.clone(),
                is_burst: false,
                is_final: false,
            });
        }
        for burst in &workload.bursts {
            let site = burst
                .site
                .as_ref()
                .and_then(|name| self.scenario.find_site(name));
            let spacing_s = burst.duration_s / f64::from(burst.count);
            slots.extend((0..burst.count).map(|index| Slot {
                at: RunTime::from_seconds(burst.at_s + spacing_s * f64::from(index)),
                kind: burst.kind,
                candidates: site.map_or(&fleet, |site| &self.site_robots[site]).clone(),
                is_burst: true,
                is_final: false,
            }));
        }
        slots
    }

    /// Chooses a target for which the decision changes something. A background decision that has
    /// nothing to undo becomes the decision that it would undo.
    fn fill_slot(&mut self, slot: &Slot) -> Option<PlannedDecision> {
        let gap = Duration::from_secs_f64(self.scenario.decisions.target_gap_s);
        let fallback = match slot.kind {
            _ if slot.is_burst => (slot.kind, Duration::ZERO),
            DecisionKind::Reinstate => (DecisionKind::Revoke, gap),
            DecisionKind::RemoveFromZones => (DecisionKind::Admit, gap),
            kind => (kind, gap),
        };
        let (kind, robot) = [(slot.kind, gap), fallback]
            .into_iter()
            .find_map(|(kind, gap)| Some((kind, self.choose_target(kind, slot, gap)?)))?;
        match kind {
            DecisionKind::Admit => self.in_spare_zone.insert(robot),
            DecisionKind::RemoveFromZones => self.in_spare_zone.remove(&robot),
            DecisionKind::Revoke => self.revoked.insert(robot),
            DecisionKind::Reinstate => self.revoked.remove(&robot),
        };
        self.last_targeted_at.insert(robot, slot.at);
        Some(PlannedDecision {
            at: slot.at,
            kind,
            robot,
        })
    }

    fn choose_target(
        &mut self,
        kind: DecisionKind,
        slot: &Slot,
        gap: Duration,
    ) -> Option<RobotIndex> {
        let candidates = slot.candidates.clone();
        let is_suitable = |planner: &Self, robot| planner.is_suitable(robot, kind, slot.at - gap);
        let earlier_targets = match kind {
            DecisionKind::Reinstate => &self.revoked,
            DecisionKind::RemoveFromZones => &self.in_spare_zone,
            DecisionKind::Admit | DecisionKind::Revoke => {
                for _ in 0..DRAW_COUNT_MAX {
                    let robot = self.sample_robot(&candidates);
                    if is_suitable(self, robot) {
                        return Some(robot);
                    }
                }
                return candidates
                    .into_iter()
                    .find(|&robot| is_suitable(self, robot));
            }
        };
        let offset = self
            .field
            .sample_u64(Stream::Decisions, slot.at.0 as u64, 1)
            % candidates.len() as u64;
        let pivot = candidates.start + offset as u32;
        let rotated = earlier_targets
            .range(pivot..candidates.end)
            .chain(earlier_targets.range(candidates.start..pivot));
        rotated.copied().find(|&robot| is_suitable(self, robot))
    }

    fn is_suitable(&self, robot: RobotIndex, kind: DecisionKind, untouched_since: RunTime) -> bool {
        let site = self
            .site_robots
            .partition_point(|robots| robots.end <= robot);
        let can_gain_spare_zone =
            self.scenario.sites[site].zone_count > 1 && !self.in_spare_zone.contains(&robot);
        self.last_targeted_at
            .get(&robot)
            .is_none_or(|&at| at <= untouched_since)
            && self.revoked.contains(&robot) == (kind == DecisionKind::Reinstate)
            && (kind != DecisionKind::Admit || can_gain_spare_zone)
    }

    fn sample_robot(&mut self, candidates: &Range<RobotIndex>) -> RobotIndex {
        let (fraction, count) = (self.sample_fraction(), candidates.len());
        let create_table = || ZipfTable::new(count, self.scenario.decisions.zipf_exponent);
        let rank = self
            .zipf_tables
            .entry(count)
            .or_insert_with(create_table)
            .find_rank(fraction);
        let rotation = self.field.sample_u64(Stream::Decisions, 0, 2) % count as u64;
        candidates.start + ((rank as u64 * RANK_MULTIPLIER + rotation) % count as u64) as u32
    }

    fn sample_kind(&mut self) -> DecisionKind {
        let mix = self.scenario.decisions.mix;
        let mut remaining = (self.sample_fraction() * mix.sum_weights() as f64) as u64;
        for (kind, weight) in mix.list_weights() {
            if remaining < weight {
                return kind;
            }
            remaining -= weight;
        }
        unreachable!("the draw is less than the sum of the weights")
    }

    fn sample_fraction(&mut self) -> f64 {
        self.draw_count += 1;
        self.field
            .sample_fraction(Stream::Decisions, self.draw_count, 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::world::parse_world;

    const SITES: &str =
        r#"sites = [{ name = "a", robot_count = 300 }, { name = "b", robot_count = 600 }]"#;

    #[test]
    fn burst_revokes_distinct_robots_of_its_site_within_its_period() {
        let world = parse_world(&format!(
            "{SITES}\ndecisions.bursts = [{{ at_s = 5, duration_s = 5, count = 600, site = 'b' }}]"
        ));
        let targets: BTreeSet<_> = world
            .get_decisions()
            .iter()
            .map(|decision| decision.robot)
            .collect();
        assert_eq!(targets, (300..900).collect());
        for decision in world.get_decisions() {
            assert_eq!(decision.kind, DecisionKind::Revoke);
            assert!((5.0..10.0).contains(&decision.at.as_seconds()));
        }
    }

    #[test]
    fn background_decisions_are_skewed_and_apply_in_order() {
        let world = parse_world(&format!(
            "{SITES}\nduration_s = 3600\ndecisions.rate_per_minute = 50"
        ));
        assert_eq!(world.get_decisions().len(), 3_000);
        let (mut revoked, mut target_counts) = (BTreeSet::new(), [0; 900]);
        for decision in world.get_decisions() {
            target_counts[decision.robot as usize] += 1;
            match decision.kind {
                DecisionKind::Revoke => assert!(revoked.insert(decision.robot)),
                DecisionKind::Reinstate => assert!(revoked.remove(&decision.robot)),
                _ => assert!(!revoked.contains(&decision.robot)),
            }
        }
        assert!(
            target_counts.iter().any(|&count| count > 15),
            "uniform targets average 3.3"
        );
    }
}
