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
/// Backslashes are doubled only before `n`, `r`, `t`, `u{` or an escape, so no two texts have one result.
pub fn escape_controls(text: &str) -> Cow<'_, str> {
    let is_control = |character: char| {
        character.is_control()
            || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
    };
    if !text.contains(|character| is_control(character) || character == '\\') {
        return text.into();
    }
    let is_ambiguous = |suffix: &str| {
        let suffix = suffix.trim_start_matches('\\');
        suffix.starts_with(['n', 'r', 't'])
            || suffix.starts_with("u{")
            || suffix.starts_with(is_control)
    };
    let escape_character = |(index, character): (usize, char)| match is_control(character)
        || character == '\\' && is_ambiguous(&text[index..])
    {
        true => character.escape_default().to_string(),
        false => character.to_string(),
    };
    text.char_indices().map(escape_character).collect()
}

/// A spreadsheet that splits a comma-separated file at one of these ignores the quotes around a field.
const CELL_SEPARATORS: [char; 5] = [';', '|', '\t', '\r', '\n'];

/// Keeps a CSV field from running as a formula when a spreadsheet opens the file, with any delimiter.
pub fn escape_formula(text: Cow<'_, str>) -> Cow<'_, str> {
    let needs_prefix = needs_prefix(&text);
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

/// Reverses [`escape_formula`].
pub fn unescape_formula(text: &str) -> String {
    let is_escape = |index: usize| {
        text[index..].starts_with('\'')
            && match index {
                0 => needs_prefix(text),
                _ => {
                    text[..index].ends_with(CELL_SEPARATORS)
                        && is_formula(text[index..].trim_start_matches('\''))
                }
            }
    };
    let characters = text.char_indices().filter(|&(index, _)| !is_escape(index));
    characters.map(|(_, character)| character).collect()
}

/// A formula that has a quote already gets another, so that the escape can be reversed.
fn needs_prefix(text: &str) -> bool {
    let text = text.trim_start_matches('\'');
    is_formula(text) || text.starts_with(['\t', '\r'])
}

fn is_formula(cell: &str) -> bool {
    let is_padding = |it: char| it == '"' || it.is_whitespace() && !CELL_SEPARATORS.contains(&it);
    cell.trim_start_matches(is_padding).starts_with(['=', '+', '-', '@'])
}

#[cfg(test)]
mod tests {
    use super::*;

    /// listed-14.
    #[test]
    fn different_texts_have_different_escapes() {
        let mut texts = vec![String::new()];
        for _ in 0..5 {
            let extend_text =
                |text: String| "\\n\n\t'=; ".chars().map(move |it| format!("{text}{it}"));
            texts = texts.into_iter().flat_map(extend_text).chain([String::new()]).collect();
        }
        texts.extend(["\u{1b}", r"\u{1b}", "\\\u{1b}", r"\\u{1b}"].map(String::from));
        let mut originals = std::collections::BTreeMap::new();
        for text in &texts {
            assert_eq!(unescape_formula(&escape_formula(text.into())), *text);
            assert_eq!(
                originals.insert(escape_formula(escape_controls(text)), text),
                None,
                "{text:?}"
            );
        }
        assert_eq!(escape_controls(r"C:\a\\b\new\"), r"C:\a\\b\\new\");
    }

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
