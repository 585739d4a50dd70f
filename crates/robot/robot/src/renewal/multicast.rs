//! The attestations that have arrived by multicast since the last renewal.
//!
//! Anybody on the network can send them. So they are verified only when a renewal is due, and forged
//! ones cost a bounded number of verifications and the download that the robot would have made anyway.

use alloc::collections::VecDeque;
use alloc::vec::Vec;

use qlease_core::radio::MulticastAttestation;
use qlease_core::{Attestation, Digest};

/// Two certificates from each of two gateways.
const ATTESTATION_COUNT_MAX: usize = 20;

#[derive(Debug, Default)]
pub(super) struct MulticastInbox(VecDeque<MulticastAttestation>);

impl MulticastInbox {
    pub(super) fn insert_attestation(&mut self, message: MulticastAttestation) {
        if !self.0.contains(&message) {
            if self.0.len() == ATTESTATION_COUNT_MAX {
                self.0.pop_front();
            }
            self.0.push_back(message);
        }
    }

    /// Empties the inbox. Returns the last header that has most attestations of a quorum, with those.
    pub(super) fn take_attestations(
        &mut self,
        quorum_size: usize,
    ) -> Option<(Digest, Vec<Attestation>)> {
        let messages = core::mem::take(&mut self.0);
        let iter_attestations = |hash| {
            let matching = messages
                .iter()
                .rev()
                .filter(move |message| message.header_hash == hash);
            matching.map(|message| &message.attestation)
        };
        let mut hashes = messages.iter().rev().map(|message| message.header_hash);
        let hash = hashes.find(|&hash| 2 * iter_attestations(hash).count() > quorum_size)?;
        Some((hash, iter_attestations(hash).cloned().collect()))
    }
}
