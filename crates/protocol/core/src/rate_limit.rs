//! A token bucket in one timestamp (the generic cell rate algorithm).

use core::time::Duration;

use crate::MonotonicTime;

/// Costs are durations: an operation that costs 10 ms can run 100 times a second.
#[derive(Clone, Copy, Debug, Default)]
pub struct TokenBucket {
    full_time: MonotonicTime,
}

impl TokenBucket {
    /// Returns the earliest time at which a bucket of `capacity` has tokens.
    #[inline]
    pub fn get_ready_time(self, capacity: Duration) -> MonotonicTime {
        self.full_time - capacity
    }

    /// Removes `cost`, even if the balance becomes negative.
    #[inline]
    pub fn charge_cost(&mut self, now: MonotonicTime, cost: Duration) {
        self.full_time = self.full_time.max(now) + cost;
    }

    /// Removes `cost` if a bucket of `capacity` holds that much, and returns whether it did.
    #[inline]
    pub fn try_charge_cost(
        &mut self,
        now: MonotonicTime,
        cost: Duration,
        capacity: Duration,
    ) -> bool {
        let mut charged = *self;
        charged.charge_cost(now, cost);
        let is_permitted = charged.get_ready_time(capacity) <= now;
        if is_permitted {
            *self = charged;
        }
        is_permitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const COST: Duration = Duration::from_millis(10);
    const CAPACITY: Duration = Duration::from_millis(50);

    #[test]
    fn bucket_refills_at_the_rate_up_to_the_capacity() {
        let mut bucket = TokenBucket::default();
        for (now_ms, expected_count) in [(0, 5), (9, 0), (10, 1), (40, 3), (60_000, 5)] {
            let now = MonotonicTime::from_millis(now_ms);
            let permitted = (0..100).filter(|_| bucket.try_charge_cost(now, COST, CAPACITY));
            assert_eq!(permitted.count(), expected_count, "at {now_ms} ms");
        }
    }

    #[test]
    fn negative_balance_delays_the_ready_time() {
        let (mut bucket, now) = (TokenBucket::default(), MonotonicTime::from_millis(1000));
        bucket.charge_cost(now, CAPACITY + COST);
        assert_eq!(bucket.get_ready_time(CAPACITY), now + COST);
    }
}
