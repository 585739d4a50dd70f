//! The key-value records in which a replica persists the registry.
//!
//! Records are inserted or overwritten, never deleted. Each value starts with the format version.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::codec::{self, DecodeError};
use qlease_core::directory::GatewayDirectory;
use qlease_core::{Digest, Height, RobotId, SiteHeader, SiteId, WallTime};

use crate::site::SiteStatus;
use crate::{
    Configuration, DecisionDigest, DecisionRecord, GatewayKeyRecord, Genesis, JoinTokenRecord,
    LimitScope, LimitUsage, LogEntry, LogHead, Revocations, RobotRecord, RulesVersion, SearchRow,
    SiteDefinition,
};

/// A key space.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum Table {
    /// The current state. All of it is loaded at start, and it is part of a snapshot.
    State,
    /// The [`DecisionRecord`] of each digest. It stays on disk, and is part of a snapshot because
    /// R5 depends on it. Of a pruned decision it may have only the sequence, as [`encode_log_key`] gives it.
    Decisions,
    /// The [`LogEntry`] of each sequence. It stays on disk, and applying a block never reads it.
    Audit,
}

/// One record to insert or overwrite.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordChange {
    /// The key space.
    pub table: Table,
    /// The key.
    pub key: Vec<u8>,
    /// The new value.
    pub value: Vec<u8>,
}

/// Why stored records could not be read. A replica stops on it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StorageError {
    /// The store reported an error.
    #[error("cannot read a registry record: {0}")]
    Read(String),
    /// A value does not decode.
    #[error("registry record is corrupt: {0}")]
    Decode(#[from] DecodeError),
    /// The records contradict each other.
    #[error("registry state is inconsistent: {0}")]
    Inconsistent(String),
}

/// Read access to the records of all finished blocks.
pub trait RecordSource {
    /// Returns the value of `key` in `table`.
    fn get_record(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StorageError>;

    /// Returns the rows of consecutive log entries that end at `last_sequence`, or none if that entry
    /// is missing. A source with an index returns many at once.
    fn read_search_rows(&self, last_sequence: u64) -> Result<Vec<SearchRow>, StorageError> {
        let value = self.get_record(Table::Audit, &encode_log_key(last_sequence))?;
        let entry: Option<LogEntry> = value.as_deref().map(decode_record).transpose()?;
        Ok(entry.iter().map(SearchRow::from).collect())
    }
}

/// What a replica has of an applied decision.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoredDecision {
    /// Its result.
    Record(DecisionRecord),
    /// Only its sequence.
    Pruned(u64),
}

impl StoredDecision {
    /// Omits the result up to `pruned_sequence`, so that all replicas give the same answer.
    #[must_use]
    pub fn omit_pruned_result(self, pruned_sequence: u64) -> Self {
        match self {
            Self::Record(record) if record.sequence <= pruned_sequence => {
                Self::Pruned(record.sequence)
            }
            stored => stored,
        }
    }
}

/// Finds the decision with `digest`. Only `None` means that it was never applied (R5).
pub fn find_stored_decision(
    source: &dyn RecordSource,
    digest: &DecisionDigest,
) -> Result<Option<StoredDecision>, StorageError> {
    let Some(value) = source.get_record(Table::Decisions, &digest.0)? else {
        return Ok(None);
    };
    Ok(Some(match value[..].try_into() {
        Ok(key) => StoredDecision::Pruned(u64::from_be_bytes(key)),
        Err(_) => StoredDecision::Record(decode_record(&value)?),
    }))
}

/// Finds the result of the decision with `digest`, which a pruned one may lack.
pub fn find_decision_record(
    source: &dyn RecordSource,
    digest: &DecisionDigest,
) -> Result<Option<DecisionRecord>, StorageError> {
    Ok(match find_stored_decision(source, digest)? {
        Some(StoredDecision::Record(record)) => Some(record),
        Some(StoredDecision::Pruned(_)) | None => None,
    })
}

/// Finds the audit log entry with `sequence`.
pub fn find_log_entry(
    source: &dyn RecordSource,
    sequence: u64,
) -> Result<Option<LogEntry>, StorageError> {
    let value = source.get_record(Table::Audit, &encode_log_key(sequence))?;
    value.as_deref().map(decode_record).transpose()
}

