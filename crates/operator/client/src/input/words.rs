//! Splits text into words, and distinguishes robot IDs from prose.

use std::collections::BTreeSet;

use qlease_core::RobotId;
use qlease_registry::fold_typography;

use super::QUOTES;
use super::accounting::IdList;
use super::comments::split_comment;
use super::id_table::{classify_column_name, read_id_column};

/// Separators, brackets and bullets. No robot ID contains one.
const PUNCTUATION: &str = ",;|、()[]<>•◦‣⁃▪■●○·";
/// The characters of an ID besides letters and digits.
const ID_PUNCTUATION: [char; 4] = ['.', ':', '-', '_'];
/// Phrases that distinguish the heading of excluded robots from a title.
const EXCLUSIONS: [&str; 6] = [
    "do not revoke",
    "don't revoke",
    "keep",
    "except",
    "exclude",
    "skip",
];

/// The words of a text, and their other spellings, that are the IDs of robots.
#[derive(Default)]
pub(crate) struct EnrolledWords(pub(crate) BTreeSet<RobotId>, pub(crate) IdSource);

/// Whether [`EnrolledWords`] were inferred or read.
#[derive(Default, PartialEq, Eq)]
pub(crate) enum IdSource {
    #[default]
    Layout,
    Registry,
}

impl EnrolledWords {
    /// Replaces the read for which there is no quorum. Notes and headings are recognized only after an ID,
    /// so in each list of `texts` that has only prose, each row's first word and each word with its own cell count as IDs.
    pub(crate) fn infer_from_layout(texts: &[String]) -> Self {
        let mut ids = BTreeSet::new();
        for text in texts.iter().map(|text| normalize_text(text)) {
            if read_id_column(&text, &Self::default(), &mut IdList::default()).is_some() {
                continue;
            }
            let lines =
                Vec::from_iter(text.lines().map(|line| split_comment(line.trim()).0.trim()));
            let words = infer_prose_ids(&lines).unwrap_or_default();
            let words = words
                .into_iter()
                .filter(|word| classify_column_name(word).is_none());
            ids.extend(words.filter_map(|word| RobotId::new(word).ok()));
        }
        Self(ids, IdSource::Layout)
    }

    /// Returns whether one of the results of [`list_spellings`] for `word` is enrolled.
    pub(super) fn contains_spelling(&self, word: &str) -> bool {
        !self.0.is_empty() && list_spellings(word).any(|id| self.0.contains(&id))
    }

    /// Returns whether `word` is enrolled, or is a valid ID with a letter and a digit.
    pub(super) fn resembles_id(&self, word: &str) -> bool {
        self.0.contains(word)
            || has_digit(word) && word.contains(char::is_alphabetic) && RobotId::new(word).is_ok()
    }

    /// Returns whether `word` is an ordinary word, and the registry has none of its spellings.
    pub(super) fn is_prose(&self, word: &str) -> bool {
        self.is_prose_as_spelled(word)
            && !(self.1 == IdSource::Registry && self.contains_spelling(word))
    }

    /// Returns whether `word` is an ordinary word and not enrolled in this letter case.
    pub(super) fn is_prose_as_spelled(&self, word: &str) -> bool {
        word.contains(char::is_alphabetic)
            && !has_digit(word)
            && !word.contains(['-', '_'])
            && !self.0.contains(word)
    }
}

/// Returns the rows of `lines` that are not headings, without their notes in parentheses.
fn list_rows<'a>(lines: &[&'a str]) -> impl Iterator<Item = &'a str> + Clone {
    let rows = lines.iter().filter(|line| !line.ends_with([':', ']']));
    rows.map(|&line| line.split_once('(').map_or(line, |(row, _)| row))
}

/// Returns whether `row` has an ID that is recognized without the registry.
fn has_evident_id(row: &str) -> bool {
    let is_id =
        |word: &str| word.contains(char::is_alphabetic) && !EnrolledWords::default().is_prose(word);
    split_words(row).any(|(_, word)| is_id(word))
        || split_words(row)
            .last()
            .is_some_and(|(_, word)| is_number(word))
}

/// Returns each row's first word and its cells, or `None` if `lines` are not only prose.
fn infer_prose_ids<'a>(lines: &[&'a str]) -> Option<Vec<&'a str>> {
    let rows = list_rows(lines);
    if rows.clone().any(has_evident_id) {
        return None;
    }
    let first_words = rows
        .clone()
        .filter_map(|row| Some(split_words(row).next()?.1));
    let cells = rows
        .flat_map(|row| row.split([',', ';', '&']))
        .flat_map(|cell| cell.split(" and "))
        .map(|cell| cell.trim_matches(|character: char| !character.is_alphabetic()));
    Some(first_words.chain(cells).collect())
}

/// Returns whether `line` is a heading that consists of one of [`EXCLUSIONS`], such as `Keep these:`.
pub(super) fn is_exclusion_heading(line: &str) -> bool {
    let heading = line.to_lowercase();
    let phrase = heading
        .trim_matches(|character: char| !character.is_alphabetic())
        .trim_start_matches("please ")
        .trim_end_matches(" robots")
        .trim_end_matches(" these");
    line.contains([':', ']', ' ']) && EXCLUSIONS.contains(&phrase)
}

