//! `qlease robot join-token`, `waiting` and `approve`.

use std::path::PathBuf;
use std::time::Duration;

use qlease_client::Client;
use qlease_client::join::{
    RobotChoice, TokenReference, TokenTerms, TokenView, WaitingRobot, format_token_id,
};
use qlease_config::file::check_absent;
use qlease_config::{FileAccess, JoinTokenFile, OutputKind, resolve_output_file, write_file};
use qlease_registry::{Command, Labels};
use serde_json::json;

use super::enrol::{TermsArguments, check_enrolments};
use super::selector::{merge_labels, parse_label};
use crate::commands::client::fleet_session::FleetSession;
use crate::commands::client::session::{DecisionArguments, OperatorSession, print_digest};
use crate::terminal::{format_count, format_preview, format_table, print_note, print_notes};

const WAITING_HEADER: [&str; 4] = ["ID", "KEY HASH", "LAST SEEN", "PROBLEM"];

#[derive(clap::Subcommand)]
pub enum JoinCommand {
    /// Create, list and revoke the tokens with which robots ask to be enrolled
    #[command(subcommand)]
    JoinToken(TokenCommand),
    /// List the robots that hold a join token and wait for approval
    Waiting(TokenArguments),
    /// Enrol the waiting robots that hold a join token
    Approve {
        /// Only these robots; a key hash decides between robots that claim one ID
        #[arg(value_name = "ID[=KEY_HASH]", value_delimiter = ',')]
        robots: Vec<RobotChoice>,
        #[command(flatten)]
        token: TokenArguments,
        #[command(flatten)]
        decision: DecisionArguments,
    },
}

#[derive(clap::Subcommand)]
pub enum TokenCommand {
    /// Write a token file, which any number of robots up to its count may share
    Create(CreateArguments),
    /// List the tokens and their use
    List,
    /// Prevent further approvals with a token; the robots that it enrolled stay
    Revoke {
        #[command(flatten)]
        token: TokenArguments,
        #[command(flatten)]
        decision: DecisionArguments,
    },
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct TokenArguments {
    /// The token's file
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The token's ID; seeing or approving its robots this way needs its creator's key
    #[arg(long = "token", value_name = "TOKEN_ID")]
    token_id: Option<String>,
}

#[derive(clap::Args)]
pub struct CreateArguments {
    /// The robots' site
    #[arg(long, value_name = "NAME")]
    site: String,
    /// The robots' zones, separated by commas
    #[arg(
        long = "zone",
        visible_alias = "zones",
        value_name = "NAME",
        value_delimiter = ','
    )]
    zones: Vec<String>,
    /// A label of the robots; repeat for several
    #[arg(long = "label", value_name = "KEY=VALUE", value_parser = parse_label)]
    labels: Vec<Labels>,
    /// The most robots that the token enrols
    #[arg(long, default_value_t = 100)]
    count: u32,
    /// How long robots can be approved, such as 30m, 12h or 7d
    #[arg(long = "expires-in", value_name = "DURATION", default_value = "7d", value_parser = humantime::parse_duration)]
    lifetime: Duration,
    #[command(flatten)]
    terms: TermsArguments,
    /// The file to write; it holds a secret
    #[arg(long = "out", value_name = "FILE")]
    output_file: PathBuf,
    #[command(flatten)]
    decision: DecisionArguments,
}

impl TokenArguments {
    async fn find_token(self, session: &FleetSession) -> anyhow::Result<(Client, TokenReference)> {
        let reference = match self.token_file {
            Some(path) => TokenReference::File(JoinTokenFile::load(&path)?.into()),
            None => TokenReference::Id(self.token_id.unwrap_or_default()),
        };
        Ok((session.fleet.find_token_cell(&reference).await?, reference))
    }
}

pub async fn run_command(command: JoinCommand, session: &FleetSession) -> anyhow::Result<()> {
    match command {
        JoinCommand::JoinToken(TokenCommand::Create(arguments)) => {
            let cell = session.find_site_cell(&arguments.site).await?;
            create_token(arguments, &cell).await
        }
        JoinCommand::JoinToken(TokenCommand::List) => {
            let header = [
                "ID",
                "STATE",
                "SITE",
                "ZONES",
                "LABELS",
                "USED",
                "EXPIRES",
                "GRANTS END",
            ];
            session
                .print_items(Client::list_join_tokens, header, format_token)
                .await
        }
        JoinCommand::JoinToken(TokenCommand::Revoke { token, decision }) => {
            let (cell, reference) = token.find_token(session).await?;
            let token = cell
                .revoke_join_token(&reference, decision.get_reason())
                .await?;
            session
                .output
                .print_outcome(&token, || format!("Revoked join token {}.", token.id));
            Ok(())
        }
        JoinCommand::Waiting(token) => {
            let (cell, reference) = token.find_token(session).await?;
            let list = cell.list_waiting_robots(&reference).await?;
            print_notes("warning", &list.warnings);
            print_notes("warning", list.plan_approval(&[]).err().as_slice());
            session.output.print_result(&list.robots, || {
                format_table(WAITING_HEADER, list.robots.iter().map(format_robot))
            })
        }
        JoinCommand::Approve {
            robots,
            token,
            decision,
        } => approve_robots(&robots, token, &decision, session).await,
    }
}

