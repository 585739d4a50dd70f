//! The `qlease-agent` command: `qlease agent` without the servers, console and simulator.

#[cfg(qlease_insecure_signatures)]
compile_error!("--cfg qlease_insecure_signatures is only for simulation and fuzzing");

use clap::Parser;
use qlease_agent_cli::{AgentArguments, run_command};
use qlease_monitoring::LogArguments;

#[derive(Parser)]
#[command(name = "qlease-agent", version)]
struct Cli {
    #[command(flatten)]
    logging: LogArguments,
    #[command(flatten)]
    arguments: AgentArguments,
}

fn main() {
    let cli: Cli = qlease_terminal::parse_arguments();
    let log_guard = cli.logging.install_logger();
    let result = run_command(cli.arguments);
    qlease_terminal::exit_process(log_guard, result.as_ref().err(), result.is_err().into())
}