/// Returns every word of `text` that is a valid ID, with and without the punctuation around it.
pub(crate) fn find_mentioned_ids(text: &str) -> BTreeSet<RobotId> {
    let text = normalize_text(text);
    let words = text.split(is_outside_id).chain(scan_words(&text));
    words.filter_map(|word| RobotId::new(word).ok()).collect()
}

/// Returns `word` if it is a valid ID. A word without a digit resembles prose, whose letter case
/// varies, so it is also returned in lower case, in upper case and capitalized.
pub(crate) fn list_spellings(word: &str) -> impl Iterator<Item = RobotId> + use<> {
    let mut spellings = vec![word.to_owned()];
    if !has_digit(word)
        && let Some((initial, rest)) = word.split_at_checked(1)
    {
        spellings.extend([
            word.to_ascii_lowercase(),
            word.to_ascii_uppercase(),
            initial.to_ascii_uppercase() + &rest.to_ascii_lowercase(),
        ]);
    }
    spellings
        .into_iter()
        .filter_map(|word| RobotId::new(&word).ok())
}

/// Returns each run of ID characters in `text`, without the punctuation around it. Unlike
/// [`split_words`], it assumes nothing about the syntax of lists.
pub(super) fn scan_words(text: &str) -> impl Iterator<Item = &str> {
    text.split(is_outside_id)
        .map(|word| word.trim_matches(ID_PUNCTUATION))
        .filter(|word| !word.is_empty())
}

fn is_outside_id(character: char) -> bool {
    !character.is_ascii_alphanumeric() && !ID_PUNCTUATION.contains(&character)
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

pub(crate) fn has_digit(text: &str) -> bool {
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::input::{AnnotatedIds, join_id_arguments, read_id_list};

    fn select_ids(text: &str) -> String {
        let enrolled = EnrolledWords::infer_from_layout(&[text.into()]);
        let mut items = read_id_list(text, &enrolled, AnnotatedIds::Select).items;
        items.retain(|item| {
            ["atlas", "juno", "vesta", "ceres", "n-1", "n-2"].contains(&item.as_str())
        });
        items.join(" ")
    }

    #[test]
    fn layout_selects_the_ids_without_digits_but_no_note_or_further_section() {
        let arguments = join_id_arguments(&["atlas", "juno", "vesta"].map(String::from));
        for (text, expected) in [
            (arguments.as_str(), "atlas juno vesta"),
            ("atlas, juno and vesta", "atlas juno vesta"),
            ("atlas, juno\nvesta, ceres", "atlas juno vesta ceres"),
            (
                "atlas\njuno (stolen)\nvesta lost\nceres",
                "atlas juno vesta ceres",
            ),
            ("Please revoke:\n- atlas\n- juno", "atlas juno"),
            ("1. atlas\n2. juno\nKeep:\n3. vesta", "atlas juno"),
            ("Robots to revoke\natlas\njuno", "atlas juno"),
            ("id,site,partner\natlas,north,juno", "atlas"),
            (
                "# case 42\natlas hit juno\n\nDo not revoke:\nvesta",
                "atlas",
            ),
            ("[revoke]\natlas\n[keep]\nvesta", "atlas"),
        ] {
            assert_eq!(select_ids(text), expected, "{text:?}");
        }
    }

    #[test]
    fn titles_and_headings_are_not_inferred_as_ids() {
        for text in [
            "Hi Sam,\nPlease exclude these robots from the fleet:\nn-1",
            "n-1\nspares (must not be revoked)\nn-2",
            "hi\nplease revoke:\nn-1",
            "Hi,\nThese keep failing:\nn-1",
            "Revoke\nn-1\nDo not revoke\nn-2",
            "n-1\nkeep (for now)\nn-2",
            "n-1\nHealthy (checked)\nn-2",
        ] {
            assert_eq!(select_ids(text), "n-1", "{text:?}");
        }
    }

    #[test]
    fn every_argument_is_selected_in_any_order() {
        let ids = ["n-1", "atlas", "juno", "n-2"];
        for index in 0..64 {
            let arguments =
                [index % 4, index / 4 % 4, index / 16].map(|index| ids[index].to_owned());
            assert_eq!(
                select_ids(&join_id_arguments(&arguments)),
                arguments.join(" ")
            );
        }
    }

    #[test]
    #[should_panic(expected = "known bug unverified-mixed-list-revokes-wrong-robots")]
    fn any_heading_ends_a_mixed_list() {
        let ids = select_ids("atlas\nHealthy:\nn-1");
        assert_eq!(
            ids, "atlas",
            "known bug unverified-mixed-list-revokes-wrong-robots"
        );
    }

    #[test]
    #[should_panic(expected = "known bug unverified-list-revokes-excluded-robot")]
    fn heading_without_a_colon_ends_the_list() {
        let ids = select_ids("atlas\nKeep these\nvesta");
        assert_eq!(
            ids, "atlas",
            "known bug unverified-list-revokes-excluded-robot"
        );
    }
}
