//! The robots as they were at a past time.
//!
//! A robot's past record is the one after its last change whose decision has no later time (R13). The
//! changes are replayed, by the replicas' own function, from an archive's or the cluster's first state, or
//! from the robots at the last pruning.

use std::collections::BTreeMap;

use qlease_core::{RobotId, WallTime};
use qlease_registry::{
    BlockTime, LogEntry, LogFilter, LogHead, LogOrigin, LogSearch, LogVerifier, Outcome, Query,
    QueryResult, Revocation, RobotDetails, RobotFilter, RobotRecord,
};

use crate::archive::{Archive, ArchiveError, PartError};
use crate::audit_filter::{MILLISECOND_US, parse_period};
use crate::fleet::merge_robots;
use crate::log::LogReader;
use crate::read::read_result;
use crate::{
    Client, ClientError, InputError, RobotView, Selection, Selector, SiteDirectory, format_time,
};

/// The text of a time: RFC 3339, the start of a UTC date, or an age.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PastTime(String);

/// The changes so far.
struct Timeline {
    time: WallTime,
    current: BTreeMap<RobotId, RobotDetails>,
    /// The record at `time` of each robot that has changed since.
    earlier: BTreeMap<RobotId, RobotRecord>,
}

impl std::str::FromStr for PastTime {
    type Err = InputError;

    fn from_str(text: &str) -> Result<Self, InputError> {
        let time = Self(text.trim().into());
        time.parse_time(qlease_clock::read_wall_time())?;
        Ok(time)
    }
}

impl PastTime {
    /// Returns the time, to which an age counts back from `now`.
    pub fn resolve_time(&self, now: WallTime) -> Result<WallTime, InputError> {
        match self.parse_time(now)? {
            time if time > now + BlockTime::TOLERANCE => {
                Err(InputError::FutureTime(format_time(time)))
            }
            time => Ok(time),
        }
    }

    /// Output has milliseconds, so a time that is copied from it includes its decision.
    fn parse_time(&self, now: WallTime) -> Result<WallTime, InputError> {
        let now = jiff::Timestamp::from_microsecond(now.0 as i64).unwrap_or(jiff::Timestamp::MAX);
        let (start, _) =
            parse_period(&self.0, now).ok_or_else(|| InputError::InvalidTime(self.0.clone()))?;
        Ok(WallTime(match start.0 % MILLISECOND_US {
            0 => start.0 + MILLISECOND_US - 1,
            _ => start.0,
        }))
    }
}

/// Describes the robots of all cells' `selections` that `selector` matched at their time, in ID order.
pub fn list_past_robots(
    selections: &[&Selection],
    selector: &Selector,
) -> Result<Vec<RobotView>, InputError> {
    let ids = (selector.list_words()?.into_iter()).map(|id| id.as_str().to_ascii_lowercase());
    let ids = std::collections::HashSet::<_>::from_iter(ids);
    let (mut robots, mut site_error) = (Vec::new(), None);
    let mut has_site = selections.is_empty();
    for Selection {
        sites,
        robots: records,
    } in selections
    {
        let filter = match selector.create_filter(sites) {
            Err(error @ InputError::UnknownSite(_)) => {
                site_error = Some(error);
                continue;
            }
            result => result?,
        };
        has_site = true;
        let (is_match, has_status) = (
            filter.create_predicate(),
            selector.create_end_predicate(sites.get_time()),
        );
        let matches = records.iter().filter(|(id, record)| {
            (selector.ids.is_empty() || ids.contains(&id.as_str().to_ascii_lowercase()))
                && is_match(id, record)
                && has_status(record)
        });
        robots.extend(matches.map(|(id, record)| sites.describe_robot(id, record)));
    }
    if selections.len() > 1 {
        merge_robots(&mut robots);
    }
    site_error.filter(|_| !has_site).map_or(Ok(robots), Err)
}

