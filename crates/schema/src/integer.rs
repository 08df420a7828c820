//! Integers as text. Money is never parsed through floating point, and a spelling with more than
//! one reading, such as `1.000`, is an error that names the cause.

use std::{fmt, marker::PhantomData, str::FromStr};

use mergeledger_types::MAX_AMOUNT;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::quote_text;

/// Above this magnitude, a JSON encoder that uses doubles may have rounded the number.
pub(crate) const MAX_JSON_INTEGER: i64 = (1 << 53) - 1;

pub trait Integer: Copy + FromStr + TryFrom<i128> {
    /// The range that error messages name.
    const MIN: i128;
    const MAX: u128;
}

macro_rules! implement_integer {
    ($($integer:ty),*) => {$(
        impl Integer for $integer {
            const MIN: i128 = Self::MIN as i128;
            const MAX: u128 = Self::MAX as u128;
        }
    )*};
}

implement_integer!(u16, u32, u64, u128, i32, i64);

/// A `u64` whose parse errors name the range of amounts, which `Body::validate` enforces.
#[derive(Clone, Copy)]
pub(crate) struct Amount(pub u64);

impl Integer for Amount {
    const MIN: i128 = 1;
    const MAX: u128 = MAX_AMOUNT as u128;
}

impl FromStr for Amount {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self)
    }
}

impl TryFrom<i128> for Amount {
    type Error = std::num::TryFromIntError;

    fn try_from(value: i128) -> Result<Self, Self::Error> {
        value.try_into().map(Self)
    }
}

pub fn parse_amount(text: &str) -> Result<u64, String> {
    parse_integer(text).map(|Amount(amount)| amount)
}

/// Parses a reference to search for.
pub fn parse_reference(text: &str) -> Result<u128, String> {
    match parse_integer(text)? {
        0 => Err("0 means that a payment has no reference, and is not indexed".to_owned()),
        reference => Ok(reference),
    }
}

/// Parses decimal digits with an optional sign. The error names the value and the cause.
pub fn parse_integer<T: Integer>(text: &str) -> Result<T, String> {
    text.parse().map_err(|_| format!("{} {}", quote_text(text), diagnose_integer::<T>(text)))
}

fn diagnose_integer<T: Integer>(text: &str) -> String {
    let magnitude = text.strip_prefix(['+', '-']).unwrap_or(text);
    let is_numeric_with = |symbols: &str| {
        magnitude.starts_with(|first: char| first.is_ascii_digit())
            && magnitude.chars().all(|next| next.is_ascii_digit() || symbols.contains(next))
    };
    if is_numeric_with("") {
        describe_range::<T>()
    } else if is_numeric_with(".,'_ \u{a0}\u{202f}\u{2019}") {
        "has a decimal or thousands separator; write digits only, and amounts in minor units \
         (1250 for 12.50)"
            .to_owned()
    } else if is_numeric_with(".,eE+-") && magnitude.contains(['e', 'E']) {
        "is in scientific notation, which may have lost digits; write all digits (in a \
         spreadsheet, format the column as text)"
            .to_owned()
    } else {
        "is not an integer; write digits only, with a leading - if negative".to_owned()
    }
}

fn describe_range<T: Integer>() -> String {
    format!("is outside the range {} to {}", T::MIN, T::MAX)
}

/// Serializes as a decimal string. Deserializes from one, or from a JSON integer below 2^53.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Decimal<T>(pub T);

impl<T: fmt::Display> fmt::Display for Decimal<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl<T: itoa::Integer> Serialize for Decimal<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(itoa::Buffer::new().format(self.0))
    }
}

impl<'de, T: Integer> Deserialize<'de> for Decimal<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(DecimalVisitor(PhantomData)).map(Self)
    }
}

struct DecimalVisitor<T>(PhantomData<T>);

impl<T: Integer> de::Visitor<'_> for DecimalVisitor<T> {
    type Value = T;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a decimal string, or an integer below 2^53")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<T, E> {
        parse_integer(text).map_err(E::custom)
    }

    fn visit_u64<E: de::Error>(self, value: u64) -> Result<T, E> {
        self.visit_i128(value.into())
    }

    fn visit_i64<E: de::Error>(self, value: i64) -> Result<T, E> {
        self.visit_i128(value.into())
    }

    fn visit_i128<E: de::Error>(self, value: i128) -> Result<T, E> {
        let integer = T::try_from(value)
            .map_err(|_| E::custom(format!("{value} {}", describe_range::<T>())))?;
        if value.unsigned_abs() > MAX_JSON_INTEGER as u128 {
            return Err(E::custom(format!("{value} is not below 2^53; send a decimal string")));
        }
        Ok(integer)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn errors_name_the_cause() {
        for (text, expected) in [
            ("1.000", "separator"),
            ("1,5", "separator"),
            ("1\u{a0}000", "separator"),
            ("1E+15", "scientific notation"),
            ("1.2e3", "scientific notation"),
            ("-1", "outside the range 0 to"),
            ("18446744073709551616", "outside the range"),
            ("$5", "not an integer"),
            ("", "not an integer"),
        ] {
            let message = parse_integer::<u64>(text).unwrap_err();
            assert!(message.contains(expected), "{text:?} gave {message}");
        }
    }

    #[test]
    fn json_numbers_must_be_exact_as_doubles() {
        let parse_json = serde_json::from_str::<Decimal<i64>>;
        assert_eq!(parse_json("-9007199254740991").unwrap(), Decimal(-MAX_JSON_INTEGER));
        for text in ["9007199254740992", "-9007199254740992", "1.0", "1e3", "true", "null"] {
            assert!(parse_json(text).is_err(), "{text} was accepted");
        }
    }

    proptest! {
        #[test]
        fn decimal_round_trips(value: u128) {
            let json = serde_json::to_string(&Decimal(value)).unwrap();
            prop_assert_eq!(serde_json::from_str::<Decimal<u128>>(&json).unwrap().0, value);
        }

        #[test]
        fn errors_have_no_control_characters(text in "(?s).{0,100}") {
            let message = parse_integer::<i64>(&text).err().unwrap_or_default();
            prop_assert!(!message.contains(char::is_control));
        }
    }
}
