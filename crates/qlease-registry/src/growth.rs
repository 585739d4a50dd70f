//! Bounds the permanent records that site operators can add to the state, which replicas hold in
//! memory. The counts follow from the robot records, so they are not stored.

use crate::limits::{RETIRED_KEY_COUNT_MAX, UNENROLLED_ID_COUNT_MAX};
use crate::{EntryError, Registry, RobotAction, RobotRecord, RobotStatus, Role};

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RecordCounts {
    enrolled: usize,
    /// IDs that are neither enrolled nor retired.
    unenrolled: usize,
    retired: usize,
}

impl RecordCounts {
    /// Returns the count that includes `record`.
    pub(crate) fn get_count_mut(&mut self, record: &RobotRecord) -> &mut usize {
        match (&record.enrolment, record.status) {
            (Some(_), _) => &mut self.enrolled,
            (None, RobotStatus::Retired) => &mut self.retired,
            (None, _) => &mut self.unenrolled,
        }
    }
}

impl Registry {
    /// Never rejects an entry that removes trust from an ID with a record (R5).
    pub(crate) fn check_growth(
        &self,
        role: &Role,
        record: &RobotRecord,
        action: &RobotAction,
    ) -> Result<(), EntryError> {
        if *role == Role::Administrator || !self.is_growth_limited {
            return Ok(());
        }
        let counts = self.record_counts;
        if let RobotAction::Enrol { .. } | RobotAction::RotateKey { .. } = action {
            if self.used_robot_keys.len() >= counts.enrolled + RETIRED_KEY_COUNT_MAX {
                return Err(EntryError::TooManyRetiredKeys);
            }
        } else if record.version == 0 && counts.unenrolled >= UNENROLLED_ID_COUNT_MAX {
            return Err(EntryError::TooManyUnenrolledIds);
        }
        Ok(())
    }
}
