//! The checksummed frames of the vote log and the segment files.
//!
//! ```text
//! frame = magic (4) | checksum (4) | tag (8) | length (4) | data
//! ```
//!
//! Each file has a random salt, which seeds the CRC-32. Without it a proposer could embed a valid
//! frame in a block, and make the remains of a torn write look like corruption.

use std::io;

pub(super) const FRAME_HEADER_BYTES: usize = 20;

/// The frame format of one file.
#[derive(Clone, Copy, Debug)]
pub(super) struct FrameCodec {
    /// Identifies the file's format; the last byte is its version.
    pub(super) magic: [u8; 4],
    pub(super) salt: [u8; 4],
}

impl FrameCodec {
    pub(super) fn generate(magic: [u8; 4]) -> Self {
        Self {
            magic,
            salt: qlease_core::signing_key::generate_random_bytes(),
        }
    }

    pub(super) fn append_frame(
        &self,
        tag: u64,
        data: &[u8],
        output: &mut Vec<u8>,
    ) -> io::Result<()> {
        let length = u32::try_from(data.len()).map_err(io::Error::other)?;
        output.extend(self.magic);
        output.extend(self.compute_checksum(tag, data));
        output.extend(tag.to_le_bytes());
        output.extend(length.to_le_bytes());
        output.extend_from_slice(data);
        Ok(())
    }

    /// Returns the tag and the data if `bytes` starts with a valid frame.
    pub(super) fn parse_frame<'a>(&self, bytes: &'a [u8]) -> Option<(u64, &'a [u8])> {
        let (checksum, bytes) = bytes.strip_prefix(&self.magic)?.split_first_chunk()?;
        let (tag, bytes) = bytes.split_first_chunk()?;
        let (length, bytes) = bytes.split_first_chunk()?;
        let tag = u64::from_le_bytes(*tag);
        let data = bytes.get(..u32::from_le_bytes(*length) as usize)?;
        (self.compute_checksum(tag, data) == *checksum).then_some((tag, data))
    }

    /// Iterates over the tags of the valid frames at any offset of `bytes`.
    pub(super) fn search_tags(&self, bytes: &[u8]) -> impl Iterator<Item = u64> {
        (0..bytes.len()).filter_map(|start| Some(self.parse_frame(&bytes[start..])?.0))
    }

    fn compute_checksum(&self, tag: u64, data: &[u8]) -> [u8; 4] {
        let mut hasher = crc32fast::Hasher::new_with_initial(u32::from_le_bytes(self.salt));
        hasher.update(&tag.to_le_bytes());
        hasher.update(data);
        hasher.finalize().to_le_bytes()
    }
}
