//! What applying a decision produced.

use borsh::{BorshDeserialize, BorshSerialize, io};
use qlease_core::directory::DIRECTORY_SIZE_MAX;
use qlease_core::grant::ZONE_COUNT_MAX;
use qlease_core::merkle::LEAF_COUNT_MAX;
use qlease_core::{Digest, Epoch, Height, SiteId, ZoneId};
use serde::Serialize;

use crate::limits::{
    GATEWAY_KEY_COUNT_MAX, OPERATOR_BLOCKED_ID_COUNT_MAX, OPERATOR_COUNT_MAX,
    RETIRED_KEY_COUNT_MAX, SITE_COUNT_MAX, SITE_JOIN_TOKEN_COUNT_MAX, SITE_RETIRED_KEY_COUNT_MAX,
    UNENROLLED_ID_COUNT_MAX,
};
use crate::{BlockStamp, BlockTime, DecisionDigest};

/// The permanent result of a decision, equal on all correct replicas. A receipt signs it (R2).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DecisionRecord {
    /// The decision.
    pub digest: DecisionDigest,
    /// The epoch after the decision was applied.
    pub epoch: Epoch,
    /// The block that contains the decision.
    pub height: Height,
    /// The time of that block, or `None` before rules version 5.
    pub time: Option<BlockTime>,
    /// The decision's index in the audit log, from 1.
    pub sequence: u64,
    /// The hash of the audit log up to and including this decision.
    pub log_hash: Digest,
    /// The outcome of each entry, in order.
    pub outcomes: Vec<Outcome>,
}

impl DecisionRecord {
    /// Returns the height and time of the decision's block.
    pub fn get_block_stamp(&self) -> BlockStamp {
        BlockStamp {
            height: self.height,
            time: self.time,
        }
    }
}

impl BorshSerialize for DecisionRecord {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            digest,
            epoch,
            height: _,
            time: _,
            sequence,
            log_hash,
            outcomes,
        } = self;
        (
            digest,
            epoch,
            self.get_block_stamp(),
            sequence,
            log_hash,
            outcomes,
        )
            .serialize(writer)
    }
}

impl BorshDeserialize for DecisionRecord {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (digest, epoch, BlockStamp { height, time }, sequence, log_hash, outcomes) =
            BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            digest,
            epoch,
            height,
            time,
            sequence,
            log_hash,
            outcomes,
        })
    }
}

/// The result of one entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Outcome {
    /// The entry took effect.
    Applied {
        /// The new version of the robot or the configuration; 0 for a site command.
        version: u64,
        /// The sequence of the robot's previous change, or 0. It links a robot's history.
        previous_sequence: u64,
    },
    /// The entry changed nothing, and never will.
    Rejected(EntryError),
}

impl Outcome {
    /// Returns whether the entry took effect.
    pub fn is_applied(&self) -> bool {
        matches!(self, Self::Applied { .. })
    }
}

