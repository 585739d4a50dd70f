//! The model of decisions: which trust an acknowledged entry removes, and until when.

use crate::{Action, DecisionRecord, Outcome};

/// An acknowledged entry that removes trust from one robot.
pub(super) struct Removal<'a> {
    pub(super) decision: &'a DecisionRecord,
    pub(super) acknowledged_at_us: u64,
    pub(super) version: u64,
    /// All entries for the same robot.
    robot_decisions: &'a [&'a DecisionRecord],
}

/// Returns the removals among one robot's entries.
pub(super) fn find_removals<'a>(robot_decisions: &'a [&'a DecisionRecord]) -> Vec<Removal<'a>> {
    let mut removals = Vec::new();
    for decision in robot_decisions {
        if let Outcome::Acknowledged { at_us, version } = decision.outcome
            && !matches!(decision.action, Action::Admit { .. } | Action::Reinstate)
        {
            removals.push(Removal {
                decision,
                acknowledged_at_us: at_us,
                version,
                robot_decisions,
            });
        }
    }
    removals
}

impl Removal<'_> {
    /// Returns the time until which the robot must not hold `zone` in `site`: the first submission
    /// of an entry that may have restored it, or `u64::MAX`. `None` if the removal leaves that zone.
    pub(super) fn find_end_time(&self, site: u32, zone: u16) -> Option<u64> {
        let is_removed = match &self.decision.action {
            Action::RemoveZones { zones } => self.decision.site == site && zones.contains(&zone),
            Action::Move {
                site: destination,
                zones,
            } => *destination != site || !zones.contains(&zone),
            Action::Revoke | Action::Retire => true,
            Action::Admit { .. } | Action::Reinstate => false,
        };
        is_removed.then(|| {
            self.robot_decisions
                .iter()
                .filter(|other| self.may_precede(other) && self.is_undone_by(other, site, zone))
                .map(|other| other.submitted_at_us)
                .min()
                .unwrap_or(u64::MAX)
        })
    }

    /// By R5, an entry that expects an older version cannot apply after this removal.
    fn may_precede(&self, other: &DecisionRecord) -> bool {
        other.outcome != Outcome::Rejected && other.expected_version >= Some(self.version)
    }

    fn may_return_to(&self, site: u32) -> bool {
        let mut later = self
            .robot_decisions
            .iter()
            .filter(|other| self.may_precede(other));
        later.any(|other| matches!(other.action, Action::Move { site: destination, .. } if destination == site))
    }

    fn is_undone_by(&self, later: &DecisionRecord, site: u32, zone: u16) -> bool {
        match (&self.decision.action, &later.action) {
            (Action::Retire, _) => false,
            // R5: only a reinstatement lifts a revocation.
            (Action::Revoke, _) => later.action == Action::Reinstate,
            (
                Action::Move {
                    site: destination, ..
                },
                Action::Admit { .. },
            ) if *destination != site && !self.may_return_to(site) => false,
            (_, Action::Admit { zones }) => later.site == site && zones.contains(&zone),
            (
                _,
                Action::Move {
                    site: destination,
                    zones,
                },
            ) => *destination == site && zones.contains(&zone),
            _ => false,
        }
    }

    /// Returns the entry's action, robot and version, for a violation's description.
    pub(super) fn describe_entry(&self) -> String {
        format!(
            "{:?} of robot {} (version {})",
            self.decision.action, self.decision.robot, self.version
        )
    }
}
