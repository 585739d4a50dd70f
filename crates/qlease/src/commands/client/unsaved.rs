//! Remembers the removals that ended with exit code 4 or 5 but left no decision to resend, so that
//! `qlease decision resend` does not report success for them.

use qlease_core::Digest;

use super::session::OperatorSession;
use crate::exit_code::{CommandError, is_unacknowledged};
use crate::terminal::{escape_text, print_note};

const COMMAND_CHARACTER_COUNT_MAX: usize = 1000;

/// Records this command if `result` has exit code 4 or 5 and `has_unsaved_removal` is true.
/// Otherwise deletes the record of an earlier command with the same `request`.
pub fn record_unsaved_removal<T>(
    result: anyhow::Result<T>,
    has_unsaved_removal: bool,
    request: &str,
    session: &OperatorSession,
) -> anyhow::Result<T> {
    let client = &session.client;
    let cluster_id = client.get_trust_bundle().cluster;
    let request_hash = Digest::compute("qlease/unsaved-removal", &(cluster_id, request));
    match result {
        Err(error) if has_unsaved_removal && is_unacknowledged(&error) => {
            print_note(
                "note: the change is not saved, so repeat this command instead of resending",
            );
            match client.record_unsaved_removal(request_hash, &format_command_line()) {
                Ok(()) => Err(error),
                Err(storage_error) => {
                    Err(CommandError::NotSaved(format!("{error:#}; {storage_error}")).into())
                }
            }
        }
        result => {
            client.delete_unsaved_removal(request_hash);
            result
        }
    }
}

/// Prints each recorded command, and returns its request hash.
pub fn print_unsaved_removals(session: &OperatorSession) -> anyhow::Result<Vec<Digest>> {
    let removals = session.client.list_unsaved_removals()?;
    for command_line in removals.values() {
        print_note(escape_text(&format!(
            "warning: `{command_line}` was neither acknowledged nor saved; repeat it if you have not"
        )));
    }
    Ok(removals.into_keys().collect())
}

fn format_command_line() -> String {
    let arguments = Vec::from_iter(std::env::args_os()).join(" ".as_ref());
    let text = arguments.to_string_lossy();
    text.chars().take(COMMAND_CHARACTER_COUNT_MAX).collect()
}
