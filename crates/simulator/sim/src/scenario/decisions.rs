//! The `[decisions]` table of a scenario.

use serde::Deserialize;

/// The decisions that the simulated operator submits.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DecisionWorkload {
    /// Rate of background decisions, which arrive at random times.
    pub rate_per_minute: f64,
    /// Relative weights of the kinds of background decision.
    pub mix: DecisionMix,
    /// Exponent of the Zipf distribution of targets. Zero is uniform.
    pub zipf_exponent: f64,
    /// Least time between two planned decisions on one robot. At zero they can conflict.
    pub target_gap_s: f64,
    /// Decisions in addition to the background rate.
    pub bursts: Vec<Burst>,
}

impl Default for DecisionWorkload {
    fn default() -> Self {
        Self {
            rate_per_minute: 0.0,
            mix: DecisionMix {
                admit: 3,
                revoke: 3,
                reinstate: 3,
                remove_from_zones: 1,
            },
            zipf_exponent: 1.0,
            target_gap_s: 5.0,
            bursts: Vec::new(),
        }
    }
}

/// Relative weights of decision kinds. An omitted kind has weight zero.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DecisionMix {
    admit: u16,
    revoke: u16,
    reinstate: u16,
    remove_from_zones: u16,
}

impl DecisionMix {
    pub(crate) fn list_weights(&self) -> [(DecisionKind, u64); 4] {
        [
            (DecisionKind::Admit, self.admit.into()),
            (DecisionKind::Revoke, self.revoke.into()),
            (DecisionKind::Reinstate, self.reinstate.into()),
            (DecisionKind::RemoveFromZones, self.remove_from_zones.into()),
        ]
    }

    pub(crate) fn sum_weights(&self) -> u64 {
        self.list_weights().iter().map(|(_, weight)| weight).sum()
    }
}

/// What a planned decision does to its target.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DecisionKind {
    /// Admits the robot to its spare zone.
    Admit,
    /// Revokes the robot.
    #[default]
    Revoke,
    /// Lifts a revocation.
    Reinstate,
    /// Removes the robot from its spare zone.
    RemoveFromZones,
}

/// Evenly spaced decisions of one kind, each on a different robot.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Burst {
    /// Time of the first decision, in seconds of measured time.
    pub at_s: f64,
    /// Time over which the decisions are spread.
    #[serde(default)]
    pub duration_s: f64,
    /// Number of decisions.
    pub count: u32,
    /// Site of the targets. By default they come from the whole fleet.
    pub site: Option<String>,
    /// Kind of the decisions.
    #[serde(default)]
    pub kind: DecisionKind,
}
