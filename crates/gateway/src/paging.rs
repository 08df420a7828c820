//! The parameters of paged routes. A cursor is the ledger's lineage and a position, joined by dots.

use std::ops::RangeInclusive;

use axum::http::StatusCode;
use mergeledger_schema::{FieldError, quote_text};
use mergeledger_types::Lineage;

use crate::problem::Problem;

pub(crate) fn format_cursor(lineage: Lineage, position: &[u64]) -> String {
    position.iter().fold(lineage.to_string(), |text, field| format!("{text}.{field}"))
}

/// `convert_fields` returns `None` if a field is missing or out of range.
pub(crate) fn parse_cursor<T>(
    text: &str,
    expected_lineage: Lineage,
    convert_fields: impl FnOnce(&[u64]) -> Option<T>,
) -> Result<T, Problem> {
    let parse_text = || {
        let mut parts = text.split('.');
        let lineage = Lineage(u64::from_str_radix(parts.next()?, 16).ok()?);
        let fields: Vec<u64> = parts.map(|part| part.parse().ok()).collect::<Option<_>>()?;
        Some((lineage, convert_fields(&fields)?))
    };
    let Some((lineage, position)) = parse_text() else {
        let message = format!("{} is not a next_cursor of this route", quote_text(text));
        return Err(FieldError::new("cursor", message).into());
    };
    if lineage != expected_lineage {
        let detail = format!("cursor has the lineage {lineage}; the ledger has {expected_lineage}");
        return Err(Problem::new(StatusCode::CONFLICT, "lineage_mismatch", detail));
    }
    Ok(position)
}

/// Returns the value of the query parameter `name`, which must be in `range`.
pub(crate) fn check_range(
    name: &str,
    value: u32,
    range: RangeInclusive<u32>,
) -> Result<u32, FieldError> {
    if range.contains(&value) {
        return Ok(value);
    }
    let (minimum, maximum) = range.into_inner();
    Err(FieldError::new(name, format!("{value} is outside the range {minimum} to {maximum}")))
}
