//! Lists the decisions that match a filter, for the command line and the console.
//!
//! A quorum read establishes which entries match, and [`crate::log`] authenticates their content.

use std::ops::RangeInclusive;

use futures::stream::{self, StreamExt, TryStreamExt};
use qlease_clock::read_wall_time;
use qlease_core::{RobotId, WallTime};
use qlease_registry::{LogFilter, LogMatches, LogSearch, Query, QueryResult};

use crate::read::read_result;
use crate::{AuditFilter, Client, ClientError, DecisionSummary, SiteDirectory};

/// Most decisions that one step holds in memory.
const STEP_DECISION_COUNT_MAX: usize = 200;
/// A page of scattered matches is read in two round trips.
const CONCURRENT_READ_COUNT_MAX: usize = 32;

/// A search in progress, from the newest decision to the oldest.
#[derive(Debug)]
pub struct DecisionSearch {
    client: Client,
    sites: SiteDirectory,
    filter: LogFilter,
    /// The replicas ignore letter case. A name that exists as typed excludes its other spellings.
    exact_robot_id: Option<RobotId>,
    exact_operator: Option<String>,
    first_sequence: u64,
    next_sequence: u64,
}

impl Client {
    /// Starts a search of the decisions that are now in the log and in `sequences`.
    pub async fn search_decisions(
        &self,
        filter: &AuditFilter,
        sequences: RangeInclusive<u64>,
    ) -> Result<DecisionSearch, ClientError> {
        // Invalid input is refused without a quorum too.
        filter.parse_filter(read_wall_time())?.validate()?;
        let read_time = async {
            Ok(match filter.since.as_ref().or(filter.until.as_ref()) {
                Some(_) => self.read_corrected_time().await,
                None => read_wall_time(),
            })
        };
        let (sites, head, now) = tokio::try_join!(
            self.get_full_site_directory(),
            self.get_log_head(),
            read_time
        )?;
        let filter = filter.parse_filter(now)?;
        let (mut exact_robot_id, mut exact_operator) = (None, None);
        if let Some(robot_id) = &filter.robot_id {
            let records = self.get_robots(std::slice::from_ref(robot_id)).await?;
            exact_robot_id = records
                .iter()
                .any(Option::is_some)
                .then(|| robot_id.clone());
        }
        if let Some(name) = &filter.operator {
            let operators = self.get_configuration().await?.operators;
            exact_operator = operators
                .into_values()
                .map(|operator| operator.name)
                .find(|other| other == name);
        }
        Ok(DecisionSearch {
            exact_robot_id,
            exact_operator,
            client: self.clone(),
            sites,
            filter,
            first_sequence: (*sequences.start()).max(1),
            next_sequence: head.sequence.min(*sequences.end()),
        })
    }

    /// Returns a sequence up to which every decision committed before `time`, or 0 if it finds none.
    pub(crate) async fn find_sequence_before(&self, time: WallTime) -> Result<u64, ClientError> {
        let query = Query::LogMatches(LogSearch {
            filter: LogFilter {
                until: Some(WallTime(time.0.saturating_sub(1))),
                ..LogFilter::default()
            },
            first_sequence: 1,
            last_sequence: self.get_log_head().await?.sequence,
            limit: 1,
        });
        let matches = read_result!(self, query, QueryResult::LogMatches(matches) => matches)?;
        let Some(&sequence) = matches.sequences.first() else {
            let pruned = self.get_lineage().await?.pruned;
            let earlier = pruned.filter(|end| end.is_before(time));
            return Ok(earlier.map_or(0, |end| end.head.sequence));
        };
        // Only log times are in order. The first probe ends the search unless the clocks have stepped back.
        let (mut candidates, mut probe, mut result) = (1..=sequence, sequence, 0);
        while !candidates.is_empty() {
            let (first, last) = candidates.into_inner();
            let entry = self.find_log_entry(probe).await?;
            candidates = match entry.and_then(|entry| entry.record.time) {
                Some(block_time) if block_time.log_time >= time => first..=probe - 1,
                block_time => {
                    result = block_time.map_or(0, |_| probe);
                    probe + 1..=last
                }
            };
            probe = candidates.start().midpoint(*candidates.end());
        }
        Ok(result)
    }
}

