//! Requests data from peers, grants credit for it, and reassembles it.
//!
//! A slow link and a slow Byzantine peer look the same, so up to f + 1 peers are asked for the same
//! data. The one with the most credit is the primary. Each other is a backup, which only measures
//! its path until it has waited twice as long as it would need itself. A correct primary has
//! finished by then, and a Byzantine one has at most tripled the duration.
//!
//! A transfer stays open until its owner, who judges the response, closes it, or until it times out.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use qlease_core::delay_window::WINDOW_SIZE_MIN;
use qlease_core::{MonotonicTime, ReplicaId, codec};

use super::path::Path;
use super::{PART_COUNT, SEGMENT_SIZE_MIN, Subject};
use crate::link::{LinkId, Outbox};
use crate::message::{PEER_MESSAGE_SIZE_MAX, PeerMessage, Segment, TransferId};

/// The delay before one more peer is asked for the same data.
pub(in crate::ledger) const HEDGE_DELAY: Duration = Duration::from_millis(40);

/// How long a backup waits, as a multiple of its own estimated duration.
const BACKUP_WAIT_FACTOR: u32 = 2;

/// How often a waiting backup measures its path with one segment.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

/// The timeout for the next segment of a response that has begun. It is that of the connection.
const SEGMENT_TIMEOUT: Duration = Duration::from_secs(3);

/// The least initial credit in bytes for an urgent subject: 64 decisions in one round trip.
const URGENT_CREDIT: usize = 256 << 10;

/// Why no correct replica sends a segment.
#[derive(Debug, thiserror::Error)]
pub(in crate::ledger) enum SegmentError {
    #[error(
        "segment of {length} bytes at offset {offset} of {size} is empty or exceeds its credit or a size limit"
    )]
    OutOfBounds {
        length: usize,
        offset: u32,
        size: u32,
    },
    #[error("segments do not form a response")]
    InvalidResponse,
}

pub(in crate::ledger) struct IncomingTransfers {
    fault_count: usize,
    paths: BTreeMap<ReplicaId, Path>,
    /// Oldest first.
    transfers: Vec<Transfer>,
    next_id: TransferId,
}

struct Transfer {
    id: TransferId,
    peer: ReplicaId,
    subject: Subject,
    started_at: MonotonicTime,
    /// The time of the last segment or grant.
    progressed_at: MonotonicTime,
    /// The size that the first segment stated.
    size: Option<usize>,
    credit: usize,
    received_size: usize,
    buffer: Vec<u8>,
    /// The grants that are not used up, oldest first.
    grants: VecDeque<Grant>,
}

#[derive(Clone, Copy)]
struct Grant {
    credit: usize,
    granted_at: MonotonicTime,
    flight_size: usize,
}

impl IncomingTransfers {
    /// `first_id` must be random, so that segments for an earlier process match no transfer.
    pub(in crate::ledger) fn new(fault_count: usize, first_id: TransferId) -> Self {
        Self {
            fault_count,
            paths: BTreeMap::new(),
            transfers: Vec::new(),
            next_id: first_id,
        }
    }

    pub(in crate::ledger) fn record_round_trip(
        &mut self,
        now: MonotonicTime,
        peer: ReplicaId,
        sent_at: MonotonicTime,
    ) {
        let is_loaded = self
            .transfers
            .iter()
            .any(|transfer| self.paths[&transfer.peer].window.get_size() > WINDOW_SIZE_MIN);
        let path = self.paths.entry(peer).or_default();
        path.record_round_trip(now, now.saturating_duration_since(sent_at), is_loaded);
    }

    /// Iterates over the subjects that are requested from `peer`.
    pub(in crate::ledger) fn iter_subjects(
        &self,
        peer: ReplicaId,
    ) -> impl Iterator<Item = &Subject> {
        let transfers = self.transfers.iter();
        transfers.filter_map(move |transfer| (transfer.peer == peer).then_some(&transfer.subject))
    }

    /// Iterates over the subjects that need more credit, if an unknown size is `expected_size`.
    pub(in crate::ledger) fn iter_limited_subjects(
        &self,
        expected_size: usize,
    ) -> impl Iterator<Item = &Subject> {
        self.transfers
            .iter()
            .filter(move |transfer| transfer.credit < transfer.size.unwrap_or(expected_size))
            .map(|transfer| &transfer.subject)
    }

