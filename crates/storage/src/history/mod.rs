//! History: every decided operation of a shard, forever, and the shard's checkpoint.
//!
//! A block is encoded once, when it is appended ([`block`]). The same bytes then serve from memory,
//! from an append-only [`segment`] file, and in a [`snapshot`] transfer. Inside a block the hash of
//! an ID selects one [`page`], so a [`lookup`] only has to find the block:
//!
//! - An ID inside its block's [`dense_range`] is found through that range and the block's
//!   [`filter`]. Time-ordered IDs are of this kind. They are never sorted or rewritten.
//! - Any other ID is an *outlier*, and is found through the [`index`], a log-structured merge tree
//!   that is derived from the segments and can be rebuilt from them.
//!
//! A settlement is an outlier with two index entries: for its ID, and for its parent. See [`key`].
//!
//! While lookups need them, flushed blocks are also [`retained`] in memory.
//!
//! See `journal/history-store.md` for the alternatives and the measurements.

mod actor_repair;
mod archive;
mod block;
mod cache;
mod candidates;
mod checkpoint;
mod comparison;
mod container;
mod dense_range;
mod export;
mod file_name;
mod file_table;
mod files;
mod filter;
mod index;
mod index_rebuild;
mod key;
mod lookup;
mod maintenance;
mod memory_sizes;
mod migration;
mod own_files;
mod page;
mod part;
mod quarantine;
mod query;
mod recovery;
mod repair;
mod retained;
mod screening;
mod scrub;
mod segment;
mod segment_list;
mod segment_merge;
mod shard;
mod snapshot;
mod sort;
mod state;
mod tail;
mod target;
mod version_check;
mod window_index;

use std::{collections::BTreeMap, sync::Arc};

use mergeledger_types::{BlockNumber, ShardId};
use parking_lot::Mutex;

pub use self::archive::{
    ArchiveStep, ArchiveTask, CatalogWriter, ChainCursor, ChainPosition, ChainWalker,
    DeclarationError, DeletionTask, ExpectedMarkers, HistoryObject, HistoryObjectHeader,
    HistoryObjectId, LinkCheck, LinkState, RecordedChain, check_archive_marker,
    check_blocks_are_missing, check_recorded_objects, create_archive_marker,
    create_lineage_directory, declare_blocks_lost, has_verification_marker, record_verification,
};
pub use self::checkpoint::Checkpoint;
use self::file_table::FileTable;
use self::files::ShardFiles;
pub use self::lookup::MemoryLookup;
pub use self::scrub::{ScrubPosition, ScrubStep};
pub use self::shard::ShardStore;
use self::shard::WeakShardStore;
pub use self::snapshot::{SnapshotArchiveUse, SnapshotProgress, SnapshotReceiver};
pub use self::tail::decode_tail_section;
pub use self::target::{Lookup, LookupTarget};
use crate::disk::RecentFileCache;
use crate::{Disk, ObjectStore, StorageError};

#[derive(Clone, Copy, Debug)]
pub struct HistoryOptions {
    /// A shard flushes once its unflushed blocks take the memory of between half this many and
    /// this many plain transfers (32 bytes each).
    pub flush_operation_count: usize,
    /// Flushes append to a segment until it has this size. A repair holds one in memory.
    pub segment_bytes: u64,
    /// The bound on cached block filters and file directories, over all shards of the node.
    pub cache_bytes: usize,
    /// The bound on the filters and fences of the index, over all shards of the node. Retained blocks
    /// use up to three quarters of what those leave.
    pub index_memory_bytes: u64,
    /// The bound on copies of the newest segments and runs, over all shards of the node. A further
    /// quarter of it holds the filters of the newest blocks. With 0, no flushed block is retained either.
    pub recent_file_bytes: usize,
    /// The newest blocks stay in memory, because new IDs overlap them and followers read them.
    pub recent_block_count: u64,
    /// The number of index entries that share one filter, which is the unit of loading.
    pub index_partition_entry_count: usize,
    /// This many index runs of similar size are merged into one.
    pub index_merge_run_count: usize,
    /// The approximate size of a snapshot response. A response holds at least one whole block.
    pub snapshot_chunk_bytes: usize,
    /// A catalog file grows until it describes this many archive objects.
    pub catalog_file_entry_count: usize,
}

