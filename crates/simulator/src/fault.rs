//! The primitive faults, and their repairs, that random runs and scripted scenarios share.

use std::time::Duration;

use mergeledger_node::{ExecutionFault, Lane};
use mergeledger_types::{Body, NodeId, Operation, OperationTable};

use crate::{ArchiveAction, FrameFaults};

#[derive(Clone, Debug)]
pub enum Action {
    SetFrameFaults(FrameFaults),
    /// Drops the frames from each first node to each second one.
    BlockLinks(Vec<(NodeId, NodeId)>),
    UnblockLinks(Vec<(NodeId, NodeId)>),
    /// In bytes per second, for each direction of each link between nodes. `None` is unlimited.
    SetBandwidth(Option<u64>),
    /// Like `SetBandwidth`, for all links of a sender together. The first part of their queue is in the
    /// network, where the sender does not see it, and no message overtakes it.
    SetEgressBandwidth(u64),
    Node(NodeId, NodeAction),
    /// Does nothing without an archive.
    Archive(ArchiveAction),
}

#[derive(Clone, Copy, Debug)]
pub enum NodeAction {
    /// Does nothing if the process is running.
    Start,
    /// Ends the process. Its unsynced writes stay in the page cache.
    Kill,
    /// Ends the process without closing its connections, and drops or tears unsynced writes.
    CutPower,
    Pause,
    Resume,
    /// Multiplies the durations of the event loop and of all jobs.
    SetSlowdown(u32),
    /// Adds up to this much to each stage of every job that writes.
    SetDiskDelay(Duration),
    /// Like `SetDiskDelay`, for the jobs of any one lane.
    SetLaneDelay(Lane, Duration),
    SetReachableByClients(bool),
    ShiftClock {
        micros: i64,
    },
    /// Fails all disk operations after the next `operation_count`, until the process ends. To the
    /// disk, that is a crash in the middle of a job.
    FailDisk {
        operation_count: u64,
    },
    /// Leaves `free_bytes` of space. `None` removes the limit.
    LimitDisk {
        free_bytes: Option<u64>,
    },
    /// Copies the disk, as a volume snapshot would.
    SaveBackup,
    /// Cuts the power, and replaces the disk with the saved backup.
    RestoreBackup,
    /// Cuts the power, and replaces the disk with an empty one.
    EmptyDisk,
    /// Like `EmptyDisk`, but the old process runs on with the old disk, and still gets some frames.
    Supersede,
    /// Removes the machine and its disk for good.
    Destroy,
    /// Overwrites a random range of a random file, also under a running process.
    CorruptDisk,
    /// Lasts until `None`, or until the disk is replaced.
    Miscompute(Option<Miscomputation>),
    /// Runs a copy of the whole cluster for `block_count` blocks, and saves its disk of this node.
    SaveForeignDisk {
        block_count: u64,
    },
    /// Cuts the power, and replaces all files but the sequencer's with those of the foreign disk.
    InstallForeignDisk,
    /// Makes the node's snapshots come from the foreign disk, until the faults are healed.
    ServeForeignSnapshots,
}

/// What a node changes in each transfer, mint and burn that it executes. All IDs stay the same.
#[derive(Clone, Copy, Debug)]
pub enum Miscomputation {
    /// Changes the messages to the node's row too.
    Amount,
    /// Changes only the node's history.
    Reference,
}

impl Miscomputation {
    pub const ALL: [Self; 2] = [Self::Amount, Self::Reference];

    pub(crate) fn to_fault(self) -> ExecutionFault {
        match self {
            Self::Amount => |operations| Self::Amount.alter_operations(operations),
            Self::Reference => |operations| Self::Reference.alter_operations(operations),
        }
    }

    fn alter_operations(self, operations: &mut OperationTable) {
        let alter_operation = |mut operation: Operation| {
            let (amount, reference) = match &mut operation.body {
                Body::Transfer { legs, reference, .. } => (&mut legs[0].amount, reference),
                Body::Mint(change) | Body::Burn(change) => {
                    (&mut change.amount, &mut change.reference)
                }
                _ => return operation,
            };
            match self {
                Self::Amount => *amount = if *amount > 1 { *amount - 1 } else { 2 },
                Self::Reference => *reference ^= 1,
            }
            operation
        };
        let mut altered: OperationTable =
            operations.iter_operations().map(alter_operation).collect();
        altered.set_actors(0, (0..operations.len()).map(|index| operations.get_actor(index)));
        *operations = altered;
    }
}

/// Returns both directions of every link between one of `group` and another of `nodes`.
pub fn list_partition_links(group: &[NodeId], nodes: &[NodeId]) -> Vec<(NodeId, NodeId)> {
    let others = nodes.iter().filter(|node| !group.contains(node));
    let links = others.flat_map(|&other| group.iter().map(move |&member| (member, other)));
    links.flat_map(|(from, to)| [(from, to), (to, from)]).collect()
}
