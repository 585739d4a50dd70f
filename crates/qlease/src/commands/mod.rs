//! One module for each subcommand.

mod client;
mod completions;
mod config;
mod console;
mod dev;
pub mod doctor;
mod init;
mod keygen;
mod server;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a cluster, a simulated fleet and the console on this machine
    Dev(dev::DevArguments),
    /// The fleet process that `dev` starts
    #[command(hide = true)]
    DevFleet(dev::fleet::FleetArguments),
    /// Serve the web console and its HTTP API on loopback
    Console(console::ConsoleArguments),
    #[command(flatten)]
    Client(client::ClientCommand),
    /// Check the files, host and connections of an operator, replica, gateway or agent
    Doctor(doctor::DoctorArguments),
    /// Generate and check configuration files
    #[command(subcommand)]
    Config(config::ConfigCommand),
    /// Print a shell completion script
    Completions(completions::CompletionsArguments),
    /// Generate the keys of a replica, a gateway or an operator
    #[command(subcommand)]
    Keygen(keygen::KeygenCommand),
    /// Create a cluster
    #[command(subcommand)]
    Init(init::InitCommand),
    /// Run a replica
    Replica(server::ServerArguments),
    /// Run a site's gateway
    Gateway(server::ServerArguments),
    /// Set up, run and inspect the daemon of one robot
    Agent(qlease_agent_cli::AgentArguments),
    /// Run simulated robot fleets
    #[command(subcommand)]
    Sim(qlease_sim::SimCommand),
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Dev(arguments) => dev::run_command(&arguments),
        Command::DevFleet(arguments) => dev::fleet::run_command(&arguments),
        Command::Console(arguments) => console::run_command(&arguments),
        Command::Client(command) => client::run_command(command),
        Command::Doctor(arguments) => doctor::run_command(&arguments),
        Command::Config(command) => config::run_command(&command),
        Command::Completions(arguments) => completions::run_command(&arguments),
        Command::Agent(arguments) => qlease_agent_cli::run_command(arguments),
        Command::Keygen(command) => keygen::run_command(command),
        Command::Init(command) => init::run_command(command),
        Command::Replica(arguments) => server::run_replica(&arguments),
        Command::Gateway(arguments) => server::run_gateway(&arguments),
        Command::Sim(command) => Ok(command.run_command(qlease_sim::NoExtension)?),
    }
}
