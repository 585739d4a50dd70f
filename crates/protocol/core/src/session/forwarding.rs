//! The datagram in which a gateway copies robots' syncs to another gateway of its site.
//!
//! It is not authenticated. Each copy has its robot's tag for the receiver, so a sender can only
//! omit, delay or repeat what that robot wrote.

use alloc::vec::Vec;

use crate::DatagramType;
use crate::codec::FORMAT_VERSION;
use crate::radio::DATAGRAM_SIZE_MAX;

const PREFIX: [u8; 2] = [FORMAT_VERSION, DatagramType::ForwardedSyncs as u8];
const HEADER_SIZE: usize = PREFIX.len() + size_of::<u64>();
const COPIES_SIZE_MAX: usize = DATAGRAM_SIZE_MAX - HEADER_SIZE;

/// A decoded forwarding datagram.
#[derive(Clone, Copy, Debug)]
pub struct Forwarding<'a> {
    /// The sender's keyed hash of the destination address, by which it recognizes its own addresses.
    pub path_token: u64,
    copies: &'a [u8],
}

impl<'a> Forwarding<'a> {
    /// Returns `None` if `datagram` has another type, or an invalid size.
    pub fn decode(datagram: &'a [u8]) -> Option<Self> {
        let (token, copies) = datagram.strip_prefix(&PREFIX)?.split_first_chunk()?;
        (datagram.len() <= DATAGRAM_SIZE_MAX).then_some(Self {
            path_token: u64::from_le_bytes(*token),
            copies,
        })
    }

    /// Iterates over the copies, up to the first that is truncated, or empty like padding.
    pub fn iter_copies(self) -> impl Iterator<Item = &'a [u8]> {
        let mut remainder = self.copies;
        core::iter::from_fn(move || {
            let (size, tail) = remainder.split_first_chunk()?;
            let copy;
            (copy, remainder) = tail.split_at_checked(u16::from_le_bytes(*size).into())?;
            (!copy.is_empty()).then_some(copy)
        })
    }
}

/// The copies for a run of forwarding datagrams, all but the last of which are padded to
/// [`DATAGRAM_SIZE_MAX`] for segmentation offload.
#[derive(Debug, Default)]
pub struct ForwardingBuffer(Vec<u8>);

impl ForwardingBuffer {
    /// Appends `copy`, which must be a part of a sync, and so fits a datagram.
    pub fn push_copy(&mut self, copy: &[u8]) {
        let datagram_end = self.0.len().next_multiple_of(COPIES_SIZE_MAX);
        if self.0.len() + size_of::<u16>() + copy.len() > datagram_end {
            self.0.resize(datagram_end, 0);
        }
        self.0.extend((copy.len() as u16).to_le_bytes());
        self.0.extend_from_slice(copy);
    }

    /// Appends the datagrams to `output`.
    pub fn encode(&self, path_token: u64, output: &mut Vec<u8>) {
        for copies in self.0.chunks(COPIES_SIZE_MAX) {
            output.extend(PREFIX);
            output.extend(path_token.to_le_bytes());
            output.extend_from_slice(copies);
        }
    }

    /// Removes all copies.
    pub fn clear(&mut self) {
        self.0.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_fill_a_datagram_and_a_truncated_one_is_omitted() {
        let (mut buffer, mut burst) = (ForwardingBuffer::default(), Vec::new());
        for size in [100, 1086, 100, 1087, 5] {
            buffer.push_copy(&[1; 1087][..size]);
        }
        buffer.encode(7, &mut burst);
        let sizes = burst.chunks(DATAGRAM_SIZE_MAX).map(|datagram| {
            Vec::from_iter(
                Forwarding::decode(datagram)
                    .unwrap()
                    .iter_copies()
                    .map(<[u8]>::len),
            )
        });
        assert_eq!(
            Vec::from_iter(sizes),
            [&[100, 1086][..], &[100], &[1087, 5]]
        );
        for (size, expected) in [(1200, &[100, 1086][..]), (1199, &[100]), (11, &[])] {
            let forwarding = Forwarding::decode(&burst[..size]).unwrap();
            assert_eq!(forwarding.path_token, 7);
            let sizes = Vec::from_iter(forwarding.iter_copies().map(<[u8]>::len));
            assert_eq!(sizes, expected);
        }
    }
}
