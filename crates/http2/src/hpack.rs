//! Header compression (RFC 7541). Responses have few fields, so the encoder uses no dynamic table.

use std::collections::VecDeque;
use std::sync::LazyLock;

use bytes::Bytes;
use http::{HeaderName, header};

use crate::frame::ErrorCode;
use crate::huffman::decode_string;

/// The protocol's default.
const MAX_TABLE_BYTES: usize = 4096;
const FIELD_OVERHEAD_BYTES: usize = 32;

/// A longer string exceeds the table, because a Huffman code has at most 30 bits.
const MAX_TABLE_STRING_BYTES: usize = 4 * MAX_TABLE_BYTES;

pub const STATUS_INDEX: usize = 8;
pub const CONTENT_LENGTH_INDEX: usize = 28;
pub const DATE_INDEX: usize = 33;
const CONTENT_TYPE_INDEX: usize = 31;
/// Sets the size of the encoder's dynamic table to 0.
pub const EMPTY_TABLE_UPDATE: u8 = 0x20;

/// Appendix A of the RFC, as `name` or `name=value`.
const STATIC_TABLE_TEXT: &str = "\
    :authority|:method=GET|:method=POST|:path=/|:path=/index.html|:scheme=http|:scheme=https|\
    :status=200|:status=204|:status=206|:status=304|:status=400|:status=404|:status=500|\
    accept-charset|accept-encoding=gzip, deflate|accept-language|accept-ranges|accept|\
    access-control-allow-origin|age|allow|authorization|cache-control|content-disposition|\
    content-encoding|content-language|content-length|content-location|content-range|content-type|\
    cookie|date|etag|expect|expires|from|host|if-match|if-modified-since|if-none-match|if-range|\
    if-unmodified-since|last-modified|link|location|max-forwards|proxy-authenticate|\
    proxy-authorization|range|referer|refresh|retry-after|server|set-cookie|\
    strict-transport-security|transfer-encoding|user-agent|vary|via|www-authenticate";

static STATIC_TABLE: LazyLock<Vec<Field>> = LazyLock::new(|| {
    let parse_field = |text: &'static str| {
        let (name, value) = text.split_once('=').unwrap_or((text, ""));
        Field::new(name.as_bytes(), Bytes::from_static(value.as_bytes()))
    };
    STATIC_TABLE_TEXT.split('|').map(parse_field).collect()
});

#[derive(Clone, Debug, PartialEq)]
pub enum FieldName {
    Method,
    Scheme,
    Authority,
    Path,
    Regular(HeaderName),
    /// No request may have it, but it still takes its space in the table.
    Invalid,
}

#[derive(Clone)]
pub struct Field {
    pub name: FieldName,
    name_bytes: usize,
    pub value: Bytes,
}

impl Field {
    fn new(text: &[u8], value: Bytes) -> Self {
        let name = match text {
            b":method" => FieldName::Method,
            b":scheme" => FieldName::Scheme,
            b":authority" => FieldName::Authority,
            b":path" => FieldName::Path,
            _ => HeaderName::from_lowercase(text).map_or(FieldName::Invalid, FieldName::Regular),
        };
        Self { name, name_bytes: text.len(), value }
    }

    pub fn get_size(&self) -> usize {
        self.name_bytes + self.value.len() + FIELD_OVERHEAD_BYTES
    }
}

pub struct Decoder {
    /// Newest first.
    fields: VecDeque<Field>,
    table_bytes: usize,
    max_table_bytes: usize,
}

impl Decoder {
    pub fn new() -> Self {
        Self { fields: VecDeque::new(), table_bytes: 0, max_table_bytes: MAX_TABLE_BYTES }
    }

    /// Takes time in proportion to the length of `block`, whatever the size of its fields.
    pub fn decode_block(
        &mut self,
        block: &[u8],
        visit_field: impl FnMut(&Field),
    ) -> Result<(), ErrorCode> {
        self.decode_fields(block, visit_field).ok_or(ErrorCode::Compression)
    }

    fn decode_fields(&mut self, mut block: &[u8], mut visit: impl FnMut(&Field)) -> Option<()> {
        let input = &mut block;
        while let Some(0x20..0x40) = input.first() {
            self.max_table_bytes = read_integer(input, 5).filter(|&it| it <= MAX_TABLE_BYTES)?;
            self.evict_fields();
        }
        while let Some(&first_byte) = input.first() {
            match first_byte {
                0x80.. => visit(self.get_field(read_integer(input, 7)?)?),
                0x40.. => {
                    let field = self.read_literal(input, 6)?;
                    visit(&field);
                    self.table_bytes += field.get_size();
                    self.fields.push_front(field);
                    self.evict_fields();
                }
                // A change of the table's size must precede the fields.
                0x20.. => return None,
                _ => visit(&self.read_literal(input, 4)?),
            }
        }
        Some(())
    }

