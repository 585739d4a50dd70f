//! Reduces a stream of observations to a [`History`], and checks P2 on each one.

use std::ops::Range;

use hashbrown::HashMap;

use crate::history::{HeaderKey, truncate_hash};
use crate::{
    AcceptedHeader, CheckParameters, History, LeaseSpan, NormalPeriod, Promise, TrustInterval,
    Withdrawal,
};

/// Error of the caller's conversion from a robot's monotonic clock to true time.
const CONVERSION_TOLERANCE_US: u64 = 1_000;

/// How long after it made a key proof a robot may be trusted (R9).
const KEY_PROOF_LIFETIME_US: u64 = 3_000_000;

/// A trusting verdict of an honest robot.
#[derive(Clone, Copy, Debug)]
pub struct TrustObservation {
    /// The robot that made the check.
    pub observer: u32,
    /// The trusted robot.
    pub target: u32,
    /// The observer's site.
    pub site: u32,
    /// The zone of the check.
    pub zone: u16,
    /// When the observer read its clock for the check.
    pub checked_at_us: u64,
    /// The verdict's `valid_until`.
    pub valid_until_us: u64,
}

/// A detection that an honest robot trusted.
#[derive(Clone, Copy, Debug)]
pub struct MatchObservation {
    /// The verdict for the robot that the detection was taken for.
    pub trust: TrustObservation,
    /// The robot that was truly detected.
    pub detected_robot: u32,
    /// The true distance between those two at the scan.
    pub distance_m: f64,
    /// The observer's `separation_m`.
    pub separation_m: f64,
    /// Whether all errors were within their declared bounds, as P6 assumes.
    pub has_true_bounds: bool,
}

/// A certificate that an honest robot accepted, with the robot's own grant if it has one.
#[derive(Clone, Copy, Debug)]
pub struct LeaseObservation<'a> {
    /// The robot.
    pub robot: u32,
    /// The certificate's site.
    pub site: u32,
    /// The zones of the robot's grant; empty without a grant.
    pub zones: &'a [u16],
    /// The version of the robot's grant.
    pub grant_version: u64,
    /// The certified site version.
    pub site_version: u64,
    /// The certified header's hash.
    pub header_hash: [u8; 32],
    /// Number of distinct replicas in the certificate.
    pub signer_count: usize,
    /// The certificate's expiry.
    pub expiry_us: u64,
    /// When the robot read its clock to accept the lease.
    pub accepted_at_us: u64,
    /// The robot's own wall clock at `accepted_at_us`.
    pub robot_clock_us: u64,
    /// The deadline that the robot fixed for the lease (R4).
    pub valid_until_us: u64,
}

/// Records the robots of one worker thread. Record a lease before the verdicts that rely on it.
#[derive(Debug, Default)]
pub struct HistoryRecorder {
    parameters: CheckParameters,
    is_watched: Vec<bool>,
    robots: HashMap<u32, RobotState>,
    open_intervals: HashMap<(u32, u32, u16), TrustInterval>,
    open_spans: HashMap<u32, LeaseSpan>,
    open_periods: HashMap<u32, NormalPeriod>,
    outages_us: HashMap<u32, Vec<Range<u64>>>,
    grant_ends_us: HashMap<u32, u64>,
    header_expiries: HashMap<HeaderKey, u64>,
    history: History,
}

#[derive(Clone, Copy, Debug, Default)]
struct RobotState {
    site: u32,
    site_version: u64,
    latest_expiry_us: u64,
}

impl HistoryRecorder {
    /// Creates a recorder that keeps the trust and leases of `watched_robots`, which must include
    /// every decision target.
    pub fn new(watched_robots: impl IntoIterator<Item = u32>) -> Self {
        let mut recorder = Self::default();
        for robot in watched_robots {
            let index = robot as usize;
            let length = recorder.is_watched.len().max(index + 1);
            recorder.is_watched.resize(length, false);
            recorder.is_watched[index] = true;
        }
        recorder
    }

    /// Replaces the default quorum size and timing.
    #[must_use]
    pub fn with_parameters(self, parameters: CheckParameters) -> Self {
        Self { parameters, ..self }
    }

    /// Declares that `robot` is off or suspended during `period_us`, before verdicts of that time.
    pub fn add_outage(&mut self, robot: u32, period_us: Range<u64>) {
        self.outages_us.entry(robot).or_default().push(period_us);
    }

