//! Operators and their roles.

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::{PublicKey, SiteId};
use serde::{Deserialize, Serialize};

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
}

impl Role {
    /// Returns whether the role may change the robots and zones of `site_id`.
    pub(crate) fn can_change_site(&self, site_id: SiteId) -> bool {
        match self {
            Self::Administrator => true,
            Self::SiteOperator(site_ids) => site_ids.contains(&site_id),
            Self::Viewer => false,
        }
    }
}
