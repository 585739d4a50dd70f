//! Messages between a gateway and a replica.
//!
//! One connection serves one site and carries one [`codec`](crate::codec) message per frame, in
//! order. After [`FeedRequest::Subscribe`], the replica sends an attestation for every version of the
//! site, after its update if that is small, and fresh attestations or chain extensions in between. The
//! gateway trusts updates and deltas only once they hash to a header that a quorum attests.

pub mod datagram;
pub mod delta;
pub mod outline;

use alloc::vec::Vec;
use core::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use self::datagram::{ChainTag, DatagramRoute};
use self::delta::{DeltaRequest, SiteDelta};
use self::outline::{BundleOutline, KeyTag};
use crate::codec::read_bounded_vec;
use crate::merkle::LEAF_COUNT_MAX;
use crate::{
    Attestation, ChainExtension, Closing, Digest, Epoch, EpochChange, Grant, GrantIndex, PublicKey,
    SignedTime, SiteHeader, SiteId, SiteVersion,
};

/// The largest encoded [`FeedRequest`] in bytes.
pub const FEED_REQUEST_SIZE_MAX: usize = 96;

/// The largest encoded [`FeedMessage`] in bytes. Every [`SiteDelta`] fits.
pub const FEED_MESSAGE_SIZE_MAX: usize = 8 << 20;

/// The largest [`FeedMessage::Update`] that a replica sends, in bytes: about 65 grants or 450 deletions.
/// Seven copies for two gateways take 230 ms of 2 Mbit/s. A gateway requests larger ones as deltas.
pub const UPDATE_SIZE_MAX: usize = 4 << 10;

/// The most indexes in one [`FeedMessage::PendingRevocations`].
pub const PENDING_INDEX_COUNT_MAX: usize = 64;

/// The most changes in a [`SiteUpdate`]: one for each grant index.
const CHANGE_COUNT_MAX: usize = LEAF_COUNT_MAX as usize;

/// A replica that abandons a chain signs the same header again no sooner than this after that chain's
/// start. Gateways suspend a replica that does.
pub const CHAIN_RESTART_DELAY: Duration = Duration::from_millis(100);

/// The longest interval to which a throttled feed reduces its chain values.
pub const THROTTLED_INTERVAL_MS: u16 = 100;

/// A message from a gateway to a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FeedRequest {
    /// Starts the feed, and may be repeated. The replica answers the first with its epoch, and each with its
    /// current attestation and that attestation's latest extension.
    Subscribe {
        /// The gateway's site.
        site: SiteId,
    },
    /// Requests one [`FeedMessage::Delta`] or [`FeedMessage::NoDelta`] of the subscribed site.
    GetDelta(DeltaRequest),
    /// Requests one [`FeedMessage::Time`] (R7).
    GetTime {
        /// The Merkle root of a batch of robot nonces.
        nonce_root: Digest,
    },
    /// Replaces the connection's settings, and may precede the subscription.
    Configure(FeedSettings),
    /// Requests the [`FeedMessage::EpochChange`] that closes this epoch. A replica that lacks it is silent.
    GetEpochChange(Epoch),
    /// Requests one [`FeedMessage::Key`] of the replica's last outlines. A replica that lacks it is silent.
    GetKey(KeyTag),
    /// Requests the [`FeedMessage::SealedClosing`] of the last forecast. A replica that lacks it is silent.
    GetSealedClosing,
    /// Requests the replica's last [`FeedMessage::NextBundle`] with a closing. A replica that lacks it is silent.
    GetClosing,
}

/// How a replica sends one gateway's feed. The default is everything, on the connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeedSettings {
    /// Requests some messages as datagrams. Only for a replica that has issued a ticket.
    pub route: Option<DatagramRoute>,
    /// What the replica omits.
    pub filter: FeedFilter,
}

impl FeedSettings {
    /// Returns whether the replica defers its attestations.
    pub fn is_standby(&self) -> bool {
        self.route.is_some_and(|route| route.is_standby)
    }
}

/// The messages that a replica omits from one gateway's feed. The default omits none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeedFilter {
    /// Omits the updates, attestations and chain values of all earlier versions.
    pub version_min: SiteVersion,
    /// Omits all but one value of a chain in each [`THROTTLED_INTERVAL_MS`].
    pub is_throttled: bool,
    /// Omits updates over a quarter of [`UPDATE_SIZE_MAX`], so that the gateway downloads one copy.
    pub omits_large_updates: bool,
}

/// A message from a replica to a gateway.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FeedMessage {
    /// The next version of the site.
    Update(SiteUpdate),
    /// The answer to [`FeedRequest::GetDelta`].
    Delta(SiteDelta),
    /// An attestation in the replica's current epoch (R1).
    Attestation {
        /// The hash of the attested header.
        header_hash: Digest,
        /// The attestation.
        attestation: Attestation,
    },
    /// An extension of the last attestation on this connection.
    Extension(ChainExtension),
    /// The answer to [`FeedRequest::GetTime`].
    Time {
        /// The root from the request.
        nonce_root: Digest,
        /// The replica's signed clock reading.
        time: SignedTime,
    },
    /// The answer to [`FeedRequest::GetEpochChange`] (R11).
    EpochChange(EpochChange),
    /// The site does not exist yet. The subscription stays and starts when the site is created.
    UnknownSite,
    /// The connection's key may not read the site. The subscription stays and starts when it may.
    Refused(FeedRefusal),
    /// An extension of a replaced header's attestation, during its overlap (R1).
    OverlapExtension(ChainTag, ChainExtension),
    /// The epoch of the replica's later attestations.
    CurrentEpoch(Epoch),
    /// The answer to [`FeedRequest::GetDelta`] if the delta is too large, or the replica is behind.
    NoDelta {
        /// The size of the delta's frame in bytes, or 0 if there is none.
        required_size: u32,
    },
    /// The bundle of the next epoch (R11).
    NextBundle {
        /// The bundle that `closing` names, or else the one that a key rotation would now produce.
        outline: BundleOutline,
        /// The replica's own closing of the epoch before it.
        closing: Option<Closing>,
    },
    /// The answer to [`FeedRequest::GetKey`].
    Key(PublicKey),
    /// The replica's sealed closing for the next bundle with this hash.
    SealedClosing(Digest, crate::epoch_preview::SealedClosing),
    /// Grants whose unconditional revocations the replica has verified, and which wait for a block (R12).
    PendingRevocations {
        /// The site version to which `indexes` refer, or an earlier one.
        version: SiteVersion,
        /// The indexes of the grants.
        #[borsh(deserialize_with = "read_bounded_vec::<_, _, PENDING_INDEX_COUNT_MAX>")]
        indexes: Vec<GrantIndex>,
    },
    /// The replica's lists of report readers from before this log sequence may give a key too much access.
    ReadersChanged(u64),
}

/// Why a replica withholds a site's feed. It reveals nothing about the site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant")]
pub enum FeedRefusal {
    #[error(
        "gateway has no registered key; set key_file, and pass its gateway.pub to `qlease gateway-key add`"
    )]
    UnknownKey,
    #[error("gateway key is withdrawn; generate a new one with `qlease keygen gateway`")]
    WithdrawnKey,
    #[error("gateway key is registered for another site; check site and key_file")]
    WrongSite,
}

/// The difference between one version of a site and the version before it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SiteUpdate {
    /// The header of the new version.
    pub header: SiteHeader,
    /// The new content of each changed index, applied in order. `None` deletes the grant.
    #[borsh(deserialize_with = "read_bounded_vec::<_, _, CHANGE_COUNT_MAX>")]
    pub changes: Vec<(GrantIndex, Option<Grant>)>,
}
