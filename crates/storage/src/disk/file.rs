//! [`Disk`] over a real directory.
//!
//! Writes bypass the page cache where the file system allows it, which takes a fraction of the CPU
//! time per byte. Reads go through the page cache.

#![expect(clippy::disallowed_types, reason = "this module is the boundary to the file system")]

use std::fs::{self, File, OpenOptions, TryLockError};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::{io, sync::Arc};

use super::direct_reader::DirectReader;
use super::{Disk, FileReader, FileWriter, WriteMode, assert_page_alignment};
use crate::StorageError;

pub struct FileDisk {
    path: PathBuf,
    /// Holds the exclusive lock until it is closed.
    directory: File,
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
        Ok(Self { path, directory })
    }
}

fn create_directory_durably(path: &Path) -> io::Result<()> {
    let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    fs::create_dir_all(path)?;
    path.ancestors()
        .skip(1)
        .take(missing_count)
        .try_for_each(|parent| File::open(parent)?.sync_all())
}

#[cfg(target_os = "linux")]
fn enable_direct_io(file: &File) -> io::Result<()> {
    use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};
    match fcntl_setfl(file, fcntl_getfl(file)? | OFlags::DIRECT) {
        // EINVAL means that the file system has no direct I/O, so the file stays buffered.
        Ok(()) | Err(rustix::io::Errno::INVAL) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

#[cfg(not(target_os = "linux"))]
fn enable_direct_io(_file: &File) -> io::Result<()> {
    Ok(())
}

impl Disk for FileDisk {
    fn open_writer(&self, name: &str, mode: WriteMode) -> io::Result<Box<dyn FileWriter>> {
        let is_new = mode == WriteMode::Create;
        let path = self.path.join(name);
        let file = OpenOptions::new().write(true).create(is_new).truncate(is_new).open(path)?;
        enable_direct_io(&file)?;
        Ok(Box::new(file))
    }

    fn open_reader(&self, name: &str) -> io::Result<Arc<dyn FileReader>> {
        Ok(Arc::new(File::open(self.path.join(name))?))
    }

    fn open_uncached_reader(&self, name: &str) -> io::Result<Arc<dyn FileReader>> {
        let file = File::open(self.path.join(name))?;
        enable_direct_io(&file)?;
        Ok(Arc::new(DirectReader(file)))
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
        match fs::remove_file(self.path.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        fs::rename(self.path.join(old_name), self.path.join(new_name))
    }

    fn sync_directory(&self) -> Result<(), StorageError> {
        self.directory.sync_all().map_err(StorageError::Io)
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        let statistics = rustix::fs::fstatvfs(&self.directory)?;
        Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }
}

impl FileWriter for File {
    fn write_pages(&mut self, offset: u64, pages: &[u8]) -> io::Result<()> {
        assert_page_alignment(offset, pages);
        self.write_all_at(pages, offset)
    }

    fn sync_data(&mut self) -> Result<(), StorageError> {
        File::sync_data(self).map_err(StorageError::Io)
    }
}

impl FileReader for File {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }
}
