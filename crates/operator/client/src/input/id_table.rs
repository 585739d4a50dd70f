//! Reads one column of a table: the one that the operator names, or the ID column of qlease's own output.

use csv::StringRecord;
use qlease_core::{Digest, RobotId};
use qlease_registry::{RobotAction, RobotStatus};

use super::id_rows::{Column, FreeCells, IdList, Row, RowContent};
use super::words::{clean_word, has_digit, is_blank, is_mistyped_id, resembles_id, scan_words};
use crate::inventory::{
    AUDIT_HEADER, CELL_COLUMN, DELIMITERS, INVENTORY_HEADER, PREAMBLE_ROW_COUNT_MAX, TERMS_HEADER,
    normalize_column_name, read_records,
};

/// Replaces the padding of a table that is aligned with spaces.
const PADDING_DELIMITER: u8 = 0x1f;
/// The position of `key_hash` in [`INVENTORY_HEADER`].
const KEY_HASH_INDEX: usize = 3;

/// A text under one delimiter.
struct Table {
    text: String,
    delimiter: u8,
}

/// Where the IDs of a [`Table`] are.
struct Layout {
    title_count: usize,
    /// `None` for rows of `robot export` without their header.
    header: Option<StringRecord>,
    id_index: usize,
    is_own_output: bool,
}

/// Returns `None` unless `text` has a header with exactly one `column`, or is qlease's own output.
pub(super) fn read_table(text: &str, column: Option<&str>) -> Option<IdList> {
    let layouts = iter_tables(text).filter_map(|table| {
        let layout = match column {
            Some(column) => table.find_named_column(column),
            None => table.find_own_column(),
        };
        Some((layout?, table))
    });
    let (layout, table) = layouts.min_by_key(|(layout, _)| {
        let width = layout.header.as_ref().map_or(0, StringRecord::len);
        std::cmp::Reverse(width)
    })?;
    Some(IdList {
        has_column: column.is_some(),
        ..table.read_rows(&layout)
    })
}

/// Lists the columns under the widest of the first rows that has no cell that resembles an ID.
pub(super) fn list_columns(text: &str) -> Vec<Column> {
    let is_id = |cell: &str| RobotId::new(cell).is_ok_and(|word| is_mistyped_id(&word));
    let mut best = None::<((bool, usize), _, _, _)>;
    for table in iter_tables(text) {
        let rows = Vec::from_iter(table.iter_rows().take(PREAMBLE_ROW_COUNT_MAX + 1));
        for (index, pair) in rows.windows(2).enumerate() {
            let (names, next_row) = (&pair[0].1, &pair[1].1);
            let name_count = names.iter().filter(|name| !name.is_empty()).count();
            let names = Vec::from_iter(names.iter().map(String::from));
            let id_count = pair[0].1.iter().filter(|name| is_id(name)).count();
            let rank = (id_count == 0, name_count);
            if name_count > 1.max(2 * id_count)
                && next_row.len() == names.len()
                && best
                    .as_ref()
                    .is_none_or(|(best_rank, ..)| rank > *best_rank)
            {
                best = Some((rank, table.delimiter, index, names));
            }
        }
    }
    let Some((_, delimiter, header_index, names)) = best else {
        return Vec::new();
    };
    let mut columns = Vec::from_iter(names.into_iter().map(|name| (name, Vec::new())));
    for (_, row) in Table::new(text, delimiter)
        .iter_rows()
        .skip(header_index + 1)
    {
        for ((_, cells), cell) in columns.iter_mut().zip(&row) {
            cells.push(cell.into());
        }
    }
    columns.retain(|(name, _)| !name.is_empty());
    columns
}

/// Returns the index of the only one of `names` that is `column`, in any letter case if none is exact.
pub(super) fn find_column<'a>(
    names: impl Iterator<Item = &'a str> + Clone,
    column: &str,
) -> Option<usize> {
    let key = normalize_column_name(column);
    let is_exact = names.clone().any(|name| name == column);
    let mut matches = names.enumerate().filter(|(_, name)| match is_exact {
        true => *name == column,
        false => !key.is_empty() && normalize_column_name(name) == key,
    });
    let (index, _) = matches.next()?;
    matches.next().is_none().then_some(index)
}

fn iter_tables(text: &str) -> impl Iterator<Item = Table> {
    (DELIMITERS.into_iter().chain([PADDING_DELIMITER])).map(|delimiter| Table::new(text, delimiter))
}

