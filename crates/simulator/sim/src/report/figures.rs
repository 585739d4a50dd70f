//! The metrics of one site or the whole fleet, over one window or the whole run.

use qlease_checker::{CheckReport, Filter, RevocationTiming, Summary};
use qlease_core::WallTime;
use serde::Serialize;

use super::Milliseconds;
use crate::metrics::{Counter, Histogram, Latency, Measurements, Periods};
use crate::time::{RunClock, RunTime};
use crate::world::World;

/// The metrics that `docs/simulator.md` defines. A quantile without samples is zero.
#[derive(Clone, Debug, Serialize)]
#[allow(
    missing_docs,
    reason = "each field is a report key, defined in docs/simulator.md"
)]
pub struct Figures {
    pub renewal_p50_ms: Milliseconds,
    pub renewal_p99_ms: Milliseconds,
    pub renewal_p999_ms: Milliseconds,
    pub renewal_max_ms: Milliseconds,
    pub degraded_percent: f64,
    pub limited_percent: f64,
    pub conservative_percent: f64,
    pub distrusted_neighbour_percent: f64,
    pub slowdown_count: u64,
    pub radio_bytes_per_robot_s: f64,
    pub peer_radio_bytes_per_robot_s: f64,
    pub radio_frames_per_robot_s: f64,
    pub airtime_us_per_robot_s: f64,
    pub own_airtime_us_per_robot_s: f64,
    pub busiest_access_point_percent: f64,
    pub robot_cpu_us_per_s: f64,
    /// `None` if no server was observed or no renewal took place.
    pub server_cpu_us_per_renewal: Option<f64>,
    pub decision_ack_p50_ms: Milliseconds,
    pub decision_ack_p99_ms: Milliseconds,
    pub decision_ack_max_ms: Milliseconds,
    pub contact_to_trust_p50_ms: Milliseconds,
    pub contact_to_trust_p99_ms: Milliseconds,
    pub trust_after_submit_p99_ms: Milliseconds,
    pub slowdown_after_submit_p99_ms: Milliseconds,
    pub impostor_detection_count: u64,
    pub trusted_impostor_ppm: f64,
    pub impostor_trust_max_ms: Milliseconds,
    pub recovery_ms: Milliseconds,
    pub renewal_count: u64,
    pub scheduled_renewal_count: u64,
    pub missing_renewal_count: u64,
    pub peer_check_count: u64,
    pub contact_count: u64,
    pub untrusted_contact_count: u64,
    pub decision_count: u64,
    pub unacknowledged_decision_count: u64,
    pub eligible_robot_s: f64,
    pub generator_late_percent: f64,
    /// `violation_count`, `revocation_count` and the times from a revocation to the end of trust.
    #[serde(flatten)]
    pub safety: Summary,
}

/// Computes [`Figures`] for any part of a run.
pub(super) struct FigureSource<'a> {
    pub(super) world: &'a World,
    pub(super) clock: RunClock,
    pub(super) periods: Periods,
    pub(super) measurements: &'a Measurements,
    pub(super) check: &'a CheckReport,
    pub(super) fault_ends: Vec<RunTime>,
}