    /// Declares that the grant of `robot` ends at `end_us`, and that no decision extends it.
    pub fn add_grant_end(&mut self, robot: u32, end_us: u64) {
        self.grant_ends_us.insert(robot, end_us);
    }

    /// Records that `robot` gave up its lease because of its gateways' notices (R12).
    pub fn record_withdrawal(&mut self, robot: u32, at_us: u64) {
        self.history.withdrawals.push(Withdrawal { robot, at_us });
    }

    /// Records a trusting verdict, and checks that it ends with the observer's certificate (R4),
    /// with the target's last possible key proof (R9) and with its grant (R15).
    pub fn record_trust(&mut self, trust: &TrustObservation) {
        self.history.trust_count += 1;
        let valid_until_us = trust.valid_until_us.max(trust.checked_at_us);
        let expiry_us = self
            .robots
            .get(&trust.observer)
            .map_or(0, |state| state.latest_expiry_us);
        if valid_until_us > expiry_us.saturating_add(CONVERSION_TOLERANCE_US) {
            let description = format!(
                "robot {} trusted robot {} until {valid_until_us}, past its latest certificate expiry {expiry_us}",
                trust.observer, trust.target
            );
            self.history.violations.add_violation(
                Promise::P2,
                trust.site,
                trust.checked_at_us,
                description,
            );
        }
        for outage_us in self.outages_us.get(&trust.target).into_iter().flatten() {
            let limit_us = outage_us.start + KEY_PROOF_LIFETIME_US + CONVERSION_TOLERANCE_US;
            if trust.checked_at_us < outage_us.end && valid_until_us > limit_us {
                let description = format!(
                    "robot {} trusted robot {} until {valid_until_us}, although that stopped running at {}",
                    trust.observer, trust.target, outage_us.start
                );
                self.history.violations.add_violation(
                    Promise::R9,
                    trust.site,
                    trust.checked_at_us,
                    description,
                );
            }
        }
        self.check_grant_end(trust.observer, trust.target, valid_until_us);
        if !self.is_robot_watched(trust.target) {
            return;
        }
        let interval = TrustInterval {
            target: trust.target,
            site: trust.site,
            zone: trust.zone,
            first_checked_at_us: trust.checked_at_us,
            last_checked_at_us: trust.checked_at_us,
            valid_until_us,
        };
        let open = self
            .open_intervals
            .entry((trust.target, trust.site, trust.zone))
            .or_insert(interval);
        if !open.try_extend(&interval) {
            self.history
                .trust_intervals
                .push(std::mem::replace(open, interval));
        }
    }

    /// Records the verdict of a trusted detection, and checks its distance against P6. P3 covers the
    /// admission of the verdict's target.
    pub fn record_match(&mut self, observation: &MatchObservation) {
        let MatchObservation {
            trust,
            detected_robot,
            distance_m,
            separation_m,
            ..
        } = observation;
        self.record_trust(trust);
        if observation.has_true_bounds && distance_m >= separation_m {
            let description = format!(
                "robot {} trusted robot {detected_robot} as robot {}, which was {distance_m:.3} m from it; separation_m is {separation_m}",
                trust.observer, trust.target
            );
            self.history.violations.add_violation(
                Promise::P6,
                trust.site,
                trust.checked_at_us,
                description,
            );
        }
    }

    /// Records an accepted lease, and checks it against P2 and R4.
    pub fn record_lease(&mut self, lease: &LeaseObservation<'_>) {
        self.history.lease_count += 1;
        let true_expiry_us =
            (self.parameters).to_true_expiry(lease.expiry_us, lease.accepted_at_us);
        let state = self.robots.entry(lease.robot).or_default();
        if let Some(defect) = find_lease_defect(lease, true_expiry_us, state, &self.parameters) {
            let description = format!("robot {} accepted a lease with {defect}", lease.robot);
            self.history.violations.add_violation(
                Promise::P2,
                lease.site,
                lease.accepted_at_us,
                description,
            );
        }
        *state = RobotState {
            site: lease.site,
            site_version: lease.site_version,
            latest_expiry_us: state.latest_expiry_us.max(true_expiry_us),
        };
        let header_key = (
            lease.site,
            lease.site_version,
            truncate_hash(&lease.header_hash),
        );
        let header_expiry_us = self.header_expiries.entry(header_key).or_default();
        *header_expiry_us = lease.expiry_us.max(*header_expiry_us);
        if self.is_robot_watched(lease.robot) && !lease.zones.is_empty() {
            self.extend_lease_span(lease, true_expiry_us);
        }
    }

