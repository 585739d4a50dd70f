//! Describes a list that selects no robot until the operator names a column or chooses among its IDs.

use std::collections::{BTreeSet, HashSet};
use std::fmt;

use qlease_core::RobotId;
use serde::Serialize;

use super::ids::{SelectorLists, UnknownIds, describe_unknown_id};
use super::spelling::{Matches, Search};
use crate::input::{IdList, Row, clean_word, has_digit, is_mistyped_id, resembles_id, scan_words};
use crate::{Client, ClientError, InputError, UnappliedCause, UnappliedId};

/// Most rows that the message quotes.
const QUOTED_ROW_COUNT_MAX: usize = 5;
/// Most characters of a row that are kept.
const ROW_LENGTH_MAX: usize = 300;
/// Most IDs that the message lists for a table, whose other columns may hold any number.
const TABLE_ID_COUNT_MAX: usize = 50;

/// A list with text that may say which of its robots to leave out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct AmbiguousList {
    /// The rows that are not blank, in order.
    pub rows: Vec<ListRow>,
    /// The columns, if the list resembles a table.
    pub columns: Vec<TableColumn>,
    /// The requested column, if no header has it exactly once.
    pub missing_column: Option<String>,
    /// The words that are probably mistyped IDs. A choice should keep reporting them.
    pub unknown_ids: Vec<UnappliedId>,
    /// Whether a quorum confirmed the IDs. Otherwise every word that can be an ID is offered.
    pub is_verified: bool,
}

/// One row of an [`AmbiguousList`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ListRow {
    /// Its line, or its position in a JSON array, from 1.
    pub number: u64,
    /// The start of its text.
    pub text: String,
    /// Whether it holds more than IDs.
    pub is_text: bool,
    /// The IDs in it that the operator can choose.
    pub ids: Vec<RobotId>,
}

/// One column of an [`AmbiguousList`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct TableColumn {
    /// Its header.
    pub name: String,
    /// How many of its cells are IDs of robots. Zero without a quorum.
    pub robot_count: usize,
}

impl AmbiguousList {
    /// Lists the IDs of all rows in order, without duplicates.
    pub fn list_ids(&self) -> Vec<&RobotId> {
        let mut seen_ids = HashSet::new();
        let ids = self.rows.iter().flat_map(|row| &row.ids);
        ids.filter(|id| seen_ids.insert(*id)).collect()
    }

    pub(super) fn new(lists: &SelectorLists, matches: &Matches) -> Self {
        let blocks_unknown_ids = matches.lookup.unknown_ids == UnknownIds::Block;
        let find_id = |word: RobotId| match matches.find_robot(&word) {
            Some((id, _)) => Some(id.clone()),
            None if !matches.is_verified => Some(word),
            None => (blocks_unknown_ids && resembles_id(&word)).then_some(word),
        };
        let (mut rows, mut unknown_ids) = (Vec::new(), Vec::new());
        for (row, is_text) in lists.classify_rows(matches) {
            let words = list_mentions(row, is_text, matches);
            unknown_ids.extend(list_unknown_ids(
                &words,
                |word| find_id(word.clone()).is_some(),
                matches,
            ));
            let mut seen_ids = HashSet::new();
            let ids = words.into_iter().filter_map(find_id);
            rows.push(ListRow {
                number: row.number,
                text: row.text.chars().take(ROW_LENGTH_MAX).collect(),
                is_text,
                ids: ids.filter(|id| seen_ids.insert(id.clone())).collect(),
            });
        }
        let mut seen_words = HashSet::new();
        unknown_ids.retain(|unknown| seen_words.insert(unknown.id.clone()));
        matches.add_suggestions(&mut unknown_ids);
        unknown_ids.retain(|unknown| match RobotId::new(&unknown.id) {
            // Reporting it with the choice would block it.
            Ok(_) if blocks_unknown_ids => false,
            Ok(word) if resembles_id(&word) => true,
            _ => !unknown.suggestions.is_empty(),
        });
        let columns = lists
            .list_columns()
            .into_iter()
            .map(|(name, words)| TableColumn {
                name,
                robot_count: words
                    .iter()
                    .filter_map(|word| matches.find_robot(word))
                    .count(),
            });
        Self {
            rows,
            columns: columns.collect(),
            missing_column: lists.find_missing_column().map(String::from),
            unknown_ids,
            is_verified: matches.is_verified,
        }
    }
}

impl Client {
    /// Adds every word of `lists` to `matches`.
    pub(super) async fn match_mentions(
        &self,
        lists: &SelectorLists<'_>,
        matches: &mut Matches,
    ) -> Result<(), ClientError> {
        let rows = lists.classify_rows(matches);
        let words = rows.flat_map(|(row, is_text)| list_mentions(row, is_text, matches));
        let cells = lists
            .list_columns()
            .into_iter()
            .flat_map(|(_, cells)| cells);
        let words = BTreeSet::from_iter(words.chain(cells));
        self.match_spellings(words, Search::Complete, matches).await
    }
}

