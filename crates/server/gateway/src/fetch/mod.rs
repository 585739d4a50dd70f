//! Fetches the directory, the zone table, the map and past epoch changes from the replicas, without I/O.
//!
//! Each replica has at most one request, so a slow one delays no other. Nothing is published without
//! a quorum's signatures or a certified hash. A response that adds nothing verified costs its replica a
//! delay for each byte, which limits a Byzantine one to 4 kB/s of the uplink.

mod directory;
mod epoch_history;
mod zone_table;

use std::sync::Arc;
use std::time::Duration;

use qlease_core::radio::DocumentQuery;
use qlease_core::{Backoff, Digest, Epoch, MonotonicTime, ReplicaId, SiteId, TrustBundle};
use qlease_registry::{Request, Response};

use self::directory::DirectoryAnswers;
use self::epoch_history::HistoryFetch;
use self::zone_table::ZoneAnswers;
use crate::catalog::{Catalog, Document, Publication};

/// The delay after a failed or invalid response. A handshake costs about 15 kB of the uplink.
const FAILURE_BACKOFF: Backoff = Backoff::new(Duration::from_millis(500), Duration::from_secs(16));
const DELAY_PER_BYTE: Duration = Duration::from_micros(250);
/// The delay between the first requests, so that their handshakes do not fill a thin uplink.
const CONNECTION_SPACING: Duration = Duration::from_millis(300);

/// The replicas are asked for the directory in turn, this far apart. An unchanged one costs about 250 bytes.
const DIRECTORY_POLL_SPACING: Duration = Duration::from_secs(1);
/// The interval between requests to a replica while another has answered with a newer directory.
const DIRECTORY_INTERVAL_MIN: Duration = Duration::from_secs(2);
/// The shortest interval between requests to a replica for a longer zone table, which any robot can cause.
const ZONE_INTERVAL_MIN: Duration = Duration::from_millis(500);
/// How long one replica may take to send the map before another is asked too.
const MAP_HEDGE_DELAY: Duration = Duration::from_secs(5);

/// What the fetches depend on. It is copied, so that no signature is verified under the catalog's lock.
#[derive(Debug)]
pub(crate) struct FetchInputs {
    site: SiteId,
    pub(crate) bundle: Arc<TrustBundle>,
    first_certificate_time: Option<MonotonicTime>,
    missing_zone_request_count: u64,
    /// The hash in the certified header, unless the catalog has that map.
    missing_map_hash: Option<Digest>,
    /// The oldest epoch whose change robots have requested in vain since the last inputs.
    missing_epoch: Option<Epoch>,
}

