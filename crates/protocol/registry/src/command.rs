//! What a decision can ask for.

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::codec::read_bounded_vec;
use qlease_core::{Admission, Digest, ReplicaId, ReplicaKeys, RobotId, SiteId, ZoneSet};
use serde::{Deserialize, Serialize};

use crate::{
    DECISION_ENTRY_COUNT_MAX, DecisionDigest, GatewayKeyChange, JoinToken, JoinTokenKey, Labels,
    LimitScope, Operator, RulesVersion,
};

/// The content of a decision. Each robot change is one entry; any other command is one entry.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Command {
    /// Changes robots in order. A rejected entry does not affect other robots' entries (R5).
    ChangeRobots(
        #[borsh(deserialize_with = "read_bounded_vec::<_, _, DECISION_ENTRY_COUNT_MAX>")]
        Vec<RobotChange>,
    ),
    /// Creates a site. Needs an administrator.
    CreateSite(SiteDefinition),
    /// Appends zones to a site.
    AddZones {
        /// The site.
        site_id: SiteId,
        /// The names of the new zones.
        zone_names: Vec<String>,
    },
    /// Changes operators or replicas. Needs the approval threshold of administrators.
    Configure {
        /// The configuration version that the approvers saw.
        expected_version: u64,
        /// The change.
        change: ConfigurationChange,
    },
    /// Prevents any further use of robot keys. A
    /// robot that holds one of them keeps it. Needs an administrator.
    RetireRobotKeys(Vec<Digest>),
    /// Sets the usage of a growth limit to zero. Needs an administrator.
    ResetLimit(LimitScope),
    /// Changes who may read the sites' feeds. Needs an administrator.
    ChangeGatewayKeys(GatewayKeyChange),
    /// Registers a join token.
    CreateJoinToken(JoinToken),
    /// Prevents further approvals with a join token. The robots that it enrolled are unaffected.
    RevokeJoinToken(JoinTokenKey),
    /// Does `ChangeRobots` if the token covers all entries, and counts the applied ones against it.
    ApproveRobots(
        JoinTokenKey,
        #[borsh(deserialize_with = "read_bounded_vec::<_, _, DECISION_ENTRY_COUNT_MAX>")]
        Vec<RobotChange>,
    ),
    /// `ReplaceGateways` without its precondition. It is rejected from rules version 3 on.
    SetGateways {
        /// The site.
        site_id: SiteId,
        /// The `HOST:PORT` addresses at which robots reach its gateways.
        addresses: Vec<String>,
    },
    /// Prevents the registration of keys, as the restore of releases 0.3 and 0.4 did. It
    /// withdraws a registered gateway key, and is rejected if an operator holds one of the keys.
    /// Needs an administrator.
    RetireAccessKeys {
        /// The fingerprints of operator keys.
        operator_keys: Vec<Digest>,
        /// The fingerprints of gateway keys.
        gateway_keys: Vec<Digest>,
    },
    /// Replaces the published gateway addresses of a site, unless they have changed meanwhile (R5).
    ReplaceGateways {
        /// The site.
        site_id: SiteId,
        /// The `HOST:PORT` addresses at which robots reach its gateways.
        addresses: Vec<String>,
        /// The version of the directory that the author saw.
        known_version: u64,
    },
    /// Closes a site without robots: withdraws its gateway keys and addresses, and revokes its join
    /// tokens. `CreateSite` opens it again, with its zones. Needs an administrator.
    RetireSite(SiteId),
    /// Prevents replacements and registrations with the replica keys that have these fingerprints,
    /// such as those that a restored backup had retired. A replica that holds one of them keeps it.
    /// Needs an administrator.
    RetireReplicaKeys(Vec<Digest>),
    /// Makes a removal of the same author conditional, if that is applied later.
    GuardRemoval(crate::RemovalGuard),
    /// Continues the log in a new cluster. No operator can submit it.
    Restore(Box<crate::Restore>),
    /// Stores the evidence with which incoming robots follow their move.
    StoreItinerary(Box<crate::ItineraryUpload>),
    /// Closes zones that no robot, usable join token or map has. They keep their IDs and names, because
    /// signed zone tables never expire. `AddZones` opens them again.
    RetireZones {
        /// The site.
        site_id: SiteId,
        /// The zones.
        zones: ZoneSet,
    },
    /// Records that a restored cell has repeated the moves that its backup lacks (R14). Needs an
    /// administrator.
    CompleteReconciliation,
    /// Gives a zone another name. Its former name keeps denoting it for robots, because signed zone tables
    /// never expire.
    RenameZone {
        /// The site.
        site_id: SiteId,
        /// The zone's current name.
        name: String,
        /// A name that no other zone of the site has or had.
        new_name: String,
    },
}

