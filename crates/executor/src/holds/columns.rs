//! The columnar encoding of open holds and of their changes.

use mergeledger_protocol::column::{Column, encode_column};
use mergeledger_protocol::{DecodeError, decode_prefix, encode_into};

use super::page::{HOLD_WORD_COUNT, HoldWords};
use super::{HoldChange, OpenHold};

/// Appends a column of each word. The reader must know the number of holds.
pub fn encode_hold_columns(holds: &[HoldWords], output: &mut Vec<u8>) {
    for word_index in 0..HOLD_WORD_COUNT {
        encode_column(holds.iter().map(|words| words[word_index]), output);
    }
}

/// Does not validate the holds.
pub fn decode_hold_columns<'a>(
    input: &mut &'a [u8],
    hold_count: usize,
) -> Result<impl Iterator<Item = OpenHold> + use<'a>, DecodeError> {
    let mut columns = [Column::default(); HOLD_WORD_COUNT];
    for column in &mut columns {
        *column = Column::decode(input, hold_count)?;
    }
    let get_hold = move |row| OpenHold::from_words(columns.map(|column| column.get_value(row)));
    Ok((0..hold_count).map(get_hold))
}

/// Appends the number of changes. Unless that is 0, the columns of their holds and of their variants
/// follow, and then the new remainder and count of each reduction.
pub fn encode_hold_changes(changes: &[HoldChange], output: &mut Vec<u8>) {
    encode_into(&changes.len(), output);
    if changes.is_empty() {
        return;
    }
    encode_hold_columns(&Vec::from_iter(changes.iter().map(|it| it.get_hold().to_words())), output);
    let get_variant = |change: &HoldChange| match change {
        HoldChange::Placed(_) => 0,
        HoldChange::Closed(_) => 1,
        HoldChange::Expired(_) => 2,
        HoldChange::Reduced { .. } => 3,
    };
    encode_column(changes.iter().map(get_variant), output);
    for change in changes {
        if let HoldChange::Reduced { remainder, settlement_count, .. } = change {
            encode_into(&(remainder, settlement_count), output);
        }
    }
}

pub fn decode_hold_changes(input: &mut &[u8]) -> Result<Vec<HoldChange>, DecodeError> {
    let change_count: usize = decode_prefix(input)?;
    if change_count == 0 {
        return Ok(Vec::new());
    } else if change_count > input.len() {
        // Distinct IDs take at least one byte each.
        return Err(DecodeError::Truncated);
    }
    let holds = decode_hold_columns(input, change_count)?;
    let variants = Column::decode(input, change_count)?;
    let decode_change = |(row, hold)| match variants.get_value(row) {
        0 => Ok(HoldChange::Placed(hold)),
        1 => Ok(HoldChange::Closed(hold)),
        2 => Ok(HoldChange::Expired(hold)),
        3 => decode_prefix(input).map(|(remainder, settlement_count)| HoldChange::Reduced {
            previous: hold,
            remainder,
            settlement_count,
        }),
        variant => Err(DecodeError::from_value("variant of a hold change", variant, 0..=3)),
    };
    holds.enumerate().map(decode_change).collect()
}