    fn read_literal(&self, input: &mut &[u8], prefix_bits: u32) -> Option<Field> {
        match read_integer(input, prefix_bits)? {
            0 => Some(Field::new(&read_string(input)?, read_string(input)?)),
            index => {
                let Field { name, name_bytes, .. } = self.get_field(index)?;
                Some(Field {
                    name: name.clone(),
                    name_bytes: *name_bytes,
                    value: read_string(input)?,
                })
            }
        }
    }

    fn get_field(&self, index: usize) -> Option<&Field> {
        let (index, static_table) = (index.checked_sub(1)?, &*STATIC_TABLE);
        static_table.get(index).or_else(|| self.fields.get(index - static_table.len()))
    }

    fn evict_fields(&mut self) {
        while self.table_bytes > self.max_table_bytes {
            self.table_bytes -= self.fields.pop_back().expect("the table has bytes").get_size();
        }
    }
}

/// Applies a block to the table as its fragments arrive, and discards its fields.
#[derive(Default)]
pub struct BlockSkipper {
    /// The start of an incomplete field.
    partial_field: Vec<u8>,
    /// The rest of a string above [`MAX_TABLE_STRING_BYTES`].
    skipped_bytes: usize,
    /// That string is a name, so a value follows it.
    has_skipped_name: bool,
}

impl BlockSkipper {
    pub fn skip_fragment(
        &mut self,
        decoder: &mut Decoder,
        fragment: &[u8],
        is_last: bool,
    ) -> Result<(), ErrorCode> {
        let mut bytes = std::mem::take(&mut self.partial_field);
        bytes.extend_from_slice(fragment);
        let mut input = &bytes[..];
        while let Some((rest, is_field)) = self.skip_item(decoder, input) {
            if is_field {
                decoder.decode_block(&input[..input.len() - rest.len()], |_| {})?;
            }
            input = rest;
        }
        let is_complete = input.is_empty() && self.skipped_bytes == 0 && !self.has_skipped_name;
        // Only an invalid integer leaves more than a name and a value.
        if is_last && !is_complete || input.len() > 3 * MAX_TABLE_STRING_BYTES {
            return Err(ErrorCode::Compression);
        }
        bytes.drain(..bytes.len() - input.len());
        self.partial_field = bytes;
        Ok(())
    }

    /// Returns what follows the first item of `input`, and whether that item is a field to decode.
    fn skip_item<'a>(
        &mut self,
        decoder: &mut Decoder,
        mut input: &'a [u8],
    ) -> Option<(&'a [u8], bool)> {
        let first_byte = *input.first()?;
        if self.skipped_bytes > 0 {
            let length = self.skipped_bytes.min(input.len());
            self.skipped_bytes -= length;
            return Some((&input[length..], false));
        }
        if self.has_skipped_name {
            (self.skipped_bytes, self.has_skipped_name) = (read_integer(&mut input, 7)?, false);
            return Some((input, false));
        }
        let string_count = match first_byte {
            0x80.. => read_integer(&mut input, 7).map(|_| 0)?,
            0x40.. => 1 + usize::from(read_integer(&mut input, 6)? == 0),
            0x20.. => read_integer(&mut input, 5).map(|_| 0)?,
            _ => 1 + usize::from(read_integer(&mut input, 4)? == 0),
        };
        for later_count in (0..string_count).rev() {
            let length = read_integer(&mut input, 7)?;
            if length > MAX_TABLE_STRING_BYTES {
                // The insertion of a field that exceeds the table empties it.
                if first_byte >= 0x40 {
                    (decoder.fields, decoder.table_bytes) = Default::default();
                }
                (self.skipped_bytes, self.has_skipped_name) = (length, later_count > 0);
                return Some((input, false));
            }
            input.split_off(..length)?;
        }
        Some((input, true))
    }
}

