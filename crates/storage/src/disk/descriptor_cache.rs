//! Keeps the descriptors of recently searched files open. An `open` and a `close` cost more than the
//! read of a cached page.

use std::io;
use std::sync::Arc;

use foldhash::fast::FixedState;
use parking_lot::RwLock;
use quick_cache::UnitWeighter;
use quick_cache::sync::{Cache, DefaultLifecycle};
use rustix::process::{Resource, getrlimit};

use super::FileReader;

/// A shard has about 20 index runs and a few recent segments.
const MAX_DESCRIPTOR_COUNT: u64 = 2048;
/// The cache takes at most this fraction of the open-file limit.
const OPEN_FILE_LIMIT_DIVISOR: u64 = 8;

pub(super) struct DescriptorCache {
    readers: Cache<String, Arc<dyn FileReader>, UnitWeighter, FixedState>,
    /// The number of finished renames and removals. Locked while `readers` changes.
    change_count: RwLock<u64>,
}

impl DescriptorCache {
    pub fn from_open_file_limit() -> Self {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let capacity = MAX_DESCRIPTOR_COUNT.min(limit / OPEN_FILE_LIMIT_DIVISOR);
        let (hasher, lifecycle) = (FixedState::default(), DefaultLifecycle::default());
        let readers = Cache::with(capacity as usize, capacity, UnitWeighter, hasher, lifecycle);
        Self { readers, change_count: RwLock::default() }
    }

    pub fn get_or_open(
        &self,
        name: &str,
        open_reader: impl FnOnce() -> io::Result<Arc<dyn FileReader>>,
    ) -> io::Result<Arc<dyn FileReader>> {
        if let Some(reader) = self.readers.get(name) {
            return Ok(reader);
        }
        let initial_change_count = *self.change_count.read();
        let reader = open_reader()?;
        // After a change, `reader` may be of a file that has lost `name`.
        let change_count = self.change_count.read();
        if *change_count == initial_change_count {
            self.readers.insert(name.to_owned(), Arc::clone(&reader));
        }
        Ok(reader)
    }

    /// Must follow each rename or removal of `name`, and each rename to it.
    pub fn close_descriptor(&self, name: &str) {
        let mut change_count = self.change_count.write();
        *change_count += 1;
        let reader = self.readers.remove(name);
        // The last close of a removed file frees its blocks, which no lookup should wait for.
        drop((change_count, reader));
    }
}
