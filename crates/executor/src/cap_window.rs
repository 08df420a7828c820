//! What the blocks of one window have used of the per-block caps.
//!
//! With early cuts, all blocks of a window share one allowance per cap. A side's gross amount counts
//! only in the blocks in which that side has a cap. An update of the cap keeps the usage.

use std::collections::BTreeMap;
use std::sync::Arc;

use mergeledger_protocol::{DecodeError, decode_prefix};
use mergeledger_types::Limits;
use serde::{Deserialize, Serialize};

use crate::hash::chain_word;
use crate::table::AccountIndex;

/// A part of a shard's committed state, if its newest block has a window.
#[derive(Clone, Default, Serialize)]
pub struct CapWindow {
    number: u64,
    /// By side. The staged block shares it.
    used_amounts: Arc<BTreeMap<AccountIndex, [u64; 2]>>,
    /// The sum of [`hash_usage`] over `used_amounts`.
    #[serde(skip)]
    checksum: u64,
}

/// One block's part of a [`CapWindow`], as in its effects.
#[derive(Serialize, Deserialize)]
pub struct CapWindowChange {
    pub number: u64,
    /// By side. Sorted by account index.
    pub added_amounts: Vec<(AccountIndex, [u64; 2])>,
}

impl CapWindow {
    pub fn decode(input: &mut &[u8]) -> Result<Self, DecodeError> {
        // The whole usage is encoded like one block's.
        Ok(Self::apply_change(None, &decode_prefix(input)?))
    }

    /// Returns the usage at the start of a block in window `number`. `previous` is that after its predecessor.
    pub fn start_block(previous: Option<Self>, number: u64) -> Self {
        #[cfg(feature = "planted-bugs")]
        let previous = previous.and_then(|window| {
            let number = crate::planted_bugs::inject_cap_window(window.number, number)?;
            Some(Self { number, ..window })
        });
        previous.filter(|it| it.number == number).unwrap_or(Self { number, ..Self::default() })
    }

    /// Returns the usage after the block of `change`.
    pub fn apply_change(previous: Option<Self>, change: &CapWindowChange) -> Self {
        let mut window = Self::start_block(previous, change.number);
        let used_amounts = Arc::make_mut(&mut window.used_amounts);
        for &(index, added) in &change.added_amounts {
            let used = used_amounts.entry(index).or_default();
            let old_term = hash_usage(index, *used);
            *used = [0, 1].map(|side| used[side].saturating_add(added[side]));
            window.checksum =
                window.checksum.wrapping_sub(old_term).wrapping_add(hash_usage(index, *used));
        }
        window
    }

    /// Replaces each per-block cap in `limits` with what the window's earlier blocks have left of it.
    #[inline(always)]
    pub fn subtract_usage(&self, index: AccountIndex, limits: &mut Limits) {
        let Limits { debit_cap_per_block, credit_cap_per_block, .. } = limits;
        if debit_cap_per_block.is_some() || credit_cap_per_block.is_some() {
            let [debits, credits] = self.get_used_amounts(index);
            *debit_cap_per_block = debit_cap_per_block.map(|cap| cap.saturating_sub(debits));
            *credit_cap_per_block = credit_cap_per_block.map(|cap| cap.saturating_sub(credits));
        }
    }

    #[inline(never)]
    fn get_used_amounts(&self, index: AccountIndex) -> [u64; 2] {
        self.used_amounts.get(&index).copied().unwrap_or_default()
    }

    pub fn compute_checksum(&self) -> u64 {
        // Without usage, the number has no effect, and an idle block leaves the digest of the state unchanged.
        if self.used_amounts.is_empty() { 0 } else { chain_word(self.checksum, self.number) }
    }
}

/// Returns 0 for an account without usage.
fn hash_usage(index: AccountIndex, amounts: [u64; 2]) -> u64 {
    let hash_amounts = |amounts: [u64; 2]| amounts.into_iter().fold(index.into(), chain_word);
    hash_amounts(amounts).wrapping_sub(hash_amounts([0; 2]))
}

/// Returns the part of a block's `gross` amounts that counts for a window, unless that is 0.
///
/// # Panics
/// If the amount of a side with a cap exceeds `u64::MAX`.
#[inline(always)]
pub fn select_capped_amounts(limits: &Limits, gross: [u128; 2]) -> Option<[u64; 2]> {
    let caps = [limits.debit_cap_per_block, limits.credit_cap_per_block];
    let convert_amount = |side: usize| gross[side].try_into().expect("the amount fits its cap");
    Some([0, 1].map(|side| caps[side].map_or(0, |_| convert_amount(side))))
        .filter(|amounts| *amounts != [0; 2])
}
