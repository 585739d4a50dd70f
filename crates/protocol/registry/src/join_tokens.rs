//! Join tokens: the terms on which operators enrol the robots that hold a secret.
//!
//! A token gives no permission. An approval is an ordinary enrolment by an operator of the site, and
//! the token only restricts it. Replicas do not know the secret.

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::{Admission, Digest, SiteId, WallTime};

use crate::limits::SITE_JOIN_TOKEN_COUNT_MAX;
use crate::records::StateRecord;
use crate::robot_change::check_terms;
use crate::{EntryError, Labels, Registry, RobotAction, RobotChange};

/// The public terms of a join token.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct JoinToken {
    /// The hash of the secret.
    pub id: Digest,
    /// The value from which the creator's private key derives the secret.
    pub salt: [u8; 16],
    /// The site of approved robots.
    pub site_id: SiteId,
    /// Their zones, and the terms of their grants.
    pub admission: Admission,
    /// Their labels.
    pub labels: Labels,
    /// An approval must be signed before this time.
    pub expiry: WallTime,
    /// The most robots that it enrols.
    pub robot_count_max: u32,
}

impl JoinToken {
    /// Creates the action of an approval. That may shorten the grant, or mark it as proxied.
    pub fn create_enrolment(&self, expected_version: u64, key_hash: Digest) -> RobotAction {
        RobotAction::Enrol {
            expected_version,
            key_hash,
            site_id: self.site_id,
            admission: self.admission.clone(),
            labels: self.labels.clone(),
        }
    }

    fn covers_action(&self, action: &RobotAction) -> bool {
        let RobotAction::Enrol {
            site_id,
            admission,
            labels,
            ..
        } = action
        else {
            return false;
        };
        let Admission { zones, terms } = &self.admission;
        (*site_id, &admission.zones, labels) == (self.site_id, zones, &self.labels)
            && !terms.ends_before(&admission.terms, zones)
            && (admission.terms.is_proxied() || !terms.is_proxied())
    }

    /// Returns the value by which decisions name the token.
    pub fn get_key(&self) -> JoinTokenKey {
        JoinTokenKey {
            site_id: self.site_id,
            id: self.id,
        }
    }
}

/// Names a join token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the fields are those of `JoinToken`")]
pub struct JoinTokenKey {
    pub site_id: SiteId,
    pub id: Digest,
}

/// A join token and its use.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct JoinTokenRecord {
    /// The terms.
    pub token: JoinToken,
    /// The audit log sequence of its creation.
    pub sequence: u64,
    /// The number of robots that it has enrolled.
    pub used_count: u32,
    /// Whether an operator has revoked it.
    pub is_revoked: bool,
}

impl JoinTokenRecord {
    /// Checks that an approval at `time` can enrol `robot_count` robots.
    pub fn check_approval(&self, time: WallTime, robot_count: usize) -> Result<(), EntryError> {
        let remaining_count = self.token.robot_count_max.saturating_sub(self.used_count);
        if self.is_revoked {
            Err(EntryError::JoinTokenRevoked)
        } else if time >= self.token.expiry {
            Err(EntryError::JoinTokenExpired)
        } else if robot_count <= remaining_count as usize {
            Ok(())
        } else if remaining_count == 0 {
            Err(EntryError::JoinTokenUsedUp)
        } else {
            Err(EntryError::JoinTokenCount { remaining_count })
        }
    }
}

impl Registry {
    /// Adds `token`. In a full site it replaces the oldest token that is unusable at `time`.
    pub(crate) fn create_join_token(
        &mut self,
        token: &JoinToken,
        time: WallTime,
    ) -> Result<StateRecord, EntryError> {
        let site_id = token.site_id;
        self.get_site(site_id)
            .ok_or(EntryError::UnknownSite { site_id })?
            .check_zones(&token.admission.zones)?;
        check_terms(&token.admission.terms, &token.admission.zones)?;
        if self.find_join_token(token.get_key()).is_ok() {
            return Err(EntryError::JoinTokenExists);
        }
        let token_count = self.iter_join_tokens(site_id).count();
        let index = if token_count < SITE_JOIN_TOKEN_COUNT_MAX {
            token_count as u16
        } else {
            self.iter_join_tokens(site_id)
                .filter(|(_, record)| record.check_approval(time, 1).is_err())
                .min_by_key(|(_, record)| record.sequence)
                .ok_or(EntryError::TooManyJoinTokens)?
                .0
        };
        let record = JoinTokenRecord {
            token: token.clone(),
            sequence: self.log_head.sequence + 1,
            used_count: 0,
            is_revoked: false,
        };
        Ok(self.store_join_token(index, record))
    }

    /// Applies `update` to the token with `key`, and returns the record to persist.
    pub(crate) fn update_join_token(
        &mut self,
        key: JoinTokenKey,
        update: impl FnOnce(&mut JoinTokenRecord),
    ) -> Result<StateRecord, EntryError> {
        let (index, record) = self.find_join_token(key)?;
        let mut record = record.clone();
        update(&mut record);
        Ok(self.store_join_token(index, record))
    }

    /// Checks that the token with `key` covers all of `changes` at `time`.
    pub(crate) fn check_approval(
        &self,
        key: JoinTokenKey,
        changes: &[RobotChange],
        time: WallTime,
    ) -> Result<(), EntryError> {
        let (_, record) = self.find_join_token(key)?;
        record.check_approval(time, changes.len())?;
        if !changes
            .iter()
            .all(|change| record.token.covers_action(&change.action))
        {
            return Err(EntryError::JoinTokenTerms);
        }
        Ok(())
    }

    pub(crate) fn iter_join_tokens(
        &self,
        site_id: SiteId,
    ) -> impl Iterator<Item = (u16, &JoinTokenRecord)> {
        let records = self.join_tokens.range((site_id, 0)..=(site_id, u16::MAX));
        records.map(|(&(_, index), record)| (index, record))
    }

    fn find_join_token(&self, key: JoinTokenKey) -> Result<(u16, &JoinTokenRecord), EntryError> {
        self.iter_join_tokens(key.site_id)
            .find(|(_, record)| record.token.id == key.id)
            .ok_or(EntryError::UnknownJoinToken)
    }

    fn store_join_token(&mut self, index: u16, record: JoinTokenRecord) -> StateRecord {
        self.join_tokens
            .insert((record.token.site_id, index), record.clone());
        StateRecord::JoinToken(index, record)
    }
}
