//! Finds the column of robot IDs in a table with a header.

use std::cell::LazyCell;

use csv::StringRecord;
use qlease_core::{Digest, RobotId};

use super::accounting::IdList;
use super::comments::{is_comment, is_numbered_reference};
use super::words::{EnrolledWords, format_ambiguous_text, has_digit, is_number, split_words};
use crate::inventory::{
    DELIMITERS, PREAMBLE_ROW_COUNT_MAX, is_inventory_column, normalize_column_name, read_records,
};

/// Replaces the padding of a table that is aligned with spaces.
const PADDING_DELIMITER: u8 = 0x1f;
/// Most columns of a table with short rows. Choosing the ID column scans all rows for each column,
/// which is linear in the input only if the rows are about as wide as the header.
const COLUMN_COUNT_MAX: usize = 256;

/// What identifies the ID column, strongest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ColumnEvidence {
    /// Its name can mean nothing else.
    SpecificName,
    /// Its name could also be that of a description.
    GenericName,
    /// It is the first column, and no other holds IDs.
    Content,
}

struct Header {
    evidence: ColumnEvidence,
    row_index: usize,
    delimiter: u8,
    names: StringRecord,
}

/// Returns the ID column, or `None` if `text` is not a table with a header.
///
/// A row that may hold IDs outside that column is returned whole, so that the caller reports it.
pub(super) fn read_id_column(
    text: &str,
    enrolled: &EnrolledWords,
    list: &mut IdList,
) -> Option<Vec<String>> {
    let text = &replace_ditto_marks(text);
    let unpadded_text = replace_padding(text);
    let read_rows = |delimiter| {
        let is_padded = delimiter == PADDING_DELIMITER;
        read_records(if is_padded { &unpadded_text } else { text }, delimiter)
            .flatten()
            .map(|(_, row)| row)
            .filter(|row| {
                row.as_slice().contains(char::is_alphanumeric) && !row[0].starts_with("sep=")
            })
    };
    let header = DELIMITERS
        .into_iter()
        .chain([PADDING_DELIMITER])
        .filter_map(|delimiter| {
            let rows = Vec::from_iter(read_rows(delimiter).take(PREAMBLE_ROW_COUNT_MAX + 1));
            find_header(&rows, delimiter, enrolled)
        })
        .min_by_key(|header| (header.evidence, header.row_index))?;
    let mut preamble = Vec::from_iter(read_rows(header.delimiter));
    let mut body = preamble.split_off(header.row_index);
    for names in body.extract_if(.., |row| *row == header.names) {
        list.ignore_syntax(&join_cells(&names), enrolled);
    }
    for comment in preamble.extract_if(.., |row| is_comment(&row[0])) {
        header.ignore_cells(&comment, enrolled, list);
    }
    let mut words = Vec::from_iter(preamble.iter().map(join_cells));
    match header.find_id_column(&body, enrolled) {
        Some(id_index) => words.extend(header.read_body(&body, id_index, enrolled, list)),
        None => words.extend(
            [&header.names]
                .into_iter()
                .chain(&body)
                .map(format_ambiguous_row),
        ),
    }
    Some(words)
}

/// Returns `None` unless `name` can be the name of a column of robot IDs.
pub(super) fn classify_column_name(name: &str) -> Option<ColumnEvidence> {
    let name = normalize_column_name(name);
    match name.strip_suffix('s').unwrap_or(&name) {
        "id" | "robotid" | "robot" | "target" => Some(ColumnEvidence::SpecificName),
        "name" | "robotname" => Some(ColumnEvidence::GenericName),
        _ => None,
    }
}

/// Returns whether some, but not all, of the inventory column names in `row` are also robot IDs.
fn is_header_with_enrolled_name(row: &StringRecord, enrolled: &EnrolledWords) -> bool {
    let iter_names = || row.iter().filter(|cell| is_inventory_column(cell));
    iter_names().any(|name| enrolled.contains_spelling(name))
        && !iter_names().all(|name| enrolled.contains_spelling(name))
}

