//! What governs an account in a staged block: that block's updates of limits, and its time.

use std::collections::BTreeMap;

use mergeledger_types::{Account, Limits};

use crate::table::AccountIndex;

const FILTER_WORD_COUNT: usize = 32;

pub struct StagedLimits {
    timestamp_micros: u64,
    updates: BTreeMap<AccountIndex, Limits>,
    /// Has a bit for each key of `updates`, so that most accounts need no search.
    filter: [u64; FILTER_WORD_COUNT],
}

#[inline(always)]
fn locate_filter_bit(index: AccountIndex) -> (usize, u64) {
    ((index / u64::BITS) as usize % FILTER_WORD_COUNT, 1 << (index % u64::BITS))
}

impl StagedLimits {
    pub fn new(timestamp_micros: u64) -> Self {
        Self { timestamp_micros, updates: BTreeMap::new(), filter: [0; FILTER_WORD_COUNT] }
    }

    pub fn is_empty(&self) -> bool {
        self.updates.is_empty()
    }

    pub fn set_limits(&mut self, index: AccountIndex, limits: Limits) {
        let (word_index, bit) = locate_filter_bit(index);
        self.filter[word_index] |= bit;
        self.updates.insert(index, limits);
    }

    #[inline(always)]
    pub fn may_have_update(&self, index: AccountIndex) -> bool {
        let (word_index, bit) = locate_filter_bit(index);
        self.filter[word_index] & bit != 0
    }

    /// Gives the table's `account` the limits and the period usage at the start of the block.
    #[inline(always)]
    pub fn stage_account(&self, index: AccountIndex, account: Account) -> Account {
        let (periods, usage) = (account.limits.periods, account.period_usage);
        if self.may_have_update(index)
            && let Some(&limits) = self.updates.get(&index)
        {
            std::hint::cold_path();
            let period_usage =
                usage.change_limits(&periods, &limits.periods, self.timestamp_micros);
            return Account { limits, period_usage, ..account };
        }
        Account { period_usage: usage.advance_time(&periods, self.timestamp_micros), ..account }
    }

    pub fn list_updated_indices(&self) -> Vec<AccountIndex> {
        self.updates.keys().copied().collect()
    }

    /// Sorted by account index.
    pub fn into_updates(self) -> Vec<(AccountIndex, Limits)> {
        self.updates.into_iter().collect()
    }
}
