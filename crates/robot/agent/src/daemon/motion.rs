//! Converts the core's motion mode to the one that clients get, and accounts for slowdowns.

use std::time::Duration;

use qlease_core::MonotonicTime;
use qlease_robot::{ConservativeReason, MotionMode};

use crate::protocol::{Motion, MotionReason};

/// The validity of an observe-only answer without a lease, counted from the last whole second so
/// that subscribers get one update a second.
const OBSERVE_ONLY_VALIDITY: Duration = Duration::from_millis(2500);

#[derive(Default)]
pub(super) struct MotionReporter {
    pub(super) is_observe_only: bool,
    pub(super) slowdown_count: u64,
    pub(super) slowdown_duration: Duration,
    /// The later of the last lease's end and the last sample without a lease.
    accounted_until: Option<MonotonicTime>,
    logged_reason: Option<ConservativeReason>,
}

impl MotionReporter {
    pub(super) fn new(is_observe_only: bool) -> Self {
        Self {
            is_observe_only,
            logged_reason: Some(ConservativeReason::Starting),
            ..Self::default()
        }
    }

    pub(super) fn convert_mode(&self, now: MonotonicTime, mode: MotionMode) -> Motion {
        match mode {
            MotionMode::Normal { valid_until } if !self.is_observe_only => {
                Motion::create_normal(valid_until, None)
            }
            MotionMode::Conservative {
                speed_limit_m_s,
                reason,
            } if !self.is_observe_only => {
                Motion::create_conservative(speed_limit_m_s, MotionReason::Renewal(reason))
            }
            _ => {
                let whole_second = MonotonicTime(now.0 - now.0 % 1_000_000);
                Motion::create_normal(
                    whole_second + OBSERVE_ONLY_VALIDITY,
                    get_reason(mode).map(MotionReason::Renewal),
                )
            }
        }
    }

    /// Updates the slowdown totals, and logs a change of mode or reason.
    pub(super) fn record_mode(&mut self, now: MonotonicTime, mode: MotionMode) {
        match (mode, self.accounted_until) {
            (MotionMode::Normal { valid_until }, _) => self.accounted_until = Some(valid_until),
            (MotionMode::Conservative { .. }, Some(accounted_until)) => {
                self.slowdown_count += u64::from(self.logged_reason.is_none());
                self.slowdown_duration += now.saturating_duration_since(accounted_until);
                self.accounted_until = Some(now);
            }
            (MotionMode::Conservative { .. }, None) => {}
        }
        let reason = get_reason(mode);
        if std::mem::replace(&mut self.logged_reason, reason) == reason {
            return;
        }
        match reason {
            None => tracing::info!("robot holds a lease"),
            Some(reason) if self.is_observe_only => {
                tracing::warn!(%reason, "observe-only: robot would be in conservative mode")
            }
            Some(reason) => tracing::warn!(%reason, "robot is in conservative mode"),
        }
    }
}

fn get_reason(mode: MotionMode) -> Option<ConservativeReason> {
    match mode {
        MotionMode::Normal { .. } => None,
        MotionMode::Conservative { reason, .. } => Some(reason),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slowdowns_count_from_lease_expiry_and_exclude_the_start() {
        let conservative = MotionMode::Conservative {
            speed_limit_m_s: 0.3,
            reason: ConservativeReason::NoQuorum,
        };
        let normal = MotionMode::Normal {
            valid_until: MonotonicTime::from_millis(3000),
        };
        let mut reporter = MotionReporter::new(true);
        for (now_ms, mode) in [
            (0, conservative),
            (900, conservative),
            (1000, normal),
            (3100, conservative),
            (3500, conservative),
        ] {
            reporter.record_mode(MonotonicTime::from_millis(now_ms), mode);
        }
        assert_eq!(
            (
                reporter.slowdown_count,
                reporter.slowdown_duration.as_millis()
            ),
            (1, 500)
        );
    }
}
