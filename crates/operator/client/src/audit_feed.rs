//! The audit logs and the refused requests of all cells as one resumable stream of events.
//!
//! Each event has the cursor from which a later stream continues. After a resumption an entry never
//! repeats, while the refusals of one second can.

mod cursor;
mod refusals;

use std::time::Duration;

use futures::stream::{self, BoxStream, StreamExt};
use qlease_config::CellName;
use qlease_core::RobotId;
use qlease_registry::{DecisionDigest, LogEntry, LogFilter, SearchRow};
use serde::Serialize;

pub use self::cursor::AuditCursor;
use self::cursor::CellPosition;
pub use self::refusals::RefusalEvent;
use crate::log::LogReader;
use crate::{AuditFilter, Client, ClientError, EntrySummary, Fleet, SiteDirectory};

const LOG_POLL_INTERVAL: Duration = Duration::from_millis(250);
const REFUSAL_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// One line of the stream.
#[derive(Clone, Debug, Serialize)]
pub struct AuditEvent {
    /// What happened.
    #[serde(flatten)]
    pub content: EventContent,
    /// The cell, if the configuration names cells.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cell: Option<CellName>,
    /// The position after this event.
    pub cursor: String,
}

/// What an [`AuditEvent`] reports.
#[derive(Clone, Debug, Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum EventContent {
    /// One entry of a committed decision.
    Entry(EntryEvent),
    /// Requests that changed nothing and left no record in the log.
    Refusal(RefusalEvent),
    /// Events that the cluster no longer has.
    Gap {
        /// Which ones.
        message: String,
    },
    /// The cell has stopped answering. Its events follow once it does.
    Outage {
        /// The error.
        message: String,
    },
}

/// One entry with the fields of its [`DecisionSummary`](crate::DecisionSummary).
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "`DecisionSummary` describes each field")]
pub struct EntryEvent {
    pub created_at: String,
    pub sequence: u64,
    /// The entry's index in its decision, from 0.
    pub index: usize,
    pub digest: DecisionDigest,
    pub author: String,
    pub person: Option<String>,
    pub approved_by: Vec<String>,
    pub reason: String,
    /// The target, if that is a robot.
    pub robot_id: Option<RobotId>,
    #[serde(flatten)]
    pub entry: EntrySummary,
}

/// Where a stream starts.
#[derive(Clone, Debug)]
pub enum FeedStart {
    /// After the event with this cursor. A cell that it omits starts with its whole log.
    Cursor(AuditCursor),
    /// At this sequence of each cell.
    Sequence(u64),
    /// With this many of each cell's newest decisions.
    Newest(u64),
}

/// An event of one cell, with the change that it makes to that cell's position.
type CellEvent = (EventContent, PositionChange);
type CellBatch = Result<Vec<CellEvent>, ClientError>;

#[derive(Clone, Copy)]
enum PositionChange {
    None,
    /// The sequence and the index of the next entry.
    Log(u64, usize),
    /// The next second of refusals.
    Refusals(u64),
}

impl Fleet {
    /// Follows the events that match the robot, operator and reason of `filter`, in batches. The stream
    /// outlasts outages, and has an error only if a cell refuses the key.
    pub async fn follow_audit_events(
        &self,
        start: &FeedStart,
        filter: &AuditFilter,
    ) -> Result<BoxStream<'static, Result<Vec<AuditEvent>, ClientError>>, ClientError> {
        ClientError::check_failures(self.list_unusable_cells())?;
        let filter = filter.parse_filter(qlease_clock::read_wall_time())?;
        let cells = self.get_cells().to_vec();
        let create_position =
            |cell: &Client, sequence: u64| CellPosition::new(cell.get_cluster_id(), sequence);
        let mut cursor = match start {
            FeedStart::Cursor(cursor) => {
                cursor.select_cells(cells.iter().map(Client::get_cluster_id))?
            }
            FeedStart::Sequence(sequence) => AuditCursor(
                cells
                    .iter()
                    .map(|cell| create_position(cell, *sequence))
                    .collect(),
            ),
            FeedStart::Newest(count) => {
                let read_start = async |cell: &Client| {
                    let (head, start) =
                        tokio::try_join!(cell.get_log_head(), cell.get_start_sequence())?;
                    Ok(create_position(
                        cell,
                        head.sequence.saturating_sub(*count).max(start) + 1,
                    ))
                };
                let positions = self
                    .ask_cells(|cell| read_start(cell))
                    .await
                    .require_all()?;
                AuditCursor(
                    positions
                        .into_iter()
                        .map(|(_, position)| position)
                        .collect(),
                )
            }
        };
        let mut streams = Vec::new();
        for (index, (cell, position)) in cells.iter().zip(&cursor.0).enumerate() {
            let batches = stream::select(
                follow_log(cell.clone(), *position, filter.clone()),
                refusals::follow_refusals(cell.clone(), position.second, filter.clone()),
            );
            streams.push(batches.map(move |batch| (index, batch)).boxed());
        }
        let batches = stream::select_all(streams).map(move |(index, batch)| {
            let cell = &cells[index];
            let name_cell =
                |error| ClientError::from_failures(vec![crate::CellFailure::new(cell, error)]);
            let events = batch
                .map_err(name_cell)?
                .into_iter()
                .map(|(content, change)| {
                    let position = &mut cursor.0[index];
                    match change {
                        PositionChange::None => {}
                        PositionChange::Log(sequence, index) => {
                            (position.sequence, position.index) = (sequence, index)
                        }
                        PositionChange::Refusals(second) => position.second = second,
                    }
                    AuditEvent {
                        content,
                        cell: cell.get_cell_name().cloned(),
                        cursor: cursor.to_string(),
                    }
                });
            Ok(events.collect())
        });
        Ok(batches.boxed())
    }
}

