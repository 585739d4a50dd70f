//! Removes the differences that word processors and web pages add to text.

use unicode_normalization::UnicodeNormalization;

/// Returns `text` in Unicode form NFKC, without invisible characters and with hyphens for dashes.
pub fn fold_typography(text: &str) -> impl Iterator<Item = char> {
    text.chars()
        .filter(|&character| !is_invisible_character(character))
        .nfkc()
        .map(|character| match character {
            '\u{2010}'..='\u{2015}' | '\u{2212}' => '-',
            _ => character,
        })
}

/// Returns whether `character` is a soft hyphen, a zero-width character, a direction mark, a
/// variation selector or a byte order mark.
pub fn is_invisible_character(character: char) -> bool {
    matches!(character, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{2069}' | '\u{fe00}'..='\u{fe0f}' | '\u{feff}')
}
