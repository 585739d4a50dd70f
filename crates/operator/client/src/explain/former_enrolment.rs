//! Finds the site and the labels of a retired robot, which only the audit log still has.

use std::ops::ControlFlow;

use qlease_core::{RobotId, SiteId};
use qlease_registry::{Labels, RobotAction, RobotEvent};

use crate::Client;

/// The last values before retirement. A field is `None` if its log entry is unavailable.
#[derive(Default)]
pub(super) struct FormerEnrolment {
    pub(super) site_id: Option<SiteId>,
    pub(super) labels: Option<Labels>,
}

impl Client {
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
