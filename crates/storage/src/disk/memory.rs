//! A seeded in-memory [`Disk`] with fault injection, for tests and the simulator.
//!
//! It guarantees no more than the [`Disk`] contract does: a crash keeps, drops or scrambles each
//! unsynced sector, and keeps an arbitrary subset of the unsynced directory changes.

use std::{collections::BTreeMap, io, ops::Range, sync::Arc};

use parking_lot::{Mutex, MutexGuard};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IteratorRandom};

use super::{Disk, FileReader, FileWriter, PAGE_BYTES, WriteMode, assert_page_alignment};
use crate::StorageError;

const SECTOR_BYTES: usize = 512;
const DEFAULT_CAPACITY_BYTES: u64 = 1 << 40;

/// Clones refer to the same disk. [`MemoryDisk::create_deep_copy`] makes an independent one.
#[derive(Clone)]
pub struct MemoryDisk(Arc<Mutex<DiskState>>);

type SharedInode = Arc<Mutex<Inode>>;

struct DiskState {
    random: SmallRng,
    /// Separate from `random`, so that the faults of a seed do not depend on the number of salts.
    salt_random: SmallRng,
    files: BTreeMap<String, SharedInode>,
    durable_files: BTreeMap<String, SharedInode>,
    unsynced_changes: Vec<DirectoryChange>,
    capacity_bytes: u64,
    operation_count: u64,
    /// Operations fail once `operation_count` exceeds this.
    operation_limit: u64,
}

/// A creation, a removal, or both at once for a rename.
struct DirectoryChange {
    removed_name: Option<String>,
    added_file: Option<(String, SharedInode)>,
}

impl DirectoryChange {
    fn apply_to(&self, files: &mut BTreeMap<String, SharedInode>) {
        if let Some(name) = &self.removed_name {
            files.remove(name);
        }
        files.extend(self.added_file.clone());
    }
}

#[derive(Clone, Default)]
struct Inode {
    bytes: Vec<u8>,
    durable_length: usize,
    /// A read that includes this offset fails with `EIO`.
    unreadable_offset: Option<u64>,
    /// Oldest first: the range of each write, and the bytes that it replaced.
    unsynced_writes: Vec<(Range<usize>, Vec<u8>)>,
}

impl Inode {
    fn write_bytes(&mut self, offset: usize, bytes: &[u8]) {
        let range = offset..offset + bytes.len();
        self.bytes.resize(self.bytes.len().max(range.end), 0);
        self.unsynced_writes.push((range.clone(), self.bytes[range.clone()].to_vec()));
        self.bytes[range].copy_from_slice(bytes);
    }

    fn mark_durable(&mut self) {
        self.durable_length = self.bytes.len();
        self.unsynced_writes.clear();
    }

    fn revert_unsynced_writes(&mut self) {
        for (range, old_bytes) in self.unsynced_writes.drain(..).rev() {
            self.bytes[range].copy_from_slice(&old_bytes);
        }
        self.bytes.truncate(self.durable_length);
    }

    fn simulate_crash(&mut self, random: &mut SmallRng) {
        for (range, old_bytes) in self.unsynced_writes.drain(..).rev() {
            let loss_probability = [0.0, 0.1, 0.5, 1.0][random.random_range(0..4)];
            let sectors = self.bytes[range].chunks_mut(SECTOR_BYTES);
            for (sector, old_sector) in sectors.zip(old_bytes.chunks(SECTOR_BYTES)) {
                match (random.random_bool(loss_probability), random.random_bool(0.1)) {
                    (false, _) => {}
                    (true, false) => sector.copy_from_slice(old_sector),
                    (true, true) => random.fill(sector),
                }
            }
        }
        if self.bytes.len() > self.durable_length && random.random_bool(0.3) {
            self.bytes.truncate(random.random_range(self.durable_length..self.bytes.len()));
        }
        self.mark_durable();
    }
}

impl DiskState {
    fn get_file(&self, name: &str) -> io::Result<SharedInode> {
        let error = || io::Error::new(io::ErrorKind::NotFound, format!("no file {name}"));
        self.files.get(name).cloned().ok_or_else(error)
    }

    fn change_directory(&mut self, removed_name: Option<&str>, added: Option<(&str, SharedInode)>) {
        let change = DirectoryChange {
            removed_name: removed_name.map(str::to_owned),
            added_file: added.map(|(name, inode)| (name.to_owned(), inode)),
        };
        change.apply_to(&mut self.files);
        self.unsynced_changes.push(change);
    }

    fn get_used_bytes(&self) -> u64 {
        self.files.values().map(|inode| inode.lock().bytes.len() as u64).sum()
    }

