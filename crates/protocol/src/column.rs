//! Frame-of-reference encoding of integer columns.
//!
//! A column is its minimum (a varint), a width of 0 to 8 (one byte), and then each value's offset
//! from the minimum in that many little-endian bytes. A constant column has no per-value bytes.

use crate::{DecodeError, decode_prefix, encode_into};

/// Appends a column. The reader must know the number of values.
#[inline]
pub fn encode_column(values: impl ExactSizeIterator<Item = u64> + Clone, output: &mut Vec<u8>) {
    let (minimum, maximum) =
        values.clone().fold((u64::MAX, 0), |(low, high), value| (low.min(value), high.max(value)));
    let minimum = minimum.min(maximum);
    let width = (u64::BITS - (maximum - minimum).leading_zeros()).div_ceil(8) as usize;
    encode_into(&minimum, output);
    output.push(width as u8);
    if width == 0 {
        return;
    }
    let mut offset = output.len();
    let end = offset + values.len() * width;
    // Each store writes eight bytes, and the next store overwrites the excess.
    output.resize(end + 8, 0);
    for value in values {
        output[offset..offset + 8].copy_from_slice(&(value - minimum).to_le_bytes());
        offset += width;
    }
    output.truncate(end);
}

/// A view of an encoded column with random access.
#[derive(Clone, Copy, Debug, Default)]
pub struct Column<'a> {
    /// Runs to the end of the input, so that most loads can read eight bytes.
    bytes: &'a [u8],
    minimum: u64,
    mask: u64,
    width: usize,
}

impl<'a> Column<'a> {
    /// Reads a column of `value_count` values, and advances `input` past it.
    #[inline]
    pub fn decode(input: &mut &'a [u8], value_count: usize) -> Result<Self, DecodeError> {
        let (minimum, width): (u64, u8) = decode_prefix(input)?;
        if width > 8 {
            return Err(DecodeError::from_value("column width in bytes", width, 0..=8));
        }
        let mask = u64::MAX.checked_shr(64 - 8 * u32::from(width)).unwrap_or(0);
        let (bytes, width) = (*input, usize::from(width));
        *input = bytes.get(value_count.saturating_mul(width)..).ok_or(DecodeError::Truncated)?;
        Ok(Self { bytes, minimum, mask, width })
    }

    /// `index` must be below the `value_count` that was decoded.
    #[inline(always)]
    pub fn get_value(&self, index: usize) -> u64 {
        let offset = index * self.width;
        let word = match self.bytes.get(offset..offset + 8) {
            Some(bytes) => u64::from_le_bytes(bytes.try_into().expect("the slice has 8 bytes")),
            None => load_partial_word(&self.bytes[offset..]),
        };
        self.minimum.wrapping_add(word & self.mask)
    }
}

#[cold]
fn load_partial_word(bytes: &[u8]) -> u64 {
    bytes.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte))
}
