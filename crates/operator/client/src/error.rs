//! Why a client operation did not succeed.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use qlease_config::{CellName, ConfigError};
use qlease_core::{ReplicaId, RobotId};
use qlease_net::NetError;
use qlease_registry::{DecisionDigest, LabelError, Rejection, RulesVersion, ValidationError};

use crate::{AmbiguousList, RevocationSummary};

/// Why a client operation did not succeed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum ClientError {
    /// The decision may have been applied, or may be applied later (R3).
    #[error("outcome of decision {digest} is unknown: {details}")]
    OutcomeUnknown {
        digest: DecisionDigest,
        details: TimeoutDetails,
    },
    /// As `OutcomeUnknown`, but because the replicas refuse the key until it is extended.
    #[error(
        "outcome of decision {digest} is unknown, because it may have been sent earlier: {rejection}"
    )]
    OutcomeUnreadable {
        digest: DecisionDigest,
        rejection: Rejection,
    },
    /// This call wrote the decision to no connection.
    #[error("decision {digest} was not sent to any replica: {details}")]
    NotSent {
        digest: DecisionDigest,
        details: TimeoutDetails,
    },
    #[error("not sent, because an earlier decision of the operation timed out")]
    NotSubmitted,
    #[error("read failed: {0}")]
    NoQuorum(TimeoutDetails),
    #[error("rejected by a quorum of replicas: {0}")]
    Rejected(Rejection),
    #[error(transparent)]
    InvalidDecision(#[from] ValidationError),
    #[error(transparent)]
    Input(#[from] InputError),
    #[error("no replica supplied valid audit log entries from sequence {0}")]
    LogUnavailable(u64),
    #[error(
        "decision {digest} was committed at log sequence {sequence} and never applies again, but it is pruned; `qlease audit list --archive FILE... --from {sequence}` shows its outcome"
    )]
    DecisionPruned {
        digest: DecisionDigest,
        sequence: u64,
    },
    #[error(
        "the cluster's audit log starts after decision {0}; only archives hold the earlier ones"
    )]
    LogPruned(u64),
    #[error("replicas agree on a result that does not belong to the query")]
    UnexpectedResult,
    #[error(
        "the cluster's upgrade is not complete, so only reads and removals of trust are possible \
         until rules version {} is active; `qlease rules status` shows the progress",
        RulesVersion::LATEST
    )]
    UpgradeIncomplete,
    #[error("trust bundle has {replica_count} replicas, but there are {address_count} addresses")]
    AddressCount {
        replica_count: usize,
        address_count: usize,
    },
    /// The failures of named cells, of which there is at least one.
    #[error("{}", join_items(.0, "\n"))]
    Cells(Vec<CellFailure>),
    #[error("{0}")]
    UnusableCell(String),
    #[error(
        "nothing was enrolled, because another cell may have the ID or the key; name the robots' cell with --cell to enrol them regardless\n{0}"
    )]
    UncheckedEnrolment(Box<Self>),
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Net(#[from] NetError),
}

/// Why one cell gave no result.
#[derive(Debug)]
pub struct CellFailure {
    /// The cell.
    pub cell: Option<CellName>,
    /// The cause.
    pub error: ClientError,
}

impl ClientError {
    /// Joins `failures`, of which there is at least one. Invalid input is not the fault of a cell.
    pub fn from_failures(mut failures: Vec<CellFailure>) -> Self {
        let index = (failures.iter())
            .position(|failure| failure.cell.is_none() || matches!(failure.error, Self::Input(_)));
        match index {
            Some(index) => failures.swap_remove(index).error,
            None => Self::Cells(failures),
        }
    }

    /// Fails with `failures`, unless there is none.
    pub fn check_failures(failures: Vec<CellFailure>) -> Result<(), Self> {
        match failures.is_empty() {
            true => Ok(()),
            false => Err(Self::from_failures(failures)),
        }
    }

    /// Returns the error without the names of cells. Of several, it prefers one that may be temporary.
    pub fn get_cause(&self) -> &Self {
        match self {
            Self::Cells(failures) => (failures.iter().map(|failure| failure.error.get_cause()))
                .max_by_key(|cause| {
                    (
                        matches!(cause, Self::OutcomeUnknown { .. }),
                        cause.lacks_quorum(),
                    )
                })
                .unwrap_or(self),
            Self::UncheckedEnrolment(error) => error.get_cause(),
            error => error,
        }
    }

    /// Returns whether a read timed out.
    pub fn lacks_quorum(&self) -> bool {
        matches!(self.get_cause(), Self::NoQuorum(_))
    }

    /// Converts the error of an attempt that sent nothing, if an earlier one may have sent the decision
    /// with `digest`.
    #[must_use]
    pub fn assume_earlier_send(self, digest: DecisionDigest) -> Self {
        match self {
            Self::Rejected(rejection @ Rejection::OperatorEnded(_)) => {
                Self::OutcomeUnreadable { digest, rejection }
            }
            Self::NotSent { digest, details } => Self::OutcomeUnknown { digest, details },
            error => error,
        }
    }
}

