//! The permanent record of one robot ID (R5).

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize, io};
use qlease_core::{
    Admission, Digest, Grant, GrantIndex, GrantTerms, RobotId, SiteId, WallTime, ZoneSet,
};
use serde::{Deserialize, Serialize};

use crate::{Labels, RobotAction};

/// What the cluster knows about a robot ID. The default value is the state of an unknown ID.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RobotRecord {
    /// The number of entries that were applied to the ID.
    pub version: u64,
    /// Whether the robot has a grant.
    pub status: RobotStatus,
    /// The audit log sequence of the latest change.
    pub last_sequence: u64,
    /// Absent before enrolment and after retirement.
    pub enrolment: Option<Enrolment>,
}

/// The life cycle state of a robot ID.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum RobotStatus {
    /// No key is bound to the ID.
    #[default]
    Unenrolled,
    /// The robot has a grant.
    Active,
    /// The robot has no grant until it is reinstated.
    Revoked,
    /// The robot has no key, and its ID cannot be enrolled until an administrator releases it.
    Retired,
    /// The robot is moving here from another cell, and has no grant yet.
    Incoming,
    /// The robot has moved to another cell, and can return.
    Departed,
    /// The robot's grant has ended (R15). A record never has it: see [`RobotRecord::get_status_at`].
    Expired,
    /// The ID belongs to a site that the reader's key cannot read (R16). Only answers have it.
    Unreadable,
}

/// The key and placement of an enrolled robot. A revoked robot keeps them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Enrolment {
    /// The hash of the robot's public key.
    pub key_hash: Digest,
    /// The robot's site.
    pub site_id: SiteId,
    /// The leaf that the site reserves for the robot.
    pub grant_index: GrantIndex,
    /// The robot's version when something other than its labels last changed.
    pub grant_version: u64,
    /// The zones to which the robot is admitted.
    pub zones: ZoneSet,
    /// The end times and the mark of the robot's grant.
    pub terms: GrantTerms,
    /// The robot's labels.
    pub labels: Labels,
}

impl Enrolment {
    /// Returns a copy of the zones and terms.
    pub fn to_admission(&self) -> Admission {
        Admission {
            zones: self.zones.clone(),
            terms: self.terms.clone(),
        }
    }

    /// Returns whether the robot has the zones of `admission`, each with the same end of its own.
    pub fn has_admission(&self, admission: &Admission) -> bool {
        self.to_admission().add_zones(admission) == self.to_admission()
    }

    pub(crate) fn create_grant(&self, robot_id: &RobotId) -> Grant {
        Grant {
            robot: robot_id.clone(),
            index: self.grant_index,
            key_hash: self.key_hash,
            zones: self.zones.clone(),
            terms: self.terms.clone(),
            version: self.grant_version,
        }
    }

    fn set_admission(&mut self, Admission { zones, terms }: Admission) {
        self.terms = terms.retain_zone_ends(|zone_id| zones.contains(zone_id));
        self.zones = zones;
    }
}

impl BorshSerialize for Enrolment {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let fields = (
            self.key_hash,
            self.site_id,
            self.grant_index,
            self.grant_version,
        );
        BorshSerialize::serialize(&fields, writer)?;
        self.terms.write_admission(&self.zones, writer)?;
        BorshSerialize::serialize(&self.labels, writer)
    }
}

impl BorshDeserialize for Enrolment {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (key_hash, site_id, grant_index, grant_version, Admission { zones, terms }, labels) =
            BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            key_hash,
            site_id,
            grant_index,
            grant_version,
            zones,
            terms,
            labels,
        })
    }
}

impl RobotRecord {
    /// Returns the robot's site, if it is enrolled.
    pub fn get_site_id(&self) -> Option<SiteId> {
        self.enrolment.as_ref().map(|enrolment| enrolment.site_id)
    }

    /// Returns the status that operators see at `time`.
    pub fn get_status_at(&self, time: WallTime) -> RobotStatus {
        let end = (self.get_active_enrolment()).and_then(|enrolment| enrolment.terms.get_end());
        match end {
            Some(end) if end <= time => RobotStatus::Expired,
            _ => self.status,
        }
    }

    /// Returns the enrolment if the robot has a grant.
    pub fn get_active_enrolment(&self) -> Option<&Enrolment> {
        self.enrolment
            .as_ref()
            .filter(|_| self.status == RobotStatus::Active)
    }

    /// Creates the robot's grant, if it has one.
    pub fn create_grant(&self, robot_id: &RobotId) -> Option<Grant> {
        self.get_active_enrolment()
            .map(|enrolment| enrolment.create_grant(robot_id))
    }

