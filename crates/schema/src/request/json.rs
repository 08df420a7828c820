//! Parses a JSON object into a struct, with errors that name the field.

use serde::de::DeserializeOwned;
use serde_ignored::Path;

use super::scanner::Scanner;
use crate::{FieldError, quote_text};

const MAX_OTHER_FIELD_COUNT: usize = 3;

pub(super) fn require_object(json: &str) -> Result<(), FieldError> {
    // serde would also accept an array, by position.
    let is_object = json.trim_ascii_start().starts_with('{');
    if is_object { Ok(()) } else { Err(FieldError::new(".", "expected a JSON object")) }
}

/// Rejects every field that is neither in `T` nor, at the top level, in `other_fields`.
pub(super) fn parse_object<T: DeserializeOwned>(
    json: &str,
    other_fields: &[&str],
) -> Result<T, FieldError> {
    // Tracking the names of fields is slow, so only a failed parse is repeated with it.
    let mut scanner = Scanner::new(json);
    if let Ok(value) = scanner.read_object(other_fields, &mut [None; MAX_OTHER_FIELD_COUNT])
        && scanner.expect_end().is_ok()
    {
        return Ok(value);
    }
    require_object(json)?;
    let mut unknown_field = None;
    let mut deserializer = serde_json::Deserializer::from_str(json);
    let parsed = serde_ignored::deserialize(&mut deserializer, |path| match &path {
        Path::Map { parent: Path::Root, key } if other_fields.contains(&key.as_str()) => {}
        Path::Map { key, .. } => unknown_field = Some(key.clone()),
        _ => {}
    });
    if let Some(field) = unknown_field {
        let message = format!("unknown field {} for this type of operation", quote_text(&field));
        return Err(FieldError::new(quote_text(&field).trim_matches('"'), message));
    }
    let value = parsed.or_else(|_| parse_known_fields(json))?;
    deserializer.end().map_err(|error| convert_error(".", &error))?;
    Ok(value)
}

pub(super) fn parse_known_fields<T: DeserializeOwned>(json: &str) -> Result<T, FieldError> {
    serde_path_to_error::deserialize(&mut serde_json::Deserializer::from_str(json))
        .map_err(|error| convert_error(&error.path().to_string(), error.inner()))
}

pub(super) fn convert_error(path: &str, error: &serde_json::Error) -> FieldError {
    let (path, message) = (shorten_text(path), shorten_text(&error.to_string()));
    if !error.is_data() {
        return FieldError::new(path, message);
    }
    // The position is relative to the operation, not to the request, so it would mislead.
    let message = message.rsplit_once(" at line ").map_or(message.as_str(), |parts| parts.0);
    match message.strip_suffix('`').and_then(|message| message.split_once(" `")) {
        Some((cause @ ("missing field" | "duplicate field"), name)) => {
            let field = if path == "." { name.to_owned() } else { format!("{path}.{name}") };
            FieldError::new(field, cause)
        }
        _ => FieldError::new(path, message),
    }
}

/// serde quotes a whole value, and then names what it expected. So this removes the middle of `text`.
fn shorten_text(text: &str) -> String {
    const MAX_PART_BYTES: usize = 160;
    if text.len() <= 2 * MAX_PART_BYTES {
        return text.to_owned();
    }
    let head = &text[..text.floor_char_boundary(MAX_PART_BYTES)];
    format!("{head}...{}", &text[text.ceil_char_boundary(text.len() - MAX_PART_BYTES)..])
}

/// For an amount whose absence means everything. JSON encoders write `null` for NaN.
pub(super) fn reject_null<'de, D: serde::Deserializer<'de>, T: serde::Deserialize<'de>>(
    input: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(input).map(Some)
}
