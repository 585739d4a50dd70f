//! A reusable buffer of outgoing datagrams.

use std::net::SocketAddr;
use std::ops::Range;

use qlease_core::radio::FragmentSize;

use crate::AddressPair;

/// Outgoing datagrams, stored back to back.
///
/// A *burst* is a run of datagrams for one destination in which all but the last have the
/// datagram size of a [`FragmentSize`]. That is the layout that UDP segmentation offload expects.
#[derive(Debug, Default)]
pub struct Outbox {
    bytes: Vec<u8>,
    bursts: Vec<(AddressPair, FragmentSize, Range<usize>)>,
}

impl Outbox {
    /// Adds the burst of small datagrams that `write` appends to its argument, and returns the result of `write`.
    pub fn write_burst<T>(
        &mut self,
        destination: AddressPair,
        write: impl FnOnce(&mut Vec<u8>) -> T,
    ) -> T {
        self.write_sized_burst(destination, FragmentSize::Small, write)
    }

    /// Does [`Self::write_burst`] with datagrams of `size`.
    pub fn write_sized_burst<T>(
        &mut self,
        destination: AddressPair,
        size: FragmentSize,
        write: impl FnOnce(&mut Vec<u8>) -> T,
    ) -> T {
        let start = self.bytes.len();
        let result = write(&mut self.bytes);
        if self.bytes.len() > start {
            self.bursts
                .push((destination, size, start..self.bytes.len()));
        }
        result
    }

    /// Iterates over the single datagrams and their destinations.
    pub fn iter_datagrams(&self) -> impl Iterator<Item = (SocketAddr, &[u8])> {
        self.iter_chunks(1)
            .map(|(destination, _, datagram)| (destination.remote, datagram))
    }

    /// Iterates over the bursts, divided into parts of at most `datagram_count` datagrams.
    pub fn iter_chunks(
        &self,
        datagram_count: usize,
    ) -> impl Iterator<Item = (AddressPair, FragmentSize, &[u8])> {
        self.bursts
            .iter()
            .flat_map(move |(destination, size, range)| {
                self.bytes[range.clone()]
                    .chunks(datagram_count * size.get_datagram_size())
                    .map(|chunk| (*destination, *size, chunk))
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
