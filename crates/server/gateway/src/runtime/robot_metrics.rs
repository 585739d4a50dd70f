//! Counts the robots of the whole site by mode (`docs/monitoring.md`).
//!
//! A robot reports to one gateway, and may change it at any time. So each gateway reads the reports
//! of all, as the console does, and counts each robot's newest.

use std::collections::BTreeMap;
use std::iter::repeat;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use futures::future::join_all;
use parking_lot::Mutex;
use qlease_clock::read_monotonic_time;
use qlease_core::status::{
    ConservativeReason, LimitedTimeTotals, ReportedMode, ReportedStatus,
    SITE_STATUS_RESPONSE_SIZE_MAX, SiteStatusRequest, SiteStatusResponse, SlowdownReason,
    SurroundingsReason, merge_reports,
};
use qlease_core::{RobotId, codec};
use qlease_monitoring::prometheus_client::collector::Collector;
use qlease_monitoring::prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use qlease_monitoring::prometheus_client::metrics::MetricType;
use qlease_net::{Endpoint, Identity, Protocol, ServerKey, call_all_addresses};
use tokio::time::{Instant, sleep};

use super::Shared;
use super::key_polls::KeyPoll;

const POLL_INTERVAL: Duration = Duration::from_secs(5);
const POLL_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a gateway is still polled after its address is withdrawn. Robots have left it by then.
const FORMER_GATEWAY_LIFETIME: Duration = Duration::from_mins(3);

type Reports = Vec<(RobotId, ReportedStatus)>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Category {
    mode: ReportedMode,
    reason: Option<SlowdownReason>,
    has_grant: bool,
}

/// The metric `qlease_gateway_robots`. All its series change at once, so a scrape counts no robot twice.
#[derive(Debug)]
pub(super) struct RobotMetrics {
    site_name: String,
    /// Empty until the gateway knows the site's grants.
    counts: Mutex<BTreeMap<Category, i64>>,
    /// What robots have reported to this gateway alone.
    limited_time: Mutex<LimitedTimeTotals>,
}

impl RobotMetrics {
    pub(super) fn new(site_name: &str) -> Arc<Self> {
        Arc::new(Self {
            site_name: site_name.into(),
            counts: Mutex::default(),
            limited_time: Mutex::default(),
        })
    }

    /// Keeps the counts up to date until the future is dropped.
    pub(super) async fn update_counts(
        self: Arc<Self>,
        shared: Arc<Shared>,
        identity: Identity,
        gateway_keys: Arc<KeyPoll>,
    ) -> io::Result<()> {
        while shared.check_readiness().is_err() {
            sleep(POLL_TIMEOUT).await;
        }
        let mut expiries = BTreeMap::new();
        loop {
            let expiry = Instant::now() + FORMER_GATEWAY_LIFETIME;
            expiries.extend(
                self.list_addresses(&shared, &gateway_keys)
                    .into_iter()
                    .zip(repeat(expiry)),
            );
            expiries.retain(|_, expiry| Instant::now() < *expiry);
            let polls = expiries
                .keys()
                .map(|address| fetch_reports(address, &identity));
            let answers = Vec::from_iter(join_all(polls).await.into_iter().flatten());
            let is_complete = !answers.is_empty() && answers.iter().all(Option::is_some);
            let now = read_monotonic_time();
            let own_reports =
                shared
                    .status_table
                    .list_reports(now, &shared.catalog.read().site, None);
            let mut reports = BTreeMap::from_iter(own_reports);
            merge_reports(&mut reports, answers.into_iter().flatten().flatten());
            let members = shared.catalog.read().site.list_robots();
            *self.counts.lock() = count_robots(&members, reports, is_complete);
            let totals = shared.status_table.sessions.limited_time.lock().clone();
            *self.limited_time.lock() = totals;
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the site's published addresses. A gateway cannot tell which of them is its own.
    fn list_addresses(&self, shared: &Shared, gateway_keys: &KeyPoll) -> Vec<String> {
        // The other gateways would refuse a key that is not registered.
        if !gateway_keys.has_confirmed_any_key() {
            return Vec::new();
        }
        let directory = shared.catalog.read().documents.directory.clone();
        directory
            .sites
            .get(&self.site_name)
            .cloned()
            .unwrap_or_default()
    }
}

impl Collector for RobotMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let mut family = encoder.encode_descriptor(
            "qlease_gateway_robots",
            "Robots of the whole site. Do not add up the gateways of one site.",
            None,
            MetricType::Gauge,
        )?;
        for (category, count) in self.counts.lock().iter() {
            let labels = [
                ("site", self.site_name.as_str()),
                ("mode", get_mode_label(category.mode)),
                ("reason", category.reason.map_or("none", get_reason_label)),
                ("has_grant", &category.has_grant.to_string()),
            ];
            family.encode_family(&labels)?.encode_gauge(count)?;
        }
        let mut family = encoder.encode_descriptor(
            "qlease_gateway_robot_seconds",
            "Robots' time by the reason for a speed limit, which is none at full speed. Add up a site's gateways.",
            None,
            MetricType::Counter,
        )?;
        for ((is_observe_only, cause), duration_ms) in &self.limited_time.lock().durations_ms {
            let zone = cause
                .and_then(|cause| cause.zone)
                .map(|zone| zone.to_string());
            let labels = [
                ("site", self.site_name.as_str()),
                ("observe_only", &is_observe_only.to_string()),
                (
                    "reason",
                    cause.map_or("none", |cause| get_reason_label(cause.reason)),
                ),
                ("zone", &zone.unwrap_or_default()),
            ];
            let seconds = *duration_ms as f64 / 1000.0;
            family
                .encode_family(&labels)?
                .encode_counter::<NoLabelSet, _, f64>(&seconds, None)?;
        }
        Ok(())
    }
}

