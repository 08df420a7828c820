//! The parameters of paged routes.
//!
//! A cursor is the ledger's lineage, a position, and any partition's index and count, joined by dots.

use std::ops::RangeInclusive;

use axum::http::StatusCode;
use mergeledger_schema::{FieldError, quote_text};
use mergeledger_types::{Lineage, Partition, ShardCount};

use crate::problem::Problem;

pub(crate) fn format_cursor(lineage: Lineage, position: &[u64], partition: Partition) -> String {
    let text = position.iter().fold(lineage.to_string(), |text, field| format!("{text}.{field}"));
    match partition {
        Partition::WHOLE => text,
        _ => format!("{text}.{}.{}", partition.get_index(), partition.get_count()),
    }
}

/// `convert_fields` returns `None` if a field is out of range.
pub(crate) fn parse_cursor<const FIELD_COUNT: usize, T>(
    text: &str,
    expected_lineage: Lineage,
    shard_count: ShardCount,
    convert_fields: impl FnOnce([u64; FIELD_COUNT], Partition) -> Option<T>,
) -> Result<T, Problem> {
    let parse_text = || {
        let mut parts = text.split('.');
        let lineage = Lineage(u64::from_str_radix(parts.next()?, 16).ok()?);
        let fields: Vec<u64> = parts.map(|part| part.parse().ok()).collect::<Option<_>>()?;
        let (&position, partition_fields) = fields.split_first_chunk()?;
        let partition = match *partition_fields {
            [] => Partition::WHOLE,
            [index, count] => {
                Partition::new(index.try_into().ok()?, count.try_into().ok()?, shard_count).ok()?
            }
            _ => return None,
        };
        Some((lineage, convert_fields(position, partition)?))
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
