//! `qlease console`: serves the web console until SIGTERM or SIGINT.

use std::path::PathBuf;

use qlease_config::{ConfigFile, OperatorConfig};
use qlease_console::{AccessToken, Console, PublicOrigin};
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
    /// Serve as a shared console behind an authenticating proxy at this address. The proxy sends the
    /// token, and the signed-in person in X-Forwarded-Email. Needs the key of a responder or viewer
    #[arg(long, value_name = "https://HOST", requires = "token_file")]
    public_url: Option<PublicOrigin>,
}

#[tokio::main(worker_threads = 4)]
pub async fn run_command(arguments: &ConsoleArguments) -> anyhow::Result<()> {
    let shutdown = listen_for_shutdown()?;
    let config = OperatorConfig::load(&arguments.config)?;
    let token = match &arguments.token_file {
        Some(path) => AccessToken::load_or_create(path)?,
        None => AccessToken::generate(),
    };
    let console = match arguments.public_url.clone() {
        Some(origin) => Console::start_shared(&config, arguments.port, token, origin).await?,
        None => Console::start(&config, arguments.port, token).await?,
    };
    match &arguments.token_file {
        Some(_) if arguments.public_url.is_some() => print_message(format_args!(
            "Console: http://{}, only for the proxy",
            console.get_address()
        )),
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