/// Returns the [`Table::Audit`] key of `sequence`. Keys sort in sequence order.
pub fn encode_log_key(sequence: u64) -> [u8; 8] {
    sequence.to_be_bytes()
}

/// Records in memory, for tests and simulations.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryRecords(BTreeMap<Table, BTreeMap<Vec<u8>, Vec<u8>>>);

impl MemoryRecords {
    /// Applies the changes of one block.
    pub fn apply_changes(&mut self, changes: impl IntoIterator<Item = RecordChange>) {
        for RecordChange { table, key, value } in changes {
            self.0.entry(table).or_default().insert(key, value);
        }
    }

    /// Iterates over the records of `table` in key order.
    pub fn scan_table(&self, table: Table) -> impl Iterator<Item = (&Vec<u8>, &Vec<u8>)> {
        self.0.get(&table).into_iter().flatten()
    }
}

impl RecordSource for MemoryRecords {
    fn get_record(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
        Ok(self
            .0
            .get(&table)
            .and_then(|records| records.get(key))
            .cloned())
    }
}

/// A value of [`Table::State`]. Its key is derived from it.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum StateRecord {
    Genesis(Genesis),
    Head(Height, LogHead),
    Configuration(Configuration),
    SiteDefinition(SiteDefinition),
    SiteHeader(SiteHeader),
    Robot(RobotId, RobotRecord),
    /// A key that no robot holds any longer, and that cannot be used again (R5).
    RetiredRobotKey(Digest),
    /// Absent while the version is that of the genesis state.
    RulesVersion(RulesVersion),
    /// Empty once the robot is no longer revoked.
    Revocations(RobotId, Revocations),
    LimitUsage(LimitUsage),
    /// A gateway key by its fingerprint, or `None` once it is withdrawn.
    GatewayKey(Digest, Option<GatewayKeyRecord>),
    GatewayKeysRequired,
    /// A join token with its index in its site.
    JoinToken(u16, JoinTokenRecord),
    GatewayDirectory(GatewayDirectory),
    /// Has the key of `GatewayKeysRequired`, so that a lost record differs from open feeds.
    GatewayKeysOptional,
    OperatorAdditionCount(u64),
    SiteStatus(SiteId, SiteStatus),
    /// The fingerprint of a key that a replica no longer has. Needs rules version 4.
    RetiredReplicaKey(Digest),
    /// The map that the site's header names, or an empty one. Needs rules version 5.
    SiteMap(SiteId, qlease_core::site_map::SiteMap),
    /// Replaces `Head` once the log has a time. Needs rules version 5.
    TimedHead(Height, LogHead, WallTime),
    /// Absent while the facts are those of [`crate::RobotFacts::from_record`]. Needs rules version 5.
    RobotFacts(RobotId, crate::RobotFacts),
    /// A guard by its author and its decision, or `None` once it is deleted. Needs rules version 5.
    RemovalGuard(Digest, DecisionDigest, Option<crate::RemovalGuard>),
    /// A restore in the cluster's lineage.
    Restore(crate::RestoreRecord),
    /// Names the base state, if the log starts at one.
    LogStart(crate::LogStart),
    /// A page of that state, by index.
    BasePage(u32, crate::StatePage),
    /// The cells to which robots may move. Needs rules version 5.
    PeerCells(Vec<crate::PeerCell>),
    /// An itinerary by its hash, or `None` once it is deleted. Needs rules version 5.
    Itinerary(Digest, Option<crate::itineraries::ItineraryRecord>),
    /// A document of an itinerary by its hash, or `None` once it is deleted. Needs rules version 5.
    MoveDocument(Digest, Option<Vec<u8>>),
    /// The last pruned decision and the sequence of its pruning, or `None` and 0 after a restore. Needs rules version 5.
    PrunedLog(Option<crate::ArchiveEnd>, u64),
    /// A robot at the last pruning before its latest change. Needs rules version 5.
    RobotBase(RobotId, Box<crate::RobotDetails>),
    /// What counts against the hourly limit of the key with this fingerprint. Needs rules version 5.
    HourlyUsage(Digest, crate::operator_limits::HourlyUsage),
    /// Needs rules version 5.
    RetiredZones(SiteId, qlease_core::ZoneSet),
    /// Absent before the first reconciliation. Needs rules version 5.
    ReconciledRestoreCount(u64),
    /// Needs rules version 5.
    FormerZoneNames(SiteId, Vec<(String, qlease_core::ZoneId)>),
}

