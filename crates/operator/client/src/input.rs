//! Parses robot IDs and labels as operators type and paste them.

mod labels;
mod robot_ids;

pub use self::labels::parse_labels;
pub(crate) use self::labels::{deserialize_labels, format_labels};
pub use self::robot_ids::split_robot_ids;

/// The quotation marks of keyboards, word processors and Markdown.
const QUOTES: [char; 12] = ['"', '\'', '`', '‘', '’', '‚', '“', '”', '„', '«', '»', '´'];

/// Removes soft hyphens, zero-width characters, direction marks and byte order marks.
pub(crate) fn remove_invisible_characters(text: &str) -> String {
    text.replace(
        |character| matches!(character, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{2069}' | '\u{feff}'),
        "",
    )
}
