//! Decides whether a decision may enter the log.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::{ClusterId, Digest, GrantIndex, SiteId};

use crate::{
    Command, Configuration, DecisionDigest, JoinToken, JoinTokenKey, Operator, Registry,
    RobotAction, Role, SignedDecision, VerifiedSignatures,
};

/// Why a replica refuses a whole decision or a query. A refused decision leaves no record.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum Rejection {
    #[error("invalid request: {0}")]
    Invalid(String),
    #[error("decision is for cluster {actual}, expected {expected}")]
    WrongCluster {
        expected: ClusterId,
        actual: ClusterId,
    },
    #[error("key {0:.16} does not belong to an operator of this cluster")]
    UnknownOperator(Digest),
    #[error("signature of operator {0:?} is invalid")]
    InvalidSignature(String),
    #[error("operator {0:?} approves more than once")]
    DuplicateApproval(String),
    #[error("decision has no approval by its author {0:?}")]
    MissingAuthorApproval(String),
    #[error("role of operator {0:?} does not permit this decision")]
    NotPermitted(String),
    #[error("{approval_count} administrators approved, expected at least {approval_threshold}")]
    TooFewApprovals {
        approval_count: u8,
        approval_threshold: u8,
    },
    #[error("key {0:.16} does not belong to an operator of this cluster any longer")]
    RemovedOperator(Digest),
    #[error(
        "key of operator {0:?} has reached its end time; administrators can extend it with `qlease operator set-limits`"
    )]
    OperatorEnded(String),
    #[error(
        "this key reads only some sites, and the request needs others; an administrator, or a key that was added with --read-all-sites, can make it"
    )]
    OutsideSites,
}

impl Rejection {
    /// Returns whether this rejection shows that `signed` can never take effect without a further
    /// approval, even if a faulty replica keeps it or strips approvals from it (R3).
    ///
    /// A key's role never changes and a removed key never returns. A lower threshold voids every
    /// configuration change that names an earlier version.
    pub fn is_final(&self, signed: &SignedDecision) -> bool {
        match self {
            Self::WrongCluster { .. } | Self::MissingAuthorApproval(_) | Self::NotPermitted(_) => {
                true
            }
            Self::TooFewApprovals { .. } => !matches!(
                signed.decision.command,
                Command::Configure {
                    expected_version: Configuration::ANY_VERSION,
                    ..
                }
            ),
            Self::RemovedOperator(fingerprint) => *fingerprint == signed.decision.author,
            Self::Invalid(_)
            | Self::UnknownOperator(_)
            | Self::InvalidSignature(_)
            | Self::OperatorEnded(_)
            | Self::OutsideSites
            | Self::DuplicateApproval(_) => false,
        }
    }
}

/// A decision that was valid, signed and authorized when [`Registry::verify_decision`] checked it.
/// Clones share the decision.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedDecision {
    signed: Arc<SignedDecision>,
    digest: DecisionDigest,
    hash: Digest,
    pub(crate) signature_hash: Digest,
}

impl VerifiedDecision {
    /// Returns the decision with its approvals.
    pub fn get_signed(&self) -> &SignedDecision {
        &self.signed
    }

    /// Returns the decision's digest.
    pub fn get_digest(&self) -> DecisionDigest {
        self.digest
    }

    /// Returns the result of [`SignedDecision::compute_hash`].
    pub fn get_hash(&self) -> Digest {
        self.hash
    }
}

impl Registry {
    /// Checks limits, roles and signatures. Does not check whether the decision is already applied.
    /// Operators' signatures that `verified` covers are not verified again.
    pub fn verify_decision(
        &self,
        signed: SignedDecision,
        verified: Option<VerifiedSignatures>,
    ) -> Result<VerifiedDecision, Rejection> {
        let digest = signed.compute_digest();
        let known_hash =
            verified.and_then(|verified| verified.find_signature_hash(digest, &signed.approvals));
        self.authenticate_decision(&signed, digest, known_hash.is_some())?;
        let signature_hash = known_hash.unwrap_or_else(|| signed.compute_signature_hash());
        Ok(VerifiedDecision {
            hash: signed.combine_hashes(digest, signature_hash),
            signature_hash,
            signed: Arc::new(signed),
            digest,
        })
    }

    /// Checks the signers' roles in the current state, without cryptography, and returns the
    /// author's. Permissions that depend on a robot's site are checked entry by entry when applied.
    pub fn authorize_decision(&self, signed: &SignedDecision) -> Result<&Role, Rejection> {
        let decision = &signed.decision;
        let cluster_id = self.get_trust_bundle().cluster;
        if decision.cluster_id != cluster_id {
            return Err(Rejection::WrongCluster {
                expected: cluster_id,
                actual: decision.cluster_id,
            });
        }
        self.check_rules_version(&decision.command)?;
        if decision.is_by_replicas() {
            self.check_replica_count(signed)?;
            return Ok(&Role::Administrator);
        }
        let author = self.require_operator(&decision.author)?;
        let approval_count = self.count_administrator_approvals(signed)?;
        if !signed
            .approvals
            .iter()
            .any(|approval| approval.signer == decision.author)
        {
            return Err(Rejection::MissingAuthorApproval(author.name.clone()));
        }
        let is_permitted = match &decision.command {
            Command::ChangeRobots(changes) => changes
                .iter()
                .all(|change| author.role.permits_action(&change.action)),
            Command::StoreItinerary(_) => author.role.can_add_trust(),
            Command::GuardRemoval(_) => author.role.permits_action(&RobotAction::Revoke),
            Command::AddZones { site_id, .. }
            | Command::RetireZones { site_id, .. }
            | Command::RenameZone { site_id, .. }
            | Command::SetGateways { site_id, .. }
            | Command::ReplaceGateways { site_id, .. }
            | Command::CreateJoinToken(JoinToken { site_id, .. })
            | Command::RevokeJoinToken(JoinTokenKey { site_id, .. })
            | Command::ApproveRobots(JoinTokenKey { site_id, .. }, _) => {
                author.role.can_add_trust() && author.role.can_change_site(*site_id)
            }
            Command::CreateSite(_)
            | Command::RetireSite(_)
            | Command::RetireRobotKeys(_)
            | Command::RetireReplicaKeys(_)
            | Command::CompleteReconciliation
            | Command::RetireAccessKeys { .. }
            | Command::Configure { .. }
            | Command::ChangeGatewayKeys(_)
            | Command::ResetLimit(_) => author.role == Role::Administrator,
            Command::Restore(_) => false,
        };
        if !is_permitted {
            return Err(Rejection::NotPermitted(author.name.clone()));
        }
        let approval_threshold = self.configuration.approval_threshold;
        if matches!(decision.command, Command::Configure { .. })
            && approval_count < approval_threshold
        {
            return Err(Rejection::TooFewApprovals {
                approval_count,
                approval_threshold,
            });
        }
        Ok(&author.role)
    }

