//! Keeps the newest refused requests in memory, for log collectors.
//!
//! Anybody can cause a refusal, so the records and log lines have a bounded rate. Beyond it, requests
//! are only counted. Strangers' keys have a limit of their own, so their flood hides no operator's refusal.

use std::collections::VecDeque;

use qlease_registry::{REFUSAL_COUNT_MAX, Refusal, RefusalPage, RefusalRecord, Rejection};

/// The distinct refusals that are recorded at once. After that, it is one a second.
const BURST_COUNT: u64 = 64;
/// A longer cause quotes the request, and is cut to this many bytes.
const CAUSE_SIZE_MAX: usize = 200;

#[derive(Default)]
pub(super) struct RefusalLog {
    records: VecDeque<RefusalRecord>,
    dropped_second: u64,
    /// For known keys and for others, the second at which the whole burst is available again.
    refill_seconds: [u64; 2],
}

impl RefusalLog {
    pub(super) fn add_refusal(&mut self, second: u64, mut refusal: Refusal) {
        if let Rejection::Invalid(cause) = &mut refusal.rejection {
            cause.truncate(cause.floor_char_boundary(CAUSE_SIZE_MAX));
        }
        let is_stranger = refusal.operator.is_none()
            && !matches!(refusal.rejection, Rejection::RemovedOperator(_));
        let mut refusal = Some(refusal);
        if self.count_repetition(second, &refusal) {
            return;
        }
        let refill_second = &mut self.refill_seconds[usize::from(is_stranger)];
        // The upper bound applies after a backward step of the clock.
        *refill_second = (*refill_second).clamp(second, second + BURST_COUNT);
        if *refill_second < second + BURST_COUNT {
            *refill_second += 1;
        } else if self.count_repetition(second, &None) {
            return;
        } else {
            refusal = None;
        }
        if let Some(Refusal {
            caller,
            operator,
            rejection,
            ..
        }) = &refusal
        {
            tracing::info!(%caller, ?operator, cause = ?rejection.to_string(), "refused a request");
        }
        if self.records.len() == REFUSAL_COUNT_MAX {
            self.dropped_second = self.records.pop_front().map_or(0, |record| record.second);
        }
        self.records.push_back(RefusalRecord {
            second,
            refusal,
            count: 1,
        });
    }

    pub(super) fn create_page(&self, first_second: u64, open_second: u64) -> RefusalPage {
        let records = (self.records.iter()).filter(|record| record.second >= first_second);
        RefusalPage {
            records: records.cloned().collect(),
            open_second,
            dropped_second: self.dropped_second,
        }
    }

    /// Returns whether `second` already has a record of `refusal`, whose count it has then increased.
    fn count_repetition(&mut self, second: u64, refusal: &Option<Refusal>) -> bool {
        let mut records =
            (self.records.iter_mut().rev()).take_while(|record| record.second == second);
        let record = records.find(|record| record.refusal == *refusal);
        record.map(|record| record.count += 1).is_some()
    }
}

#[cfg(test)]
mod tests {
    use qlease_core::Digest;

    use super::*;

    fn create_refusal(index: u64, create_rejection: fn(Digest) -> Rejection) -> Refusal {
        let caller = Digest::compute("key", &index);
        Refusal {
            caller,
            operator: None,
            decision: None,
            rejection: create_rejection(caller),
        }
    }

    #[test]
    fn a_flood_of_strangers_is_counted_in_bounded_records_and_hides_no_removed_key() {
        let (mut log, removed) = (
            RefusalLog::default(),
            create_refusal(0, Rejection::RemovedOperator),
        );
        for index in 0..100_000 {
            log.add_refusal(
                1000 + index / 10_000,
                create_refusal(index, Rejection::UnknownOperator),
            );
        }
        (0..2).for_each(|_| log.add_refusal(1009, removed.clone()));
        let records = log.create_page(0, 1010).records;
        assert_eq!(records.len() as u64, BURST_COUNT + 9 + 10 + 1);
        assert_eq!(
            records.iter().map(|record| record.count).sum::<u64>(),
            100_002
        );
        let last = &records[records.len() - 1];
        assert_eq!((&last.refusal, last.count), (&Some(removed.clone()), 2));

        (2000..7000).for_each(|second| log.add_refusal(second, removed.clone()));
        let page = log.create_page(0, 7000);
        assert_eq!(page.records.len(), REFUSAL_COUNT_MAX);
        assert_eq!(page.dropped_second + 1, page.records[0].second);
    }
}
