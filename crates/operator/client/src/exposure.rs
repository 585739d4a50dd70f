//! Finds the robots that had a contact with a given robot (`docs/exposure.md`).
//!
//! The result is advisory: a Byzantine gateway can omit or invent contacts.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::repeat;
use std::ops::ControlFlow;
use std::time::Duration;

use qlease_clock::read_monotonic_time;
use qlease_config::HostAddress;
use qlease_core::exposure::{
    AgeRange, CONTACT_REPORT_INTERVAL, ContactScope, ExposureQuery, ExposureResponse, RobotIdHash,
    WitnessRecord, merge_ranges,
};
use qlease_core::{MonotonicTime, RobotId, SiteId, WallTime};
use qlease_registry::{
    Query, QueryResult, RobotAction, RobotFilter, RobotStatus, SiteRelation, SiteRobotQuery,
};
use serde::Serialize;

use crate::read::read_result;
use crate::robot_details::DetailScope;
use crate::site_status::UNCONFIRMED_KEY_MESSAGE;
use crate::{AuditFilter, Client, ClientError, Explanation, HistoryEvent, InputError, format_time};

const DEFAULT_PERIOD: Duration = Duration::from_hours(1);
/// A contact that is more recent may not have been reported yet. It allows for two retransmissions.
const REPORT_DELAY_MAX_S: u32 = CONTACT_REPORT_INTERVAL.as_secs() as u32 + 10;

/// The intervals in which the subject reported each hash.
type ContactRanges = BTreeMap<RobotIdHash, Vec<AgeRange>>;

/// The intervals in which the subject reported each robot.
type SensedRobots = BTreeMap<RobotId, Vec<AgeRange>>;

/// The robots that had a contact with one robot, the subject. Times are in RFC 3339 form.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Exposure {
    /// The start of the period.
    pub since: String,
    /// The end of the period.
    pub until: String,
    /// Most recent first.
    pub contacts: Vec<ExposedRobot>,
    /// The robots whose reports do not cover the period, so that they may be missing from `contacts`.
    pub uncovered_robots: Vec<RobotId>,
    /// Each reason why `contacts` may be incomplete.
    pub warnings: Vec<String>,
}

/// A robot that had a contact with the subject.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ExposedRobot {
    /// The robot.
    pub id: RobotId,
    /// The start of the first report interval with a contact.
    pub first_at: String,
    /// The end of the last one.
    pub last_at: String,
    /// False if only the subject reported the contact.
    pub is_confirmed: bool,
}

/// The period of an [`Exposure`].
#[derive(Clone, Copy, Debug)]
pub struct ExposurePeriod {
    since: WallTime,
    until: WallTime,
    /// The replicas' time at `parsed_at`. Gateways count in ages, so it dates every contact.
    cluster_time: WallTime,
    parsed_at: MonotonicTime,
}

impl ExposurePeriod {
    fn to_ages(self, now: WallTime) -> AgeRange {
        let [end_age_s, start_age_s] = [self.until, self.since]
            .map(|time| now.saturating_duration_since(time).as_secs() as u32);
        AgeRange {
            end_age_s,
            start_age_s,
        }
    }
}

impl Client {
    /// Parses times as an [`AuditFilter`] does. By default the period ends now and lasts an hour.
    pub async fn parse_exposure_period(
        &self,
        since: Option<String>,
        until: Option<String>,
    ) -> Result<ExposurePeriod, InputError> {
        let cluster_time = self.read_corrected_time().await;
        let filter = AuditFilter {
            since,
            until,
            ..AuditFilter::default()
        }
        .parse_filter(cluster_time)?;
        let until = filter.until.unwrap_or(WallTime::MAX).min(cluster_time);
        let since = filter.since.unwrap_or(until - DEFAULT_PERIOD);
        if since > until {
            return Err(InputError::EmptyPeriod);
        }
        Ok(ExposurePeriod {
            since,
            until,
            cluster_time,
            parsed_at: read_monotonic_time(),
        })
    }

