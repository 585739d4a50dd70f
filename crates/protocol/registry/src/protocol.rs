//! Messages between an operator client and a replica. Each is one frame.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::codec::read_bounded_vec;
use qlease_core::directory::GatewayDirectory;
use qlease_core::itinerary::{DEPARTURE_COUNT_MAX, Departures};
use qlease_core::zone_names::ZoneTable;
use qlease_core::{
    Digest, Epoch, EpochChange, Height, ReplicaId, RobotId, Signature, SiteId, WallTime,
};
use serde::Serialize;

use crate::{
    DecisionDigest, DecisionRecord, Query, QueryAnswer, Receipt, ReceiptBatch, Rejection,
    SignedDecision,
};

/// The keys that may read a gateway's reports.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReaderList {
    /// The end of the replica's log.
    pub sequence: u64,
    /// The fingerprints, each with the milliseconds until the key's end if it has one.
    pub keys: BTreeMap<Digest, Option<u64>>,
}

/// A message from a client. Requests are idempotent, and a client may repeat one with the same ID.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClientRequest {
    /// Chosen by the client, and copied into each response.
    pub id: u64,
    /// The request.
    pub request: Request,
}

impl ClientRequest {
    /// A request with this ID or a higher one accepts its receipt in a [`Response::ReceiptBatch`].
    /// Unlike a new request type, this is valid for replicas of every version.
    pub const BATCHED_ID_MIN: u64 = 1 << 63;
}

/// What a client asks for. A replica may answer any request with `Rejected` or `Unavailable`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Orders a decision. The responses are `Committed`, then `Receipt`.
    Submit(SignedDecision),
    /// The response is `UnknownDecision`, or those of `Submit`.
    GetReceipt(DecisionDigest),
    /// The response is `Answer`.
    Query(Query),
    /// The response is `Status`.
    GetStatus,
    /// The response is `EpochChanges` (R11).
    GetEpochChanges {
        /// The newest epoch that the client knows.
        after: Epoch,
    },
    /// The response is `OperatorKeys`. A gateway asks with its own key who may read robots' reports.
    GetOperatorKeys,
    /// The response is `Subscriptions`. Needs rules version 2.
    GetSubscriptions,
    /// The response is `SignedDirectory`. A gateway asks with its own key.
    SignDirectory {
        /// The version of which the client holds this replica's signature, or 0.
        known_version: u64,
    },
    /// The response is `ZoneTable`. A gateway asks with its own key. A replica of the previous release
    /// closes the connection.
    GetZoneTable {
        /// The gateway's site.
        site: SiteId,
        /// The fewest zones of a table that is new to the gateway.
        zone_count_min: u16,
    },
    /// The response is `SiteGatewayKeys`. A gateway asks with its own key, after `SignDirectory`.
    GetSiteGatewayKeys,
    /// The response is `DiskUsage`. Needs rules version 3.
    GetDiskUsage,
    /// The response is `SiteMap`. A gateway asks with its own key. Needs rules version 5.
    GetSiteMap {
        /// The gateway's site.
        site: SiteId,
    },
    /// The response is `StatePage`. Needs rules version 5.
    GetStatePage {
        /// The last decision that the state reflects.
        sequence: u64,
        /// The page, from 0.
        index: u32,
    },
    /// The response is `EpochChanges`, with at most the one that closes this epoch. A gateway asks.
    GetEpochChange(Epoch),
    /// The response is `DepartureSignature`, or `Unavailable` unless the state has these departures.
    SignDepartures(Departures),
    /// The response is `ItineraryHashes`. A gateway asks with its own key, for robots of its site.
    GetItineraryHashes(
        #[borsh(deserialize_with = "read_bounded_vec::<_, _, DEPARTURE_COUNT_MAX>")] Vec<RobotId>,
    ),
    /// The response is `MoveDocument`. A gateway asks with its own key.
    GetMoveDocument(Digest),
    /// The response is `Refusals`. Needs rules version 5.
    GetRefusals {
        /// The first second since 1970.
        first_second: u64,
    },
    /// The response is `BackupReported`. It says that the caller has stored a current backup.
    ReportBackup,
}

/// A message from a replica.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClientResponse {
    /// The ID of the request.
    pub id: u64,
    /// The response.
    pub response: Response,
}

impl ClientResponse {
    /// Returns a `Receipt` response for each request of a `ReceiptBatch`, or else this response.
    pub fn split_batch(self) -> Vec<Self> {
        let Response::ReceiptBatch(batch) = self.response else {
            return vec![self];
        };
        let receipts = batch.into_receipts();
        Vec::from_iter(receipts.map(|(id, receipt)| Self {
            id,
            response: Response::Receipt(receipt),
        }))
    }
}

