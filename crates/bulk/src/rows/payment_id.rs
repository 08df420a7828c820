//! Payment IDs as files spell them.
//!
//! Two spellings that look equal must not be two IDs. Normalizing them would change the stored ID
//! of a spelling that has already committed, and so pay it again. Every spelling therefore keeps
//! its stored ID, and all but the plain one are invalid.

use std::sync::LazyLock;

use mergeledger_schema::{OperationId, quote_text};
use mergeledger_types::PaymentId;
use regex::{Regex, RegexSet};
use unicode_normalization::is_nfc;

/// Each pattern with its message. The first match is reported.
const DEFECT_PATTERNS: [(&str, &str); 10] = [
    (
        r"^[+-]?[0-9]+([.,][0-9]*)?[Ee]\+[0-9]+$|^[0-9][.,][0-9]+[Ee]-?[0-9]+$",
        "is a number that a spreadsheet has rounded, and another cell format does not restore its \
         digits; take the IDs from the original file",
    ),
    (
        r"^[0-9]+[.,]00?$|^[0-9]{1,3}(,[0-9]{3})+(\.00?)?$",
        "is a number that a spreadsheet has reformatted; format the column as text",
    ),
    (
        r"(?i)^(#?N/A|NaN|None|NULL|\\N|#.*[!?]|##+)$",
        "is what a spreadsheet or a database prints for a missing value",
    ),
    (r"\x{FFFD}", "has a character that was lost in a conversion between encodings"),
    (r"[ÂÃ][\x{80}-\x{BF}]|â€|ï»¿", "is UTF-8 that a program has decoded as Windows-1252"),
    (r"\p{Control}", "has a line break or another control character; is a quote unclosed?"),
    (
        r#"^=?["'‘’‚“”„]"#,
        "starts with a quote, which would be part of the ID; in CSV, write no space before a \
         quoted field",
    ),
    (
        r"[\p{Default_Ignorable_Code_Point}\p{Format}\x{2800}\s--\x20]",
        "has an invisible character, or whitespace other than U+0020",
    ),
    (r"^ | $|  ", "has a leading, trailing or repeated space"),
    (
        // Typographic punctuation, ligatures, and the fullwidth and mathematical alphanumerics.
        r"[\x{2010}-\x{201F}\x{2024}-\x{2026}\x{2044}\x{2212}\x{2215}\x{FB00}-\x{FB06}\x{FE63}\x{FF0D}-\x{FF19}\x{FF21}-\x{FF3A}\x{FF41}-\x{FF5A}\x{1D400}-\x{1D7FF}]",
        "has a typographic form of an ASCII character, such as an en dash or a fullwidth digit",
    ),
];

pub(crate) fn parse_payment_id(text: &str) -> Result<PaymentId, String> {
    let id = OperationId::derive_payment_id(text)?;
    let Some(defect) = find_defect(text) else { return Ok(id) };
    Err(format!(
        "{} {defect}. Before you change it, check that it is unpaid: `mergeledger payment get {id}`. \
         That finds only this exact text, so if a program has altered the ID, restore the original",
        quote_text(text)
    ))
}

fn find_defect(text: &str) -> Option<&'static str> {
    static PATTERNS: LazyLock<RegexSet> = LazyLock::new(|| {
        RegexSet::new(DEFECT_PATTERNS.map(|(pattern, _)| pattern)).expect("the patterns are valid")
    });
    if PATTERNS.is_match(text) {
        PATTERNS.matches(text).iter().next().map(|index| DEFECT_PATTERNS[index].1)
    } else if text.is_ascii() {
        None
    } else if !is_nfc(text) {
        Some("has decomposed accents; convert the file to Unicode normalization form C")
    } else if has_homoglyph(text) {
        Some("has a Cyrillic or Greek letter that looks like a Latin one")
    } else {
        None
    }
}

/// Matches text whose Cyrillic and Greek letters are all confusable with ASCII, as defined by
/// Unicode Technical Standard 39, so that nothing shows their script.
fn has_homoglyph(text: &str) -> bool {
    static LETTERS: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"[\p{Cyrillic}\p{Greek}]+").expect("the pattern is valid"));
    let is_confusable = |word| unicode_security::skeleton(word).all(|letter| letter.is_ascii());
    LETTERS.is_match(text) && LETTERS.find_iter(text).all(|word| is_confusable(word.as_str()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn altered_ids_are_rejected_with_their_cause_and_stored_id() {
        for (texts, expected) in [
            (&["1E+15", "1.23457E+17", "1,2E+17", "1.2E17"][..], "rounded"),
            (&["1001.0", "1001,00", "1,001"], "reformatted"),
            (&["#N/A", "#REF!", "#NAME?", "null", "####"], "missing value"),
            (&["zo\u{fffd}"], "encodings"),
            (&["zoÃ«"], "Windows-1252"),
            (&["a\0", "a\n"], "control character"),
            (&["\"inv 1\"", "'007", "“inv 1”", "=\"007\""], "quote"),
            (&["\u{feff}a", "a\u{200b}", "a\u{ad}b", "a\u{a0}1", "a\u{fe0f}"], "invisible"),
            (&[" a", "a ", "a  1"], "space"),
            (&["inv\u{2013}1", "o’neil", "\u{fb01}x", "inv\u{ff11}"], "typographic"),
            (&["zoe\u{308}"], "decomposed"),
            (&["p\u{430}y-1", "\u{391}-100", "ü-p\u{430}y"], "Cyrillic or Greek"),
        ] {
            for text in texts {
                let message = parse_payment_id(text).unwrap_err();
                let id = OperationId::derive_payment_id(text).unwrap().to_string();
                assert!(message.contains(expected) && message.contains(&id), "{message}");
            }
        }
    }

    #[test]
    fn plain_ids_keep_their_stored_id() {
        let texts = "1e15|#1042|CODE+1|+4912345|007|2027.01|inv 1|o'neil|12\" pipe|zoë|næring|\
                     ılık|Nº 5|счёт-1|πληρωμή-1|給与（5月）|ชำระ-1|دفعة-١٥";
        for text in texts.split('|') {
            assert_eq!(parse_payment_id(text), OperationId::derive_payment_id(text));
        }
    }
}
