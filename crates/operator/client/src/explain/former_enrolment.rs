//! Finds the site and the labels of a retired robot, which only the audit log still has.

use std::collections::HashMap;
use std::ops::ControlFlow;

use qlease_core::{RobotId, SiteId};
use qlease_registry::{Labels, RobotAction, RobotEvent};

use crate::{Client, ClientError};

/// The last values before retirement. A field is `None` if its log entry is unavailable.
#[derive(Default)]
pub(super) struct FormerEnrolment {
    pub(super) site_id: Option<SiteId>,
    pub(super) labels: Option<Labels>,
}

impl Client {
    /// Returns the sites of each of `robots` since its last enrolment. Each robot comes with the
    /// sequence of its latest change, and they share their reads of the log.
    pub async fn find_former_sites(
        &self,
        robots: Vec<(&RobotId, u64)>,
    ) -> Result<HashMap<RobotId, Vec<SiteId>>, ClientError> {
        let mut site_ids = HashMap::<_, Vec<_>>::new();
        let walk = self.walk_histories::<()>(robots, usize::MAX, |_, change, _| {
            let mut former = FormerEnrolment::default();
            former.add_older_action(&change.action);
            site_ids
                .entry(change.robot_id.clone())
                .or_default()
                .extend(former.site_id);
            // Only an enrolment has both.
            ControlFlow::Continue(former.site_id.is_none() || former.labels.is_none())
        });
        walk.await?;
        Ok(site_ids)
    }

    /// Searches `history`, and then the log entries of the robot that precede it.
    pub(super) async fn find_former_enrolment(
        &self,
        robot_id: &RobotId,
        history: &[RobotEvent],
    ) -> FormerEnrolment {
        let mut former = FormerEnrolment::default();
        history
            .iter()
            .for_each(|event| former.add_older_action(&event.action));
        let is_incomplete =
            |former: &FormerEnrolment| former.site_id.is_none() || former.labels.is_none();
        let oldest_event = history.last().filter(|_| is_incomplete(&former));
        let cursors = Vec::from_iter(oldest_event.map(|event| (robot_id, event.sequence)));
        let walk = self.walk_histories::<()>(cursors, usize::MAX, |_, change, _| {
            former.add_older_action(&change.action);
            ControlFlow::Continue(is_incomplete(&former))
        });
        walk.await.ok();
        former
    }
}

impl FormerEnrolment {
    fn add_older_action(&mut self, action: &RobotAction) {
        if let RobotAction::Enrol { site_id, .. }
        | RobotAction::EnrolRevoked { site_id, .. }
        | RobotAction::Move { site_id, .. } = action
        {
            self.site_id.get_or_insert(*site_id);
        }
        if let RobotAction::Enrol { labels, .. }
        | RobotAction::EnrolRevoked { labels, .. }
        | RobotAction::SetLabels { labels, .. } = action
        {
            self.labels.get_or_insert_with(|| labels.clone());
        }
    }
}
