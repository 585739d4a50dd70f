//! The segments that hold the values of [`Table::Audit`], each written once and never moved.
//!
//! The table itself holds a value's location. A commit syncs its values here before the commit log
//! refers to them, so whatever follows the last commit's [`AuditPosition`] is unused. The oldest
//! segments are removed once a durable checkpoint has no location in them.

use std::ops::ControlFlow;
use std::sync::{Arc, Mutex, PoisonError};

use borsh::{BorshDeserialize, BorshSerialize};

use super::directory::Directory;
use super::frame::FRAME_HEADER_BYTES;
use super::segment::{SEGMENT_HEADER_BYTES, Segment, SegmentSeries};
use super::task_queue::TaskQueue;
use super::{StorageError, Table, View, Visitor, Write};

pub(super) const AUDIT_SEGMENTS: SegmentSeries = SegmentSeries("audit-");

/// The first byte of a location. An entry that release 0.1 or 0.2 stored in the table starts with 1.
const LOCATION_TAG: u8 = 0xff;

/// An offset in a segment.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct AuditPosition {
    segment_index: u32,
    offset: u64,
}

impl AuditPosition {
    pub(super) const START: Self = Self {
        segment_index: 0,
        offset: SEGMENT_HEADER_BYTES,
    };
}

/// [`LOCATION_TAG`], the position of the frame and the length of its data.
type Location = (u8, AuditPosition, u32);
const LOCATION_BYTES: usize = 17;

pub(super) struct AuditWriter {
    segment: Segment,
    end_offset: u64,
    pending_writes: TaskQueue,
}

pub(super) struct AuditReader {
    directory: Arc<dyn Directory>,
    /// Only one segment stays open, so that open files and the start time do not follow the history.
    last_segment: Mutex<Option<Segment>>,
}

/// A view that returns audit entries in place of their locations.
pub(super) struct ResolvingView<V> {
    pub(super) tables: V,
    pub(super) reader: Arc<AuditReader>,
}

impl AuditWriter {
    /// Continues the log at `end`, the position of the last commit, after which the view is `tables`.
    pub(super) fn open(
        directory: &dyn Directory,
        tables: &dyn View,
        end: AuditPosition,
    ) -> Result<Self, StorageError> {
        let mut first_index = end.segment_index;
        tables.scan(Table::Audit, &[], &mut |_, stored| {
            first_index = get_segment_index(stored);
            ControlFlow::Break(())
        })?;
        let indexes = AUDIT_SEGMENTS.list_indexes(directory)?;
        AUDIT_SEGMENTS.check_presence(&indexes, first_index..=end.segment_index)?;
        let segment = AUDIT_SEGMENTS.open_segment(directory, end.segment_index)?;
        if segment.get_length()? < end.offset {
            return Err(segment.create_corruption_error("is truncated"));
        }
        Ok(Self {
            segment,
            end_offset: end.offset,
            pending_writes: TaskQueue::default(),
        })
    }

    pub(super) fn get_end(&self) -> AuditPosition {
        AuditPosition {
            segment_index: self.segment.index,
            offset: self.end_offset,
        }
    }

    /// Starts to append the audit values of `writes`, and replaces each with its location. A segment
    /// ends with the call that reaches `segment_size`.
    pub(super) fn stage_values(
        &mut self,
        directory: &dyn Directory,
        writes: &mut [Write],
        segment_size: u64,
        has_thread: bool,
    ) -> Result<(), StorageError> {
        let values = Vec::from_iter(writes.iter_mut().filter_map(|write| match write {
            Write::Put(Table::Audit, _, value) => Some(value),
            _ => None,
        }));
        if values.is_empty() {
            return Ok(());
        }
        if self.end_offset >= segment_size {
            self.segment = AUDIT_SEGMENTS.create_segment(directory, self.segment.index + 1)?;
            self.end_offset = SEGMENT_HEADER_BYTES;
        }
        let (segment, start, mut entries) = (self.segment.clone(), self.end_offset, Vec::new());
        for value in values {
            let location: Location = (LOCATION_TAG, self.get_end(), value.len() as u32);
            self.end_offset += (FRAME_HEADER_BYTES + value.len()) as u64;
            entries.push(std::mem::replace(value, Vec::with_capacity(LOCATION_BYTES)));
            location.serialize(value).map_err(segment.attach_path())?;
        }
        let byte_count = (self.end_offset - start) as usize;
        self.pending_writes.push_task(has_thread, move || {
            let mut frames = Vec::with_capacity(byte_count);
            for entry in entries {
                let offset = start + frames.len() as u64;
                segment
                    .codec
                    .append_frame(offset, &entry, &mut frames)
                    .map_err(segment.attach_path())?;
            }
            // Neither a reader nor the next start could use the frames without the header's salt.
            segment.repair_header()?;
            segment.write_durably(start, &frames)
        });
        Ok(())
    }