impl SelectorLists<'_> {
    /// Lists the name of each column, and its cells that are valid IDs.
    pub(super) fn list_columns(&self) -> Vec<(String, Vec<RobotId>)> {
        let texts = self.selector.ids.iter().enumerate();
        texts
            .filter(|(index, _)| !self.selector.is_argument(*index))
            .flat_map(|(_, text)| IdList::list_columns(text))
            .map(|(name, cells)| {
                let ids = cells
                    .iter()
                    .filter_map(|cell| RobotId::new(&clean_word(cell)).ok());
                (name, ids.collect())
            })
            .collect()
    }
}

/// Lists the words of `row`: all of them for text, and otherwise those that must be IDs.
fn list_mentions(row: &Row, is_text: bool, matches: &Matches) -> Vec<RobotId> {
    let words = row.get_words().iter().cloned();
    if !is_text {
        return words.collect();
    }
    // An ID can start or end with the punctuation that a scan removes.
    let ids = words.filter(|word| matches.find_robot(word).is_some());
    scan_words(&row.text).into_iter().chain(ids).collect()
}

/// Lists the `words` that are no IDs. A number joins the word before it, as in `north 0003`.
fn list_unknown_ids(
    words: &[RobotId],
    is_id: impl Fn(&RobotId) -> bool,
    matches: &Matches,
) -> Vec<UnappliedId> {
    let mut unknown_ids = Vec::<UnappliedId>::new();
    let mut prefix = None;
    for word in words {
        let previous_word = prefix.take();
        if is_id(word) {
            continue;
        }
        let id = match previous_word.filter(|_| is_mistyped_id(word) && !resembles_id(word)) {
            Some(previous_word) => {
                unknown_ids.pop();
                format!("{previous_word} {word}")
            }
            None => word.to_string(),
        };
        prefix = (!has_digit(&id)).then_some(word);
        unknown_ids.push(UnappliedId {
            id,
            cause: UnappliedCause::Unknown,
            message: describe_unknown_id(word, matches),
            suggestions: Vec::new(),
        });
    }
    unknown_ids
}

impl From<AmbiguousList> for InputError {
    fn from(list: AmbiguousList) -> Self {
        Self::AmbiguousList(Box::new(list))
    }
}

impl From<AmbiguousList> for ClientError {
    fn from(list: AmbiguousList) -> Self {
        InputError::from(list).into()
    }
}

impl fmt::Display for AmbiguousList {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text_rows = Vec::from_iter(self.rows.iter().filter(|row| row.is_text));
        formatter.write_str("the list of IDs is ambiguous, so it selects no robot")?;
        if let Some(column) = &self.missing_column {
            write!(formatter, "\nNo header has exactly one column {column:?}.")?;
        } else if text_rows.is_empty() {
            formatter
                .write_str("\nThe named column has no enrolled ID, but another column has.")?;
        } else if self.is_verified {
            formatter.write_str("\nThis text is not only enrolled IDs, and may exclude robots:")?;
        } else {
            formatter.write_str(
                "\nNo quorum confirms that this text is only IDs, and it may exclude robots:",
            )?;
        }
        for ListRow { number, text, .. } in text_rows.iter().take(QUOTED_ROW_COUNT_MAX) {
            write!(formatter, "\n  line {number}: {text:?}")?;
        }
        if text_rows.len() > QUOTED_ROW_COUNT_MAX {
            write!(
                formatter,
                "\n  and {} more",
                text_rows.len() - QUOTED_ROW_COUNT_MAX
            )?;
        }
        let mut ids = Vec::from_iter(self.list_ids().into_iter().map(RobotId::as_str));
        if self.columns.is_empty() {
            for unknown in &self.unknown_ids {
                write!(formatter, "\n{unknown}")?;
            }
        } else if ids.len() > TABLE_ID_COUNT_MAX {
            ids.splice(TABLE_ID_COUNT_MAX.., ["..."]);
        }
        if !ids.is_empty() {
            let subject = if self.is_verified {
                "It has these IDs"
            } else {
                "These words can be IDs"
            };
            write!(
                formatter,
                "\n{subject}; pass on only those that you mean: {}",
                ids.join(" ")
            )?;
        }
        if !self.columns.is_empty() {
            let columns = Vec::from_iter(self.columns.iter().map(ToString::to_string));
            write!(
                formatter,
                "\nIf it is a table, pass one of its columns as --column: {}",
                columns.join(", ")
            )?;
        }
        Ok(())
    }
}

impl fmt::Display for TableColumn {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.robot_count {
            0 => write!(formatter, "{:?}", self.name),
            1 => write!(formatter, "{:?} (1 enrolled ID)", self.name),
            count => write!(formatter, "{:?} ({count} enrolled IDs)", self.name),
        }
    }
}
