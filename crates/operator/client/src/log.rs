//! Reads the audit log.
//!
//! One replica supplies a page, and a quorum read of the page's last record authenticates its hash
//! chain. So the log crosses the network once, or f + 1 times on a slow link, and one replica that
//! has it is enough.

use std::ops::RangeInclusive;

use futures::stream::{FuturesUnordered, StreamExt};
use qlease_core::ReplicaId;
use qlease_registry::{
    DecisionDigest, LogEntry, LogHead, Query, QueryResult, Rejection, Request, Response,
    StoredDecision,
};
use serde::Serialize;
use tokio::time::{Instant, sleep_until};

use crate::in_force::AppliedEntry;
use crate::retry::{HEDGE_DELAY, RESEND_INTERVAL};
use crate::transport::CallEvent;
use crate::{Client, ClientError, DecisionSummary, EntryResult, SiteDirectory, UnappliedId};

/// What the cluster knows about a decision digest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct DecisionStatus {
    /// The digest.
    pub digest: DecisionDigest,
    /// How far the decision has come.
    pub state: DecisionState,
    /// The outcome of each entry, if it is committed.
    pub results: Vec<EntryResult>,
    /// Its content, if it is committed and a replica has that part of the audit log.
    pub decision: Option<DecisionSummary>,
    /// The applied entries that a later decision has reversed, if the content is known.
    pub undone: Vec<UnappliedId>,
    /// Whether it has an entry that only removes trust, if the content is known.
    #[serde(skip)]
    pub removes_trust: Option<bool>,
}

/// How far a decision has come, according to a quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum DecisionState {
    /// It is not in the log. A replica that holds it can still commit it.
    NotCommitted,
    /// It is in the log, but no quorum of receipts arrived.
    Committed,
    /// A quorum of receipts arrived (R3), or it is part of the backup from which every replica started.
    Acknowledged,
}

impl Client {
    /// Resolves an unknown outcome. Fails with [`ClientError::DecisionPruned`] if only archives have it.
    pub async fn get_decision_status(
        &self,
        digest: DecisionDigest,
    ) -> Result<DecisionStatus, ClientError> {
        let Some(record) = self.find_decision(digest).await? else {
            return Ok(DecisionStatus {
                digest,
                state: DecisionState::NotCommitted,
                results: Vec::new(),
                decision: None,
                undone: Vec::new(),
                removes_trust: None,
            });
        };
        let (is_acknowledged, sites, entry) = tokio::join!(
            self.is_acknowledged(digest, record.sequence),
            self.get_full_site_directory(),
            self.read_log_entry(record.sequence)
        );
        let applied_entries = entry.as_ref().map(|entry| {
            AppliedEntry::list_from_decision(&entry.signed, record.sequence, &record.outcomes)
        });
        let undone = self
            .list_undone_entries(&applied_entries.unwrap_or_default())
            .await?;
        Ok(DecisionStatus {
            digest,
            state: match is_acknowledged {
                true => DecisionState::Acknowledged,
                false => DecisionState::Committed,
            },
            removes_trust: (entry.as_ref().ok())
                .map(|entry| entry.signed.decision.command.removes_trust()),
            results: record.outcomes.iter().map(EntryResult::from).collect(),
            decision: sites
                .and_then(|sites| Ok(sites.describe_log_entry(&entry?)))
                .ok(),
            undone,
        })
    }

    /// A receipt names its decision's epoch, so a restored cluster cannot sign one for every inherited
    /// decision. It needs none, because those are on the disks of all replicas from the start.
    async fn is_acknowledged(&self, digest: DecisionDigest, sequence: u64) -> bool {
        let is_inherited = self.get_lineage().await.is_ok_and(|lineage| {
            (lineage.restores.last())
                .is_some_and(|restore| sequence <= restore.source_head.sequence)
        });
        is_inherited || self.get_acknowledgement(digest).await.is_ok()
    }

    /// Describes the entries of the decision with `digest` that were applied and are no longer in force.
    pub async fn find_undone_entries(
        &self,
        digest: DecisionDigest,
    ) -> Result<Vec<UnappliedId>, ClientError> {
        let Some(record) = self.find_decision(digest).await? else {
            return Ok(Vec::new());
        };
        let signed = self.read_log_entry(record.sequence).await?.signed;
        let entries = AppliedEntry::list_from_decision(&signed, record.sequence, &record.outcomes);
        self.list_undone_entries(&entries).await
    }

