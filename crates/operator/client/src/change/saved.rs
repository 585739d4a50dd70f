//! Saves, loads and deletes the changes in the pending directory.
//!
//! A saved change leaves the directory when it is applied in full, when its result has been shown
//! to an operator, or when an operator discards or repeats it.

use std::collections::BTreeMap;
use std::path::Path;

use qlease_config::ConfigError;
use qlease_core::Digest;

use qlease_registry::{DecisionDigest, SignedDecision};

use super::SignedChange;
use super::identity::get_change_identity;
use super::state::{DecisionAttempts, only_removes_trust};
use crate::pending::{ChangeContext, PendingStore, is_deleted};
use crate::plan::REVOCATION_READ_TIMEOUT;
use crate::{Client, ClientError, DecisionFailure, read_decision_file};

/// Most robot IDs that a message about a saved decision lists.
const LISTED_ID_COUNT_MAX: usize = 10;

impl Client {
    /// Reads this key's changes in the pending directory, oldest first and for every cluster. A file
    /// that cannot be sent with this key gives an error.
    pub fn load_pending_changes(&self) -> Vec<Result<SignedChange, ConfigError>> {
        let Some(store) = &self.pending_store else {
            return Vec::new();
        };
        let paths = match store.list_decision_files() {
            Ok(paths) => paths,
            Err(error) => return vec![Err(error)],
        };
        let (mut files, mut errors) = (Vec::new(), Vec::new());
        let author = self.compute_key_fingerprint();
        for path in paths {
            match read_decision_file(&path) {
                Ok(signed) if !only_removes_trust(&signed) => errors.push(
                    ConfigError::from_message(&path, "decision does not only remove trust"),
                ),
                Ok(signed) if signed.decision.author == author => files.push((signed, path)),
                Ok(_) if store.is_in_legacy_directory(&path) => {}
                Ok(signed) => errors.push(create_author_error(&path, &signed)),
                // Another process has finished or discarded the change since the listing.
                Err(_) if is_deleted(&path) => {}
                Err(error) => errors.push(error),
            }
        }
        let compare_changes = |left: &(SignedDecision, _), right: &(SignedDecision, _)| {
            get_change_identity(&left.0.decision).cmp(&get_change_identity(&right.0.decision))
        };
        files.sort_by(compare_changes);
        let mut changes = Vec::new();
        for files in files.chunk_by(|left, right| compare_changes(left, right).is_eq()) {
            // A damaged context must not hold the removal back.
            let context = store
                .read_context(&files[0].0.decision)
                .unwrap_or_else(|error| {
                    errors.push(error);
                    ChangeContext::default()
                });
            changes.push(Ok(SignedChange::from_pending_files(files, context)));
        }
        changes.extend(errors.into_iter().map(Err));
        changes
    }

    /// Deletes the pending files of `change`, which stops every process from sending it. A replica
    /// that holds a decision can still commit it.
    pub fn discard_change(&self, change: &mut SignedChange) -> Result<(), ConfigError> {
        let (Some(store), Some(signed)) = (&self.pending_store, change.decisions.first()) else {
            return Ok(());
        };
        let paths = change.states.iter().flat_map(|state| &state.pending_file);
        store.remove_decisions(paths)?;
        store.remove_context(&signed.decision);
        for state in &mut change.states {
            state.record_file_deletion(state.is_pending());
        }
        Ok(())
    }

    /// Records the `description` of a removal that is neither acknowledged nor saved.
    pub fn record_unsaved_removal(
        &self,
        request_hash: Digest,
        description: &str,
    ) -> Result<(), ConfigError> {
        let store = self.pending_store.as_ref();
        store.map_or(Ok(()), |store| {
            store.record_unsaved_removal(request_hash, description)
        })
    }

    /// Deletes the record of the unsaved removal with `request_hash`, if there is one.
    pub fn delete_unsaved_removal(&self, request_hash: Digest) {
        if let Some(store) = &self.pending_store {
            store.delete_unsaved_removal(request_hash);
        }
    }

    /// Returns the description of each unsaved removal by its request hash.
    pub fn list_unsaved_removals(&self) -> Result<BTreeMap<Digest, String>, ConfigError> {
        let store = self.pending_store.as_ref();
        store.map_or(Ok(BTreeMap::new()), |store| store.list_unsaved_removals())
    }

    /// Returns this operator's record of why the decision with `digest` was refused or not sent.
    pub fn find_decision_failure(&self, digest: DecisionDigest) -> Option<DecisionFailure> {
        self.pending_store.as_ref()?.find_failure(digest)
    }

    /// Says what this operator's records show about a decision that is not in the log.
    pub fn describe_uncommitted_decision(&self, digest: DecisionDigest) -> String {
        let store = self.pending_store.as_ref();
        if let Some(path) = store.and_then(|store| store.find_decision_file(digest)) {
            format!(
                "The decision is not in the log. It is kept in {}; send it with `qlease decision resend`.",
                path.display()
            )
        } else if let Some(failure) = self.find_decision_failure(digest) {
            match failure {
                DecisionFailure::Refused(error) | DecisionFailure::NotSent(error) => {
                    format!("The decision is not in the log, and no replica can commit it: {error}")
                }
                DecisionFailure::MissingApproval(error) => format!(
                    "The decision is not in the log. It can still commit if it is submitted with further approvals: {error}"
                ),
            }
        } else {
            "The decision is not in the log. It can still commit only if a replica has accepted it and has not restarted, or if someone submits it from a file.".into()
        }
    }

