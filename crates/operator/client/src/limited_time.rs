//! Adds up how long a site's robots have had a cause for the conservative speed. It is advisory, like all reports.

use std::collections::{BTreeMap, BTreeSet};

use qlease_config::HostAddress;
use qlease_core::status::{LimitedTimeQuery, LimitedTimeTotals, SlowdownReason};
use qlease_registry::SiteSummary;
use serde::Serialize;

use crate::Client;
use crate::site_status::UNCONFIRMED_KEY_MESSAGE;

/// What robots have reported to a site's gateways since each of those started.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct SiteLimitedTime {
    /// The robots' time while they enforced their limits.
    pub enforcing: ModeTime,
    /// Their time in observe-only mode, which shows what enforcement would cost.
    pub observe_only: ModeTime,
    /// Why a gateway's part is missing.
    pub warnings: Vec<String>,
}

/// The robot-seconds in one mode.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct ModeTime {
    /// All of them.
    pub measured_s: f64,
    /// Those with a cause for a limit.
    pub limited_s: f64,
    /// Those by reason and zone, the longest first.
    pub causes: Vec<CauseTime>,
}

/// The robot-seconds with one cause.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct CauseTime {
    /// The reason.
    pub reason: SlowdownReason,
    /// The zone's name, unless the robots' applications gave none.
    pub zone: Option<String>,
    /// The time.
    pub limited_s: f64,
    /// Its share of [`ModeTime::measured_s`].
    pub percent: f64,
}

impl Client {
    /// Asks all `gateways` of `site` at once.
    pub async fn fetch_limited_time(
        &self,
        site: &SiteSummary,
        gateways: &[HostAddress],
    ) -> SiteLimitedTime {
        let query = LimitedTimeQuery::GetTotals;
        let results = self
            .call_gateways::<Option<LimitedTimeTotals>>(gateways, &query, self.timeout)
            .await;
        let (mut result, mut process_ids) = (SiteLimitedTime::default(), BTreeSet::new());
        let mut durations_s = BTreeMap::<_, f64>::new();
        for (address, responses) in gateways.iter().zip(results) {
            for response in responses {
                match response.and_then(|totals| totals.ok_or(UNCONFIRMED_KEY_MESSAGE.into())) {
                    Ok(totals) if process_ids.insert(totals.process_id) => {
                        for (key, duration_ms) in totals.durations_ms {
                            *durations_s.entry(key).or_default() += duration_ms as f64 / 1000.0;
                        }
                    }
                    Ok(_) => {}
                    Err(error) => result.warnings.push(format!("gateway {address}: {error}")),
                }
            }
        }
        for (is_observe_only, mode) in [
            (false, &mut result.enforcing),
            (true, &mut result.observe_only),
        ] {
            let durations_s = durations_s
                .iter()
                .filter(|(key, _)| key.0 == is_observe_only);
            mode.measured_s = durations_s
                .clone()
                .fold(0.0, |sum, (_, duration_s)| sum + duration_s);
            mode.causes = Vec::from_iter(durations_s.filter_map(|((_, cause), &limited_s)| {
                cause.map(|cause| CauseTime {
                    reason: cause.reason,
                    zone: cause
                        .zone
                        .and_then(|zone| site.zone_names.get(usize::from(zone.0)).cloned()),
                    limited_s,
                    percent: 100.0 * limited_s / mode.measured_s.max(f64::MIN_POSITIVE),
                })
            }));
            mode.causes
                .sort_by(|left, right| right.limited_s.total_cmp(&left.limited_s));
            mode.limited_s = mode
                .causes
                .iter()
                .fold(0.0, |sum, cause| sum + cause.limited_s);
        }
        result
    }
}