impl Client {
    /// Reads all robots as they were at `time`. Fails if that precedes the last pruning.
    pub async fn read_past_robots(&self, time: &PastTime) -> Result<Selection, ClientError> {
        let time = time.resolve_time(self.read_corrected_time().await)?;
        let mut timeline = Timeline::new(time);
        // A head that is read after the robots covers all of their changes.
        if !self.has_decision_after(time).await? {
            let robots = self.list_robots(&RobotFilter::default()).await?;
            if !self.has_decision_after(time).await? {
                timeline.earlier.extend(robots);
                return Ok(timeline.into_selection(self.get_full_site_directory().await?));
            }
        }
        let start_sequence = match self.get_lineage().await?.pruned {
            Some(_) => self.read_base_robots(&mut timeline).await?,
            None => timeline.add_origin(&self.fetch_origin().await?)?,
        };
        self.replay_later_entries(timeline, start_sequence).await
    }

    /// Returns false only if the log shows that no decision is later than `time`.
    async fn has_decision_after(&self, time: WallTime) -> Result<bool, ClientError> {
        let head = self.get_log_head().await?;
        let block_time = self
            .find_decision(head.decision_digest)
            .await?
            .and_then(|record| record.time);
        Ok(block_time.is_none_or(|block_time| block_time.log_time > time))
    }

    /// Adds the robots at the last pruning to `timeline`, and returns the sequence of that decision.
    async fn read_base_robots(&self, timeline: &mut Timeline) -> Result<u64, ClientError> {
        let (mut cursor, mut sequence) = (None, None);
        loop {
            let page = read_result!(self, Query::BaseRobots(cursor.take()), QueryResult::BaseRobots(page) => page)?;
            if sequence
                .replace(page.sequence)
                .is_some_and(|earlier| earlier != page.sequence)
            {
                // A further pruning has replaced the base.
                timeline.current.clear();
                sequence = None;
                continue;
            }
            cursor = page.robots.last().map(|(robot_id, _)| robot_id.clone());
            timeline.current.extend(page.robots);
            if !page.has_more {
                let pruning = self.read_log_entry(page.sequence).await?;
                timeline.check_start(
                    pruning.record.time.map(|time| time.log_time),
                    "the last pruning",
                )?;
                return Ok(page.sequence);
            }
        }
    }

    /// Adds the entries after `start_sequence`, as far as any has a time up to that of `timeline`.
    async fn replay_later_entries(
        &self,
        mut timeline: Timeline,
        start_sequence: u64,
    ) -> Result<Selection, ClientError> {
        let mut last_sequence = self.get_log_head().await?.sequence;
        while last_sequence > start_sequence {
            let query = Query::LogMatches(LogSearch {
                filter: LogFilter {
                    until: Some(timeline.time),
                    ..LogFilter::default()
                },
                first_sequence: start_sequence + 1,
                last_sequence,
                limit: 1,
            });
            let matches = read_result!(self, query, QueryResult::LogMatches(matches) => matches)?;
            last_sequence = matches
                .sequences
                .first()
                .copied()
                .unwrap_or(matches.next_sequence);
            if !matches.sequences.is_empty() {
                break;
            }
        }
        // A search that has met a further pruning has missed entries.
        let pruned_sequence = self.get_start_sequence().await?;
        if pruned_sequence > start_sequence {
            return Err(ClientError::LogPruned(pruned_sequence));
        }
        let mut reader = LogReader::new(self, start_sequence + 1, last_sequence);
        while let Some(entries) = reader.read_next_page().await? {
            entries.iter().for_each(|entry| timeline.add_entry(entry));
        }
        Ok(timeline.into_selection(self.get_full_site_directory().await?))
    }
}

