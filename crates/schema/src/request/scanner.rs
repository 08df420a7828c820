//! A deserializer for valid requests, which fails at the first unknown field and explains no error.
//!
//! It accepts a subset of what `serde_json` accepts, with the same result. It has no floats, enums or
//! ignored values, so the target type bounds its recursion. See `journal/gateway-cost.md`.

use std::borrow::Cow;
use std::fmt;

use serde::de::value::{BorrowedStrDeserializer, MapAccessDeserializer};
use serde::de::{self, DeserializeSeed, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, forward_to_deserialize_any};
use serde_json::value::RawValue;

#[derive(Debug, thiserror::Error)]
#[error("the JSON is invalid, or outside the scanner's subset")]
pub struct ScanError;

impl de::Error for ScanError {
    fn custom<T: fmt::Display>(_: T) -> Self {
        Self
    }
}

type Result<T> = std::result::Result<T, ScanError>;

pub(super) struct Scanner<'a> {
    text: &'a str,
    offset: usize,
}

impl<'a> Scanner<'a> {
    pub fn new(text: &'a str) -> Self {
        Self { text, offset: 0 }
    }

    /// Returns the text from the next token on.
    pub fn get_remainder(&mut self) -> &'a str {
        _ = self.peek_token();
        &self.text[self.offset..]
    }

    pub fn get_offset(&self) -> usize {
        self.offset
    }

    pub fn skip_bytes(&mut self, byte_count: usize) {
        self.offset += byte_count;
    }

    pub fn expect_end(&mut self) -> Result<()> {
        if self.get_remainder().is_empty() { Ok(()) } else { Err(ScanError) }
    }

    #[inline]
    pub fn expect_token(&mut self, token: u8) -> Result<()> {
        if self.skip_token(token) { Ok(()) } else { Err(ScanError) }
    }

    /// Consumes the separator before an element of a list or an object, or else `end_token`.
    #[inline]
    pub fn has_next_element(&mut self, is_first: &mut bool, end_token: u8) -> Result<bool> {
        if self.skip_token(end_token) {
            return Ok(false);
        }
        if !std::mem::take(is_first) {
            self.expect_token(b',')?;
        }
        Ok(true)
    }

    /// `T` does not see the fields that `other_fields` names. Their values must be strings without
    /// escapes, and go to the same indices of `other_values`, which must be `None`.
    pub fn read_object<T: Deserialize<'a>>(
        &mut self,
        other_fields: &[&str],
        other_values: &mut [Option<&'a str>],
    ) -> Result<T> {
        self.expect_token(b'{')?;
        let fields = Fields { scanner: self, is_first: true, other_fields, other_values };
        T::deserialize(MapAccessDeserializer::new(fields))
    }

    /// Returns the text of any valid JSON value.
    pub fn read_raw_value(&mut self) -> Result<&'a str> {
        let mut input = serde_json::Deserializer::from_str(self.get_remainder());
        let text = <&RawValue>::deserialize(&mut input).map_err(|_| ScanError)?.get();
        self.offset += text.len();
        Ok(text)
    }

    #[inline]
    pub fn read_string(&mut self) -> Result<Cow<'a, str>> {
        self.read_plain_string().map(Cow::Borrowed).or_else(|_| self.read_escaped_string())
    }

    #[cold]
    fn read_escaped_string(&mut self) -> Result<Cow<'a, str>> {
        serde_json::from_str(self.read_raw_value()?).map(Cow::Owned).map_err(|_| ScanError)
    }

    /// Consumes only white space if it fails.
    #[inline]
    fn read_plain_string(&mut self) -> Result<&'a str> {
        if self.peek_token()? != b'"' {
            return Err(ScanError);
        }
        let start = self.offset + 1;
        let end = start + count_plain_bytes(&self.text.as_bytes()[start..]);
        if self.text.as_bytes().get(end) != Some(&b'"') {
            return Err(ScanError);
        }
        self.offset = end + 1;
        Ok(&self.text[start..end])
    }

    /// A fraction, an exponent or a digit after a leading zero fails as the next token.
    #[inline]
    fn read_digits(&mut self) -> Result<u64> {
        let (start, mut value) = (self.offset, 0_u64);
        while let Some(&byte @ b'0'..=b'9') = self.text.as_bytes().get(self.offset) {
            let digit = u64::from(byte - b'0');
            value = value.checked_mul(10).and_then(|it| it.checked_add(digit)).ok_or(ScanError)?;
            self.offset += 1;
            if value == 0 {
                break;
            }
        }
        if self.offset > start { Ok(value) } else { Err(ScanError) }
    }

    fn expect_literal(&mut self, literal: &str) -> Result<()> {
        self.get_remainder().strip_prefix(literal).ok_or(ScanError)?;
        self.offset += literal.len();
        Ok(())
    }

    #[inline]
    fn skip_token(&mut self, token: u8) -> bool {
        let is_match = self.peek_token().is_ok_and(|byte| byte == token);
        self.offset += usize::from(is_match);
        is_match
    }

    #[inline]
    fn peek_token(&mut self) -> Result<u8> {
        loop {
            match *self.text.as_bytes().get(self.offset).ok_or(ScanError)? {
                b' ' | b'\n' | b'\t' | b'\r' => self.offset += 1,
                byte => return Ok(byte),
            }
        }
    }
}

