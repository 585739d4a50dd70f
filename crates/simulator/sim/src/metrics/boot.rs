//! How quickly robots obtain a lease and trust their neighbours after they boot.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

/// Each robot contributes once to each step, because it is also the check interval.
const STEP_MS: u16 = 100;

/// Successes and attempts by time since boot, over every boot of a run.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct BootCurve(BTreeMap<u16, (u32, u32)>);

impl BootCurve {
    /// The uptime that a curve covers.
    pub(crate) const LENGTH: Duration = Duration::from_secs(20);

    pub(crate) fn record(&mut self, uptime: Duration, success_count: u32, attempt_count: u32) {
        self.add_counts(
            (uptime.as_millis() / u128::from(STEP_MS)) as u16,
            (success_count, attempt_count),
        );
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        for (&step, &counts) in &other.0 {
            self.add_counts(step, counts);
        }
    }

    /// Returns the uptime in milliseconds by which 99% of attempts succeeded.
    pub(crate) fn find_p99_ms(&self) -> f64 {
        let mut steps = self
            .0
            .iter()
            .filter(|(_, (_, attempts))| *attempts > 0)
            .peekable();
        if steps.peek().is_none() {
            return 0.0;
        }
        let reached = steps.find(|(_, (successes, attempts))| {
            f64::from(*successes) >= 0.99 * f64::from(*attempts)
        });
        reached.map_or(f64::INFINITY, |(&step, _)| {
            (f64::from(step) + 1.0) * f64::from(STEP_MS)
        })
    }

    fn add_counts(&mut self, step: u16, (success_count, attempt_count): (u32, u32)) {
        let totals = self.0.entry(step).or_default();
        *totals = (totals.0 + success_count, totals.1 + attempt_count);
    }
}
