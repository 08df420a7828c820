//! The OpenAPI schemas of integers in requests, each with its exact range.

use std::borrow::Cow;

use mergeledger_types::{MAX_AMOUNT, MAX_HOLD_SECONDS, MAX_UTC_OFFSET_SECONDS};
use utoipa::openapi::RefOr;
use utoipa::openapi::schema::{ObjectBuilder, OneOfBuilder, Schema, Type};

use crate::integer::MAX_JSON_INTEGER;

macro_rules! define_schemas {
    ($($name:ident: $integer:ty, $minimum:expr, $maximum:expr;)*) => {$(
        pub struct $name;

        impl utoipa::PartialSchema for $name {
            fn schema() -> RefOr<Schema> {
                describe_integer(<$integer>::MIN != 0, $minimum, $maximum)
            }
        }

        impl utoipa::ToSchema for $name {
            fn name() -> Cow<'static, str> {
                stringify!($name).into()
            }
        }
    )*};
}

define_schemas! {
    U16Input: u16, 0, u16::MAX.into();
    U32Input: u32, 0, u32::MAX.into();
    U64Input: u64, 0, u64::MAX.into();
    U128Input: u128, 0, u128::MAX;
    I64Input: i64, i64::MIN, MAX_AMOUNT.into();
    AmountInput: u64, 1, MAX_AMOUNT.into();
    UtcOffsetInput: i32, (-MAX_UTC_OFFSET_SECONDS).into(), MAX_UTC_OFFSET_SECONDS as u128;
    SweepAmountInput: u64, 0, MAX_AMOUNT.into();
    HoldSecondsInput: u32, 1, MAX_HOLD_SECONDS.into();
    InitialFloorInput: i64, i64::MIN, 0;
    InitialCeilingInput: i64, 0, MAX_AMOUNT.into();
}

/// Returns an unanchored regular expression for a decimal string. `minimum` is at most 1.
pub fn create_range_pattern(is_signed: bool, minimum: i64, maximum: u128) -> String {
    let alternatives = [
        (minimum < 0).then(|| format!("-0*({})", create_pattern(minimum.unsigned_abs().into()))),
        (minimum <= 0).then(|| if is_signed { "[+-]?0+" } else { "[+]?0+" }.to_owned()),
        (maximum > 0).then(|| format!("[+]?0*({})", create_pattern(maximum))),
    ];
    format!("({})", alternatives.into_iter().flatten().collect::<Vec<_>>().join("|"))
}

fn describe_integer(is_signed: bool, minimum: i64, maximum: u128) -> RefOr<Schema> {
    let pattern = format!("^{}$", create_range_pattern(is_signed, minimum, maximum));
    let text = ObjectBuilder::new().schema_type(Type::String).pattern(Some(pattern));
    let number = ObjectBuilder::new()
        .schema_type(Type::Integer)
        .minimum(Some(minimum.max(-MAX_JSON_INTEGER)))
        .maximum(Some(maximum.min(MAX_JSON_INTEGER as u128) as i64));
    let description =
        format!("From {minimum} to {maximum}, as a decimal string or a JSON integer below 2^53.");
    OneOfBuilder::new().item(text).item(number).description(Some(description)).into()
}

/// Returns a regular expression for the numbers from 1 to `maximum`, which is at least 10.
fn create_pattern(maximum: u128) -> String {
    let digits = maximum.to_string();
    let mut alternatives = vec![format!("[1-9][0-9]{{0,{}}}", digits.len() - 2)];
    for (index, digit) in digits.bytes().map(|byte| byte - b'0').enumerate() {
        let (min_digit, suffix_length) = (u8::from(index == 0), digits.len() - index - 1);
        if digit > min_digit {
            let (prefix, max_digit) = (&digits[..index], digit - 1);
            alternatives.push(format!("{prefix}[{min_digit}-{max_digit}][0-9]{{{suffix_length}}}"));
        }
    }
    alternatives.push(digits);
    alternatives.join("|")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pattern_covers_each_smaller_prefix() {
        assert_eq!(create_pattern(305), "[1-9][0-9]{0,1}|[1-2][0-9]{2}|30[0-4][0-9]{0}|305");
    }
}
