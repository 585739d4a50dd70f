//! The delivery: a gateway's reply to a [`Sync`](super::Sync), or a push between two replies.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize, io};

use super::admission::{QueueDelay, RadioAdvice};
use super::compact::{
    read_indexes, read_list, read_version, write_indexes, write_list, write_version,
};
use super::proof::{DeliveredProof, PROOF_TYPE_MIN};
use super::sync::{ExchangeMessage, RelayTimestamp};
use super::table::TableReply;
use crate::codec::create_data_error;
use crate::radio::{Membership, Refusal, Summary};
use crate::{ChainExtension, GrantIndex, ReplicaId, RobotId, SiteVersion};

/// What a gateway has for a robot. A reply that exceeds a datagram is divided into several
/// deliveries, and the last has the summary or the refusal.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Delivery {
    /// The timestamp of the robot's latest sync, advanced by the time since its arrival. Its age is a
    /// round-trip sample.
    pub echo: Option<RelayTimestamp>,
    /// The items, which the robot handles in order.
    #[borsh(serialize_with = "write_list", deserialize_with = "read_list")]
    pub items: Vec<DeliveryItem>,
}

/// One entry of a [`Delivery`].
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant describes its fields")]
pub enum DeliveryItem {
    /// A key proof. It names its sender by index only if the robot probably holds that grant.
    Proof(DeliveredProof),
    /// A step of a key exchange from `peer`.
    Exchange {
        peer: RobotId,
        message: ExchangeMessage,
    },
    /// A peer's grant.
    Grant(Membership),
    /// The gateway's claim that `peer`, which may be the recipient, has no grant in `site_version`.
    Removed {
        peer: RobotId,
        site_version: SiteVersion,
        /// Whether the revocation waited for a block, so that a later version may be the first without the grant.
        is_pending: bool,
    },
    /// Answers a [`LeaseRequest`](super::LeaseRequest).
    Summary(Summary),
    /// Answers a [`LeaseRequest`](super::LeaseRequest).
    Refusal(Refusal),
    /// The newest chain values of `site_version`, which a gateway pushes at the end of a stall.
    ChainValues {
        site_version: SiteVersion,
        links: Vec<(ReplicaId, ChainExtension)>,
    },
    /// Advice for the robot's next syncs. A reply without it has the default. A push has it to end a pause.
    Schedule(Schedule),
    /// The robots that will be near within the next periods, according to their poses. The robot
    /// sends proofs to them until two periods pass without another introduction.
    Introductions(Vec<GrantIndex>),
    /// Answers a [`TableRequest`](super::TableRequest).
    Table(TableReply),
    /// The [`RadioAdvice::queue_delay`], in a push. A queue can double before the robot's next reply.
    QueueDelay(QueueDelay),
    /// The gateway serves robots with poses, and no other gateway forwards this robot's syncs to it.
    CopyRequest,
    /// Precedes the refusal in a stall: the time that the downloads of all robots need, if its end causes any.
    DownloadSpread(QueueDelay),
}

/// A gateway's advice on when to sync. The robot bounds every field.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Schedule {
    /// How much later than one period after this sync the next should leave. A negative value advances
    /// all later syncs and renewals. A positive one delays only the next, and counts as latency (P5).
    pub shift_ms: i16,
    /// The longest that the site's robots have recently been out of reach, as in roaming gaps, or 0 if
    /// that is rare.
    pub outage_ms: u16,
    /// The output of admission.
    pub radio: RadioAdvice,
}

const EXCHANGE_TYPE: u8 = 0;
const GRANT_TYPE: u8 = 1;
const REMOVED_TYPE: u8 = 2;
const SUMMARY_TYPE: u8 = 3;
const REFUSAL_TYPE: u8 = 4;
const CHAIN_VALUES_TYPE: u8 = 5;
const SCHEDULE_TYPE: u8 = 6;
const INTRODUCTIONS_TYPE: u8 = 7;
const TABLE_TYPE: u8 = 8;
const QUEUE_DELAY_TYPE: u8 = 9;
const PENDING_REMOVAL_TYPE: u8 = 12;
const COPY_REQUEST_TYPE: u8 = 13;
const DOWNLOAD_SPREAD_TYPE: u8 = 14;

