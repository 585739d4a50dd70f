//! The segments that hold each commit until a checkpoint covers it.
//!
//! A commit is one frame, whose tag counts the commits. Each frame is synced before the next is
//! written. Therefore an invalid frame is a torn write if nothing valid follows it, and corruption
//! otherwise. The ledger's progress record shows whether a dropped last frame may have held a block.

use borsh::{BorshDeserialize, BorshSerialize};

use super::audit_log::{AUDIT_SEGMENTS, AuditPosition};
use super::directory::Directory;
use super::frame::FRAME_HEADER_BYTES;
use super::segment::{SEGMENT_HEADER_BYTES, Segment, SegmentSeries};
use super::{StorageError, Write};

pub(super) const COMMIT_SEGMENTS: SegmentSeries = SegmentSeries("commits-");

/// The start of a segment, with what the commits before it determine. A checkpoint stores one.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct LogPosition {
    pub(super) segment_index: u32,
    commit_count: u64,
    pub(super) audit_end: AuditPosition,
}

pub(super) struct CommitLog {
    segment: Segment,
    end_offset: u64,
    commit_count: u64,
    audit_end: AuditPosition,
    /// The bytes that were replayed or appended since the last durable checkpoint started.
    pending_size: u64,
    /// Whether the replay dropped an invalid last frame, which a torn write or damage can cause.
    pub(super) has_dropped_commit: bool,
}

impl CommitLog {
    /// Creates the first segment of both logs, for a database without a checkpoint.
    pub(super) fn create_logs(directory: &dyn Directory) -> Result<LogPosition, StorageError> {
        for series in [COMMIT_SEGMENTS, AUDIT_SEGMENTS] {
            for index in series.list_indexes(directory)? {
                if index > 0 || !series.is_empty(directory, index)? {
                    return Err(StorageError::Corrupt(
                        "state.redb is missing, or older than the log files".into(),
                    ));
                }
            }
        }
        COMMIT_SEGMENTS.create_segment(directory, 0)?;
        AUDIT_SEGMENTS.create_segment(directory, 0)?;
        Ok(LogPosition {
            segment_index: 0,
            commit_count: 0,
            audit_end: AuditPosition::START,
        })
    }

    /// Passes each commit from `start` on to `apply_writes`, and drops a torn last one.
    pub(super) fn replay(
        directory: &dyn Directory,
        start: LogPosition,
        mut apply_writes: impl FnMut(Vec<Write>),
    ) -> Result<Self, StorageError> {
        let indexes = COMMIT_SEGMENTS.list_indexes(directory)?;
        let mut last_index = start
            .segment_index
            .max(indexes.last().copied().unwrap_or(0));
        COMMIT_SEGMENTS.check_presence(&indexes, start.segment_index..=last_index)?;
        // A segment is created only after the last commit of its predecessor is synced.
        let may_be_torn = last_index == start.segment_index
            || !COMMIT_SEGMENTS.is_empty(directory, last_index)?;
        last_index -= u32::from(!may_be_torn);
        let mut log = Self {
            segment: COMMIT_SEGMENTS.open_segment(directory, start.segment_index)?,
            end_offset: SEGMENT_HEADER_BYTES,
            commit_count: start.commit_count,
            audit_end: start.audit_end,
            pending_size: 0,
            has_dropped_commit: false,
        };
        while log.segment.index < last_index {
            log.replay_segment(false, &mut apply_writes)?;
            log.segment = COMMIT_SEGMENTS.open_segment(directory, log.segment.index + 1)?;
        }
        log.replay_segment(may_be_torn, &mut apply_writes)?;
        if may_be_torn {
            log.segment.truncate_durably(log.end_offset)?;
        } else {
            // The header of the empty segment may be torn.
            log.create_next_segment(directory)?;
        }
        remove_covered_segments(directory, start)?;
        Ok(log)
    }

    /// Returns the frame of the next commit.
    pub(super) fn encode_commit(
        &self,
        writes: &[Write],
        audit_end: AuditPosition,
    ) -> Result<Vec<u8>, StorageError> {
        let (codec, mut frame) = (self.segment.codec, Vec::new());
        borsh::to_vec(&(audit_end, writes))
            .and_then(|data| codec.append_frame(self.commit_count, &data, &mut frame))
            .map_err(self.segment.attach_path())?;
        Ok(frame)
    }

    /// Makes that `frame` durable. The audit log must be synced up to `audit_end`.
    pub(super) fn append_commit(
        &mut self,
        frame: &[u8],
        audit_end: AuditPosition,
    ) -> Result<(), StorageError> {
        self.segment.write_durably(self.end_offset, frame)?;
        self.count_commit(frame.len(), audit_end);
        Ok(())
    }

    /// Continues in a new segment, and returns its start for the checkpoint of all earlier ones.
    pub(super) fn start_segment(
        &mut self,
        directory: &dyn Directory,
        is_checkpoint_durable: bool,
    ) -> Result<LogPosition, StorageError> {
        self.create_next_segment(directory)?;
        if is_checkpoint_durable {
            self.pending_size = 0;
        }
        Ok(LogPosition {
            segment_index: self.segment.index,
            commit_count: self.commit_count,
            audit_end: self.audit_end,
        })
    }

    pub(super) fn get_pending_size(&self) -> u64 {
        self.pending_size
    }

    pub(super) fn get_audit_end(&self) -> AuditPosition {
        self.audit_end
    }

    fn create_next_segment(&mut self, directory: &dyn Directory) -> Result<(), StorageError> {
        self.segment = COMMIT_SEGMENTS.create_segment(directory, self.segment.index + 1)?;
        self.end_offset = SEGMENT_HEADER_BYTES;
        Ok(())
    }

    fn replay_segment(
        &mut self,
        may_be_torn: bool,
        apply_writes: &mut impl FnMut(Vec<Write>),
    ) -> Result<(), StorageError> {
        let contents = self.segment.read_contents()?;
        let codec = self.segment.codec;
        self.end_offset = SEGMENT_HEADER_BYTES;
        while let Some((tag, data)) = codec.parse_frame(&contents[self.end_offset as usize..])
            && tag == self.commit_count
            && let Ok((audit_end, writes)) = borsh::from_slice(data)
        {
            apply_writes(writes);
            self.count_commit(FRAME_HEADER_BYTES + data.len(), audit_end);
        }
        let remainder = &contents[self.end_offset as usize..];
        if !remainder.is_empty() && (!may_be_torn || codec.search_tags(remainder).next().is_some())
        {
            let description = format!("has an invalid commit at offset {}", self.end_offset);
            return Err(self.segment.create_corruption_error(&description));
        }
        self.has_dropped_commit |= !remainder.is_empty();
        Ok(())
    }

    fn count_commit(&mut self, frame_size: usize, audit_end: AuditPosition) {
        self.end_offset += frame_size as u64;
        self.pending_size += frame_size as u64;
        self.commit_count += 1;
        self.audit_end = audit_end;
    }
}

/// Removes the segments before `checkpoint`, which must be durable.
pub(super) fn remove_covered_segments(
    directory: &dyn Directory,
    checkpoint: LogPosition,
) -> Result<(), StorageError> {
    let indexes = COMMIT_SEGMENTS.list_indexes(directory)?;
    indexes
        .range(..checkpoint.segment_index)
        .try_for_each(|index| COMMIT_SEGMENTS.remove_segment(directory, *index))
}
