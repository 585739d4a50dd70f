//! Raw measurements. Those of worker threads and of hosts merge by addition, in any order.

mod boot;
mod histogram;
mod mode_series;
mod recorder;
mod renewal;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

pub(crate) use boot::BootCurve;
pub(crate) use histogram::Histogram;
pub(crate) use mode_series::{ModeCounts, ModeSeries};
pub(crate) use recorder::Recorder;
pub(crate) use renewal::RenewalTracker;

use crate::scenario::Scenario;
use crate::time::RunTime;
use crate::world::RobotIndex;

/// A check that runs later than this shows that the load generator is behind. It is a fifth of the
/// check interval, and would be visible in a renewal latency of 50 ms.
pub(crate) const CHECK_LAG_MAX: Duration = Duration::from_millis(20);

/// Bounds the size of a shard's output and of a plot.
const TIMELINE_LENGTH_MAX: f64 = 200.0;
/// The timeline interval is a multiple of the check interval, at which robot-time is accounted.
const TIMELINE_STEP_US: i64 = 100_000;

/// A quantity that is summed.
#[derive(Clone, Copy)]
pub(crate) enum Counter {
    Renewals,
    PeerChecks,
    /// Changes of an eligible robot into conservative mode.
    Slowdowns,
    RunningUs,
    /// Time in normal mode, whether eligible or not.
    NormalUs,
    /// The part of [`Self::NormalUs`] in which the robot reports that a neighbour slows it.
    SlowedByNeighbourUs,
    EligibleUs,
    ConservativeUs,
    DegradedUs,
    /// Like [`Self::DegradedUs`], but with the first 500 ms of each contact.
    LimitedUs,
    /// Renewals that were due, whether or not their robot was eligible.
    DueRenewals,
    /// Time that robots waited for checks that ran more than [`CHECK_LAG_MAX`] late.
    LateUs,
    GatewayBytes,
    PeerBytes,
    Frames,
    AirtimeUs,
    /// [`Self::AirtimeUs`] without the time that `limit_radio` gives to other users.
    OwnAirtimeUs,
    /// Checks by an eligible robot of a trusted or eligible neighbour after 500 ms of contact.
    SettledChecks,
    /// Those of [`Self::SettledChecks`] that were not trusting.
    DistrustingChecks,
    /// Near detections of impostors by admitted robots.
    ImpostorDetections,
    RobotCpuNs,
}

/// A quantity whose distribution is kept.
#[derive(Clone, Copy)]
pub(crate) enum Latency {
    Renewal,
    ContactToTrust,
    /// One sample for each trusted one of [`Counter::ImpostorDetections`]: how long that trust has lasted.
    ImpostorTrust,
    DecisionAck,
}

pub(crate) type Counters = [u64; Counter::RobotCpuNs as usize + 1];

/// The measurements of some robots over some time.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Aggregate<const PRECISION_BITS: u32 = 7> {
    counters: Counters,
    latencies: [Histogram<PRECISION_BITS>; Latency::DecisionAck as usize + 1],
}

/// The timeline has only the renewal latency, and only for plots, so 6% precision is enough.
pub(crate) type TimelineAggregate = Aggregate<4>;

impl<const PRECISION_BITS: u32> Aggregate<PRECISION_BITS> {
    pub(crate) fn get_count(&self, counter: Counter) -> u64 {
        self.counters[counter as usize]
    }

    pub(crate) fn get_histogram(&self, latency: Latency) -> &Histogram<PRECISION_BITS> {
        &self.latencies[latency as usize]
    }

    /// Returns `counter` per second of running robot-time.
    pub(crate) fn compute_robot_rate(&self, counter: Counter) -> f64 {
        self.compute_ratio(counter, Counter::RunningUs) * 1e6
    }

    /// Returns the microseconds in `counter` as a percentage of eligible robot-time.
    pub(crate) fn compute_eligible_percent(&self, counter: Counter) -> f64 {
        self.compute_ratio(counter, Counter::EligibleUs) * 100.0
    }

    /// Returns `numerator / denominator`, or zero if `denominator` is zero.
    pub(crate) fn compute_ratio(&self, numerator: Counter, denominator: Counter) -> f64 {
        match self.get_count(denominator) {
            0 => 0.0,
            total => self.get_count(numerator) as f64 / total as f64,
        }
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        self.add_counters(&other.counters);
        for (histogram, addition) in self.latencies.iter_mut().zip(&other.latencies) {
            histogram.merge(addition);
        }
    }

    fn add_counters(&mut self, counters: &Counters) {
        for (total, addition) in self.counters.iter_mut().zip(counters) {
            *total += addition;
        }
    }
}

/// The measurements of one site.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct SiteMeasurements {
    /// By index into [`Periods::windows`].
    pub(crate) windows: BTreeMap<usize, Aggregate>,
    pub(crate) mode_series: ModeSeries,
    /// Channel time by window and by the first robot of each access point.
    pub(crate) airtime_us: BTreeMap<(usize, RobotIndex), u64>,
}

