//! Describes a list that selects no robot until the operator names a column or chooses among its IDs.

use std::collections::{BTreeSet, HashSet};
use std::fmt;

use qlease_core::RobotId;

use super::ids::{SelectorLists, describe_unknown_id};
use super::lookup::UnknownIds;
use super::spelling::{Matches, Search};
use crate::fleet::FleetReader;
use crate::input::{
    IdList, Row, RowContent, clean_word, has_digit, is_mistyped_id, resembles_id, scan_words,
};
use crate::{
    AmbiguousList, ClientError, InputError, ListRow, TableColumn, UnappliedCause, UnappliedId,
};

/// Most characters of a row that are kept.
const ROW_LENGTH_MAX: usize = 300;

impl AmbiguousList {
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

impl FleetReader {
    /// Adds every word of `lists` to `matches`.
    pub(super) async fn match_mentions(&self, lists: &SelectorLists<'_>, matches: &mut Matches) {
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
    let is_own_row = matches!(row.content, RowContent::Robot(_));
    let is_found = |word| matches.find_robot(word).is_some();
    if !is_text || is_own_row && !matches.is_verified && !row.get_words().iter().any(is_found) {
        return words.collect();
    }
    // An ID can start or end with the punctuation that a scan removes.
    let words = words.chain(row.dropped_words.iter().cloned());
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

impl fmt::Display for TableColumn {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.robot_count {
            0 => write!(formatter, "{:?}", self.name),
            1 => write!(formatter, "{:?} (1 enrolled ID)", self.name),
            count => write!(formatter, "{:?} ({count} enrolled IDs)", self.name),
        }
    }
}
