//! The file of a saved change, and its migration from the files of earlier releases.

use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use qlease_config::{ConfigError, read_file};
use qlease_core::{ClusterId, Digest, RobotId, codec};
use qlease_registry::SignedDecision;
use serde::{Deserialize, Serialize};

use super::identity::get_change_identity;
use crate::pending::{PendingStore, is_deleted, remove_record};
use crate::{Baseline, UnappliedId};

/// Starts the file. Earlier releases wrote one encoded decision, which starts with the byte 1.
const MAGIC: &[u8] = b"qlease-change\n";
/// Several times the revocation of 1,000,000 robots.
const FILE_SIZE_MAX: u64 = 1 << 30;

/// Most robot IDs that a message about a saved decision lists.
const LISTED_ID_COUNT_MAX: usize = 10;

/// A removal as the operator meant it.
#[derive(Debug)]
pub(super) struct SavedChange {
    /// At least one decision, each of which only removes trust.
    pub(super) decisions: Vec<SignedDecision>,
    pub(super) intent: Intent,
}

/// What a resend needs besides the decisions.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Intent {
    pub(super) block_unknown_ids: bool,
    /// The IDs for which the change has no entry.
    pub(super) not_applied: Vec<UnappliedId>,
    pub(super) baseline: Baseline,
    /// Whether a quorum confirmed the IDs.
    #[serde(default)]
    pub(super) is_verified: bool,
    #[serde(default)]
    pub(super) other_cell_ids: BTreeSet<RobotId>,
    #[serde(default)]
    pub(super) unverified_clusters: Vec<ClusterId>,
}

impl SavedChange {
    pub(super) fn write_file(&self, store: &PendingStore) -> Result<PathBuf, ConfigError> {
        let intent =
            serde_json::to_string(&self.intent).expect("all keys of an intent are strings");
        let bytes = [MAGIC, &codec::encode(&(&self.decisions, intent))].concat();
        store.save_change(self.decisions[0].compute_digest(), &bytes)
    }
}

/// Reads the changes that `author` has saved, oldest first, and then gives an error for each other file.
pub(super) fn read_saved_changes(
    store: &PendingStore,
    author: Digest,
) -> Vec<Result<(PathBuf, SavedChange), ConfigError>> {
    let paths = match store.list_decision_files() {
        Ok(paths) => paths,
        Err(error) => return vec![Err(error)],
    };
    let (mut changes, mut earlier_files, mut errors) = (Vec::new(), Vec::new(), Vec::new());
    for path in paths {
        match read_change_file(&path) {
            Ok((decisions, _)) if decisions[0].decision.author != author => {
                if !store.is_in_legacy_directory(&path) {
                    errors.push(create_author_error(&path, &decisions[0]));
                }
            }
            Ok((decisions, Some(intent))) => {
                changes.push((path, SavedChange { decisions, intent }))
            }
            Ok((mut decisions, None)) => earlier_files.push((path, decisions.remove(0))),
            // Another process has finished or discarded the change since the listing.
            Err(_) if is_deleted(&path) => {}
            Err(error) => errors.push(error),
        }
    }
    migrate_files(store, earlier_files, &mut changes, &mut errors);
    changes.sort_by_key(|(_, change)| change.decisions[0].decision.created_at);
    (changes.into_iter().map(Ok))
        .chain(errors.into_iter().map(Err))
        .collect()
}

/// Returns no intent for a file of an earlier release.
fn read_change_file(path: &Path) -> Result<(Vec<SignedDecision>, Option<Intent>), ConfigError> {
    let bytes = read_file(path, FILE_SIZE_MAX)?;
    let create_error = |cause: &dyn std::fmt::Display| {
        ConfigError::from_message(path, format!("not a saved change: {cause}"))
    };
    let (decisions, intent): (Vec<_>, Option<String>) = match bytes.strip_prefix(MAGIC) {
        Some(body) => {
            codec::decode(body, usize::MAX).map(|(decisions, intent)| (decisions, Some(intent)))
        }
        None => codec::decode(&bytes, usize::MAX).map(|signed| (vec![signed], None)),
    }
    .map_err(|error| create_error(&error))?;
    if decisions.is_empty() || !decisions.iter().all(only_removes_trust) {
        return Err(create_error(&"a decision does not only remove trust"));
    }
    let intent = intent.as_deref().map(serde_json::from_str).transpose();
    Ok((decisions, intent.map_err(|error| create_error(&error))?))
}