/// Returns the length of the longest prefix of `bytes` that a JSON string holds without an escape.
#[inline]
pub(crate) fn count_plain_bytes(bytes: &[u8]) -> usize {
    const ONES: u64 = u64::from_le_bytes([1; 8]);
    // The lowest high bit of the result is in the first byte of `word` that is less than `limit`.
    let mark_less = |word: u64, limit: u8| word.wrapping_sub(ONES * u64::from(limit)) & !word;
    let mark_equal = |word: u64, byte: u8| mark_less(word ^ (ONES * u64::from(byte)), 1);
    let (words, tail) = bytes.as_chunks::<8>();
    for (index, word) in words.iter().enumerate() {
        let word = u64::from_le_bytes(*word);
        let marks = mark_less(word, b' ') | mark_equal(word, b'"') | mark_equal(word, b'\\');
        if let high_bits @ 1.. = marks & (ONES << 7) {
            return index * 8 + high_bits.trailing_zeros() as usize / 8;
        }
    }
    words.len() * 8 + tail.iter().take_while(|byte| !matches!(byte, ..b' ' | b'"' | b'\\')).count()
}

impl<'a> Deserializer<'a> for &mut Scanner<'a> {
    type Error = ScanError;

    /// Accepts only scalars.
    #[inline]
    fn deserialize_any<V: Visitor<'a>>(self, visitor: V) -> Result<V::Value> {
        match self.peek_token()? {
            b'"' => match self.read_string()? {
                Cow::Borrowed(text) => visitor.visit_borrowed_str(text),
                Cow::Owned(text) => visitor.visit_string(text),
            },
            b't' => self.expect_literal("true").and_then(|()| visitor.visit_bool(true)),
            b'f' => self.expect_literal("false").and_then(|()| visitor.visit_bool(false)),
            b'-' => {
                self.offset += 1;
                // `serde_json` takes `-0` for a float.
                let Ok(value @ 1..) = i64::try_from(self.read_digits()?) else {
                    return Err(ScanError);
                };
                visitor.visit_i64(-value)
            }
            _ => visitor.visit_u64(self.read_digits()?),
        }
    }

    #[inline]
    fn deserialize_option<V: Visitor<'a>>(self, visitor: V) -> Result<V::Value> {
        match self.peek_token()? {
            b'n' => self.expect_literal("null").and_then(|()| visitor.visit_none()),
            _ => visitor.visit_some(self),
        }
    }

    fn deserialize_seq<V: Visitor<'a>>(self, visitor: V) -> Result<V::Value> {
        self.expect_token(b'[')?;
        visitor.visit_seq(Elements { scanner: self, is_first: true })
    }

    fn deserialize_struct<V: Visitor<'a>>(
        self,
        _: &str,
        _: &[&str],
        visitor: V,
    ) -> Result<V::Value> {
        self.expect_token(b'{')?;
        let (other_fields, other_values) = Default::default();
        visitor.visit_map(Fields { scanner: self, is_first: true, other_fields, other_values })
    }

    fn deserialize_ignored_any<V: Visitor<'a>>(self, _: V) -> Result<V::Value> {
        Err(ScanError)
    }

    forward_to_deserialize_any! {
        <V: Visitor<'a>>
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf unit
        unit_struct newtype_struct tuple tuple_struct map enum identifier
    }
}