impl Archive {
    /// Reads all robots as they were at `time`. If that follows the archive's end, the client that
    /// `connect_client` returns supplies the later decisions.
    pub async fn read_past_robots(
        &self,
        time: &PastTime,
        connect_client: impl FnOnce() -> Option<Client>,
    ) -> Result<Selection, PartError> {
        let convert_error = |error: ClientError| self.name_last_part(error.into());
        let time = time.resolve_time(qlease_clock::read_wall_time());
        let mut timeline = Timeline::new(time.map_err(|error| convert_error(error.into()))?);
        let origin_result = (self.read_origin()?).map(|origin| timeline.add_origin(&origin));
        let (archive, sites) = self.replay_entries(&mut |entry| {
            timeline.add_entry(entry);
            Ok(())
        })?;
        origin_result.transpose().map_err(convert_error)?;
        // Every later decision has a log time from the archive's on.
        let log_time = (archive.registry.get_log_time())
            .map(|time| WallTime(time.0 - time.0 % MILLISECOND_US + MILLISECOND_US - 1));
        let end_time =
            (archive.summary.get_end_time()).max(log_time.or(archive.summary.last_decision_time));
        if Some(timeline.time) <= end_time {
            return Ok(timeline.into_selection(sites));
        }
        let Some(client) = connect_client() else {
            let end = end_time.map_or("an unknown time".into(), format_time);
            let message = format!("the archive ends at {end}; name a later part too");
            return Err(convert_error(InputError::UncoveredTime(message).into()));
        };
        let head: LogHead = archive.registry.log_head();
        let check_end = async {
            match archive.registry.get_trust_bundle().cluster == client.get_cluster_id() {
                true => client.find_archive_end(head).await,
                false => Err(ArchiveError::OtherCluster),
            }
        };
        check_end
            .await
            .map_err(|cause| self.name_last_part(cause))?;
        (client.replay_later_entries(timeline, head.sequence).await).map_err(convert_error)
    }
}

impl Timeline {
    fn new(time: WallTime) -> Self {
        Self {
            time,
            current: BTreeMap::new(),
            earlier: BTreeMap::new(),
        }
    }

    /// Starts with the robots of `origin`, and returns its sequence.
    fn add_origin(&mut self, origin: &LogOrigin) -> Result<u64, ClientError> {
        if let LogOrigin::Base(..) = origin {
            let verifier = LogVerifier::from_origin(origin, false);
            let registry = verifier
                .map_err(|_| ClientError::UnexpectedResult)?
                .into_registry();
            self.check_start(registry.get_log_time(), "the state at which the log starts")?;
            let robots = registry.iter_robots();
            self.current = robots
                .map(|(id, _)| (id.clone(), registry.get_robot_details(id)))
                .collect();
        }
        Ok(origin.compute_head().sequence)
    }

    /// Fails unless the log's time at the first state, which `name` describes, is no later than `self.time`.
    fn check_start(&self, log_time: Option<WallTime>, name: &str) -> Result<(), InputError> {
        if log_time.is_some_and(|log_time| log_time <= self.time) {
            return Ok(());
        }
        let start = log_time.map_or("an unknown time".into(), format_time);
        Err(InputError::UncoveredTime(format!(
            "time {} precedes {name}, at {start}; run `qlease robot list --at TIME --archive FILE...` with the earlier archives",
            format_time(self.time)
        )))
    }

    fn add_entry(&mut self, entry: &LogEntry) {
        let (sequence, digest) = (entry.record.sequence, entry.record.digest);
        let changes = entry.signed.decision.command.get_robot_changes().iter();
        for (change, outcome) in changes.zip(&entry.record.outcomes) {
            let Outcome::Applied { version, .. } = *outcome else {
                continue;
            };
            let details = self.current.entry(change.robot_id.clone()).or_default();
            if entry.get_time() <= self.time {
                self.earlier.remove(&change.robot_id);
            } else {
                (self.earlier.entry(change.robot_id.clone()))
                    .or_insert_with(|| details.record.clone());
            }
            details.replay_change(&change.action, Revocation { sequence, digest });
            (details.record.version, details.record.last_sequence) = (version, sequence);
        }
    }

    /// The robots lack the zones whose admission had ended.
    fn into_selection(mut self, mut sites: SiteDirectory) -> Selection {
        sites.time = Some(self.time);
        for (robot_id, details) in self.current {
            self.earlier.entry(robot_id).or_insert(details.record);
        }
        let mut robots = Vec::from_iter(
            self.earlier
                .into_iter()
                .filter(|(_, record)| record.version > 0),
        );
        for enrolment in robots
            .iter_mut()
            .filter_map(|(_, record)| record.enrolment.as_mut())
        {
            let ends = enrolment.terms.get_zone_ends().iter();
            let ended = ends
                .filter(|(end, _)| *end <= self.time)
                .flat_map(|(_, zones)| zones.iter());
            ended.for_each(|zone_id| enrolment.zones.remove(zone_id));
            let (terms, zones) = (std::mem::take(&mut enrolment.terms), &enrolment.zones);
            enrolment.terms = terms.retain_zone_ends(|zone_id| zones.contains(zone_id));
        }
        Selection { sites, robots }
    }
}
