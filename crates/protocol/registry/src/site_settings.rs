//! A site's policy and map. Each affects every robot of the site, so both are configuration changes.

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::site_map::SiteMap;
use qlease_core::site_policy::{
    CONSERVATIVE_SPEED_RANGE_MM_S, POSE_PERIOD_RANGE_MS, SEPARATION_RANGE_MM,
};
use qlease_core::{SiteId, SitePolicy};

use crate::records::StateRecord;
use crate::validation::check_range;
use crate::{EntryError, Site, ValidationError};

/// A site's current policy, and the map that it names.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SiteSettings {
    /// The policy in the site's latest header.
    pub policy: SitePolicy,
    /// The map, which has no floor if the policy names none.
    pub map: SiteMap,
}

/// A replacement of a part of [`SiteSettings`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "`SitePolicy` describes the fields")]
pub enum SiteSettingsChange {
    /// Replaces every value of the policy other than the map.
    Policy {
        separation_mm: Option<u16>,
        conservative_speed_mm_s: Option<u16>,
        pose_period_ms: Option<u16>,
        is_enforced: bool,
    },
    /// Replaces all floors.
    Map(SiteMap),
}

impl SiteSettingsChange {
    pub(crate) fn validate(&self) -> Result<(), ValidationError> {
        match *self {
            Self::Map(ref map) => Ok(map.validate()?),
            Self::Policy {
                separation_mm,
                conservative_speed_mm_s,
                pose_period_ms,
                ..
            } => [
                ("separation in mm", separation_mm, SEPARATION_RANGE_MM),
                (
                    "conservative speed in mm/s",
                    conservative_speed_mm_s,
                    CONSERVATIVE_SPEED_RANGE_MM_S,
                ),
                ("pose period in ms", pose_period_ms, POSE_PERIOD_RANGE_MS),
            ]
            .into_iter()
            .try_for_each(|(parameter, value, range)| {
                let (minimum, maximum) = range.into_inner();
                let value = value.unwrap_or(minimum);
                check_range(parameter, value.into(), minimum.into(), maximum.into())
            }),
        }
    }

    /// Checks that the change can apply to `site`.
    pub(crate) fn check_site(&self, site: &Site) -> Result<(), EntryError> {
        match self {
            Self::Policy { .. } => Ok(()),
            Self::Map(map) => {
                site.check_zones(&map.iter_polygons().map(|polygon| polygon.zone).collect())
            }
        }
    }
}

impl SiteSettings {
    /// Applies `change`. Returns the record to persist, unless the site's header holds the result.
    pub(crate) fn apply_change(
        &mut self,
        site_id: SiteId,
        change: &SiteSettingsChange,
    ) -> Option<StateRecord> {
        match *change {
            SiteSettingsChange::Policy {
                separation_mm,
                conservative_speed_mm_s,
                pose_period_ms,
                is_enforced,
            } => {
                self.policy = SitePolicy {
                    separation_mm,
                    conservative_speed_mm_s,
                    pose_period_ms,
                    is_enforced,
                    map_hash: self.policy.map_hash,
                };
                None
            }
            SiteSettingsChange::Map(ref map) => {
                self.map = map.clone();
                self.policy.map_hash = self.compute_map_hash();
                Some(StateRecord::SiteMap(site_id, map.clone()))
            }
        }
    }

    /// Computes the value that [`SitePolicy::map_hash`] must have.
    pub(crate) fn compute_map_hash(&self) -> Option<qlease_core::Digest> {
        (!self.map.floors.is_empty()).then(|| self.map.compute_hash())
    }
}
