//! Splits a list of robot IDs into rows, by its syntax alone.
//!
//! No word of any language has a meaning here. Every row that is not blank becomes a [`Row`], and only
//! list markers, a header and the other columns of a table with a known ID column are dropped.

use std::collections::BTreeSet;

use qlease_core::RobotId;
use qlease_registry::RobotStatus;

use super::id_json::read_json;
use super::id_rows::{Column, FreeCells, IdList, Row, RowContent};
use super::id_table::{list_columns, read_table};
use super::words::{clean_word, fold_text, is_blank};

const SEPARATORS: [char; 5] = [',', ';', '|', '&', '、'];
const BULLETS: [char; 8] = ['•', '◦', '‣', '⁃', '▪', '■', '·', '\u{f0b7}'];
/// These can distinguish some rows from others, so they are list syntax only if every row has the same.
const SIGNIFICANT_MARKERS: [&str; 8] = ["[ ]", "[x]", "[X]", "●", "○", "+ ", "> ", ";"];
const ROBOT_LIST_HEADER: [&str; 6] = ["ID", "STATUS", "VERSION", "SITE", "ZONES", "LABELS"];

/// Reads `text` as a list, as qlease's own output, or as a table that has `column`.
pub(crate) fn read_id_list(text: &str, column: Option<&str>) -> IdList {
    let text = normalize_document(text);
    if let Some(json) = read_json(&text) {
        return json.read_rows(column).unwrap_or_else(|| read_lines(&text));
    }
    let mut list = read_table(&text, column).unwrap_or_else(|| read_lines(&text));
    list.rows.extend(list_rule_rows(&text));
    list.rows.sort_by_key(|row| row.number);
    list
}

/// Lists the horizontal rules that are also valid IDs, such as `-`.
fn list_rule_rows(text: &str) -> impl Iterator<Item = Row> {
    let rules = (1..).zip(text.lines()).filter(|(_, line)| is_blank(line));
    rules.filter_map(|(number, line)| {
        Some(Row {
            dropped_words: vec![RobotId::new(&clean_word(line)).ok()?],
            ..Row::new(number, line.trim().into(), RowContent::Words(Vec::new()))
        })
    })
}

impl IdList {
    /// Lists the columns of `text` if it resembles a table. This only offers a choice, and selects nothing.
    pub(crate) fn list_columns(text: &str) -> Vec<Column> {
        let text = normalize_document(text);
        read_json(&text).map_or_else(|| list_columns(&text), |json| json.list_columns())
    }

    /// Returns a list of one `id`.
    pub(crate) fn from_id(id: RobotId) -> Self {
        Self {
            rows: vec![Row::new(1, id.to_string(), RowContent::Robot(id))],
            ..Self::default()
        }
    }
}

impl RowContent {
    /// Reads a cell that must hold one ID.
    pub(super) fn from_cell(cell: &str, is_own_output: bool) -> Self {
        match RobotId::new(&clean_word(cell)) {
            Ok(id) if is_own_output => Self::Robot(id),
            Ok(id) => Self::Words(vec![id]),
            Err(_) => Self::Text,
        }
    }
}

/// Unifies line endings, and empties the lines of a Markdown code fence around the whole text.
fn normalize_document(text: &str) -> String {
    let text = text.trim_start_matches('\u{feff}').replace("\r\n", "\n");
    let text = text.replace('\r', "\n");
    let fence = text.trim().strip_prefix("```");
    match fence.and_then(|rest| rest.strip_suffix("```")?.split_once('\n')) {
        Some(("" | "csv" | "json" | "text", content)) => format!("\n{content}"),
        _ => text,
    }
}

fn read_lines(text: &str) -> IdList {
    let mut markers = BTreeSet::new();
    let mut rows = Vec::new();
    for (number, line) in (1..).zip(text.lines()) {
        let folded_line = fold_text(line);
        let names = folded_line.split_whitespace();
        if is_blank(line) || names.filter(|name| *name != "CELL").eq(ROBOT_LIST_HEADER) {
            continue;
        }
        let (item_number, marker, content) = split_markers(folded_line.trim());
        let (content, free_cells) = read_robot_list_row(content)
            .unwrap_or_else(|| (read_words(content), FreeCells::default()));
        markers.insert(marker.to_lowercase());
        rows.push(Row {
            dropped_words: Vec::from_iter(item_number),
            free_cells,
            ..Row::new(number, line.trim().into(), content)
        });
    }
    if markers.len() > 1 {
        for row in &mut rows {
            row.content = RowContent::Text;
        }
    }
    IdList {
        rows,
        ..IdList::default()
    }
}

