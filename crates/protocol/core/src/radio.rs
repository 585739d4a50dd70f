//! The datagrams between a robot and a gateway, described in `docs/protocol/radio.md`.
//!
//! A robot sends a [`Request`] for an *object*: a [`LeaseUpdate`], a
//! [`TimeCertificate`](crate::TimeCertificate) or an [`EpochChange`](crate::EpochChange), encoded
//! with [`codec::encode`]. The gateway answers with the selected [`Fragment`]s followed by one
//! [`Summary`], or with one [`Refusal`]. An object's bytes are a function of the [`Query`] and the
//! [`ObjectId`] alone, so a gateway retransmits fragments without keeping state for each robot.
//!
//! No reply is authenticated. A robot trusts only the signatures and chain values in them.

mod attestations;
mod document;
mod fragment;
mod multicast;
mod update;

use alloc::vec::Vec;
use core::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize, io};

pub use self::document::{DocumentQuery, Download, DownloadProgress};
pub use self::fragment::{
    FRAGMENT_COUNT_MAX, FRAGMENT_PAYLOAD_SIZE, Fragment, FragmentMask, FragmentSize,
    OBJECT_SIZE_MAX, ObjectId, ObjectSizeError, Selection, encode_fragments,
};
pub use self::multicast::MulticastAttestation;
pub use self::update::{
    AttestationTag, HEADER_COUNT_MAX, HeaderEntry, LeaseUpdate, Membership, OwnGrant, SiteChange,
    decode_lease_object, encode_contact_grants, encode_lease_update,
};
use crate::codec::{self, DecodeError};
use crate::session::AccessPointId;
use crate::session::compact::{read_list, read_number, write_list, write_number};
use crate::{
    ChainExtension, DatagramType, Epoch, ReplicaId, RobotId, SiteId, SiteVersion, TimeNonce,
    WallTime,
};

/// The largest UDP payload in bytes, except for large fragments. It fits the IPv6 minimum MTU.
pub const DATAGRAM_SIZE_MAX: usize = 1200;
/// The UDP payload of a [large fragment](FragmentSize::Large), which a robot's receive buffer must hold. It
/// fits an MTU of 1,500 bytes with IPv6.
pub const REPLY_SIZE_MAX: usize = 1452;
/// The largest [`Summary::last_fragment`]. With the chain values of 16 replicas it fits a delivery.
pub const INLINE_FRAGMENT_SIZE_MAX: usize = 760;
/// The longest [`CookieReply::start_delay_ms`].
pub const START_DELAY_MAX: Duration = Duration::from_millis(1500);
/// The IP traffic class of all datagrams: DSCP CS5, for signalling. RFC 8325 maps it to the video
/// access category of Wi-Fi, so that a renewal does not queue behind a map download.
pub const IP_TRAFFIC_CLASS: u32 = 40 << 2;

/// A datagram from a robot to a gateway.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum RobotMessage {
    /// Asks for an object.
    Request(Request) = DatagramType::Request as u8,
}

impl RobotMessage {
    /// Decodes a datagram.
    pub fn decode(datagram: &[u8]) -> Result<Self, DecodeError> {
        codec::decode(datagram, DATAGRAM_SIZE_MAX)
    }
}

/// A request for all or part of an object.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Request {
    /// Random for each transmission, and repeated in every datagram of the reply.
    pub request_id: u32,
    /// The latest cookie from this gateway.
    pub cookie: Cookie,
    /// The robot's site.
    pub site: SiteId,
    /// The robot's newest epoch.
    pub epoch: Epoch,
    /// The object.
    pub query: Query,
    /// The fragments to send.
    pub selection: Selection,
    /// Their size.
    pub fragment_size: FragmentSize,
}

/// Evidence that a source address receives the gateway's datagrams. All zero before the first reply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cookie(pub [u8; 8]);

/// What a robot asks for.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Query {
    /// A [`LeaseUpdate`] to the gateway's freshest certificate.
    Lease(LeaseQuery),
    /// A [`TimeCertificate`](crate::TimeCertificate) (R7).
    Time {
        /// The challenge that the certificate must contain.
        nonce: TimeNonce,
        /// The robot's channel. The gateway spreads the starts on each, which begin with this query.
        access_point: AccessPointId,
    },
    /// The [`EpochChange`](crate::EpochChange) that closes [`Request::epoch`] (R11).
    EpochChange,
    /// A document, for which [`Request::epoch`] is ignored.
    Document(DocumentQuery),
    /// The [`ChangeOutline`](crate::epoch_preview::ChangeOutline) of the change that closes [`Request::epoch`].
    ChangeOutline(crate::epoch_preview::MissingParts),
}

