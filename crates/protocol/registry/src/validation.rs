//! Checks of a decision that need no state. Clients run them before they submit.

use std::collections::BTreeSet;

use qlease_core::SignatureSuite;
use qlease_core::grant::ZONE_COUNT_MAX;

use crate::gateway_directory::validate_addresses;
use crate::limits::{
    APPROVAL_COUNT_MAX, DECISION_ENTRY_COUNT_MAX, DECISION_SIZE_MAX, NAME_SIZE_MAX,
    REASON_SIZE_MAX, ROLE_SITE_COUNT_MAX,
};
use crate::records::compute_encoded_size;
use crate::{Command, ConfigurationChange, Operator, Role, SignedDecision, SiteDefinition};

/// Why a decision is invalid in every state.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum ValidationError {
    #[error("{parameter} is {value}, expected {minimum} to {maximum}")]
    OutOfRange {
        parameter: &'static str,
        value: usize,
        minimum: usize,
        maximum: usize,
    },
    #[error(
        "name {0:?} is invalid, expected a letter or digit followed by letters, digits, inner \
         spaces and _ . : @ / -"
    )]
    InvalidName(String),
    #[error("zone name {0:?} appears twice")]
    DuplicateZone(String),
    #[error("operator and replica identity keys must be ML-DSA-44, not {0}")]
    UnsupportedIdentitySuite(SignatureSuite),
    #[error(transparent)]
    InvalidMap(#[from] qlease_core::site_map::SiteMapError),
}

/// Checks a site, zone or operator name. Names hold no list separator, markup or control character.
pub fn validate_name(name: &str) -> Result<(), ValidationError> {
    check_range("name length in bytes", name.len(), 1, NAME_SIZE_MAX)?;
    let is_permitted = |character: char| is_name_letter(character) || " _.:@/-".contains(character);
    if !name.starts_with(is_name_letter) || name.ends_with(' ') || !name.chars().all(is_permitted) {
        return Err(ValidationError::InvalidName(name.into()));
    }
    Ok(())
}

/// Uses fixed code point ranges, because `char::is_alphanumeric` changes with the compiler's Unicode
/// version and replicas must agree. The ranges hold the alphabetic, kana, Han and Hangul scripts.
/// They omit combining accents, spaces, fillers and the marks that control text direction.
fn is_name_letter(character: char) -> bool {
    let code_point = u32::from(character);
    character.is_ascii_alphanumeric()
        || matches!(code_point, 0xC0..=0x2FF | 0x370..=0x10FF | 0x1E00..=0x1FFF | 0x3041..=0xD7A3)
            && !matches!(code_point, 0x61C | 0x3164)
}

impl SignedDecision {
    /// Checks sizes, counts and names.
    pub fn validate(&self) -> Result<(), ValidationError> {
        check_range(
            "approval count",
            self.approvals.len(),
            1,
            APPROVAL_COUNT_MAX,
        )?;
        check_range(
            "reason length in bytes",
            self.decision.reason.len(),
            0,
            REASON_SIZE_MAX,
        )?;
        match &self.decision.command {
            Command::ChangeRobots(changes) | Command::ApproveRobots(_, changes) => {
                check_range("entry count", changes.len(), 1, DECISION_ENTRY_COUNT_MAX)
            }
            Command::RetireRobotKeys(key_hashes) | Command::RetireReplicaKeys(key_hashes) => {
                check_range("key count", key_hashes.len(), 1, DECISION_ENTRY_COUNT_MAX)
            }
            Command::RetireAccessKeys {
                operator_keys,
                gateway_keys,
            } => {
                let key_count = operator_keys.len() + gateway_keys.len();
                check_range("key count", key_count, 1, DECISION_ENTRY_COUNT_MAX)
            }
            Command::GuardRemoval(guard) => {
                let index = guard.withheld_indexes.last().copied().unwrap_or(0);
                check_range(
                    "withheld index",
                    index.into(),
                    0,
                    DECISION_ENTRY_COUNT_MAX - 1,
                )
            }
            Command::StoreItinerary(upload) => upload.validate(),
            Command::CreateSite(definition) => definition.validate(),
            Command::AddZones { zone_names, .. } => validate_zone_names(zone_names),
            Command::RenameZone { name, new_name, .. } => {
                validate_name(name).and_then(|()| validate_name(new_name))
            }
            Command::RetireZones { zones, .. } => {
                check_range("zone count", zones.len(), 1, ZONE_COUNT_MAX)
            }
            Command::Configure { change, .. } => change.validate(),
            Command::ChangeGatewayKeys(change) => change.validate(),
            Command::SetGateways { addresses, .. } | Command::ReplaceGateways { addresses, .. } => {
                validate_addresses(addresses)
            }
            Command::ResetLimit(_)
            | Command::Restore(_)
            | Command::CompleteReconciliation
            | Command::RetireSite(_)
            | Command::CreateJoinToken(_)
            | Command::RevokeJoinToken(_) => Ok(()),
        }?;
        check_range(
            "decision size in bytes",
            compute_encoded_size(self),
            1,
            DECISION_SIZE_MAX,
        )
    }
}

