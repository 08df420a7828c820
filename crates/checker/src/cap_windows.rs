//! The usage of per-block caps under early cuts, where the blocks of a window share one allowance.
//!
//! A history may lack the time of a block, and the order of one block's updates. So a usage is a range.

use std::collections::BTreeMap;
use std::num::NonZeroU64;

use foldhash::HashMap;
use mergeledger_types::{AccountId, BlockNumber};

use crate::account::AccountState;
use crate::deltas::Side;
use crate::periods::{BlockTime, Bounds};

#[derive(Default)]
pub struct CapWindows {
    /// By first block, the length of the windows.
    lengths: BTreeMap<BlockNumber, Option<NonZeroU64>>,
    /// The start time of the current block's window, if it has one.
    start_micros: Option<Bounds<u64>>,
    /// Of the earlier blocks that are certainly in the current block's window.
    min_amounts: HashMap<(AccountId, Side), i128>,
    /// Of those that may be in it.
    max_amounts: HashMap<(AccountId, Side), i128>,
    /// The window may have blocks from before the history.
    has_unknown_usage: bool,
}

impl CapWindows {
    /// Takes the fields of [`crate::HistoryEvent::CapWindows`].
    pub fn insert_activation(&mut self, first_block: BlockNumber, micros: Option<NonZeroU64>) {
        self.lengths.insert(first_block, micros);
    }

    /// `time` is that of the opening state, which does not show the usage.
    pub fn begin_history(&mut self, time: BlockTime) {
        self.begin_block(time);
        self.has_unknown_usage = time.block.0 > 0;
    }

    pub fn begin_block(&mut self, BlockTime { block, unix_micros }: BlockTime) {
        let length = self.lengths.range(..=block).next_back().and_then(|entry| *entry.1);
        let start_micros = length.map(|length| Bounds {
            min: unix_micros.min - unix_micros.min % length,
            max: unix_micros.max - unix_micros.max % length,
        });
        let starts = std::mem::replace(&mut self.start_micros, start_micros).zip(start_micros);
        if starts.is_none_or(|(old, new)| old.min < new.max) {
            self.min_amounts.clear();
        }
        if starts.is_none_or(|(old, new)| old.max < new.min) {
            self.max_amounts.clear();
            self.has_unknown_usage = false;
        }
    }

    /// Adds the gross `amount` of the current block, after all its checks. It counts only under a cap.
    pub fn add_usage(&mut self, key: (AccountId, Side), state: &AccountState, amount: i128) {
        let ends =
            [(&state.loosest, &mut self.min_amounts), (&state.strictest, &mut self.max_amounts)];
        for (limits, amounts) in ends.into_iter().filter(|_| self.start_micros.is_some()) {
            if state.compute_allowance(limits, key.1).cap != i128::MAX {
                *amounts.entry(key).or_default() += amount;
            }
        }
    }

    /// Returns what the earlier blocks of the window have left of the per-block cap.
    pub fn compute_remainder(&self, key: (AccountId, Side), state: &AccountState) -> Bounds<i128> {
        let subtract_usage = |limits, amounts: &HashMap<_, i128>, is_unknown| match state
            .compute_allowance(limits, key.1)
            .cap
        {
            i128::MAX => i128::MAX,
            _ if is_unknown => 0,
            cap => (cap - amounts.get(&key).unwrap_or(&0)).max(0),
        };
        Bounds {
            min: subtract_usage(&state.strictest, &self.max_amounts, self.has_unknown_usage),
            max: subtract_usage(&state.loosest, &self.min_amounts, false),
        }
    }
}
