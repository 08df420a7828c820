//! The terms of flow control, which the sequencer's leader, the nodes and the clients share.
//!
//! Each node's window decides how much cost it admits per control period. The node divides that into
//! *credits*, and a client queues what exceeds its own. The leader only sums the nodes' [`LoadReport`]s.

use std::time::Duration;

use mergeledger_types::{BlockNumber, OperationTable, Principal};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// The two deltas of a leg take about as much CPU time as this many bytes do.
pub(crate) const LEG_COST: u64 = 40;

/// The approximate cost of a transfer with one leg.
pub const PLAIN_PAYMENT_COST: u64 = 64;

/// The lowest credit per control period, at a node with few callers.
pub const MIN_CREDIT: u64 = 64 * PLAIN_PAYMENT_COST;

/// `byte_count` is the length of the encoded `operations`.
pub fn compute_batch_cost(operations: &OperationTable, byte_count: usize) -> u64 {
    byte_count as u64 + LEG_COST * operations.get_max_leg_count() as u64
}

/// Returns the most that any one of `demands` gets when `capacity` is divided max-min fairly. The
/// largest demand counts as unbounded, so spare capacity is offered to whichever grows.
pub fn compute_fair_share(mut capacity: u64, mut demands: Vec<u64>) -> u64 {
    demands.sort_unstable();
    for (&demand, remaining_count) in demands.iter().zip((2..=demands.len() as u64).rev()) {
        if demand > capacity / remaining_count {
            return capacity / remaining_count;
        }
        capacity -= demand;
    }
    capacity
}

/// In order of preference for routing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LagState {
    #[default]
    Current,
    /// The node serves, but did not a moment ago, or is substituted.
    Recovering,
    /// A replica is starting, behind or cut off, and rejects batches.
    Lagging,
}

/// A node's own view of its progress, which every response frame carries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeProgress {
    pub lag: LagState,
    pub last_cut_block: BlockNumber,
    /// The minimum over the node's voting replicas.
    pub finished_block: BlockNumber,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadReport {
    /// The time from a round's complete input to its messages, summed over a typical recent block.
    /// `None` until the node has executed a few blocks.
    pub processing_time: Option<Duration>,
    /// The cost that the node has admitted in the last control period, without a burst.
    pub sustained_cost: u64,
    /// The credentials that submit operations to the node.
    pub active_credentials: CredentialFilter,
    /// Those of them that ask for more than their credit.
    pub limited_credentials: CredentialFilter,
}

/// The summary of the nodes' [`LoadReport`]s that each cut brings them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterLoad {
    /// Of [`LoadReport::sustained_cost`].
    pub mean_cost: u64,
    /// One credential asks for more than its credit, and another does not.
    pub has_unlimited_beside_limited: bool,
}

impl ClusterLoad {
    pub fn from_reports(reports: &[LoadReport]) -> Self {
        let [mut active, mut limited] = [CredentialFilter::default(); 2];
        for report in reports {
            active.insert_all(report.active_credentials);
            limited.insert_all(report.limited_credentials);
        }
        let costs = reports.iter().map(|report| report.sustained_cost);
        Self {
            mean_cost: costs.fold(0, u64::saturating_add) / reports.len().max(1) as u64,
            has_unlimited_beside_limited: limited.is_proper_subset(active),
        }
    }
}

/// A Bloom filter, in which a credential sets about eight bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CredentialFilter(pub u64);

impl CredentialFilter {
    pub fn from_principal(principal: &Principal) -> Self {
        let hash = xxh3_64(&match principal {
            Principal::Node(node) => node.0.to_le_bytes().to_vec(),
            Principal::Client { name, .. } | Principal::ScopedClient { name } => {
                name.clone().into_bytes()
            }
        });
        Self(hash.to_le_bytes().iter().fold(0, |bits, byte| bits | 1 << (byte % 64)))
    }

    /// Returns false for an empty filter.
    pub fn is_proper_subset(self, other: Self) -> bool {
        self.0 != 0 && other.0 & !self.0 != 0
    }

    pub fn insert_all(&mut self, other: Self) {
        self.0 |= other.0;
    }
}