    pub(crate) async fn read_log_entry(&self, sequence: u64) -> Result<LogEntry, ClientError> {
        let page = LogReader::new(self, sequence, sequence)
            .accept_parts()
            .read_next_page()
            .await?;
        (page.and_then(|mut entries| entries.pop())).ok_or(ClientError::LogUnavailable(sequence))
    }

    /// Returns `None` if the entry is pruned, or the cluster was restored from a state that follows it.
    pub(crate) async fn find_log_entry(
        &self,
        sequence: u64,
    ) -> Result<Option<LogEntry>, ClientError> {
        let page = LogReader::new(self, sequence, sequence)
            .accept_parts()
            .read_page()
            .await?;
        Ok(page.and_then(|mut entries| entries.pop()))
    }

    /// Describes the decisions from `first_sequence` to `last_sequence`, which must not exceed that
    /// of [`Self::get_log_head`]. It omits those before the log's start.
    pub async fn list_decisions(
        &self,
        first_sequence: u64,
        last_sequence: u64,
    ) -> Result<Vec<DecisionSummary>, ClientError> {
        let sites = self.get_full_site_directory().await?;
        self.describe_decisions(&sites, first_sequence..=last_sequence)
            .await
    }

    pub(crate) async fn describe_decisions(
        &self,
        sites: &SiteDirectory,
        sequences: RangeInclusive<u64>,
    ) -> Result<Vec<DecisionSummary>, ClientError> {
        let mut reader = LogReader::new(self, *sequences.start(), *sequences.end()).accept_parts();
        let mut summaries = Vec::new();
        while let Some(entries) = reader.read_page().await? {
            summaries.extend(entries.iter().map(|entry| sites.describe_log_entry(entry)));
        }
        Ok(summaries)
    }
}

/// An answer to a request for entries.
enum Page {
    Entries(Vec<LogEntry>),
    /// The log has only the entries after this sequence.
    LogStart(u64),
    /// The parts that a key with limited sites can read, of the entries before this sequence.
    Parts(Vec<LogEntry>, u64),
}

/// Reads a range of the log in verified pages. It omits the sequences before the log's start.
pub(crate) struct LogReader<'a> {
    client: &'a Client,
    next_sequence: u64,
    last_sequence: u64,
    accepts_parts: bool,
    /// The last entry that was skipped because the log starts after it.
    pruned_sequence: Option<u64>,
}

impl<'a> LogReader<'a> {
    pub(crate) fn new(client: &'a Client, first_sequence: u64, last_sequence: u64) -> Self {
        Self {
            client,
            next_sequence: first_sequence.max(1),
            last_sequence,
            accepts_parts: false,
            pruned_sequence: None,
        }
    }

    /// Lets a key with limited sites read their parts of the log, whose hashes do not verify.
    pub(crate) fn accept_parts(self) -> Self {
        Self {
            accepts_parts: true,
            ..self
        }
    }

    /// Returns the next entries, or `None` at the end of the range.
    pub(crate) async fn read_page(&mut self) -> Result<Option<Vec<LogEntry>>, ClientError> {
        while self.next_sequence <= self.last_sequence {
            match self.fetch_verified_page().await? {
                Page::Entries(entries) => {
                    self.next_sequence += entries.len() as u64;
                    return Ok(Some(entries));
                }
                Page::Parts(..) if !self.accepts_parts => {
                    return Err(ClientError::Rejected(Rejection::OutsideSites));
                }
                Page::Parts(entries, next_sequence) => {
                    self.next_sequence = next_sequence.max(self.next_sequence + 1);
                    if !entries.is_empty() {
                        return Ok(Some(entries));
                    }
                }
                Page::LogStart(sequence) => {
                    (self.next_sequence, self.pruned_sequence) = (sequence + 1, Some(sequence));
                }
            }
        }
        Ok(None)
    }

    /// Does [`Self::read_page`], but fails instead of omitting a pruned entry.
    pub(crate) async fn read_next_page(&mut self) -> Result<Option<Vec<LogEntry>>, ClientError> {
        let page = self.read_page().await?;
        match self.pruned_sequence.take() {
            Some(sequence) => Err(ClientError::LogPruned(sequence)),
            None => Ok(page),
        }
    }