/// Accepts values of about 28 bits, which exceed every limit.
fn read_integer(input: &mut &[u8], prefix_bits: u32) -> Option<usize> {
    let max_prefix = (1 << prefix_bits) - 1;
    let mut value = usize::from(*input.split_off_first()?) & max_prefix;
    if value < max_prefix {
        return Some(value);
    }
    for shift in [0, 7, 14, 21] {
        let byte = *input.split_off_first()?;
        value += usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

fn read_string(input: &mut &[u8]) -> Option<Bytes> {
    let is_encoded = *input.first()? >= 0x80;
    let length = read_integer(input, 7)?;
    let text = input.split_off(..length)?;
    Some(if is_encoded { decode_string(text)? } else { text.to_vec() }.into())
}

fn write_integer(output: &mut Vec<u8>, value: usize, prefix_bits: u32) {
    let max_prefix = (1 << prefix_bits) - 1;
    output.push(value.min(max_prefix) as u8);
    if let Some(mut rest) = value.checked_sub(max_prefix) {
        while rest >= 0x80 {
            output.push(rest as u8 | 0x80);
            rest >>= 7;
        }
        output.push(rest as u8);
    }
}

fn write_string(output: &mut Vec<u8>, text: &[u8]) {
    write_integer(output, text.len(), 7);
    output.extend_from_slice(text);
}

/// `name_index` is an index of the static table.
pub fn write_static_field(output: &mut Vec<u8>, name_index: usize, value: &[u8]) {
    write_integer(output, name_index, 4);
    write_string(output, value);
}

pub fn write_field(output: &mut Vec<u8>, name: &HeaderName, value: &[u8]) {
    if name == header::CONTENT_TYPE {
        return write_static_field(output, CONTENT_TYPE_INDEX, value);
    }
    output.push(0);
    write_string(output, name.as_ref());
    write_string(output, value);
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decode_text(decoder: &mut Decoder, block: &[u8]) -> Result<String, ErrorCode> {
        let mut values = Vec::new();
        decoder.decode_block(block, |field| values.push(field.value.escape_ascii().to_string()))?;
        Ok(values.join(" "))
    }

    #[test]
    fn static_table_has_the_indices_of_the_rfc() {
        assert_eq!(STATIC_TABLE.len(), 61);
        for (index, name) in [
            (23, header::AUTHORIZATION),
            (CONTENT_LENGTH_INDEX, header::CONTENT_LENGTH),
            (CONTENT_TYPE_INDEX, header::CONTENT_TYPE),
            (DATE_INDEX, header::DATE),
            (58, header::USER_AGENT),
        ] {
            assert_eq!(STATIC_TABLE[index - 1].name, FieldName::Regular(name));
        }
    }

    #[test]
    fn table_evicts_its_oldest_fields() {
        // The table of 70 bytes holds two of these fields.
        let (mut decoder, block) = (Decoder::new(), b"\x3f\x27\x40\x01a\x011\x7e\x012\x7e\x013");
        assert_eq!(decode_text(&mut decoder, block).unwrap(), "1 2 3");
        assert_eq!(decode_text(&mut decoder, b"\xbe\xbf").unwrap(), "3 2");
        assert_eq!(decode_text(&mut decoder, b"\xc0"), Err(ErrorCode::Compression));
    }

    #[test]
    fn skipped_block_changes_the_table_like_a_decoded_one() {
        let encode_field = |first_byte: u8, lengths: &[usize]| {
            let mut field = vec![first_byte];
            lengths.iter().for_each(|&length| write_string(&mut field, &vec![b'a'; length]));
            field
        };
        let (small, large) = (encode_field(0x40, &[1, 200]), MAX_TABLE_STRING_BYTES + 1);
        for (first_byte, lengths, expected_count) in [
            (0x04, &[large][..], 2),
            (0x44, &[large], 1),
            (0x44, &[large - 1], 1),
            (0x00, &[large, 3], 2),
            (0x40, &[large, 0], 1),
            (0x40, &[3, large], 1),
        ] {
            let block = [&small[..], b"\xbe", &encode_field(first_byte, lengths), &small].concat();
            let mut expected = Decoder::new();
            decode_text(&mut expected, &block).unwrap();
            for fragment_bytes in [1, 7, 1 << 14, block.len()] {
                let (mut decoder, mut skipper) = (Decoder::new(), BlockSkipper::default());
                for fragment in block.chunks(fragment_bytes) {
                    skipper.skip_fragment(&mut decoder, fragment, false).unwrap();
                }
                skipper.skip_fragment(&mut decoder, &[], true).unwrap();
                assert_eq!(decoder.fields.len(), expected_count);
                assert_eq!(decoder.table_bytes, expected.table_bytes);
            }
            let result = BlockSkipper::default().skip_fragment(&mut expected, &block[..999], true);
            assert_eq!(result, Err(ErrorCode::Compression));
        }
    }

    #[test]
    fn invalid_blocks_are_compression_errors() {
        for block in
            [&b"\x80"[..], b"\x82\x20", b"\x3f\xe2\x1f", b"\x04\x02a", b"\xff\xff\xff\xff\xff\x01"]
        {
            let result = decode_text(&mut Decoder::new(), block);
            assert_eq!(result, Err(ErrorCode::Compression), "{block:?}");
        }
    }

    #[test]
    fn integers_round_trip() {
        for value in [0, 14, 15, 16, 142, 143, 144, 1 << 20] {
            let mut output = Vec::new();
            write_integer(&mut output, value, 4);
            assert_eq!(read_integer(&mut &output[..], 4), Some(value));
        }
    }
}
