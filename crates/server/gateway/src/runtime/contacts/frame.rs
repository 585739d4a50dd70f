//! The unit of both file formats: a little-endian `u32` length, a checksum and the encoded value.

use std::io::{self, ErrorKind, Read, Write};

use borsh::BorshSerialize;
use qlease_core::{Digest, codec};

const CHECKSUM_SIZE: usize = 8;

pub(super) struct Frame {
    checksum: [u8; CHECKSUM_SIZE],
    bytes: Vec<u8>,
}

impl Frame {
    /// A length that is 0 or over `size_max` is an unexpected end of the file.
    pub(super) fn read_frame(reader: &mut impl Read, size_max: usize) -> io::Result<Self> {
        let (mut length, mut checksum) = ([0; size_of::<u32>()], [0; CHECKSUM_SIZE]);
        reader.read_exact(&mut length)?;
        reader.read_exact(&mut checksum)?;
        let size = u32::from_le_bytes(length) as usize;
        if !(1..=size_max).contains(&size) {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let mut bytes = vec![0; size];
        reader.read_exact(&mut bytes)?;
        Ok(Self { checksum, bytes })
    }

    /// Returns the content if it is intact and of the format that `domain` names.
    pub(super) fn verify_bytes(&self, domain: &str) -> Option<&[u8]> {
        (compute_checksum(domain, &self.bytes) == self.checksum).then_some(&self.bytes)
    }
}

/// Returns the number of bytes written.
pub(super) fn write_frame(
    writer: &mut impl Write,
    domain: &str,
    value: &impl BorshSerialize,
) -> io::Result<u64> {
    let bytes = codec::encode(value);
    let length = (bytes.len() as u32).to_le_bytes();
    let frame = [&length[..], &compute_checksum(domain, &bytes), &bytes].concat();
    writer.write_all(&frame).map(|()| frame.len() as u64)
}

fn compute_checksum(domain: &str, bytes: &[u8]) -> [u8; CHECKSUM_SIZE] {
    Digest::compute(domain, bytes).get_prefix()
}
