//! Serves reads of the most recently written bytes from memory.
//!
//! Direct writes leave nothing in the page cache. But IDs that waited some seconds in a client are
//! checked against just those files, and a disk read per false positive would slow execution exactly
//! when a backlog has to drain. See `journal/late-ids.md`.

use std::collections::{BTreeMap, VecDeque};
use std::{io, ops::Range, sync::Arc};

use bytes::{BufMut, Bytes};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_128;

use super::{Disk, FileReader, FileWriter, WriteMode};
use crate::{StorageError, atomic_file::TEMPORARY_SUFFIX};

/// A write above this share of the capacity is not kept, so that it cannot evict all others.
const MAX_WRITE_SHARE: usize = 8;
/// Shorter ranges are copied with their neighbors, which bounds the number of slices.
const MIN_SHARED_BYTES: usize = 16 << 10;

/// Keeps a copy of the bytes that a writer of a selected file wrote sequentially, once it has synced
/// and closed the file.
pub(crate) struct RecentFileCache {
    disk: Arc<dyn Disk>,
    is_selected: fn(&str) -> bool,
    files: Arc<Mutex<RecentFiles>>,
}

/// Names have long common prefixes, so comparing them would take most of a search.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct NameHash(u128);

impl NameHash {
    fn new(name: &str) -> Self {
        Self(xxh3_128(name.as_bytes()))
    }
}

#[derive(Default)]
struct RecentFiles {
    contents: BTreeMap<NameHash, Arc<FileContent>>,
    /// The file of each write in `contents`, oldest first.
    names: VecDeque<NameHash>,
    used_bytes: usize,
    capacity_bytes: usize,
}

/// The offset and the bytes of each write, without gaps.
#[derive(Clone, Default)]
struct FileContent(Vec<(usize, Bytes)>);

struct CachedReader {
    content: Arc<FileContent>,
    file: Arc<dyn FileReader>,
}

struct CopyingWriter {
    writer: Box<dyn FileWriter>,
    name: NameHash,
    /// `None` once the writes cannot be kept.
    content: Option<FileContent>,
    /// The offset and the bytes of each shared range that is not yet written, ascending.
    shared_ranges: VecDeque<(usize, Bytes)>,
    is_synced: bool,
    max_copy_bytes: usize,
    files: Arc<Mutex<RecentFiles>>,
}

impl RecentFileCache {
    pub fn new(disk: Arc<dyn Disk>, capacity_bytes: usize, is_selected: fn(&str) -> bool) -> Self {
        let files = RecentFiles { capacity_bytes, ..RecentFiles::default() };
        Self { disk, is_selected, files: Arc::new(Mutex::new(files)) }
    }

    fn find_content(&self, name: &str) -> Option<Arc<FileContent>> {
        let name = NameHash::new(name);
        self.files.lock().contents.get(&name).cloned()
    }
}

fn wrap_reader(
    content: Option<Arc<FileContent>>,
    file: Arc<dyn FileReader>,
) -> Arc<dyn FileReader> {
    match content {
        Some(content) => Arc::new(CachedReader { content, file }),
        None => file,
    }
}

impl Disk for RecentFileCache {
    fn open_writer(&self, name: &str, mode: WriteMode) -> io::Result<Box<dyn FileWriter>> {
        // A temporary file that takes several writers is the output of a large merge.
        let is_merge = mode == WriteMode::Overwrite && name.ends_with(TEMPORARY_SUFFIX);
        if mode == WriteMode::Create || is_merge {
            self.files.lock().remove_content(NameHash::new(name));
        }
        let writer = self.disk.open_writer(name, mode)?;
        let is_kept = !is_merge && (self.is_selected)(name);
        Ok(Box::new(CopyingWriter {
            writer,
            name: NameHash::new(name),
            content: is_kept.then(FileContent::default),
            shared_ranges: VecDeque::new(),
            is_synced: false,
            max_copy_bytes: self.files.lock().capacity_bytes / MAX_WRITE_SHARE,
            files: Arc::clone(&self.files),
        }))
    }

    fn open_reader(&self, name: &str) -> io::Result<Arc<dyn FileReader>> {
        Ok(wrap_reader(self.find_content(name), self.disk.open_reader(name)?))
    }

    fn open_shared_reader(&self, name: &str) -> io::Result<Arc<dyn FileReader>> {
        Ok(wrap_reader(self.find_content(name), self.disk.open_shared_reader(name)?))
    }

    fn open_uncached_reader(&self, name: &str) -> io::Result<Arc<dyn FileReader>> {
        self.disk.open_uncached_reader(name)
    }

    fn find_cached_bytes(&self, name: &str, range: Range<u64>) -> Option<Bytes> {
        let content = self.find_content(name)?;
        let slices = content.find_slices(range.start as usize..range.end as usize)?;
        slices.reduce(|head, tail| [head, tail].concat().into())
    }

