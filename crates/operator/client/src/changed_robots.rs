//! Reports the robots that new decisions change, with little traffic for a site's uplink.

use std::collections::BTreeSet;
use std::time::Duration;

use qlease_core::{RobotId, SiteId};
use qlease_registry::{Labels, LogHead, Outcome, RobotAction, RobotChange};
use serde::Serialize;

use crate::log::LogReader;
use crate::{Client, ClientError, RobotView, SiteDirectory};

/// Every replica sends each record, so this many cost about as much as one set of handshakes.
const RECORD_COUNT_MAX: usize = 100;
/// The time of a full page of the log at 0.3 Mbit/s.
const SINGLE_SOURCE_DURATION: Duration = Duration::from_secs(30);

/// The robots that a range of decisions changes.
#[derive(Clone, Debug, Serialize)]
#[serde(untagged)]
pub enum ChangedRobots {
    /// The current state of each robot.
    Records(Vec<RobotView>),
    /// What the log itself says, because the robots are too many to read.
    Bulk(BulkChange),
}

/// An upper bound of what a range of decisions has changed.
#[derive(Clone, Debug, Default, Serialize)]
pub struct BulkChange {
    /// The current state of the robots of the range's small decisions, which the other fields omit.
    records: Vec<RobotView>,
    robot_ids: BTreeSet<RobotId>,
    /// The IDs that were enrolled in or moved to the site, or were created without any site.
    site_robot_ids: BTreeSet<RobotId>,
    /// The labels of each enrolment and label change.
    labels: Vec<Labels>,
    /// Whether the site can have gained a revoked robot.
    may_add_revoked: bool,
    /// Whether an ID can have been retired, released, blocked or moved to another site.
    may_remove_robots: bool,
}

impl Client {
    /// Returns the robots that the decisions from `first_sequence` to `head` change. `head` must be a
    /// result of [`Self::get_replicated_log_head`]. Reads `sites` again only if it lacks a robot's site.
    pub async fn list_changed_robots(
        &self,
        sites: &mut SiteDirectory,
        site_id: SiteId,
        first_sequence: u64,
        head: LogHead,
    ) -> Result<ChangedRobots, ClientError> {
        let mut reader = LogReader::new(self, first_sequence, head.sequence)
            .with_verified_head(head)
            .with_single_source_duration(SINGLE_SOURCE_DURATION);
        let (mut bulk, mut record_ids) = (BulkChange::default(), BTreeSet::new());
        while let Some(entries) = reader.read_page().await? {
            for entry in entries {
                let changes = entry.signed.decision.command.get_robot_changes();
                let applied =
                    Vec::from_iter(changes.iter().zip(&entry.record.outcomes).filter_map(
                        |(change, outcome)| match outcome {
                            Outcome::Applied {
                                previous_sequence, ..
                            } => Some((change, *previous_sequence == 0)),
                            _ => None,
                        },
                    ));
                let mut robot_ids = record_ids.clone();
                robot_ids.extend(applied.iter().map(|(change, _)| change.robot_id.clone()));
                if robot_ids.len() <= RECORD_COUNT_MAX {
                    record_ids = robot_ids;
                    continue;
                }
                for (change, is_new_id) in applied {
                    bulk.add_change(change, site_id, is_new_id);
                }
            }
        }
        let records = self
            .read_robot_views(sites, Vec::from_iter(record_ids))
            .await?;
        Ok(if bulk.robot_ids.is_empty() {
            ChangedRobots::Records(records)
        } else {
            ChangedRobots::Bulk(BulkChange { records, ..bulk })
        })
    }

    async fn read_robot_views(
        &self,
        sites: &mut SiteDirectory,
        robot_ids: Vec<RobotId>,
    ) -> Result<Vec<RobotView>, ClientError> {
        let robots = self.get_robots_with_ids(robot_ids).await?;
        let mut enrolments = robots
            .iter()
            .filter_map(|(_, record)| record.enrolment.as_ref());
        if !enrolments.all(|enrolment| sites.contains_site(enrolment.site_id)) {
            *sites = self.get_site_directory().await?;
        }
        let views = robots
            .iter()
            .map(|(id, record)| sites.describe_robot(id, record));
        Ok(views.collect())
    }
}

impl BulkChange {
    fn add_change(&mut self, change: &RobotChange, own_site_id: SiteId, is_new_id: bool) {
        self.robot_ids.insert(change.robot_id.clone());
        let mut is_site_robot = is_new_id;
        match &change.action {
            RobotAction::Enrol {
                labels, site_id, ..
            }
            | RobotAction::EnrolRevoked {
                labels, site_id, ..
            } => {
                self.labels.push(labels.clone());
                is_site_robot = *site_id == own_site_id;
                self.may_add_revoked |= matches!(change.action, RobotAction::EnrolRevoked { .. });
            }
            RobotAction::SetLabels { labels, .. } => self.labels.push(labels.clone()),
            RobotAction::Move { site_id, .. } => {
                is_site_robot = *site_id == own_site_id;
                self.may_add_revoked |= is_site_robot;
                self.may_remove_robots |= !is_site_robot;
            }
            RobotAction::Revoke => self.may_add_revoked = true,
            RobotAction::Block => (self.may_add_revoked, self.may_remove_robots) = (true, true),
            RobotAction::Retire
            | RobotAction::RetireInactive { .. }
            | RobotAction::Release { .. } => self.may_remove_robots = true,
            RobotAction::Admit { .. }
            | RobotAction::RemoveZones { .. }
            | RobotAction::Reinstate { .. }
            | RobotAction::RotateKey { .. }
            | RobotAction::LiftRevocation { .. } => {}
        }
        if is_site_robot {
            self.site_robot_ids.insert(change.robot_id.clone());
        }
    }
}
