//! Lists the changes of the robots that are or were in one site.

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::{RobotId, SiteId, WallTime};

use super::answer::create_range_after;
use crate::limits::SCANNED_ROBOT_COUNT_MAX;
use crate::{
    Labels, QueryResult, Registry, RobotDetails, RobotFacts, RobotRecord, RobotStatus, SiteRelation,
};

/// A full page from each of seven replicas takes about 2 s at 0.5 Mbit/s, and delays other reads so long.
const PAGE_ROW_COUNT_MAX: usize = 200;

/// Selects one page of [`SiteRobot`]s in ID order.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SiteRobotQuery {
    /// The site.
    pub site_id: SiteId,
    /// Only robots that have changed after this audit log sequence.
    pub after_sequence: u64,
    /// Whether to list the site's revoked robots, or all the others.
    pub is_revoked_member: bool,
    /// The cursor that the previous page ended with.
    pub cursor: Option<RobotId>,
}

/// A robot as one site sees it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SiteRobot {
    /// The robot's version.
    pub version: u64,
    /// Its status.
    pub status: RobotStatus,
    /// `None` if the robot may have left the site untrusted, but the facts do not say.
    pub relation: Option<SiteRelation>,
    /// Whether its facts omit changes under earlier rules.
    pub has_omitted_changes: bool,
    /// Its last labels. Empty unless it has a known relation to the site.
    pub labels: Labels,
    /// The hash of its key, if it is a proxied vehicle of the site.
    pub proxied_key_hash: Option<qlease_core::Digest>,
    /// The end of its grant, if it has one in the site (R15).
    pub end: Option<WallTime>,
}

impl SiteRobot {
    /// Describes the robot with `details` for `site_id`.
    pub fn from_details(details: &RobotDetails, site_id: SiteId) -> Self {
        let relation = Some(details.get_site_relation(site_id)).filter(|relation| {
            *relation != SiteRelation::Unrelated
                || !has_unknown_sites(&details.record, &details.facts)
        });
        let labels = details
            .get_last_labels()
            .filter(|_| relation.is_some_and(|relation| relation != SiteRelation::Unrelated));
        Self {
            version: details.record.version,
            status: details.record.status,
            relation,
            has_omitted_changes: details.facts.omitted_sequence > 0,
            labels: labels.cloned().unwrap_or_default(),
            proxied_key_hash: (details.record.enrolment.as_ref())
                .filter(|enrolment| {
                    relation == Some(SiteRelation::Member) && enrolment.terms.is_proxied()
                })
                .map(|enrolment| enrolment.key_hash),
            end: (details.record.get_active_enrolment())
                .filter(|_| relation == Some(SiteRelation::Member))
                .and_then(|enrolment| enrolment.terms.get_end()),
        }
    }
}

impl Registry {
    pub(super) fn list_site_robots(&self, query: &SiteRobotQuery) -> QueryResult {
        let mut remaining = self
            .robots
            .range::<RobotId, _>(create_range_after(query.cursor.as_ref()));
        let (mut rows, mut last_id) = (Vec::new(), None);
        for (robot_id, record) in remaining.by_ref().take(SCANNED_ROBOT_COUNT_MAX) {
            last_id = Some(robot_id);
            let is_member = record.get_site_id() == Some(query.site_id);
            let may_be_related = || {
                let facts = self.get_robot_facts(robot_id, record);
                facts
                    .former_sites
                    .iter()
                    .any(|site| site.site_id == query.site_id)
                    || has_unknown_sites(record, &facts)
            };
            if record.last_sequence > query.after_sequence
                && query.is_revoked_member == (is_member && record.status == RobotStatus::Revoked)
                && (is_member || record.version > 1 && may_be_related())
            {
                let details = self.get_robot_details(robot_id);
                rows.push((
                    robot_id.clone(),
                    SiteRobot::from_details(&details, query.site_id),
                ));
            }
            if rows.len() == PAGE_ROW_COUNT_MAX {
                break;
            }
        }
        QueryResult::SiteRobots {
            robots: rows,
            next_cursor: remaining.next().and(last_id.cloned()),
        }
    }
}

/// An import can retire an ID that never had a site.
fn has_unknown_sites(record: &RobotRecord, facts: &RobotFacts) -> bool {
    facts.omitted_sequence > 0 && !facts.has_been_active && record.status != RobotStatus::Active
        || record.status == RobotStatus::Retired && facts.former_sites.is_empty()
}
