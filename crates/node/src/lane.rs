//! The lanes of a node's blocking work, and the form in which its roles create that work.

use mergeledger_types::ShardId;

/// Blocking work whose result returns to the role that created it.
pub(crate) type Work<Event> = Box<dyn FnOnce() -> Event + Send>;

pub(crate) struct ShardWork<Event> {
    pub shard: ShardId,
    pub work: Work<Event>,
    /// The size of the input, if `work` is expected to wait neither for the disk nor for a lock.
    pub nonblocking_bytes: Option<usize>,
}

/// The jobs of [`Lane::ArchiveRead`] that may be in flight. The driver needs a thread for each.
pub const MAX_ARCHIVE_READ_JOB_COUNT: usize = 16;

/// The node has at most one job per lane in flight, except in [`Self::ArchiveRead`]. A lane must not
/// wait for another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// One later round of the current block, for each shard that is ready.
    Compute,
    /// The first demands of a block, also while its predecessor is in its rounds.
    Demand,
    /// The ID check of a flush, in memory.
    IdCheck,
    /// The ID check of the IDs that need a read from disk.
    ColdIdCheck,
    /// Reads of history for clients, and the cross-check of IDs.
    HistoryQuery,
    /// Reads of accounts for clients, and of the entries that a sibling needs for its current block.
    Query,
    /// Reads of blocks and snapshots for siblings that catch up.
    Transfer,
    /// Opening shards, applying effects and writing snapshots.
    Recovery,
    /// The write-ahead log's group commit.
    Log,
    /// The sequencer's log.
    Sequencer,
    /// Checkpoints and history.
    Background,
    /// Writes and verifies archive objects.
    Archive,
    /// The ID checks and queries that need locally deleted blocks. Each is a job of its own, so that
    /// a request that hangs until its timeout delays no other.
    ArchiveRead,
    /// Local deletion, the index of deleted blocks, and the archive's scrub.
    ArchiveMaintenance,
    /// The leader's heads in the archive, and the other nodes' probes of them.
    Head,
}

impl Lane {
    /// The lanes for which a client's new query can wait.
    pub const QUERIES: [Self; 2] = [Self::HistoryQuery, Self::Query];
    pub const ALL: [Self; 15] = [
        Self::IdCheck,
        Self::ColdIdCheck,
        Self::HistoryQuery,
        Self::Compute,
        Self::Demand,
        Self::Query,
        Self::Transfer,
        Self::Recovery,
        Self::Log,
        Self::Sequencer,
        Self::Background,
        Self::Archive,
        Self::ArchiveRead,
        Self::ArchiveMaintenance,
        Self::Head,
    ];
}