    /// Applies an `action` that is known to be valid. `grant_index` is the robot's leaf afterwards.
    pub(crate) fn apply_action(
        &mut self,
        action: &RobotAction,
        grant_index: GrantIndex,
        has_revocations: impl Fn() -> bool,
    ) {
        match (action, &mut self.enrolment) {
            (
                RobotAction::Enrol {
                    key_hash,
                    site_id,
                    admission,
                    labels,
                    ..
                }
                | RobotAction::EnrolRevoked {
                    key_hash,
                    site_id,
                    admission,
                    labels,
                    ..
                },
                _,
            ) => {
                if self.status == RobotStatus::Unenrolled {
                    self.status = RobotStatus::Active;
                }
                self.enrolment = Some(Enrolment {
                    key_hash: *key_hash,
                    site_id: *site_id,
                    grant_index,
                    grant_version: self.version,
                    zones: admission.zones.clone(),
                    terms: admission.terms.clone(),
                    labels: labels.clone(),
                });
            }
            (RobotAction::Admit { admission, .. }, Some(enrolment)) => {
                enrolment.set_admission(enrolment.to_admission().add_zones(admission))
            }
            (RobotAction::SetAdmission { admission, .. }, Some(enrolment)) => {
                enrolment.set_admission(admission.clone())
            }
            (RobotAction::RemoveZones { site_id, zones }, Some(enrolment))
                if enrolment.site_id == *site_id =>
            {
                zones
                    .iter()
                    .for_each(|zone_id| enrolment.zones.remove(zone_id));
                enrolment.set_admission(enrolment.to_admission());
            }
            _ if action.is_revocation()
                && !matches!(self.status, RobotStatus::Retired | RobotStatus::Incoming) =>
            {
                self.status = RobotStatus::Revoked;
            }
            (RobotAction::Receive(arrival), _) => {
                self.status = RobotStatus::Incoming;
                self.enrolment = Some(Enrolment {
                    key_hash: arrival.transfer.key_hash,
                    site_id: arrival.site_id,
                    grant_index,
                    grant_version: self.version,
                    zones: arrival.zones.clone(),
                    terms: arrival.terms.clone(),
                    labels: arrival.labels.clone(),
                });
            }
            (RobotAction::Activate { .. }, _) if has_revocations() => {
                self.status = RobotStatus::Revoked
            }
            (RobotAction::Activate { .. }, _) => self.status = RobotStatus::Active,
            (RobotAction::Depart(_) | RobotAction::CancelTransfer { .. }, _) => {
                (self.status, self.enrolment) = (RobotStatus::Departed, None);
            }
            (RobotAction::Release { .. }, _) | (RobotAction::Reinstate { .. }, None) => {
                (self.status, self.enrolment) = (RobotStatus::Unenrolled, None);
            }
            (RobotAction::Reinstate { .. }, Some(_)) => self.status = RobotStatus::Active,
            (RobotAction::Move { site_id, zones, .. }, Some(enrolment)) => {
                let is_same_site = enrolment.site_id == *site_id;
                (enrolment.site_id, enrolment.grant_index) = (*site_id, grant_index);
                enrolment.set_admission(Admission {
                    zones: zones.clone(),
                    terms: enrolment.terms.clone().retain_zone_ends(|_| is_same_site),
                });
            }
            (RobotAction::Retire | RobotAction::RetireInactive { .. }, _) => {
                (self.status, self.enrolment) = (RobotStatus::Retired, None);
            }
            (RobotAction::RotateKey { key_hash, .. }, Some(enrolment)) => {
                enrolment.key_hash = *key_hash
            }
            (RobotAction::SetLabels { labels, .. }, Some(enrolment)) => {
                enrolment.labels = labels.clone()
            }
            _ => {}
        }
    }
}

impl RobotStatus {
    /// Returns whether another cell owns the robot, or will once its move ends.
    pub fn is_of_transfer(self) -> bool {
        matches!(self, Self::Incoming | Self::Departed)
    }

    fn get_name(self) -> &'static str {
        match self {
            Self::Unenrolled => "unenrolled",
            Self::Active => "active",
            Self::Revoked => "revoked",
            Self::Retired => "retired",
            Self::Incoming => "incoming",
            Self::Departed => "departed",
            Self::Expired => "expired",
            Self::Unreadable => "unreadable",
        }
    }
}

impl fmt::Display for RobotStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.get_name())
    }
}

/// Text is not the name of a [`RobotStatus`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "status is {0:?}, expected active, expired, revoked, retired or unenrolled, or with cells incoming or departed"
)]
pub struct UnknownStatusError(String);

impl RobotStatus {
    /// Returns whether a list can show `text` as a status. No input has [`Self::Unreadable`].
    pub fn is_listed_name(text: &str) -> bool {
        text.parse::<Self>().is_ok() || Self::Unreadable.get_name().eq_ignore_ascii_case(text)
    }
}

impl FromStr for RobotStatus {
    type Err = UnknownStatusError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        [
            Self::Active,
            Self::Revoked,
            Self::Retired,
            Self::Unenrolled,
            Self::Incoming,
            Self::Departed,
            Self::Expired,
        ]
        .into_iter()
        .find(|status| status.get_name().eq_ignore_ascii_case(text))
        .ok_or_else(|| UnknownStatusError(text.into()))
    }
}
