//! Operators and their roles.

use borsh::{BorshDeserialize, BorshSerialize, de::EnumExt, io};
use qlease_core::codec::create_data_error;
use qlease_core::{PublicKey, SiteId};
use serde::{Deserialize, Serialize};

use crate::{OperatorLimits, RobotAction};

/// Precedes an operator's limits. It is in the position of the role's tag, and is no such tag.
const LIMITS_TAG: u8 = 0xff;

/// A person or service that holds a signing key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Operator {
    /// The unique name that the audit log shows.
    pub name: String,
    /// Authenticates the operator's connections and decisions.
    pub public_key: PublicKey,
    /// What the operator may change.
    pub role: Role,
    /// What restricts the key further. Needs rules version 5.
    #[serde(default, skip_serializing_if = "OperatorLimits::is_default")]
    pub limits: Box<OperatorLimits>,
}

/// The default limits take no byte, as in the records of rules versions 1 to 4.
impl BorshSerialize for Operator {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        borsh::to_writer(&mut *writer, &(&self.name, &self.public_key))?;
        if !self.limits.is_default() {
            borsh::to_writer(&mut *writer, &(LIMITS_TAG, &self.limits))?;
        }
        borsh::to_writer(writer, &self.role)
    }
}

impl BorshDeserialize for Operator {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (name, public_key, mut tag) = BorshDeserialize::deserialize_reader(reader)?;
        let mut limits = Box::<OperatorLimits>::default();
        if tag == LIMITS_TAG {
            (limits, tag) = BorshDeserialize::deserialize_reader(reader)?;
            if limits.is_default() {
                return Err(create_data_error("operator encodes the default limits"));
            }
        }
        let role = Role::deserialize_variant(reader, tag)?;
        Ok(Self {
            name,
            public_key,
            role,
            limits,
        })
    }
}

/// What an operator may change.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Changes every robot and site, and approves configuration changes.
    Administrator,
    /// Changes the robots and zones of the listed sites.
    SiteOperator(Vec<SiteId>),
    /// Changes nothing.
    Viewer,
    /// Revokes the robots of the listed sites and removes their zones, both of which a site operator
    /// can undo. Needs rules version 2.
    Responder(Vec<SiteId>),
}

impl Role {
    /// Returns whether the role may add trust or make a change that cannot be undone.
    pub fn can_add_trust(&self) -> bool {
        matches!(self, Self::Administrator | Self::SiteOperator(_))
    }

    /// Returns whether the role may apply `action` in its sites.
    pub(crate) fn permits_action(&self, action: &RobotAction) -> bool {
        match self {
            Self::Responder(_) => matches!(
                action,
                RobotAction::Revoke
                    | RobotAction::RevokeIncoming { .. }
                    | RobotAction::RemoveZones { .. }
            ),
            _ => self.can_add_trust(),
        }
    }

    /// Returns whether the role may make any change in `site_id`.
    pub fn can_change_site(&self, site_id: SiteId) -> bool {
        match self {
            Self::Administrator => true,
            Self::SiteOperator(site_ids) | Self::Responder(site_ids) => site_ids.contains(&site_id),
            Self::Viewer => false,
        }
    }
}
