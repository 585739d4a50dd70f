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

    /// Iterates over the copies, up to the first that is truncated.
    pub fn iter_copies(self) -> impl Iterator<Item = &'a [u8]> {
        let mut remainder = self.copies;
        core::iter::from_fn(move || {
            let (size, tail) = remainder.split_first_chunk()?;
            let copy;
            (copy, remainder) = tail.split_at_checked(u16::from_le_bytes(*size).into())?;
            Some(copy)
        })
    }
}

/// The copies for one forwarding datagram.
#[derive(Debug, Default)]
pub struct ForwardingBuffer(Vec<u8>);

impl ForwardingBuffer {
    /// Appends `copy` if the datagram then still fits, and returns whether it did.
    #[must_use]
    pub fn try_push(&mut self, copy: &[u8]) -> bool {
        let size = HEADER_SIZE + self.0.len() + size_of::<u16>() + copy.len();
        if size <= DATAGRAM_SIZE_MAX {
            self.0.extend((copy.len() as u16).to_le_bytes());
            self.0.extend_from_slice(copy);
        }
        size <= DATAGRAM_SIZE_MAX
    }

    /// Appends the datagram to `output`.
    pub fn encode(&self, path_token: u64, output: &mut Vec<u8>) {
        output.extend(PREFIX);
        output.extend(path_token.to_le_bytes());
        output.extend_from_slice(&self.0);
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
        let (mut buffer, mut datagram) = (ForwardingBuffer::default(), Vec::new());
        let pushes = [100, 1087, 1086, 0].map(|size| buffer.try_push(&[1; 1087][..size]));
        assert_eq!(pushes, [true, false, true, false]);
        buffer.encode(7, &mut datagram);
        assert_eq!(datagram.len(), DATAGRAM_SIZE_MAX);
        for (size, expected) in [(1200, &[100, 1086][..]), (1199, &[100]), (11, &[])] {
            let forwarding = Forwarding::decode(&datagram[..size]).unwrap();
            assert_eq!(forwarding.path_token, 7);
            let sizes = Vec::from_iter(forwarding.iter_copies().map(<[u8]>::len));
            assert_eq!(sizes, expected);
        }
    }
}