/// Joins `files`, which hold one decision each, and their `.context` files into `changes`.
///
/// The new file is durable before any other is deleted, so an interrupted migration loses nothing.
/// A change that cannot be written is still sent.
fn migrate_files(
    store: &PendingStore,
    mut files: Vec<(PathBuf, SignedDecision)>,
    changes: &mut Vec<(PathBuf, SavedChange)>,
    errors: &mut Vec<ConfigError>,
) {
    files.retain(|(path, signed)| {
        let is_migrated = changes
            .iter()
            .any(|(_, change)| change.decisions.contains(signed));
        !(is_migrated && store.remove_decisions([path]).is_ok())
    });
    let get_order = |(path, signed): &(PathBuf, SignedDecision)| {
        let identity = get_change_identity(&signed.decision);
        (
            Digest::compute("qlease/change-identity", &identity),
            path.clone(),
        )
    };
    files.sort_by_cached_key(get_order);
    for files in files.chunk_by(|left, right| get_order(left).0 == get_order(right).0) {
        let context_file = store.get_path(get_order(&files[0]).0, "context");
        let decisions = Vec::from_iter(files.iter().map(|(_, signed)| signed.clone()));
        // A damaged context must not hold the removal back.
        let mut intent = read_context(&context_file).unwrap_or_else(|error| {
            errors.push(error);
            Intent::default()
        });
        let mut entries = decisions
            .iter()
            .flat_map(|signed| signed.decision.command.get_robot_changes());
        intent.is_verified =
            entries.any(|entry| entry.action != qlease_registry::RobotAction::Revoke);
        let change = SavedChange { decisions, intent };
        let mut path = files[0].0.clone();
        if let Ok(new_path) = change.write_file(store) {
            path = new_path;
            let old_paths = files.iter().map(|(old_path, _)| old_path);
            errors.extend(
                store
                    .remove_decisions(old_paths.filter(|old_path| **old_path != path))
                    .err(),
            );
            remove_record(&context_file);
        }
        changes.push((path, change));
    }
}

/// Release 0.3.0 saved no context.
fn read_context(path: &Path) -> Result<Intent, ConfigError> {
    match fs::read(path) {
        Ok(bytes) => {
            serde_json::from_slice(&bytes).map_err(|error| ConfigError::from_message(path, error))
        }
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Intent::default()),
        Err(error) => Err(ConfigError::new(path, error)),
    }
}

pub(super) fn only_removes_trust(signed: &SignedDecision) -> bool {
    let entries = signed.decision.command.get_robot_changes();
    !entries.is_empty()
        && entries
            .iter()
            .all(|entry| entry.action.only_removes_trust())
}

fn create_author_error(path: &Path, signed: &SignedDecision) -> ConfigError {
    let message = format!(
        "{} was signed by another key; resend it with that key, or make the change again and delete this file",
        describe_entries(signed)
    );
    ConfigError::from_message(path, message)
}

/// Names the action and the first robots of a decision that has at least one entry.
pub(super) fn describe_entries(signed: &SignedDecision) -> String {
    let entries = signed.decision.command.get_robot_changes();
    let listed_entries = entries.iter().take(LISTED_ID_COUNT_MAX);
    let mut ids = Vec::from_iter(listed_entries.map(|entry| entry.robot_id.to_string()));
    if entries.len() > ids.len() {
        ids.push(format!("and {} more", entries.len() - ids.len()));
    }
    format!("`{}` of {}", entries[0].action.get_name(), ids.join(", "))
}