impl Default for HistoryOptions {
    fn default() -> Self {
        Self {
            flush_operation_count: 72 << 10,
            segment_bytes: 64 << 20,
            cache_bytes: 128 << 20,
            index_memory_bytes: 512 << 20,
            recent_file_bytes: 512 << 20,
            recent_block_count: 8,
            index_partition_entry_count: 1 << 16,
            index_merge_run_count: 8,
            snapshot_chunk_bytes: 1 << 20,
            catalog_file_entry_count: 2048,
        }
    }
}

/// The history of all shards of one node. They share the disk and one bounded cache.
#[derive(Clone)]
pub struct Store {
    disk: Arc<dyn Disk>,
    archive: Option<Arc<dyn ObjectStore>>,
    options: HistoryOptions,
    has_index: bool,
    has_replacement: bool,
    cache: Arc<cache::Cache>,
    index_memory: Arc<index::IndexMemory>,
    merge_throttle: Arc<segment_merge::MergeThrottle>,
    /// Of the shards that have not been opened yet. A listing per shard would read the whole
    /// directory each time.
    startup_names: Arc<Mutex<files::ShardFileNames>>,
    /// Shared with the open shards, so that a reader follows the replacements of a checkpoint.
    file_tables: Arc<Mutex<BTreeMap<ShardId, Arc<FileTable>>>>,
    open_shards: Arc<Mutex<BTreeMap<ShardId, WeakShardStore>>>,
}

impl Store {
    pub fn new(disk: Arc<dyn Disk>, options: HistoryOptions) -> Self {
        let cache = Arc::new(cache::Cache::new(options.cache_bytes, options.recent_file_bytes / 4));
        let index_memory = Arc::new(index::IndexMemory::new(options.index_memory_bytes));
        let disk = Arc::new(RecentFileCache::new(
            disk,
            options.recent_file_bytes,
            files::is_searched_file,
        ));
        Self {
            disk,
            archive: None,
            options,
            has_index: true,
            has_replacement: false,
            cache,
            index_memory,
            merge_throttle: Arc::default(),
            startup_names: Arc::default(),
            file_tables: Arc::default(),
            open_shards: Arc::default(),
        }
    }

    /// Without an archive, every read of a locally deleted block fails.
    pub fn with_archive(self, archive: Option<Arc<dyn ObjectStore>>) -> Self {
        Self { archive, ..self }
    }

    /// For reading blocks from a disk that cannot be written: a shard opens without rebuilding its
    /// missing index runs. A lookup of an ID then panics.
    pub fn without_index(self) -> Self {
        Self { has_index: false, ..self }
    }

    /// States whether another replica can replace a shard's files. Otherwise [`Self::open_shard`]
    /// gives up no file because of a read error, and fails instead.
    pub fn with_replacement(self, has_replacement: bool) -> Self {
        Self { has_replacement, ..self }
    }

    /// Replaces [`HistoryOptions::index_memory_bytes`]. Each shard frees its excess at its next flush.
    pub fn set_index_memory_bytes(&self, byte_count: u64) {
        self.index_memory.set_capacity_bytes(byte_count);
    }

    pub fn has_archive(&self) -> bool {
        self.archive.is_some()
    }

    /// Removes incomplete files, and renames those of older disk formats.
    ///
    /// Returns the checkpoint if history is complete up to its block.
    /// Otherwise the shard is at block 0, and its files are kept for the [`repair`].
    /// Fails only with [`StorageError::NewerFormat`], [`StorageError::Io`], or a read error.
    ///
    /// An earlier [`ShardStore`] of this shard is closed first: it can no longer change any file.
    pub fn open_shard(
        &self,
        shard: ShardId,
    ) -> Result<(ShardStore, Option<Checkpoint>), StorageError> {
        self.close_shard(shard);
        let mut files = self.load_shard_files(shard)?;
        *files.startup_names.get_mut() = self.startup_names.lock().remove(&shard);
        let (shard_store, checkpoint) = ShardStore::open(files)?;
        let mut open_shards = self.open_shards.lock();
        open_shards.insert(shard, shard_store.downgrade());
        self.index_memory.set_shard_count(open_shards.len());
        Ok((shard_store, checkpoint))
    }

