//! Splits text into words, and distinguishes robot IDs from prose.

use std::collections::BTreeSet;

use qlease_core::RobotId;
use qlease_registry::fold_typography;

use super::QUOTES;

/// Separators, brackets and bullets. No robot ID contains one.
const PUNCTUATION: &str = ",;|、()[]<>•◦‣⁃▪■●○·";

/// The results of [`find_digitless_words`] that are the IDs of robots. Empty without a quorum.
#[derive(Default)]
pub(crate) struct EnrolledWords(pub(crate) BTreeSet<RobotId>);

impl EnrolledWords {
    /// Returns whether `word` is enrolled, or is a valid ID with a letter and a digit.
    pub(super) fn resembles_id(&self, word: &str) -> bool {
        self.0.contains(word)
            || has_digit(word) && word.contains(char::is_alphabetic) && RobotId::new(word).is_ok()
    }

    /// Returns whether `word` is an ordinary word and not enrolled.
    pub(super) fn is_prose(&self, word: &str) -> bool {
        word.contains(char::is_alphabetic)
            && !has_digit(word)
            && !word.contains(['-', '_'])
            && !self.0.contains(word)
    }
}

/// Returns the words of `text` for which only the registry shows whether they are IDs.
pub(crate) fn find_digitless_words(text: &str) -> BTreeSet<RobotId> {
    split_words(&normalize_text(text))
        .filter(|(_, word)| !has_digit(word))
        .filter_map(|(_, word)| RobotId::new(word).ok())
        .collect()
}

/// Returns `text` without typographic variants, and with line feeds as the only line ending.
pub(super) fn normalize_text(text: &str) -> String {
    fold_typography(text)
        .map(|character| match character {
            '\r' | '\u{2028}' | '\u{2029}' => '\n',
            _ => character,
        })
        .collect()
}

/// Returns each word of `text` with its byte offset.
pub(super) fn split_words(text: &str) -> impl Iterator<Item = (usize, &str)> {
    text.split(is_separator)
        .filter(|word| !word.is_empty())
        .map(remove_emphasis)
        .map(|word| (word.as_ptr().addr() - text.as_ptr().addr(), word))
}

/// Returns `text` in a form that is not a valid ID, so that it is reported and selects nothing.
pub(super) fn format_ambiguous_text(text: &str) -> String {
    match RobotId::new(text) {
        Ok(_) => format!("... {text}"),
        Err(_) => text.into(),
    }
}

pub(super) fn is_separator(character: char) -> bool {
    character.is_whitespace() || PUNCTUATION.contains(character) || QUOTES.contains(&character)
}

pub(super) fn is_number(text: &str) -> bool {
    text.parse::<u64>().is_ok()
}

pub(super) fn has_digit(text: &str) -> bool {
    text.bytes().any(|byte| byte.is_ascii_digit())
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
