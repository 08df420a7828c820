//! Rows are written in ClickHouse's format Native, which the server need not parse, and read in
//! RowBinary. The order of fields is that of the table's columns.

use mergeledger_protocol::index::{Entry, EntryKind, ReferenceRow, RowPosition};
use mergeledger_protocol::{decode_prefix, encode_into};
use mergeledger_types::{AccountId, AssetId, BlockNumber, Memo, PaymentId};

/// The buffers that a row's remaining fields go to. A `Nullable` column has two: flags and values.
type ColumnBuffers<'a> = std::slice::IterMut<'a, Vec<u8>>;

pub(super) trait Row: Sized {
    fn encode_row(&self, output: &mut ColumnBuffers);

    /// Advances `input`, or returns `None` if it ends inside the value.
    fn decode_row(input: &mut &[u8]) -> Option<Self>;
}

macro_rules! implement_for_integers {
    ($to_bytes:ident, $from_bytes:ident: $($integer:ty),*) => {$(
        impl Row for $integer {
            fn encode_row(&self, output: &mut ColumnBuffers) {
                output.next().expect("each field has a column").extend_from_slice(&self.$to_bytes());
            }

            fn decode_row(input: &mut &[u8]) -> Option<Self> {
                let (bytes, remainder) = input.split_first_chunk()?;
                *input = remainder;
                Some(Self::$from_bytes(*bytes))
            }
        }
    )*};
}

implement_for_integers!(to_le_bytes, from_le_bytes: u8, u16, u32, u64, i64);
// A `FixedString(16)`, for which `hex` prints the digits of the UUID.
implement_for_integers!(to_be_bytes, from_be_bytes: u128);

macro_rules! implement_for_structs {
    ($($name:ident { $($field:tt),* })*) => {$(
        impl Row for $name {
            fn encode_row(&self, output: &mut ColumnBuffers) {
                $(self.$field.encode_row(output);)*
            }

            fn decode_row(input: &mut &[u8]) -> Option<Self> {
                Some(Self { $($field: Row::decode_row(input)?),* })
            }
        }
    )*};
}

implement_for_structs! {
    AccountId { 0 }
    AssetId { 0 }
    BlockNumber { 0 }
    PaymentId { 0 }
    RowPosition { block, index }
    ReferenceRow { reference, position, timestamp_micros, payment_id }
    Entry {
        account, position, timestamp_micros, payment_id, leg_index, amount, asset, counterparty, code,
        reference, kind, memo, settled_payment_id
    }
}

impl Row for EntryKind {
    fn encode_row(&self, output: &mut ColumnBuffers) {
        (*self as u8).encode_row(output);
    }

    fn decode_row(input: &mut &[u8]) -> Option<Self> {
        Self::from_discriminant(u8::decode_row(input)?)
    }
}

/// A `String` column has the encoding of postcard.
impl Row for Memo {
    fn encode_row(&self, output: &mut ColumnBuffers) {
        encode_into(self, output.next().expect("each field has a column"));
    }

    fn decode_row(input: &mut &[u8]) -> Option<Self> {
        decode_prefix(input).ok()
    }
}

impl<A: Row, B: Row> Row for (A, B) {
    fn encode_row(&self, output: &mut ColumnBuffers) {
        self.0.encode_row(output);
        self.1.encode_row(output);
    }

    fn decode_row(input: &mut &[u8]) -> Option<Self> {
        Some((A::decode_row(input)?, B::decode_row(input)?))
    }
}

/// A `Nullable` column.
impl<T: Row + Copy + Default> Row for Option<T> {
    fn encode_row(&self, output: &mut ColumnBuffers) {
        u8::from(self.is_none()).encode_row(output);
        self.unwrap_or_default().encode_row(output);
    }

    fn decode_row(input: &mut &[u8]) -> Option<Self> {
        if u8::decode_row(input)? == 0 { T::decode_row(input).map(Some) } else { Some(None) }
    }
}

impl<const COLUMN_COUNT: usize> Row for [u64; COLUMN_COUNT] {
    fn encode_row(&self, output: &mut ColumnBuffers) {
        self.iter().for_each(|value| value.encode_row(output));
    }

    fn decode_row(input: &mut &[u8]) -> Option<Self> {
        let values: Option<Vec<_>> = (0..COLUMN_COUNT).map(|_| u64::decode_row(input)).collect();
        values?.try_into().ok()
    }
}
