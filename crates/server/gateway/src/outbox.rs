//! A reusable buffer of outgoing datagrams.

use std::net::SocketAddr;
use std::ops::Range;

use qlease_core::radio::DATAGRAM_SIZE_MAX;

use crate::AddressPair;

/// Outgoing datagrams, stored back to back.
///
/// A *burst* is a run of datagrams for one destination in which all but the last have
/// [`DATAGRAM_SIZE_MAX`] bytes. That is the layout that UDP segmentation offload expects.
#[derive(Debug, Default)]
pub struct Outbox {
    bytes: Vec<u8>,
    bursts: Vec<(AddressPair, Range<usize>)>,
}

impl Outbox {
    /// Adds the burst that `write` appends to its argument, and returns the result of `write`.
    pub fn write_burst<T>(
        &mut self,
        destination: AddressPair,
        write: impl FnOnce(&mut Vec<u8>) -> T,
    ) -> T {
        let start = self.bytes.len();
        let result = write(&mut self.bytes);
        if self.bytes.len() > start {
            self.bursts.push((destination, start..self.bytes.len()));
        }
        result
    }

    /// Iterates over the single datagrams and their destinations.
    pub fn iter_datagrams(&self) -> impl Iterator<Item = (SocketAddr, &[u8])> {
        self.iter_chunks(1)
            .map(|(destination, datagram)| (destination.remote, datagram))
    }

    /// Iterates over the bursts, divided into parts of at most `datagram_count` datagrams.
    pub fn iter_chunks(&self, datagram_count: usize) -> impl Iterator<Item = (AddressPair, &[u8])> {
        self.bursts.iter().flat_map(move |(destination, range)| {
            self.bytes[range.clone()]
                .chunks(datagram_count * DATAGRAM_SIZE_MAX)
                .map(|chunk| (*destination, chunk))
        })
    }

    /// Returns the total size of the datagrams in bytes.
    pub fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }

    /// Removes every datagram and keeps the allocation.
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.bursts.clear();
    }
}