/// How well the load generator kept its schedule.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct GeneratorMeasurements {
    /// How late peer checks ran.
    pub(crate) lag: Histogram<4>,
    pub(crate) cpu_us: u64,
    pub(crate) thread_count: u64,
    /// Datagrams that the operating system refused to send.
    pub(crate) send_failure_count: u64,
}

/// The resources that one replica or gateway used.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct ServerMeasurements {
    pub(crate) name: String,
    /// The site of a gateway; `None` for a replica.
    pub(crate) site: Option<usize>,
    /// By index into [`Periods::windows`].
    pub(crate) cpu_us: BTreeMap<usize, u64>,
    /// Peak resident memory by timeline interval.
    pub(crate) memory_kib: BTreeMap<u32, u64>,
}

/// Everything that a run, or a part of it, measured.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Measurements {
    pub(crate) sites: BTreeMap<usize, SiteMeasurements>,
    /// The whole fleet, by timeline interval.
    pub(crate) timeline: BTreeMap<u32, TimelineAggregate>,
    /// The share of admitted robots that hold a lease.
    pub(crate) boot_to_lease: BootCurve,
    /// The share of admitted neighbours, in contact for at least 500 ms, that are trusted.
    pub(crate) boot_to_trust: BootCurve,
    pub(crate) generator: GeneratorMeasurements,
    pub(crate) radio_queue_drop_count: u64,
    pub(crate) servers: Vec<ServerMeasurements>,
}

impl Measurements {
    pub(crate) fn merge(&mut self, other: Self) {
        for (index, addition) in other.sites {
            let site = self.sites.entry(index).or_default();
            site.mode_series.merge(&addition.mode_series);
            for (key, airtime_us) in addition.airtime_us {
                *site.airtime_us.entry(key).or_default() += airtime_us;
            }
            for (window, aggregate) in addition.windows {
                site.windows.entry(window).or_default().merge(&aggregate);
            }
        }
        for (interval, aggregate) in other.timeline {
            self.timeline.entry(interval).or_default().merge(&aggregate);
        }
        self.boot_to_lease.merge(&other.boot_to_lease);
        self.boot_to_trust.merge(&other.boot_to_trust);
        self.generator.lag.merge(&other.generator.lag);
        self.generator.cpu_us += other.generator.cpu_us;
        self.generator.thread_count += other.generator.thread_count;
        self.generator.send_failure_count += other.generator.send_failure_count;
        self.radio_queue_drop_count += other.radio_queue_drop_count;
        self.servers.extend(other.servers);
    }

    /// Adds up `window` over `site`, or over every site if `site` is `None`.
    pub(crate) fn sum_sites(&self, site: Option<usize>, window: usize) -> Aggregate {
        let mut total = Aggregate::default();
        for aggregate in self
            .select_sites(site)
            .filter_map(|site| site.windows.get(&window))
        {
            total.merge(aggregate);
        }
        total
    }

    pub(crate) fn select_sites(
        &self,
        site: Option<usize>,
    ) -> impl Iterator<Item = &SiteMeasurements> {
        let selected = site.map_or(0..=usize::MAX, |index| index..=index);
        self.sites.range(selected).map(|(_, site)| site)
    }
}

/// The divisions of measured time.
#[derive(Clone, Debug)]
pub(crate) struct Periods {
    /// The whole measured time, followed by the scenario's windows.
    pub(crate) windows: Vec<Range<RunTime>>,
    pub(crate) timeline_interval_us: i64,
}

impl Periods {
    /// The index of the whole measured time in `windows`.
    pub(crate) const WHOLE_RUN: usize = 0;

    pub(crate) fn new(scenario: &Scenario) -> Self {
        let named = scenario
            .windows
            .iter()
            .map(|window| (window.from_s, window.to_s));
        let bounds = std::iter::once((0.0, scenario.duration_s)).chain(named);
        let step_count = scenario.duration_s * 1e6 / TIMELINE_STEP_US as f64 / TIMELINE_LENGTH_MAX;
        Self {
            windows: bounds
                .map(|(from, to)| RunTime::from_seconds(from)..RunTime::from_seconds(to))
                .collect(),
            timeline_interval_us: step_count.ceil() as i64 * TIMELINE_STEP_US,
        }
    }

    /// Returns the indexes of the windows that contain `time`.
    pub(crate) fn find_windows(&self, time: RunTime) -> impl Iterator<Item = usize> {
        (0..self.windows.len()).filter(move |&index| self.windows[index].contains(&time))
    }

    /// Returns the timeline interval of `time`, or `None` outside the measured time.
    pub(crate) fn find_interval(&self, time: RunTime) -> Option<u32> {
        let is_measured = self.windows[Self::WHOLE_RUN].contains(&time);
        is_measured.then_some((time.0 / self.timeline_interval_us) as u32)
    }
}
