//! The answers that one ledger has given to the scope, without what the manual lists as not hidden.

use serde_json::Value;

/// The numbers after these words are block numbers, times, and counts of a parent's settlements.
const UNHIDDEN_FIELDS: [&str; 11] = [
    "block",
    "BlockNumber",
    "CurrentBlock",
    "timestamp",
    "timestamp_micros",
    "time",
    "at",
    "expires_at",
    "placed_at_micros",
    "expires_at_micros",
    "settlement_count",
];

/// Each request with its answer.
#[derive(Default)]
pub struct Transcript(pub Vec<(String, String)>);

impl Transcript {
    pub fn add_text(&mut self, request: impl ToString, answer: &str) {
        self.0.push((request.to_string(), remove_unhidden_numbers(answer)));
    }

    pub fn add_json(&mut self, request: impl ToString, mut answer: Value) {
        sort_rows(&mut answer);
        self.add_text(request, &answer.to_string());
    }

    pub fn count_answers(&self, text: &str) -> usize {
        self.0.iter().filter(|(_, answer)| answer.contains(text)).count()
    }
}

/// Keeps a 0, which stands for a hidden time.
fn remove_unhidden_numbers(text: &str) -> String {
    let is_separator = |it: char| !it.is_ascii_alphanumeric() && it != '_';
    let (mut result, mut last_name) = (String::new(), "");
    for part in text.split_inclusive(is_separator) {
        let word = part.trim_end_matches(is_separator);
        let is_number = word.starts_with(|it: char| it.is_ascii_digit());
        if !is_number && !word.is_empty() {
            last_name = word;
        }
        let is_hidden_time = word == "0" && last_name.ends_with("_micros");
        let is_removed = is_number && UNHIDDEN_FIELDS.contains(&last_name) && !is_hidden_time;
        result += if is_removed { &part[word.len()..] } else { part };
    }
    result
}

/// The order of a feed or an index depends on the blocks, and so do the cursors.
fn sort_rows(answer: &mut Value) {
    let Some(fields) = answer.as_object_mut() else { return };
    fields.entry("next_cursor").and_modify(|cursor| *cursor = cursor.is_string().into());
    if let Some(Value::Array(rows)) = fields.get_mut("rows") {
        rows.sort_by_cached_key(|row| remove_unhidden_numbers(&row.to_string()));
    }
}
