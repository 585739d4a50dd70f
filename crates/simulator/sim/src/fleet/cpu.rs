//! Measures the CPU time spent in robot cores.

use std::time::{Duration, Instant};

use nix::time::{ClockId, clock_gettime};

/// One call in this many is timed, because reading the thread's CPU clock is a system call that
/// costs more than ten peer checks. It is prime, so it does not align with a pattern of calls.
const SAMPLING_PERIOD: u32 = 61;

/// Empty intervals of which the shortest is taken as the cost of reading the clock.
const CALIBRATION_SAMPLE_COUNT: usize = 1000;

pub(super) struct CpuMeter {
    calls_until_sample: u32,
    /// The part of each timed interval that is the meter's own work. It is a lower bound.
    clock_overhead: Duration,
}

impl Default for CpuMeter {
    fn default() -> Self {
        let empty_intervals = (0..CALIBRATION_SAMPLE_COUNT).map(|_| Instant::now().elapsed());
        Self {
            calls_until_sample: 0,
            clock_overhead: empty_intervals.min().unwrap_or_default(),
        }
    }
}

impl CpuMeter {
    /// Runs `work` and returns its result. For a sampled call it also returns an estimate of CPU
    /// time, whose sum is unbiased.
    #[inline]
    pub(super) fn measure_call<T>(&mut self, work: impl FnOnce() -> T) -> (T, Option<Duration>) {
        self.calls_until_sample = self
            .calls_until_sample
            .checked_sub(1)
            .unwrap_or(SAMPLING_PERIOD - 1);
        let start =
            (self.calls_until_sample == 0).then(|| (read_thread_cpu_time(), Instant::now()));
        let result = work();
        (result, start.map(|start| self.finish_sample(start)))
    }

    #[inline(never)]
    fn finish_sample(&self, (cpu_time, instant): (Duration, Instant)) -> Duration {
        // The elapsed time includes preemption, and the CPU time includes its own system call.
        let elapsed = instant.elapsed().saturating_sub(self.clock_overhead);
        elapsed.min(read_thread_cpu_time() - cpu_time) * SAMPLING_PERIOD
    }
}

pub(super) fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID)
        .expect("Linux has a CPU clock for every thread")
        .into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_includes_computation_and_excludes_sleep() {
        let (mut meter, step) = (CpuMeter::default(), Duration::from_millis(1));
        let work = || {
            let end = read_thread_cpu_time() + step;
            while read_thread_cpu_time() < end {}
            std::thread::sleep(50 * step);
        };
        let total: Duration = (0..SAMPLING_PERIOD)
            .filter_map(|_| meter.measure_call(work).1)
            .sum();
        assert!(
            (step..25 * step).contains(&(total / SAMPLING_PERIOD)),
            "{total:?}"
        );
    }
}
