//! The version of the rules by which decisions apply, and its activation.
//!
//! The version is part of the replicated state, so a new rule applies from one point of the log on,
//! and everything before that point replays as it first applied. Until then a replica stores and
//! proposes only what the previous release decodes.
//!
//! To add a command, entry or role, append its variant and return its version from
//! `get_rules_version`. To change what an existing one does, test [`Registry::rules_version`]. Keep
//! new state in new [`StateRecord`](crate::records::StateRecord) variants.

use std::collections::BTreeSet;
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::{Digest, ReplicaId, SignatureSuite, WallTime};
use serde::{Deserialize, Serialize};

use crate::{
    Approval, Command, ConfigurationChange, Decision, DecisionDigest, Query, Registry, Rejection,
    RobotAction, Role, SignedDecision,
};

/// The `author` of a decision that the replicas make themselves. No key has this fingerprint.
const REPLICAS_AUTHOR: Digest = Digest::ZERO;

/// A version of the rules. A build cannot decode a version that it does not implement.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[borsh(use_discriminant = true)]
#[serde(into = "u8", try_from = "u8")]
pub enum RulesVersion {
    /// The rules of a state that names no version.
    #[default]
    V1 = 1,
    /// Rejects removals from unknown IDs and the bulk retirement of active robots, records
    /// revocations, and limits growth by site and by operator.
    V2 = 2,
    /// Lets a restore keep each revocation and each removed key.
    /// Gateway addresses have a precondition, and sites can be retired.
    V3 = 3,
    /// A retirement can name the version that it expects.
    /// No replica can get a key of an earlier epoch.
    V4 = 4,
    /// The rules of release 0.5.0.
    V5 = 5,
}

impl RulesVersion {
    /// The newest version of this build. A new cluster starts with it.
    pub const LATEST: Self = Self::V5;
}

impl From<RulesVersion> for u8 {
    fn from(version: RulesVersion) -> Self {
        version as Self
    }
}

impl TryFrom<u8> for RulesVersion {
    type Error = borsh::io::Error;

    fn try_from(number: u8) -> Result<Self, Self::Error> {
        borsh::from_slice(&[number])
    }
}

impl fmt::Display for RulesVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        u8::from(*self).fmt(formatter)
    }
}

impl Command {
    /// Returns the first rules version whose replicas can decode the command.
    pub fn get_rules_version(&self) -> RulesVersion {
        match self {
            Self::ChangeRobots(changes) => changes
                .iter()
                .map(|change| change.action.get_rules_version())
                .max()
                .unwrap_or_default(),
            Self::CreateJoinToken(token) if !token.admission.terms.is_default() => RulesVersion::V5,
            Self::ApproveRobots(_, changes)
                if changes.iter().any(|change| change.action.has_terms()) =>
            {
                RulesVersion::V5
            }
            Self::CreateSite(_) | Self::AddZones { .. } | Self::RetireRobotKeys(_) => {
                RulesVersion::V1
            }
            Self::Configure { change, .. } => change.get_rules_version(),
            Self::ResetLimit(_)
            | Self::CreateJoinToken(_)
            | Self::RevokeJoinToken(_)
            | Self::ApproveRobots(..)
            | Self::SetGateways { .. }
            | Self::ChangeGatewayKeys(_) => RulesVersion::V2,
            Self::RetireAccessKeys { .. } | Self::ReplaceGateways { .. } | Self::RetireSite(_) => {
                RulesVersion::V3
            }
            Self::RetireReplicaKeys(_) => RulesVersion::V4,
            Self::GuardRemoval(_) => RulesVersion::V5,
            Self::StoreItinerary(_) | Self::RetireZones { .. } | Self::RenameZone { .. } => {
                RulesVersion::V5
            }
            Self::Restore(_) | Self::CompleteReconciliation => RulesVersion::V5,
        }
    }

    /// Returns whether the command activates a rules version.
    pub fn activates_rules(&self) -> bool {
        matches!(
            self,
            Self::Configure {
                change: ConfigurationChange::ActivateRules(_),
                ..
            }
        )
    }
}

impl RobotAction {
    fn has_terms(&self) -> bool {
        self.get_admission()
            .is_some_and(|admission| !admission.terms.is_default())
    }

    /// Returns the first rules version whose replicas can decode the action.
    pub fn get_rules_version(&self) -> RulesVersion {
        match self {
            _ if self.has_terms() => RulesVersion::V5,
            Self::Enrol { .. }
            | Self::Admit { .. }
            | Self::RemoveZones { .. }
            | Self::Revoke
            | Self::Reinstate { .. }
            | Self::Move { .. }
            | Self::Retire
            | Self::RotateKey { .. }
            | Self::SetLabels { .. } => RulesVersion::V1,
            Self::Block | Self::LiftRevocation { .. } | Self::Release { .. } => RulesVersion::V2,
            Self::EnrolRevoked { .. } => RulesVersion::V3,
            Self::RetireInactive { .. } => RulesVersion::V4,
            Self::Receive(_)
            | Self::Depart(_)
            | Self::Activate { .. }
            | Self::CancelTransfer { .. }
            | Self::SetAdmission { .. }
            | Self::RevokeIncoming { .. } => RulesVersion::V5,
        }
    }
}

