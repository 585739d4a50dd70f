//! A log reader that stops reading must not block the process that logs.

use std::process::{Command, Stdio};

use clap::Parser;
use qlease_fixtures::wait_until;
use qlease_monitoring::LogArguments;

const CHILD_VARIABLE: &str = "QLEASE_TEST_LOG_WRITER";

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    logging: LogArguments,
}

/// The test runs its own executable as a child whose standard error is a pipe that nobody reads.
#[test]
fn logging_continues_when_standard_error_is_full() {
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        let _guard = Arguments::parse_from(["test", "--log-level=info"])
            .logging
            .install_logger();
        (0..50_000).for_each(|index| tracing::info!(index, "far more output than a pipe holds"));
        std::process::exit(0);
    }
    let mut command = Command::new(std::env::current_exe().unwrap());
    let mut child = command
        .env(CHILD_VARIABLE, "1")
        .stdout(Stdio::null())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    // After a timeout, the pipe closes, which unblocks the child.
    wait_until("the child exits", || child.try_wait().unwrap().is_some());
    let output = child.wait_with_output().unwrap();
    assert!(
        output.status.success(),
        "the child failed: {}",
        output.status
    );
    assert!(!output.stderr.is_empty());
}
