//! Bit-packed frame-of-reference columns, for data that crosses the network.
//!
//! A column is its minimum (a [varint](crate::varint)), a width in bits (one byte), and then each
//! value's offset from the minimum in that many bits. A constant column has no per-value bits.

use crate::DecodeError;
use crate::varint::{decode_varint, load_word, push_varint};

/// A wider value takes 64 bits, so that one unaligned word holds any value.
const MAX_UNALIGNED_WIDTH: u32 = 56;
const WORD_BYTES: usize = 8;

/// Appends a column. The reader must know the number of values. An empty column has no bytes.
#[inline]
pub fn encode_packed(values: impl ExactSizeIterator<Item = u64> + Clone, output: &mut Vec<u8>) {
    if values.len() == 0 {
        return;
    }
    let (minimum, maximum) =
        values.clone().fold((u64::MAX, 0), |(low, high), value| (low.min(value), high.max(value)));
    let (minimum, width) = match u64::BITS - (maximum - minimum).leading_zeros() {
        width @ ..=MAX_UNALIGNED_WIDTH => (minimum, width),
        _ => (0, u64::BITS),
    };
    push_varint(minimum, output);
    output.push(width as u8);
    if width == 0 {
        return;
    }
    let mut offset = output.len();
    let end = offset + (values.len() * width as usize).div_ceil(8);
    // Each store writes a whole word, and the next store overwrites the excess.
    output.resize(end + WORD_BYTES, 0);
    let (mut word, mut bit_count) = (0u64, 0);
    for value in values {
        word |= (value - minimum) << bit_count;
        output[offset..offset + WORD_BYTES].copy_from_slice(&word.to_le_bytes());
        bit_count += width;
        offset += (bit_count / 8) as usize;
        (word, bit_count) = (word.unbounded_shr(bit_count & !7), bit_count % 8);
    }
    output.truncate(end);
}

/// A view of an encoded column with random access.
#[derive(Clone, Copy, Debug, Default)]
pub struct PackedColumn<'a> {
    /// Runs to the end of the input, so that most loads can read a whole word.
    bytes: &'a [u8],
    minimum: u64,
    mask: u64,
    width: usize,
    value_count: usize,
}

impl<'a> PackedColumn<'a> {
    /// Reads a column of `value_count` values, and advances `input` past it.
    #[inline]
    pub fn decode(input: &mut &'a [u8], value_count: usize) -> Result<Self, DecodeError> {
        if value_count == 0 {
            return Ok(Self::default());
        }
        let minimum = decode_varint(input)?;
        let width = u32::from(*input.split_off_first().ok_or(DecodeError::Truncated)?);
        if width > MAX_UNALIGNED_WIDTH && width != u64::BITS {
            return Err(DecodeError::from_value(
                "column width in bits",
                width,
                (0..=MAX_UNALIGNED_WIDTH, u64::BITS),
            ));
        }
        let (bytes, mask) = (*input, u64::MAX.unbounded_shr(u64::BITS - width));
        let byte_count = value_count.saturating_mul(width as usize).div_ceil(8);
        *input = bytes.get(byte_count..).ok_or(DecodeError::Truncated)?;
        Ok(Self { bytes, minimum, mask, width: width as usize, value_count })
    }

    /// Returns the value of all rows, if the column has no per-value bits.
    pub fn get_constant(&self) -> Option<u64> {
        (self.width == 0).then_some(self.minimum)
    }

    #[inline(always)]
    pub fn iter_values(self) -> impl ExactSizeIterator<Item = u64> {
        (0..self.value_count).map(move |index| self.get_value(index))
    }

    /// `index` must be below the `value_count` that was decoded.
    #[inline(always)]
    pub fn get_value(&self, index: usize) -> u64 {
        let bit_offset = index * self.width;
        let offset = bit_offset / 8;
        let word = match self.bytes.get(offset..offset + WORD_BYTES) {
            Some(bytes) => load_word(bytes),
            None => load_last_word(self.bytes, offset),
        };
        self.minimum.wrapping_add((word >> (bit_offset % 8)) & self.mask)
    }
}

#[cold]
fn load_last_word(bytes: &[u8], offset: usize) -> u64 {
    load_word(&bytes[offset..])
}