impl FetchInputs {
    pub(crate) fn new(catalog: &Catalog) -> Self {
        let documents = &catalog.documents;
        let is_missing = |&hash: &Digest| {
            let query = DocumentQuery::SiteMap(hash);
            documents.find_document(query).is_none()
        };
        Self {
            site: catalog.site.id,
            bundle: catalog.epochs.get_current_bundle(),
            first_certificate_time: catalog.first_certificate_time,
            missing_zone_request_count: documents.get_missing_zone_request_count(),
            missing_map_hash: catalog.site.get_policy().map_hash.filter(is_missing),
            missing_epoch: catalog.epochs.take_missing_epoch(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Subject {
    ZoneTable,
    SiteMap,
    Directory,
    EpochChange,
}

#[derive(Debug)]
struct Source {
    /// Whether the replica's feed is connected. Otherwise a request would only lengthen the backoff.
    is_connected: bool,
    pending_subject: Option<Subject>,
    backoff: Backoff,
    /// When the last failure's delay ends, and the last unverified response's.
    retry_time: MonotonicTime,
    budget_time: MonotonicTime,
    last_directory_time: Option<MonotonicTime>,
    next_zone_time: MonotonicTime,
    /// The robots' requests that preceded the last request for the zone table, unless that failed.
    served_zone_request_count: Option<u64>,
}

impl Source {
    fn is_ready(&self, now: MonotonicTime) -> bool {
        self.is_connected
            && self.pending_subject.is_none()
            && now >= self.retry_time.max(self.budget_time)
    }
}

/// The caller sends each request of [`Self::poll_request`], and passes its result to
/// [`Self::handle_response`]. It polls again after each result, and at least every 100 ms.
#[derive(Debug)]
pub(crate) struct QuorumFetch {
    sources: Vec<Source>,
    /// The bundle under which the answers were last verified.
    bundle: Arc<TrustBundle>,
    directories: DirectoryAnswers,
    zone_tables: ZoneAnswers,
    next_map_time: MonotonicTime,
    /// The index of the replica that is asked for the map next. It starts at a random value.
    map_source_index: usize,
    documents: Vec<Document>,
    history: HistoryFetch,
    past_changes: Vec<Publication>,
}

impl QuorumFetch {
    pub(crate) fn new(bundle: Arc<TrustBundle>, seed: [u8; 32]) -> Self {
        let sources = bundle.replicas.iter().map(|_| Source {
            is_connected: false,
            pending_subject: None,
            backoff: FAILURE_BACKOFF,
            retry_time: MonotonicTime::ZERO,
            budget_time: MonotonicTime::ZERO,
            last_directory_time: None,
            next_zone_time: MonotonicTime::ZERO,
            served_zone_request_count: None,
        });
        Self {
            sources: sources.collect(),
            history: HistoryFetch::new(bundle.epoch),
            past_changes: Vec::new(),
            bundle,
            directories: DirectoryAnswers::default(),
            zone_tables: ZoneAnswers::default(),
            next_map_time: MonotonicTime::ZERO,
            map_source_index: Digest::compute("qlease/map-source", &seed).0[0].into(),
            documents: Vec::new(),
        }
    }

    /// Records the state of the feed of `replica`. A new connection ends the delay after a failure.
    pub(crate) fn set_connected(&mut self, replica: ReplicaId, is_connected: bool) {
        let source = &mut self.sources[usize::from(replica.0)];
        if !std::mem::replace(&mut source.is_connected, is_connected) && is_connected {
            source.backoff.reset();
            source.retry_time = MonotonicTime::ZERO;
        }
    }

    pub(crate) fn poll_request(
        &mut self,
        now: MonotonicTime,
        inputs: &FetchInputs,
    ) -> Option<(ReplicaId, Request)> {
        self.follow_epoch(inputs);
        self.history.record_request(inputs.missing_epoch);
        let sources = self.bundle.iter_replica_ids().zip(&self.sources);
        let connected = (sources.filter(|(_, source)| source.is_connected))
            .map(|(replica, source)| (replica, source.is_ready(now)));
        let fault_count = self.bundle.get_fault_count_max();
        if let Some((replica, epoch)) = self.history.poll_request(now, fault_count, connected) {
            self.sources[usize::from(replica.0)].pending_subject = Some(Subject::EpochChange);
            return Some((replica, Request::GetEpochChange(epoch)));
        }
        let source_count = self.sources.len();
        let indexes = (0..source_count).map(|index| (index + self.map_source_index) % source_count);
        let (replica, subject) = indexes
            .map(|index| ReplicaId(index as u8))
            .find_map(|replica| Some((replica, self.choose_subject(now, inputs, replica)?)))?;
        let (source, site) = (&mut self.sources[usize::from(replica.0)], inputs.site);
        source.pending_subject = Some(subject);
        let request = match subject {
            Subject::ZoneTable => {
                source.served_zone_request_count = Some(inputs.missing_zone_request_count);
                Request::GetZoneTable {
                    site,
                    zone_count_min: self.zone_tables.compute_zone_count_min(replica),
                }
            }
            Subject::SiteMap => {
                self.map_source_index = usize::from(replica.0) + 1;
                self.next_map_time = now + MAP_HEDGE_DELAY;
                Request::GetSiteMap { site }
            }
            Subject::EpochChange => return None,
            Subject::Directory => Request::SignDirectory {
                known_version: self.directories.get_version(replica),
            },
        };
        Some((replica, request))
    }

    /// Handles the response of `replica`, or `None` if its connection has failed.
    pub(crate) fn handle_response(
        &mut self,
        now: MonotonicTime,
        inputs: &FetchInputs,
        replica: ReplicaId,
        response: Option<Response>,
    ) {
        self.follow_epoch(inputs);
        self.history.record_request(inputs.missing_epoch);
        let source = &mut self.sources[usize::from(replica.0)];
        let Some(subject) = source.pending_subject.take() else {
            return;
        };
        let size = borsh::object_length(&response).unwrap_or_default();
        let budget_time = now + DELAY_PER_BYTE * size as u32;
        match subject {
            Subject::ZoneTable => source.next_zone_time = now + ZONE_INTERVAL_MIN,
            Subject::SiteMap => self.next_map_time = now,
            Subject::Directory => source.last_directory_time = Some(now),
            Subject::EpochChange => {}
        }
        let is_valid = match (subject, response) {
            (Subject::ZoneTable, Some(Response::ZoneTable(None)))
            | (Subject::Directory, Some(Response::SignedDirectory(None))) => true,
            (Subject::ZoneTable, Some(Response::ZoneTable(Some(table)))) => {
                let (answers, bundle) = (&mut self.zone_tables, &*self.bundle);
                let is_valid = answers.insert_answer(bundle, inputs.site, replica, table);
                let combined = answers.combine_answers(bundle).filter(|_| is_valid);
                self.documents.extend(combined.map(Document::ZoneTable));
                is_valid
            }
            (Subject::Directory, Some(Response::SignedDirectory(Some(answer)))) => {
                // One replica can sign any number of directories, so each counts against its budget.
                source.last_directory_time = Some(budget_time);
                let is_valid = self
                    .directories
                    .insert_answer(&self.bundle, replica, answer);
                let combined = self.directories.combine_answers(&self.bundle);
                self.documents.extend(combined.map(Document::Directory));
                is_valid
            }
            (Subject::SiteMap, Some(Response::SiteMap(Some(map)))) => {
                let hash = map.compute_hash();
                let is_valid = inputs.missing_map_hash == Some(hash);
                self.documents
                    .extend(is_valid.then_some(Document::SiteMap(hash, map)));
                is_valid
            }
            (Subject::EpochChange, response) => {
                let change = match response {
                    Some(Response::EpochChanges(changes)) => <[_; 1]>::try_from(changes).ok(),
                    _ => None,
                };
                let (change, fault_count) = (
                    change.map(|[change]| change),
                    self.bundle.get_fault_count_max(),
                );
                (self.history).handle_answer(
                    now,
                    fault_count,
                    replica,
                    change,
                    &mut self.past_changes,
                )
            }
            // No connection changes when the replica has recovered, so nothing would end a backoff.
            (_, Some(Response::Unavailable(_))) => {
                source.backoff.reset();
                false
            }
            _ => false,
        };
        if is_valid {
            source.backoff.reset();
        } else {
            (source.retry_time, source.budget_time) =
                (now + source.backoff.record_failure(), budget_time);
            if subject == Subject::ZoneTable {
                source.served_zone_request_count = None;
            }
        }
    }

    /// Removes what the catalog should serve.
    pub(crate) fn drain_publications(&mut self) -> impl Iterator<Item = Publication> {
        let documents = self.documents.drain(..).map(Publication::Document);
        documents.chain(self.past_changes.drain(..))
    }

    fn choose_subject(
        &self,
        now: MonotonicTime,
        inputs: &FetchInputs,
        replica: ReplicaId,
    ) -> Option<Subject> {
        let source = &self.sources[usize::from(replica.0)];
        let start_time = inputs
            .first_certificate_time
            .filter(|_| source.is_ready(now))?;
        let has_started = now >= start_time + CONNECTION_SPACING * replica.0.into();
        let request_count = inputs.missing_zone_request_count;
        if source.served_zone_request_count != Some(request_count)
            && now >= source.next_zone_time
            && (has_started || request_count > 0)
            // A replica that never answers for the zone table is still asked for the other documents.
            && source.backoff.get_failure_count().is_multiple_of(2)
        {
            return Some(Subject::ZoneTable);
        }
        if inputs.missing_map_hash.is_some() && now >= self.next_map_time {
            return Some(Subject::SiteMap);
        }
        let is_due = source.last_directory_time.is_none_or(|last_time| {
            let period = DIRECTORY_POLL_SPACING * self.sources.len() as u32;
            let first_turn = start_time + DIRECTORY_POLL_SPACING * replica.0.into();
            let count_turns = |time: MonotonicTime| {
                let elapsed = (time + period).saturating_duration_since(first_turn);
                elapsed.as_micros() / period.as_micros()
            };
            now >= last_time + DIRECTORY_INTERVAL_MIN
                && (count_turns(now) > count_turns(last_time)
                    || self.directories.is_behind(replica))
        });
        (has_started && is_due).then_some(Subject::Directory)
    }

    /// Discards the answers of replaced replicas, and publishes the documents without them.
    fn follow_epoch(&mut self, inputs: &FetchInputs) {
        if self.bundle.epoch == inputs.bundle.epoch {
            return;
        }
        self.bundle = inputs.bundle.clone();
        let bundle = &*self.bundle;
        self.directories.remove_invalid_answers(bundle);
        self.zone_tables.remove_invalid_answers(bundle, inputs.site);
        let directory = self.directories.combine_answers(bundle);
        self.documents.extend(directory.map(Document::Directory));
        let table = self.zone_tables.combine_answers(bundle);
        self.documents.extend(table.map(Document::ZoneTable));
        for source in &mut self.sources {
            source.served_zone_request_count = None;
        }
    }
}