impl Command {
    /// Returns whether some entry only removes trust. Replicas propose such decisions first (R8).
    pub fn removes_trust(&self) -> bool {
        self.get_robot_changes()
            .iter()
            .any(|change| change.action.only_removes_trust())
    }

    /// Returns whether the command removes trust or an operator. Such decisions never queue behind others.
    pub fn is_urgent(&self) -> bool {
        self.removes_trust()
            || matches!(self, Self::GuardRemoval(_))
            || matches!(
                self,
                Self::Configure {
                    change: ConfigurationChange::RemoveOperator(_),
                    ..
                }
            )
    }

    /// Returns the robot changes, which are empty for any other command.
    pub fn get_robot_changes(&self) -> &[RobotChange] {
        match self {
            Self::ChangeRobots(changes) | Self::ApproveRobots(_, changes) => changes,
            _ => &[],
        }
    }
}

/// The names of a site and its zones.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteDefinition {
    /// The name from which [`SiteId::from_name`] derives the ID.
    pub name: String,
    /// The zone names, indexed by zone ID.
    pub zone_names: Vec<String>,
}

/// One entry of a batch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RobotChange {
    /// The robot.
    pub robot_id: RobotId,
    /// What to do with it.
    pub action: RobotAction,
}

/// A change to one robot. Every applied action advances the robot's version by one.
///
/// An action that can add trust applies only at its `expected_version`, which is 0 for an unknown
/// ID. An action that removes trust from an active robot has no precondition (R5).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the fields are those of `Enrolment`")]
pub enum RobotAction {
    /// Binds a key to the ID and admits the robot to zones of a site.
    Enrol {
        expected_version: u64,
        key_hash: Digest,
        site_id: SiteId,
        admission: Admission,
        labels: Labels,
    },
    /// Adds zones to those of an active robot of that site, by [`Admission::add_zones`].
    Admit {
        expected_version: u64,
        site_id: SiteId,
        admission: Admission,
    },
    /// Removes `zones` from those of the robot, if it is in that site.
    RemoveZones { site_id: SiteId, zones: ZoneSet },
    /// Deletes the robot's grant. An ID that is neither enrolled nor retired is rejected, except
    /// under rules version 1, where this is `Block`.
    Revoke,
    /// Lifts every revocation and restores the robot's zones.
    Reinstate { expected_version: u64 },
    /// Replaces the robot's site and zones. A revoked robot stays revoked. The terms stay, except for
    /// the ends of the zones that the robot leaves.
    Move {
        expected_version: u64,
        site_id: SiteId,
        zones: ZoneSet,
    },
    /// Deletes the robot's grant permanently. Its keys cannot be used again, nor can its ID until
    /// it is released.
    Retire,
    /// Replaces the robot's key. A revoked robot stays revoked.
    RotateKey {
        expected_version: u64,
        key_hash: Digest,
    },
    /// Replaces the robot's labels.
    SetLabels {
        expected_version: u64,
        labels: Labels,
    },
    /// Revokes the ID even if it is not enrolled, which prevents its enrolment.
    Block,
    /// Lifts the revocation with `digest` from a robot that another one keeps revoked.
    LiftRevocation {
        expected_version: u64,
        digest: DecisionDigest,
    },
    /// Lets a retired or blocked ID be enrolled, with an unused key. Needs an administrator.
    Release { expected_version: u64 },
    /// Does `Enrol` for a blocked ID, which keeps its revocations. Needs an administrator.
    EnrolRevoked {
        expected_version: u64,
        key_hash: Digest,
        site_id: SiteId,
        admission: Admission,
        labels: Labels,
    },
    /// Does `Retire` for a revoked or retired robot that has not changed since `expected_version`.
    RetireInactive { expected_version: u64 },
    /// Starts a move from another cell. The ID must be unenrolled or departed.
    Receive(Box<crate::Arrival>),
    /// Gives the robot up to the cell that has received it.
    Depart(Box<crate::Transfer>),
    /// Ends a move after its `Depart`. The robot becomes active, unless it is revoked.
    Activate { expected_version: u64 },
    /// Ends a move that can have no `Depart`.
    CancelTransfer { expected_version: u64 },
    /// Does `Revoke`, and also applies while the robot is incoming by this move.
    RevokeIncoming { transfer_id: Digest },
    /// Replaces the zones and terms of a robot of that site. A revoked robot stays revoked.
    SetAdmission {
        expected_version: u64,
        site_id: SiteId,
        admission: Admission,
    },
}

