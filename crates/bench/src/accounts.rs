//! The benchmark's account numbers: a bijection from dense indices onto sparse 12-digit numbers,
//! so that no generator needs a table of accounts.

use mergeledger_types::{AccountId, AssetId};

/// The benchmark has its own asset, so it never mints a real one and ignores other traffic.
pub const ASSET: AssetId = AssetId(9999);
pub const ASSET_CODE: &str = "BENCH";

pub const MIN_WALLET_COUNT: u64 = 10;
pub const MAX_WALLET_COUNT: u64 = 1 << 32;
/// Hot accounts have the indices above the wallets, up to this bound.
pub const INDEX_COUNT: u64 = 1 << 39;

/// One wallet in this many is never funded or credited. Wallets pay about 80% of the payments of
/// `peak`, so 1% are refused for funds, however many runs came before.
pub const EMPTY_WALLET_PERIOD: u64 = 80;
/// Far above the random walk of a wallet's balance, whose expected flows cancel.
pub const WALLET_OPENING_BALANCE: u64 = 1_000_000_000;

const FIRST_ACCOUNT_NUMBER: u64 = 100_000_000_000;
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
const INVERSE_MULTIPLIER: u64 = 0xf1de_83e1_9937_733d;
const _: () = assert!(MULTIPLIER.wrapping_mul(INVERSE_MULTIPLIER) == 1);

#[inline]
pub fn get_account_id(index: u64) -> AccountId {
    AccountId(FIRST_ACCOUNT_NUMBER + permute_index(index, MULTIPLIER))
}

/// The inverse of [`get_account_id`].
#[inline]
pub fn get_account_index(account: AccountId) -> u64 {
    permute_index(account.0.wrapping_sub(FIRST_ACCOUNT_NUMBER), INVERSE_MULTIPLIER)
}

/// A shift by more than half of the 39 bits makes the XOR its own inverse.
#[inline]
fn permute_index(index: u64, multiplier: u64) -> u64 {
    let product = index.wrapping_mul(multiplier) % INDEX_COUNT;
    (product ^ (product >> 20)).wrapping_mul(multiplier) % INDEX_COUNT
}

pub fn is_wallet_funded(index: u64) -> bool {
    !index.is_multiple_of(EMPTY_WALLET_PERIOD)
}

pub fn count_funded_wallets(wallet_count: u64) -> u64 {
    wallet_count - wallet_count.div_ceil(EMPTY_WALLET_PERIOD)
}

/// Returns the index of the funded wallet that has `rank` funded wallets before it.
#[inline]
pub fn get_funded_wallet_index(rank: u64) -> u64 {
    rank + rank / (EMPTY_WALLET_PERIOD - 1) + 1
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn maps_each_index_to_its_own_12_digit_number(index in 0..INDEX_COUNT) {
            let account = get_account_id(index);
            assert_eq!((account.to_string().len(), get_account_index(account)), (12, index));
        }

        #[test]
        fn enumerates_exactly_the_funded_wallets(wallet_count in MIN_WALLET_COUNT..1000) {
            let actual = (0..count_funded_wallets(wallet_count)).map(get_funded_wallet_index);
            assert!(actual.eq((0..wallet_count).filter(|&index| is_wallet_funded(index))));
        }
    }
}
