//! `qlease robot`.

mod change;
mod choice;
mod enrol;
mod import;
mod inspect;
mod join;
mod past;
mod selector;

use std::path::PathBuf;

use self::selector::SelectorArguments;
use super::session::SessionArguments;

#[derive(clap::Subcommand)]
pub enum RobotCommand {
    /// List robots
    List(past::ListArguments),
    /// Show a robot's state and history, why it is slow or untrusted, and who was near it
    #[command(visible_alias = "show")]
    Explain(inspect::ExplainArguments),
    /// Enrol one robot
    #[command(alias = "enroll")]
    Enrol(enrol::EnrolArguments),
    #[command(flatten)]
    Join(join::JoinCommand),
    #[command(flatten)]
    Change(change::ChangeCommand),
    /// Enrol the robots of a CSV file; importing a file again changes nothing
    Import(import::ImportArguments),
    /// Write robots as CSV
    Export {
        /// The file to write [default: standard output]
        #[arg(long = "out", value_name = "FILE")]
        output_file: Option<PathBuf>,
        #[command(flatten)]
        selector: SelectorArguments,
    },
}

pub async fn run_command(
    command: RobotCommand,
    session_arguments: &SessionArguments,
) -> anyhow::Result<()> {
    if let RobotCommand::List(past::ListArguments {
        time: Some(time),
        source,
        selector,
    }) = command
    {
        return past::list_robots(
            &time,
            &selector.into_selector()?,
            &source,
            session_arguments,
        )
        .await;
    }
    let session = &match &command {
        RobotCommand::Change(change) if change.removes_trust() => {
            session_arguments.connect_for_removals()?
        }
        _ => session_arguments.connect_fleet()?,
    };
    match command {
        RobotCommand::List(arguments) => {
            inspect::list_robots(&arguments.selector.into_selector()?, session).await
        }
        RobotCommand::Explain(arguments) => inspect::explain_robot(arguments, session).await,
        RobotCommand::Enrol(arguments) => enrol::enrol_robot(arguments, session).await,
        RobotCommand::Join(command) => join::run_command(command, session).await,
        RobotCommand::Change(command) => change::change_robots(command, session).await,
        RobotCommand::Import(arguments) => import::import_robots(&arguments, session).await,
        RobotCommand::Export {
            output_file,
            selector,
        } => {
            inspect::export_robots(&selector.into_selector()?, output_file.as_deref(), session)
                .await
        }
    }
}
