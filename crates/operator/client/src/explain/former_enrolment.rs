//! Finds the site and the labels of a retired robot, which only the audit log still has.

use qlease_core::{RobotId, SiteId};
use qlease_registry::{Labels, Outcome, RobotAction, RobotEvent};

use crate::Client;
use crate::log::LogReader;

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
        let mut next_sequence = history.last().map(|event| event.sequence);
        while (former.site_id.is_none() || former.labels.is_none())
            && let Some(sequence) = next_sequence.take()
            && let Ok(Some(entries)) = LogReader::new(self, sequence, sequence).read_page().await
            && let Some(entry) = entries.first()
        {
            let changes = entry.signed.decision.command.get_robot_changes();
            for (change, outcome) in changes.iter().zip(&entry.record.outcomes).rev() {
                if change.robot_id == *robot_id
                    && let Outcome::Applied {
                        previous_sequence, ..
                    } = outcome
                {
                    former.add_older_action(&change.action);
                    next_sequence = Some(*previous_sequence);
                }
            }
        }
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