    /// Returns how many peers have been asked for `subject`, or `None` if f + 1 have.
    pub(in crate::ledger) fn count_sources(&self, subject: &Subject) -> Option<usize> {
        Some(self.iter_overlapping(subject).count()).filter(|count| *count <= self.fault_count)
    }

    pub(in crate::ledger) fn request_subject(
        &mut self,
        now: MonotonicTime,
        peer: ReplicaId,
        subject: Subject,
        outbox: &mut Outbox,
    ) {
        let is_backup = self.iter_overlapping(&subject).next().is_some();
        let path = self.paths.entry(peer).or_default();
        path.record_request(now);
        let credit = match path.window.get_size() {
            _ if is_backup => SEGMENT_SIZE_MIN,
            size if subject.is_urgent() => size.max(URGENT_CREDIT),
            size => size,
        };
        let id = self.next_id;
        self.next_id = TransferId(id.0.wrapping_add(1));
        let mut transfer = Transfer {
            id,
            peer,
            subject,
            started_at: now,
            progressed_at: now,
            size: None,
            credit: 0,
            received_size: 0,
            buffer: Vec::new(),
            grants: VecDeque::new(),
        };
        let credit = transfer.grant_credit(now, credit);
        outbox.send_message(
            LinkId::Replica(peer),
            &PeerMessage::OpenTransfer { id, credit },
        );
        outbox.send_message(LinkId::Replica(peer), &transfer.subject.create_request());
        self.transfers.push(transfer);
    }

    /// Ends the transfers whose peer and subject `is_obsolete` accepts.
    pub(in crate::ledger) fn close_transfers(
        &mut self,
        outbox: &mut Outbox,
        is_obsolete: impl Fn(ReplicaId, &Subject) -> bool,
    ) {
        for transfer in self
            .transfers
            .extract_if(.., |transfer| is_obsolete(transfer.peer, &transfer.subject))
        {
            transfer.release_response(outbox);
        }
    }

    /// Ends the transfers from `peer`, whose messages may have been lost with a connection.
    pub(in crate::ledger) fn handle_reconnection(&mut self, peer: ReplicaId) {
        self.transfers.retain(|transfer| transfer.peer != peer);
        self.paths.entry(peer).or_default().failure_count = 0;
    }

    /// Returns the response that `segment` completes.
    pub(in crate::ledger) fn handle_segment(
        &mut self,
        now: MonotonicTime,
        peer: ReplicaId,
        segment: Segment,
    ) -> Result<Option<PeerMessage>, SegmentError> {
        let Segment {
            id,
            size,
            offset,
            bytes,
        } = segment;
        // A gap means that a connection was lost. The transfer then times out.
        let Some(transfer) = self.transfers.iter_mut().find(|transfer| {
            (transfer.id, transfer.peer, transfer.received_size) == (id, peer, offset as usize)
        }) else {
            return Ok(None);
        };
        let (length, total_size) = (bytes.len(), transfer.size.unwrap_or(size as usize));
        let end = transfer.received_size + length;
        let grant = transfer.grants.iter().find(|grant| end <= grant.credit);
        let Some(grant) =
            grant.filter(|_| length > 0 && (end..=PEER_MESSAGE_SIZE_MAX).contains(&total_size))
        else {
            return Err(SegmentError::OutOfBounds {
                length,
                offset,
                size,
            });
        };
        self.paths.entry(peer).or_default().record_segment(
            now,
            grant.granted_at,
            grant.flight_size,
        );
        transfer.grants.retain(|grant| end < grant.credit);
        transfer.buffer.extend(bytes);
        (
            transfer.size,
            transfer.received_size,
            transfer.progressed_at,
        ) = (Some(total_size), end, now);
        if end < total_size {
            return Ok(None);
        }
        match codec::decode(&std::mem::take(&mut transfer.buffer), PEER_MESSAGE_SIZE_MAX) {
            Ok(
                response @ (PeerMessage::Blocks(_)
                | PeerMessage::Chunk(_)
                | PeerMessage::Decisions(_)
                | PeerMessage::CompactProposal(_)
                | PeerMessage::CompactBlock(..)
                | PeerMessage::Consensus(_)),
            ) => Ok(Some(response)),
            _ => Err(SegmentError::InvalidResponse),
        }
    }