impl Table {
    fn new(text: &str, delimiter: u8) -> Self {
        let mut text = text.to_owned();
        if delimiter == PADDING_DELIMITER {
            let lines = text.lines().map(|line| {
                // Leading padding is an empty first cell.
                let cells = line.trim_end().split("  ").enumerate();
                let cells = cells.filter(|(index, cell)| *index == 0 || !cell.is_empty());
                Vec::from_iter(cells.map(|(_, cell)| cell)).join("\u{1f}") + "\n"
            });
            text = lines.collect();
        }
        Self { text, delimiter }
    }

    /// Skips blank rows, and the line with which Excel declares the delimiter.
    fn iter_rows(&self) -> impl Iterator<Item = (u64, StringRecord)> {
        let records = read_records(&self.text, self.delimiter).flatten();
        records.filter(|(line, row)| {
            !(is_blank(row.as_slice()) || *line == 1 && row.as_slice().trim_end() == "sep=")
        })
    }

    fn find_named_column(&self, column: &str) -> Option<Layout> {
        let rows = self.iter_rows().take(PREAMBLE_ROW_COUNT_MAX).enumerate();
        let layouts = rows.filter_map(|(title_count, (_, names))| {
            // Under another delimiter, a whole header is one cell.
            let is_split = |name: &str| name == column || !name.contains([',', ';', '\t', '|']);
            let id_index = find_column(Vec::from_iter(&names).into_iter(), column)?;
            is_split(&names[id_index]).then_some(Layout {
                title_count,
                is_own_output: false,
                header: Some(names),
                id_index,
            })
        });
        // A title can equal the name of a column.
        layouts.min_by_key(|layout| {
            let mut names = layout
                .header
                .iter()
                .flatten()
                .filter(|name| !name.is_empty());
            names.nth(1).is_none()
        })
    }

    /// Recognizes `robot export`, also with fewer or reordered columns, and `audit list --csv`.
    fn find_own_column(&self) -> Option<Layout> {
        let (_, first_row) = self.iter_rows().next()?;
        let names = Vec::from_iter(first_row.iter().map(normalize_column_name));
        let names = || names.iter().map(String::as_str);
        let has_only = |header: &[&str]| {
            let header = Vec::from_iter(header.iter().map(|name| normalize_column_name(name)));
            names().all(|name| {
                name.is_empty() || name == CELL_COLUMN || header.iter().any(|own| own == name)
            })
        };
        let (header, id_index) = if has_only(&[&INVENTORY_HEADER[..], &TERMS_HEADER].concat())
            && find_column(names(), "keyhash").is_some()
        {
            (Some(first_row), find_column(names(), "id")?)
        } else if has_only(&AUDIT_HEADER)
            && ["action", "digest"]
                .iter()
                .all(|name| find_column(names(), name).is_some())
        {
            (Some(first_row), find_column(names(), "target")?)
        } else if first_row.len() == INVENTORY_HEADER.len() && has_key_hash(&first_row) {
            (None, 0)
        } else {
            return None;
        };
        Some(Layout {
            title_count: 0,
            header,
            id_index,
            is_own_output: true,
        })
    }

    fn read_rows(&self, layout: &Layout) -> IdList {
        let mut list = IdList::default();
        let mut rows = self.iter_rows();
        for (number, title) in rows.by_ref().take(layout.title_count) {
            let text = join_cells(&title);
            list.titles.push(text.clone());
            list.rows.push(Row {
                dropped_words: scan_words(&text),
                ..Row::new(number, text, RowContent::Words(Vec::new()))
            });
        }
        let lines = Vec::from_iter(self.text.lines());
        let mut rows = rows.skip(layout.header.iter().count()).peekable();
        while let Some((number, row)) = rows.next() {
            if layout.is_retired_key_row(&row) || layout.is_other_audit_row(&row) {
                continue;
            }
            let end = rows
                .peek()
                .map_or(lines.len(), |(next, _)| *next as usize - 1);
            let row_lines = lines.get(number as usize - 1..end).unwrap_or_default();
            let content = Self::read_row(&row, layout);
            let mut row = Row {
                dropped_words: layout.list_short_row_words(&row),
                free_cells: layout.read_free_cells(&row),
                ..Row::new(number, join_cells(&row), content)
            };
            let mut joined_ids = self.list_joined_ids(row_lines, layout);
            joined_ids.retain(|id| !row.get_words().contains(id));
            if joined_ids.iter().any(resembles_id) {
                row.content = RowContent::Text;
            }
            row.joined_words = joined_ids;
            list.rows.push(row);
        }
        list
    }

