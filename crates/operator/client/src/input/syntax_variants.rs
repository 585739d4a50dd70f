//! Finds the characters in a document's values that normalization would turn into its syntax.

use std::collections::BTreeSet;

use serde::de::IgnoredAny;

use super::id_table::classify_column_name;
use super::words::normalize_text;
use crate::inventory::{DELIMITERS, PREAMBLE_ROW_COUNT_MAX, read_records};

/// Lists the non-ASCII characters of `text`, such as a fullwidth quotation mark, that would end a cell
/// or a string after [`normalize_text`]. The list is empty unless `text` is JSON or a table as written.
pub(super) fn list_syntax_variants(text: &str) -> Vec<char> {
    let mut characters = BTreeSet::new();
    characters.extend(text.chars().filter(|character| !character.is_ascii()));
    let list_variants = |syntax: &[char]| {
        let is_variant = |character: &char| normalize_text(&character.to_string()).contains(syntax);
        Vec::from_iter(characters.iter().copied().filter(is_variant))
    };
    if characters.is_empty() {
        Vec::new()
    } else if text.trim_start().starts_with(['[', '{'])
        && serde_json::from_str::<IgnoredAny>(text).is_ok()
    {
        list_variants(&['"', '\\', '\n'])
    } else {
        (DELIMITERS.into_iter())
            .find(|&delimiter| is_rectangular_table(text, delimiter))
            .map_or_else(Vec::new, |delimiter| {
                list_variants(&['"', delimiter.into()])
            })
    }
}

/// Returns whether `text` has a header with an ID column, and each later row has the header's width.
fn is_rectangular_table(text: &str, delimiter: u8) -> bool {
    let mut rows = read_records(text, delimiter).flatten().map(|(_, row)| row);
    let header = (rows.by_ref().take(PREAMBLE_ROW_COUNT_MAX))
        .find(|row| row.len() > 1 && row.iter().any(|name| classify_column_name(name).is_some()));
    header.is_some_and(|header| {
        BTreeSet::from_iter(rows.map(|row| row.len())) == [header.len()].into()
    })
}
