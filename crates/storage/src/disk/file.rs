//! [`Disk`] over a real directory.
//!
//! Writes bypass the page cache where the file system allows it, which takes a fraction of the CPU
//! time per byte. Reads go through the page cache. See `journal/library-assumptions.md`.

#![expect(clippy::disallowed_types, reason = "this module is the boundary to the file system")]

use std::fs::{self, File, OpenOptions, Permissions, TryLockError};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::{io, sync::Arc};

use super::descriptor_cache::DescriptorCache;
use super::direct_file::DirectFile;
use super::direct_reader::DirectReader;
use super::{Disk, FileReader, FileWriter, WriteMode};
use crate::StorageError;

pub struct FileDisk {
    path: PathBuf,
    /// Holds the exclusive lock until it is closed.
    directory: File,
    descriptors: DescriptorCache,
}

impl FileDisk {
    /// Creates the directory if necessary, and locks it against other processes.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        create_directory_durably(&path)?;
        let directory = File::open(&path)?;
        directory.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::new(
                io::ErrorKind::ResourceBusy,
                format!("data directory {} is locked by another process", path.display()),
            ),
            TryLockError::Error(error) => error,
        })?;
        // Other users cannot reach the files then. A group keeps any access that an operator gave it.
        let mode = directory.metadata()?.mode();
        if mode & 0o007 != 0 {
            directory.set_permissions(Permissions::from_mode(mode & !0o077))?;
        }
        Ok(Self { path, directory, descriptors: DescriptorCache::from_open_file_limit() })
    }
}

/// Also syncs an existing directory's ancestors: an operator, or a process that was killed before
/// its sync, may have created it.
fn create_directory_durably(path: &Path) -> io::Result<()> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    let device = fs::metadata(path)?.dev();
    for ancestor in fs::canonicalize(path)?.ancestors().skip(1) {
        match File::open(ancestor) {
            Ok(directory) if directory.metadata()?.dev() == device => directory.sync_all()?,
            Err(error) if error.kind() != io::ErrorKind::PermissionDenied => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

impl Disk for FileDisk {
    fn open_writer(&self, name: &str, mode: WriteMode) -> io::Result<Box<dyn FileWriter>> {
        let is_new = mode == WriteMode::Create;
        let path = self.path.join(name);
        let file = OpenOptions::new().write(true).create(is_new).truncate(is_new).open(path)?;
        Ok(Box::new(DirectFile::new(file)?))
    }

    fn open_reader(&self, name: &str) -> io::Result<Arc<dyn FileReader>> {
        Ok(Arc::new(File::open(self.path.join(name))?))
    }

    fn open_shared_reader(&self, name: &str) -> io::Result<Arc<dyn FileReader>> {
        self.descriptors.get_or_open(name, || self.open_reader(name))
    }

    fn open_uncached_reader(&self, name: &str) -> io::Result<Arc<dyn FileReader>> {
        let file = File::open(self.path.join(name))?;
        Ok(Arc::new(DirectReader(DirectFile::new(file)?)))
    }

    fn list_files(&self, prefix: &str) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let name = entry?.file_name().into_string().ok();
            names.extend(name.filter(|name| name.starts_with(prefix)));
        }
        names.sort_unstable();
        Ok(names)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let result = fs::remove_file(self.path.join(name));
        self.descriptors.close_descriptor(name);
        match result {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let result = fs::rename(self.path.join(old_name), self.path.join(new_name));
        for name in [old_name, new_name] {
            self.descriptors.close_descriptor(name);
        }
        result
    }

    fn link_file(&self, name: &str, link_name: &str) -> io::Result<()> {
        fs::hard_link(self.path.join(name), self.path.join(link_name))
    }

    fn sync_directory(&self) -> Result<(), StorageError> {
        self.directory.sync_all().map_err(StorageError::Io)
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        let statistics = rustix::fs::fstatvfs(&self.directory)?;
        Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }
}

impl FileReader for File {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    #[cfg(target_os = "linux")]
    fn try_read_at(&self, offset: u64, buffer: &mut [u8]) -> bool {
        let (length, flags) = (buffer.len(), rustix::io::ReadWriteFlags::NOWAIT);
        rustix::io::preadv2(self, &mut [io::IoSliceMut::new(buffer)], offset, flags) == Ok(length)
    }

    #[cfg(target_os = "linux")]
    fn prefetch_range(&self, range: std::ops::Range<u64>) {
        if let Some(length) = std::num::NonZeroU64::new(range.end - range.start) {
            rustix::fs::fadvise(self, range.start, Some(length), rustix::fs::Advice::WillNeed).ok();
        }
    }
}