    /// Finds the sites in which applying `signed` now would delete a grant or one of its zones
    /// through an entry that only removes trust (R8).
    pub fn find_sites_losing_trust(&self, signed: &SignedDecision) -> BTreeSet<SiteId> {
        let Ok(role) = self.authorize_decision(signed) else {
            return BTreeSet::new();
        };
        let changes = signed.decision.command.get_robot_changes();
        let is_bulk_retirement = self.is_bulk_retirement(changes);
        let site_ids = changes
            .iter()
            .filter(|change| change.action.only_removes_trust())
            .filter_map(|change| {
                let enrolment = self.get_robot(&change.robot_id)?.get_active_enrolment()?;
                let has_effect = match &change.action {
                    RobotAction::RemoveZones { site_id, zones } => {
                        *site_id == enrolment.site_id
                            && zones
                                .iter()
                                .any(|zone_id| enrolment.zones.contains(zone_id))
                    }
                    RobotAction::Retire => !is_bulk_retirement,
                    RobotAction::RetireInactive { .. } => false,
                    _ => true,
                };
                has_effect.then_some(enrolment.site_id)
            });
        site_ids
            .filter(|site_id| role.can_change_site(*site_id))
            .collect()
    }

    /// Lists the grants that `verified` revokes in any block, unless another decision precedes it (R12).
    /// Gateways end trust in them before the commit, so no condition or limit may apply to an entry.
    pub fn list_certain_revocations(
        &self,
        verified: &VerifiedDecision,
    ) -> Vec<(SiteId, GrantIndex)> {
        let (signed, digest) = (verified.get_signed(), verified.get_digest());
        let is_guarded = (self.removal_guards).has_guard(signed.decision.author, digest);
        let author = self.find_operator(&signed.decision.author);
        let is_limited = author.is_some_and(|author| author.limits.robots_per_hour.is_some());
        let (Ok(role), false) = (self.authorize_decision(signed), is_guarded || is_limited) else {
            return Vec::new();
        };
        let changes = signed.decision.command.get_robot_changes().iter();
        let revocations = changes.take_while(|change| change.action == RobotAction::Revoke);
        Vec::from_iter(revocations.filter_map(|change| {
            let record = self.get_robot(&change.robot_id)?;
            change.action.check_entry(role, record).ok()?;
            let enrolment = record.get_active_enrolment()?;
            Some((enrolment.site_id, enrolment.grant_index))
        }))
    }

    pub(crate) fn authenticate_decision(
        &self,
        signed: &SignedDecision,
        digest: DecisionDigest,
        has_verified_signatures: bool,
    ) -> Result<&Role, Rejection> {
        signed
            .validate()
            .map_err(|error| Rejection::Invalid(error.to_string()))?;
        let role = self.authorize_decision(signed)?;
        if signed.decision.is_by_replicas() {
            for (replica_id, approval) in self
                .get_trust_bundle()
                .iter_replica_ids()
                .zip(&signed.approvals)
            {
                self.verify_replica_approval(replica_id, approval, digest)?;
            }
            return Ok(role);
        }
        if has_verified_signatures {
            return Ok(role);
        }
        for approval in &signed.approvals {
            let signer = self.require_operator(&approval.signer)?;
            approval
                .verify(digest, &signer.public_key)
                .map_err(|_| Rejection::InvalidSignature(signer.name.clone()))?;
        }
        Ok(role)
    }

    /// Returns the operator whose key has `fingerprint`, or why there is none.
    pub fn require_operator(&self, fingerprint: &Digest) -> Result<&Operator, Rejection> {
        if self
            .configuration
            .removed_operator_keys
            .contains(fingerprint)
        {
            return Err(Rejection::RemovedOperator(*fingerprint));
        }
        self.find_operator(fingerprint)
            .ok_or(Rejection::UnknownOperator(*fingerprint))
    }

    fn count_administrator_approvals(&self, signed: &SignedDecision) -> Result<u8, Rejection> {
        let mut signers = BTreeSet::new();
        let mut approval_count = 0u8;
        for approval in &signed.approvals {
            let signer = self.require_operator(&approval.signer)?;
            if !signers.insert(approval.signer) {
                return Err(Rejection::DuplicateApproval(signer.name.clone()));
            }
            approval_count =
                approval_count.saturating_add(u8::from(signer.role == Role::Administrator));
        }
        Ok(approval_count)
    }
}
