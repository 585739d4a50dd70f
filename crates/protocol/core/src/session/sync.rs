//! The sync: all that a robot has for its gateways and its peers, in one datagram.
//!
//! A robot sends a scheduled sync to its *primary* gateway in every period, and gets one
//! [`Delivery`](super::Delivery). The gateway forwards the sync's [`ProofSet`] to the other gateways,
//! so each has every robot's *inbox*: the newest proof from each sender, for as long as it can give
//! trust. A sync without a reply is repeated at the next gateway.
//!
//! A gateway that gets a sync, directly or forwarded:
//!
//! 1. Stores each proof in its recipient's inbox.
//! 2. *Pushes* a proof, in a delivery that no sync asked for, in three cases. Its recipient awaits it
//!    (4). Or it is a retransmission that came directly. Or it is a request, this gateway is the
//!    recipient's primary, and the recipient has sent the requester no proof in the last period.
//!    Pushes keep the recipient's `spacing_ms` on average, and also have the first proofs of its contacts.
//!
//! Only the gateway that gets it directly also:
//!
//! 3. Replies according to its [`SyncKind`], after any fragments that its [`LeaseRequest`] selects.
//! 4. Treats a request or retransmission as a wait for the peer's proof. It delivers the one in the
//!    inbox at once, unless a first request finds it already delivered. The sender then *awaits* the
//!    peer's next proof for 1 s, unless a first request finds one from the last period.
//! 5. Handles its [`SyncItem`]s and `needs_grant` flags, and pushes the results. The sender of a step
//!    of a key exchange awaits the peer's next proof.
//! 6. Answers a proof from or for a removed robot with a notice (R12).
//!
//! # Safety
//!
//! The robot verifies every lease, grant and proof, so whatever a gateway does with a sync can only
//! delay trust. A gateway applies a forwarded set only if it has the tag of the sender's own session,
//! so one gateway cannot fill another's inboxes.

use alloc::boxed::Box;
use alloc::vec::Vec;
use core::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use super::admission::RadioReport;
use super::compact::{
    read_index, read_indexes, read_list, read_version, write_index, write_indexes, write_list,
    write_version,
};
use super::proof::{ProofItem, ProofStamp};
use crate::pose::StampedPose;
use crate::radio::{AttestationTag, Cookie, FragmentSize, LeaseQuery, Query, Request, Selection};
use crate::rate_limit::TokenBucket;
use crate::status::Report;
use crate::{Epoch, GrantIndex, MonotonicTime, RobotId, SiteId, SiteVersion, WallTime};

/// The longest time between a robot's scheduled syncs.
pub const SYNC_PERIOD_MAX: Duration = Duration::from_secs(1);

/// The period of a robot that sends its pose, unless the site's policy sets another.
pub const POSE_PERIOD_DEFAULT: Duration = Duration::from_millis(334);
/// The longest time for which a gateway holds the reply to a scheduled sync that has a pose.
pub const REPLY_HOLD_MAX: Duration = Duration::from_millis(40);

/// Computes the longest sync period up to `period_max` that divides `renewal_interval`.
pub fn divide_renewal_interval(renewal_interval: Duration, period_max: Duration) -> Duration {
    let sync_count = renewal_interval
        .as_micros()
        .div_ceil(period_max.as_micros().max(1));
    renewal_interval / sync_count.max(1) as u32
}

/// What a robot sends to one gateway.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sync {
    /// Selects the reply.
    pub kind: SyncKind,
    /// The send time, for [`Delivery::echo`](super::Delivery::echo).
    pub timestamp: RelayTimestamp,
    /// The shortest average interval between pushes of key proofs.
    pub spacing_ms: u16,
    /// The input of admission.
    pub radio: RadioReport,
    /// The robot's certified version, under which the gateway proves grants, or 0 without one.
    #[borsh(serialize_with = "write_version", deserialize_with = "read_version")]
    pub site_version: SiteVersion,
    /// Acknowledges this gateway's notices up to this version.
    #[borsh(serialize_with = "write_version", deserialize_with = "read_version")]
    pub notice_version: SiteVersion,
    /// The version of the robot's verified grant table, or 0 without one. The robot needs no grant that
    /// has not changed since.
    #[borsh(serialize_with = "write_version", deserialize_with = "read_version")]
    pub table_version: SiteVersion,
    /// The reply has its summary or its refusal.
    pub lease: Option<LeaseRequest>,
    /// The robot's status, if a report is due.
    pub report: Option<Report>,
    /// What only this gateway handles.
    #[borsh(serialize_with = "write_list", deserialize_with = "read_list")]
    pub items: Vec<SyncItem>,
    /// What every gateway handles. It is the last field, so that its bytes can be forwarded.
    pub proofs: Option<TaggedProofSet>,
}

