//! Finds the robot IDs in a list, a table or JSON.

use qlease_core::{Digest, RobotId};
use qlease_registry::RobotStatus;
use serde_json::Value;

use super::accounting::IdList;
use super::comments::{is_comment, is_numbered_reference, remove_block_comments, split_comment};
use super::id_table::{classify_column_name, read_id_column};
use super::syntax_variants::list_syntax_variants;
use super::words::{
    EnrolledWords, format_ambiguous_text, has_digit, is_exclusion_heading, is_number,
    normalize_text, split_words,
};
use crate::inventory::PREAMBLE_ROW_COUNT_MAX;

const CONJUNCTIONS: [&str; 4] = ["and", "&", "+", "/"];

/// What to do with the IDs that precede a note in their line, such as `amr-1 stolen`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum AnnotatedIds {
    Select,
    /// The note may say that the robot must not get the change.
    Report,
}

/// Splits `text` into the words that the operator meant as robot IDs.
///
/// Only list syntax, comments, table headers and a table's other columns are dropped. Any other word
/// is returned even if it is not a valid ID, so that the caller can report it. Text that may only
/// mention a robot, such as a title or a note, is returned whole and is never a valid ID.
pub fn split_robot_ids(text: &str) -> Vec<String> {
    read_id_list(text, &EnrolledWords::default(), AnnotatedIds::Select).items
}

/// Joins command-line `arguments` into text for [`split_robot_ids`], in which none starts a note.
pub fn join_id_arguments(arguments: &[String]) -> String {
    if let [argument] = arguments {
        return argument.trim_matches(',').into();
    }
    let items = arguments.iter().map(|argument| {
        let word = argument.trim_end_matches(',');
        if RobotId::new(word).is_ok() && EnrolledWords::default().is_prose(word) {
            format!(",{word},")
        } else {
            argument.clone()
        }
    });
    Vec::from_iter(items)
        .join(" ")
        .trim_start_matches(',')
        .into()
}

/// Does [`split_robot_ids`], and takes no word in `enrolled` for prose or a column name.
pub(crate) fn read_id_list(
    text: &str,
    enrolled: &EnrolledWords,
    annotated_ids: AnnotatedIds,
) -> IdList {
    let mut list = IdList::default();
    if RobotId::new(text).is_ok() {
        list.items.push(text.into());
        return list;
    }
    let document = remove_code_fence(text).unwrap_or(text);
    let text = normalize_text(&text.replace(&list_syntax_variants(document)[..], " "));
    let content = remove_code_fence(&text).unwrap_or(&text);
    list.items = read_json_ids(content, &mut list).unwrap_or_else(|| {
        let content = remove_block_comments(content, &mut list);
        read_id_column(&content, enrolled, &mut list)
            .unwrap_or_else(|| read_list(&content, enrolled, annotated_ids, &mut list))
    });
    list.report_dropped_words(&text, enrolled);
    list
}

fn remove_code_fence(text: &str) -> Option<&str> {
    let (language, content) = text
        .trim()
        .strip_prefix("```")?
        .strip_suffix("```")?
        .split_once('\n')?;
    ["", "csv", "json", "text"]
        .contains(&language)
        .then_some(content)
}

/// Reads an array of IDs or robots, a page of robots, or the report of a change. Other JSON with
/// an object is reported, because any of its fields may hold the IDs.
fn read_json_ids(text: &str, list: &mut IdList) -> Option<Vec<String>> {
    let value: Value = serde_json::from_str(text).ok()?;
    let items = value
        .get("robots")
        .or(value.get("entries"))
        .unwrap_or(&value);
    let read_id = |item: &Value| Some(item.get("id").unwrap_or(item).as_str()?.to_owned());
    let ids = items
        .as_array()
        .and_then(|items| items.iter().map(read_id).collect());
    ids.inspect(|_| list.ignore_text(text)).or_else(|| {
        text.contains('{')
            .then(|| vec![format!("{:.60} ...", value.to_string())])
    })
}

