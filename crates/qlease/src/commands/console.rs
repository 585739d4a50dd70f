//! `qlease console`: serves the web console until SIGTERM or SIGINT.

use std::path::PathBuf;

use qlease_config::{ConfigFile, FleetConfig};
use qlease_console::{AccessToken, Console, LocalAddress, ProxyOptions, PublicOrigin};
use qlease_monitoring::listen_for_shutdown;

use crate::terminal::print_message;

/// The port of `deploy/console/oauth2-proxy.cfg`.
const SIGN_IN_PORT: u16 = 4180;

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
    /// Serve as a shared console behind a proxy at this address, which sends the token. Needs the key
    /// of a responder or viewer
    #[arg(long, value_name = "https://HOST", requires = "token_file")]
    public_url: Option<PublicOrigin>,
    /// As a shared console, listen on this Unix socket instead of the port
    #[arg(
        long,
        env = "QLEASE_CONSOLE_SOCKET",
        value_name = "FILE",
        requires = "public_url"
    )]
    socket: Option<PathBuf>,
    /// The Unix socket of oauth2-proxy, which checks sessions [default: loopback port 4180]
    #[arg(
        long,
        env = "QLEASE_SIGN_IN_SOCKET",
        value_name = "FILE",
        requires = "public_url"
    )]
    sign_in_socket: Option<PathBuf>,
}

#[tokio::main(worker_threads = 4)]
pub async fn run_command(arguments: &ConsoleArguments) -> anyhow::Result<()> {
    let shutdown = listen_for_shutdown()?;
    let config = FleetConfig::load(&arguments.config)?;
    let token = match &arguments.token_file {
        Some(path) => AccessToken::load_or_create(path)?,
        None => AccessToken::generate(),
    };
    let console = match arguments.public_url.clone() {
        Some(origin) => {
            let select_address = |socket: &Option<PathBuf>, port| {
                socket
                    .clone()
                    .map_or(LocalAddress::Port(port), LocalAddress::Socket)
            };
            let address = select_address(&arguments.socket, arguments.port);
            let proxy = ProxyOptions {
                origin,
                sign_in_address: select_address(&arguments.sign_in_socket, SIGN_IN_PORT),
            };
            Console::start_shared(&config, address, token, proxy).await?
        }
        None => Console::start(&config, arguments.port, token).await?,
    };
    match &arguments.token_file {
        Some(_) if arguments.socket.is_some() => {
            print_message(format_args!("Console: unix:{}", console.get_address()));
        }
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
