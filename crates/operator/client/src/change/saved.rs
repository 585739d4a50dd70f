//! Saves, loads and deletes the changes in the pending directory.
//!
//! A saved change leaves the directory when it is applied in full, when its result has been shown
//! to an operator, or when an operator discards or repeats it.

use std::collections::BTreeMap;
use std::future::pending;
use std::path::PathBuf;
use std::time::Duration;

use qlease_config::ConfigError;
use qlease_core::Digest;
use qlease_registry::{DecisionDigest, SignedDecision};

use super::file::{SavedChange, describe_entries, only_removes_trust, read_saved_changes};
use super::state::SignedChange;
use crate::options::REVOCATION_READ_TIMEOUT;
use crate::pending::{PendingStore, is_deleted};
use crate::{Client, ClientError, DecisionFailure};

/// How often an attempt looks for a discard, and how long it then has to end by itself.
const DISCARD_POLL_INTERVAL: Duration = Duration::from_secs(1);

impl Client {
    /// Reads this key's changes in the pending directory, oldest first and for every cluster. A file
    /// that cannot be sent with this key gives an error.
    pub fn load_pending_changes(&self) -> Vec<Result<SignedChange, ConfigError>> {
        let Some(store) = &self.pending_store else {
            return Vec::new();
        };
        let results = read_saved_changes(store, self.compute_key_fingerprint()).into_iter();
        Vec::from_iter(
            results.map(|result| result.map(|(path, saved)| SignedChange::from_file(path, saved))),
        )
    }

    /// Deletes the file of `change`, which stops every process from sending it. A replica that holds
    /// a decision can still commit it.
    pub fn discard_change(&self, change: &mut SignedChange) -> Result<(), ConfigError> {
        let (Some(store), Some(path)) = (&self.pending_store, &change.file) else {
            return Ok(());
        };
        store.remove_decisions([path])?;
        for (signed, state) in change.decisions.iter().zip(&mut change.states) {
            if state.is_saved && state.is_pending() {
                state.is_discarded = true;
                store.set_failure(signed.compute_digest(), Some(DecisionFailure::Discarded));
            }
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
        let mut changes = self.load_pending_changes().into_iter().flatten();
        let change = changes.find(|change| change.compute_digests().contains(&digest));
        if let Some(path) = change.and_then(|change| change.file) {
            format!(
                "The decision is not in the log. It is kept in {}; send it with `qlease decision resend`.",
                path.display()
            )
        } else if let Some(failure) = self.find_decision_failure(digest) {
            match failure {
                DecisionFailure::Refused(error) | DecisionFailure::NotSent(error) => {
                    format!("The decision is not in the log, and no replica can commit it: {error}")
                }
                DecisionFailure::Discarded => "The decision is not in the log, and was discarded. It can still commit only if a replica has accepted it and has not restarted.".into(),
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

    /// Writes the decisions of `change` that only remove trust. An error appears in its report.
    pub(super) fn save_change(&self, store: &PendingStore, change: &mut SignedChange) {
        for (signed, state) in change.decisions.iter().zip(&mut change.states) {
            state.is_saved = only_removes_trust(signed);
        }
        let decisions = Vec::from_iter(
            change
                .decisions
                .iter()
                .filter(|signed| only_removes_trust(signed))
                .cloned(),
        );
        if decisions.is_empty() {
            return;
        }
        change.earlier_files = store.list_decision_files().unwrap_or_default();
        let intent = change.create_intent();
        match (SavedChange { decisions, intent }).write_file(store) {
            Ok(path) => store.set_own_file(change.file.insert(path), true),
            Err(error) => change.storage_error = Some(error.to_string()),
        }
    }

    /// Completes some time after another process has discarded the change in `file` with `digests`.
    pub(super) async fn wait_for_discard(
        &self,
        file: Option<PathBuf>,
        digests: Vec<DecisionDigest>,
    ) {
        let Some(path) = file else {
            return pending().await;
        };
        loop {
            let is_discarded = is_deleted(&path)
                && (digests.iter()).any(|&digest| {
                    self.find_decision_failure(digest) == Some(DecisionFailure::Discarded)
                });
            tokio::time::sleep(DISCARD_POLL_INTERVAL).await;
            if is_discarded {
                return;
            }
        }
    }

    /// Finds out why the file of a pending decision is gone: another process has either finished the
    /// decision or discarded it. Until a quorum tells which, the decision is pending but is not sent.
    pub(super) async fn resolve_deleted_file(&self, change: &mut SignedChange) {
        if !change.is_file_deleted() {
            return;
        }
        let client = self.with_timeout(self.timeout.min(REVOCATION_READ_TIMEOUT));
        for (signed, state) in change.decisions.iter().zip(&mut change.states) {
            if !(state.is_saved && state.is_pending()) {
                continue;
            }
            let digest = signed.compute_digest();
            let result = client.find_stored_decision(digest).await;
            if matches!(result, Ok(Some(_))) {
                continue;
            }
            state.error = Some(format!(
                "decision {digest} is not sent again, because another process deleted its file"
            ));
            if matches!(result, Err(ClientError::NoQuorum(_))) {
                return;
            }
            state.is_discarded = true;
        }
    }

    /// Deletes the changes that other processes saved before `change`, and that would add nothing to it.
    pub(super) fn remove_superseded_changes(&self, store: &PendingStore, change: &SignedChange) {
        if change.earlier_files.is_empty() || change.decisions.is_empty() {
            return;
        }
        let is_superseded = change.create_superseded_predicate();
        for mut earlier in self.load_pending_changes().into_iter().flatten() {
            let blocks_unknown_ids = earlier.plan.options.block_unknown_ids;
            if (earlier.file.as_ref())
                .is_some_and(|path| change.earlier_files.contains(path) && !store.is_own_file(path))
                && earlier.decisions.iter().all(|signed| {
                    self.describe_cluster_mismatch(signed).is_none()
                        && is_superseded(signed, blocks_unknown_ids)
                })
                && let Err(error) = self.discard_change(&mut earlier)
            {
                tracing::warn!(%error, "cannot delete a superseded decision");
            }
        }
    }
}
