//! Results on standard output; notes on standard error.
//!
//! Reasons and replica reports are untrusted text, so control characters are always escaped.
//!
//! Only a command whose purpose is its output fails on an output error. For any other, such an error
//! changes neither the effect nor the exit code.

pub mod diagnosis;
mod environment;

use std::fmt::Display;
use std::io::{self, BufWriter, Write};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use comfy_table::{Table, presets};
use serde::Serialize;

pub use self::environment::parse_arguments;

/// Most items that a preview or an error list shows in text form.
pub const LISTED_ITEM_COUNT_MAX: usize = 20;

/// How long an ending process waits for the reader of standard error.
const EXIT_OUTPUT_TIMEOUT: Duration = Duration::from_secs(5);

/// The format of a result on standard output.
#[allow(missing_docs, reason = "clap would add the comments to `--help`")]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum OutputFormat {
    #[default]
    Text,
    Json,
}

impl OutputFormat {
    /// Prints `value` as JSON, or the result of `format_text`.
    pub fn print_result(
        self,
        value: &impl Serialize,
        format_text: impl FnOnce() -> String,
    ) -> anyhow::Result<()> {
        write_output(|output| {
            match self {
                Self::Text => output.write_all(format_text().as_bytes())?,
                Self::Json => serde_json::to_writer_pretty(&mut *output, value)?,
            }
            writeln!(output)
        })
    }

    /// Does [`Self::print_result`] for a command that has had an effect. An output error is a warning.
    pub fn print_outcome(self, value: &impl Serialize, format_text: impl FnOnce() -> String) {
        if let Err(error) = self.print_result(value, format_text) {
            print_note(format_args!(
                "warning: cannot write to standard output: {error}"
            ));
        }
    }
}

/// Prints the outcome of a command that has only text output.
pub fn print_message(message: impl Display) {
    OutputFormat::Text.print_outcome(&(), || message.to_string());
}

/// Prints one line on standard error.
pub fn print_note(note: impl Display) {
    write_standard_error(&format!("{note}\n"));
}

/// Flushes the log by dropping `log_guard`, prints the fatal `error`, if any, and ends the process. It
/// waits at most [`EXIT_OUTPUT_TIMEOUT`], so that a reader that has stopped cannot prevent the exit.
///
/// It runs no exit handler. That of AWS-LC frees its random generator, and then any thread that is
/// still in a TLS handshake aborts the process.
#[allow(unsafe_code, reason = "the standard library has no `_exit`")]
pub fn exit_process(
    log_guard: impl Send + 'static,
    error: Option<&anyhow::Error>,
    exit_code: u8,
) -> ! {
    let note = error.map(|error| format!("error: {error:#}"));
    let (sender, receiver) = mpsc::channel::<()>();
    // The wait ends when the sender is dropped, also if the thread cannot start.
    let _ = thread::Builder::new().spawn(move || {
        drop(log_guard);
        note.into_iter().for_each(print_note);
        let _ = io::stdout().flush();
        drop(sender);
    });
    let _ = receiver.recv_timeout(EXIT_OUTPUT_TIMEOUT);
    // SAFETY: `_exit` has no precondition.
    unsafe { libc::_exit(exit_code.into()) }
}

/// Writes `text` to standard error without a line ending.
pub fn write_standard_error(text: &str) {
    // There is no other stream on which to report an error.
    let _ = io::stderr().write_all(text.as_bytes());
}

/// Writes to standard output. A reader that stops early, such as `head`, is not an error.
pub fn write_output(write: impl FnOnce(&mut dyn Write) -> io::Result<()>) -> anyhow::Result<()> {
    let mut output = BufWriter::new(io::stdout().lock());
    match write(&mut output).and_then(|()| output.flush()) {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

/// Formats `rows` as aligned columns under `header`, and escapes each cell.
pub fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    format_rows(header.into(), rows.into_iter().map(Vec::from))
}

/// Does [`format_table`] for a number of columns that is not constant.
pub fn format_rows(header: Vec<&str>, rows: impl IntoIterator<Item = Vec<String>>) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header(header);
    let escape_row = |row: Vec<String>| Vec::from_iter(row.iter().map(|cell| escape_text(cell)));
    table.add_rows(rows.into_iter().map(escape_row));
    table.column_iter_mut().for_each(|column| {
        column.set_padding((0, 2));
    });
    table.trim_fmt()
}

/// Formats the first rows as a table, and the number of further rows.
pub fn format_preview<const N: usize>(
    header: [&str; N],
    rows: impl ExactSizeIterator<Item = [String; N]>,
) -> String {
    let remainder = format_remainder(rows.len());
    format_table(header, rows.take(LISTED_ITEM_COUNT_MAX)) + &remainder
}

/// Prints the first `items` on standard error, one on each line after `prefix`.
pub fn print_notes(prefix: &str, items: &[impl Display]) {
    let lines = items
        .iter()
        .take(LISTED_ITEM_COUNT_MAX)
        .map(|item| escape_text(&format!("{prefix}: {item}")));
    let lines: Vec<_> = lines.collect();
    if !lines.is_empty() {
        print_note(lines.join("\n") + &format_remainder(items.len()));
    }
}

/// Formats a missing value as a dash.
pub fn format_optional(value: Option<impl Display>) -> String {
    value.map_or_else(|| "-".into(), |value| value.to_string())
}

/// Formats `count` with a noun whose plural ends in "s".
pub fn format_count(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

/// Escapes control characters and the characters that reorder bidirectional text.
pub fn escape_text(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        if character.is_control()
            || matches!(character, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
        {
            escaped.extend(character.escape_default());
        } else {
            escaped.push(character);
        }
    }
    escaped
}

/// Formats the line that follows the first items of `item_count`, if there are more.
pub fn format_remainder(item_count: usize) -> String {
    match item_count.saturating_sub(LISTED_ITEM_COUNT_MAX) {
        0 => String::new(),
        remaining_count => format!("\n... and {remaining_count} more"),
    }
}