fn read_list(
    text: &str,
    enrolled: &EnrolledWords,
    annotated_ids: AnnotatedIds,
    list: &mut IdList,
) -> Vec<String> {
    let is_single_line = !text.contains('\n');
    let mut comments = Vec::new();
    let mut lines = Vec::new();
    for line in text.lines() {
        let (content, comment) = split_comment(line.trim());
        let is_item_number = comment
            .split_once(' ')
            .is_some_and(|(marker, _)| is_numbered_reference(marker));
        let is_certain = content.is_empty() && !is_item_number
            || comment.trim_start_matches(['#', '/']).starts_with(' ');
        // A shell may have joined several lines, of which only the first was a comment.
        let is_dropped = is_comment(comment) && is_certain && !is_single_line;
        if is_dropped {
            list.ignore_text(comment);
        } else if comment.contains(char::is_alphanumeric) {
            comments.push(format_ambiguous_text(comment.trim()));
        }
        if !content.is_empty() {
            lines.push(content.trim_end());
        }
    }
    // A checked box can mean "selected" or "done".
    let has_box = |marker| lines.iter().any(|line| line.contains(marker));
    if has_box("[ ]") && (has_box("[x]") || has_box("[X]")) {
        return Vec::from_iter(lines.into_iter().map(format_ambiguous_text).chain(comments));
    }
    let header_index = lines
        .windows(2)
        .take(PREAMBLE_ROW_COUNT_MAX)
        .position(|pair| classify_column_name(pair[0]).is_some() && !enrolled.0.contains(pair[0]));
    // A row above the header stays whole, so that no word of a title selects a robot.
    let (preamble, rows) = match header_index {
        Some(index) => {
            list.ignore_syntax(lines[index], enrolled);
            (&lines[..index], &lines[index + 1..])
        }
        None => lines.split_at(0),
    };
    // The IDs under a further heading, such as `Keep:`, may be those to leave out.
    let has_id = |line: &str| split_words(line).any(|(_, word)| !enrolled.is_prose(word));
    let starts_with_prose = |line: &str| {
        split_words(line)
            .take(1)
            .any(|(_, word)| enrolled.is_prose_as_spelled(word))
    };
    let is_heading = |line: &str| {
        !has_id(line) && line.contains([':', ']', ' '])
            || line.ends_with(':') && starts_with_prose(line)
    };
    let first_index = rows
        .iter()
        .position(|line| has_id(line) && !is_heading(line))
        .unwrap_or(rows.len());
    let heading_index = first_index
        .checked_sub(1)
        .filter(|&index| is_exclusion_heading(rows[index]))
        .or_else(|| (first_index..rows.len()).find(|&index| is_heading(rows[index])));
    let (rows, other_sections) = rows.split_at(heading_index.unwrap_or(rows.len()));
    let items = rows
        .iter()
        .flat_map(|line| split_line(line, is_single_line, enrolled, annotated_ids, list));
    let other_rows = other_sections.iter().copied().map(format_ambiguous_text);
    let items = preamble.iter().copied().map(String::from).chain(items);
    items.chain(other_rows).chain(comments).collect()
}

