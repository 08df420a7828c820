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

/// A spreadsheet that splits a comma-separated file at one of these ignores the quotes around a field.
const CELL_SEPARATORS: [char; 5] = [';', '|', '\t', '\r', '\n'];

/// Keeps a CSV field from running as a formula when a spreadsheet opens the file, with any delimiter.
pub fn escape_formula(text: Cow<'_, str>) -> Cow<'_, str> {
    let needs_prefix = is_formula(&text) || text.starts_with(['\t', '\r']);
    if !needs_prefix && !text.contains(CELL_SEPARATORS) {
        return text;
    }
    let mut escaped = String::from(if needs_prefix { "'" } else { "" });
    for (index, character) in text.char_indices() {
        escaped.push(character);
        // A formula that has a quote already gets another, so that the escape can be reversed.
        if CELL_SEPARATORS.contains(&character)
            && is_formula(text[index + 1..].trim_start_matches('\''))
        {
            escaped.push('\'');
        }
    }
    escaped.into()
}

/// Reverses [`escape_formula`] for a text that did not start with a quote.
pub fn unescape_formula(text: &str) -> String {
    let is_escape = |index: usize| {
        text[..index].ends_with(CELL_SEPARATORS)
            && text[index..].starts_with('\'')
            && is_formula(text[index..].trim_start_matches('\''))
    };
    let characters = text.char_indices().filter(|&(index, _)| !is_escape(index));
    characters.map(|(_, character)| character).skip_while(|&it| it == '\'').collect()
}

fn is_formula(cell: &str) -> bool {
    let is_padding = |it: char| it == '"' || it.is_whitespace() && !CELL_SEPARATORS.contains(&it);
    cell.trim_start_matches(is_padding).starts_with(['=', '+', '-', '@'])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn formula_after_any_delimiter_is_escaped_reversibly() {
        let cases = [
            ("=1", "'=1"),
            ("Rent;=2+5;May", "Rent;'=2+5;May"),
            ("a| \"@b\t-c\n+d", "a|' \"@b\t'-c\n'+d"),
            ("a;'=b", "a;''=b"),
            ("a;'b; c-d", "a;'b; c-d"),
        ];
        for (text, expected) in cases {
            assert_eq!(escape_formula(text.into()), expected);
            assert_eq!(unescape_formula(expected), text);
        }
    }
}
