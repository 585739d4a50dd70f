//! Keeps an empty or invalid environment variable from preventing a command, such as a revocation.

use std::env;
use std::ffi::OsString;
use std::num::NonZeroUsize;

use clap::{Arg, Command, Parser};

use crate::{escape_text, print_note};

/// Tokio panics unless this is a positive number.
const WORKER_COUNT_VARIABLE: &str = "TOKIO_WORKER_THREADS";

/// Parses the command line. An empty variable counts as unset, as does an invalid one after a warning.
///
/// Call this before the process starts a thread.
pub fn parse_arguments<T: Parser>() -> T {
    for (name, value) in env::vars_os() {
        let is_own = name.to_str().is_some_and(|name| {
            name.starts_with("QLEASE_") && !name.contains('=') || name == "TMPDIR"
        });
        if is_own && value.as_encoded_bytes().trim_ascii().is_empty() {
            remove_variable(name);
        }
    }
    let worker_count = Arg::new("count")
        .env(WORKER_COUNT_VARIABLE)
        .value_parser(clap::value_parser!(NonZeroUsize));
    remove_invalid_variables(&T::command().arg(worker_count));
    T::parse()
}

fn remove_invalid_variables(command: &Command) {
    for argument in command.get_arguments() {
        if let Some(name) = argument.get_env()
            && let Some(value) = env::var_os(name)
        {
            let check = Arg::new("value").value_parser(argument.get_value_parser().clone());
            let words = ["".as_ref(), "--".as_ref(), value.as_os_str()];
            if Command::new("")
                .arg(check)
                .try_get_matches_from(words)
                .is_err()
            {
                print_note(escape_text(&format!(
                    "warning: {} has the invalid value {value:?}, and is ignored",
                    name.display()
                )));
                remove_variable(name.into());
            }
        }
    }
    command.get_subcommands().for_each(remove_invalid_variables);
}

#[allow(
    unsafe_code,
    reason = "libraries and child processes read the environment too"
)]
fn remove_variable(name: OsString) {
    // SAFETY: `parse_arguments` runs before any other thread could read the environment.
    unsafe { env::remove_var(name) }
}
