//! The primitive faults, and their repairs, that random runs and scripted scenarios share.

use std::time::Duration;

use mergeledger_node::Lane;
use mergeledger_types::{BlockNumber, NodeId};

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
    /// Makes the node's replicas disagree with their siblings, until its disk is replaced.
    Diverge,
    /// Like `Diverge`, with a fault that lies after this block.
    DivergeAfter(BlockNumber),
    /// Ends `Diverge`, as if the other nodes had copied this node's chain.
    EndDivergence,
}

/// Returns both directions of every link between one of `group` and another of `nodes`.
pub fn list_partition_links(group: &[NodeId], nodes: &[NodeId]) -> Vec<(NodeId, NodeId)> {
    let others = nodes.iter().filter(|node| !group.contains(node));
    let links = others.flat_map(|&other| group.iter().map(move |&member| (member, other)));
    links.flat_map(|(from, to)| [(from, to), (to, from)]).collect()
}
