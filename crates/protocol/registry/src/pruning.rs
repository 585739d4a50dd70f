//! Moves the start of the audit log to the end of an archive.
//!
//! Replicas cannot see the archive, so the change needs the approval threshold. From then on every
//! query answers as if the earlier entries and results were gone, whenever a replica deletes them.
//! The digest of each pruned decision stays for ever, so that none applies again (R5).
//!
//! The state also keeps each robot as it was at the last pruning, its *base*, from which a reader can
//! replay the later entries. A base is written at the robot's first change after that, and only a query reads it.

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::{Epoch, RobotId, WallTime};

use crate::limits::PAGE_SIZE_BYTES;
use crate::query::create_range_after;
use crate::records::{StateRecord, compute_encoded_size, decode_record};
use crate::{
    BlockStamp, Command, ConfigurationChange, DecisionRecord, EntryError, Lineage, LogHead,
    RecordSource, Registry, RobotDetails, RobotRecord, StorageError, Table, find_decision_record,
};

/// The last decision of an archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArchiveEnd {
    /// The end of the log after the decision.
    pub head: LogHead,
    /// The epoch after it.
    pub epoch: Epoch,
    /// Its block.
    pub block: BlockStamp,
}

/// A page of the robots as they were at the last pruning, without their facts.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BaseRobotPage {
    /// The decision that pruned the log, or 0.
    pub sequence: u64,
    /// The robots in ID order. One that was unknown then has the default details.
    pub robots: Vec<(RobotId, RobotDetails)>,
    /// Whether further robots follow.
    pub has_more: bool,
}

impl From<&DecisionRecord> for ArchiveEnd {
    fn from(record: &DecisionRecord) -> Self {
        Self {
            head: LogHead::from(record),
            epoch: record.epoch,
            block: record.get_block_stamp(),
        }
    }
}

impl ArchiveEnd {
    /// Returns whether the log shows that every decision up to this one committed before `time`.
    pub fn is_before(&self, time: WallTime) -> bool {
        (self.block.time).is_some_and(|block_time| block_time.log_time < time)
    }
}

impl Lineage {
    /// Returns the head before the first stored entry, unless that is the genesis state's.
    pub fn get_start_head(&self) -> Option<LogHead> {
        (self.pruned.map(|end| end.head)).or(self.log_start.map(|start| start.head))
    }

    /// Returns the sequence before the first stored entry.
    pub fn get_start_sequence(&self) -> u64 {
        self.get_start_head().map_or(0, |head| head.sequence)
    }
}

impl Command {
    /// Returns whether the command prunes up to a decision of which `source` has no such record.
    pub(crate) fn has_unknown_archive_end(
        &self,
        source: &dyn RecordSource,
    ) -> Result<bool, StorageError> {
        let Self::Configure {
            change: ConfigurationChange::PruneLog(end),
            ..
        } = self
        else {
            return Ok(false);
        };
        let record = find_decision_record(source, &end.head.decision_digest)?;
        Ok(record.is_none_or(|record| ArchiveEnd::from(&record) != *end))
    }
}

impl Registry {
    /// Returns the sequence of the last pruned decision, or 0.
    pub fn get_pruned_sequence(&self) -> u64 {
        self.lineage.pruned.map_or(0, |end| end.head.sequence)
    }

    /// Returns the record to persist. Replicas delete pruned results at different times, so they agree
    /// on `is_end_unknown` only for an `end` after the log's start.
    pub(crate) fn prune_log(
        &mut self,
        end: &ArchiveEnd,
        is_end_unknown: bool,
    ) -> Result<StateRecord, EntryError> {
        let sequence = self.get_start_sequence();
        if end.head.sequence <= sequence {
            return Err(EntryError::AlreadyPruned { sequence });
        }
        if is_end_unknown {
            return Err(EntryError::UnknownArchiveEnd);
        }
        (self.lineage.pruned, self.pruning_sequence) = (Some(*end), self.log_head.sequence + 1);
        Ok(StateRecord::PrunedLog(Some(*end), self.pruning_sequence))
    }

    /// Creates the record to persist before a change of `record`, if that is its first since the last pruning.
    pub(crate) fn create_robot_base(
        &self,
        robot_id: &RobotId,
        record: &RobotRecord,
    ) -> Option<StateRecord> {
        (1..self.pruning_sequence)
            .contains(&record.last_sequence)
            .then(|| {
                StateRecord::RobotBase(
                    robot_id.clone(),
                    self.create_base_details(robot_id, record).into(),
                )
            })
    }

    pub(crate) fn list_base_robots(
        &self,
        cursor: Option<&RobotId>,
        source: &dyn RecordSource,
    ) -> Result<BaseRobotPage, StorageError> {
        let mut remaining = self.robots.range::<RobotId, _>(create_range_after(cursor));
        let (mut robots, mut size) = (Vec::new(), 0);
        while size < PAGE_SIZE_BYTES
            && let Some((robot_id, record)) = remaining.next()
        {
            let details = match record.last_sequence < self.pruning_sequence {
                true => self.create_base_details(robot_id, record),
                false => read_robot_base(source, robot_id)?
                    .filter(|_| self.pruning_sequence > 0)
                    .unwrap_or_default(),
            };
            size += compute_encoded_size(&(robot_id, &details));
            robots.push((robot_id.clone(), details));
        }
        Ok(BaseRobotPage {
            sequence: self.pruning_sequence,
            robots,
            has_more: remaining.next().is_some(),
        })
    }

    fn create_base_details(&self, robot_id: &RobotId, record: &RobotRecord) -> RobotDetails {
        RobotDetails {
            record: record.clone(),
            revocations: self.get_revocations(robot_id),
            ..RobotDetails::default()
        }
    }
}

fn read_robot_base(
    source: &dyn RecordSource,
    robot_id: &RobotId,
) -> Result<Option<RobotDetails>, StorageError> {
    let key = StateRecord::RobotBase(robot_id.clone(), Box::default()).encode_key();
    let value = source.get_record(Table::State, &key)?;
    Ok(match value.as_deref().map(decode_record).transpose()? {
        Some(StateRecord::RobotBase(_, details)) => Some(*details),
        _ => None,
    })
}
