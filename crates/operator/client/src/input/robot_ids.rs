//! Finds the robot IDs in a list, a table or JSON.

use qlease_core::{Digest, RobotId};
use qlease_registry::RobotStatus;
use serde_json::Value;
use unicode_normalization::UnicodeNormalization;

use super::{QUOTES, remove_invisible_characters};
use crate::inventory::{PREAMBLE_ROW_COUNT_MAX, read_id_column};

/// Separators, brackets and bullets. No robot ID contains one.
const PUNCTUATION: &str = ",;|、()[]<>•◦‣⁃▪■●○·";
/// The names of a single column, in lower case and without punctuation.
const HEADER_NAMES: [&str; 4] = ["id", "ids", "robotid", "robotids"];

/// Splits `text` into the words that the operator meant as robot IDs.
///
/// Only list syntax, table headers and a table's other columns are dropped. Any other word is
/// returned even if it is not a valid ID, so that the caller can report it.
pub fn split_robot_ids(text: &str) -> Vec<String> {
    if RobotId::new(text).is_ok() {
        return vec![text.into()];
    }
    let text: String = remove_invisible_characters(text)
        .nfkc()
        .map(|character| match character {
            '\u{2010}'..='\u{2015}' | '\u{2212}' => '-',
            '\r' | '\u{2028}' | '\u{2029}' => '\n',
            _ => character,
        })
        .collect();
    let text = remove_code_fence(&text).unwrap_or(&text);
    if let Some(robot_ids) = serde_json::from_str(text)
        .ok()
        .and_then(|value| read_json_ids(&value))
    {
        return robot_ids;
    }
    if let Some(robot_ids) = read_id_column(text) {
        return robot_ids;
    }
    let is_header = |line: &str| {
        let name = line.replace(|character: char| !character.is_alphanumeric(), "");
        HEADER_NAMES.contains(&name.to_lowercase().as_str())
    };
    let lines = Vec::from_iter(text.lines().map(str::trim).filter(|line| !line.is_empty()));
    let header_index = lines
        .windows(2)
        .take(PREAMBLE_ROW_COUNT_MAX)
        .position(|pair| is_header(pair[0]));
    // A row above the header stays whole, so that no word of a title selects a robot.
    let (preamble, list) = match header_index {
        Some(index) => (&lines[..index], &lines[index + 1..]),
        None => lines.split_at(0),
    };
    preamble
        .iter()
        .copied()
        .chain(list.iter().copied().flat_map(split_line))
        .map(String::from)
        .collect()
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

/// Reads an array of IDs or robots, a page of robots, or the report of a change.
fn read_json_ids(value: &Value) -> Option<Vec<String>> {
    let items = value
        .get("robots")
        .or(value.get("entries"))
        .unwrap_or(value);
    let read_id = |item: &Value| Some(item.get("id").unwrap_or(item).as_str()?.to_owned());
    items.as_array()?.iter().map(read_id).collect()
}

fn split_line(line: &str) -> Vec<&str> {
    let line = line.trim();
    // The last line of a truncated preview, such as "... and 12 more", does not name robot 12.
    if line.starts_with("...") {
        return vec![line];
    }
    let is_separator = |character: char| {
        character.is_whitespace() || PUNCTUATION.contains(character) || QUOTES.contains(&character)
    };
    let mut words: Vec<_> = remove_list_markers(line)
        .split(is_separator)
        .map(remove_emphasis)
        .filter(|word| !word.is_empty())
        .collect();
    // Each row of `robot list` has a status before a version, and each of `robot export` a key hash.
    let is_status = |pair: &[&str]| pair[0].parse::<RobotStatus>().is_ok() && is_number(pair[1]);
    let is_key_hash = |word: &str| word.parse::<Digest>().is_ok();
    let pairs = words.windows(2).skip(1);
    let row_count = pairs
        .filter(|pair| is_status(pair) || is_key_hash(pair[1]) && !is_key_hash(words[0]))
        .count();
    match (row_count, &words[..]) {
        (0, ["ID", "STATUS", "VERSION", ..]) => words.clear(),
        (0, [] | [_]) => {}
        (0, _) => words.retain(|word| {
            !["and", "&", "+", "/"]
                .iter()
                .any(|other| word.eq_ignore_ascii_case(other))
        }),
        (1, [first, ..]) if *first != "ID" => words.truncate(1),
        // A shell has joined the rows, so their first columns cannot be found.
        _ => return vec![line],
    }
    words
}

/// Removes leading bullets, check boxes and item numbers.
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
    line
}

/// An asterisk on one side only may be meant as a wildcard, so it stays and is reported.
fn remove_emphasis(word: &str) -> &str {
    let content = word.trim_matches('*');
    if word.starts_with('*') && word.ends_with('*') && !content.is_empty() {
        content
    } else {
        word
    }
}

fn is_number(text: &str) -> bool {
    text.parse::<u64>().is_ok()
}
