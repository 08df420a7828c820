//! The multiplicative hash behind the crate's tables and checksums.

use mergeledger_types::{Account, PeriodLimits};

use crate::counter_changes::Counters;

/// Seeds a ledger's hash tables, and never affects an output. It must be random and secret, because
/// a caller who knows it can choose IDs that collide.
#[derive(Clone, Copy)]
pub struct HashSeed(pub u64);

/// Mixes two words. Checksums in stored effects depend on this function, so it can never change.
/// One value of each word makes the result 0, so it must not be chained: see [`chain_word`].
#[inline(always)]
pub fn mix_words(first: u64, second: u64) -> u64 {
    multiply_folded(first ^ 0x243F_6A88_85A3_08D3, second ^ 0x9E37_79B9_7F4A_7C15)
}

/// Extends a checksum. It is a bijection in each argument, so no `word` hides the earlier ones.
#[inline(always)]
pub fn chain_word(checksum: u64, word: u64) -> u64 {
    let product = (checksum ^ word).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let product = (product ^ product >> 32).wrapping_mul(0x94D0_49BB_1331_11EB);
    product ^ product >> 32
}

/// Is the checksum of a summary.
#[inline(always)]
pub fn hash_account(account: &Account) -> u64 {
    let period_hash =
        hash_period_limits(&account.limits.periods).wrapping_add(hash_counters(&account.into()));
    let mut hash = 1;
    for &word in &list_account_words(account) {
        hash = chain_word(hash, word);
    }
    hash.wrapping_add((hash | 1).wrapping_mul(period_hash))
}

/// Covers what no payment changes. Every change of one word changes it.
#[inline(always)]
pub fn hash_settings(account: &Account) -> u64 {
    let words = list_account_words(&Account { balance: 0, ..*account });
    chain_word(hash_period_limits(&account.limits.periods), sum_weighted_words(words))
}

#[inline(always)]
fn list_account_words(
    &Account { id, asset, balance, limits, reference, .. }: &Account,
) -> [u64; 9] {
    let flags = [
        limits.debits_frozen,
        limits.credits_frozen,
        limits.debit_cap_per_block.is_some(),
        limits.credit_cap_per_block.is_some(),
    ];
    [
        id.0,
        balance.cast_unsigned(),
        limits.floor.cast_unsigned(),
        limits.ceiling.cast_unsigned(),
        limits.debit_cap_per_block.unwrap_or(0),
        limits.credit_cap_per_block.unwrap_or(0),
        reference as u64,
        (reference >> 64) as u64,
        u64::from(asset.0) << 32 | pack_flags(flags),
    ]
}

/// Gives each flag a byte. The compiler does not inline `array::map` into a loop over accounts.
#[inline(always)]
fn pack_flags([first, second, third, fourth]: [bool; 4]) -> u64 {
    u32::from_le_bytes([first.into(), second.into(), third.into(), fourth.into()]).into()
}

/// Returns 0 for the default limits.
#[inline(always)]
fn hash_period_limits(limits: &PeriodLimits) -> u64 {
    let (caps, counts) = (limits.get_caps(), limits.get_count_limits());
    let flags =
        pack_flags([caps[0].is_some(), caps[1].is_some(), caps[2].is_some(), caps[3].is_some()]);
    let words = [
        u64::from(limits.utc_offset_seconds.cast_unsigned()) << 32 | flags,
        caps[0].unwrap_or(0),
        caps[1].unwrap_or(0),
        caps[2].unwrap_or(0),
        caps[3].unwrap_or(0),
        counts[0].map_or(0, |limit| u64::from(limit) + 1),
        counts[1].map_or(0, |limit| u64::from(limit) + 1),
    ];
    chain_word(0, sum_weighted_words(words))
}

/// Returns 0 for the default counters.
#[inline(always)]
pub fn hash_counters(counters: &Counters) -> u64 {
    sum_weighted_words(counters.to_words())
}

/// The weights are odd, so every change of one word changes the sum.
#[inline(always)]
fn sum_weighted_words<const COUNT: usize>(words: [u64; COUNT]) -> u64 {
    // The weights are constants after unrolling, so the products are independent.
    let (mut sum, mut weight) = (0u64, 1u64);
    for &word in words.iter().rev() {
        weight = weight.wrapping_mul(0xD6E8_FEB8_6659_FD93);
        sum = sum.wrapping_add(word.wrapping_mul(weight));
    }
    sum
}

/// Hashes a key of two words. The second multiplication spreads keys in arithmetic progression.
#[inline(always)]
pub fn hash_key(first: u64, second: u64, HashSeed(seed): HashSeed) -> u64 {
    mix_words(first ^ seed, second ^ seed.rotate_left(32)).wrapping_mul(0xD6E8_FEB8_6659_FD93)
}

#[inline(always)]
fn multiply_folded(first: u64, second: u64) -> u64 {
    let product = u128::from(first) * u128::from(second);
    product as u64 ^ (product >> 64) as u64
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn keys_that_collide_under_one_seed_spread_under_another() {
        const KEY_COUNT: usize = 2_000;
        let known_seed = HashSeed(0x1234_5678_9ABC_DEF0);
        let count_hashes = |seed| {
            let compute_hash =
                |key| hash_key(known_seed.0 ^ 0x243F_6A88_85A3_08D3, key as u64, seed) >> 32;
            BTreeSet::from_iter((0..KEY_COUNT).map(compute_hash)).len()
        };
        assert_eq!(count_hashes(known_seed), 1);
        assert_eq!(count_hashes(HashSeed(0x0FED_CBA9_8765_4321)), KEY_COUNT);
    }
}