    /// Says why `signed` cannot be sent, if it is for another cluster. A recovery changes the cluster
    /// ID, but one key can also serve several clusters, so only the operator can tell what it means.
    pub fn describe_cluster_mismatch(&self, signed: &SignedDecision) -> Option<String> {
        let (actual, expected) = (signed.decision.cluster_id, self.get_trust_bundle().cluster);
        (actual != expected).then(|| {
            format!(
                "{} was signed for cluster {actual}, but this is cluster {expected}; if this one \
                 was recovered from it, make the change again and run `qlease decision discard {}`, \
                 otherwise resend it with that cluster's configuration",
                describe_entries(signed),
                signed.compute_digest()
            )
        })
    }

    /// Writes each decision of `change` that only removes trust. Errors appear in its report.
    pub(super) fn save_change(&self, change: &mut SignedChange) {
        let Some(store) = &self.pending_store else {
            return;
        };
        let Some(first) = change
            .decisions
            .iter()
            .find(|signed| only_removes_trust(signed))
        else {
            return;
        };
        if let Some(position) = store.read_known_position(self.get_trust_bundle().cluster) {
            change
                .baseline
                .set_position(position, first.decision.created_at);
        }
        // Another process may load a decision as soon as it exists, so its context is written first.
        let context_result = store.save_context(&first.decision, &change.create_context());
        for (signed, state) in change.decisions.iter().zip(&mut change.states) {
            if only_removes_trust(signed) {
                let result = store.save_decision(signed);
                let error = result.as_ref().err().or(context_result.as_ref().err());
                state.storage_error = error.map(ToString::to_string);
                state.pending_file = result.ok();
            }
        }
    }

    /// Finds out why the file of a pending decision is gone: another process has either finished the
    /// decision or discarded it. Until a quorum tells which, the decision is pending but is not sent.
    pub(super) async fn resolve_deleted_files(&self, change: &mut SignedChange) {
        let is_file_deleted =
            |state: &DecisionAttempts| state.pending_file.as_deref().is_some_and(is_deleted);
        let mut client = self.clone();
        // The read must not hold back the decisions that can still be sent.
        if (change.states.iter()).any(|state| state.is_pending() && !is_file_deleted(state)) {
            client.timeout = self.timeout.min(REVOCATION_READ_TIMEOUT);
        }
        for (signed, state) in change.decisions.iter().zip(&mut change.states) {
            if !state.is_pending() || !is_file_deleted(state) {
                continue;
            }
            let digest = signed.compute_digest();
            let result = client.find_decision(digest).await;
            if !matches!(result, Ok(Some(_))) {
                state.error = Some(format!(
                    "decision {digest} is not sent again, because another process deleted its file"
                ));
            }
            match result {
                Ok(record) => state.record_file_deletion(record.is_none()),
                Err(ClientError::NoQuorum(_)) => return,
                Err(_) => state.record_file_deletion(true),
            }
        }
    }

    /// Deletes other processes' changes that would add nothing to `change`. Sending one later would
    /// revoke a robot that the operator has reinstated since.
    pub(super) fn remove_superseded_changes(&self, store: &PendingStore, change: &SignedChange) {
        let is_superseded = change.create_superseded_predicate();
        for mut earlier in self.load_pending_changes().into_iter().flatten() {
            let blocks_unknown_ids = earlier.plan.options.block_unknown_ids;
            let files = earlier.decisions.iter().zip(&earlier.states);
            let paths = Vec::from_iter(files.filter_map(|(signed, state)| {
                state.pending_file.as_ref().filter(|path| {
                    !store.is_own_file(path)
                        && self.describe_cluster_mismatch(signed).is_none()
                        && is_superseded(signed, blocks_unknown_ids)
                })
            }));
            let result = if paths.len() == earlier.decisions.len() {
                self.discard_change(&mut earlier)
            } else {
                store.remove_decisions(paths)
            };
            if let Err(error) = result {
                tracing::warn!(%error, "cannot delete a superseded decision");
            }
        }
    }
}

fn create_author_error(path: &Path, signed: &SignedDecision) -> ConfigError {
    let message = format!(
        "{} was signed by another key; resend it with that key, or make the change again and delete this file",
        describe_entries(signed)
    );
    ConfigError::from_message(path, message)
}

/// Names the action and the first robots of a decision that has at least one entry.
fn describe_entries(signed: &SignedDecision) -> String {
    let entries = signed.decision.command.get_robot_changes();
    let listed_entries = entries.iter().take(LISTED_ID_COUNT_MAX);
    let mut ids = Vec::from_iter(listed_entries.map(|entry| entry.robot_id.to_string()));
    if entries.len() > ids.len() {
        ids.push(format!("and {} more", entries.len() - ids.len()));
    }
    format!("`{}` of {}", entries[0].action.get_name(), ids.join(", "))
}
