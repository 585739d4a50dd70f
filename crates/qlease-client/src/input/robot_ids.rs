//! Finds the robot IDs in a list, a table or JSON.

use qlease_core::{Digest, RobotId};
use qlease_registry::RobotStatus;
use serde_json::Value;
use unicode_normalization::UnicodeNormalization;

use super::{QUOTES, remove_invisible_characters};
use crate::inventory::read_id_column;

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
    if let Some(robot_ids) = serde_json::from_str(&text)
        .ok()
        .and_then(|value| read_json_ids(&value))
    {
        return robot_ids;
    }
    if let Some(robot_ids) = read_id_column(&text) {
        return robot_ids;
    }
    let is_header = |line: &str| {
        let name = line.replace(|character: char| !character.is_alphanumeric(), "");
        HEADER_NAMES.contains(&name.to_lowercase().as_str())
    };
    let list = match text.trim().split_once('\n') {
        Some((first_line, rest)) if is_header(first_line) => rest,
        _ => &text,
    };
    list.lines()
        .flat_map(split_line)
        .map(String::from)
        .collect()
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
    match words[..] {
        ["ID", "STATUS", "VERSION", ..] => words.clear(),
        // A row of `robot list` or `robot export` without its header.
        [_, status, version, ..] if status.parse::<RobotStatus>().is_ok() && is_number(version) => {
            words.truncate(1)
        }
        [_, _, ref others @ ..]
            if words[0].parse::<Digest>().is_err()
                && others.iter().any(|word| word.parse::<Digest>().is_ok()) =>
        {
            words.truncate(1)
        }
        [_, _, ..] => words.retain(|word| {
            !["and", "&", "+", "/"]
                .iter()
                .any(|other| word.eq_ignore_ascii_case(other))
        }),
        _ => {}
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
