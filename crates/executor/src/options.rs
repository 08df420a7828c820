//! The parameters of one block's execution, apart from its operations.

use mergeledger_protocol::rules::RulesVersion;
use mergeledger_types::ShardCount;

use crate::MAX_PASS_COUNT;
use crate::hash::HashSeed;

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

    /// See the module `renewal`.
    pub fn has_renewals(self) -> bool {
        self.rules_version >= RulesVersion::PROTOCOL_3
    }
}
