//! What governs an account in a staged block: that block's updates of limits, its time, and its window.

use std::collections::BTreeMap;

use mergeledger_protocol::rules::RulesVersion;
use mergeledger_types::{Account, Limits, PeriodUsage};

use crate::cap_window::CapWindow;
use crate::table::{AccountIndex, BasicAccount};

const FILTER_WORD_COUNT: usize = 32;

pub struct StagedLimits {
    timestamp_micros: u64,
    rules_version: RulesVersion,
    pub cap_window: Option<CapWindow>,
    /// The limits and the period usage after each account's last update.
    updates: BTreeMap<AccountIndex, (Limits, PeriodUsage)>,
    /// Has a bit for each key of `updates`, so that most accounts need no search.
    filter: [u64; FILTER_WORD_COUNT],
}

#[inline(always)]
fn locate_filter_bit(index: AccountIndex) -> (usize, u64) {
    ((index / u64::BITS) as usize % FILTER_WORD_COUNT, 1 << (index % u64::BITS))
}

impl StagedLimits {
    pub fn new(timestamp_micros: u64, rules_version: RulesVersion) -> Self {
        Self {
            timestamp_micros,
            rules_version,
            cap_window: None,
            updates: BTreeMap::new(),
            filter: [0; FILTER_WORD_COUNT],
        }
    }

    pub fn is_empty(&self) -> bool {
        self.updates.is_empty()
    }

    /// `account` is the table's.
    pub fn set_limits(&mut self, index: AccountIndex, account: &Account, limits: Limits) {
        let (word_index, bit) = locate_filter_bit(index);
        self.filter[word_index] |= bit;
        let (old_limits, usage) = match self.updates.get(&index) {
            // Earlier rules change the usage once, from the stored limits to the block's final ones.
            Some(&update) if self.rules_version >= RulesVersion::PROTOCOL_6 => update,
            _ => (account.limits, account.period_usage),
        };
        let usage =
            usage.change_limits(&old_limits.periods, &limits.periods, self.timestamp_micros);
        self.updates.insert(index, (limits, usage));
    }

    #[inline(always)]
    pub fn may_have_update(&self, index: AccountIndex) -> bool {
        let (word_index, bit) = locate_filter_bit(index);
        self.filter[word_index] & bit != 0
    }

    /// Returns the limits that the block would store for an account that has `stored_limits`.
    pub fn get_limits(&self, index: AccountIndex, stored_limits: Limits) -> Limits {
        self.updates.get(&index).map_or(stored_limits, |update| update.0)
    }

    /// Gives the table's `account` the limits and the period usage at the start of the block. Its
    /// per-block caps become what the window has left of them.
    #[inline(always)]
    pub fn stage_account(&self, index: AccountIndex, account: Account) -> Account {
        let update = self.may_have_update(index).then(|| self.updates.get(&index)).flatten();
        let (periods, usage) = (account.limits.periods, account.period_usage);
        let mut staged = if let Some(&(limits, period_usage)) = update {
            Account { limits, period_usage, ..account }
        } else {
            Account { period_usage: usage.advance_time(&periods, self.timestamp_micros), ..account }
        };
        #[cfg(feature = "planted-bugs")]
        crate::planted_bugs::inject_staged_account(&account, &mut staged);
        if let Some(window) = &self.cap_window {
            window.subtract_usage(index, &mut staged.limits);
        }
        staged
    }

    /// Takes the table's view of an account. Returns it as of the start of the block, unless the block may
    /// update its limits.
    #[inline(always)]
    pub fn stage_basic_account(
        &self,
        index: AccountIndex,
        account: BasicAccount,
    ) -> Option<BasicAccount> {
        #[cfg(feature = "planted-bugs")]
        if crate::planted_bugs::is_account_bug_planted() {
            return None;
        }
        (!self.may_have_update(index)).then(|| account.advance_time(self.timestamp_micros))
    }

    pub fn list_updated_indices(&self) -> Vec<AccountIndex> {
        self.updates.keys().copied().collect()
    }

    /// Sorted by account index.
    pub fn into_updates(self) -> Vec<(AccountIndex, Limits)> {
        self.updates.into_iter().map(|(index, (limits, _))| (index, limits)).collect()
    }
}
