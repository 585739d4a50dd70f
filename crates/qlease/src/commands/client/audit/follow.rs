//! `qlease audit list --follow`.

use std::io::ErrorKind;
use std::path::PathBuf;

use anyhow::Context;
use futures::TryStreamExt;
use qlease_client::audit_feed::{AuditCursor, AuditEvent, EventContent, FeedStart};
use qlease_client::{AuditFilter, add_cell_prefix};
use qlease_config::{OutputKind, write_output_file};

use crate::commands::client::fleet_session::FleetSession;
use crate::terminal::{OutputFormat, escape_text};

#[derive(clap::Args)]
pub struct FollowArguments {
    /// Keep printing one line for each robot of a decision, and for refused requests
    #[arg(long = "follow", short = 'f', conflicts_with_all = ["since", "until", "is_csv", "archive_files"])]
    pub is_enabled: bool,
    /// Continue after the event with this cursor
    #[arg(long = "after", value_name = "CURSOR", requires = "is_enabled", conflicts_with_all = ["first_sequence", "limit"])]
    cursor: Option<AuditCursor>,
    /// Continue after the cursor in FILE, if that exists, and store each new one there
    #[arg(
        long,
        value_name = "FILE",
        requires = "is_enabled",
        conflicts_with = "cursor"
    )]
    cursor_file: Option<PathBuf>,
}

impl FollowArguments {
    /// Without a cursor, it begins at `start`. It ends only with an error, or when its reader does.
    pub async fn print_events(
        &self,
        start: FeedStart,
        filter: &AuditFilter,
        session: &FleetSession,
    ) -> anyhow::Result<()> {
        let start = self.read_cursor()?.map_or(start, FeedStart::Cursor);
        let mut batches = session.fleet.follow_audit_events(&start, filter).await?;
        while let Some(events) = batches.try_next().await? {
            let mut lines = String::new();
            for event in &events {
                lines += &match session.output {
                    OutputFormat::Json => serde_json::to_string(event)?,
                    _ => escape_text(&add_cell_prefix(event.cell.as_ref(), format_event(event))),
                };
                lines.push('\n');
            }
            let mut output = std::io::stdout().lock();
            match std::io::Write::write_all(&mut output, lines.as_bytes()) {
                Err(error) if error.kind() == ErrorKind::BrokenPipe => return Ok(()),
                result => result.context("cannot write to standard output")?,
            }
            if let Some((path, event)) = self.cursor_file.as_ref().zip(events.last()) {
                write_output_file(
                    path,
                    format!("{}\n", event.cursor).as_bytes(),
                    OutputKind::Text,
                )?;
            }
        }
        Ok(())
    }

    fn read_cursor(&self) -> anyhow::Result<Option<AuditCursor>> {
        let Some(path) = &self.cursor_file else {
            return Ok(self.cursor.clone());
        };
        let read_file = || match std::fs::read_to_string(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => anyhow::Ok(None),
            text => Ok(Some(text?.parse()?)),
        };
        read_file().with_context(|| path.display().to_string())
    }
}

fn format_event(event: &AuditEvent) -> String {
    match &event.content {
        EventContent::Entry(event) => format!(
            "{}  {}  {}  {} {}  {}  {}",
            event.created_at,
            event.sequence,
            event.author,
            event.entry.action,
            event.entry.target,
            event.entry.result,
            event.reason
        ),
        EventContent::Refusal(event) => format!(
            "{}  refused {}, count {}, by {} of the replicas: {}",
            event.created_at,
            event.request,
            event.count,
            event.replicas.len(),
            event.error
        ),
        EventContent::Gap { message } => format!("gap: {message}"),
        EventContent::Outage { message } => format!("outage: {message}"),
    }
}