/// Which reply a [`Sync`] gets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SyncKind {
    /// None, apart from pushes.
    #[default]
    Extra,
    /// One at once, with nothing from the inbox that is not due anyway.
    Poll,
    /// One with every proof that this gateway has not delivered, and with a
    /// [`Schedule`](super::Schedule). The gateway may hold it for the poses of the robot's peers.
    Scheduled,
    /// Repeats a scheduled sync. Its reply leaves at once, and also has the proofs of the previous one.
    Retry {
        /// The time since the first retry. It is 0 after the loss of one frame.
        delay_ms: u16,
    },
}

/// A [`Request`] for a lease update, without the fields that the session and the sync supply.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LeaseRequest {
    /// See [`Request::request_id`].
    pub request_id: u32,
    /// See [`Request::epoch`].
    pub epoch: Epoch,
    /// See [`LeaseQuery::expiry`].
    pub expiry: WallTime,
    /// See [`LeaseQuery::attestations`].
    #[borsh(serialize_with = "write_list", deserialize_with = "read_list")]
    pub attestations: Vec<AttestationTag>,
    /// See [`Request::selection`].
    pub selection: Selection,
    /// See [`Request::fragment_size`].
    pub fragment_size: FragmentSize,
    /// The grants of the robot's contacts. Those that the update removes and replaces are appended
    /// to it; see [`decode_lease_object`](crate::radio::decode_lease_object).
    #[borsh(serialize_with = "write_indexes", deserialize_with = "read_indexes")]
    pub contact_grants: Vec<GrantIndex>,
}

impl LeaseRequest {
    /// Returns the complete request of `robot`, whose sync has `site_version`.
    pub fn to_request(&self, site: SiteId, robot: RobotId, site_version: SiteVersion) -> Request {
        Request {
            request_id: self.request_id,
            cookie: Cookie::default(),
            site,
            epoch: self.epoch,
            query: Query::Lease(LeaseQuery {
                robot,
                site_version: Some(site_version).filter(|version| version.0 > 0),
                expiry: self.expiry,
                attestations: self.attestations.clone(),
            }),
            selection: self.selection,
            fragment_size: self.fragment_size,
        }
    }
}

/// A part of a [`Sync`] that is not forwarded.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "each variant describes its fields")]
pub enum SyncItem {
    /// A step of a key exchange for `peer`, whose grant the sender gets if it `needs_grant`.
    Exchange {
        peer: RobotId,
        needs_grant: bool,
        message: ExchangeMessage<()>,
    },
    /// Asks for the grant with an index that a delivery has named, and for that robot's proof in the
    /// inbox, which is then named by ID.
    LookUp(#[borsh(serialize_with = "write_index", deserialize_with = "read_index")] GrantIndex),
    /// The position of a detection that limits the sender's speed because it matches no robot. It is
    /// only shown to operators.
    Unmatched(crate::floor_plan::PositionMm),
    /// Asks for as much of the grant table as fits the rest of the reply's datagram.
    Table(super::TableRequest),
    /// How long the sender has been limited. It accompanies a report, and is only shown to operators.
    LimitedTime(crate::status::LimitedTimeBatch),
}

/// A step of a key exchange between two robots. `Key` is the sender's ML-KEM-512 public key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ExchangeMessage<Key = Box<[u8; 800]>> {
    /// Starts an exchange. The gateway gives each robot the other's public key, which it has from the
    /// hello, and both reply with a ciphertext.
    PublicKey(Key),
    /// Asks for a ciphertext that has not arrived.
    Request,
    /// An encapsulation to the receiver's public key.
    Ciphertext(Box<[u8; 768]>),
}

impl ExchangeMessage<()> {
    /// Returns the message as its receiver gets it.
    pub fn insert_key(self, public_key: &[u8; 800]) -> ExchangeMessage {
        match self {
            Self::PublicKey(()) => ExchangeMessage::PublicKey(Box::new(*public_key)),
            Self::Request => ExchangeMessage::Request,
            Self::Ciphertext(ciphertext) => ExchangeMessage::Ciphertext(ciphertext),
        }
    }
}

