//! Counts the time for which the robot has a cause for the conservative speed.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::cmp::Reverse;
use core::time::Duration;

use qlease_core::MonotonicTime;
use qlease_core::status::{
    BATCH_ENTRY_COUNT_MAX, ENTRY_DURATION_MAX_MS, LimitCause, LimitedTimeBatch, LimitedTimeEntry,
};

#[derive(Debug)]
pub(crate) struct LimitMeter {
    cause: Option<LimitCause>,
    /// The start of the time that `totals` lack.
    counted_until: MonotonicTime,
    totals: BTreeMap<Option<LimitCause>, Total>,
    /// Repeated unchanged until a gateway acknowledges it.
    batch: Option<LimitedTimeBatch>,
    sequence: u8,
}

#[derive(Debug, Default)]
struct Total {
    duration: Duration,
    /// The part that batches have had.
    reported_ms: u64,
}

impl LimitMeter {
    pub(crate) fn new(now: MonotonicTime, cause: Option<LimitCause>) -> Self {
        Self {
            cause,
            counted_until: now,
            totals: BTreeMap::new(),
            batch: None,
            // A gateway remembers the last sequence of the robot's previous process.
            sequence: (now.as_micros() % 251) as u8,
        }
    }

    /// Notes that `cause` applies from `time` on.
    #[inline]
    pub(crate) fn set_cause(&mut self, time: MonotonicTime, cause: Option<LimitCause>) {
        if cause != self.cause {
            self.count_until(time);
            self.cause = cause;
        }
    }

    /// Lists the time with each cause, and without any, up to `now`.
    pub(crate) fn list_totals(&self, now: MonotonicTime) -> BTreeMap<Option<LimitCause>, Duration> {
        let mut totals = BTreeMap::from_iter(
            self.totals
                .iter()
                .map(|(cause, total)| (*cause, total.duration)),
        );
        *totals.entry(self.cause).or_default() += now.saturating_duration_since(self.counted_until);
        totals
    }

    /// Returns the unacknowledged batch, or else a new one with the longest unreported times.
    pub(crate) fn prepare_batch(
        &mut self,
        now: MonotonicTime,
        is_observe_only: bool,
    ) -> LimitedTimeBatch {
        if let Some(batch) = &self.batch {
            return batch.clone();
        }
        self.count_until(now);
        let compute_backlog_ms =
            |total: &Total| total.duration.as_millis() as u64 - total.reported_ms;
        let mut totals = Vec::from_iter(
            self.totals
                .iter_mut()
                .filter(|(_, total)| compute_backlog_ms(total) > 0),
        );
        totals.sort_by_key(|(_, total)| Reverse(compute_backlog_ms(total)));
        let entries = totals
            .into_iter()
            .take(BATCH_ENTRY_COUNT_MAX)
            .map(|(cause, total)| {
                let duration_ms = compute_backlog_ms(total).min(ENTRY_DURATION_MAX_MS.into());
                total.reported_ms += duration_ms;
                LimitedTimeEntry {
                    cause: *cause,
                    duration_ms: duration_ms as u32,
                }
            });
        self.sequence = self.sequence.wrapping_add(1);
        let batch = LimitedTimeBatch {
            sequence: self.sequence,
            is_observe_only,
            entries: entries.collect(),
        };
        self.batch.insert(batch).clone()
    }

    pub(crate) fn acknowledge_batch(&mut self) {
        self.batch = None;
    }

    fn count_until(&mut self, time: MonotonicTime) {
        self.totals.entry(self.cause).or_default().duration +=
            time.saturating_duration_since(self.counted_until);
        self.counted_until = self.counted_until.max(time);
    }
}

#[cfg(test)]
mod tests {
    use qlease_core::ZoneId;
    use qlease_core::status::{LimitedTimeTotals, SlowdownReason, SurroundingsReason};

    use super::*;

    #[test]
    fn batches_add_up_to_the_totals_however_many_causes_there_are() {
        let mut meter = LimitMeter::new(MonotonicTime::ZERO, None);
        for index in 1..=20 {
            let reason = SlowdownReason::Surroundings(SurroundingsReason::UntrustedNeighbour);
            let cause = LimitCause {
                reason,
                zone: Some(ZoneId(index)),
            };
            meter.set_cause(
                MonotonicTime::from_millis(u64::from(index) * 100),
                Some(cause),
            );
        }
        let (now, mut totals) = (
            MonotonicTime::from_millis(2100),
            LimitedTimeTotals::default(),
        );
        for _ in 0..4 {
            let batch = meter.prepare_batch(now, true);
            assert_eq!(
                meter.prepare_batch(now + Duration::from_secs(1), true),
                batch
            );
            totals.add_batch(&batch);
            meter.acknowledge_batch();
        }
        assert_eq!(Vec::from_iter(totals.durations_ms.into_values()), [100; 21]);
    }
}
