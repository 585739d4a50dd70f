//! The words of a list of IDs.

use qlease_core::RobotId;
use qlease_registry::fold_typography;

use super::QUOTES;

/// The characters of an ID besides letters and digits.
const ID_PUNCTUATION: [char; 4] = ['.', ':', '-', '_'];

/// Returns `word` without typographic variants, quotation marks and Markdown's emphasis.
pub(crate) fn clean_word(word: &str) -> String {
    let word = fold_text(word);
    let word = word.trim().trim_matches(QUOTES);
    // An asterisk on one side only is a wildcard or a footnote.
    match word.starts_with('*') && word.ends_with('*') {
        true => word.trim_matches('*').trim_matches(QUOTES).into(),
        false => word.into(),
    }
}

/// Removes typographic variants. A superscript or circled digit must not become part of an ID.
pub(crate) fn fold_text(text: &str) -> String {
    if text.is_ascii() {
        return text.into();
    }
    let is_special_digit =
        |character: char| character.is_numeric() && !matches!(character, '0'..='9' | '０'..='９');
    fold_typography(&text.replace(is_special_digit, "\u{fffd}")).collect()
}

/// Returns each run of ID characters in `text`, without the punctuation around it.
pub(crate) fn scan_words(text: &str) -> Vec<RobotId> {
    fold_text(text)
        .split(|character: char| {
            !character.is_ascii_alphanumeric() && !ID_PUNCTUATION.contains(&character)
        })
        .filter_map(|word| RobotId::new(word.trim_matches(ID_PUNCTUATION)).ok())
        .collect()
}

/// Returns whether `word` counts as an ID although no robot has it. `Aisle3:` and `--a1` do not.
pub(crate) fn is_mistyped_id(word: &RobotId) -> bool {
    let word = word.as_str();
    has_digit(word) && !word.starts_with(ID_PUNCTUATION) && !word.ends_with(':')
}

/// Returns whether `word` is neither an ordinary word nor a number or date.
pub(crate) fn resembles_id(word: &RobotId) -> bool {
    is_mistyped_id(word) && word.as_str().contains(char::is_alphabetic)
}

pub(crate) fn has_digit(text: &str) -> bool {
    text.bytes().any(|byte| byte.is_ascii_digit())
}

/// Returns whether `text` is empty, a horizontal rule or a row of empty cells.
pub(super) fn is_blank(text: &str) -> bool {
    fold_text(text)
        .chars()
        .all(|character| character.is_whitespace() || "-=~*_|:+,;\"".contains(character))
}
