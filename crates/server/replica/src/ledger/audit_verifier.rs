//! Checks that the stored audit log is the whole hash chain from its start to the log's head.
//!
//! Only this check marks the log as complete. It also repeats on a complete log, so that damage is
//! repaired while the peers still have intact copies.

use std::time::Duration;

use qlease_core::MonotonicTime;
use qlease_registry::{LogEntry, LogHead, Registry, encode_log_key};

use super::records::{decode_record, read_intact_record};
use crate::storage::{Storage, StorageError, Table, View};

/// The bytes of the log that one step reads and hashes, which takes about 2 ms.
const STEP_READ_SIZE: usize = 512 << 10;
/// The pause between steps while the replica is not ready for want of the result.
const STEP_INTERVAL: Duration = Duration::from_millis(8);
/// The pause between steps on a complete log, and between reads of a missing entry.
const BACKGROUND_STEP_INTERVAL: Duration = Duration::from_millis(250);
/// The pause between two passes over a complete log.
const PASS_INTERVAL: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct AuditVerifier {
    /// The end of the entries that the current pass has verified.
    verified_head: Option<LogHead>,
    has_gap: bool,
    next_step_at: MonotonicTime,
}

/// The result of one step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Undecided,
    Complete,
    /// The entry with this sequence is missing, unreadable or not part of the chain.
    InvalidEntry(u64),
}

impl AuditVerifier {
    /// Verifies the next entries, if that is due. `is_complete` is the result of the previous pass.
    pub(super) fn verify_next_entries(
        &mut self,
        storage: &dyn Storage,
        registry: &Registry,
        is_complete: bool,
        now: MonotonicTime,
    ) -> Result<Verdict, StorageError> {
        if now < self.next_step_at {
            return Ok(Verdict::Undecided);
        }
        let verdict = self.extend_verified_head(&*storage.open_view()?, registry)?;
        self.next_step_at = now
            + match verdict {
                Verdict::Complete => PASS_INTERVAL,
                Verdict::Undecided if !is_complete => STEP_INTERVAL,
                Verdict::Undecided | Verdict::InvalidEntry(_) => BACKGROUND_STEP_INTERVAL,
            };
        match verdict {
            Verdict::Undecided => {}
            Verdict::Complete => (self.verified_head, self.has_gap) = (None, false),
            Verdict::InvalidEntry(_) => self.has_gap = true,
        }
        Ok(verdict)
    }

    /// Returns whether the pass has met an invalid entry since the last download.
    pub(super) fn has_gap(&self) -> bool {
        self.has_gap
    }

    /// Continues the pass at once, because the log has received entries.
    pub(super) fn resume_pass(&mut self) {
        self.next_step_at = MonotonicTime::ZERO;
    }

    /// Lets the pass decide again whether a download is needed.
    pub(super) fn handle_download_end(&mut self) {
        self.has_gap = false;
        self.resume_pass();
    }

    pub(super) fn poll_timeout(&self) -> MonotonicTime {
        self.next_step_at
    }

    fn extend_verified_head(
        &mut self,
        view: &dyn View,
        registry: &Registry,
    ) -> Result<Verdict, StorageError> {
        (self.verified_head).take_if(|head| head.sequence <= registry.get_pruned_sequence());
        let head = self
            .verified_head
            .get_or_insert_with(|| registry.compute_start_head());
        let mut read_size = 0;
        while head.sequence < registry.log_head().sequence {
            if read_size >= STEP_READ_SIZE {
                return Ok(Verdict::Undecided);
            }
            let sequence = head.sequence + 1;
            let Some(value) = read_intact_record(view, Table::Audit, &encode_log_key(sequence))?
            else {
                return Ok(Verdict::InvalidEntry(sequence));
            };
            read_size += value.len();
            match decode_record::<LogEntry>(&value) {
                Ok(entry) if entry.verify_successor(head).is_ok() => {
                    *head = LogHead::from(&entry.record)
                }
                _ => return Ok(self.discard_chain(sequence)),
            }
        }
        let LogHead {
            sequence, log_hash, ..
        } = *head;
        Ok(if log_hash == registry.log_head().log_hash {
            Verdict::Complete
        } else {
            self.discard_chain(sequence)
        })
    }

    /// The chain ends at `sequence`, so any earlier entry may be the false one.
    fn discard_chain(&mut self, sequence: u64) -> Verdict {
        self.verified_head = None;
        Verdict::InvalidEntry(sequence)
    }
}