    /// Asks the gateways of all sites, because a robot need not be where it is registered. Coverage
    /// counts only in the subject's site if its history shows that it was there throughout `period`.
    pub async fn find_exposure(&self, subject: &Explanation, period: ExposurePeriod) -> Exposure {
        let since = format_time(period.since);
        // The history has a limited length, and is empty if its read failed.
        let sole_site = subject.robot.site.as_ref().filter(|_| {
            let is_entry =
                |event: &HistoryEvent| matches!(event.action, "move" | "enrol" | "enrol_revoked");
            let mut events = subject.history.iter();
            events
                .find(|event| is_entry(event) || event.created_at < since)
                .is_some_and(|event| event.created_at < since)
        });
        let directory = self.get_gateway_directory().await.unwrap_or_default();
        let site_names = self.list_gateway_sites(&directory);
        let (sites, gateways): (Vec<_>, Vec<_>) = (site_names.iter())
            .flat_map(|&site| repeat(site).zip(self.list_site_gateways(site, &directory)))
            .unzip();
        let now =
            period.cluster_time + read_monotonic_time().saturating_duration_since(period.parsed_at);
        let (id, ages) = (&subject.robot.id, period.to_ages(now));
        let calls = Vec::from_iter(sites.iter().zip(&gateways).map(|(site, address)| {
            let is_concerned = sole_site.is_none_or(|sole_site| sole_site == *site);
            self.fetch_contacts(address, id, ages, is_concerned)
        }));
        let revoked_filter = RobotFilter {
            site_id: sole_site.map(|site| SiteId::from_name(site)),
            status: Some(RobotStatus::Revoked),
            ..RobotFilter::default()
        };
        let (results, revoked_robots, retired_robots, moved_robots, mut warnings) = tokio::join!(
            futures::future::join_all(calls),
            self.list_robots(&revoked_filter),
            self.list_robots_retired_since(period.since, revoked_filter.site_id),
            self.list_robots_moved_since(period.since, revoked_filter.site_id),
            self.describe_sites_without_gateways(&site_names)
        );
        let (mut unmatched, mut witnesses) = (ContactRanges::new(), Vec::new());
        let results = sites.into_iter().zip(&gateways).zip(results);
        for ((site, address), result) in
            results.flat_map(|(gateway, results)| repeat(gateway).zip(results))
        {
            match result.and_then(|response| response.ok_or(UNCONFIRMED_KEY_MESSAGE.into())) {
                Ok(list) => {
                    for (hash, ranges) in list.subject_reports {
                        unmatched.entry(hash).or_default().extend(ranges);
                    }
                    witnesses.extend(repeat(site).zip(list.witnesses));
                }
                Err(error) => warnings.push(format!(
                    "The contacts that gateway {address} holds are missing: {error}."
                )),
            }
        }
        let mut sensed_robots =
            match_contacts(&mut unmatched, witnesses.iter().map(|(_, (id, _))| id));
        witnesses.retain(|(site, (id, record))| {
            sole_site.is_none_or(|sole_site| sole_site == *site)
                || sensed_robots.contains_key(id)
                || !record.own_reports.is_empty()
        });
        let mut records = Vec::from_iter(witnesses.into_iter().map(|(_, witness)| witness));
        let lookup = self
            .look_up_contacts(&mut unmatched, &mut sensed_robots)
            .await;
        if !unmatched.is_empty() {
            let cause = lookup.map_or_else(
                |error| error.to_string(),
                |()| "no enrolled robot has their IDs".into(),
            );
            warnings.push(format!(
                "The list lacks {} of the robots that {id} sensed: {cause}.",
                unmatched.len()
            ));
        }
        records.extend(
            sensed_robots
                .keys()
                .cloned()
                .zip(repeat(WitnessRecord::default())),
        );
        // These robots can open no session in the site, and no gateway lists one that has not reported.
        let revoked_robots =
            revoked_robots.map(|list| list.into_iter().map(|(id, _)| id).collect());
        for (status, result) in [
            ("revoked", revoked_robots),
            ("retired", retired_robots),
            ("moved", moved_robots),
        ] {
            match result {
                Ok(ids) => records.extend(ids.into_iter().zip(repeat(WitnessRecord::default()))),
                Err(error) => warnings.push(format!(
                    "The reports of {status} robots may be missing: {error}."
                )),
            }
        }
        create_exposure(now, period, id, records, &sensed_robots, warnings)
    }

