//! A [`Disk`] that lets recovery run on a directory without changing it.

use std::{collections::BTreeMap, io, sync::Arc};

use parking_lot::Mutex;

use super::{Disk, FileReader, FileWriter, WriteMode};
use crate::StorageError;

/// Renames, links and removes files only in memory. A write fails as on a full disk, which recovery
/// tolerates.
pub struct ReadOnlyDisk {
    disk: Arc<dyn Disk>,
    /// Each file's name on `disk`, by its current name.
    stored_names: Mutex<BTreeMap<String, String>>,
}

impl ReadOnlyDisk {
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let names = disk.list_files("")?.into_iter().map(|name| (name.clone(), name));
        Ok(Self { stored_names: Mutex::new(names.collect()), disk })
    }

    fn get_stored_name(&self, name: &str) -> io::Result<String> {
        self.stored_names.lock().get(name).cloned().ok_or(io::ErrorKind::NotFound.into())
    }
}

struct FailingWriter;

fn reject_change() -> io::Result<()> {
    Err(io::Error::new(io::ErrorKind::StorageFull, "the directory is open for reading only"))
}

impl Disk for ReadOnlyDisk {
    fn open_writer(&self, _: &str, _: WriteMode) -> io::Result<Box<dyn FileWriter>> {
        Ok(Box::new(FailingWriter))
    }

    fn open_reader(&self, name: &str) -> io::Result<Arc<dyn FileReader>> {
        self.disk.open_reader(&self.get_stored_name(name)?)
    }

    fn list_files(&self, prefix: &str) -> io::Result<Vec<String>> {
        Ok(self
            .stored_names
            .lock()
            .keys()
            .filter(|name| name.starts_with(prefix))
            .cloned()
            .collect())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.stored_names.lock().remove(name);
        Ok(())
    }

    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        self.link_file(name, new_name)?;
        self.remove_file(name)
    }

    fn link_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        let stored_name = self.get_stored_name(name)?;
        self.stored_names.lock().insert(new_name.to_owned(), stored_name);
        Ok(())
    }

    fn sync_directory(&self) -> Result<(), StorageError> {
        Ok(())
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        Ok(0)
    }
}

impl FileWriter for FailingWriter {
    fn write_pages(&mut self, _: u64, _: &[u8]) -> io::Result<()> {
        reject_change()
    }

    fn truncate_file(&mut self, _: u64) -> io::Result<()> {
        reject_change()
    }

    fn sync_data(&mut self) -> Result<(), StorageError> {
        Ok(())
    }
}
