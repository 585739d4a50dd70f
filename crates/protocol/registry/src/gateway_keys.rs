//! Which keys may read which site's feed.
//!
//! A gateway key protects confidentiality only: no promise depends on it. Every change is permanent.
//! A withdrawn key never returns and closed feeds never open, so a delayed decision cannot undo a
//! later one, and no change needs a version precondition.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::feed::FeedRefusal;
use qlease_core::{Digest, PublicKey, SiteId};
use serde::{Deserialize, Serialize};

use crate::limits::{DECISION_ENTRY_COUNT_MAX, GATEWAY_KEY_COUNT_MAX};
use crate::records::StateRecord;
use crate::validation::check_range;
use crate::{EntryError, ValidationError, validate_name};

/// The permission of one key to read one site.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayKey {
    /// The site, which need not exist yet.
    pub site_id: SiteId,
    /// The gateway's name. Its old and new key share it during a rotation.
    pub name: String,
    /// The fingerprint of the public key.
    pub fingerprint: Digest,
}

/// A key with the audit log sequence of the decision that added it, or 0 for the genesis state.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the type's description covers both fields")]
pub struct GatewayKeyRecord {
    pub key: GatewayKey,
    pub sequence: u64,
}

/// A change to the gateway keys. It applies completely or not at all.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum GatewayKeyChange {
    /// Registers keys. One that is already registered with the same site and name stays as it is.
    Add(Vec<GatewayKey>),
    /// Withdraws the keys with these fingerprints.
    Withdraw(Vec<Digest>),
    /// Closes the feeds of a cluster that was created under rules version 1.
    Require,
}

/// The gateway keys of all sites.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GatewayKeys {
    pub(crate) is_required: bool,
    pub(crate) records: BTreeMap<Digest, GatewayKeyRecord>,
    withdrawn: BTreeSet<Digest>,
}

impl GatewayKey {
    /// Describes `public_key` as that of the gateway `name` of the site `site_name`.
    pub fn new(site_name: &str, name: &str, public_key: &PublicKey) -> Self {
        Self {
            site_id: SiteId::from_name(site_name),
            name: name.to_owned(),
            fingerprint: public_key.compute_fingerprint(),
        }
    }
}

impl GatewayKeyChange {
    pub(crate) fn validate(&self) -> Result<(), ValidationError> {
        let check_count = |count| check_range("key count", count, 1, DECISION_ENTRY_COUNT_MAX);
        match self {
            Self::Add(keys) => {
                check_count(keys.len())?;
                keys.iter().try_for_each(|key| validate_name(&key.name))
            }
            Self::Withdraw(fingerprints) => check_count(fingerprints.len()),
            Self::Require => Ok(()),
        }
    }
}

impl GatewayKeys {
    /// Iterates over the registered keys.
    pub fn iter_keys(&self) -> impl Iterator<Item = &GatewayKey> {
        self.records.values().map(|record| &record.key)
    }

    /// Iterates over the registered keys with the sequences of their additions.
    pub fn iter_records(&self) -> impl Iterator<Item = &GatewayKeyRecord> {
        self.records.values()
    }

    /// Checks that the key with `fingerprint` may read the feed of `site_id`.
    pub fn check_access(&self, fingerprint: &Digest, site_id: SiteId) -> Result<(), FeedRefusal> {
        match self.records.get(fingerprint) {
            None if self.withdrawn.contains(fingerprint) => Err(FeedRefusal::WithdrawnKey),
            _ if !self.is_required => Ok(()),
            Some(record) if record.key.site_id == site_id => Ok(()),
            Some(_) => Err(FeedRefusal::WrongSite),
            None => Err(FeedRefusal::UnknownKey),
        }
    }

    /// Returns the site for which `fingerprint` is registered.
    pub fn find_site_id(&self, fingerprint: &Digest) -> Option<SiteId> {
        Some(self.records.get(fingerprint)?.key.site_id)
    }

    /// Returns whether `fingerprint` is registered for some site.
    pub fn contains_key(&self, fingerprint: &Digest) -> bool {
        self.records.contains_key(fingerprint)
    }

    /// Returns the keys that are registered for the same site as `fingerprint`, including itself.
    pub fn list_site_keys(&self, fingerprint: &Digest) -> BTreeSet<Digest> {
        let own = self.records.get(fingerprint);
        own.map(|own| self.list_keys(own.key.site_id))
            .unwrap_or_default()
    }

    pub(crate) fn list_keys(&self, site_id: SiteId) -> BTreeSet<Digest> {
        self.records
            .values()
            .filter(|record| record.key.site_id == site_id)
            .map(|record| record.key.fingerprint)
            .collect()
    }

    /// Returns the fingerprints of the withdrawn keys.
    pub fn get_withdrawn_keys(&self) -> &BTreeSet<Digest> {
        &self.withdrawn
    }

    /// Returns the number of registered keys.
    pub fn count_keys(&self) -> usize {
        self.records.len()
    }

    /// Returns false while the feeds are open to everybody.
    pub fn is_required(&self) -> bool {
        self.is_required
    }

    /// Returns the keys after `change`, made by the decision with `sequence`, and the records to
    /// persist.
    pub(crate) fn apply_change(
        &self,
        change: &GatewayKeyChange,
        sequence: u64,
    ) -> Result<(Self, Vec<StateRecord>), EntryError> {
        let (mut next, mut changed_records) = (self.clone(), Vec::new());
        match change {
            GatewayKeyChange::Add(keys) => {
                for key in keys {
                    let record = next.add_key(key, sequence)?;
                    changed_records.push(StateRecord::GatewayKey(key.fingerprint, Some(record)));
                }
            }
            GatewayKeyChange::Withdraw(fingerprints) => {
                for &fingerprint in fingerprints {
                    if !self.contains_key(&fingerprint) && !self.withdrawn.contains(&fingerprint) {
                        return Err(EntryError::UnknownGatewayKey);
                    }
                    next.set_record(fingerprint, None);
                    changed_records.push(StateRecord::GatewayKey(fingerprint, None));
                }
            }
            GatewayKeyChange::Require => {
                next.is_required = true;
                changed_records.push(StateRecord::GatewayKeysRequired);
            }
        }
        if next.records.len() > GATEWAY_KEY_COUNT_MAX {
            return Err(EntryError::TooManyGatewayKeys);
        }
        Ok((next, changed_records))
    }

    /// Stores `record`, where `None` withdraws the key.
    pub(crate) fn set_record(&mut self, fingerprint: Digest, record: Option<GatewayKeyRecord>) {
        if let Some(record) = record {
            self.records.insert(fingerprint, record);
        } else {
            self.records.remove(&fingerprint);
            self.withdrawn.insert(fingerprint);
        }
    }

    fn add_key(&mut self, key: &GatewayKey, sequence: u64) -> Result<GatewayKeyRecord, EntryError> {
        let record = self
            .records
            .entry(key.fingerprint)
            .or_insert_with(|| GatewayKeyRecord {
                key: key.clone(),
                sequence,
            });
        // The zero fingerprint stands for a connection without a key.
        if record.key != *key
            || self.withdrawn.contains(&key.fingerprint)
            || key.fingerprint == Digest::ZERO
        {
            return Err(EntryError::GatewayKeyInUse);
        }
        Ok(record.clone())
    }
}