    /// Records that `robot` was in normal mode during `period_us`, which follows its earlier periods.
    pub fn record_normal_mode(&mut self, robot: u32, period_us: Range<u64>) {
        if period_us.is_empty() {
            return;
        }
        self.check_grant_end(robot, robot, period_us.end);
        if !self.is_robot_watched(robot) {
            return;
        }
        let period = NormalPeriod {
            robot,
            start_us: period_us.start,
            end_us: period_us.end,
        };
        let open = self.open_periods.entry(robot).or_insert(period);
        if period.start_us <= open.end_us {
            open.end_us = period.end_us;
        } else {
            self.history
                .normal_periods
                .push(std::mem::replace(open, period));
        }
    }

    /// Returns the history of everything recorded.
    pub fn finish(self) -> History {
        let mut history = self.history;
        history
            .trust_intervals
            .extend(self.open_intervals.into_values());
        history.lease_spans.extend(self.open_spans.into_values());
        history
            .normal_periods
            .extend(self.open_periods.into_values());
        for ((site, site_version, hash_prefix), latest_expiry_us) in self.header_expiries {
            history.accepted_headers.push(AcceptedHeader {
                site,
                site_version,
                hash_prefix,
                latest_expiry_us,
            });
        }
        history.compact_records();
        history
    }

    /// R15: `observer` relied on the grant of `target` until `until_us`.
    fn check_grant_end(&mut self, observer: u32, target: u32, until_us: u64) {
        if let Some(&end_us) = self.grant_ends_us.get(&target)
            && until_us > end_us + CONVERSION_TOLERANCE_US
        {
            let description = format!(
                "robot {observer} relied on the grant of robot {target} until {until_us}, past its end {end_us}"
            );
            let site = self.robots.get(&observer).map_or(0, |state| state.site);
            (self.history.violations).add_violation(Promise::R15, site, end_us, description);
        }
    }

    fn is_robot_watched(&self, robot: u32) -> bool {
        self.is_watched.get(robot as usize) == Some(&true)
    }

    fn extend_lease_span(&mut self, lease: &LeaseObservation<'_>, true_expiry_us: u64) {
        if let Some(open) = self.open_spans.get_mut(&lease.robot)
            && open.site == lease.site
            && open.zones == lease.zones
            && open.grant_version == lease.grant_version
        {
            open.last_expiry_us = open.last_expiry_us.max(true_expiry_us);
            return;
        }
        let span = LeaseSpan {
            robot: lease.robot,
            grant_version: lease.grant_version,
            first_accepted_at_us: lease.accepted_at_us,
            last_expiry_us: true_expiry_us,
            site: lease.site,
            zones: lease.zones.to_vec(),
        };
        self.history
            .lease_spans
            .extend(self.open_spans.insert(lease.robot, span));
    }
}

fn find_lease_defect(
    lease: &LeaseObservation<'_>,
    true_expiry_us: u64,
    previous: &RobotState,
    parameters: &CheckParameters,
) -> Option<String> {
    let expiry_us = lease.expiry_us;
    if lease.signer_count < parameters.quorum_size {
        return Some(format!(
            "{} signers; the quorum is {}",
            lease.signer_count, parameters.quorum_size
        ));
    }
    if lease
        .robot_clock_us
        .saturating_add(parameters.drift_allowance_us)
        >= expiry_us
    {
        return Some(format!(
            "expiry {expiry_us} at {} on its own clock",
            lease.robot_clock_us
        ));
    }
    let used_until_us = lease.valid_until_us.max(lease.accepted_at_us);
    if used_until_us > true_expiry_us.saturating_add(CONVERSION_TOLERANCE_US) {
        return Some(format!(
            "expiry {true_expiry_us} and relied on it until true time {used_until_us}"
        ));
    }
    if previous.site == lease.site && lease.site_version < previous.site_version {
        return Some(format!(
            "site version {} after version {}",
            lease.site_version, previous.site_version
        ));
    }
    None
}