    /// Returns the response of each gateway at `address`.
    async fn fetch_contacts(
        &self,
        address: &HostAddress,
        subject: &RobotId,
        ages: AgeRange,
        needs_coverage: bool,
    ) -> Vec<Result<ExposureResponse, String>> {
        let scope = match needs_coverage {
            true => ContactScope::Always,
            false => ContactScope::OnlyIfSensed,
        };
        let query = ExposureQuery::ListContacts(subject.clone(), ages, scope);
        let results = self.call_gateways(std::slice::from_ref(address), &query, self.timeout);
        results.await.concat()
    }

    /// Returns the robots whose retirement committed at or after `since`, also if their IDs were
    /// then released. With `site_id`, it omits those that were only in other sites.
    async fn list_robots_retired_since(
        &self,
        since: WallTime,
        site_id: Option<SiteId>,
    ) -> Result<Vec<RobotId>, ClientError> {
        let [retired_filter, departed_filter, released_filter] = [
            RobotStatus::Retired,
            RobotStatus::Departed,
            RobotStatus::Unenrolled,
        ]
        .map(|status| RobotFilter {
            status: Some(status),
            ..RobotFilter::default()
        });
        let list_departed = async {
            match self.has_latest_rules().await? {
                true => self.list_robots(&departed_filter).await,
                false => Ok(Vec::new()),
            }
        };
        let (departed, retired, released, earlier_sequence) = tokio::try_join!(
            list_departed,
            self.list_robots(&retired_filter),
            self.list_robots(&released_filter),
            self.find_sequence_before(since)
        )?;
        let robots = retired
            .iter()
            .chain(&departed)
            .chain(&released)
            .filter(|(_, record)| record.last_sequence > earlier_sequence);
        let cursors = Vec::from_iter(robots.map(|(id, record)| (id, record.last_sequence)));
        let mut sequences = BTreeMap::new();
        let walk = self.walk_histories(cursors, usize::MAX, |entry, change, _| {
            let is_retirement = matches!(
                change.action,
                RobotAction::Retire | RobotAction::RetireInactive { .. } | RobotAction::Depart(_)
            );
            if is_retirement && entry.get_time() >= since {
                sequences.insert(change.robot_id.clone(), entry.record.sequence);
            }
            let has_earlier_changes = !is_retirement && entry.record.sequence > earlier_sequence;
            ControlFlow::<(), _>::Continue(has_earlier_changes)
        });
        walk.await?;
        if let Some(site_id) = site_id {
            let robots =
                self.read_robot_details(sequences.keys().cloned().collect(), DetailScope::Sites);
            for (robot_id, details) in robots.await? {
                // An ID that was retired without an enrolment has no site.
                let sites = details.facts.former_sites;
                if !sites.is_empty() && sites.iter().all(|site| site.site_id != site_id) {
                    sequences.remove(&robot_id);
                }
            }
        }
        Ok(sequences.into_keys().collect())
    }