impl DecisionSearch {
    /// Returns the parsed filter.
    pub fn get_filter(&self) -> &LogFilter {
        &self.filter
    }

    /// Returns the sequence before the log's start, if archives may hold further matches.
    pub async fn find_archived_sequence(&self) -> Result<Option<u64>, ClientError> {
        let lineage = self.client.get_lineage().await?;
        let is_irrelevant = (lineage.pruned.zip(self.filter.since))
            .is_some_and(|(end, since)| end.is_before(since));
        let sequence = lineage.get_start_sequence();
        Ok(Some(sequence).filter(|_| self.first_sequence <= sequence && !is_irrelevant))
    }

    /// Returns the next `limit` matches, newest first. Fewer mean that the search has ended.
    pub async fn read_matches(
        &mut self,
        limit: usize,
    ) -> Result<Vec<DecisionSummary>, ClientError> {
        let mut decisions = Vec::new();
        while self.next_sequence >= self.first_sequence && decisions.len() < limit {
            let candidates = self.find_candidates(limit - decisions.len()).await?;
            let runs = candidates
                .sequences
                .chunk_by(|newer, older| *newer == older + 1);
            let ranges = Vec::from_iter(runs.map(|run| run[run.len() - 1]..=run[0]));
            let reads = stream::iter(ranges)
                .map(|range| self.client.describe_decisions(&self.sites, range));
            let matches = reads
                .buffered(CONCURRENT_READ_COUNT_MAX)
                .try_concat()
                .await?;
            // Only the entries before the log's start are missing.
            let has_reached_start = matches.len() < candidates.sequences.len();
            decisions.extend(
                matches
                    .into_iter()
                    .filter(|decision| self.has_exact_names(decision)),
            );
            self.next_sequence = if has_reached_start {
                0
            } else {
                candidates.next_sequence
            };
        }
        decisions.sort_by_key(|decision| std::cmp::Reverse(decision.sequence));
        Ok(decisions)
    }

    /// Does [`Self::read_matches`], and keeps only the entries of the robot that the filter names.
    pub async fn read_matching_entries(
        &mut self,
        limit: usize,
    ) -> Result<Vec<DecisionSummary>, ClientError> {
        let mut decisions = self.read_matches(limit).await?;
        let is_match = |target: &str| match (&self.exact_robot_id, &self.filter.robot_id) {
            (Some(id), _) => target == id.as_str(),
            (None, id) => id
                .as_ref()
                .is_none_or(|id| target.eq_ignore_ascii_case(id.as_str())),
        };
        for decision in &mut decisions {
            decision.entries.retain(|entry| is_match(&entry.target));
        }
        Ok(decisions)
    }

    fn has_exact_names(&self, decision: &DecisionSummary) -> bool {
        let has_robot = |id: &RobotId| {
            decision
                .entries
                .iter()
                .any(|entry| entry.target == id.as_str())
        };
        let has_operator = |name: &String| {
            decision.author == *name
                || decision.approved_by.contains(name)
                || decision.person.as_ref() == Some(name)
        };
        self.exact_robot_id.as_ref().is_none_or(has_robot)
            && self.exact_operator.as_ref().is_none_or(has_operator)
    }

    async fn find_candidates(&self, match_count: usize) -> Result<LogMatches, ClientError> {
        let count = match_count.min(STEP_DECISION_COUNT_MAX);
        if self.filter != LogFilter::default() {
            let query = Query::LogMatches(LogSearch {
                filter: self.filter.clone(),
                first_sequence: self.first_sequence,
                last_sequence: self.next_sequence,
                limit: count as u32,
            });
            return read_result!(self.client, query, QueryResult::LogMatches(matches) => matches);
        }
        let sequences =
            Vec::from_iter((self.first_sequence..=self.next_sequence).rev().take(count));
        Ok(LogMatches {
            next_sequence: self.next_sequence - sequences.len() as u64,
            sequences,
        })
    }
}