/// Returns the item number of `line`, its member of [`SIGNIFICANT_MARKERS`], and the rest.
fn split_markers(line: &str) -> (Option<RobotId>, &str, &str) {
    let (item_number, rest) = match split_item_number(line) {
        // `101. 102. 103` has no item number.
        Some((number, rest)) if split_item_number(rest).is_none() => {
            (RobotId::new(number).ok(), rest)
        }
        _ => match line.split_once(char::is_whitespace) {
            Some(("-" | "*", rest)) => (None, rest),
            _ => (None, line.trim_start_matches(BULLETS)),
        },
    };
    let rest = rest.trim_start();
    let marker = SIGNIFICANT_MARKERS
        .into_iter()
        .find(|marker| rest.starts_with(marker))
        .unwrap_or_default();
    (item_number, marker, rest[marker.len()..].trim_start())
}

fn split_item_number(line: &str) -> Option<(&str, &str)> {
    let (marker, rest) = line.split_once(char::is_whitespace)?;
    let number = marker.trim_start_matches('(').strip_suffix(['.', ')'])?;
    number.parse::<u32>().is_ok().then_some((number, rest))
}

/// Reads a row of `robot list`, whose first cells are an ID, a status and a version.
fn read_robot_list_row(line: &str) -> Option<(RowContent, FreeCells)> {
    let mut cells = line
        .split("  ")
        .map(str::trim)
        .filter(|cell| !cell.is_empty());
    let (id, status, version) = (cells.next()?, cells.next()?, cells.next()?);
    RobotStatus::is_listed_name(status).then_some(())?;
    version.parse::<u64>().ok()?;
    // Text that fits no column is a note. An empty cell leaves no trace.
    let is_names = |cell: &str| {
        let is_permitted =
            |character: char| character.is_alphanumeric() || " _.:@/-".contains(character);
        let is_name =
            |name: &str| name.starts_with(char::is_alphanumeric) && name.chars().all(is_permitted);
        cell.split(", ").all(is_name)
    };
    let is_labels = |cell: &str| cell.split(';').all(|label| label.contains('='));
    let cells = Vec::from_iter(cells.map(remove_grant_terms));
    let cells = Vec::from_iter(
        cells
            .iter()
            .map(String::as_str)
            .filter(|cell| !cell.is_empty()),
    );
    let (name_cells, labels) = match &cells[..] {
        // An ID without a site, and its cell if it has one.
        ["-"] | ["-", "-"] => (&[][..], ""),
        [_, "-"] => (&cells[..1], ""),
        [names @ .., labels] if !names.is_empty() && is_labels(labels) => (names, *labels),
        names => (names, ""),
    };
    if name_cells.len() > 3 || !name_cells.iter().all(|cell| is_names(cell)) {
        return None;
    }
    let mut free_cells = FreeCells::default();
    for cell in name_cells {
        free_cells.add_names(remove_zone_count(cell));
    }
    free_cells.add_labels(labels);
    Some((RowContent::from_cell(id, true), free_cells))
}

/// Removes the end times and the `proxied` mark that `robot list` adds to a robot's zones.
fn remove_grant_terms(cell: &str) -> String {
    let is_time = |text: &str| text.parse::<jiff::Timestamp>().is_ok();
    let cell = cell.strip_suffix("; proxied").unwrap_or(cell);
    let cell = match cell.rsplit_once("; grant until ") {
        Some((zones, end)) if is_time(end) => zones,
        _ => cell,
    };
    let mut parts = cell.split(" (until ");
    let mut zones = parts.next().unwrap_or_default().to_owned();
    for part in parts {
        match part.split_once(')') {
            Some((end, rest)) if is_time(end) => zones.push_str(rest),
            _ => return cell.into(),
        }
    }
    zones
}

/// Removes the count with which `robot list` ends a long list of zones.
fn remove_zone_count(cell: &str) -> &str {
    let parts = cell
        .strip_suffix(" more")
        .and_then(|rest| rest.rsplit_once(" and "));
    match parts {
        Some((names, count)) if count.parse::<u32>().is_ok() => names,
        _ => cell,
    }
}

fn read_words(line: &str) -> RowContent {
    let array = line
        .strip_prefix('[')
        .and_then(|rest| rest.strip_suffix(']'));
    // Brackets around one word may make it the name of a section.
    (array.filter(|items| items.contains([',', '\''])))
        .unwrap_or(line)
        .split(|character: char| character.is_whitespace() || SEPARATORS.contains(&character))
        .filter(|word| !matches!(*word, "" | "\"\""))
        .map(|word| RobotId::new(&clean_word(word)))
        .collect::<Result<_, _>>()
        .map_or(RowContent::Text, RowContent::Words)
}