async fn create_token(arguments: CreateArguments, session: &OperatorSession) -> anyhow::Result<()> {
    let path = &resolve_output_file(&arguments.output_file, OutputKind::Text)?;
    // An empty file, as from mktemp, may be replaced.
    if !path
        .metadata()
        .is_ok_and(|metadata| metadata.is_file() && metadata.len() == 0)
    {
        check_absent(path)?;
    }
    let terms = TokenTerms {
        site: arguments.site,
        zones: arguments.zones,
        labels: merge_labels(&arguments.labels)?,
        lifetime: arguments.lifetime,
        until: arguments.terms.until,
        is_proxied: arguments.terms.is_proxied,
        robot_count_max: arguments.count,
    };
    let (file, command) = session.client.plan_join_token(terms).await?;
    let id = format_token_id(file.secret.compute_token_id());
    // The file comes first, so that no registered token lacks one.
    write_file(path, file.encode().as_bytes(), FileAccess::Private)?;
    let signed = session
        .client
        .sign_decision(command, arguments.decision.get_reason());
    print_digest(&session.client, &signed);
    if let Err(error) = session.client.apply_token_decision(&signed).await {
        let context = if error.is_outcome_unknown() {
            format!(
                "{} works once `qlease robot join-token list` shows token {id}",
                path.display()
            )
        } else if let Err(cause) = std::fs::remove_file(path) {
            format!(
                "token {id} was not created, and {} remains: {cause}",
                path.display()
            )
        } else {
            format!("token {id} was not created")
        };
        return Err(anyhow::Error::new(error).context(context));
    }
    let expires_at = qlease_client::format_time(file.expiry);
    let summary = json!({ "id": id, "count": arguments.count, "expires_at": expires_at });
    let join_step = match arguments.terms.is_proxied {
        true => "At the broker:  qlease-vda5050 OPTIONS --state-dir DIR",
        false => "On each robot:  qlease-agent join ID",
    };
    session.output.print_outcome(&summary, || {
        format!(
            "Created join token {id} for at most {robots}, until {expires_at}.\n\
             {join_step} --token-file {path}\n\
             Then here:      qlease robot approve --token-file {path}",
            robots = format_count(arguments.count as usize, "robot"),
            path = path.display()
        )
    });
    Ok(())
}

async fn approve_robots(
    choices: &[RobotChoice],
    token: TokenArguments,
    decision: &DecisionArguments,
    session: &FleetSession,
) -> anyhow::Result<()> {
    let (cell, reference) = token.find_token(session).await?;
    let list = cell.list_waiting_robots(&reference).await?;
    print_notes("warning", &list.warnings);
    let plan = check_enrolments(cell.clone(), list.plan_approval(choices)?, session).await?;
    let changes = Vec::from_iter(plan.iter_changes().cloned());
    if list.robots.is_empty() {
        print_note("No robot waits with this join token.");
    }
    if !changes.is_empty() {
        let sites = cell.get_site_directory().await?;
        decision.confirmation.require_confirmation(|| {
            let entries = sites.describe_command(&Command::ChangeRobots(changes));
            let rows = entries
                .into_iter()
                .map(|entry| [entry.target, entry.details]);
            let robots = format_count(rows.len(), "robot");
            format!(
                "{}\nEnrol {robots}?",
                format_preview(["ID", "ENROLMENT"], rows)
            )
        })?;
    }
    let reason = list.format_reason(decision.get_reason());
    session.print_report(&session.apply_plan(plan, &reason).await)
}

fn format_token(token: &TokenView) -> [String; 8] {
    [
        token.id.clone(),
        token.state.replace('_', " "),
        token.site.clone(),
        token.zones.join(","),
        token.labels.to_string(),
        format!("{} of {}", token.used_count, token.count),
        token.expires_at.clone(),
        token.terms.until.clone().unwrap_or_default(),
    ]
}

fn format_robot(robot: &WaitingRobot) -> [String; 4] {
    [
        robot.id.to_string(),
        robot.key_hash.to_string(),
        format!("{} s ago", robot.age_s),
        robot.problem.clone().unwrap_or_default(),
    ]
}
