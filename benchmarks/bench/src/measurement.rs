//! Renewal latencies, and the search for the largest fleet that meets the latency limit.

use std::time::Duration;

use anyhow::Result;
use hdrhistogram::Histogram;
use qlease_core::timing::RENEWAL_BUDGET;

#[derive(Clone, Debug)]
pub struct Measurement {
    /// The renewals that were due. One without a latency counts as infinitely slow.
    pub due_count: u64,
    pub datagram_count: u64,
    latencies_us: Histogram<u64>,
}

impl Default for Measurement {
    fn default() -> Self {
        Self {
            due_count: 0,
            datagram_count: 0,
            latencies_us: Histogram::new(3).expect("3 digits are supported"),
        }
    }
}

impl Measurement {
    pub fn record_latency(&mut self, latency: Duration) {
        self.latencies_us += latency.as_micros() as u64;
    }

    pub fn get_completed_count(&self) -> u64 {
        self.latencies_us.len()
    }

    /// Computes the share of what was due that took at most [`RENEWAL_BUDGET`].
    pub fn compute_timely_share(&self) -> f64 {
        let timely_count = self
            .latencies_us
            .count_between(0, RENEWAL_BUDGET.as_micros() as u64);
        timely_count as f64 / self.due_count.max(1) as f64
    }

    pub fn compute_p99_ms(&self) -> f64 {
        let quantile = 0.99 * self.due_count as f64 / self.get_completed_count() as f64;
        if quantile <= 1.0 {
            self.latencies_us.value_at_quantile(quantile) as f64 / 1000.0
        } else {
            f64::INFINITY
        }
    }
}

impl std::iter::Sum for Measurement {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |mut total, part| {
            total.due_count += part.due_count;
            total.datagram_count += part.datagram_count;
            total.latencies_us += part.latencies_us;
            total
        })
    }
}

/// The options that the qlease and etcd capacity searches share.
#[derive(clap::Args)]
pub struct CapacitySearch {
    /// Fleet sizes to try, in this order. The capacity is the last before the first with p99 over 300 ms
    #[arg(long, required = true, value_delimiter = ',')]
    pub robot_counts: Vec<u32>,
    /// Cores that all servers share
    #[arg(long, default_value_t = 7)]
    pub core_count: usize,
    /// Measured time for each fleet size
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u64).range(2..=3600))]
    duration_s: u64,
}

impl CapacitySearch {
    /// Calls `measure_p99_ms` with each fleet size and the duration, and prints the capacity.
    pub fn find_capacity(
        &self,
        mut measure_p99_ms: impl FnMut(u32, Duration) -> Result<f64>,
    ) -> Result<()> {
        let (mut capacity, mut has_failed) = (0, false);
        for &robot_count in &self.robot_counts {
            let p99_ms = measure_p99_ms(robot_count, Duration::from_secs(self.duration_s))?;
            has_failed |= p99_ms >= RENEWAL_BUDGET.as_millis() as f64;
            if !has_failed {
                capacity = robot_count;
            }
        }
        anyhow::ensure!(
            capacity > 0,
            "the smallest fleet already exceeds a p99 of {RENEWAL_BUDGET:?}"
        );
        println!("capacity={capacity}");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn missing_renewals_count_as_infinitely_slow() {
        let mut measurement = Measurement::default();
        assert_eq!(measurement.compute_p99_ms(), f64::INFINITY);
        (1..=995).for_each(|micros| measurement.record_latency(Duration::from_micros(micros)));
        measurement.due_count = 1001;
        assert_eq!(measurement.compute_p99_ms(), 0.991);
        measurement.due_count = 1010;
        assert_eq!(measurement.compute_p99_ms(), f64::INFINITY);
    }
}
