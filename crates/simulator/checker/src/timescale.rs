//! The time that all replicas share, which differs from true time in a cell without outside time.

/// From `start_us` on, the replicas' clocks are `step_us` ahead and gain `rate_ppm`. The default is
/// true time.
///
/// It must come from the description of the run. One that was estimated from what replicas signed
/// would hide their errors.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Timescale {
    /// In true time.
    pub start_us: u64,
    /// A backward step would give a reading two true times, so there is none.
    pub step_us: u64,
    /// Negative if the clocks lose time.
    pub rate_ppm: i32,
}

impl Timescale {
    /// Returns the true time of a replica's `reading` that was observed at `observed_at_us`.
    pub fn to_true_time(&self, reading_us: u64, observed_at_us: u64) -> u64 {
        // No clock shows the readings that the step skips, but an attestation rounds its reading down.
        if observed_at_us < self.start_us || reading_us < self.start_us + self.step_us / 2 {
            return reading_us;
        }
        let elapsed_us = i128::from(reading_us) - i128::from(self.start_us + self.step_us);
        let rate = f64::from(self.rate_ppm) / 1e6;
        let gain_us = (elapsed_us as f64 * rate / (1.0 + rate)).round() as i64;
        reading_us
            .saturating_sub(self.step_us)
            .saturating_add_signed(-gain_us)
    }
}
