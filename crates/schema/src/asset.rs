//! Assets by ID or code, and amounts in major units for people.

use mergeledger_client::Asset;

use crate::quote_text;

/// Finds a registered asset by its ID or, failing that, by its code in any case.
pub fn find_asset<'a>(assets: &'a [Asset], text: &str) -> Result<&'a Asset, String> {
    let id = text.parse::<u32>().ok();
    (assets.iter().find(|asset| Some(asset.id.0) == id))
        .or_else(|| assets.iter().find(|asset| asset.code == text))
        .or_else(|| assets.iter().find(|asset| asset.code.eq_ignore_ascii_case(text)))
        .ok_or_else(|| {
            let text = quote_text(text);
            format!("{text} is not the ID or code of an asset; see `mergeledger asset list`")
        })
}

/// Formats 1250 minor units at scale 2 as `12.50 XTS`.
pub fn format_major_units(amount: i128, code: &str, scale: u8) -> String {
    let scale = usize::from(scale);
    let mut digits = format!("{:0width$}", amount.unsigned_abs(), width = scale + 1);
    if scale > 0 {
        digits.insert(digits.len() - scale, '.');
    }
    format!("{}{digits} {}", if amount < 0 { "-" } else { "" }, code.escape_debug())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn major_units_keep_every_digit() {
        assert_eq!(format_major_units(1250, "XTS", 2), "12.50 XTS");
        assert_eq!(format_major_units(-5, "XTS", 2), "-0.05 XTS");
        assert_eq!(format_major_units(7, "JPY", 0), "7 JPY");
    }
}
