//! Assets by ID or code, and amounts in major units for people.

use mergeledger_client::Asset;

use crate::quote_text;

/// Finds a registered asset by its ID or its code, and fails if `text` names several. The code's case
/// matters only if several codes differ in nothing else.
pub fn find_asset<'a>(assets: &'a [Asset], text: &str) -> Result<&'a Asset, String> {
    let id = text.parse::<u32>().ok();
    let id_match = assets.iter().find(|asset| Some(asset.id.0) == id);
    let code_match = assets.iter().find(|asset| asset.code == text);
    if let (Some(id_match), Some(code_match)) = (id_match, code_match)
        && id_match.id != code_match.id
    {
        return Err(format!(
            "{} is both the ID of asset {} and the code of asset {}; use the code of the former or the ID of the latter",
            quote_text(text),
            quote_text(&id_match.code),
            code_match.id
        ));
    }
    if let Some(asset) = id_match.or(code_match) {
        return Ok(asset);
    }
    let mut matches = assets.iter().filter(|asset| asset.code.eq_ignore_ascii_case(text));
    let cause = match (matches.next(), matches.next()) {
        (Some(asset), None) => return Ok(asset),
        (Some(_), Some(_)) => "matches the codes of several assets, which differ in case",
        (None, _) => "is not the ID or code of an asset",
    };
    Err(format!("{} {cause}; see `mergeledger asset list`", quote_text(text)))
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
    use mergeledger_types::{AssetId, BlockNumber};

    use super::*;

    fn create_asset((id, code): (u32, &str)) -> Asset {
        Asset { id: AssetId(id), code: code.to_owned(), scale: 2, first_block: BlockNumber(1) }
    }

    #[test]
    fn code_that_equals_the_id_of_another_asset_is_ambiguous() {
        let assets = [(1, "XTS"), (2, "1"), (840, "840")].map(create_asset);
        let find_id = |text| find_asset(&assets, text).map(|asset| asset.id.0);
        assert_eq!(["XTS", "2", "840"].map(find_id), [Ok(1), Ok(2), Ok(840)]);
        assert!(find_id("1").unwrap_err().contains("the code of asset 2"));
    }

    #[test]
    fn code_in_another_case_must_match_one_asset() {
        let assets = [(1, "mBTC"), (2, "MBTC"), (3, "XTS")].map(create_asset);
        let find_id = |text| find_asset(&assets, text).map(|asset| asset.id.0);
        assert_eq!(["mBTC", "MBTC", "xts"].map(find_id), [Ok(1), Ok(2), Ok(3)]);
        assert!(find_id("mbtc").unwrap_err().contains("several assets"));
    }

    #[test]
    fn major_units_keep_every_digit() {
        assert_eq!(format_major_units(1250, "XTS", 2), "12.50 XTS");
        assert_eq!(format_major_units(-5, "XTS", 2), "-0.05 XTS");
        assert_eq!(format_major_units(7, "JPY", 0), "7 JPY");
    }
}