impl ConfigurationChange {
    fn get_rules_version(&self) -> RulesVersion {
        match self {
            Self::AddOperator(operator) if !operator.limits.is_default() => RulesVersion::V5,
            Self::SetOperatorLimits(..) => RulesVersion::V5,
            Self::AddOperator(operator) => match operator.role {
                Role::Administrator | Role::SiteOperator(_) | Role::Viewer => RulesVersion::V1,
                Role::Responder(_) => RulesVersion::V2,
            },
            Self::ReplaceReplica { keys, .. }
                if keys.attestation_key.get_suite() == SignatureSuite::Delegated =>
            {
                RulesVersion::V5
            }
            Self::ChangeSuite(_) | Self::PruneLog(_) => RulesVersion::V5,
            Self::RemoveOperator(_)
            | Self::SetApprovalThreshold(_)
            | Self::ReplaceReplica { .. }
            | Self::RotateAttestationKeys => RulesVersion::V1,
            Self::SetPeerCells(_) => RulesVersion::V5,
            Self::ChangeSiteSettings(..) => RulesVersion::V5,
            Self::ActivateRules(version) => RulesVersion::V2.max(*version),
        }
    }
}

impl Decision {
    /// Returns whether the replicas, not an operator, are the author.
    pub fn is_by_replicas(&self) -> bool {
        self.author == REPLICAS_AUTHOR && self.command.activates_rules()
    }
}

impl Query {
    /// Creates the query for the rules version. The result is `RulesVersion`, or `Decision(None)`
    /// under version 1, whose replicas close the connection on a variant that they do not know.
    pub fn create_rules_version_query() -> Self {
        Self::Decision(Digest::compute("qlease/rules-version-query", &()))
    }

    /// Creates the query for the newest version that one replica supports, with the same results.
    pub fn create_supported_rules_query() -> Self {
        Self::Decision(Digest::compute("qlease/supported-rules-query", &()))
    }
}

impl Registry {
    /// Returns the version of the rules by which the next decision applies.
    pub fn get_rules_version(&self) -> RulesVersion {
        self.rules_version
    }

    /// Creates the decision by which all replicas together activate [`RulesVersion::LATEST`], or
    /// returns `None` if it is active. Replicas with one configuration create equal decisions.
    pub fn create_activation(&self) -> Option<Decision> {
        (self.rules_version < RulesVersion::LATEST).then(|| Decision {
            cluster_id: self.get_trust_bundle().cluster,
            request_id: [0; 16],
            created_at: WallTime::default(),
            author: REPLICAS_AUTHOR,
            reason: "every replica supports this rules version".into(),
            command: Command::Configure {
                expected_version: self.configuration.version,
                change: ConfigurationChange::ActivateRules(RulesVersion::LATEST),
            },
        })
    }

    /// Checks that the identity key of `replica_id` made `approval` for the decision with `digest`.
    pub fn verify_replica_approval(
        &self,
        replica_id: ReplicaId,
        approval: &Approval,
        digest: DecisionDigest,
    ) -> Result<(), Rejection> {
        let keys = self.get_trust_bundle().get_replica_keys(replica_id);
        let is_valid = keys.is_ok_and(|keys| {
            approval.signer == keys.identity_key.compute_fingerprint()
                && approval.verify(digest, &keys.identity_key).is_ok()
        });
        if !is_valid {
            return Err(Rejection::InvalidSignature(format_replica_name(replica_id)));
        }
        Ok(())
    }

    /// Returns whether the next block may hold `signed`. A replica of an earlier release applies a
    /// block that it cannot decode as an empty one, so only a valid activation may be such a block.
    pub fn is_permitted_in_block(&self, signed: &SignedDecision) -> bool {
        signed.decision.command.get_rules_version() <= self.rules_version
            || self
                .authenticate_decision(signed, signed.compute_digest(), false)
                .is_ok()
    }

    /// An activation that would fail is refused as a whole, because its record would be one that
    /// replicas of the earlier release lack.
    pub(crate) fn check_rules_version(&self, command: &Command) -> Result<(), Rejection> {
        let (active, required) = (self.rules_version, command.get_rules_version());
        let cause = match *command {
            Command::Configure {
                change: ConfigurationChange::ActivateRules(version),
                ..
            } if version <= active => format!("rules version {active} is already active"),
            Command::Configure {
                expected_version,
                change: ConfigurationChange::ActivateRules(_),
            } => match self.configuration.check_version(expected_version) {
                Ok(()) => return Ok(()),
                Err(error) => format!("configuration {error}"),
            },
            _ if required > active => {
                format!("decision needs rules version {required}, but version {active} is active")
            }
            _ => return Ok(()),
        };
        Err(Rejection::Invalid(cause))
    }

    /// Checks that a decision by the replicas has as many signers as there are replicas.
    pub(crate) fn check_replica_count(&self, signed: &SignedDecision) -> Result<(), Rejection> {
        let replica_count = self.get_trust_bundle().replicas.len();
        let approvals = signed.approvals.iter();
        let signers: BTreeSet<_> = approvals.map(|approval| approval.signer).collect();
        if signers.len() != replica_count || signed.approvals.len() != replica_count {
            return Err(Rejection::Invalid(format!(
                "{} replicas approved, expected each of the {replica_count} once",
                signers.len()
            )));
        }
        Ok(())
    }
}

/// Returns the signer name of `replica_id` in the audit log.
pub(crate) fn format_replica_name(replica_id: ReplicaId) -> String {
    format!("replica {replica_id}")
}