impl SiteDefinition {
    pub(crate) fn validate(&self) -> Result<(), ValidationError> {
        validate_name(&self.name)?;
        validate_zone_names(&self.zone_names)
    }
}

impl ConfigurationChange {
    pub(crate) fn validate(&self) -> Result<(), ValidationError> {
        match self {
            Self::AddOperator(operator) => validate_operator(operator),
            Self::SetApprovalThreshold(threshold) => check_range(
                "approval threshold",
                usize::from(*threshold),
                1,
                APPROVAL_COUNT_MAX,
            ),
            Self::ReplaceReplica { keys, .. } => {
                check_identity_suite(keys.identity_key.get_suite())
            }
            Self::SetPeerCells(cells) => crate::peer_cells::validate_peer_cells(cells),
            Self::SetOperatorLimits(_, limits) => limits.validate(),
            Self::ChangeSiteSettings(_, change) => change.validate(),
            Self::RemoveOperator(_)
            | Self::RotateAttestationKeys
            | Self::ChangeSuite(_)
            | Self::PruneLog(_)
            | Self::ActivateRules(_) => Ok(()),
        }
    }
}

fn validate_operator(operator: &Operator) -> Result<(), ValidationError> {
    validate_name(&operator.name)?;
    operator.limits.validate()?;
    if let Role::SiteOperator(site_ids) | Role::Responder(site_ids) = &operator.role {
        check_range(
            "site count of the role",
            site_ids.len(),
            1,
            ROLE_SITE_COUNT_MAX,
        )?;
    }
    check_identity_suite(operator.public_key.get_suite())
}

/// A key of another suite cannot authenticate a TLS connection, so its holder would be locked out.
fn check_identity_suite(suite: SignatureSuite) -> Result<(), ValidationError> {
    if suite != SignatureSuite::MlDsa44 {
        return Err(ValidationError::UnsupportedIdentitySuite(suite));
    }
    Ok(())
}

fn validate_zone_names(zone_names: &[String]) -> Result<(), ValidationError> {
    check_range("zone count", zone_names.len(), 0, ZONE_COUNT_MAX)?;
    let mut seen_names = BTreeSet::new();
    for name in zone_names {
        validate_name(name)?;
        if !seen_names.insert(name) {
            return Err(ValidationError::DuplicateZone(name.clone()));
        }
    }
    Ok(())
}

pub(crate) fn check_range(
    parameter: &'static str,
    value: usize,
    minimum: usize,
    maximum: usize,
) -> Result<(), ValidationError> {
    if !(minimum..=maximum).contains(&value) {
        return Err(ValidationError::OutOfRange {
            parameter,
            value,
            minimum,
            maximum,
        });
    }
    Ok(())
}
