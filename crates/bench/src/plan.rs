//! The description of one step, which generator 0 sends to all others.

use std::time::Duration;

use mergeledger_types::BlockNumber;
use serde::{Deserialize, Serialize};

use crate::WorkloadOptions;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Load {
    /// Payments per second, sent on schedule whatever the cluster does.
    OpenLoop { rate: u64 },
    /// As many payments as an adaptive window admits.
    ClosedLoop,
    /// All payments at once.
    Burst { payment_count: u64 },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StepPlan {
    pub workload: WorkloadOptions,
    pub load: Load,
    pub warmup: Duration,
    pub duration: Duration,
    pub block_interval: Duration,
    /// The rate for which the hot accounts' limits are sized.
    pub nominal_rate: u64,
    /// Each step has new hot accounts, with consecutive indices from this one.
    pub first_hot_index: u64,
    pub traffic_seed: u64,
    pub checksum_seed: u64,
    /// The block in which the hot accounts were ready. Every payment must come later.
    pub opening_block: BlockNumber,
    /// The common start, as the time since the Unix epoch.
    pub start_time: Duration,
}

#[cfg(test)]
impl StepPlan {
    /// Creates a step of 1 s at 500,000 payments/s, with 100,000 wallets.
    pub fn create_for_test(name: crate::Workload) -> Self {
        let workload = WorkloadOptions {
            lookup_factor: None,
            name,
            accounts: 100_000,
            random_id_percent: None,
            skewed_ids: false,
            payroll_cap: false,
            run_dry: false,
            turnover: None,
        };
        Self {
            workload,
            load: Load::OpenLoop { rate: 500_000 },
            warmup: Duration::ZERO,
            duration: Duration::from_secs(1),
            block_interval: Duration::from_millis(200),
            nominal_rate: 500_000,
            first_hot_index: crate::accounts::MAX_WALLET_COUNT,
            traffic_seed: 1,
            checksum_seed: 0x1234_5678_9abc_def1,
            opening_block: BlockNumber(10),
            start_time: Duration::ZERO,
        }
    }
}
