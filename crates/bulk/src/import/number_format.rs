//! What a spreadsheet saves for a cell that it has parsed as a number.

/// The significant digits that a spreadsheet keeps.
const PRECISION: usize = 15;

/// Returns the value of `text` in plain notation, truncated and rounded to [`PRECISION`] digits, or
/// nothing if `text` is not a number. Omits scientific notation, which is invalid as an `id`.
pub(super) fn list_reformatted_numbers(text: &str) -> Vec<String> {
    if !text.bytes().all(|byte| byte.is_ascii_digit() || b"+-.,eE".contains(&byte)) {
        return Vec::new();
    }
    let separator = if text.contains(',') { "," } else { "." };
    let text = text.replace(',', ".");
    let numbers = [false, true].into_iter().filter_map(|can_round_up| {
        let value: f64 = replace_excess_digits(&text, can_round_up).parse().ok()?;
        let value: f64 = format!("{value:.*e}", PRECISION - 1).parse().ok()?;
        value.is_finite().then(|| value.to_string().replace('.', separator))
    });
    let mut numbers = Vec::from_iter(numbers);
    numbers.dedup();
    numbers
}

/// Sets the digits after [`PRECISION`] to 0, or the first of them to 9 if it rounds up, so that the
/// error of an `f64` cannot change the direction.
fn replace_excess_digits(text: &str, can_round_up: bool) -> String {
    let (mantissa, exponent) = text.split_at(text.find(['e', 'E']).unwrap_or(text.len()));
    let mut digit_count = 0;
    let characters = mantissa.chars().map(|character| {
        if !character.is_ascii_digit() || (digit_count, character) == (0, '0') {
            return character;
        }
        digit_count += 1;
        match digit_count {
            ..=PRECISION => character,
            _ if can_round_up && digit_count == PRECISION + 1 && character >= '5' => '9',
            _ => '0',
        }
    });
    characters.chain(exponent.chars()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn number_is_printed_as_its_truncated_and_rounded_value() {
        for (text, expected) in [
            ("+4915112345", &["4915112345"][..]),
            ("-0032", &["-32"]),
            ("2027.10", &["2027.1"]),
            ("2027,10", &["2027,1"]),
            ("12E3", &["12000"]),
            ("001234567890123454999", &["1234567890123450000"]),
            ("1234567890123459999", &["1234567890123450000", "1234567890123460000"]),
            ("9999999999999995", &["9999999999999990", "10000000000000000"]),
            ("1e999", &[]),
            ("1-2", &[]),
            ("inf", &[]),
        ] {
            assert_eq!(list_reformatted_numbers(text), expected, "{text}");
        }
    }
}