/// Why one entry of a committed decision was not applied.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, thiserror::Error,
)]
#[serde(tag = "code", rename_all = "snake_case")]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum EntryError {
    #[error("version is {actual}, expected {expected}: another decision was applied first")]
    VersionConflict { expected: u64, actual: u64 },
    #[error("an earlier entry for this robot in the same decision was rejected")]
    EarlierEntryRejected,
    #[error("the author's role does not include the site")]
    SiteNotPermitted { site_id: SiteId },
    #[error("only an administrator can reinstate, retire or release an ID that is not enrolled")]
    AdministratorRequired,
    #[error("robot is not enrolled")]
    NotEnrolled,
    #[error("robot is already enrolled")]
    AlreadyEnrolled,
    #[error("robot is in another site")]
    WrongSite,
    #[error("robot is revoked; only a reinstatement lifts a revocation")]
    Revoked,
    #[error("robot is not revoked")]
    NotRevoked,
    #[error("robot is retired; an administrator can release its ID")]
    Retired,
    #[error("key is or was bound to a robot, and cannot be used again")]
    RobotKeyInUse,
    #[error("site with ID {site_id} does not exist")]
    UnknownSite { site_id: SiteId },
    #[error("zone with ID {zone_id} does not exist in the site")]
    UnknownZone { zone_id: ZoneId },
    #[error("site already has {LEAF_COUNT_MAX} robots")]
    SiteFull,
    #[error("site already exists")]
    SiteExists,
    #[error("site ID {site_id} belongs to a site with another name; choose a different name")]
    SiteIdCollision { site_id: SiteId },
    #[error("cluster already has {SITE_COUNT_MAX} sites")]
    TooManySites,
    #[error("a zone name is or was used by the zone with ID {zone_id}")]
    ZoneExists { zone_id: ZoneId },
    #[error("site would have more than {ZONE_COUNT_MAX} zones and former zone names")]
    TooManyZones,
    #[error("an operator with this name or key already exists")]
    OperatorExists,
    #[error("operator does not exist")]
    UnknownOperator,
    #[error("cluster already has {OPERATOR_COUNT_MAX} operators")]
    TooManyOperators,
    #[error(
        "administrator count would be {administrator_count}, below the approval threshold of \
         {approval_threshold}; those with an end do not count"
    )]
    AdministratorLockout {
        administrator_count: u32,
        approval_threshold: u8,
    },
    #[error("replica ID is not in the trust bundle")]
    UnknownReplica,
    #[error("a key of the new replica is in use, was retired, or is not of the cluster's suite")]
    InvalidReplicaKeys,
    #[error(
        "{key_count} replicas have an attestation key for the next epoch, expected at least \
         {quorum_size}"
    )]
    MissingAttestationKeys { key_count: u8, quorum_size: u8 },
    #[error("the same block already changed the epoch")]
    EpochAlreadyChanged,
    #[error("key belonged to a removed operator and cannot be added again; generate a new key")]
    OperatorKeyRemoved,
    #[error(
        "ID is unknown and the cluster already has {UNENROLLED_ID_COUNT_MAX} unenrolled IDs; only \
         an administrator can add one"
    )]
    TooManyUnenrolledIds,
    #[error(
        "cluster already has {RETIRED_KEY_COUNT_MAX} retired robot keys; only an administrator can \
         bind a new key"
    )]
    TooManyRetiredKeys,
    #[error(
        "robot is active, and the decision retires several; revoke it first, or retire it alone"
    )]
    ActiveInBulkRetirement,
    #[error("robot stays revoked: that revocation is not one that can be lifted from it by digest")]
    UnknownRevocation,
    #[error("no other revocation covers the robot; reinstate it instead")]
    LastRevocation,
    #[error("ID is neither retired nor blocked")]
    NotReleasable,
    #[error(
        "site operators have retired {SITE_RETIRED_KEY_COUNT_MAX} keys in this site; an \
         administrator can reset the limit with `qlease limit reset --site`"
    )]
    SiteKeyLimit { site_id: SiteId },
    #[error(
        "the author has blocked {OPERATOR_BLOCKED_ID_COUNT_MAX} IDs; an administrator can reset \
         the limit with `qlease limit reset --operator`"
    )]
    BlockedIdLimit,
    #[error(
        "a gateway key is withdrawn, or registered with another site or name; generate a new key"
    )]
    GatewayKeyInUse,
    #[error("a gateway key is not registered")]
    UnknownGatewayKey,
    #[error("cluster would have more than {GATEWAY_KEY_COUNT_MAX} gateway keys")]
    TooManyGatewayKeys,
    #[error("join token already exists")]
    JoinTokenExists,
    #[error("site already has {SITE_JOIN_TOKEN_COUNT_MAX} usable join tokens; revoke one")]
    TooManyJoinTokens,
    #[error("join token is not registered in this cluster")]
    UnknownJoinToken,
    #[error("join token is revoked")]
    JoinTokenRevoked,
    #[error("join token has expired; create a new one and join the robots with it")]
    JoinTokenExpired,
    #[error("join token is used up; create a new one and join the robots with it")]
    JoinTokenUsedUp,
    #[error(
        "robot count exceeds the join token's remaining count of {remaining_count}; name the \
         robots to approve"
    )]
    JoinTokenCount { remaining_count: u32 },
    #[error(
        "an entry is not an enrolment with the site, zones, labels and end time of the join token"
    )]
    JoinTokenTerms,
    #[error("published gateway addresses would take more than {DIRECTORY_SIZE_MAX} bytes")]
    GatewayDirectoryFull,
    #[error("the author's role does not permit this action")]
    ActionNotPermitted,
    #[error(
        "gateway addresses need a precondition; repeat the command with a current version of qlease"
    )]
    MissingPrecondition,
    #[error("site's robot count is {robot_count}, expected 0; move or retire them first")]
    SiteNotEmpty { robot_count: u32 },
    #[error("robot has gained trust since the removal was signed")]
    TrustAdded,
    #[error("robot has moved to another cell")]
    Departed,
    #[error(
        "robot is moving here from another cell; `qlease decision resend --moves` finishes that"
    )]
    Incoming,
    #[error("robot is not moving here")]
    NotIncoming,
    #[error(
        "another robot with this ID has left this cell; an administrator must release the ID here"
    )]
    OtherRobotDeparted,
    #[error("the entry has terms that do not belong to its zones")]
    InvalidTerms,
    #[error(
        "robot's zones would have too many different end times; give several zones the same end"
    )]
    TooManyZoneEnds,
    #[error("audit log already starts after decision {sequence}")]
    AlreadyPruned { sequence: u64 },
    #[error("the archive's last decision is not in this cluster's log")]
    UnknownArchiveEnd,
    #[error(
        "the key has reached its limit of {robots_per_hour} robots an hour; an administrator or a key of \
         the site without a limit can make the change, or an administrator can run `qlease limit reset \
         --operator`"
    )]
    HourlyLimit { robots_per_hour: u32 },
    #[error(
        "a key with an hourly limit cannot bring an end forward or change gateways; an administrator or \
         an operator of the site without a limit can"
    )]
    NeedsUnlimitedKey,
    #[error(
        "an administrator's only limit is an end, a viewer has no hourly limit, and a key reads the \
         sites that it changes"
    )]
    InvalidLimits,
    #[error(
        "an active or revoked robot, a usable join token or the site's map has the zone with ID {zone_id}"
    )]
    ZoneInUse { zone_id: ZoneId },
    #[error(
        "the cell was restored, and the robot may have moved to another since the backup; an \
         administrator of all cells must first run `qlease cell reconcile --cell NAME`"
    )]
    UnreconciledCell,
    #[error("the author's role does not include the site of this ID")]
    UnreadableRobot,
    #[error("no zone of the site has this name now")]
    UnknownZoneName,
}
