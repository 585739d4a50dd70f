//! The text form of labels in options, forms and CSV files.

use qlease_registry::{LabelError, Labels, is_invisible_character};
use serde::de::{Deserialize, Deserializer, Error};
use serde_json::Value;

use super::{QUOTES, remove_invisible_characters};
use crate::InputError;

/// The separators that can also be part of a value.
const PUNCTUATION: [char; 5] = [',', '|', '，', '；', '、'];

/// Longest text form in bytes. It has room for any quoting and padding of the largest valid labels.
const TEXT_SIZE_MAX: usize = 4096;

/// Parses `KEY=VALUE` pairs.
///
/// A semicolon or a line break always ends a pair. A comma, a bar or white space ends it if another
/// `KEY=` follows. A value in double quotes is literal, with `""` for one double quote.
pub fn parse_labels(text: &str) -> Result<Labels, InputError> {
    if text.len() > TEXT_SIZE_MAX {
        return Err(LabelError::TooLong(text.len()).into());
    }
    let mut pairs = Vec::new();
    for mut rest in text.split([';', '\n', '\r']) {
        while rest
            .contains(|character| !is_separator(character) && !is_invisible_character(character))
        {
            let (key, tail) = rest
                .split_once('=')
                .ok_or_else(|| LabelError::MissingValue(clean_text(rest)))?;
            let value;
            (value, rest) = match split_quoted_value(tail.trim_start()) {
                Some(parts) => parts,
                None => split_plain_value(tail)
                    .ok_or_else(|| InputError::AmbiguousLabels(clean_text(rest)))?,
            };
            pairs.push((clean_text(key), value));
        }
    }
    Ok(Labels::from_pairs(
        pairs
            .iter()
            .map(|(key, value)| (key.as_str(), value.as_str())),
    )?)
}

/// Formats `labels` so that [`parse_labels`] returns them unchanged.
pub(crate) fn format_labels(labels: &Labels) -> String {
    let pairs = labels.iter().map(|(key, value)| {
        let text = format!("{key}={value}");
        if parse_labels(&text).is_ok_and(|parsed| parsed.iter().eq([(key, value)])) {
            text
        } else {
            format!("{key}=\"{}\"", value.replace('"', "\"\""))
        }
    });
    pairs.collect::<Vec<_>>().join(";")
}

/// Deserializes labels from a map or from their text form.
pub(crate) fn deserialize_labels<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Labels, D::Error> {
    match Value::deserialize(deserializer)? {
        Value::String(text) => parse_labels(&text).map_err(D::Error::custom),
        value => Labels::deserialize(value).map_err(D::Error::custom),
    }
}

/// Returns the content of the quotes with which `text` starts, and the text after them.
fn split_quoted_value(text: &str) -> Option<(String, &str)> {
    let mut rest = text.strip_prefix(QUOTES)?;
    let closing_quotes: &[char] = if text.starts_with('"') {
        &['"']
    } else {
        &QUOTES
    };
    let mut value = String::new();
    loop {
        let (content, tail) = rest.split_once(closing_quotes)?;
        value += content;
        let Some(tail) = tail.strip_prefix('"') else {
            return (tail.is_empty() || tail.starts_with(is_separator)).then_some((value, tail));
        };
        value.push('"');
        rest = tail;
    }
}

/// Returns the value with which `text` starts and the text after it, or `None` if it is ambiguous.
fn split_plain_value(text: &str) -> Option<(String, &str)> {
    let mut offset = 0;
    for part in text.split_inclusive('=') {
        if let Some(index) = part
            .strip_suffix('=')
            .and_then(|part| part.trim_end().rfind(is_separator))
        {
            let (value, rest) = text.split_at(offset + index);
            let has_punctuation = value.trim_end().ends_with(PUNCTUATION)
                || rest.starts_with(PUNCTUATION)
                || rest.starts_with('\t');
            let value = clean_text(value);
            let is_ambiguous =
                value.contains('=') || !has_punctuation && value.contains(char::is_whitespace);
            return (!is_ambiguous).then_some((value, rest));
        }
        offset += part.len();
    }
    Some((clean_text(text), ""))
}

fn clean_text(text: &str) -> String {
    let text = remove_invisible_characters(text);
    Vec::from_iter(text.trim_matches(is_separator).split_whitespace()).join(" ")
}

fn is_separator(character: char) -> bool {
    character.is_whitespace() || PUNCTUATION.contains(&character)
}