    pub(in crate::ledger) fn close_expired_transfers(
        &mut self,
        now: MonotonicTime,
        outbox: &mut Outbox,
    ) {
        self.transfers.retain(|transfer| {
            let path = self.paths.entry(transfer.peer).or_default();
            let is_expired = now >= transfer.compute_deadline(path);
            if is_expired {
                path.failure_count = path.failure_count.saturating_add(1);
                transfer.release_response(outbox);
            }
            !is_expired
        });
    }

    pub(in crate::ledger) fn grant_due_credit(&mut self, now: MonotonicTime, outbox: &mut Outbox) {
        for index in 0..self.transfers.len() {
            let grants = self
                .schedule_grants(&self.transfers[index])
                .into_iter()
                .flatten();
            if let Some(flight_size) = grants
                .filter_map(|(time, size)| (time <= now).then_some(size))
                .max()
            {
                let transfer = &mut self.transfers[index];
                let (id, credit) = (transfer.id, transfer.grant_credit(now, flight_size));
                outbox.send_message(
                    LinkId::Replica(transfer.peer),
                    &PeerMessage::Credit { id, credit },
                );
            }
        }
    }

    pub(in crate::ledger) fn poll_timeout(&self) -> Option<MonotonicTime> {
        let timeouts = self.transfers.iter().flat_map(|transfer| {
            let grants = self.schedule_grants(transfer).into_iter().flatten();
            grants
                .map(|(time, _)| time)
                .chain([transfer.compute_deadline(&self.paths[&transfer.peer])])
        });
        timeouts.min()
    }

    /// Returns the times at which `transfer` may fill its window and probe its path, each with the
    /// flight size, or `None` while it needs no credit.
    fn schedule_grants(&self, transfer: &Transfer) -> Option<[(MonotonicTime, usize); 2]> {
        let size = transfer.size.filter(|size| transfer.credit < *size)?;
        let window = &self.paths[&transfer.peer].window;
        let flight_size = transfer.credit - transfer.received_size;
        if flight_size + (window.get_size() / PART_COUNT).max(SEGMENT_SIZE_MIN) > window.get_size()
        {
            return None;
        }
        let is_backup = self
            .iter_overlapping(&transfer.subject)
            .any(|other| other.credit > transfer.credit);
        let wait = window.estimate_duration(size) * BACKUP_WAIT_FACTOR * u32::from(is_backup);
        let probe_time = match flight_size {
            0 => transfer.progressed_at + PROBE_INTERVAL,
            _ => MonotonicTime::MAX,
        };
        Some([
            (transfer.started_at + wait, window.get_size()),
            (probe_time, SEGMENT_SIZE_MIN),
        ])
    }

    fn iter_overlapping(&self, subject: &Subject) -> impl Iterator<Item = &Transfer> {
        self.transfers
            .iter()
            .filter(|transfer| transfer.subject.overlaps_with(subject))
    }
}

impl Transfer {
    /// Allows `flight_size` bytes beyond those received, and returns the total credit.
    fn grant_credit(&mut self, now: MonotonicTime, flight_size: usize) -> u32 {
        self.credit = (self.received_size + flight_size).min(PEER_MESSAGE_SIZE_MAX);
        self.progressed_at = now;
        self.grants.push_back(Grant {
            credit: self.credit,
            granted_at: now,
            flight_size: self.credit - self.received_size,
        });
        self.credit as u32
    }

    fn compute_deadline(&self, path: &Path) -> MonotonicTime {
        let is_in_progress = self.size.is_some_and(|size| self.received_size < size);
        let timeout = if is_in_progress {
            SEGMENT_TIMEOUT
        } else {
            path.compute_response_timeout()
        };
        self.progressed_at + timeout
    }

    fn release_response(&self, outbox: &mut Outbox) {
        if self.size.is_none_or(|size| self.credit < size) {
            outbox.send_message(
                LinkId::Replica(self.peer),
                &PeerMessage::CloseTransfer(self.id),
            );
        }
    }
}
