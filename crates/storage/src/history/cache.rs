//! The node's one bounded cache of verified, decoded file sections.

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use foldhash::fast::FixedState;
use quick_cache::{OptionsBuilder, Weighter, sync::DefaultLifecycle};

use crate::StorageError;

const ENTRY_OVERHEAD_BYTES: u64 = 128;
const TYPICAL_ENTRY_BYTES: usize = 16 << 10;

/// Identifies an opened file. Unlike a name it is never reused, so no entry can be stale.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct FileId(u64);

/// A file and an offset in it.
pub(super) type CacheKey = (FileId, u64);

pub(super) trait CacheValue: Any + Send + Sync {
    fn get_memory_bytes(&self) -> usize;
}

impl<T: Copy + Send + Sync + 'static> CacheValue for Vec<T> {
    fn get_memory_bytes(&self) -> usize {
        self.capacity() * size_of::<T>()
    }
}

#[derive(Clone)]
struct MemoryWeighter;

impl Weighter<CacheKey, Arc<dyn CacheValue>> for MemoryWeighter {
    fn weight(&self, _key: &CacheKey, value: &Arc<dyn CacheValue>) -> u64 {
        value.get_memory_bytes() as u64 + ENTRY_OVERHEAD_BYTES
    }
}

pub(super) struct Cache {
    entries: quick_cache::sync::Cache<CacheKey, Arc<dyn CacheValue>, MemoryWeighter, FixedState>,
    next_file_id: AtomicU64,
    unfiltered_query_count: AtomicU64,
}

impl Cache {
    pub fn new(capacity_bytes: usize) -> Self {
        // The default shard count and hasher depend on the machine, which would break determinism.
        let options = OptionsBuilder::new()
            .shards(1)
            .estimated_items_capacity(capacity_bytes / TYPICAL_ENTRY_BYTES + 1)
            .weight_capacity(capacity_bytes as u64)
            .build()
            .expect("all required cache options are set");
        let (hasher, lifecycle) = (FixedState::default(), DefaultLifecycle::default());
        Self {
            entries: quick_cache::sync::Cache::with_options(
                options,
                MemoryWeighter,
                hasher,
                lifecycle,
            ),
            next_file_id: AtomicU64::new(0),
            unfiltered_query_count: AtomicU64::new(0),
        }
    }

    pub fn allocate_file_id(&self) -> FileId {
        FileId(self.next_file_id.fetch_add(1, Ordering::Relaxed))
    }

    pub fn get_value<T: CacheValue>(&self, key: CacheKey) -> Option<Arc<T>> {
        let value: Arc<dyn Any + Send + Sync> = self.entries.get(&key)?;
        Some(value.downcast().expect("a section is always cached as the same type"))
    }

    pub fn get_or_load<T: CacheValue>(
        &self,
        key: CacheKey,
        load_value: impl FnOnce() -> Result<T, StorageError>,
    ) -> Result<Arc<T>, StorageError> {
        match self.get_value(key) {
            Some(value) => Ok(value),
            None => Ok(self.insert_value(key, load_value()?)),
        }
    }

    pub fn insert_value<T: CacheValue>(&self, key: CacheKey, value: T) -> Arc<T> {
        let value = Arc::new(value);
        self.entries.insert(key, value.clone());
        value
    }

    /// Inserts a value that will be needed, but maybe not soon. It counts as used once, because a
    /// full cache evicts a new entry without a use first, even before entries that are obsolete.
    pub fn preload_value<T: CacheValue>(&self, key: CacheKey, value: T) {
        self.insert_value(key, value);
        self.entries.get(&key);
    }

    pub fn remove_value(&self, key: CacheKey) {
        self.entries.remove(&key);
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.entries.weight()
    }

    /// Decides whether to load a missing filter, which saves `query_count` page reads now.
    ///
    /// If the filters exceed the cache, a load evicts one that is just as useful. But a full cache
    /// may also hold entries that are no longer used, so a fraction of the misses does load.
    pub fn should_load_filter(&self, query_count: usize) -> bool {
        const QUERY_COUNT_PER_LOAD: u64 = 16;
        let earlier_count =
            self.unfiltered_query_count.fetch_add(query_count as u64, Ordering::Relaxed);
        self.has_free_space()
            || earlier_count % QUERY_COUNT_PER_LOAD + query_count as u64 >= QUERY_COUNT_PER_LOAD
    }

    /// The last tenth is left to values that are worth an eviction.
    fn has_free_space(&self) -> bool {
        self.get_used_bytes() < self.entries.capacity() / 10 * 9
    }
}
