//! Recognizes comments in lists and tables.

use super::accounting::IdList;
use super::words::{is_number, is_separator};

const LINE_MARKERS: [&str; 2] = ["#", "//"];
/// The delimiters of C, PowerShell and HTML comments, and of Markdown's strikethrough.
const BLOCK_MARKERS: [(&str, &str); 4] =
    [("/*", "*/"), ("<#", "#>"), ("<!--", "-->"), ("~~", "~~")];
/// These start a comment in some formats, and are a bullet or an empty cell in others.
const AMBIGUOUS_MARKERS: [&str; 5] = [";", "--", "%", "!", "::"];
/// A spreadsheet writes these in place of an ID that its formula did not find.
const FORMULA_ERRORS: [&str; 6] = ["#N/A", "#REF!", "#NAME?", "#VALUE!", "#SPILL!", "#ERROR!"];

/// Returns whether `text` starts a line comment.
pub(crate) fn is_comment(text: &str) -> bool {
    has_prefix(text, &LINE_MARKERS) && !has_prefix(text, &FORMULA_ERRORS)
}

/// Returns whether `cell` has the form of a ticket number, such as `#123`.
pub(crate) fn is_numbered_reference(cell: &str) -> bool {
    cell.strip_prefix('#').is_some_and(is_number)
}

/// Splits `line` before the first text that is or may be a comment.
pub(super) fn split_comment(line: &str) -> (&str, &str) {
    if has_prefix(line, &AMBIGUOUS_MARKERS) {
        return ("", line);
    }
    // `amr#4` is a mistyped ID.
    let is_in_id = |offset: usize| {
        line[..offset].ends_with(|character| !is_separator(character))
            && line[offset + 1..].starts_with(char::is_numeric)
    };
    let offsets = ["#", "//", " -- ", "/*", "<!--", "~~"].map(|marker| {
        let mut offsets = line.match_indices(marker).map(|(offset, _)| offset);
        offsets.find(|&offset| !is_in_id(offset))
    });
    line.split_at(offsets.into_iter().flatten().min().unwrap_or(line.len()))
}

/// Removes each block comment that starts a word and is terminated.
pub(super) fn remove_block_comments(text: &str, list: &mut IdList) -> String {
    let mut text = text.to_owned();
    for (opening, closing) in BLOCK_MARKERS {
        let mut output = String::new();
        let mut rest = text.as_str();
        while let Some((before, tail)) = rest.split_once(opening) {
            // Longer runs of tildes are a horizontal rule or a code fence.
            if before.ends_with(|character| !is_separator(character))
                || opening == closing
                    && (tail.starts_with('~') || tail.starts_with(char::is_whitespace))
            {
                output.extend([before, opening]);
                rest = tail;
            } else if let Some((comment, after)) = tail.split_once(closing) {
                list.ignore_text(comment);
                output += before;
                rest = after;
            } else {
                break;
            }
        }
        text = output + rest;
    }
    text
}

fn has_prefix(text: &str, prefixes: &[&str]) -> bool {
    prefixes.iter().any(|prefix| text.starts_with(prefix))
}
