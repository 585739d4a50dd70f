//! What an operator knew of the cluster when signing a removal. It involves no clock.

use std::collections::BTreeMap;

use qlease_core::RobotId;
use qlease_registry::{RobotAction, RobotChange, RobotDetails};
use serde::{Deserialize, Serialize};

/// The part of the audit log that certainly precedes the signature of a change.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Baseline {
    /// The end of that part, or 0 if the operator has never seen the log.
    pub(crate) known_sequence: u64,
    /// Whether the plan read `known_sequence`. Otherwise later entries may precede the signature too.
    #[serde(default)]
    pub(crate) is_current: bool,
    /// The previewed versions, which release 0.4.0 saved in place of a current sequence.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    versions: BTreeMap<RobotId, u64>,
    /// Whether `known_sequence` is that of an earlier request, which the signature must not advance.
    #[serde(skip)]
    pub(crate) is_deferred: bool,
}

impl Baseline {
    /// Creates the baseline of a plan that has read the log or its robots up to `known_sequence`.
    pub(crate) fn from_sequence(known_sequence: u64) -> Self {
        Self {
            known_sequence,
            is_current: true,
            ..Self::default()
        }
    }

    /// Creates the baseline of a removal that was requested when the operator knew `known_sequence`.
    pub(crate) fn from_deferral(known_sequence: u64) -> Self {
        Self {
            known_sequence,
            is_deferred: true,
            ..Self::default()
        }
    }

    /// Returns the sequence of the trust that `removal` must not reverse without a confirmation.
    ///
    /// If the order is unknown, the operator is taken to mean the robot of the ID's first enrolment,
    /// except in a retirement, which cannot be undone. If nothing of the log is known, its admissions and
    /// moves hold back no revocation either.
    pub(crate) fn find_added_trust(
        &self,
        removal: &RobotChange,
        details: &RobotDetails,
    ) -> Option<u64> {
        let (version, facts) = (details.record.version, &details.facts);
        let is_revocation = removal.action.is_revocation();
        let is_retirement = matches!(
            removal.action,
            RobotAction::Retire | RobotAction::RetireInactive { .. }
        );
        let sequence = match self.versions.get(&removal.robot_id) {
            Some(&previewed) if previewed == version => 0,
            Some(_) => facts.get_last_trust_sequence(),
            None if self.is_current || is_retirement => facts.get_last_trust_sequence(),
            None if is_revocation && self.known_sequence == 0 => facts.trust_restored_sequence,
            None => facts.trust_added_sequence,
        };
        Some(sequence.max(facts.omitted_sequence))
            .filter(|&sequence| sequence > self.known_sequence)
    }

    /// Returns whether the plan saw `robot_id` at `version`, which it got at `sequence`.
    pub(crate) fn includes_change(&self, robot_id: &RobotId, version: u64, sequence: u64) -> bool {
        sequence <= self.known_sequence || self.versions.get(robot_id) == Some(&version)
    }
}