struct Elements<'a, 'b> {
    scanner: &'b mut Scanner<'a>,
    is_first: bool,
}

impl<'a> SeqAccess<'a> for Elements<'a, '_> {
    type Error = ScanError;

    #[inline]
    fn next_element_seed<S: DeserializeSeed<'a>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        let has_element = self.scanner.has_next_element(&mut self.is_first, b']')?;
        has_element.then(|| seed.deserialize(&mut *self.scanner)).transpose()
    }
}

struct Fields<'a, 'b> {
    scanner: &'b mut Scanner<'a>,
    is_first: bool,
    other_fields: &'b [&'b str],
    other_values: &'b mut [Option<&'a str>],
}

impl<'a> Fields<'a, '_> {
    /// Returns the next name that is not in `other_fields`.
    fn read_name(&mut self) -> Result<Option<&'a str>> {
        while self.scanner.has_next_element(&mut self.is_first, b'}')? {
            let name = self.scanner.read_plain_string()?;
            self.scanner.expect_token(b':')?;
            let Some(index) = self.other_fields.iter().position(|&field| field == name) else {
                return Ok(Some(name));
            };
            if self.other_values[index].replace(self.scanner.read_plain_string()?).is_some() {
                return Err(ScanError);
            }
        }
        Ok(None)
    }
}

impl<'a> MapAccess<'a> for Fields<'a, '_> {
    type Error = ScanError;

    #[inline]
    fn next_key_seed<S: DeserializeSeed<'a>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        let name = self.read_name()?;
        name.map(|name| seed.deserialize(BorrowedStrDeserializer::new(name))).transpose()
    }

    #[inline]
    fn next_value_seed<S: DeserializeSeed<'a>>(&mut self, seed: S) -> Result<S::Value> {
        seed.deserialize(&mut *self.scanner)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::Decimal;

    #[derive(Debug, Deserialize, PartialEq)]
    #[serde(deny_unknown_fields)]
    struct Sample {
        number: Option<Decimal<i64>>,
        text: Option<String>,
        flag: Option<bool>,
        #[serde(default)]
        list: Vec<Sample>,
    }

    const SAMPLE: &str = r#"{"number":-10,"text":"aé\n\u00e9 and text","list":[{"flag":true,
        "number":0},{"flag":false,"text":null,"number":"7"},{"list":[],"number":9007199254740991}]}"#;

    fn scan_sample(json: &str) -> Result<Sample> {
        let mut scanner = Scanner::new(json);
        let sample = scanner.read_object(&[], &mut [])?;
        scanner.expect_end().map(|()| sample)
    }

    #[test]
    fn agrees_with_serde_json_after_any_change_of_one_character() {
        let characters = ('\0'..='\x7f').chain(['é', '\u{a0}']).map(String::from);
        let (changes, mut valid_count) = (Vec::from_iter(characters.chain([String::new()])), 0);
        for (index, character) in SAMPLE.char_indices() {
            for end in [index, index + character.len_utf8()] {
                for change in &changes {
                    let json = [&SAMPLE[..index], change, &SAMPLE[end..]].concat();
                    let actual = scan_sample(&json).ok();
                    assert_eq!(actual, serde_json::from_str(&json).ok(), "{json}");
                    valid_count += usize::from(actual.is_some());
                }
            }
            assert!(scan_sample(&SAMPLE[..index]).is_err());
        }
        assert!(valid_count > 1000, "only {valid_count} changes are valid");
    }

    #[test]
    fn integer_overflow_is_an_error() {
        for number in ["18446744073709551617", "-18446744073709551615"] {
            assert!(scan_sample(&format!(r#"{{"number":{number}}}"#)).is_err());
        }
    }

    proptest! {
        #[test]
        fn plain_prefix_ends_at_the_first_byte_with_an_escape(bytes: Vec<u8>) {
            let index = bytes.iter().position(|&byte| byte < 0x20 || b"\"\\".contains(&byte));
            prop_assert_eq!(count_plain_bytes(&bytes), index.unwrap_or(bytes.len()));
        }
    }
}