    pub fn remove_shard(&self, shard: ShardId) -> Result<(), StorageError> {
        self.close_shard(shard);
        self.startup_names.lock().remove(&shard);
        self.index_memory.set_shard_count(self.open_shards.lock().len());
        let files = self.get_shard_files(shard);
        files.table.load_names(&[]);
        for name in files.list_files()? {
            self.disk.remove_file(&name)?;
        }
        self.disk.sync_directory()
    }

    /// Fails if a newer release has written history. Changes no file, unlike [`Self::open_shard`].
    ///
    /// # Panics
    ///
    /// If a shard is open.
    pub fn check_format_versions(&self) -> Result<(), StorageError> {
        assert!(self.open_shards.lock().is_empty(), "format versions are checked before any open");
        let names = files::list_shard_files(&*self.disk)?;
        let shards = Vec::from_iter(names.keys().copied());
        *self.startup_names.lock() = names;
        (shards.into_iter()).try_for_each(|shard| {
            version_check::check_format_versions(&self.load_shard_files(shard)?)
        })
    }

    pub fn get_disk(&self) -> &dyn Disk {
        &*self.disk
    }

    /// Returns the shards that have any file, sorted.
    pub fn list_shards(&self) -> Result<Vec<ShardId>, StorageError> {
        Ok(files::list_shard_files(&*self.disk)?.into_keys().collect())
    }

    /// Returns the newest block of any readable checkpoint; 0 if there is none.
    pub fn find_last_checkpoint_block(&self) -> Result<BlockNumber, StorageError> {
        let shards = self.list_shards()?.into_iter();
        Ok(shards.filter_map(|shard| self.find_checkpoint_block(shard)).max().unwrap_or_default())
    }

    /// Returns `None` unless the shard has a checkpoint file with a readable directory.
    pub fn find_checkpoint_block(&self, shard: ShardId) -> Option<BlockNumber> {
        let files = self.load_shard_files(shard).ok()?;
        let reader = migration::create_checkpoint_reader(&files).ok()?;
        Some(reader.read_directory::<checkpoint::CheckpointDirectory>().ok()?.id.block)
    }

    /// Works also while the shard is open, and its checkpoint is being replaced.
    pub fn read_checkpoint(&self, shard: ShardId) -> Result<Checkpoint, StorageError> {
        let files = self.load_shard_files(shard)?;
        let reader = migration::create_checkpoint_reader(&files)?;
        Ok(checkpoint::read_checkpoint_file(reader)?.checkpoint)
    }

    pub fn get_cached_bytes(&self) -> u64 {
        let retained_bytes: u64 =
            self.open_shards.lock().values().map(WeakShardStore::get_retained_bytes).sum();
        self.cache.get_used_bytes() + self.index_memory.get_used_bytes() + retained_bytes
    }

    fn close_shard(&self, shard: ShardId) {
        let previous = self.open_shards.lock().remove(&shard);
        if let Some(previous) = previous {
            previous.close();
        }
    }

    /// Lists the shard's files, unless their names are known.
    fn load_shard_files(&self, shard: ShardId) -> Result<ShardFiles, StorageError> {
        if !self.file_tables.lock().contains_key(&shard) {
            let (table, names) =
                (FileTable::default(), self.startup_names.lock().get(&shard).cloned());
            let list_names = || self.disk.list_files(&file_name::format_shard_prefix(shard));
            table.load_names(&names.map_or_else(list_names, Ok)?);
            self.file_tables.lock().entry(shard).or_insert(Arc::new(table));
        }
        Ok(self.get_shard_files(shard))
    }

    /// The shard must have no files, or their names must be known.
    fn get_shard_files(&self, shard: ShardId) -> ShardFiles {
        let Self { disk, archive, options, cache, index_memory, merge_throttle, .. } = self.clone();
        let (startup_names, corrupt_files, grown_segments, replacement_lock) = Default::default();
        ShardFiles {
            shard,
            disk,
            archive,
            options,
            has_index: self.has_index,
            has_replacement: self.has_replacement,
            cache,
            index_memory,
            merge_throttle,
            table: Arc::clone(self.file_tables.lock().entry(shard).or_default()),
            startup_names,
            own_files: Mutex::default(),
            corrupt_files,
            is_released: false.into(),
            unreadable_blocks: Mutex::default(),
            grown_segments,
            replacement_lock,
        }
    }
}