    /// Returns the robots that have moved out of `site_id` at or after `since`. The state has no moves
    /// from before rules version 5.
    async fn list_robots_moved_since(
        &self,
        since: WallTime,
        site_id: Option<SiteId>,
    ) -> Result<Vec<RobotId>, ClientError> {
        let Some(site_id) = site_id else {
            return Ok(Vec::new());
        };
        if !self.has_latest_rules().await? {
            return Ok(Vec::new());
        }
        let after_sequence = self.find_sequence_before(since).await?;
        let (mut cursor, mut robot_ids) = (None, Vec::new());
        loop {
            let query = Query::SiteRobots(SiteRobotQuery {
                site_id,
                after_sequence,
                is_revoked_member: false,
                cursor,
            });
            let (robots, next_cursor) = read_result!(self, query, QueryResult::SiteRobots { robots, next_cursor } => (robots, next_cursor))?;
            let former_members = robots
                .into_iter()
                .filter(|(_, robot)| robot.relation != Some(SiteRelation::Member));
            robot_ids.extend(former_members.map(|(robot_id, _)| robot_id));
            cursor = next_cursor;
            if cursor.is_none() {
                break;
            }
        }
        let robots = self.read_stored_details(robot_ids).await?;
        let moves = Vec::from_iter(robots.iter().flat_map(|(robot_id, details)| {
            let sites = details.facts.former_sites.iter();
            sites
                .filter(move |site| site.site_id == site_id && site.sequence > after_sequence)
                .map(move |site| (robot_id, site.sequence))
        }));
        let mut moved_ids = BTreeSet::from_iter(moves.iter().map(|(id, _)| (*id).clone()));
        let walk = self.walk_histories(moves, usize::MAX, |entry, change, _| {
            if entry.get_time() < since {
                moved_ids.remove(&change.robot_id);
            }
            ControlFlow::<(), _>::Continue(false)
        });
        walk.await?;
        Ok(Vec::from_iter(moved_ids))
    }

    /// Moves each hash in `unmatched` that is of a robot in the registry to `sensed_robots`.
    async fn look_up_contacts(
        &self,
        unmatched: &mut ContactRanges,
        sensed_robots: &mut SensedRobots,
    ) -> Result<(), ClientError> {
        // The revoked robots are few and the most likely, so they often save a read of all.
        for status in [Some(RobotStatus::Revoked), None] {
            if !unmatched.is_empty() {
                let filter = RobotFilter {
                    status,
                    ..RobotFilter::default()
                };
                let robots = self.list_robots(&filter).await?;
                sensed_robots.extend(match_contacts(unmatched, robots.iter().map(|(id, _)| id)));
            }
        }
        Ok(())
    }

    async fn describe_sites_without_gateways(&self, site_names: &BTreeSet<&String>) -> Vec<String> {
        match self.list_sites().await {
            Ok(sites) => sites
                .into_iter()
                .filter(|site| !site_names.contains(&site.name))
                .map(|site| {
                    format!(
                        "The contacts in site {} are missing: the configuration lists no gateways for it.",
                        site.name
                    )
                })
                .collect(),
            Err(error) => vec![format!(
                "The configuration may lack the gateways of a site: {error}."
            )],
        }
    }
}

/// Returns each of `robot_ids` whose hash is in `unmatched`, and removes those hashes.
fn match_contacts<'a>(
    unmatched: &mut ContactRanges,
    robot_ids: impl Iterator<Item = &'a RobotId>,
) -> SensedRobots {
    let list_hashes = |id: &RobotId| RobotIdHash::new(id).list_stored_forms();
    let sensed_robots = SensedRobots::from_iter(robot_ids.filter_map(|id| {
        let ranges = list_hashes(id)
            .into_iter()
            .filter_map(|hash| unmatched.get(&hash));
        let ranges = Vec::from_iter(ranges.flatten().copied());
        (!ranges.is_empty()).then(|| (id.clone(), ranges))
    }));
    for hash in sensed_robots.keys().flat_map(list_hashes) {
        unmatched.remove(&hash);
    }
    sensed_robots
}