    fn list_files(&self, prefix: &str) -> io::Result<Vec<String>> {
        self.disk.list_files(prefix)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.files.lock().remove_content(NameHash::new(name));
        self.disk.remove_file(name)
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let [old_hash, new_hash] = [old_name, new_name].map(NameHash::new);
        self.files.lock().remove_content(new_hash);
        self.disk.rename_file(old_name, new_name)?;
        let files = &mut *self.files.lock();
        if let Some(content) = files.contents.remove(&old_hash) {
            files.contents.insert(new_hash, content);
            files.names.iter_mut().filter(|name| **name == old_hash).for_each(|it| *it = new_hash);
        }
        Ok(())
    }

    fn link_file(&self, name: &str, link_name: &str) -> io::Result<()> {
        self.disk.link_file(name, link_name)
    }

    fn sync_directory(&self) -> Result<(), StorageError> {
        self.disk.sync_directory()
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        self.disk.get_free_bytes()
    }

    fn generate_salt(&self) -> u64 {
        self.disk.generate_salt()
    }
}

impl RecentFiles {
    fn append_content(&mut self, name: NameHash, appended: FileContent) {
        let start = appended.get_range().start;
        if self.contents.get(&name).is_some_and(|content| content.get_range().end != start) {
            self.remove_content(name);
        }
        self.used_bytes += appended.get_range().len();
        self.names.extend(appended.0.iter().map(|_| name));
        Arc::make_mut(self.contents.entry(name).or_default()).0.extend(appended.0);
        while self.used_bytes > self.capacity_bytes {
            self.remove_oldest_write();
        }
    }

    fn remove_oldest_write(&mut self) {
        let name = self.names.pop_front().expect("used bytes belong to a write");
        let content = Arc::make_mut(self.contents.get_mut(&name).expect("a write has content"));
        self.used_bytes -= content.0.remove(0).1.len();
        if content.0.is_empty() {
            self.contents.remove(&name);
        }
    }

    fn remove_content(&mut self, name: NameHash) {
        if let Some(content) = self.contents.remove(&name) {
            self.names.retain(|&other| other != name);
            self.used_bytes -= content.get_range().len();
        }
    }

    /// Called before the bytes from `offset` on change.
    fn invalidate_content(&mut self, name: NameHash, offset: usize) {
        if self.contents.get(&name).is_some_and(|content| offset < content.get_range().end) {
            self.remove_content(name);
        }
    }
}

impl FileContent {
    /// Returns the consecutive slices of `range`, if it has all of it.
    fn find_slices(&self, range: Range<usize>) -> Option<impl Iterator<Item = Bytes>> {
        let Range { start, end } = range;
        let first_index = self.0.partition_point(|(offset, bytes)| offset + bytes.len() <= start);
        let writes = self.0[first_index..].iter().take_while(move |(offset, _)| *offset < end);
        let slices = writes.map(move |(offset, bytes)| {
            bytes.slice(start.saturating_sub(*offset)..bytes.len().min(end - offset))
        });
        (self.get_range().start <= start && end <= self.get_range().end).then_some(slices)
    }

    /// Fills `buffer`, if it has all those bytes.
    fn copy_bytes(&self, offset: u64, mut buffer: &mut [u8]) -> bool {
        let start = offset as usize;
        let slices = self.find_slices(start..start.saturating_add(buffer.len()));
        slices.map(|slices| slices.for_each(|slice| buffer.put_slice(&slice))).is_some()
    }

    fn get_range(&self) -> Range<usize> {
        let end = self.0.last().map_or(0, |(offset, bytes)| offset + bytes.len());
        self.0.first().map_or(0, |(offset, _)| *offset)..end
    }
}

impl FileReader for CachedReader {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if self.content.copy_bytes(offset, buffer) {
            Ok(())
        } else {
            self.file.read_at(offset, buffer)
        }
    }

    fn try_read_at(&self, offset: u64, buffer: &mut [u8]) -> bool {
        self.content.copy_bytes(offset, buffer) || self.file.try_read_at(offset, buffer)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn prefetch_range(&self, range: Range<u64>) {
        if range.start < self.content.get_range().start as u64 {
            self.file.prefetch_range(range);
        }
    }
}

impl FileWriter for CopyingWriter {
    fn write_pages(&mut self, offset: u64, pages: &[u8]) -> io::Result<()> {
        let content = self.content.take();
        self.is_synced = false;
        self.files.lock().invalidate_content(self.name, offset as usize);
        self.writer.write_pages(offset, pages)?;
        let offset = offset as usize;
        self.content = content.filter(|content| {
            let range = content.get_range();
            (range.is_empty() || range.end == offset)
                && range.len() + pages.len() <= self.max_copy_bytes
        });
        let Some(content) = &mut self.content else {
            self.shared_ranges.clear();
            return Ok(());
        };
        let (mut start, end) = (offset, offset + pages.len());
        while start < end {
            let bytes = match self.shared_ranges.front_mut() {
                Some((shared_start, bytes)) if *shared_start == start => {
                    *shared_start += bytes.len().min(end - start);
                    bytes.split_to(*shared_start - start)
                }
                next_range => {
                    let copy_end = next_range.map_or(end, |range| range.0.min(end));
                    // The heap reuses the pages of evicted copies. A mapping would fault new ones.
                    Bytes::copy_from_slice(&pages[start - offset..copy_end - offset])
                }
            };
            self.shared_ranges.pop_front_if(|range| range.1.is_empty());
            start += bytes.len();
            content.0.push((start - bytes.len(), bytes));
        }
        Ok(())
    }

