//! The parameters of one block's execution, apart from its operations.

use mergeledger_protocol::rules::RulesVersion;
use mergeledger_types::ShardCount;

use crate::MAX_PASS_COUNT;
use crate::hash::HashSeed;
#[cfg(feature = "planted-bugs")]
use crate::planted_bugs::{PlantedBug, is_planted};

/// The pass limit of rules version 1.
pub const VERSION1_MAX_PASS_COUNT: u8 = 3;

/// The parameters that do not come from the cut.
#[derive(Clone, Copy)]
pub struct LedgerOptions {
    pub shard_count: ShardCount,
    pub seed: HashSeed,
}

impl LedgerOptions {
    pub fn select_rules(self, rules_version: RulesVersion) -> ExecutionOptions {
        let Self { shard_count, seed } = self;
        let max_pass_count = match rules_version {
            RulesVersion::FIRST => VERSION1_MAX_PASS_COUNT,
            _ => MAX_PASS_COUNT,
        };
        ExecutionOptions { rules_version, shard_count, max_pass_count, seed }
    }
}

#[derive(Clone, Copy)]
pub struct ExecutionOptions {
    pub rules_version: RulesVersion,
    pub shard_count: ShardCount,
    pub max_pass_count: u8,
    pub seed: HashSeed,
}

impl ExecutionOptions {
    #[inline(always)]
    pub fn has_netting(self) -> bool {
        self.rules_version >= RulesVersion::NETTING
    }

    /// Returns whether count limits count each delta. Under earlier rules, release 0.5.0 counted each
    /// demand, renewal and release as 1, and the blocks that it cut keep those outcomes.
    pub fn has_exact_counts(self) -> bool {
        self.rules_version >= RulesVersion::WALLET
    }

    /// Returns how much a renewal or release of `delta_count` deltas takes from `used_count`. Inexact
    /// counts saturate, because one demand can have several renewals and releases.
    #[inline(always)]
    pub fn compute_returned_count(
        self,
        delta_count: u32,
        get_used_count: impl FnOnce() -> Option<u64>,
    ) -> u32 {
        if self.has_exact_counts() {
            return delta_count;
        }
        #[cfg(feature = "planted-bugs")]
        if is_planted(PlantedBug::InexactCountUnderflows) {
            return 1;
        }
        u32::from(get_used_count() > Some(0))
    }

    /// See the module `renewal`.
    pub fn has_renewals(self) -> bool {
        self.rules_version >= RulesVersion::PROTOCOL_3
    }
}
