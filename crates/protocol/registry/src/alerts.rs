//! What needs an operator soon: grants and keys near their end, and entries that a limit has refused.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::{Grant, WallTime};

use crate::{OperatorLimits, Registry};

/// How long before an end its alert starts.
pub const END_ALERT_PERIOD: Duration = Duration::from_hours(7 * 24);

/// The alerts at one time.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Alerts {
    /// The sites that have an end within [`END_ALERT_PERIOD`].
    pub sites: Vec<SiteEnds>,
    /// The operators with an end or an hourly limit.
    pub operators: Vec<OperatorUsage>,
}

/// The ends in one site within [`END_ALERT_PERIOD`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SiteEnds {
    /// The site's name.
    pub name: String,
    /// The earliest of them.
    pub first_end: WallTime,
    /// The whole grants that end.
    pub grant_count: u32,
    /// The admissions that end. Those of one robot at one time count once.
    pub admission_count: u32,
}

/// The state of one operator's limits.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OperatorUsage {
    /// The operator's name.
    pub name: String,
    /// The key's end, if it is within [`END_ALERT_PERIOD`].
    pub near_end: Option<WallTime>,
    /// The key's hourly limit.
    pub robots_per_hour: Option<u32>,
    /// The robots that count against that limit.
    pub used_count: u32,
    /// The entries that it has refused, or 0 if none in the last hour.
    pub refused_count: u64,
}

/// The number of a site's grants, and of their admissions, that end at each time.
#[derive(Clone, Debug, Default)]
pub(crate) struct EndCounts(BTreeMap<WallTime, [u32; 2]>);

impl EndCounts {
    /// Adds the ends of `grant` with `change` 1, or removes them with -1.
    pub(crate) fn count_grant(&mut self, grant: Option<&Grant>, change: i32) {
        let Some(Grant { terms, .. }) = grant else {
            return;
        };
        let zone_ends = terms.get_zone_ends().iter().map(|(end, _)| (*end, 1));
        for (end, kind) in zone_ends.chain(terms.get_end().map(|end| (end, 0))) {
            let counts = self.0.entry(end).or_default();
            counts[kind] = counts[kind].strict_add_signed(change);
            if *counts == [0; 2] {
                self.0.remove(&end);
            }
        }
    }
}

impl Registry {
    /// Lists the alerts at `time` for a reader with `limits`.
    pub fn list_alerts(&self, time: WallTime, limits: &OperatorLimits) -> Alerts {
        let last_time = time + END_ALERT_PERIOD;
        let sites = self
            .iter_sites()
            .filter(|site| limits.can_read_site(site.get_id()));
        let sites = sites.filter_map(|site| {
            let ends = || {
                site.end_counts
                    .0
                    .range((Bound::Excluded(time), Bound::Included(last_time)))
            };
            Some(SiteEnds {
                first_end: *ends().next()?.0,
                name: site.get_definition().name.clone(),
                grant_count: ends().map(|(_, counts)| counts[0]).sum(),
                admission_count: ends().map(|(_, counts)| counts[1]).sum(),
            })
        });
        let operators = self.configuration.operators.iter().filter(|(_, operator)| {
            limits.can_read_operator(operator)
                && (operator.limits.end.is_some() || operator.limits.robots_per_hour.is_some())
        });
        let operators = operators.map(|(key, operator)| {
            let usage = self
                .hourly_usage
                .get(key)
                .filter(|_| operator.limits.robots_per_hour.is_some());
            OperatorUsage {
                name: operator.name.clone(),
                near_end: operator
                    .limits
                    .end
                    .filter(|end| time < *end && *end <= last_time),
                robots_per_hour: operator.limits.robots_per_hour,
                used_count: usage.map_or(0, |usage| usage.count_robots(time)),
                refused_count: usage.map_or(0, |usage| usage.count_refusals(time)),
            }
        });
        Alerts {
            sites: sites.collect(),
            operators: operators.collect(),
        }
    }
}
