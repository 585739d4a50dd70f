//! The `qlease` command: servers, operator commands and the fleet simulator.

#![allow(unreachable_pub, reason = "a binary exports nothing")]
// The print macros panic on an output error; use the functions of `terminal`.
#![deny(clippy::print_stdout, clippy::print_stderr)]

#[cfg(qlease_insecure_signatures)]
compile_error!("--cfg qlease_insecure_signatures is only for simulation and fuzzing");

mod commands;
mod deployment;
mod exit_code;
mod terminal;

use clap::Parser;
use qlease_monitoring::LogArguments;

/// glibc's allocator took a fifth of a replica's ledger thread (`journal/block-cost.md`).
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(name = "qlease", version, about)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
    #[command(flatten)]
    logging: LogArguments,
}

fn main() {
    let cli: Cli = qlease_terminal::parse_arguments();
    qlease_cluster::set_parent_death_signal();
    let log_guard = cli.logging.install_logger();
    let result = commands::run_command(cli.command);
    let error = result.as_ref().err();
    qlease_terminal::exit_process(log_guard, error, error.map_or(0, exit_code::get_exit_code))
}