/// Returns the reports of each gateway behind `address`, or `None` for one that gives none.
async fn fetch_reports(address: &str, identity: &Identity) -> Vec<Option<Reports>> {
    let endpoint = Endpoint {
        address: address.into(),
        protocol: Protocol::Status,
        server_key: ServerKey::Unverified,
        identity: Some(identity.clone()),
    };
    let size_max = SITE_STATUS_RESPONSE_SIZE_MAX;
    let request = codec::encode(&SiteStatusRequest { robot: None });
    let results = call_all_addresses(&endpoint, &request, size_max, POLL_TIMEOUT.into()).await;
    Vec::from_iter(results.into_iter().map(|result| {
        result
            .and_then(|frame| {
                codec::decode::<SiteStatusResponse>(&frame, size_max)
                    .map_err(|error| error.to_string())
            })
            .inspect_err(|error| tracing::debug!(address, error, "status poll failed"))
            .ok()?
            .robots
    }))
}

/// Counts `members`, which have a grant, and the robots without one that still report.
fn count_robots(
    members: &[RobotId],
    mut reports: BTreeMap<RobotId, ReportedStatus>,
    is_complete: bool,
) -> BTreeMap<Category, i64> {
    let mut counts = BTreeMap::new();
    let mut add_robot = |report: Option<ReportedStatus>, has_grant| {
        let mode = ReportedMode::from_report(report.as_ref(), has_grant, is_complete);
        let report = report.filter(|report| report.is_current(is_complete));
        let category = Category {
            mode,
            reason: report.and_then(|report| report.status.conservative_reason),
            has_grant,
        };
        if has_grant || mode != ReportedMode::Unknown {
            *counts.entry(category).or_default() += 1;
        }
    };
    for robot in members {
        add_robot(reports.remove(robot), true);
    }
    for report in reports.into_values() {
        add_robot(Some(report), false);
    }
    // The rule `qlease:robots` ranks gateways by this series.
    let unknown = Category {
        mode: ReportedMode::Unknown,
        reason: None,
        has_grant: true,
    };
    counts.entry(unknown).or_default();
    counts
}

fn get_mode_label(mode: ReportedMode) -> &'static str {
    match mode {
        ReportedMode::Normal => "normal",
        ReportedMode::Conservative => "conservative",
        ReportedMode::NotEnforcing => "not_enforcing",
        ReportedMode::Silent => "silent",
        ReportedMode::Unknown => "unknown",
    }
}

fn get_reason_label(reason: SlowdownReason) -> &'static str {
    match reason {
        SlowdownReason::Renewal(reason) => get_renewal_label(reason),
        SlowdownReason::Surroundings(reason) => match reason {
            SurroundingsReason::ZoneNotAdmitted => "zone_not_admitted",
            SurroundingsReason::ZoneNamesUnavailable => "zone_names_unavailable",
            SurroundingsReason::InvalidCheck => "invalid_check",
            SurroundingsReason::UntrustedNeighbour => "untrusted_neighbour",
            SurroundingsReason::UnidentifiedNeighbour => "unidentified_neighbour",
        },
    }
}

fn get_renewal_label(reason: ConservativeReason) -> &'static str {
    match reason {
        ConservativeReason::Starting => "starting",
        ConservativeReason::RenewalLate => "renewal_late",
        ConservativeReason::GatewayUnreachable => "gateway_unreachable",
        ConservativeReason::NoQuorum => "no_quorum",
        ConservativeReason::NoGrant => "no_grant",
        ConservativeReason::UnknownSite => "unknown_site",
        ConservativeReason::KeyMismatch => "key_mismatch",
        ConservativeReason::InvalidReply => "invalid_reply",
        ConservativeReason::GrantEnded => "grant_ended",
        ConservativeReason::ExpiredOnArrival => "expired_on_arrival",
    }
}
