//! One append-only file of the commit log or the audit log.
//!
//! ```text
//! segment = header frame | frame*
//! ```
//!
//! The header frame has no salt. Its tag is the segment's index, and its data is the salt.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;

use super::directory::Directory;
use super::frame::{FRAME_HEADER_BYTES, FrameCodec};
use super::{StorageError, StorageFile};

/// The offset of the first frame after the header.
pub(super) const SEGMENT_HEADER_BYTES: u64 = FRAME_HEADER_BYTES as u64 + 4;

const HEADER_CODEC: FrameCodec = FrameCodec {
    magic: *b"QSG\x01",
    salt: [0; 4],
};

/// The segments whose file names have this prefix.
#[derive(Clone, Copy)]
pub(super) struct SegmentSeries(pub(super) &'static str);

/// A file of frames. The vote log and the progress file are such files too, with index 0.
#[derive(Clone)]
pub(super) struct Segment {
    pub(super) index: u32,
    pub(super) codec: FrameCodec,
    file: Arc<dyn StorageFile>,
    path: PathBuf,
}

impl SegmentSeries {
    pub(super) fn list_indexes(
        self,
        directory: &dyn Directory,
    ) -> Result<BTreeSet<u32>, StorageError> {
        let names = directory
            .list_files()
            .map_err(StorageError::with_path(directory.get_path()))?;
        Ok(names
            .iter()
            .filter_map(|name| self.parse_name(name))
            .collect())
    }

    pub(super) fn parse_name(self, name: &str) -> Option<u32> {
        let index = name
            .strip_prefix(self.0)?
            .strip_suffix(".log")?
            .parse()
            .ok()?;
        (self.format_name(index) == name).then_some(index)
    }

    /// Durably creates an empty segment, in place of any with the same `index`.
    pub(super) fn create_segment(
        self,
        directory: &dyn Directory,
        index: u32,
    ) -> Result<Segment, StorageError> {
        let segment = self.open_file(directory, index)?;
        segment.file.set_length(0).map_err(segment.attach_path())?;
        segment.write_durably(0, &segment.encode_header()?)?;
        directory
            .sync()
            .map_err(StorageError::with_path(directory.get_path()))?;
        Ok(segment)
    }

    /// Opens a segment that [`Self::list_indexes`] has listed.
    pub(super) fn open_segment(
        self,
        directory: &dyn Directory,
        index: u32,
    ) -> Result<Segment, StorageError> {
        let mut segment = self.open_file(directory, index)?;
        let header = segment.read_bytes(0, SEGMENT_HEADER_BYTES as usize)?;
        segment.codec.salt = HEADER_CODEC
            .parse_frame(&header)
            .filter(|(tag, _)| *tag == u64::from(index))
            .and_then(|(_, salt)| salt.try_into().ok())
            .ok_or_else(|| segment.create_corruption_error("has an invalid header"))?;
        Ok(segment)
    }

    /// Returns whether the listed segment has nothing after its header, which may be torn.
    pub(super) fn is_empty(
        self,
        directory: &dyn Directory,
        index: u32,
    ) -> Result<bool, StorageError> {
        Ok(self.open_file(directory, index)?.get_length()? <= SEGMENT_HEADER_BYTES)
    }

    pub(super) fn remove_segment(
        self,
        directory: &dyn Directory,
        index: u32,
    ) -> Result<(), StorageError> {
        let name = self.format_name(index);
        directory
            .remove_file(&name)
            .map_err(StorageError::with_path(&directory.get_path().join(&name)))
    }

    /// Fails unless `indexes` has all of `expected`.
    pub(super) fn check_presence(
        self,
        indexes: &BTreeSet<u32>,
        mut expected: impl Iterator<Item = u32>,
    ) -> Result<(), StorageError> {
        match expected.find(|index| !indexes.contains(index)) {
            Some(index) => Err(StorageError::Corrupt(format!(
                "{} is missing",
                self.format_name(index)
            ))),
            None => Ok(()),
        }
    }

    fn open_file(self, directory: &dyn Directory, index: u32) -> Result<Segment, StorageError> {
        Segment::open(
            directory,
            &self.format_name(index),
            index,
            HEADER_CODEC.magic,
        )
    }

    fn format_name(self, index: u32) -> String {
        format!("{}{index:08}.log", self.0)
    }
}

impl Segment {
    /// Opens or creates the file `name`. The codec has a new salt.
    pub(super) fn open(
        directory: &dyn Directory,
        name: &str,
        index: u32,
        magic: [u8; 4],
    ) -> Result<Self, StorageError> {
        let path = directory.get_path().join(name);
        let file = directory
            .open_file(name)
            .map_err(StorageError::with_path(&path))?;
        Ok(Self {
            index,
            codec: FrameCodec::generate(magic),
            file: file.into(),
            path,
        })
    }

    /// Writes the header of a [`SegmentSeries`] segment again, without a sync, unless it is intact.
    pub(super) fn repair_header(&self) -> Result<(), StorageError> {
        let header = self.encode_header()?;
        if matches!(self.read_bytes(0, header.len()), Ok(stored) if stored == header) {
            return Ok(());
        }
        tracing::error!(path = %self.path.display(), "the segment's header is damaged; writing it again");
        self.write_bytes(0, &header)
    }

    fn encode_header(&self) -> Result<Vec<u8>, StorageError> {
        let mut header = Vec::new();
        HEADER_CODEC
            .append_frame(self.index.into(), &self.codec.salt, &mut header)
            .map_err(self.attach_path())?;
        Ok(header)
    }

    pub(super) fn get_length(&self) -> Result<u64, StorageError> {
        self.file.get_length().map_err(self.attach_path())
    }

    pub(super) fn read_contents(&self) -> Result<Vec<u8>, StorageError> {
        self.read_bytes(0, self.get_length()? as usize)
    }

    pub(super) fn read_bytes(&self, offset: u64, length: usize) -> Result<Vec<u8>, StorageError> {
        let mut bytes = vec![0; length];
        match self.file.read_bytes(offset, &mut bytes) {
            Err(error) if error.kind() == std::io::ErrorKind::UnexpectedEof => {
                Err(self.create_corruption_error("is truncated"))
            }
            result => result.map(|()| bytes).map_err(self.attach_path()),
        }
    }

    pub(super) fn write_durably(&self, offset: u64, frames: &[u8]) -> Result<(), StorageError> {
        self.write_bytes(offset, frames)?;
        self.sync()
    }

    pub(super) fn write_bytes(&self, offset: u64, frames: &[u8]) -> Result<(), StorageError> {
        self.file
            .write_bytes(offset, frames)
            .map_err(self.attach_path())
    }

    pub(super) fn sync(&self) -> Result<(), StorageError> {
        self.file.sync().map_err(self.attach_path())
    }

    /// Drops what follows `length`, and syncs what a killed process left in the page cache (R2).
    pub(super) fn truncate_durably(&self, length: u64) -> Result<(), StorageError> {
        self.file.set_length(length).map_err(self.attach_path())?;
        self.sync()
    }

    pub(super) fn create_corruption_error(&self, description: &str) -> StorageError {
        StorageError::Corrupt(format!("{} {description}", self.path.display()))
    }

    pub(super) fn attach_path(&self) -> impl Fn(std::io::Error) -> StorageError {
        StorageError::with_path(&self.path)
    }
}
