//! Structured logs on standard error.

use std::io::{self, IsTerminal};

use tracing_appender::non_blocking::NonBlockingBuilder;
pub use tracing_appender::non_blocking::WorkerGuard as LogGuard;
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

/// Further lines are dropped, so that a reader that stops cannot block a server.
const BUFFERED_LINE_COUNT_MAX: usize = 4096;

/// The logging options of every command.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct LogArguments {
    /// Format of log lines on standard error
    #[arg(
        long,
        global = true,
        env = "QLEASE_LOG_FORMAT",
        default_value = "text",
        help_heading = "Logging"
    )]
    log_format: LogFormat,
    /// Lowest level to log: off, error, warn, info, debug or trace
    #[arg(
        long,
        global = true,
        env = "QLEASE_LOG",
        default_value = "info",
        help_heading = "Logging"
    )]
    log_level: LevelFilter,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

impl LogArguments {
    /// Installs the process's logger. Dropping the guard flushes it.
    pub fn install_logger(self) -> LogGuard {
        let (writer, guard) = NonBlockingBuilder::default()
            .buffered_lines_limit(BUFFERED_LINE_COUNT_MAX)
            .finish(io::stderr());
        let builder = tracing_subscriber::fmt()
            .with_max_level(self.log_level)
            .with_writer(writer)
            .with_ansi(io::stderr().is_terminal());
        // Malachite logs every vote at the info level.
        let consensus_level = if self.log_level < LevelFilter::DEBUG {
            self.log_level.min(LevelFilter::ERROR)
        } else {
            self.log_level
        };
        let targets = Targets::new()
            .with_default(self.log_level)
            .with_target("arc_malachitebft", consensus_level);
        match self.log_format {
            LogFormat::Text => builder.finish().with(targets).init(),
            LogFormat::Json => builder.json().finish().with(targets).init(),
        }
        guard
    }
}