impl RobotAction {
    /// Returns the precondition, or `None` if the action applies at any version.
    pub fn get_expected_version(&self) -> Option<u64> {
        match self {
            Self::RemoveZones { .. }
            | Self::Revoke
            | Self::Retire
            | Self::Block
            | Self::RevokeIncoming { .. } => None,
            Self::Receive(arrival) => Some(arrival.expected_version),
            Self::Depart(transfer) => Some(transfer.source_version),
            Self::Enrol {
                expected_version, ..
            }
            | Self::EnrolRevoked {
                expected_version, ..
            }
            | Self::Admit {
                expected_version, ..
            }
            | Self::SetAdmission {
                expected_version, ..
            }
            | Self::Reinstate { expected_version }
            | Self::Release { expected_version }
            | Self::Activate { expected_version }
            | Self::CancelTransfer { expected_version }
            | Self::RetireInactive { expected_version }
            | Self::LiftRevocation {
                expected_version, ..
            }
            | Self::Move {
                expected_version, ..
            }
            | Self::RotateKey {
                expected_version, ..
            }
            | Self::SetLabels {
                expected_version, ..
            } => Some(*expected_version),
        }
    }

    /// Returns the site that the action names.
    pub fn get_site_id(&self) -> Option<SiteId> {
        match self {
            Self::Enrol { site_id, .. }
            | Self::EnrolRevoked { site_id, .. }
            | Self::Admit { site_id, .. }
            | Self::SetAdmission { site_id, .. }
            | Self::RemoveZones { site_id, .. }
            | Self::Move { site_id, .. } => Some(*site_id),
            Self::Receive(arrival) => Some(arrival.site_id),
            _ => None,
        }
    }

    /// Returns the zones and terms that the action gives, if it can have terms.
    pub fn get_admission(&self) -> Option<&Admission> {
        match self {
            Self::Enrol { admission, .. }
            | Self::EnrolRevoked { admission, .. }
            | Self::Admit { admission, .. }
            | Self::SetAdmission { admission, .. } => Some(admission),
            _ => None,
        }
    }

    /// Returns whether the action only removes trust.
    pub fn only_removes_trust(&self) -> bool {
        self.get_expected_version().is_none() || matches!(self, Self::RetireInactive { .. })
    }

    /// Returns whether the action adds a revocation.
    pub fn is_revocation(&self) -> bool {
        matches!(
            self,
            Self::Revoke | Self::Block | Self::RevokeIncoming { .. }
        )
    }

    /// Returns whether the action adds trust, or brings the robot closer to it. Of a move, `Receive` does.
    pub fn adds_trust(&self) -> bool {
        !self.only_removes_trust()
            && !matches!(
                self,
                Self::SetLabels { .. }
                    | Self::Depart(_)
                    | Self::Activate { .. }
                    | Self::CancelTransfer { .. }
            )
    }

