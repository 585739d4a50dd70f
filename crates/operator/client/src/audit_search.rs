//! Lists the decisions that match a filter, for the command line and the console.
//!
//! A quorum read establishes which entries match, and [`crate::log`] authenticates their content.

use std::ops::RangeInclusive;

use futures::stream::{self, StreamExt, TryStreamExt};
use qlease_registry::{LogFilter, LogMatches, LogSearch, Query, QueryResult, RulesVersion};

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
        let filter = filter.parse_filter(jiff::Timestamp::now())?;
        filter.validate()?;
        let (mut sites, head, rules_version) = tokio::try_join!(
            self.list_sites(),
            self.get_log_head(),
            self.get_rules_version()
        )?;
        if rules_version >= RulesVersion::V3 {
            sites.extend(self.read_sites(Query::RetiredSites).await?);
        }
        Ok(DecisionSearch {
            client: self.clone(),
            sites: sites.into_iter().collect(),
            filter,
            first_sequence: (*sequences.start()).max(1),
            next_sequence: head.sequence.min(*sequences.end()),
        })
    }
}

impl DecisionSearch {
    /// Returns the parsed filter.
    pub fn get_filter(&self) -> &LogFilter {
        &self.filter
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
            decisions.extend(
                reads
                    .buffered(CONCURRENT_READ_COUNT_MAX)
                    .try_concat()
                    .await?,
            );
            self.next_sequence = candidates.next_sequence;
        }
        decisions.sort_by_key(|decision| std::cmp::Reverse(decision.sequence));
        Ok(decisions)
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
