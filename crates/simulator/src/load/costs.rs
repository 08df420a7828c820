//! The CPU time of frames and tasks on a one-core VM. `journal/simulator.md` derives the values.

use std::collections::BTreeMap;
use std::time::Duration;

use mergeledger_node::TaskWork;
use mergeledger_types::ShardId;

use crate::random::Random;

/// For the sender, and again for the receiver.
const FRAME_NANOS: f64 = 137.0e3;
const WIRE_BYTE_NANOS: f64 = 4.5;
const SYNC_NANOS: f64 = 400.0e3;
/// Includes the history files that are written later for the same payments.
const DISK_BYTE_NANOS: f64 = 3.0;
/// Per byte of the demands that a shard sends. This covers decoding and the duplicate check.
const DEMAND_BYTE_NANOS: f64 = 14.0;
/// Per byte of the demands that an owner answers.
const GRANT_BYTE_NANOS: f64 = 8.0;
/// Per byte of any later round, which is empty unless a limit binds.
const CONTENTION_BYTE_NANOS: f64 = 75.0;
/// Applying a leg's deltas and encoding its history.
const LEG_NANOS: f64 = 140.0;

/// The speed of every node's core.
#[derive(Clone, Debug)]
pub struct Hardware {
    /// Multiplies the costs per byte and per leg, but not those per frame and per sync. So one
    /// simulated payment represents this many real ones, and a run is that much cheaper.
    pub payment_scale: f64,
    /// Multiplies all costs of a node, in order of node ID.
    pub slowdowns: Vec<f64>,
}

impl Hardware {
    /// Assigns the quantiles of the measured VMs in random order: the slowest of 80 needs three times
    /// as long as the median, and the faster half differs little (a Pareto distribution).
    pub fn create_unequal(node_count: usize, payment_scale: f64, seed: u64) -> Self {
        let exponent = 3f64.ln() / 40f64.ln();
        let compute_slowdown = |rank| (node_count as f64 / (2 * rank + 1) as f64).powf(exponent);
        let mut slowdowns: Vec<_> = (0..node_count).map(compute_slowdown).collect();
        Random::new(seed).shuffle_items(&mut slowdowns);
        Self { payment_scale, slowdowns }
    }
}

pub(crate) struct NodeCosts {
    payment_scale: f64,
    pub slowdown: f64,
    shards: BTreeMap<ShardId, ShardCosts>,
}

#[derive(Default)]
struct ShardCosts {
    /// Of the last block. Hashing makes a shard receive about as many as it sends.
    demand_bytes: f64,
}

impl NodeCosts {
    pub fn new(payment_scale: f64, slowdown: f64) -> Self {
        Self { payment_scale, slowdown, shards: BTreeMap::new() }
    }

    pub fn compute_frame_time(&self, byte_count: usize) -> Duration {
        self.convert_to_time(FRAME_NANOS, WIRE_BYTE_NANOS * byte_count as f64)
    }

    pub fn compute_task_time(&mut self, work: TaskWork) -> Duration {
        let is_synced = matches!(work, TaskWork::SyncedWrite { .. });
        let variable_nanos = self.compute_variable_nanos(work);
        self.convert_to_time(if is_synced { SYNC_NANOS } else { 0.0 }, variable_nanos)
    }

    fn compute_variable_nanos(&mut self, work: TaskWork) -> f64 {
        match work {
            TaskWork::Round { shard, step, message_bytes } => self
                .shards
                .entry(shard)
                .or_default()
                .compute_round_nanos(step, message_bytes as f64),
            TaskWork::BlockEnd { leg_count } | TaskWork::AppliedEffects { leg_count } => {
                LEG_NANOS * leg_count as f64
            }
            TaskWork::SyncedWrite { byte_count } => DISK_BYTE_NANOS * byte_count as f64,
            TaskWork::Other => 0.0,
        }
    }

    fn convert_to_time(&self, fixed_nanos: f64, variable_nanos: f64) -> Duration {
        let nanos = (fixed_nanos + variable_nanos * self.payment_scale) * self.slowdown;
        Duration::from_nanos(nanos as u64)
    }
}

impl ShardCosts {
    fn compute_round_nanos(&mut self, step: u8, message_bytes: f64) -> f64 {
        match step {
            0 => {
                self.demand_bytes = message_bytes;
                DEMAND_BYTE_NANOS * message_bytes
            }
            1 => CONTENTION_BYTE_NANOS * message_bytes + GRANT_BYTE_NANOS * self.demand_bytes,
            _ => CONTENTION_BYTE_NANOS * message_bytes,
        }
    }
}
