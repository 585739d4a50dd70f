//! A latency histogram that merges exactly and can hold infinite samples.
//!
//! It is sparse, because a run keeps one for each site, window and timeline interval in every worker
//! thread, and most of them have only a few dozen occupied buckets.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

/// Log-linear buckets of microseconds. A quantile is at most `2^-PRECISION_BITS` too high (0.8% by
/// default) and never too low.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Histogram<const PRECISION_BITS: u32 = 7> {
    /// Sample counts by the inclusive upper bound of their bucket.
    buckets: BTreeMap<u32, u64>,
    finite_max_us: u32,
    infinite_count: u64,
}

impl<const PRECISION_BITS: u32> Histogram<PRECISION_BITS> {
    /// Adds one sample. `None` is infinite.
    pub(crate) fn record(&mut self, sample: Option<Duration>) {
        let Some(Ok(sample_us)) = sample.map(|sample| u32::try_from(sample.as_micros())) else {
            self.infinite_count += 1;
            return;
        };
        let ignored_bits = sample_us.max(1).ilog2().saturating_sub(PRECISION_BITS);
        *self
            .buckets
            .entry(sample_us | ((1 << ignored_bits) - 1))
            .or_default() += 1;
        self.finite_max_us = self.finite_max_us.max(sample_us);
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        for (&bound_us, count) in &other.buckets {
            *self.buckets.entry(bound_us).or_default() += count;
        }
        self.finite_max_us = self.finite_max_us.max(other.finite_max_us);
        self.infinite_count += other.infinite_count;
    }

    pub(crate) fn count_samples(&self) -> u64 {
        self.buckets.values().sum::<u64>() + self.infinite_count
    }

    pub(crate) fn count_infinite_samples(&self) -> u64 {
        self.infinite_count
    }

    /// Returns the nearest-rank `quantile` in milliseconds, or zero if there is no sample.
    pub(crate) fn get_quantile_ms(&self, quantile: f64) -> f64 {
        let mut remaining = (quantile * self.count_samples() as f64).ceil() as u64;
        if remaining == 0 {
            return 0.0;
        }
        for (&bound_us, &count) in &self.buckets {
            if count >= remaining {
                return f64::from(bound_us.min(self.finite_max_us)) / 1e3;
            }
            remaining -= count;
        }
        f64::INFINITY
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn build_histogram(samples_us: &[u64]) -> Histogram {
        let mut histogram = Histogram::default();
        for &sample_us in samples_us {
            histogram.record(Some(Duration::from_micros(sample_us)));
        }
        histogram
    }

    #[test]
    fn p99_is_infinite_once_more_than_one_percent_is_missing() {
        let mut histogram = build_histogram(&[1_000; 99]);
        histogram.record(None);
        assert_eq!(histogram.get_quantile_ms(0.99), 1.0);
        assert_eq!(histogram.get_quantile_ms(1.0), f64::INFINITY);
        histogram.record(None);
        assert_eq!(histogram.get_quantile_ms(0.99), f64::INFINITY);
    }

    proptest! {
        #[test]
        fn merged_quantile_bounds_the_exact_quantile(
            first in prop::collection::vec(0..60_000_000u64, 1..200),
            second in prop::collection::vec(0..100_000u64, 0..200),
            quantile in 0.01..1.0f64,
        ) {
            let mut merged = build_histogram(&first);
            merged.merge(&build_histogram(&second));
            let mut samples = [first, second].concat();
            prop_assert_eq!(&merged, &build_histogram(&samples));
            samples.sort_unstable();
            let rank = (quantile * samples.len() as f64).ceil() as usize;
            let expected_ms = samples[rank - 1] as f64 / 1e3;
            let actual_ms = merged.get_quantile_ms(quantile);
            prop_assert!((expected_ms..=expected_ms * 1.008).contains(&actual_ms));
        }
    }
}
