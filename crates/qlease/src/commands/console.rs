//! `qlease console`: serves the web console until SIGTERM or SIGINT.

use std::path::PathBuf;

use qlease_config::{ConfigFile, OperatorConfig};
use qlease_console::{AccessToken, Console};
use qlease_monitoring::listen_for_shutdown;

use crate::terminal::print_message;

#[derive(clap::Args)]
pub struct ConsoleArguments {
    /// The operator's configuration file
    #[arg(long, env = "QLEASE_CONFIG", value_name = "FILE")]
    config: PathBuf,
    /// The loopback port, or 0 for a free one
    #[arg(long, default_value_t = 7480)]
    port: u16,
    /// Keep the access token in this file, which is created if absent, instead of printing a new one
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
}

#[tokio::main(worker_threads = 4)]
pub async fn run_command(arguments: &ConsoleArguments) -> anyhow::Result<()> {
    let shutdown = listen_for_shutdown()?;
    let config = OperatorConfig::load(&arguments.config)?;
    let token = match &arguments.token_file {
        Some(path) => AccessToken::load_or_create(path)?,
        None => AccessToken::generate(),
    };
    let console = Console::start(&config, arguments.port, token).await?;
    match &arguments.token_file {
        Some(path) => print_message(format_args!(
            "Console: http://{}/#token=TOKEN, with the token in {}",
            console.get_address(),
            path.display()
        )),
        None => print_message(format_args!("Console: {}", console.get_url())),
    }
    shutdown.await;
    Ok(())
}