fn split_line(
    line: &str,
    is_single_line: bool,
    enrolled: &EnrolledWords,
    annotated_ids: AnnotatedIds,
    list: &mut IdList,
) -> Vec<String> {
    // The last line of a truncated preview, such as "... and 12 more", does not name robot 12.
    if line.starts_with("...") {
        return vec![line.into()];
    }
    let content = remove_list_markers(line);
    let markers = line[..line.len() - content.len()].split_whitespace();
    // A second number, as in `101. 102. 103`, is not an item number.
    let (numbers, captions): (Vec<_>, Vec<_>) = markers.partition(|marker| has_digit(marker));
    for marker in numbers.into_iter().take(1).chain(captions) {
        list.ignore_syntax(marker, enrolled);
    }
    let line = content;
    let mut words = Vec::from_iter(split_words(line));
    match (count_robot_rows(&words), &words[..]) {
        (0, [(_, "ID"), (_, "STATUS"), (_, "VERSION"), ..]) => return Vec::new(),
        (0, [] | [_]) => {}
        (0, _) => words.retain(|(_, word)| {
            !CONJUNCTIONS
                .iter()
                .any(|other| word.eq_ignore_ascii_case(other))
        }),
        (1, [(_, first), (offset, second), ..]) if *first != "ID" => {
            // A sentence can end with a status and a number, or with a digest, too.
            let has_cells = !line[..*offset].ends_with(' ');
            if has_cells || second.parse::<RobotStatus>().is_ok() {
                list.ignore_text(&line[*offset..]);
            }
            return vec![(*first).into()];
        }
        // A shell has joined the rows, so their first columns cannot be found.
        _ => return vec![line.into()],
    }
    let note_index = find_note_index(line, &words, is_single_line, enrolled);
    // A last word after a comma is a mistyped argument.
    let is_note = |index: usize| {
        !is_single_line || index + 1 < words.len() || !line[..words[index].0].ends_with(',')
    };
    if annotated_ids == AnnotatedIds::Report && note_index.is_some_and(is_note) {
        return vec![line.into()];
    }
    if words.iter().all(|(_, word)| enrolled.is_prose(word)) {
        let mut cells = line
            .split([',', ';', '&'])
            .flat_map(|cell| cell.split(" and "));
        let is_phrase = |cell: &str| cell.ends_with(':') || split_words(cell).count() > 1;
        if line.starts_with('[') && words.len() == 1 || cells.any(is_phrase) {
            list.prose_items
                .extend(words.iter().map(|&(_, word)| word.into()));
        }
    }
    let note = note_index.map(|index| match words.split_off(index)[..] {
        [(_, word)] if enrolled.is_prose(word) => {
            list.prose_items.push(word.into());
            word.into()
        }
        ref note_words => format_ambiguous_text(&line[note_words[0].0..]),
    });
    let mut items = Vec::from_iter(words.iter().map(|&(_, word)| word.into()));
    if let Some(note) = note.as_ref().filter(|_| !items.is_empty()) {
        list.notes.push((String::clone(note), items.clone()));
    }
    items.extend(note);
    items
}

/// Returns the index of the first of `words` that belongs to a note.
fn find_note_index(
    line: &str,
    words: &[(usize, &str)],
    is_single_line: bool,
    enrolled: &EnrolledWords,
) -> Option<usize> {
    words.iter().find(|(_, word)| !enrolled.is_prose(word))?;
    let (mut cell_index, mut previous_end) = (None, 0);
    for (index, &(offset, word)) in words.iter().enumerate() {
        let separator = &line[previous_end..offset];
        let is_remark = separator.contains('(') && !line.starts_with('(')
            || line[..previous_end].ends_with(':')
            || !word.contains(char::is_alphanumeric);
        if index > 0 && is_remark {
            return Some(index);
        }
        // A comma and a space separate the items of a list, and not the cells of a table.
        if index > 0
            && (separator.contains([',', ';', '|', '\t']) && !separator.contains(", ")
                || separator.contains("  "))
        {
            cell_index = Some(index);
        }
        previous_end = offset + word.len();
        // One word between commas is a mistyped ID, unless it can be a later column of a table.
        let item_start = line[..offset].trim_end();
        let is_item = (item_start.is_empty() || is_single_line && item_start.ends_with(','))
            && line[previous_end..].trim_start().starts_with(',');
        if enrolled.is_prose(word) && !is_item {
            return cell_index.or(Some(index));
        }
    }
    None
}

/// Each row of `robot list` has a status before a version, and each of `robot export` a key hash.
fn count_robot_rows(words: &[(usize, &str)]) -> usize {
    let is_key_hash = |word: &str| word.parse::<Digest>().is_ok();
    let is_row = |pair: &&[(usize, &str)]| {
        pair[0].1.parse::<RobotStatus>().is_ok() && is_number(pair[1].1)
            || is_key_hash(pair[1].1) && !is_key_hash(words[0].1)
    };
    words.windows(2).skip(1).filter(is_row).count()
}

/// Removes leading bullets, check boxes, item numbers and a caption such as `Robots:`.
fn remove_list_markers(mut line: &str) -> &str {
    while let Some((marker, rest)) = line.split_once(char::is_whitespace)
        && (matches!(marker, "-" | "*" | "[x]" | "[X]")
            || marker
                .trim_start_matches('(')
                .strip_suffix(['.', ')'])
                .is_some_and(is_number))
    {
        line = rest.trim_start();
    }
    match line.split_once(": ") {
        Some((caption, rest)) if classify_column_name(caption).is_some() => rest,
        _ => line,
    }
}
