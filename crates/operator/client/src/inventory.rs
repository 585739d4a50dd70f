//! Bulk enrolment: CSV import and export.

mod csv_reader;
mod csv_writer;
mod dates;
mod import;
mod partial_dates;
mod possible_ends;
mod retired_keys;

use std::collections::BTreeMap;
use std::fmt;

use qlease_core::{Admission, Digest, GrantTerms, RobotId, SiteId, WallTime, ZoneSet};
use qlease_registry::{Enrolment, Labels, RobotAction, RobotChange, RobotStatus, SiteSummary};
use serde::Serialize;
use unicode_normalization::UnicodeNormalization;

pub use self::csv_reader::{
    CSV_SIZE_MAX, CsvError, decode_text, parse_dated_inventory, parse_inventory,
};
pub(crate) use self::csv_reader::{
    DELIMITERS, PREAMBLE_ROW_COUNT_MAX, normalize_column_name, read_records,
};
pub(crate) use self::csv_writer::{AUDIT_HEADER, CELL_COLUMN, INVENTORY_HEADER, TERMS_HEADER};
pub use self::csv_writer::{write_audit_csv, write_inventory_csv};
pub use self::dates::{DateOptions, DateOrder, find_time_zone};
pub use self::import::{ExistingRobots, ImportPlan, plan_import};
pub use self::possible_ends::PossibleEnds;
use crate::{InputError, SiteDirectory};

/// The content of a CSV file.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Inventory {
    /// The valid rows.
    pub rows: Vec<InventoryRow>,
    /// The line of each row that has only a retired key.
    pub retired_keys: BTreeMap<Digest, u64>,
    /// The invalid rows.
    pub errors: Vec<RowError>,
    /// The header names that are not known columns.
    pub ignored_columns: Vec<String>,
}

/// One robot of a CSV file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InventoryRow {
    /// The line on which the row starts, from 1.
    pub line: u64,
    /// The robot.
    pub id: RobotId,
    /// The robot's status, `Active` if the file has none.
    pub status: RobotStatus,
    /// Absent only if the robot is not active.
    pub enrolment: Option<NamedEnrolment>,
}

/// An enrolment with names in place of IDs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NamedEnrolment {
    /// The hash of the robot's public key.
    pub key_hash: Digest,
    /// The site name.
    pub site: String,
    /// The zone names.
    pub zones: Vec<String>,
    /// The labels, or `None` if the file has no such column.
    pub labels: Option<Labels>,
    /// The terms of the grant.
    pub terms: NamedTerms,
}

/// The terms of a row. A value is `None` if the file has no such column, and then stays as it is.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NamedTerms {
    /// The end of the grant.
    pub until: Option<Option<WallTime>>,
    /// The zones that have an end of their own.
    pub zones_until: Option<Vec<(String, WallTime)>>,
    /// The mark of a proxied vehicle.
    pub is_proxied: Option<bool>,
}

impl NamedEnrolment {
    pub(crate) fn find_site<'a>(
        &self,
        sites: &'a SiteDirectory,
    ) -> Result<&'a SiteSummary, InputError> {
        (sites.find_site(&self.site)).or_else(|_| sites.find_site(&compose_text(&self.site)))
    }

    /// Returns the site, the zones, and the terms that the row makes of the `current` ones. Finds each
    /// name as written, or else in composed form. A stored name can be in any form.
    fn find_grant(
        &self,
        sites: &SiteDirectory,
        current: Option<&Enrolment>,
    ) -> Result<(SiteId, Admission), InputError> {
        let site_id = self.find_site(sites)?.id;
        let find_zone = |name: &String| {
            (sites.find_zone(site_id, name))
                .or_else(|_| sites.find_zone(site_id, &compose_text(name)))
        };
        let zones: ZoneSet = self.zones.iter().map(find_zone).collect::<Result<_, _>>()?;
        let mut terms = current.map_or_else(GrantTerms::default, |current| {
            let keeps_zone_ends = current.site_id == site_id && self.terms.zones_until.is_none();
            (current.terms.clone()).retain_zone_ends(|zone| keeps_zone_ends && zones.contains(zone))
        });
        if let Some(end) = self.terms.until {
            terms = terms.with_end(end);
        }
        if let Some(is_proxied) = self.terms.is_proxied {
            terms = terms.with_proxied(is_proxied);
        }
        for (name, end) in self.terms.zones_until.iter().flatten() {
            terms = terms.with_zone_end(&ZoneSet::from_iter([find_zone(name)?]), Some(*end));
        }
        let terms = terms.retain_zone_ends(|zone| zones.contains(zone));
        if terms.is_too_large() {
            return Err(InputError::TooManyZoneEnds);
        }
        Ok((site_id, Admission { zones, terms }))
    }
}

/// Returns `text` in Unicode form NFC. That can add or remove separators, so parse the text first.
fn compose_text(text: &str) -> String {
    text.nfc().collect()
}

fn iter_composed_pairs(labels: &Labels) -> impl Iterator<Item = (&str, String)> {
    labels.iter().map(|(key, value)| (key, compose_text(value)))
}

/// Why one row cannot be imported.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct RowError {
    /// The line on which the row starts, from 1.
    pub line: u64,
    /// The cause.
    pub message: String,
}

impl fmt::Display for RowError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "line {}: {}", self.line, self.message)
    }
}

/// Plans the changes that take an unenrolled ID to `status`. They share one decision, so a robot
/// that ends up revoked never appears in a site header.
fn plan_creation(
    sites: &SiteDirectory,
    robot_id: &RobotId,
    expected_version: u64,
    status: RobotStatus,
    enrolment: Option<&NamedEnrolment>,
) -> Result<Vec<RobotChange>, InputError> {
    let mut actions = Vec::new();
    if let Some(enrolment) = enrolment {
        let (site_id, admission) = enrolment.find_grant(sites, None)?;
        actions.push(RobotAction::Enrol {
            expected_version,
            key_hash: enrolment.key_hash,
            site_id,
            admission,
            labels: enrolment.labels.clone().unwrap_or_default(),
        });
        actions.extend(get_removal_action(status));
    } else if let Some(removal) = get_removal_action(status) {
        // No other removal applies to an ID that was never enrolled.
        actions.push(RobotAction::Block);
        actions.extend((status == RobotStatus::Retired).then_some(removal));
    }
    Ok(create_changes(robot_id, actions))
}

fn get_removal_action(status: RobotStatus) -> Option<RobotAction> {
    match status {
        RobotStatus::Revoked | RobotStatus::Incoming | RobotStatus::Departed => {
            Some(RobotAction::Revoke)
        }
        RobotStatus::Retired => Some(RobotAction::Retire),
        RobotStatus::Active
        | RobotStatus::Expired
        | RobotStatus::Unenrolled
        | RobotStatus::Unreadable => None,
    }
}

fn create_changes(
    robot_id: &RobotId,
    actions: impl IntoIterator<Item = RobotAction>,
) -> Vec<RobotChange> {
    actions
        .into_iter()
        .map(|action| RobotChange {
            robot_id: robot_id.clone(),
            action,
        })
        .collect()
}