/// Starts the keys of the records that hold or name a base state.
pub(crate) const BASE_KEY_PREFIX: &[u8] = b"base/";

impl StateRecord {
    pub(crate) fn encode_key(&self) -> Vec<u8> {
        let join = |prefix: &[u8], suffix: &[u8]| [prefix, suffix].concat();
        match self {
            Self::Genesis(_) => b"genesis".to_vec(),
            Self::Restore(record) => join(b"origin/", &encode_log_key(record.source_head.sequence)),
            Self::LogStart(_) => join(BASE_KEY_PREFIX, b"start"),
            Self::BasePage(index, _) => join(BASE_KEY_PREFIX, &index.to_be_bytes()),
            Self::Head(..) | Self::TimedHead(..) => b"head".to_vec(),
            Self::Configuration(_) => b"configuration".to_vec(),
            Self::SiteDefinition(site) => {
                join(b"s/", &SiteId::from_name(&site.name).0.to_be_bytes())
            }
            Self::SiteHeader(header) => join(b"h/", &header.site.0.to_be_bytes()),
            Self::SiteMap(site_id, _) => join(b"m/", &site_id.0.to_be_bytes()),
            Self::RetiredZones(site_id, _) => join(b"z/", &site_id.0.to_be_bytes()),
            Self::FormerZoneNames(site_id, _) => join(b"zn/", &site_id.0.to_be_bytes()),
            Self::SiteStatus(site_id, _) => join(b"t/", &site_id.0.to_be_bytes()),
            Self::Robot(robot_id, _) => join(b"r/", robot_id.as_str().as_bytes()),
            Self::RetiredRobotKey(key_hash) => join(b"k/", &key_hash.0),
            Self::HourlyUsage(fingerprint, _) => join(b"lh/", &fingerprint.0),
            Self::RetiredReplicaKey(fingerprint) => join(b"x/", &fingerprint.0),
            Self::OperatorAdditionCount(_) => b"operator-additions".to_vec(),
            Self::ReconciledRestoreCount(_) => b"reconciled".to_vec(),
            Self::PrunedLog(..) => b"pruned".to_vec(),
            Self::RobotBase(robot_id, _) => {
                [BASE_KEY_PREFIX, b"r/", robot_id.as_str().as_bytes()].concat()
            }
            Self::RulesVersion(_) => b"rules".to_vec(),
            Self::Revocations(robot_id, _) => join(b"v/", robot_id.as_str().as_bytes()),
            Self::RobotFacts(robot_id, _) => join(b"f/", robot_id.as_str().as_bytes()),
            Self::RemovalGuard(author, digest, _) => join(&join(b"c/", &author.0), &digest.0),
            Self::GatewayKey(fingerprint, _) => join(b"g/", &fingerprint.0),
            Self::JoinToken(index, record) => {
                let site_prefix = join(b"j/", &record.token.site_id.0.to_be_bytes());
                join(&site_prefix, &index.to_be_bytes())
            }
            Self::PeerCells(_) => b"peer-cells".to_vec(),
            Self::Itinerary(hash, _) => join(b"i/", &hash.0),
            Self::MoveDocument(hash, _) => join(b"d/", &hash.0),
            Self::GatewayDirectory(_) => b"gateway-directory".to_vec(),
            Self::GatewayKeysRequired | Self::GatewayKeysOptional => {
                b"gateway-keys-required".to_vec()
            }
            Self::LimitUsage(usage) => match usage.scope {
                LimitScope::Site(site_id) => join(b"ls/", &site_id.0.to_be_bytes()),
                LimitScope::Operator(fingerprint) => join(b"lo/", &fingerprint.0),
            },
        }
    }
}

impl From<StateRecord> for RecordChange {
    fn from(record: StateRecord) -> Self {
        Self {
            table: Table::State,
            key: record.encode_key(),
            value: codec::encode(&record),
        }
    }
}

/// Values come from the replica's own store, so no size limit applies.
pub(crate) fn decode_record<T: BorshDeserialize>(value: &[u8]) -> Result<T, StorageError> {
    Ok(codec::decode(value, usize::MAX)?)
}

pub(crate) fn compute_encoded_size(value: &impl BorshSerialize) -> usize {
    borsh::object_length(value).expect("the size of a value in memory fits usize")
}