    fn get_free_bytes(&self) -> u64 {
        self.capacity_bytes.saturating_sub(self.get_used_bytes())
    }
}

impl MemoryDisk {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(DiskState {
            random: SmallRng::seed_from_u64(seed),
            salt_random: SmallRng::seed_from_u64(!seed),
            files: BTreeMap::new(),
            durable_files: BTreeMap::new(),
            unsynced_changes: Vec::new(),
            capacity_bytes: DEFAULT_CAPACITY_BYTES,
            operation_count: 0,
            operation_limit: u64::MAX,
        })))
    }

    /// Simulates a power loss, and ends an injected failure. Files opened earlier are detached.
    pub fn crash(&self) {
        let state = &mut *self.0.lock();
        let survival_probability = [0.0, 0.5, 1.0][state.random.random_range(0..3)];
        for change in state.unsynced_changes.drain(..) {
            if state.random.random_bool(survival_probability) {
                change.apply_to(&mut state.durable_files);
            }
        }
        for shared_inode in state.durable_files.values_mut() {
            let mut inode = shared_inode.lock().clone();
            inode.simulate_crash(&mut state.random);
            *shared_inode = Arc::new(Mutex::new(inode));
        }
        state.files = state.durable_files.clone();
        state.operation_limit = u64::MAX;
    }

    /// Lets `operation_count` more operations succeed and fails all later ones, which simulates a
    /// crash in the middle of a job. Follow it with `crash` or `clear_failure`.
    pub fn fail_after_operations(&self, operation_count: u64) {
        let mut state = self.0.lock();
        state.operation_limit = state.operation_count.saturating_add(operation_count);
    }

    /// Ends an injected failure and keeps unsynced data, as when only the process was killed.
    pub fn clear_failure(&self) {
        self.0.lock().operation_limit = u64::MAX;
    }

    /// Returns whether an injected failure has already failed an operation.
    pub fn has_failed(&self) -> bool {
        let state = self.0.lock();
        state.operation_count > state.operation_limit
    }

    pub fn get_operation_count(&self) -> u64 {
        self.0.lock().operation_count
    }

    /// Returns an independent disk on which the currently visible content is durable.
    pub fn create_deep_copy(&self) -> Self {
        let seed = self.0.lock().random.random();
        Self::from_files(&self.0.lock().files, seed, |_| {})
    }

    /// Returns an independent disk with only the synced content. It does not advance this disk's
    /// random sequence.
    pub fn create_synced_copy(&self) -> Self {
        Self::from_files(&self.0.lock().durable_files, 0, Inode::revert_unsynced_writes)
    }

    fn from_files(
        files: &BTreeMap<String, SharedInode>,
        seed: u64,
        prepare_inode: fn(&mut Inode),
    ) -> Self {
        let copy = Self::new(seed);
        let mut copy_state = copy.0.lock();
        for (name, inode) in files {
            let mut inode = inode.lock().clone();
            prepare_inode(&mut inode);
            inode.mark_durable();
            copy_state.files.insert(name.clone(), Arc::new(Mutex::new(inode)));
        }
        copy_state.durable_files = copy_state.files.clone();
        drop(copy_state);
        copy
    }

    /// Durably replaces the files whose names start with `prefix` by those of `source`.
    pub fn replace_files(&self, prefix: &str, source: &Self) {
        let mut files = source.create_deep_copy().0.lock().files.clone();
        files.retain(|name, _| name.starts_with(prefix));
        let state = &mut *self.0.lock();
        for own_files in [&mut state.files, &mut state.durable_files] {
            own_files.retain(|name, _| !name.starts_with(prefix));
            own_files.extend(files.clone());
        }
    }

    /// Changes a random range of up to two pages in a random non-empty file whose name starts with
    /// `prefix`. Returns the file's name.
    pub fn corrupt_random_range(&self, prefix: &str) -> Option<String> {
        let DiskState { files, random, .. } = &mut *self.0.lock();
        let (name, inode) = files
            .iter()
            .filter(|(name, inode)| name.starts_with(prefix) && !inode.lock().bytes.is_empty())
            .choose(random)?;
        let bytes = &mut inode.lock().bytes;
        let offset = random.random_range(0..bytes.len());
        let length = [1, 64, SECTOR_BYTES, 2 * PAGE_BYTES][random.random_range(0..4)];
        for byte in bytes[offset..].iter_mut().take(length) {
            *byte ^= random.random_range(1..=u8::MAX);
        }
        Some(name.clone())
    }

    /// Inverts one byte. Panics if the file or the offset does not exist.
    pub fn corrupt_byte(&self, name: &str, offset: usize) {
        self.0.lock().files[name].lock().bytes[offset] ^= u8::MAX;
    }

    /// Makes every read of the byte at `offset` fail with `EIO`. Panics if the file does not exist.
    pub fn set_unreadable_offset(&self, name: &str, offset: Option<u64>) {
        self.0.lock().files[name].lock().unreadable_offset = offset;
    }

    /// Writes that would raise the total size of all files above `capacity_bytes` fail.
    pub fn set_capacity_bytes(&self, capacity_bytes: u64) {
        self.0.lock().capacity_bytes = capacity_bytes;
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.0.lock().get_used_bytes()
    }

    /// Lists all files without counting as an operation, also after an injected failure.
    pub fn peek_file_names(&self) -> Vec<String> {
        self.0.lock().files.keys().cloned().collect()
    }

    fn begin_operation(&self) -> io::Result<MutexGuard<'_, DiskState>> {
        let mut state = self.0.lock();
        state.operation_count += 1;
        if state.operation_count > state.operation_limit {
            return Err(io::Error::other("injected disk failure"));
        }
        Ok(state)
    }
}