impl BorshSerialize for DeliveryItem {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Proof(proof) => proof.serialize(writer),
            Self::Exchange { peer, message } => (EXCHANGE_TYPE, peer, message).serialize(writer),
            Self::Grant(membership) => (GRANT_TYPE, membership).serialize(writer),
            Self::Removed {
                peer,
                site_version,
                is_pending,
            } => {
                let item_type = [REMOVED_TYPE, PENDING_REMOVAL_TYPE][usize::from(*is_pending)];
                (item_type, peer).serialize(writer)?;
                write_version(site_version, writer)
            }
            Self::Summary(summary) => (SUMMARY_TYPE, summary).serialize(writer),
            Self::Refusal(refusal) => (REFUSAL_TYPE, refusal).serialize(writer),
            Self::ChainValues {
                site_version,
                links,
            } => {
                CHAIN_VALUES_TYPE.serialize(writer)?;
                write_version(site_version, writer)?;
                write_list(links, writer)
            }
            Self::Schedule(schedule) => (SCHEDULE_TYPE, schedule).serialize(writer),
            Self::QueueDelay(delay) => (QUEUE_DELAY_TYPE, delay).serialize(writer),
            Self::DownloadSpread(spread) => (DOWNLOAD_SPREAD_TYPE, spread).serialize(writer),
            Self::CopyRequest => COPY_REQUEST_TYPE.serialize(writer),
            Self::Table(reply) => (TABLE_TYPE, reply).serialize(writer),
            Self::Introductions(indexes) => {
                INTRODUCTIONS_TYPE.serialize(writer)?;
                write_indexes(indexes, writer)
            }
        }
    }
}

impl BorshDeserialize for DeliveryItem {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(match u8::deserialize_reader(reader)? {
            flags @ PROOF_TYPE_MIN.. => {
                Self::Proof(DeliveredProof::read_after_type(flags, reader)?)
            }
            EXCHANGE_TYPE => Self::Exchange {
                peer: RobotId::deserialize_reader(reader)?,
                message: ExchangeMessage::deserialize_reader(reader)?,
            },
            GRANT_TYPE => Self::Grant(Membership::deserialize_reader(reader)?),
            item_type @ (REMOVED_TYPE | PENDING_REMOVAL_TYPE) => Self::Removed {
                is_pending: item_type == PENDING_REMOVAL_TYPE,
                peer: RobotId::deserialize_reader(reader)?,
                site_version: read_version(reader)?,
            },
            SUMMARY_TYPE => Self::Summary(Summary::deserialize_reader(reader)?),
            REFUSAL_TYPE => Self::Refusal(Refusal::deserialize_reader(reader)?),
            CHAIN_VALUES_TYPE => Self::ChainValues {
                site_version: read_version(reader)?,
                links: read_list(reader)?,
            },
            SCHEDULE_TYPE => Self::Schedule(Schedule::deserialize_reader(reader)?),
            INTRODUCTIONS_TYPE => Self::Introductions(read_indexes(reader)?),
            QUEUE_DELAY_TYPE => Self::QueueDelay(QueueDelay::deserialize_reader(reader)?),
            COPY_REQUEST_TYPE => Self::CopyRequest,
            DOWNLOAD_SPREAD_TYPE => Self::DownloadSpread(QueueDelay::deserialize_reader(reader)?),
            TABLE_TYPE => Self::Table(TableReply::deserialize_reader(reader)?),
            item_type => {
                return Err(create_data_error(format_args!(
                    "unknown delivery item type {item_type:#04x}"
                )));
            }
        })
    }
}