struct LogFollower {
    client: Client,
    filter: LogFilter,
    position: CellPosition,
    has_outage: bool,
}

fn follow_log(
    client: Client,
    position: CellPosition,
    filter: LogFilter,
) -> BoxStream<'static, CellBatch> {
    let follower = LogFollower {
        client,
        filter,
        position,
        has_outage: false,
    };
    let batches = stream::unfold(follower, |mut follower| async move {
        Some((follower.wait_for_events().await, follower))
    });
    batches.boxed()
}

impl LogFollower {
    async fn wait_for_events(&mut self) -> CellBatch {
        loop {
            let (first_sequence, result) = (self.position.sequence, self.read_page().await);
            let had_outage = std::mem::replace(&mut self.has_outage, result.is_err());
            match result {
                Ok(events) if !events.is_empty() => return Ok(events),
                Ok(_) if self.position.sequence > first_sequence => continue,
                Err(error @ ClientError::Rejected(_)) => return Err(error),
                Err(error) if !had_outage => {
                    let message = error.to_string();
                    return Ok(vec![(
                        EventContent::Outage { message },
                        PositionChange::None,
                    )]);
                }
                Ok(_) | Err(_) => tokio::time::sleep(LOG_POLL_INTERVAL).await,
            }
        }
    }

    async fn read_page(&mut self) -> CellBatch {
        let (client, first_sequence) = (&self.client, self.position.sequence);
        let head = client.get_log_head().await?;
        let mut reader = LogReader::new(client, first_sequence, head.sequence).accept_parts();
        let (entries, mut events) = match reader.read_next_page().await {
            Ok(None) => {
                // A key with limited sites may have no part in any entry of the range.
                if first_sequence <= head.sequence {
                    (self.position.sequence, self.position.index) = (head.sequence + 1, 0);
                }
                return Ok(Vec::new());
            }
            Ok(Some(entries)) => (entries, Vec::new()),
            Err(ClientError::LogPruned(sequence)) => {
                (self.position.sequence, self.position.index) = (sequence + 1, 0);
                let message =
                    format!("only archives hold the decisions {first_sequence} to {sequence}");
                return Ok(vec![(
                    EventContent::Gap { message },
                    PositionChange::Log(sequence + 1, 0),
                )]);
            }
            Err(error) => return Err(error),
        };
        let sites = client.get_full_site_directory().await?;
        let is_match = self.filter.create_predicate();
        for entry in &entries {
            if is_match(&SearchRow::from(entry)) {
                events.extend(
                    self.create_events(&sites, entry)
                        .skip(self.position.index)
                        .flatten(),
                );
            }
            (self.position.sequence, self.position.index) = (entry.record.sequence + 1, 0);
        }
        Ok(events)
    }

    /// Has an item for each entry of the decision, which is `None` if the filter names another robot.
    fn create_events(
        &self,
        sites: &SiteDirectory,
        entry: &LogEntry,
    ) -> impl Iterator<Item = Option<CellEvent>> {
        let mut decision = sites.describe_log_entry(entry);
        let (summaries, sequence) = (std::mem::take(&mut decision.entries), decision.sequence);
        let (count, changes) = (
            summaries.len(),
            entry.signed.decision.command.get_robot_changes(),
        );
        summaries
            .into_iter()
            .enumerate()
            .map(move |(index, summary)| {
                let robot_id = changes.get(index).map(|change| change.robot_id.clone());
                let change = match index + 1 == count {
                    true => PositionChange::Log(sequence + 1, 0),
                    false => PositionChange::Log(sequence, index + 1),
                };
                let is_match = has_filtered_robot(&self.filter, robot_id.iter());
                let event = EntryEvent {
                    created_at: decision.created_at.clone(),
                    sequence,
                    index,
                    digest: decision.digest,
                    author: decision.author.clone(),
                    person: decision.person.clone(),
                    approved_by: decision.approved_by.clone(),
                    reason: decision.reason.clone(),
                    robot_id,
                    entry: summary,
                };
                is_match.then_some((EventContent::Entry(event), change))
            })
    }
}

fn has_filtered_robot<'a>(
    filter: &LogFilter,
    mut robot_ids: impl Iterator<Item = &'a RobotId>,
) -> bool {
    (filter.robot_id.as_ref()).is_none_or(|expected| {
        robot_ids.any(|id| id.as_str().eq_ignore_ascii_case(expected.as_str()))
    })
}
