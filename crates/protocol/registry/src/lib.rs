//! Operator decisions and the deterministic state machine that applies them.
//!
//! An operator signs a [`Decision`]. Consensus orders it, and each replica applies it to its
//! [`Registry`] through a [`BlockExecutor`]. The resulting [`BlockEffects`] hold the records to
//! persist, the new site headers to attest, and the [`DecisionRecord`]s that [`Receipt`]s sign.
//! [`ClientRequest`] and [`ClientResponse`] are the messages between a client and a replica.
//!
//! The crate reads no clock and opens no socket or file. `docs/protocol/decisions.md` describes
//! the rules; R2, R3, R5, R8 and R11 are stated in `docs/protocol/rules.md`.

mod alerts;
mod audit;
mod authorization;
mod backlog;
mod base_state;
mod block;
mod block_time;
mod command;
mod configuration;
mod decision;
mod gateway_directory;
mod gateway_keys;
mod genesis;
mod growth;
mod itineraries;
mod join_tokens;
mod key_registration;
mod labels;
pub mod limits;
mod loader;
mod operator;
mod operator_limits;
mod outcome;
mod peer_cells;
mod person;
mod protocol;
mod pruning;
mod query;
mod receipt;
mod records;
mod refusal;
mod registry;
mod removal_guard;
mod restore;
mod revocations;
mod robot;
mod robot_change;
mod robot_facts;
mod rules;
mod search;
mod site;
mod site_retirement;
mod site_settings;
mod transfer;
mod typography;
mod validation;

pub use alerts::{Alerts, END_ALERT_PERIOD, OperatorUsage, SiteEnds};
pub use audit::{AuditError, LogEntry, LogVerifier, compute_parent_digest};
pub use authorization::{Rejection, VerifiedDecision};
pub use backlog::{BACKLOG_SIZE_MAX, ROBOT_CHANGE_SIZE};
pub use base_state::{
    LogOrigin, LogStart, StatePage, StatePageBuilder, StateRecords, StateStatement,
};
pub use block::{BlockEffects, BlockExecutor};
pub use block_time::{BlockStamp, BlockTime};
pub use command::{Command, ConfigurationChange, RobotAction, RobotChange, SiteDefinition};
pub use configuration::{Configuration, RetiredKeyError, check_retired_replica_keys};
pub use decision::{Approval, Decision, DecisionDigest, SignedDecision, VerifiedSignatures};
pub use gateway_keys::{GatewayKey, GatewayKeyChange, GatewayKeyRecord, GatewayKeys};
pub use genesis::{Genesis, GenesisError};
pub use growth::{LimitScope, LimitUsage};
pub use itineraries::ItineraryUpload;
pub use join_tokens::{JoinToken, JoinTokenKey, JoinTokenRecord};
pub use key_registration::{KeyRegistration, RegistrationError};
pub use labels::{LabelError, Labels};
pub use limits::{
    DECISION_ENTRY_COUNT_MAX, DECISION_SIZE_MAX, REQUEST_SIZE_MAX, RESPONSE_SIZE_MAX,
};
pub use loader::RegistryLoader;
pub use operator::{Operator, Role};
pub use operator_limits::OperatorLimits;
pub use outcome::{DecisionRecord, EntryError, Outcome};
pub use peer_cells::PeerCell;
pub use person::{InvalidPersonError, Person, encode_reason, split_reason};
pub use protocol::{
    ClientRequest, ClientResponse, DiskUsage, Evidence, PeerStatus, ReaderList, ReplicaStatus,
    Request, Response,
};
pub use pruning::{ArchiveEnd, BaseRobotPage};
pub use query::{
    LogHead, Query, QueryAnswer, QueryResult, RobotEvent, RobotFilter, RobotPage, SiteRobot,
    SiteRobotQuery, SiteSummary,
};
pub use receipt::{
    Acknowledgement, Receipt, ReceiptBatch, ReceiptCollector, ReceiptError, ReceiptSignature,
};
pub use records::{
    MemoryRecords, RecordChange, RecordSource, StorageError, StoredDecision, Table, encode_log_key,
    find_decision_record, find_log_entry, find_stored_decision,
};
pub use refusal::{REFUSAL_COUNT_MAX, Refusal, RefusalPage, RefusalRecord, RefusedDecision};
pub use registry::Registry;
pub use removal_guard::RemovalGuard;
pub use restore::{Lineage, Reconciliation, Restore, RestoreOptions, RestoreRecord};
pub use revocations::{Revocation, Revocations};
pub use robot::{Enrolment, RobotRecord, RobotStatus, UnknownStatusError};
pub use robot_facts::{FormerSite, RobotDetails, RobotFacts, SiteRelation};
pub use rules::RulesVersion;
pub use search::{LogFilter, LogMatches, LogSearch, SearchRow};
pub use site::Site;
pub use site_settings::{SiteSettings, SiteSettingsChange};
pub use transfer::{Arrival, Transfer};
pub use typography::{fold_typography, is_invisible_character};
pub use validation::{ValidationError, validate_name};
