//! The commands that act on a running cluster with an operator's key.

pub mod archive;
mod audit;
mod backup;
mod cell;
mod cluster;
mod decision;
mod deployment;
mod fleet_session;
mod gateway_key;
mod lease;
mod limit;
mod operator;
mod operator_limits;
mod operator_removal;
mod pending;
mod proposal;
mod report;
mod robot;
mod rules;
mod session;
mod site;
mod site_move;
mod site_settings;
mod status;
mod unsaved;

use self::session::SessionArguments;

#[derive(clap::Subcommand)]
pub enum ClientCommand {
    /// Show the state of the replicas and how many more may fail
    Status(SessionArguments),
    /// List, add, remove and register cells
    Cell(CommandGroup<cell::CellCommand>),
    /// List and create sites
    Site(CommandGroup<site::SiteCommand>),
    /// List and create zones
    Zone(CommandGroup<site::ZoneCommand>),
    /// Enrol, admit, revoke and inspect robots
    Robot(Box<CommandGroup<robot::RobotCommand>>),
    /// Fetch and verify self-contained leases
    Lease(CommandGroup<lease::LeaseCommand>),
    /// Query, approve and submit signed decisions
    Decision(CommandGroup<decision::DecisionCommand>),
    /// Manage operators and the approval threshold
    Operator(CommandGroup<operator::OperatorCommand>),
    /// Manage the keys with which gateways read their site
    GatewayKey(CommandGroup<gateway_key::GatewayKeyCommand>),
    /// Replace replicas and rotate their keys
    Cluster(CommandGroup<cluster::ClusterCommand>),
    /// Show and activate the version of the rules after an upgrade
    Rules(CommandGroup<rules::RulesCommand>),
    /// Show and reset the limits on retired keys and blocked IDs
    Limit(CommandGroup<limit::LimitCommand>),
    /// List, export and verify the log of decisions
    Audit(CommandGroup<audit::AuditCommand>),
    /// Create, verify and restore backups
    Backup(CommandGroup<backup::BackupCommand>),
}

#[derive(clap::Args)]
pub struct CommandGroup<T: clap::Subcommand> {
    #[command(subcommand)]
    command: T,
    #[command(flatten)]
    session: SessionArguments,
}

pub fn run_command(command: ClientCommand) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(4)
        .enable_all()
        .build()?;
    let result = runtime.block_on(dispatch_command(command));
    // Dropping the runtime would wait for a blocked name lookup.
    runtime.shutdown_background();
    result
}

async fn dispatch_command(command: ClientCommand) -> anyhow::Result<()> {
    match command {
        ClientCommand::Status(session) => status::show_status(&session.connect_fleet()?).await,
        ClientCommand::Cell(group) => cell::run_command(group.command, &group.session).await,
        ClientCommand::Site(group) => {
            site::run_site_command(group.command, &group.session.connect_fleet()?).await
        }
        ClientCommand::Zone(group) => {
            site::run_zone_command(group.command, &group.session.connect_fleet()?).await
        }
        ClientCommand::Robot(group) => robot::run_command(group.command, &group.session).await,
        ClientCommand::Decision(group) => {
            let session = match group.command {
                decision::DecisionCommand::Approve { .. }
                | decision::DecisionCommand::Submit { .. } => group.session.connect_fleet()?,
                _ => group.session.connect_for_removals()?,
            };
            decision::run_command(group.command, &session).await
        }
        ClientCommand::Operator(group) => {
            operator::run_command(group.command, &group.session.connect_fleet()?).await
        }
        ClientCommand::GatewayKey(group) => {
            gateway_key::run_command(group.command, &group.session.connect_fleet()?).await
        }
        ClientCommand::Cluster(group) => {
            cluster::run_command(group.command, &group.session.connect()?).await
        }
        ClientCommand::Rules(group) => {
            rules::run_command(group.command, &group.session.connect_fleet()?).await
        }
        ClientCommand::Limit(group) => {
            limit::run_command(group.command, &group.session.connect_fleet()?).await
        }
        ClientCommand::Lease(group) => lease::run_command(group.command, &group.session).await,
        ClientCommand::Audit(group) => audit::run_command(group.command, &group.session).await,
        ClientCommand::Backup(group) => backup::run_command(group.command, &group.session).await,
    }
}
