//! Decodes the Huffman code of HPACK, with one table lookup for each frequent character.

use std::sync::LazyLock;

use httlib_huffman::encoder::table::ENCODE_TABLE;

const PREFIX_BITS: u32 = 10;

struct Tables {
    /// Each has its bits at the high end, its length and its symbol. Sorted.
    codes: Vec<(u32, u8, u16)>,
    /// The length and the symbol of the code that each prefix starts with.
    prefixes: [(u8, u8); 1 << PREFIX_BITS],
}

static TABLES: LazyLock<Tables> = LazyLock::new(|| {
    let align_code =
        |(symbol, (length, bits)): (u16, (u8, u32))| (bits << (32 - length), length, symbol);
    let mut codes = Vec::from_iter((0..).zip(ENCODE_TABLE).map(align_code));
    codes.sort_unstable();
    let prefixes = std::array::from_fn(|prefix| {
        let (length, symbol) = find_code(&codes, (prefix as u32) << (32 - PREFIX_BITS));
        (length, symbol as u8)
    });
    Tables { codes, prefixes }
});

/// Every sequence of 32 bits starts with exactly one code.
fn find_code(codes: &[(u32, u8, u16)], bits: u32) -> (u8, u16) {
    let (_, length, symbol) = codes[codes.partition_point(|code| code.0 <= bits) - 1];
    (length, symbol)
}

/// Returns `None` if `input` has the end-of-string symbol, or invalid padding.
pub fn decode_string(input: &[u8]) -> Option<Vec<u8>> {
    let Tables { codes, prefixes } = &*TABLES;
    let (mut output, mut input) = (Vec::with_capacity(input.len() * 8 / 5), input.iter());
    // The unread bits are at the high end.
    let (mut bits, mut bit_count) = (0_u64, 0_u8);
    loop {
        while bit_count < 32
            && let Some(&byte) = input.next()
        {
            bits |= u64::from(byte) << (56 - bit_count);
            bit_count += 8;
        }
        let (length, symbol) = match prefixes[(bits >> (64 - PREFIX_BITS)) as usize] {
            (length, symbol) if u32::from(length) <= PREFIX_BITS => (length, symbol.into()),
            _ => find_code(codes, (bits >> 32) as u32),
        };
        if length > bit_count {
            return (bit_count < 8 && bits.leading_ones() == bit_count.into()).then_some(output);
        }
        output.push(u8::try_from(symbol).ok()?);
        (bits, bit_count) = (bits << length, bit_count - length);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn inverts_the_encoder(text: Vec<u8>) {
            let mut code = Vec::new();
            httlib_huffman::encode(&text, &mut code).unwrap();
            prop_assert_eq!(decode_string(&code), Some(text));
        }

        #[test]
        fn accepts_only_what_the_encoder_writes(input: Vec<u8>) {
            if let Some(text) = decode_string(&input) {
                let mut code = Vec::new();
                httlib_huffman::encode(&text, &mut code).unwrap();
                prop_assert_eq!(code, input);
            }
        }
    }

    #[test]
    fn rejects_long_padding_and_the_end_of_string_symbol() {
        assert_eq!(decode_string(&[0x1f]).unwrap(), b"a");
        for input in [&[0x1f, 0xff][..], &[0x18], &[0xff; 4]] {
            assert_eq!(decode_string(input), None, "{input:?}");
        }
    }
}
