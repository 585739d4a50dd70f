//! `qlease backup diff`.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::path::PathBuf;

use qlease_client::archive::{BackupDifference, StricterLimits};
use qlease_config::{OutputKind, write_output_file};
use qlease_core::RobotId;
use serde_json::json;

use crate::commands::client::archive::{ArchiveArguments, name_part_file};
use crate::commands::client::session::SessionArguments;
use crate::terminal::{escape_text, format_count};

/// The text output shows this many entries of each decision, which can have thousands.
const LISTED_ENTRY_COUNT_MAX: usize = 5;

#[derive(clap::Args)]
#[command(mut_arg("trust_bundle_file", |argument| argument.required(true).help("A trust bundle of the cluster that wrote the files")))]
pub struct DifferenceArguments {
    #[command(flatten)]
    archive: ArchiveArguments,
    /// Write the IDs of the enrolled robots to revoke to FILE, instead of into the printed command
    #[arg(long = "ids-out", value_name = "FILE")]
    id_file: Option<PathBuf>,
}

impl DifferenceArguments {
    pub async fn print_difference(&self, session: &SessionArguments) -> anyhow::Result<()> {
        let (files, bundle) = (&self.archive.files, self.archive.load_bundle(session)?);
        let session = session.connect()?;
        let difference = (session.client.compare_backup(files, &bundle).await)
            .map_err(|error| name_part_file(files, error))?;
        if let Some(path) = &self.id_file {
            let lines =
                (difference.removed_robot_ids.iter()).map(|robot_id| format!("{robot_id}\n"));
            write_output_file(path, String::from_iter(lines).as_bytes(), OutputKind::Text)?;
        }
        let reason = format!(
            "--reason {}",
            quote_word(&format!("removed in cluster {}", bundle.cluster))
        );
        let commands = self.list_commands(&difference, &reason);
        let mut summary = json!(difference);
        summary["commands"] = commands.clone().into();
        (session.output).print_outcome(&summary, || describe_difference(&difference, &commands));
        Ok(())
    }

    /// Lists the shell commands that repeat the removals.
    fn list_commands(&self, difference: &BackupDifference, reason: &str) -> Vec<String> {
        let mut commands = Vec::new();
        if !difference.removed_robot_ids.is_empty() {
            let selection = match &self.id_file {
                Some(path) => format!("--ids-from={}", quote_word(&path.to_string_lossy())),
                None => format_id_arguments(&difference.removed_robot_ids),
            };
            commands.push(format!("qlease robot revoke {reason} {selection}"));
        }
        // An unknown ID without a digit is blocked only as an argument, and not beside a robot's ID.
        if !difference.unknown_robot_ids.is_empty() {
            let arguments = format_id_arguments(&difference.unknown_robot_ids);
            commands.push(format!(
                "qlease robot revoke --block-unknown {reason} {arguments}"
            ));
        }
        for name in &difference.removed_operators {
            commands.push(format!(
                "qlease operator remove {} {reason}",
                quote_word(name)
            ));
        }
        for (name, limits) in &difference.limited_operators {
            let (name, options) = (quote_word(name), format_limit_options(limits));
            commands.push(format!(
                "qlease operator set-limits {name} {options} {reason}"
            ));
        }
        for fingerprint in &difference.withdrawn_gateway_keys {
            commands.push(format!(
                "qlease gateway-key withdraw {fingerprint} {reason}"
            ));
        }
        commands
    }
}

fn describe_difference(difference: &BackupDifference, commands: &[String]) -> String {
    if difference.decisions.is_empty() && commands.is_empty() {
        return "This cluster has every decision of the backup.".into();
    }
    let mut lines = vec![format!(
        "The logs are equal up to decision {}. The backup has {} after it:",
        difference.common_sequence,
        format_count(difference.decisions.len(), "decision")
    )];
    for decision in &difference.decisions {
        lines.push(format!(
            "  {} at {} by {}, reason {:?}",
            decision.sequence, decision.created_at, decision.author, decision.reason
        ));
        for entry in decision.entries.iter().take(LISTED_ENTRY_COUNT_MAX) {
            lines.push(format!(
                "    {} {} {}",
                entry.action, entry.target, entry.details
            ));
        }
        if let Some(count @ 1..) = decision.entries.len().checked_sub(LISTED_ENTRY_COUNT_MAX) {
            lines.push(format!("    and {count} more"));
        }
        if decision.rejected_count > 0 {
            lines.push(format!("    {} rejected", decision.rejected_count));
        }
    }
    if !commands.is_empty() {
        lines.push("Nothing was changed. To repeat their removals of trust, run:".into());
        lines.extend(commands.iter().map(|command| format!("  {command}")));
    }
    Vec::from_iter(lines.iter().map(|line| escape_text(line.trim_end()))).join("\n")
}

fn format_limit_options(limits: &StricterLimits) -> String {
    // `--until` refuses a time that has passed.
    let until = limits.has_ended.then_some("1s").or(limits.until.as_deref());
    let options = [
        until.map(|time| format!("--until {time}")),
        (limits.robots_per_hour).map(|count| format!("--robots-per-hour {count}")),
        limits.reads_own_sites.then(|| "--read-own-sites".into()),
    ];
    Vec::from_iter(options.into_iter().flatten()).join(" ")
}

/// Formats `robot_ids` as the last arguments of a command.
fn format_id_arguments(robot_ids: &BTreeSet<RobotId>) -> String {
    let resembles_option = robot_ids.iter().any(|id| id.as_str().starts_with('-'));
    let separator = resembles_option.then_some("--".into());
    let words = robot_ids.iter().map(|id| quote_word(id.as_str()));
    Vec::from_iter(separator.into_iter().chain(words)).join(" ")
}

fn quote_word(word: &str) -> Cow<'_, str> {
    shlex::try_quote(word).expect("names and paths have no NUL byte")
}
