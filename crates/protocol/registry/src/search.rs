//! Searches the audit log, newest entry first.
//!
//! A result depends only on the log up to `last_sequence`, not on how a replica has indexed it. So
//! correct replicas give equal results, and a Byzantine one can neither hide nor invent a match.

use borsh::{BorshDeserialize, BorshSerialize};
use qlease_core::{RobotId, WallTime};

use crate::limits::REASON_SIZE_MAX;
use crate::records::compute_encoded_size;
use crate::validation::check_range;
use crate::{LogEntry, RecordSource, StorageError, ValidationError, split_reason};

/// One query examines rows of this many bytes: about 150,000 decisions about one robot each.
const SCANNED_SIZE_MAX: usize = 8 << 20;
const MATCH_COUNT_MAX: usize = 1000;
/// No robot ID or name contains it.
const ITEM_SEPARATOR: &str = "\n";

/// A conjunction of conditions on a decision, in any letter case. The default matches every decision.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogFilter {
    /// The robot of an applied or rejected entry.
    pub robot_id: Option<RobotId>,
    /// The name of a signer or of the signed-in person.
    pub operator: Option<String>,
    /// A substring of the reason.
    pub reason: Option<String>,
    /// The earliest [`LogEntry::get_time`].
    pub since: Option<WallTime>,
    /// The latest [`LogEntry::get_time`].
    pub until: Option<WallTime>,
}

/// One step of a search.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogSearch {
    /// Which decisions to return.
    pub filter: LogFilter,
    /// The oldest entry to examine.
    pub first_sequence: u64,
    /// The newest entry to examine.
    pub last_sequence: u64,
    /// The most matches to return. The replica clamps it to its own limit.
    pub limit: u32,
}

/// The result of a [`LogSearch`]. It can be short or empty although older matches exist.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogMatches {
    /// The matching entries, newest first.
    pub sequences: Vec<u64>,
    /// The newest entry that was not examined.
    pub next_sequence: u64,
}

/// The searchable fields of a log entry, in lower case. Replicas store this encoding in their index.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SearchRow {
    time: WallTime,
    robot_ids: String,
    operators: String,
    reason: String,
}

impl From<&LogEntry> for SearchRow {
    fn from(entry: &LogEntry) -> Self {
        let decision = &entry.signed.decision;
        let (person, reason) = split_reason(&decision.reason);
        let changes = decision.command.get_robot_changes().iter();
        let signers = entry.signer_names.iter().map(String::as_str);
        let join_items = |items: Vec<&str>| items.join(ITEM_SEPARATOR).to_lowercase();
        Self {
            time: entry.get_time(),
            robot_ids: join_items(changes.map(|change| change.robot_id.as_str()).collect()),
            operators: join_items(signers.chain(person).collect()),
            reason: reason.to_lowercase(),
        }
    }
}

impl SearchRow {
    /// Computes the size of the encoded row, in bytes.
    pub fn compute_size(&self) -> usize {
        compute_encoded_size(self)
    }
}

impl LogFilter {
    /// Checks the sizes of the texts.
    pub fn validate(&self) -> Result<(), ValidationError> {
        for (parameter, text) in [
            ("size of operator in bytes", &self.operator),
            ("size of reason in bytes", &self.reason),
        ] {
            check_range(
                parameter,
                text.as_deref().map_or(0, str::len),
                0,
                REASON_SIZE_MAX,
            )?;
        }
        Ok(())
    }

    /// Creates the predicate of this filter.
    pub fn create_predicate(&self) -> impl Fn(&SearchRow) -> bool {
        let robot_id = self.robot_id.as_ref().map(RobotId::as_str);
        let [robot_id, operator, reason] =
            [robot_id, self.operator.as_deref(), self.reason.as_deref()]
                .map(|text| text.map(str::to_lowercase));
        let has_item = |items: &str, expected: &String| {
            items.contains(expected) && items.split(ITEM_SEPARATOR).any(|item| item == expected)
        };
        move |row| {
            self.since.is_none_or(|since| row.time >= since)
                && self.until.is_none_or(|until| row.time <= until)
                && operator
                    .as_ref()
                    .is_none_or(|name| has_item(&row.operators, name))
                && reason.as_ref().is_none_or(|text| row.reason.contains(text))
                && robot_id
                    .as_ref()
                    .is_none_or(|id| has_item(&row.robot_ids, id))
        }
    }
}

impl LogSearch {
    /// Searches the log that follows `start_sequence`. Returns `None` if `source` lacks an entry.
    pub(crate) fn find_matches(
        &self,
        start_sequence: u64,
        head_sequence: u64,
        source: &dyn RecordSource,
        scope: Option<&crate::query::scope::ReadScope>,
    ) -> Result<Option<LogMatches>, StorageError> {
        if self.last_sequence > head_sequence {
            return Ok(None);
        }
        let limit = (self.limit as usize).clamp(1, MATCH_COUNT_MAX);
        let is_match = self.filter.create_predicate();
        let mut matches = LogMatches {
            sequences: Vec::new(),
            next_sequence: self.last_sequence,
        };
        let (mut rows, mut scanned_size) = (Vec::new(), 0);
        while matches.next_sequence >= self.first_sequence.max(start_sequence + 1)
            && matches.sequences.len() < limit
            && scanned_size < SCANNED_SIZE_MAX
        {
            if rows.is_empty() {
                rows = source.read_search_rows(matches.next_sequence)?;
            }
            let Some(row) = rows.pop() else {
                return Ok(None);
            };
            let mut is_found = is_match(&row);
            if is_found && let Some(scope) = scope {
                let Some(entry) = crate::find_log_entry(source, matches.next_sequence)? else {
                    return Ok(None);
                };
                scanned_size += compute_encoded_size(&entry);
                is_found = scope
                    .create_search_row(entry)
                    .is_some_and(|row| is_match(&row));
            }
            if is_found {
                matches.sequences.push(matches.next_sequence);
            }
            scanned_size += row.compute_size();
            matches.next_sequence -= 1;
        }
        if matches.next_sequence <= start_sequence {
            matches.next_sequence = 0;
        }
        Ok(Some(matches))
    }
}