/// Why a selector or an operation does not fit the cluster's state.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum InputError {
    #[error(
        "end time {0:?} is invalid, expected an RFC 3339 time with its offset, a UTC date such as 2027-03-31, a duration such as 90d, or never"
    )]
    InvalidEnd(String),
    #[error("end time {end} is not after the present time {now}")]
    PastEnd { end: String, now: String },
    #[error("{}", qlease_registry::EntryError::TooManyZoneEnds)]
    TooManyZoneEnds,
    #[error(
        "a robot has arrived since the backup, and the cell has several sites; name one with --site"
    )]
    UnknownArrivalSite,
    #[error(
        "robots of this cell have changed in other cells during each reading; repeat the command"
    )]
    ConcurrentMoves,
    #[error(
        "a cell has registered cluster {0}, which is not in the configuration; use that of all cells, or if the cluster no longer exists, pass --skip-cluster {0}"
    )]
    UnconfiguredPeer(qlease_core::ClusterId),
    #[error("{}", crate::add_cell_prefix(.0.as_ref(), qlease_registry::EntryError::UnreconciledCell))]
    UnreconciledCell(Option<qlease_config::CellName>),
    #[error(
        "the site's cell has removed the key of operator {name:?}, which could change its robots in cell {cell}; run `qlease operator remove --cell {cell}` for it first"
    )]
    RemovedOperatorInTarget {
        name: String,
        cell: qlease_config::CellName,
    },
    #[error("site {0:?} does not exist")]
    UnknownSite(String),
    #[error("zone {zone:?} does not exist in site {site:?}")]
    UnknownZone { site: String, zone: String },
    #[error("cursor is {0:?}, expected the field `cursor` of an event")]
    InvalidCursor(String),
    #[error(
        "the cursor's part {0} belongs to no selected cell's cluster; after a recovery, remove it to read that cell's whole log"
    )]
    ForeignCursor(String),
    #[error("time {0} is in the future")]
    FutureTime(String),
    #[error("{0}")]
    UncoveredTime(String),
    #[error("the configuration has no cell {0}")]
    UnknownCell(CellName),
    #[error("this concerns one cell; choose it with --cell: {}", join_items(.0, ", "))]
    SeveralCells(Vec<CellName>),
    #[error("cells {0} and {1} have the same cluster ID, expected one trust bundle for each")]
    RepeatedCluster(CellName, CellName),
    #[error("{id} names a robot in each of the cells {}; choose one with --cell", join_items(.cells, ", "))]
    DuplicateId { id: RobotId, cells: Vec<CellName> },
    #[error("selecting by zone needs a site")]
    ZoneWithoutSite,
    #[error("robot {0} is not enrolled")]
    NotEnrolled(RobotId),
    #[error("no robots are selected; give IDs or a condition such as a site or a status")]
    EmptySelector,
    #[error("the change names no zone or label")]
    EmptyChange,
    #[error("the list of IDs has no robot ID")]
    NoIds,
    #[error("{0}")]
    AmbiguousList(Box<AmbiguousList>),
    #[error("{0}")]
    InvalidId(String),
    #[error("robot is {0:?}, expected one robot ID")]
    NotOneId(String),
    #[error(
        "time {0:?} is ambiguous or invalid; expected a UTC date such as 2027-01-31, a time with its zone such as 2027-01-31T14:00Z or 2027-01-31T15:00+01:00, or an age such as 90m, 8h or 7d"
    )]
    InvalidTime(String),
    #[error("since is later than until")]
    EmptyPeriod,
    #[error("no robot matches the selection")]
    NoMatch,
    #[error(
        "the selection mixes several revocations; choose one with --revoked-by DIGEST, or lift all with --all-revocations{}",
        .0.iter().map(|revocation| format!("\n  {revocation}")).collect::<String>()
    )]
    MixedRevocations(Vec<RevocationSummary>),
    #[error(
        "retiring active robots in bulk is refused (active robot count: {active_count}); revoke them first, or retire one at a time by ID"
    )]
    BulkRetirement { active_count: usize },
    #[error(
        "labels {0:?} are ambiguous; separate labels with semicolons, or put a value that contains \"=\" in double quotes"
    )]
    AmbiguousLabels(String),
    #[error(
        "no selected robot has a label with the key {key:?}; their keys include {known_keys:?}"
    )]
    UnknownLabelKey {
        key: String,
        known_keys: Vec<String>,
    },
    #[error(transparent)]
    Label(#[from] LabelError),
}

/// The state of each replica when a request timed out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TimeoutDetails {
    /// How long the client waited.
    pub timeout: Duration,
    /// The replicas, grouped by their last response or connection error.
    pub replicas_by_state: BTreeMap<String, Vec<ReplicaId>>,
}

impl fmt::Display for TimeoutDetails {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "no quorum within {:?}", self.timeout)?;
        for (state, replica_ids) in &self.replicas_by_state {
            let replica_ids: Vec<_> = replica_ids.iter().map(ReplicaId::to_string).collect();
            write!(formatter, "; replica {}: {state}", replica_ids.join(", "))?;
        }
        Ok(())
    }
}

fn join_items(items: &[impl ToString], separator: &str) -> String {
    Vec::from_iter(items.iter().map(ToString::to_string)).join(separator)
}
