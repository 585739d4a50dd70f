//! The verified attestations of one replica.

use std::collections::VecDeque;
use std::time::Duration;

use qlease_core::feed::datagram::ChainTag;
use qlease_core::radio::AttestationTag;
use qlease_core::{
    Attestation, ChainExtension, Digest, MonotonicTime, TrustBundle, VerifiedAttestation,
};

use super::FeedError;
use super::site_sync::PENDING_VERSION_COUNT_MAX;
use crate::catalog::Candidate;

/// A replica is unstable while it signs one header again more often than once in this period. Each
/// new signature costs every robot that uses the replica a download.
const STABLE_CHAIN_DURATION: Duration = Duration::from_secs(10);

#[derive(Debug)]
struct Entry {
    verified: VerifiedAttestation,
    candidate: Candidate,
}

/// The latest attestation of each header, in order of arrival.
#[derive(Debug, Default)]
pub(super) struct AttestationLog {
    entries: VecDeque<Entry>,
    /// The earliest time at which a second signature of one header counts as stable.
    next_replacement_time: MonotonicTime,
}

impl AttestationLog {
    pub(super) fn insert_attestation(
        &mut self,
        now: MonotonicTime,
        bundle: &TrustBundle,
        header_hash: Digest,
        attestation: Attestation,
    ) -> Result<(), FeedError> {
        let verified = attestation.verify(bundle, header_hash)?;
        let tag = AttestationTag::compute(verified.get_statement());
        let mut is_stable = attestation.chain.is_some();
        if let Some(previous) = self
            .find_index(header_hash)
            .and_then(|index| self.entries.remove(index))
        {
            if previous.candidate.tag == tag {
                // A repeated subscription resends the attestation. Its extensions stay valid.
                self.entries.push_back(previous);
                return Ok(());
            }
            is_stable &= now >= self.next_replacement_time;
            self.next_replacement_time = now + STABLE_CHAIN_DURATION;
        }
        if self.entries.len() == PENDING_VERSION_COUNT_MAX {
            self.entries.pop_front();
        }
        let candidate = Candidate {
            attestation,
            tag,
            extension: None,
            expiry: verified.get_expiry(),
            arrival_time: now,
            is_stable,
        };
        self.entries.push_back(Entry {
            verified,
            candidate,
        });
        Ok(())
    }

    /// Extends the attestation of `chain`, or else the latest, and returns the hash of its header.
    pub(super) fn apply_extension(
        &mut self,
        now: MonotonicTime,
        chain: Option<ChainTag>,
        extension: ChainExtension,
    ) -> Result<Digest, FeedError> {
        let Entry {
            verified,
            candidate,
        } = self
            .entries
            .iter_mut()
            .rfind(|entry| {
                chain.is_none() || chain == ChainTag::from_attestation(&entry.candidate.attestation)
            })
            .ok_or(FeedError::UnexpectedExtension)?;
        // A value without a `chain` can belong to a later attestation that was lost on UDP.
        if chain.is_none() && verified.contradicts_extension(extension) {
            return Err(FeedError::UnexpectedExtension);
        }
        verified.apply_extension(extension)?;
        if verified.get_expiry() > candidate.expiry {
            candidate.extension = verified.get_extension();
            candidate.expiry = verified.get_expiry();
            candidate.arrival_time = now;
        }
        Ok(verified.get_statement().header_hash)
    }

    pub(super) fn find_candidate(&self, header_hash: Digest) -> Option<&Candidate> {
        self.find_index(header_hash)
            .map(|index| &self.entries[index].candidate)
    }

    pub(super) fn get_latest_hash(&self) -> Option<Digest> {
        Some(self.entries.back()?.verified.get_statement().header_hash)
    }

    /// Removes the attestations that arrived before that of `header_hash`, if there is one.
    pub(super) fn remove_before(&mut self, header_hash: Digest) {
        self.entries
            .drain(..self.find_index(header_hash).unwrap_or(0));
    }

    fn find_index(&self, header_hash: Digest) -> Option<usize> {
        self.entries
            .iter()
            .rposition(|entry| entry.verified.get_statement().header_hash == header_hash)
    }
}
