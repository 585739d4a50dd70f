//! Remembers the removals that ended with exit code 4 or 5 but left no decision to resend, so that
//! `qlease decision resend` does not report success for them.

use qlease_client::Client;
use qlease_core::Digest;

use super::fleet_session::FleetSession;
use crate::exit_code::{CommandError, is_unacknowledged};
use crate::terminal::{escape_text, print_note};

const COMMAND_CHARACTER_COUNT_MAX: usize = 1000;

/// Records this command as `request` if `error` has exit code 4 or 5, and returns the error to report.
pub fn record_unsaved_removal(
    error: anyhow::Error,
    request: &str,
    session: &FleetSession,
) -> anyhow::Error {
    if !is_unacknowledged(&error) {
        return error;
    }
    print_note("note: the change is not saved, so repeat this command instead of resending");
    let request_hash = compute_request_hash(request, session);
    match session.fleet.get_cells()[0].record_unsaved_removal(request_hash, &format_command_line())
    {
        Ok(()) => error,
        Err(storage_error) => CommandError::NotSaved(format!("{error:#}; {storage_error}")).into(),
    }
}

/// Deletes the record of an earlier command with the same `request`.
pub fn delete_unsaved_removal(request: &str, session: &FleetSession) {
    let request_hash = compute_request_hash(request, session);
    session.fleet.get_cells()[0].delete_unsaved_removal(request_hash);
}

/// Prints each recorded command, and returns its request hash.
pub fn print_unsaved_removals(session: &FleetSession) -> anyhow::Result<Vec<Digest>> {
    let removals = session.fleet.get_cells()[0].list_unsaved_removals()?;
    for command_line in removals.values() {
        print_note(escape_text(&format!(
            "warning: `{command_line}` was neither acknowledged nor saved; repeat it if you have not"
        )));
    }
    Ok(removals.into_keys().collect())
}

fn compute_request_hash(request: &str, session: &FleetSession) -> Digest {
    let cluster_ids = Vec::from_iter(session.fleet.get_cells().iter().map(Client::get_cluster_id));
    match cluster_ids[..] {
        [cluster_id] => Digest::compute("qlease/unsaved-removal", &(cluster_id, request)),
        _ => Digest::compute("qlease/unsaved-fleet-removal", &(cluster_ids, request)),
    }
}

fn format_command_line() -> String {
    let arguments = Vec::from_iter(std::env::args_os()).join(" ".as_ref());
    let text = arguments.to_string_lossy();
    text.chars().take(COMMAND_CHARACTER_COUNT_MAX).collect()
}