    /// Returns whether the action can invalidate a grant, which peers then trust for up to the
    /// revocation bound (P3). A move and a key rotation both add and remove trust.
    pub fn can_remove_trust(&self) -> bool {
        match self {
            Self::RemoveZones { .. }
            | Self::Revoke
            | Self::Retire
            | Self::RetireInactive { .. }
            | Self::Block
            | Self::Move { .. }
            | Self::Depart(_)
            | Self::RevokeIncoming { .. }
            | Self::SetAdmission { .. }
            | Self::RotateKey { .. } => true,
            // The zone may have had a later end, or none.
            Self::Admit { admission, .. } => !admission.terms.is_default(),
            Self::Enrol { .. }
            | Self::EnrolRevoked { .. }
            | Self::Reinstate { .. }
            | Self::SetLabels { .. }
            | Self::LiftRevocation { .. }
            | Self::Receive(_)
            | Self::Activate { .. }
            | Self::CancelTransfer { .. }
            | Self::Release { .. } => false,
        }
    }

    /// Every result of [`Self::get_name`].
    pub const NAMES: [&str; 18] = [
        "enrol",
        "admit",
        "remove_zones",
        "revoke",
        "reinstate",
        "move",
        "retire",
        "rotate_key",
        "set_labels",
        "block",
        "lift_revocation",
        "release",
        "enrol_revoked",
        "receive",
        "depart",
        "activate",
        "cancel_move",
        "set_admission",
    ];

    /// Returns the name that output and the audit log use.
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Enrol { .. } => "enrol",
            Self::Admit { .. } => "admit",
            Self::RemoveZones { .. } => "remove_zones",
            Self::Revoke | Self::RevokeIncoming { .. } => "revoke",
            Self::Reinstate { .. } => "reinstate",
            Self::Move { .. } => "move",
            Self::Retire | Self::RetireInactive { .. } => "retire",
            Self::RotateKey { .. } => "rotate_key",
            Self::SetLabels { .. } => "set_labels",
            Self::Block => "block",
            Self::LiftRevocation { .. } => "lift_revocation",
            Self::Release { .. } => "release",
            Self::EnrolRevoked { .. } => "enrol_revoked",
            Self::Receive(_) => "receive",
            Self::Depart(_) => "depart",
            Self::Activate { .. } => "activate",
            Self::CancelTransfer { .. } => "cancel_move",
            Self::SetAdmission { .. } => "set_admission",
        }
    }
}

/// A change to operators, replicas or a site's settings.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ConfigurationChange {
    /// Adds an operator with an unused name and key.
    AddOperator(Operator),
    /// Removes the operator with this key fingerprint.
    RemoveOperator(Digest),
    /// Sets how many administrators must approve a configuration change.
    SetApprovalThreshold(u8),
    /// Starts the next epoch, with new keys for one replica ID (R11).
    ReplaceReplica {
        /// The replica.
        replica_id: ReplicaId,
        /// The keys of its replacement.
        keys: ReplicaKeys,
    },
    /// Starts the next epoch, with the attestation keys that the replicas registered (R11).
    RotateAttestationKeys,
    /// Applies all later decisions by a newer version of the rules.
    ActivateRules(RulesVersion),
    /// Replaces the policy or the map of a site.
    ChangeSiteSettings(SiteId, crate::SiteSettingsChange),
    /// Rotates the attestation keys, and starts or ends the delegation to FN-DSA keys.
    ChangeSuite(qlease_core::SignatureSuite),
    /// Replaces the list of the cells to which robots may move.
    SetPeerCells(Vec<crate::PeerCell>),
    /// Drops the audit log up to the end of an archive that the approvers have verified.
    PruneLog(crate::ArchiveEnd),
    /// Replaces the limits of the operator with this key fingerprint.
    SetOperatorLimits(Digest, crate::OperatorLimits),
}

impl ConfigurationChange {
    /// Returns whether applying the change starts a new epoch.
    pub fn changes_epoch(&self) -> bool {
        matches!(
            self,
            Self::ReplaceReplica { .. } | Self::RotateAttestationKeys | Self::ChangeSuite(_)
        )
    }
}