impl Disk for MemoryDisk {
    fn open_writer(&self, name: &str, mode: WriteMode) -> io::Result<Box<dyn FileWriter>> {
        let mut state = self.begin_operation()?;
        if mode == WriteMode::Create {
            state.change_directory(None, Some((name, SharedInode::default())));
        }
        Ok(Box::new(MemoryFile { disk: self.clone(), inode: state.get_file(name)? }))
    }

    fn open_reader(&self, name: &str) -> io::Result<Arc<dyn FileReader>> {
        let inode = self.begin_operation()?.get_file(name)?;
        Ok(Arc::new(MemoryFile { disk: self.clone(), inode }))
    }

    fn list_files(&self, prefix: &str) -> io::Result<Vec<String>> {
        let state = self.begin_operation()?;
        Ok(state.files.keys().filter(|name| name.starts_with(prefix)).cloned().collect())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.begin_operation()?.change_directory(Some(name), None);
        Ok(())
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let mut state = self.begin_operation()?;
        let inode = state.get_file(old_name)?;
        state.change_directory(Some(old_name), Some((new_name, inode)));
        Ok(())
    }

    fn link_file(&self, name: &str, link_name: &str) -> io::Result<()> {
        let mut state = self.begin_operation()?;
        let inode = state.get_file(name)?;
        state.change_directory(None, Some((link_name, inode)));
        Ok(())
    }

    fn sync_directory(&self) -> Result<(), StorageError> {
        let state = &mut *self.begin_operation()?;
        for change in state.unsynced_changes.drain(..) {
            change.apply_to(&mut state.durable_files);
        }
        Ok(())
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        Ok(self.begin_operation()?.get_free_bytes())
    }

    fn generate_salt(&self) -> u64 {
        self.0.lock().salt_random.random()
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    inode: SharedInode,
}

impl FileWriter for MemoryFile {
    fn write_pages(&mut self, offset: u64, pages: &[u8]) -> io::Result<()> {
        assert_page_alignment(offset, pages);
        let free_bytes = self.disk.begin_operation()?.get_free_bytes();
        let mut inode = self.inode.lock();
        let limit = (inode.bytes.len() as u64).saturating_add(free_bytes).saturating_sub(offset);
        if pages.len() as u64 <= limit {
            inode.write_bytes(offset as usize, pages);
            return Ok(());
        }
        // A full disk still accepts the pages that fit.
        inode.write_bytes(offset as usize, &pages[..limit as usize / PAGE_BYTES * PAGE_BYTES]);
        Err(io::ErrorKind::StorageFull.into())
    }

    fn truncate_file(&mut self, length: u64) -> io::Result<()> {
        let _state = self.disk.begin_operation()?;
        let (mut inode, length) = (self.inode.lock(), length as usize);
        inode.bytes.truncate(length);
        inode.durable_length = inode.durable_length.min(length);
        inode.unsynced_writes.retain_mut(|(range, _)| {
            range.end = range.end.min(length);
            range.start < range.end
        });
        Ok(())
    }

    fn sync_data(&mut self) -> Result<(), StorageError> {
        let _state = self.disk.begin_operation()?;
        self.inode.lock().mark_durable();
        Ok(())
    }
}

impl FileReader for MemoryFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let _state = self.disk.begin_operation()?;
        let inode = self.inode.lock();
        let range = offset..offset.saturating_add(buffer.len() as u64);
        if inode.unreadable_offset.is_some_and(|offset| range.contains(&offset)) {
            return Err(rustix::io::Errno::IO.into());
        }
        let bytes = inode.bytes.get(offset as usize..).and_then(|tail| tail.get(..buffer.len()));
        buffer.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        let _state = self.disk.begin_operation()?;
        Ok(self.inode.lock().bytes.len() as u64)
    }
}
