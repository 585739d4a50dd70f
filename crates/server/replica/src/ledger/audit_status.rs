//! Keeps the stored flag that says whether the audit log is complete, and starts its repair.

use std::fmt::Display;

use qlease_core::MonotonicTime;
use qlease_registry::Registry;

use super::audit_repair::{AuditRepair, RepairMethod, request_entries};
use super::audit_verifier::{AuditVerifier, Verdict};
use super::context::Context;
use super::peers::Peers;
use crate::ReplicaError;
use crate::storage::StorageError;

impl Context {
    /// Does one step of verifying the audit log, and stores the result if it has changed.
    pub(super) fn verify_audit_log(
        &mut self,
        registry: &Registry,
        peers: &Peers,
        now: MonotonicTime,
    ) -> Result<(), ReplicaError> {
        let was_complete = self.disk.has_audit_log;
        let verifier = &mut self.audit_verifier;
        match verifier.verify_next_entries(&*self.storage, registry, was_complete, now)? {
            Verdict::Complete if !was_complete => {
                tracing::info!("the audit log is complete");
                self.disk.has_audit_log = true;
                self.audit_repair = AuditRepair::default();
                self.store_disk_status()
            }
            Verdict::InvalidEntry(sequence) if was_complete => {
                self.store_audit_damage(format_args!("entry {sequence} is missing or invalid"))
            }
            Verdict::InvalidEntry(sequence) => {
                request_entries(self, peers, now, sequence);
                Ok(())
            }
            Verdict::Complete | Verdict::Undecided => Ok(()),
        }
    }

    /// Returns the default value in place of an unreadable audit entry's error, and starts the repair.
    pub(super) fn handle_audit_damage<T: Default>(
        &mut self,
        result: Result<T, StorageError>,
    ) -> Result<T, ReplicaError> {
        match result {
            Err(error @ StorageError::UnreadableAuditEntry(_)) => {
                self.report_audit_damage(error)?;
                Ok(T::default())
            }
            result => Ok(result?),
        }
    }

    /// Verifies the whole audit log again, if it counts as complete although a read has failed.
    pub(super) fn report_audit_damage(&mut self, cause: impl Display) -> Result<(), ReplicaError> {
        if !self.disk.has_audit_log {
            return Ok(());
        }
        self.audit_verifier = AuditVerifier::default();
        self.store_audit_damage(cause)
    }

    fn store_audit_damage(&mut self, cause: impl Display) -> Result<(), ReplicaError> {
        tracing::error!(%cause, "the audit log is damaged; repairing it from the other replicas");
        self.disk.has_audit_log = false;
        self.audit_repair.method = RepairMethod::Entries;
        self.store_disk_status()
    }
}
