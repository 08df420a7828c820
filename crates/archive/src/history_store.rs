//! Adapts [`Archive`] to the interface through which `storage` reads and writes history.

use std::{io, ops::Range, sync::Arc};

use bytes::Bytes;
use mergeledger_storage::{ObjectStore, ObjectVersion};

use crate::{Archive, ArchiveError};

impl ObjectStore for Archive {
    fn create_object(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        Archive::create_object(self, name, bytes).map_err(convert_error)
    }

    fn overwrite_object(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        Archive::overwrite_object(self, name, bytes).map_err(convert_error)
    }

    fn create_top_directory(&self, name: &str) -> io::Result<()> {
        Archive::create_top_directory(self, name).map_err(convert_error)
    }

    fn read_object(&self, name: &str) -> io::Result<Bytes> {
        Archive::read_object(self, name).map_err(convert_error)
    }

    fn read_object_range(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.read_range(name, range).map_err(convert_error)
    }

    fn delete_object(&self, name: &str) -> io::Result<()> {
        Archive::delete_object(self, name).map_err(convert_error)
    }

    fn list_object_names(&self, directory: &str) -> io::Result<Vec<String>> {
        let entries = self.list_objects(directory).map_err(convert_error)?;
        Ok(entries.into_iter().map(|entry| entry.name).collect())
    }

    fn get_object_version(&self, name: &str) -> io::Result<ObjectVersion> {
        Archive::get_object_version(self, name).map_err(convert_error)
    }

    fn create_paced_handle(&self) -> Option<Arc<dyn ObjectStore>> {
        Some(Arc::new(self.with_pacing()))
    }
}

pub(crate) fn convert_error(error: ArchiveError) -> io::Error {
    match error {
        ArchiveError::NotFound(_) => io::ErrorKind::NotFound.into(),
        ArchiveError::AlreadyExists(_) => io::ErrorKind::AlreadyExists.into(),
        ArchiveError::Truncated(_) => io::ErrorKind::UnexpectedEof.into(),
        ArchiveError::Unreadable { message, .. } => {
            io::Error::new(io::ErrorKind::InvalidData, message)
        }
        ArchiveError::Unavailable { message, .. } | ArchiveError::Configuration(message) => {
            io::Error::other(message)
        }
    }
}
