//! The scenario runner of `qlease sim run`, with faults that must never be part of the product.
//!
//! The runner starts every replica and gateway from this executable. Both run the product's code
//! unchanged. A replica's faults act on its frames, clock and files ([`replica`]). Those of gateways
//! and robots act on datagrams at the robots' radios ([`radio`]). [`runner`] schedules all of them.

mod control;
mod evidence;
mod radio;
mod replica;
mod runner;
mod scenario;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::{Parser, Subcommand};
use qlease_config::ConfigFile;
use qlease_monitoring::LogArguments;
use qlease_sim::{RunArguments, SimCommand};

use crate::replica::ReplicaArguments;
use crate::runner::ChaosExtension;

/// The allocator of `qlease`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(name = "qlease-chaos", version, about)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    logging: LogArguments,
}

#[derive(Subcommand)]
enum Command {
    /// Run a scenario against a new local cluster, and check the promises
    Run(RunArguments),
    /// Run one standalone Byzantine replica, for a cluster on several hosts
    Replica(ReplicaArguments),
    #[command(hide = true)]
    Gateway {
        #[arg(long)]
        config: PathBuf,
    },
    #[command(hide = true, subcommand)]
    Sim(SimCommand),
}

fn main() -> ExitCode {
    qlease_cluster::set_parent_death_signal();
    let cli = Cli::parse();
    let log_guard = cli.logging.install_logger();
    let result = run_command(cli.command);
    drop(log_guard);
    result
        .inspect_err(|error| eprintln!("error: {error:#}"))
        .map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}

fn run_command(command: Command) -> anyhow::Result<()> {
    let run_simulator = |command: SimCommand| command.run_command(ChaosExtension::default());
    match command {
        Command::Run(arguments) => run_simulator(SimCommand::Run(arguments))?,
        Command::Sim(command) => run_simulator(command)?,
        Command::Replica(arguments) => replica::run_replica(arguments)?,
        Command::Gateway { config } => qlease_gateway::run(&ConfigFile::load(&config)?)?,
    }
    Ok(())
}
