//! Keeps a caller's text from acting as anything else in an output.

use std::borrow::Cow;

/// Quotes untrusted text for a message: control characters are escaped and the length is bounded.
pub fn quote_text(text: &str) -> String {
    const MAX_CHARACTER_COUNT: usize = 64;
    match text.char_indices().nth(MAX_CHARACTER_COUNT) {
        Some((offset, _)) => format!("{:?}...", &text[..offset]),
        None => format!("{text:?}"),
    }
}

/// Escapes, as in `\n` or `\u{1b}`, what would control a terminal, end a line or reorder its text.
pub fn escape_controls(text: &str) -> Cow<'_, str> {
    let is_control = |character: char| {
        character.is_control()
            || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
    };
    if !text.contains(is_control) {
        return text.into();
    }
    let escape_character = |character: char| match is_control(character) {
        true => character.escape_default().to_string(),
        false => character.to_string(),
    };
    text.chars().map(escape_character).collect()
}

/// Keeps a CSV field from running as a formula when a spreadsheet opens the file.
pub fn escape_formula(text: Cow<'_, str>) -> Cow<'_, str> {
    let is_formula = text.trim_start().starts_with(['=', '+', '-', '@']);
    if is_formula || text.starts_with(['\t', '\r']) { format!("'{text}").into() } else { text }
}
