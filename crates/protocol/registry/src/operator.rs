//! Operators and their roles.

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::{PublicKey, SiteId};
use serde::{Deserialize, Serialize};

use crate::RobotAction;

/// A person or service that holds a signing key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Operator {
    /// The unique name that the audit log shows.
    pub name: String,
    /// Authenticates the operator's connections and decisions.
    pub public_key: PublicKey,
    /// What the operator may change. Every role may read everything.
    pub role: Role,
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