    fn share_bytes(&mut self, offset: u64, bytes: &Bytes) {
        // Bytes that have no other owner are copied, in pieces that later copies can reuse.
        if self.content.is_some() && bytes.len() >= MIN_SHARED_BYTES && !bytes.is_unique() {
            self.shared_ranges.push_back((offset as usize, bytes.clone()));
        }
    }

    fn truncate_file(&mut self, length: u64) -> io::Result<()> {
        self.files.lock().invalidate_content(self.name, length as usize);
        self.content.take_if(|content| (length as usize) < content.get_range().end);
        self.writer.truncate_file(length)
    }

    fn sync_data(&mut self) -> Result<(), StorageError> {
        self.writer.sync_data()?;
        self.is_synced = true;
        Ok(())
    }
}

impl Drop for CopyingWriter {
    fn drop(&mut self) {
        if let Some(content) =
            self.content.take().filter(|content| self.is_synced && !content.0.is_empty())
        {
            self.files.lock().append_content(self.name, content);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::SequentialWriter;
    use crate::{MemoryDisk, PAGE_BYTES, read_atomic_file, write_atomic_file};

    #[test]
    fn newest_files_are_read_from_memory_until_replaced_or_removed() {
        let disk = Arc::new(MemoryDisk::new(1));
        let cache =
            RecentFileCache::new(disk.clone(), 8 * PAGE_BYTES, |name| !name.starts_with('9'));
        for index in (0..=10u8).chain([5]) {
            write_atomic_file(&cache, &index.to_string(), &[index; 100]).unwrap();
        }
        write_atomic_file(&cache, "6", b"replacement").unwrap();
        cache.remove_file("7").unwrap();
        for name in disk.list_files("").unwrap() {
            disk.corrupt_byte(&name, 0);
        }

        let read_file = |name| read_atomic_file(&cache, name).unwrap();
        assert_eq!(read_file("10"), Some(vec![10; 100]));
        assert_eq!(read_file("6"), Some(b"replacement".to_vec()));
        assert_eq!(read_file("7"), None);
        for name in ["0", "9"] {
            assert!(read_atomic_file(&cache, name).is_err(), "file {name} was read from memory");
        }
    }

    #[test]
    fn shared_bytes_are_kept_without_a_copy() {
        let cache = RecentFileCache::new(Arc::new(MemoryDisk::new(1)), 64 << 20, |_| true);
        let expected = Bytes::from_iter((0..1_000_000_u32).map(|index| (index % 251) as u8));
        let mut writer = SequentialWriter::create(&cache, "file").unwrap();
        let offsets = [0, 100, 20_000, 300_000, 300_007, 524_288, 1_000_000];
        for &[start, end] in offsets.array_windows() {
            writer.append_shared_bytes(&expected.slice(start..end)).unwrap();
        }
        writer.finish().unwrap();
        assert_eq!(cache.find_cached_bytes("file", 0..1_000_000), Some(expected.clone()));
        let is_shared = |offset: usize| {
            let bytes = cache.find_cached_bytes("file", offset as u64..offset as u64 + 1).unwrap();
            bytes.as_ptr() == expected[offset..].as_ptr()
        };
        let actual = [99, 100, 299_999, 300_000, 300_007, 999_999].map(is_shared);
        assert_eq!(actual, [false, true, true, false, true, true]);
    }

    #[test]
    fn newest_appends_are_read_from_memory_until_truncated() {
        let disk = Arc::new(MemoryDisk::new(1));
        let cache = RecentFileCache::new(disk.clone(), 8 * PAGE_BYTES, |_| true);
        SequentialWriter::create(&cache, "file").unwrap();
        for index in 0..10 {
            let offset = usize::from(index) * PAGE_BYTES;
            let mut writer = SequentialWriter::resume(&cache, "file", offset as u64).unwrap();
            writer.append_bytes(&[index; PAGE_BYTES]).unwrap();
            writer.finish().unwrap();
            disk.corrupt_byte("file", offset);
        }
        // Reads the last byte of the previous page, and the first byte of the page.
        let read_boundary = |page_index: usize| {
            let (mut bytes, offset) = ([0; 2], (page_index * PAGE_BYTES - 1) as u64);
            let result = cache.open_reader("file").unwrap().read_at(offset, &mut bytes);
            result.map(|()| bytes).map_err(|error| error.kind())
        };
        assert_eq!([2, 3, 9].map(read_boundary), [Ok([1, !2]), Ok([2, 3]), Ok([8, 9])]);
        assert_eq!(read_boundary(10), Err(io::ErrorKind::UnexpectedEof));
        SequentialWriter::resume(&cache, "file", 9 * PAGE_BYTES as u64).unwrap();
        assert_eq!(read_boundary(9), Err(io::ErrorKind::UnexpectedEof));
    }
}
