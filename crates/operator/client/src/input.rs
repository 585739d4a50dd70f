//! Parses robot IDs and labels as operators type and paste them.

mod id_json;
mod id_list;
mod id_rows;
mod id_table;
mod labels;
mod words;

use qlease_registry::is_invisible_character;

pub(crate) use self::id_list::read_id_list;
pub(crate) use self::id_rows::{IdList, Row, RowContent};
pub use self::labels::parse_labels;
pub(crate) use self::labels::{deserialize_labels, format_labels};
pub(crate) use self::words::{
    clean_word, fold_text, has_digit, is_mistyped_id, resembles_id, scan_words,
};

/// The quotation marks of keyboards, word processors and Markdown.
const QUOTES: [char; 12] = ['"', '\'', '`', '‘', '’', '‚', '“', '”', '„', '«', '»', '´'];

pub(crate) fn remove_invisible_characters(text: &str) -> String {
    text.replace(is_invisible_character, "")
}
