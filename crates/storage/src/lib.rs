//! Write-ahead log, checkpoints and history over a disk interface.
//!
//! Every call is synchronous and deterministic. The caller chooses the threads, and the simulator
//! substitutes [`MemoryDisk`] for [`FileDisk`].

mod atomic_file;
mod disk;
mod error;
mod heads;
mod history;
mod log;
mod object_store;
mod object_trailer;

pub use atomic_file::{read_atomic_file, write_atomic_file};
pub use disk::{
    Disk, FileDisk, FileReader, FileWriter, MemoryDisk, PAGE_BYTES, ReadOnlyDisk, WriteMode,
};
pub use error::{ArchiveFailure, StorageError, check_format_version};
pub use heads::{HeadWrite, Heads};
pub use history::{
    ArchiveStep, ArchiveTask, CatalogWriter, ChainCursor, ChainPosition, ChainWalker, Checkpoint,
    DeclarationError, DeletionTask, ExpectedMarkers, HistoryObject, HistoryObjectHeader,
    HistoryObjectId, HistoryOptions, LinkCheck, LinkState, Lookup, LookupTarget, MemoryLookup,
    RecordedChain, ScrubPosition, ScrubStep, ShardStore, SnapshotArchiveUse, SnapshotProgress,
    SnapshotReceiver, Store, check_archive_marker, check_blocks_are_missing,
    check_recorded_objects, create_archive_marker, create_lineage_directory, declare_blocks_lost,
    decode_tail_section, has_verification_marker, record_verification,
};
pub use log::{Log, LogLocation, LogOptions, LogReader, LogRecord, LogRecovery};
pub use object_store::{MemoryObjectStore, ObjectStore, ObjectVersion};
pub use object_trailer::{append_object_trailer, verify_object_trailer};

/// The version in every file, which covers its content too. A reader refuses a higher one.
/// See `docs/formats.md`.
pub const FORMAT_VERSION: u32 = 4;