    async fn fetch_verified_page(&self) -> Result<Page, ClientError> {
        let mut sources = self.client.transport.list_log_sources().into_iter();
        let (mut attempts, mut pending_ids) = (FuturesUnordered::new(), Vec::new());
        let mut hedge_time = Instant::now();
        while sources.len() > 0 || !attempts.is_empty() {
            if Instant::now() >= hedge_time {
                hedge_time = Instant::now() + HEDGE_DELAY;
                if self.needs_further_source(&pending_ids)
                    && let Some(replica_id) = sources.next()
                {
                    pending_ids.push(replica_id);
                    attempts.push(async move { (replica_id, self.fetch_page(replica_id).await) });
                }
            }
            let (replica_id, page) = tokio::select! {
                Some(attempt) = attempts.next() => attempt,
                () = sleep_until(hedge_time) => continue,
            };
            pending_ids.retain(|&id| id != replica_id);
            let entries = match page {
                Page::Entries(entries) => entries,
                Page::Parts(..) => match self.fetch_readable_parts().await? {
                    Some(page) => return Ok(page),
                    None => continue,
                },
                Page::LogStart(_) => match self.client.get_start_sequence().await? {
                    sequence if sequence >= self.next_sequence => {
                        return Ok(Page::LogStart(sequence));
                    }
                    _ => continue,
                },
            };
            let Some(last) = entries.last().filter(|_| self.is_requested_chain(&entries)) else {
                continue;
            };
            match self.client.find_stored_decision(last.record.digest).await? {
                Some(StoredDecision::Record(record)) if record == last.record => {
                    self.client.transport.set_log_source(replica_id);
                    return Ok(Page::Entries(entries));
                }
                Some(StoredDecision::Pruned(sequence)) if sequence >= self.next_sequence => {
                    return Ok(Page::LogStart(sequence));
                }
                _ => {}
            }
        }
        Err(ClientError::LogUnavailable(self.next_sequence))
    }

    /// No hash chain covers parts of entries, so a quorum must give the same ones. Returns `None` if the
    /// key can read everything.
    async fn fetch_readable_parts(&self) -> Result<Option<Page>, ClientError> {
        Ok(match self.client.run_query(self.create_query()).await? {
            QueryResult::ReadableEntries {
                entries,
                next_sequence,
            } => Some(Page::Parts(entries, next_sequence)),
            _ => None,
        })
    }

    fn create_query(&self) -> Query {
        Query::LogEntries {
            first_sequence: self.next_sequence,
            last_sequence: self.last_sequence,
        }
    }

    /// Returns whether too few of `pending_ids` are sending. Up to f could all trickle on purpose.
    fn needs_further_source(&self, pending_ids: &[ReplicaId]) -> bool {
        let transport = &self.client.transport;
        let advancing_count = (pending_ids.iter())
            .filter_map(|&replica_id| transport.poll_progress_time(replica_id))
            .filter(|&time| transport.read_time() < time + RESEND_INTERVAL)
            .count();
        advancing_count <= transport.trust_bundle.borrow().get_fault_count_max()
    }

    /// Returns the unverified entries that one replica sends, or none after the timeout.
    async fn fetch_page(&self, replica_id: ReplicaId) -> Page {
        let query = self.create_query();
        let mut call = self
            .client
            .transport
            .call_replicas([replica_id], Request::Query(query), self.client.timeout)
            .with_deadline_extension(self.client.extends_read_deadlines);
        while let Ok(event) = call.receive_event().await {
            if let CallEvent::Reply(reply) = event
                && let Response::Answer(answer) = reply.response
            {
                match answer.result {
                    QueryResult::LogEntries(entries) if !entries.is_empty() => {
                        return Page::Entries(entries);
                    }
                    QueryResult::ReadableEntries {
                        entries,
                        next_sequence,
                    } => return Page::Parts(entries, next_sequence),
                    QueryResult::LogStart(sequence) => return Page::LogStart(sequence),
                    _ => {}
                }
            }
        }
        Page::Entries(Vec::new())
    }

    fn is_requested_chain(&self, entries: &[LogEntry]) -> bool {
        let cluster_id = self.client.get_trust_bundle().cluster;
        let is_linked = |pair: &[LogEntry]| {
            pair[1]
                .verify_successor(&LogHead::from(&pair[0].record))
                .is_ok()
        };
        entries.first().is_some_and(|first| {
            first.record.sequence == self.next_sequence && first.verify_hashes().is_ok()
        }) && entries
            .last()
            .is_some_and(|last| last.record.sequence <= self.last_sequence)
            && entries.iter().all(|entry| entry.is_storable_in(cluster_id))
            && entries.windows(2).all(is_linked)
    }
}
