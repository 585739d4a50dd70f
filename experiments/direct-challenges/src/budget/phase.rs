//! Spreads the renewal phases of the robots on a slow access point.
//!
//! Random phases form clusters, whose downloads queue behind each other at every new site version.
//! The radio completes those downloads one after another. If each robot adopts the phase of its
//! completion, the next downloads do not overlap. A renewal is never postponed, so all robots
//! subtract the same constant from that phase.

use core::time::Duration;

use super::AirtimeBudget;

/// That constant, as a share of the renewal interval. A larger one makes the downloads of consecutive
/// site versions overlap.
const PHASE_ADVANCE_PERCENT_MAX: u32 = 5;

impl AirtimeBudget {
    /// Returns, once for each lease, how far to advance the phase. `latency` is the time since the
    /// scheduled renewal that the lease answers, if any.
    pub(crate) fn take_phase_advance(
        &mut self,
        latency: Option<Duration>,
        interval: Duration,
    ) -> Duration {
        let has_downloaded = core::mem::take(&mut self.has_downloaded);
        match latency {
            Some(latency) if has_downloaded && self.is_limited_by_bytes() => {
                (interval * PHASE_ADVANCE_PERCENT_MAX / 100).saturating_sub(latency)
            }
            _ => Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_prompt_scheduled_download_on_a_slow_radio_advances_the_phase() {
        let interval = Duration::from_secs(2);
        for (download_ms, latency_ms, expected_ms) in [
            (16, Some(30), 70),
            (16, Some(80), 20),
            (16, Some(900), 0),
            (16, None, 0),
            (2, Some(30), 0),
        ] {
            let mut budget = AirtimeBudget::new(true);
            budget.record_download(9, Duration::from_millis(download_ms));
            let latency = latency_ms.map(Duration::from_millis);
            let advances_ms =
                [(); 2].map(|()| budget.take_phase_advance(latency, interval).as_millis());
            assert_eq!(advances_ms, [expected_ms, 0]);
        }
    }
}
