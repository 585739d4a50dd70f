//! The exit codes that `docs/cli.md` documents.

use qlease_client::archive::ArchiveError;
use qlease_client::join::JoinError;
use qlease_client::{ClientError, InputError};
use qlease_config::CellName;

use crate::terminal::{escape_text, print_note};

/// A failure that a script handles differently from a general error (exit code 1).
#[derive(Debug, thiserror::Error)]
pub enum CommandError {
    /// The arguments do not make a complete command.
    #[error("{0}")]
    Usage(String),
    /// The change was not applied to at least one ID or entry.
    #[error("{0}")]
    Rejected(String),
    /// At least one entry may or may not be applied (R3).
    #[error("{0}")]
    OutcomeUnknown(String),
    /// Too few replicas are available.
    #[error("{0}")]
    NoQuorum(String),
    /// A removal is neither acknowledged nor saved. Its code is 1, because 4 and 5 call for a resend.
    #[error("{0}")]
    NotSaved(String),
}

const GENERAL_ERROR: u8 = 1;
/// The code that clap uses too.
const USAGE: u8 = 2;
const REJECTED: u8 = 3;
const OUTCOME_UNKNOWN: u8 = 4;
const NO_QUORUM: u8 = 5;

/// Returns whether `error` has an exit code after which the manual prescribes a resend.
pub fn is_unacknowledged(error: &anyhow::Error) -> bool {
    matches!(get_exit_code(error), OUTCOME_UNKNOWN | NO_QUORUM)
}

/// Starts the message of `error` with the name of `cell`, if it has one.
pub fn name_cell(error: anyhow::Error, cell: Option<&CellName>) -> anyhow::Error {
    match cell {
        Some(name) => error.context(format!("cell {name}")),
        None => error,
    }
}

/// Returns the one of `errors` that most needs a further step, and prints the others.
pub fn join_errors(mut errors: Vec<anyhow::Error>) -> anyhow::Result<()> {
    errors.sort_by_key(|error| {
        (
            get_exit_code(error) == OUTCOME_UNKNOWN,
            get_exit_code(error),
        )
    });
    let result = errors.pop().map_or(Ok(()), Err);
    for error in errors {
        print_note(escape_text(&format!("error: {error:#}")));
    }
    result
}

pub fn get_exit_code(error: &anyhow::Error) -> u8 {
    let client_error = match (error.downcast_ref(), error.downcast_ref()) {
        (Some(ArchiveError::Client(client_error)), _)
        | (_, Some(JoinError::Client(client_error))) => Some(client_error),
        _ => error.downcast_ref(),
    };
    match (
        error.downcast_ref(),
        client_error.map(ClientError::get_cause),
    ) {
        (Some(CommandError::Usage(_)), _)
        | (
            _,
            Some(ClientError::Input(
                InputError::EmptySelector
                | InputError::UnknownCell(_)
                | InputError::UnconfiguredPeer(_)
                | InputError::SeveralCells(_),
            )),
        ) => USAGE,
        (
            _,
            Some(ClientError::Input(
                InputError::AmbiguousList(_)
                | InputError::DuplicateId { .. }
                | InputError::MixedRevocations(_)
                | InputError::BulkRetirement { .. },
            )),
        ) => REJECTED,
        (Some(CommandError::Rejected(_)), _) | (_, Some(ClientError::Rejected(_))) => REJECTED,
        (Some(CommandError::OutcomeUnknown(_)), _)
        | (_, Some(ClientError::OutcomeUnknown { .. } | ClientError::OutcomeUnreadable { .. })) => {
            OUTCOME_UNKNOWN
        }
        (Some(CommandError::NoQuorum(_)), _)
        | (
            _,
            Some(
                ClientError::NoQuorum(_)
                | ClientError::UnusableCell(_)
                | ClientError::NotSent { .. }
                | ClientError::NotSubmitted,
            ),
        ) => NO_QUORUM,
        _ => GENERAL_ERROR,
    }
}