fn create_exposure(
    now: WallTime,
    period: ExposurePeriod,
    subject: &RobotId,
    records: Vec<(RobotId, WitnessRecord)>,
    sensed_robots: &SensedRobots,
    mut warnings: Vec<String>,
) -> Exposure {
    let mut witnesses = BTreeMap::<_, WitnessRecord>::new();
    for (id, record) in records {
        let merged = witnesses.entry(id).or_default();
        merged.coverage.extend(record.coverage);
        merged.own_reports.extend(record.own_reports);
    }
    let mut subject_record = witnesses.remove(subject).unwrap_or_default();
    let mut contacts = Vec::from_iter(
        witnesses
            .iter()
            .filter_map(|(id, record)| describe_contact(now, id, record, sensed_robots)),
    );
    contacts.sort_by(|left, right| right.last_at.cmp(&left.last_at));

    let ages = period.to_ages(now);
    let due_range = AgeRange {
        end_age_s: ages.end_age_s.max(REPORT_DELAY_MAX_S),
        start_age_s: ages.start_age_s.max(REPORT_DELAY_MAX_S),
    };
    let robot_count = witnesses.len();
    let has_gap = |WitnessRecord { coverage, .. }: &mut WitnessRecord| {
        merge_ranges(coverage);
        !coverage.iter().any(|range| range.contains_range(due_range))
    };
    witnesses.retain(|_, record| has_gap(record));
    if !witnesses.is_empty() {
        warnings.push(format!(
            "The list may be incomplete: the reports of {} of {robot_count} robots do not cover the whole period.",
            witnesses.len()
        ));
    }
    if has_gap(&mut subject_record) {
        warnings.push(format!(
            "The list may be incomplete: the reports of {subject} itself do not cover the whole period, so a robot that only it sensed may be missing."
        ));
        witnesses.insert(subject.clone(), subject_record);
    }
    if ages != due_range {
        warnings.push(format!(
            "Contacts of the last {REPORT_DELAY_MAX_S} s may not have been reported yet."
        ));
    }
    Exposure {
        since: format_time(period.since),
        until: format_time(period.until),
        contacts,
        uncovered_robots: witnesses.into_keys().collect(),
        warnings,
    }
}

fn describe_contact(
    now: WallTime,
    id: &RobotId,
    record: &WitnessRecord,
    sensed_robots: &SensedRobots,
) -> Option<ExposedRobot> {
    let ranges = record
        .own_reports
        .iter()
        .chain(sensed_robots.get(id).into_iter().flatten());
    let format_age = |age_s: u32| format_time(now - Duration::from_secs(age_s.into()));
    Some(ExposedRobot {
        id: id.clone(),
        first_at: format_age(ranges.clone().map(|range| range.start_age_s).max()?),
        last_at: format_age(ranges.map(|range| range.end_age_s).min()?),
        is_confirmed: !record.own_reports.is_empty(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn coverage_is_joined_across_gateways_and_every_gap_is_reported() {
        let now = WallTime::from_millis(10_000_000);
        let period = ExposurePeriod {
            since: now - Duration::from_secs(600),
            until: now - Duration::from_secs(60),
            cluster_time: now,
            parsed_at: MonotonicTime::ZERO,
        };
        let records = [
            ("subject", 10, 620),
            ("both", 10, 300),
            ("both", 301, 620),
            ("gap", 10, 300),
            ("gap", 330, 620),
            ("started", 10, 590),
            ("stopped", 70, 620),
        ]
        .map(|(id, end_age_s, start_age_s)| {
            let record = WitnessRecord {
                coverage: vec![AgeRange {
                    end_age_s,
                    start_age_s,
                }],
                ..WitnessRecord::default()
            };
            (id.parse().unwrap(), record)
        });
        let subject = "subject".parse().unwrap();
        let describe_records = |records: &[_]| {
            create_exposure(
                now,
                period,
                &subject,
                records.into(),
                &SensedRobots::new(),
                Vec::new(),
            )
        };
        let complete = describe_records(&records[..3]);
        assert!(complete.warnings.is_empty());
        let silent = describe_records(&records[1..3]);
        assert_eq!(silent.uncovered_robots, std::slice::from_ref(&subject));
        assert!(silent.warnings[0].contains("subject itself"));
        let exposure = describe_records(&records);
        let ids = Vec::from_iter(exposure.uncovered_robots.iter().map(RobotId::as_str));
        assert_eq!(ids, ["gap", "started", "stopped"]);
        assert!(exposure.warnings[0].contains("3 of 4 robots"));
    }
}
