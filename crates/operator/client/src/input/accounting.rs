//! Checks the result of the list reader against its input, so that no wrong guess drops an ID.
//!
//! Each word of the input must be in an item, or in text that the reader has declared as ignored.
//! Any other word that can be an ID becomes an item that is reported and selects nothing.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::words::{EnrolledWords, format_ambiguous_text, scan_words};

/// What the list reader found in one text.
#[derive(Default)]
pub(crate) struct IdList {
    /// The words that are meant as IDs, and the text that must be reported.
    pub(crate) items: Vec<String>,
    /// Each item that is a note, with the selected IDs that precede it in its row.
    pub(crate) notes: Vec<(String, Vec<String>)>,
    /// The items that are valid IDs, but are words of a title or a note. Each occurrence is listed.
    pub(crate) prose_items: Vec<String>,
    /// How often each word occurs in ignored text.
    ignored_counts: HashMap<String, usize>,
}

impl IdList {
    /// Declares that `text` is a comment, or another column of a table with a named ID column.
    pub(super) fn ignore_text(&mut self, text: &str) {
        scan_words(text).for_each(|word| self.ignore_word(word));
    }

    /// Declares that `text` is a header or an item number, except for its words in `enrolled`.
    pub(super) fn ignore_syntax(&mut self, text: &str, enrolled: &EnrolledWords) {
        scan_words(text)
            .filter(|word| !enrolled.contains_spelling(word))
            .for_each(|word| self.ignore_word(word));
    }

    fn ignore_word(&mut self, word: &str) {
        *self.ignored_counts.entry(word.into()).or_default() += 1;
    }

    /// Adds an item for each word of `text` that can be an ID, and is neither read nor ignored.
    pub(super) fn report_dropped_words(&mut self, text: &str, enrolled: &EnrolledWords) {
        let read_words: HashSet<_> = self
            .items
            .iter()
            .flat_map(|item| scan_words(item))
            .collect();
        let mut unread_counts = BTreeMap::<_, usize>::new();
        for word in scan_words(text).filter(|word| !read_words.contains(word)) {
            *unread_counts.entry(word).or_default() += 1;
        }
        let dropped_words = unread_counts.into_iter().filter(|&(word, count)| {
            count > self.ignored_counts.get(word).copied().unwrap_or_default()
                && (!enrolled.is_prose(word) || enrolled.contains_spelling(word))
        });
        let items = Vec::from_iter(dropped_words.map(|(word, _)| format_ambiguous_text(word)));
        self.items.extend(items);
    }
}