    /// Returns when the log is durable up to [`Self::get_end`].
    pub(super) fn wait_for_sync(&mut self) -> Result<(), StorageError> {
        self.pending_writes.wait_for_tasks()
    }
}

impl AuditReader {
    pub(super) fn new(directory: Arc<dyn Directory>) -> Self {
        Self {
            directory,
            last_segment: Mutex::default(),
        }
    }

    /// Closes the open segment, whose space its removal would otherwise not free.
    fn close_segment(&self) {
        *(self.last_segment.lock()).unwrap_or_else(PoisonError::into_inner) = None;
    }

    /// Removes the segments before the first that `checkpoint` uses. That must be durable, with the
    /// audit log's `end`, so no later commit refers to them either.
    pub(super) fn remove_unused_segments(
        &self,
        checkpoint: &dyn View,
        end: AuditPosition,
    ) -> Result<(), StorageError> {
        let indexes = AUDIT_SEGMENTS.list_indexes(&*self.directory)?;
        // A snapshot or a repair appends older entries after newer ones.
        let mut first_used_index = end.segment_index;
        checkpoint.scan(Table::Audit, &[], &mut |_, stored| {
            first_used_index = first_used_index.min(get_segment_index(stored));
            match indexes.first() < Some(&first_used_index) {
                true => ControlFlow::Continue(()),
                false => ControlFlow::Break(()),
            }
        })?;
        for index in indexes.range(..first_used_index) {
            AUDIT_SEGMENTS.remove_segment(&*self.directory, *index)?;
        }
        self.close_segment();
        Ok(())
    }

    fn resolve_value(&self, stored: &[u8]) -> Result<Vec<u8>, StorageError> {
        let Ok((LOCATION_TAG, position, length)) = borsh::from_slice::<Location>(stored) else {
            return Ok(stored.to_vec());
        };
        self.read_value(position, length).map_err(|error| {
            StorageError::UnreadableAuditEntry(match error {
                StorageError::Corrupt(description) => description,
                error => error.to_string(),
            })
        })
    }

    fn read_value(&self, position: AuditPosition, length: u32) -> Result<Vec<u8>, StorageError> {
        let mut last_segment = self
            .last_segment
            .lock()
            .unwrap_or_else(PoisonError::into_inner);
        let segment = match &mut *last_segment {
            Some(segment) if segment.index == position.segment_index => segment,
            other => {
                other.insert(AUDIT_SEGMENTS.open_segment(&*self.directory, position.segment_index)?)
            }
        };
        let frame = segment.read_bytes(position.offset, FRAME_HEADER_BYTES + length as usize)?;
        match segment.codec.parse_frame(&frame) {
            Some((offset, value)) if offset == position.offset => Ok(value.to_vec()),
            _ => Err(segment.create_corruption_error(&format!(
                "has an invalid entry at offset {}",
                position.offset
            ))),
        }
    }
}

impl<V: View> View for ResolvingView<V> {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Vec<u8>>, StorageError> {
        match self.tables.get(table, key)? {
            Some(stored) if table == Table::Audit => self.reader.resolve_value(&stored).map(Some),
            value => Ok(value),
        }
    }

    fn has_digest_prefix(&self, prefix: [u8; 8]) -> Result<bool, StorageError> {
        self.tables.has_digest_prefix(prefix)
    }

    fn find_first_key(&self, table: Table) -> Result<Option<Vec<u8>>, StorageError> {
        self.tables.find_first_key(table)
    }

    fn scan(
        &self,
        table: Table,
        first_key: &[u8],
        visitor: &mut Visitor<'_>,
    ) -> Result<(), StorageError> {
        if table != Table::Audit {
            return self.tables.scan(table, first_key, visitor);
        }
        let mut result = Ok(());
        self.tables
            .scan(
                table,
                first_key,
                &mut |key, stored| match self.reader.resolve_value(stored) {
                    Ok(value) => visitor(key, &value),
                    Err(error) => {
                        result = Err(error);
                        ControlFlow::Break(())
                    }
                },
            )?;
        result
    }
}

/// Returns the segment of the `stored` location, or 0 for an entry that is in the table itself.
fn get_segment_index(stored: &[u8]) -> u32 {
    match borsh::from_slice::<Location>(stored) {
        Ok((LOCATION_TAG, position, _)) => position.segment_index,
        _ => 0,
    }
}