/// See [`SessionKey::compute_forwarding_tag`](super::SessionKey::compute_forwarding_tag).
pub type ForwardingTag = [u8; 8];

/// A [`ProofSet`] with which every gateway can authenticate it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TaggedProofSet {
    /// One for each of the sender's other sessions, in any order.
    #[borsh(serialize_with = "write_list", deserialize_with = "read_list")]
    pub tags: Vec<ForwardingTag>,
    /// The content.
    pub set: ProofSet,
}

/// A robot's key proofs for its peers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProofSet {
    /// The index of the sender's grant, by which other gateways find its session.
    #[borsh(serialize_with = "write_index", deserialize_with = "read_index")]
    pub sender: GrantIndex,
    /// Orders the sender's sets in wrapping arithmetic, so that a forwarded replay is ignored. It
    /// follows true time in milliseconds, and so keeps rising after a restart.
    pub sequence: u32,
    /// Whether the gateway to which the robot sent the sync is its primary.
    pub is_primary: bool,
    /// Whether its sync has a proof for every contact, so that an omitted one has ended.
    pub is_complete: bool,
    /// The fields that every proof covers.
    pub stamp: ProofStamp,
    /// The sender's position, which every proof covers too.
    pub pose: Option<StampedPose>,
    /// At most one for each peer.
    #[borsh(serialize_with = "write_list", deserialize_with = "read_list")]
    pub proofs: Vec<ProofItem>,
}

/// A wrapping time on the robot's clock, in units of 100 microseconds. Its range far exceeds any delay,
/// because a late sync must never look like an early one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RelayTimestamp(u32);

impl RelayTimestamp {
    const UNIT_US: u64 = 100;
    /// The longest delay that counts as a sample of the radio.
    pub const AGE_MAX: Duration = Duration::from_millis(3200);

    /// Creates the timestamp of `now`.
    pub fn new(now: MonotonicTime) -> Self {
        Self((now.as_micros() / Self::UNIT_US) as u32)
    }

    /// Returns the timestamp that is `duration` later.
    pub fn add_duration(self, duration: Duration) -> Self {
        Self(
            self.0
                .wrapping_add((duration.as_micros() as u64 / Self::UNIT_US) as u32),
        )
    }

    /// Returns the timestamp that is `duration` earlier.
    pub fn subtract_duration(self, duration: Duration) -> Self {
        Self(
            self.0
                .wrapping_sub(Self::default().add_duration(duration).0),
        )
    }

    /// Computes the time from `earlier`, modulo 119 hours.
    pub fn compute_duration_since(self, earlier: Self) -> Duration {
        Duration::from_micros(u64::from(self.0.wrapping_sub(earlier.0)) * Self::UNIT_US)
    }

    /// Computes the age at `now`, or `None` for a timestamp in the future or one that no queue explains.
    pub fn compute_age(self, now: MonotonicTime) -> Option<Duration> {
        self.compute_age_at(Self::new(now))
            .filter(|age| *age <= Self::AGE_MAX)
    }

    /// Computes the time until `later`, or `None` if that is earlier.
    pub fn compute_age_at(self, later: Self) -> Option<Duration> {
        let unit_count = later.0.wrapping_sub(self.0).cast_signed();
        Some(Duration::from_micros(
            u64::try_from(unit_count).ok()? * Self::UNIT_US,
        ))
    }
}

/// Keeps a robot's extra syncs, or the pushes to it, one spacing apart on average.
#[derive(Clone, Copy, Debug, Default)]
pub struct FramePacer(TokenBucket);

impl FramePacer {
    /// The frames that may follow another at once. A new contact then rarely waits for an unrelated one.
    const BURST_COUNT: u32 = 2;

    /// Records a frame, and returns the earliest time of the next. That is at most `spacing` later.
    pub fn record_frame(&mut self, now: MonotonicTime, spacing: Duration) -> MonotonicTime {
        let capacity = spacing * Self::BURST_COUNT;
        if self.0.get_ready_time(capacity) > now {
            self.0 = TokenBucket::default();
            self.0.charge_cost(now, capacity);
        }
        self.0.charge_cost(now, spacing);
        self.0.get_ready_time(capacity)
    }
}