/// The parts of a lease that a robot already holds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LeaseQuery {
    /// The robot whose grant is requested.
    pub robot: RobotId,
    /// The newest version for which the robot holds the header and its own proof.
    pub site_version: Option<SiteVersion>,
    /// The expiry of the robot's certificate, or zero if it has none.
    pub expiry: WallTime,
    /// The attestations that the robot has verified and can extend.
    pub attestations: Vec<AttestationTag>,
}

/// A datagram from a gateway to a robot.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum GatewayMessage {
    /// A part of the requested object.
    Fragment(Fragment) = DatagramType::Fragment as u8,
    /// The last datagram of a served request.
    Summary(Summary) = DatagramType::Summary as u8,
    /// The only datagram of a request that was not served.
    Refusal(Refusal) = DatagramType::Refusal as u8,
    /// A new cookie for the robot's address.
    Cookie(CookieReply) = DatagramType::Cookie as u8,
}

impl GatewayMessage {
    /// Decodes a datagram.
    pub fn decode(datagram: &[u8]) -> Result<Self, DecodeError> {
        codec::decode(datagram, REPLY_SIZE_MAX)
    }

    /// Returns the ID of the request that this answers.
    pub fn get_request_id(&self) -> u32 {
        match self {
            Self::Fragment(Fragment { request_id, .. })
            | Self::Summary(Summary { request_id, .. })
            | Self::Refusal(Refusal { request_id, .. })
            | Self::Cookie(CookieReply { request_id, .. }) => *request_id,
        }
    }
}

/// Describes the object. For an unchanged site with hash chains, it is the whole renewal.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    /// The request that this answers.
    pub request_id: u32,
    /// The object's ID on this gateway.
    pub object_id: ObjectId,
    /// The number of fragments in the whole object, or 0 if the robot lacks nothing.
    pub fragment_count: u8,
    /// Whether the gateway has sent the selected fragments, and not deferred them.
    pub is_selected: bool,
    /// The certificate's expiry with `links` applied, or zero if the object is not a lease update.
    pub expiry: WallTime,
    /// The newest released value of each chain in the certificate. A chain that the update adds has its
    /// anchor here, with index 0, until it has a value.
    #[borsh(serialize_with = "write_list", deserialize_with = "read_list")]
    pub links: Vec<(ReplicaId, ChainExtension)>,
    /// The payload of the last fragment of a lease update, a time certificate or a change outline, if it is selected and has at most
    /// [`INLINE_FRAGMENT_SIZE_MAX`] bytes. It then needs no frame of its own.
    #[borsh(serialize_with = "write_bytes", deserialize_with = "read_bytes")]
    pub last_fragment: Vec<u8>,
}

fn write_bytes(bytes: &[u8], writer: &mut impl io::Write) -> io::Result<()> {
    write_number(bytes.len() as u64, writer)?;
    writer.write_all(bytes)
}

fn read_bytes(reader: &mut impl io::Read) -> io::Result<Vec<u8>> {
    let size = read_number(reader)?;
    if size > INLINE_FRAGMENT_SIZE_MAX as u64 {
        return Err(codec::create_data_error(format_args!(
            "inline fragment has {size} bytes, the limit is {INLINE_FRAGMENT_SIZE_MAX}"
        )));
    }
    let mut bytes = alloc::vec![0; size as usize];
    reader.read_exact(&mut bytes)?;
    Ok(bytes)
}

/// Says why a request was not served.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Refusal {
    /// The request that this answers.
    pub request_id: u32,
    /// The gateway's claim.
    pub reason: RefusalReason,
}

/// Why a gateway sends no object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant")]
pub enum RefusalReason {
    #[error("gateway has no newer certificate")]
    Unchanged,
    #[error("robot has no grant in the site")]
    NoGrant,
    #[error("gateway does not have the requested object yet")]
    NotReady,
    #[error("gateway does not serve the site")]
    UnknownSite,
    #[error("cluster is in a newer epoch")]
    NewerEpoch,
    #[error("time nonce is waiting for signatures")]
    Pending,
    #[error("robot holds an epoch or a site version that the gateway's cluster has not reached")]
    OtherCluster,
    /// Only a sync gets it.
    #[error("gateway's certificate has stopped advancing, and it will push the next")]
    Stalled,
}

/// Delivers a cookie. It is smaller than any request, so it cannot amplify spoofed traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CookieReply {
    /// The request that this answers.
    pub request_id: u32,
    /// The cookie for later requests.
    pub cookie: Cookie,
    /// Whether the request's cookie was still valid. If not, the robot repeats the request.
    pub is_request_served: bool,
    /// How long a robot that has just started should wait, because many others start too. The robot waits
    /// at most [`START_DELAY_MAX`].
    pub start_delay_ms: u16,
}
