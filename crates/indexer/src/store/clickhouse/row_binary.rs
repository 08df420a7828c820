//! ClickHouse's format RowBinary. The order of fields is that of the table's columns.

use mergeledger_protocol::index::{Entry, ReferenceRow, RowPosition};
use mergeledger_types::{AccountId, AssetId, BlockNumber, PaymentId};

pub(super) trait RowBinary: Sized {
    fn encode_row(&self, output: &mut Vec<u8>);

    /// Advances `input`, or returns `None` if it ends inside the value.
    fn decode_row(input: &mut &[u8]) -> Option<Self>;
}

macro_rules! implement_for_integers {
    ($to_bytes:ident, $from_bytes:ident: $($integer:ty),*) => {$(
        impl RowBinary for $integer {
            fn encode_row(&self, output: &mut Vec<u8>) {
                output.extend_from_slice(&self.$to_bytes());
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
        impl RowBinary for $name {
            fn encode_row(&self, output: &mut Vec<u8>) {
                $(self.$field.encode_row(output);)*
            }

            fn decode_row(input: &mut &[u8]) -> Option<Self> {
                Some(Self { $($field: RowBinary::decode_row(input)?),* })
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
        reference
    }
}

impl<A: RowBinary, B: RowBinary> RowBinary for (A, B) {
    fn encode_row(&self, output: &mut Vec<u8>) {
        self.0.encode_row(output);
        self.1.encode_row(output);
    }

    fn decode_row(input: &mut &[u8]) -> Option<Self> {
        Some((A::decode_row(input)?, B::decode_row(input)?))
    }
}

/// A `Nullable` column.
impl<T: RowBinary> RowBinary for Option<T> {
    fn encode_row(&self, output: &mut Vec<u8>) {
        output.push(self.is_none().into());
        self.iter().for_each(|value| value.encode_row(output));
    }

    fn decode_row(input: &mut &[u8]) -> Option<Self> {
        if u8::decode_row(input)? == 0 { T::decode_row(input).map(Some) } else { Some(None) }
    }
}

impl<const COLUMN_COUNT: usize> RowBinary for [u64; COLUMN_COUNT] {
    fn encode_row(&self, output: &mut Vec<u8>) {
        self.iter().for_each(|value| value.encode_row(output));
    }

    fn decode_row(input: &mut &[u8]) -> Option<Self> {
        let values: Option<Vec<_>> = (0..COLUMN_COUNT).map(|_| u64::decode_row(input)).collect();
        values?.try_into().ok()
    }
}