/// What one replica says. A faulty replica can say anything.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Response {
    /// The decision is durable on this replica. This is progress information, not a receipt.
    Committed(DecisionRecord),
    /// The replica's receipt (R2).
    Receipt(Receipt),
    /// The request is invalid or unauthorized in the replica's current state.
    Rejected(Rejection),
    /// The replica has not applied the decision.
    UnknownDecision,
    /// The result of a query.
    Answer(QueryAnswer),
    /// The replica's view of itself and its peers.
    Status(ReplicaStatus),
    /// Consecutive epoch changes after the requested epoch. The client asks again if there is any.
    EpochChanges(Vec<EpochChange>),
    /// The replica cannot serve the request now, for the given cause. The client retries.
    Unavailable(String),
    /// The operators' keys.
    OperatorKeys(ReaderList),
    /// The site and key fingerprint of each feed subscription, whether it is served or refused.
    Subscriptions(BTreeSet<(SiteId, Digest)>),
    /// The gateway directory with the replica's signature, if it is newer than the known version.
    SignedDirectory(Option<(GatewayDirectory, Signature)>),
    /// The site's zones with this replica's signature, unless they are too few or not the caller's.
    ZoneTable(Option<ZoneTable>),
    /// The gateway keys of the caller's site. Empty if its key is not registered.
    SiteGatewayKeys(ReaderList),
    /// The file system of the replica's data directory, once the replica has measured it.
    DiskUsage(Option<DiskUsage>),
    /// The receipts of several requests. See [`ClientRequest::BATCHED_ID_MIN`].
    ReceiptBatch(ReceiptBatch),
    /// The site's current map, unless the site is not the caller's.
    SiteMap(Option<qlease_core::site_map::SiteMap>),
    /// A page of the state. The last one has the replica's signature of a [`StateStatement`](crate::StateStatement).
    StatePage(crate::StatePage, Option<Signature>),
    /// The replica's signature of a [`DepartureStatement`](qlease_core::itinerary::DepartureStatement).
    DepartureSignature(Signature),
    /// The hash of each robot's itinerary, if it has one and is in the caller's site.
    ItineraryHashes(
        #[borsh(deserialize_with = "read_bounded_vec::<_, _, DEPARTURE_COUNT_MAX>")]
        Vec<Option<Digest>>,
    ),
    /// An itinerary or one of its documents.
    MoveDocument(Option<Vec<u8>>),
    /// Replaces `Committed` and `Receipt` for a pruned decision. It has the sequence.
    Pruned(u64),
    /// The requests that this replica has refused.
    Refusals(crate::RefusalPage),
    /// The replica has counted a backup.
    BackupReported,
}

/// One replica's unverified measurement of its file system.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct DiskUsage {
    /// The used and the available bytes together.
    pub capacity_bytes: u64,
    /// The bytes that the replica can still write.
    pub available_bytes: u64,
    /// The mean growth of the used bytes, by any process, in the last week or since the replica's
    /// start. On the first day it is the growth so far.
    pub growth_bytes_per_day: u64,
}

impl DiskUsage {
    /// Returns the whole days until the file system is full, or `None` if it does not grow.
    pub fn estimate_remaining_days(&self) -> Option<u64> {
        self.available_bytes.checked_div(self.growth_bytes_per_day)
    }
}

/// One replica's unverified view of itself and its peers.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct ReplicaStatus {
    /// The newest epoch in the replica's log.
    pub epoch: Epoch,
    /// The last applied height.
    pub height: Height,
    /// The replica's wall clock when it answered, in microseconds.
    pub wall_time: WallTime,
    /// Whether the replica lacks blocks (R6) or audit log entries that its peers have. Without an
    /// `attestation_stop_reason`, it votes and attests meanwhile.
    pub is_recovering: bool,
    /// Why the replica attests no site (R6, R7, R11), or `None` while it attests.
    pub attestation_stop_reason: Option<String>,
    /// The sites that the replica does not attest because a revocation is overdue (R8).
    pub overdue_sites: Vec<SiteId>,
    /// The proposer of the current round.
    pub proposer: Option<ReplicaId>,
    /// The number of decisions that wait for a block.
    pub pending_decision_count: u32,
    /// The other replicas.
    pub peers: Vec<PeerStatus>,
    /// Misbehaviour that the replica has observed since it started.
    pub evidence: Vec<Evidence>,
}

impl ReplicaStatus {
    /// Starts the `attestation_stop_reason` of a replica that has lost its votes, and so cannot vote
    /// until a quorum of the others commits a block (R6).
    pub const LOST_DISK_PREFIX: &str = "the disk was empty or rolled back";
}

/// One replica's view of another.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct PeerStatus {
    /// The peer.
    pub replica_id: ReplicaId,
    /// Whether a connection is open.
    pub is_connected: bool,
    /// The height that the peer last reported.
    pub height: Option<Height>,
    /// The peer's clock minus the reporter's, in microseconds.
    pub clock_offset_us: Option<i64>,
    /// The round-trip time in microseconds.
    pub round_trip_us: Option<u64>,
}

/// One kind of protocol violation by one replica.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Evidence {
    /// The accused replica.
    pub replica_id: ReplicaId,
    /// A `snake_case` name of the violation.
    pub kind: String,
    /// The number of occurrences.
    pub count: u64,
    /// A description of the latest occurrence.
    pub detail: String,
}