    fn read_row(row: &StringRecord, layout: &Layout) -> RowContent {
        let header = layout.header.as_ref();
        let width = header.map_or(INVENTORY_HEADER.len(), StringRecord::len);
        let has_unnamed_cell = row.iter().enumerate().skip(1).any(|(index, cell)| {
            !cell.is_empty()
                && header.is_some_and(|names| names.get(index).is_none_or(str::is_empty))
        });
        // In a row of another width, the cells before the ID may be the wrong ones.
        let may_have_moved = layout.id_index > 0 || header.is_none();
        if has_unnamed_cell || layout.has_note(row) || row.len() != width && may_have_moved {
            return RowContent::Text;
        }
        let cell = row.get(layout.id_index).unwrap_or_default();
        let is_own_cell =
            |cell: &str| cell.parse::<Digest>().is_ok() || RobotStatus::is_listed_name(cell);
        RowContent::from_cell(
            cell,
            layout.is_own_output && row.iter().skip(1).any(is_own_cell),
        )
    }

    /// Lists the IDs that the `lines` of one record would have if its quotation marks were stray.
    fn list_joined_ids(&self, lines: &[&str], layout: &Layout) -> Vec<RobotId> {
        if lines.iter().skip(1).all(|line| is_blank(line)) {
            return Vec::new();
        }
        let delimiter = char::from(self.delimiter);
        (lines.iter().filter(|line| line.contains(delimiter)))
            .filter_map(|line| line.split(delimiter).nth(layout.id_index))
            .filter_map(|cell| RobotId::new(&clean_word(cell)).ok())
            .collect()
    }
}

impl Layout {
    /// Pairs the cells of `row` with their normalized names, if it is qlease's own output.
    fn list_own_cells<'a>(&self, row: &'a StringRecord) -> Vec<(String, &'a str)> {
        let names = match &self.header {
            _ if !self.is_own_output => Vec::new(),
            Some(header) => Vec::from_iter(header),
            None => INVENTORY_HEADER.into(),
        };
        let cells = names.into_iter().map(normalize_column_name).zip(row);
        cells.filter(|(_, cell)| !cell.is_empty()).collect()
    }

    /// Returns whether `row` of qlease's own output has a cell that qlease does not write.
    fn has_note(&self, row: &StringRecord) -> bool {
        (self.list_own_cells(row).iter()).any(|(name, cell)| match &name[..] {
            "status" => !RobotStatus::is_listed_name(cell),
            "labels" => !cell.contains('='),
            "keyhash" => !has_digit(cell),
            "until" => cell.parse::<jiff::Timestamp>().is_err(),
            "zonesuntil" => !cell.contains('='),
            "proxied" => cell.to_lowercase().parse::<bool>().is_err(),
            "action" => !RobotAction::NAMES.contains(cell),
            // A data frame writes its index into a first column without a name.
            "" => cell.parse::<u64>().is_err(),
            _ => false,
        })
    }

    fn read_free_cells(&self, row: &StringRecord) -> FreeCells {
        let mut free_cells = FreeCells::default();
        for (name, cell) in self.list_own_cells(row) {
            match &name[..] {
                "site" | "zones" | CELL_COLUMN => free_cells.add_names(cell),
                "labels" => free_cells.add_labels(cell),
                _ => {}
            }
        }
        free_cells
    }

    /// Lists the other cells of a `row` that is shorter than the header, and so may be a list of IDs.
    fn list_short_row_words(&self, row: &StringRecord) -> Vec<RobotId> {
        let is_short = (self.header.as_ref()).is_some_and(|header| row.len() < header.len());
        let cells = row.iter().skip(1).filter(|_| is_short);
        Vec::from_iter(cells.filter_map(|cell| RobotId::new(&clean_word(cell)).ok()))
    }

    /// Returns whether `row` is an entry of `audit list --csv` whose target is no robot. The name of
    /// each such action has an underscore, except `restore`.
    fn is_other_audit_row(&self, row: &StringRecord) -> bool {
        (self.list_own_cells(row).iter()).any(|(name, cell)| {
            name == "action"
                && (cell.contains('_') || *cell == "restore")
                && !RobotAction::NAMES.contains(cell)
        })
    }

    /// Returns whether `row` is a retired key of `robot export`, and so names no robot.
    fn is_retired_key_row(&self, row: &StringRecord) -> bool {
        let is_retired = |cell: &str| cell.parse() == Ok(RobotStatus::Retired);
        row.get(self.id_index).is_some_and(str::is_empty)
            && row.iter().any(is_retired)
            && (row.iter().any(|cell| cell.parse::<Digest>().is_ok())
                || row.iter().all(|cell| cell.is_empty() || is_retired(cell)))
    }
}

fn has_key_hash(row: &StringRecord) -> bool {
    (row.get(KEY_HASH_INDEX)).is_some_and(|cell| cell.parse::<Digest>().is_ok())
}

fn join_cells(row: &StringRecord) -> String {
    Vec::from_iter(row.iter().filter(|cell| !cell.is_empty())).join(", ")
}
