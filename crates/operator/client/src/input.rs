//! Parses robot IDs and labels as operators type and paste them.

mod accounting;
mod comments;
mod id_table;
mod labels;
mod robot_ids;
mod syntax_variants;
mod words;

use qlease_registry::is_invisible_character;

pub(crate) use self::comments::{is_comment, is_numbered_reference};
pub use self::labels::parse_labels;
pub(crate) use self::labels::{deserialize_labels, format_labels};
pub(crate) use self::robot_ids::{AnnotatedIds, read_id_list};
pub use self::robot_ids::{join_id_arguments, split_robot_ids};
pub(crate) use self::words::{
    EnrolledWords, IdSource, find_mentioned_ids, has_digit, list_spellings,
};

/// The quotation marks of keyboards, word processors and Markdown.
const QUOTES: [char; 12] = ['"', '\'', '`', '‘', '’', '‚', '“', '”', '„', '«', '»', '´'];

pub(crate) fn remove_invisible_characters(text: &str) -> String {
    text.replace(is_invisible_character, "")
}