fn find_header(rows: &[StringRecord], delimiter: u8, enrolled: &EnrolledWords) -> Option<Header> {
    let has_id = |row: &StringRecord| {
        let is_header = is_header_with_enrolled_name(row, enrolled);
        row.iter()
            .filter(|cell| !(is_header && is_inventory_column(cell)))
            .any(|cell| {
                enrolled.resembles_id(cell) || is_number(cell) || enrolled.contains_spelling(cell)
            })
    };
    let first_id_row = rows.iter().position(has_id);
    let headers = rows.iter().enumerate().filter_map(|(row_index, names)| {
        let precedes_ids = first_id_row == Some(row_index + 1)
            || first_id_row.is_none_or(|index| index > row_index)
                && is_header_with_enrolled_name(names, enrolled);
        let evidence = match names.iter().filter_map(classify_column_name).min() {
            Some(evidence) if row_index + 1 < rows.len() || !has_id(names) => evidence,
            None if precedes_ids
                && rows[row_index + 1..]
                    .iter()
                    .any(|row| row.len() >= names.len())
                && names.iter().skip(1).any(|name| !name.is_empty())
                && !is_comment(&names[0])
                && !has_digit(&names[0]) =>
            {
                ColumnEvidence::Content
            }
            _ => return None,
        };
        (names.len() > 1).then(|| Header {
            evidence,
            row_index,
            delimiter,
            names: names.clone(),
        })
    });
    headers.min_by_key(|header| header.evidence)
}

impl Header {
    /// Returns `None` if several columns could be the ID column.
    fn find_id_column(&self, body: &[StringRecord], enrolled: &EnrolledWords) -> Option<usize> {
        let cell_count: usize = body.iter().map(StringRecord::len).sum();
        if self.names.len() > COLUMN_COUNT_MAX && self.names.len() * body.len() > 2 * cell_count {
            return None;
        }
        let has_numeric_ids = iter_column(body, 0).any(is_number);
        let is_id = |cell: &str| enrolled.resembles_id(cell) || has_numeric_ids && is_number(cell);
        let is_candidate = |&index: &usize| match self.evidence {
            ColumnEvidence::Content => {
                self.is_first_column(index) || iter_column(body, index).any(is_id)
            }
            evidence => classify_column_name(&self.names[index]) == Some(evidence),
        };
        let mut candidates = (0..self.names.len()).filter(is_candidate);
        candidates.next().filter(|_| candidates.next().is_none())
    }

    fn read_body(
        &self,
        body: &[StringRecord],
        id_index: usize,
        enrolled: &EnrolledWords,
        list: &mut IdList,
    ) -> Vec<String> {
        let is_ambiguous = self.may_be_list(body, id_index, enrolled);
        let has_ticket_column = id_index > 0 && iter_column(body, 0).all(is_numbered_reference);
        let mut words = Vec::new();
        // A header without a known column name may be a first row or a greeting.
        let is_header_guessed = self.evidence == ColumnEvidence::Content;
        if is_ambiguous || is_header_guessed {
            words.push(format_ambiguous_row(&self.names));
        }
        // A further header starts a table that may have its IDs in another column.
        let is_header = |row: &StringRecord| {
            !row.iter()
                .any(|cell| has_digit(cell) || enrolled.resembles_id(cell))
                && row.iter().any(|cell| classify_column_name(cell).is_some())
        };
        let (body, other_tables) =
            body.split_at(body.iter().position(is_header).unwrap_or(body.len()));
        words.extend(other_tables.iter().map(format_ambiguous_row));
        for row in body {
            let id = row.get(id_index).unwrap_or_default();
            if is_comment(&row[0]) && !has_ticket_column {
                // The marker may be part of another column's value.
                if id_index > 0 && RobotId::new(id).is_ok() {
                    words.push(format_ambiguous_row(row));
                }
                self.ignore_cells(row, enrolled, list);
            } else if id.is_empty() && self.is_retired_key_row(row) {
                self.ignore_cells(row, enrolled, list);
            } else if id.is_empty() || !self.has_expected_width(row, id_index) {
                words.push(format_ambiguous_row(row));
            } else {
                words.push(id.trim_matches(['\'', '"', '`']).into());
                if is_ambiguous && row.as_slice() != id {
                    let other_cells = row.iter().filter(|cell| *cell != id).collect();
                    words.push(format_ambiguous_row(&other_cells));
                } else if !is_header_guessed {
                    self.ignore_cells(row, enrolled, list);
                }
            }
        }
        words
    }