impl FigureSource<'_> {
    pub(super) fn compute_figures(&self, site: Option<usize>, window: usize) -> Figures {
        let aggregate = self.measurements.sum_sites(site, window);
        let get_quantile = |latency, quantile| {
            Milliseconds(aggregate.get_histogram(latency).get_quantile_ms(quantile))
        };
        let count_samples = |latency| aggregate.get_histogram(latency).count_samples();
        let count_infinite = |latency| aggregate.get_histogram(latency).count_infinite_samples();
        let period = &self.periods.windows[window];
        let [start, end] = [period.start, period.end].map(|time| self.clock.to_wall_time(time).0);
        // A violation during the warm-up or after the last fault counts for the whole run too.
        let checked_period = (window != Periods::WHOLE_RUN).then_some(start..end);
        let impostor_detection_count = aggregate.get_count(Counter::ImpostorDetections);
        Figures {
            renewal_p50_ms: get_quantile(Latency::Renewal, 0.5),
            renewal_p99_ms: get_quantile(Latency::Renewal, 0.99),
            renewal_p999_ms: get_quantile(Latency::Renewal, 0.999),
            renewal_max_ms: get_quantile(Latency::Renewal, 1.0),
            degraded_percent: aggregate.compute_eligible_percent(Counter::DegradedUs),
            limited_percent: aggregate.compute_eligible_percent(Counter::LimitedUs),
            conservative_percent: aggregate.compute_eligible_percent(Counter::ConservativeUs),
            distrusted_neighbour_percent: 100.0
                * aggregate.compute_ratio(Counter::DistrustingChecks, Counter::SettledChecks),
            slowdown_count: aggregate.get_count(Counter::Slowdowns),
            radio_bytes_per_robot_s: aggregate.compute_robot_rate(Counter::GatewayBytes)
                + aggregate.compute_robot_rate(Counter::PeerBytes),
            peer_radio_bytes_per_robot_s: aggregate.compute_robot_rate(Counter::PeerBytes),
            radio_frames_per_robot_s: aggregate.compute_robot_rate(Counter::Frames),
            airtime_us_per_robot_s: aggregate.compute_robot_rate(Counter::AirtimeUs),
            own_airtime_us_per_robot_s: aggregate.compute_robot_rate(Counter::OwnAirtimeUs),
            busiest_access_point_percent: self.compute_busiest_percent(site, window),
            robot_cpu_us_per_s: aggregate.compute_robot_rate(Counter::RobotCpuNs) / 1e3,
            server_cpu_us_per_renewal: self.compute_server_cpu(site, window),
            decision_ack_p50_ms: get_quantile(Latency::DecisionAck, 0.5),
            decision_ack_p99_ms: get_quantile(Latency::DecisionAck, 0.99),
            decision_ack_max_ms: get_quantile(Latency::DecisionAck, 1.0),
            contact_to_trust_p50_ms: get_quantile(Latency::ContactToTrust, 0.5),
            contact_to_trust_p99_ms: get_quantile(Latency::ContactToTrust, 0.99),
            trust_after_submit_p99_ms: self.compute_revocation_p99(site, window, |revocation| {
                Some(revocation.last_trusted_at_us.unwrap_or(0))
            }),
            slowdown_after_submit_p99_ms: self.compute_revocation_p99(site, window, |revocation| {
                self.find_slowdown_if_connected(revocation)
            }),
            impostor_detection_count,
            trusted_impostor_ppm: 1e6 * count_samples(Latency::ImpostorTrust) as f64
                / impostor_detection_count.max(1) as f64,
            impostor_trust_max_ms: get_quantile(Latency::ImpostorTrust, 1.0),
            recovery_ms: self.compute_recovery(site, window),
            renewal_count: aggregate.get_count(Counter::Renewals),
            scheduled_renewal_count: count_samples(Latency::Renewal),
            missing_renewal_count: count_infinite(Latency::Renewal),
            peer_check_count: aggregate.get_count(Counter::PeerChecks),
            contact_count: count_samples(Latency::ContactToTrust),
            untrusted_contact_count: count_infinite(Latency::ContactToTrust),
            decision_count: count_samples(Latency::DecisionAck),
            unacknowledged_decision_count: count_infinite(Latency::DecisionAck),
            eligible_robot_s: aggregate.get_count(Counter::EligibleUs) as f64 / 1e6,
            generator_late_percent: aggregate.compute_robot_rate(Counter::LateUs) / 1e4,
            safety: self.check.summarize(&Filter {
                site: site.map(|site| site as u32),
                window: checked_period,
            }),
        }
    }

    fn compute_busiest_percent(&self, site: Option<usize>, window: usize) -> f64 {
        let (sites, period) = (
            self.measurements.select_sites(site),
            &self.periods.windows[window],
        );
        let access_points =
            sites.flat_map(|site| site.airtime_us.range((window, 0)..(window + 1, 0)));
        let airtime_us = access_points.map(|(_, &airtime_us)| airtime_us).max();
        airtime_us.map_or(0.0, |airtime_us| {
            100.0 * airtime_us as f64 / (period.end.0 - period.start.0) as f64
        })
    }

    /// A site pays for its own gateways, and for the replicas by its share of scheduled renewals.
    fn compute_server_cpu(&self, site: Option<usize>, window: usize) -> Option<f64> {
        let count_renewals = |site| -> u64 {
            let aggregates = self
                .measurements
                .select_sites(site)
                .filter_map(|site| site.windows.get(&window));
            aggregates
                .map(|aggregate| aggregate.get_count(Counter::DueRenewals))
                .sum()
        };
        let (mut replica_cpu_us, mut gateway_cpu_us) = (0, 0);
        for server in &self.measurements.servers {
            let cpu_us = server.cpu_us.get(&window).unwrap_or(&0);
            if server.site.is_none() {
                replica_cpu_us += cpu_us;
            } else if site.is_none() || server.site == site {
                gateway_cpu_us += cpu_us;
            }
        }
        let renewal_count = count_renewals(site);
        (renewal_count > 0 && !self.measurements.servers.is_empty()).then(|| {
            replica_cpu_us as f64 / count_renewals(None) as f64
                + gateway_cpu_us as f64 / renewal_count as f64
        })
    }

    fn compute_recovery(&self, site: Option<usize>, window: usize) -> Milliseconds {
        let (period, lease_duration) = (
            &self.periods.windows[window],
            self.world.get_scenario().timing.get_lease_duration(),
        );
        let sites = self.measurements.select_sites(site);
        let times = sites.map(|site| {
            site.mode_series
                .find_recovery_ms(&self.fault_ends, period, lease_duration)
        });
        Milliseconds(times.fold(0.0, f64::max))
    }

    /// Returns when the revoked robot left normal mode, unless a fault affected it until then.
    fn find_slowdown_if_connected(&self, revocation: &RevocationTiming) -> Option<u64> {
        let slowed_at_us = revocation.slowed_at_us?;
        let [start, end] = [revocation.submitted_at_us, slowed_at_us]
            .map(|time_us| self.clock.to_run_time(WallTime(time_us)));
        let mut periods = self
            .world
            .list_robot_faults(revocation.robot)
            .map(|fault| fault.get_period());
        periods
            .all(|period| period.end <= start || end < period.start)
            .then_some(slowed_at_us)
    }

    /// Returns the 99th percentile of the time from a revocation's submission to `find_end_us`.
    fn compute_revocation_p99(
        &self,
        site: Option<usize>,
        window: usize,
        find_end_us: impl Fn(&RevocationTiming) -> Option<u64>,
    ) -> Milliseconds {
        let mut histogram: Histogram = Histogram::default();
        for revocation in &self.check.revocations {
            let submitted_at = WallTime(revocation.submitted_at_us);
            if site.is_none_or(|site| site == revocation.site as usize)
                && self.periods.windows[window].contains(&self.clock.to_run_time(submitted_at))
                && let Some(end_us) = find_end_us(revocation)
            {
                histogram.record(Some(
                    WallTime(end_us).saturating_duration_since(submitted_at),
                ));
            }
        }
        Milliseconds(histogram.get_quantile_ms(0.99))
    }
}