    /// Returns whether the header could instead be a comment or the first line of a list.
    fn may_be_list(
        &self,
        body: &[StringRecord],
        id_index: usize,
        enrolled: &EnrolledWords,
    ) -> bool {
        let first_id = iter_column(body, id_index).next().unwrap_or_default();
        let is_id = |word: &str| {
            enrolled.resembles_id(word) && word.parse::<Digest>().is_err()
                || is_number(word) && is_number(first_id)
        };
        let is_commented = is_comment(&self.names[0]) && self.names[0].len() > 1;
        let is_caption =
            is_commented || normalize_column_name(&self.names[id_index]).ends_with('s');
        self.names.iter().enumerate().any(|(index, name)| {
            let has_ids =
                LazyCell::new(|| index != id_index && iter_column(body, index).any(is_id));
            // `address1` is a common column name, and `amr-1` is not.
            (is_caption || name.is_empty() && index > 0 || has_digit(name)) && *has_ids
                || split_words(name).any(|(_, word)| {
                    is_id(word) && (word.contains('-') || *has_ids || has_same_stem(word, first_id))
                })
        })
    }

    /// Returns whether `row`, which has no ID, is a retired key of `robot export` and so names no robot.
    fn is_retired_key_row(&self, row: &StringRecord) -> bool {
        let get_cell = |column: &str| {
            let mut cells = self.names.iter().zip(row);
            let cell = cells.find(|(name, _)| name.eq_ignore_ascii_case(column));
            cell.map_or("", |(_, cell)| cell)
        };
        row.len() == self.names.len()
            && get_cell("status").eq_ignore_ascii_case("retired")
            && get_cell("site").is_empty()
            && (get_cell("key_hash").parse::<Digest>().is_ok()
                || row.iter().filter(|cell| !cell.is_empty()).count() == 1)
    }

    fn has_expected_width(&self, row: &StringRecord, id_index: usize) -> bool {
        // Padding does not show empty cells.
        let is_padded = self.delimiter == PADDING_DELIMITER && self.is_first_column(id_index);
        [1, self.names.len()].contains(&row.len())
            || is_padded
            || row.iter().any(|cell| cell.parse::<Digest>().is_ok())
    }

    /// Declares the cells of `row` as ignored. A cell with a line break, a delimiter and a possible
    /// ID is not, because a stray quotation mark may have made it of several rows.
    fn ignore_cells(&self, row: &StringRecord, enrolled: &EnrolledWords, list: &mut IdList) {
        let is_id = |word: &str| enrolled.resembles_id(word) || enrolled.contains_spelling(word);
        let may_hold_rows = |cell: &str| {
            cell.contains('\n')
                && cell.contains(char::from(self.delimiter))
                && split_words(cell).any(|(_, word)| is_id(word))
        };
        row.iter()
            .filter(|cell| !may_hold_rows(cell))
            .for_each(|cell| list.ignore_text(cell));
    }

    fn is_first_column(&self, index: usize) -> bool {
        self.names.iter().position(|name| !name.is_empty()) == Some(index)
    }
}

/// Iterates over the cells of column `index` that are not empty.
fn iter_column(rows: &[StringRecord], index: usize) -> impl Iterator<Item = &str> {
    let cells = rows.iter().filter_map(move |row| row.get(index));
    cells.filter(|cell| !cell.is_empty())
}

fn has_same_stem(left: &str, right: &str) -> bool {
    let [left, right] = [left, right].map(|id| id.trim_end_matches(char::is_numeric));
    left.eq_ignore_ascii_case(right)
}

/// Replaces the double quotes of `text` if each is a cell by itself, which means "as above".
fn replace_ditto_marks(text: &str) -> String {
    let is_delimiter = |character| DELIMITERS.map(char::from).contains(&character);
    let mut cells = text
        .lines()
        .flat_map(|line| line.split(is_delimiter))
        .flat_map(|cell| cell.split("  "));
    // A row of one ditto mark would have no ID, so that quote closes a cell.
    let has_closing_quote = text.lines().any(|line| line.trim() == "\"");
    if !has_closing_quote && cells.all(|cell| !cell.contains('"') || cell.trim() == "\"") {
        text.replace('"', "〃")
    } else {
        text.into()
    }
}

fn replace_padding(text: &str) -> String {
    let cells = text.split("  ").filter(|cell| !cell.is_empty());
    Vec::from_iter(cells).join(&char::from(PADDING_DELIMITER).to_string())
}

fn join_cells(row: &StringRecord) -> String {
    Vec::from_iter(row.iter().filter(|cell| !cell.is_empty())).join(" ")
}

fn format_ambiguous_row(row: &StringRecord) -> String {
    format_ambiguous_text(&join_cells(row))
}
