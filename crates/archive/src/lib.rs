//! Objects in a directory or an S3-compatible store. This crate does not interpret them.
//!
//! A write is atomic, and durable when it returns. Every call blocks, may be made from any thread,
//! and fails once it has made no progress for the timeout.

mod backend;
mod directory;
mod history_store;
mod location;
mod pacing;
mod progress;
mod s3;

use std::time::{Duration, Instant};
use std::{io, num::NonZeroUsize, ops::Range, sync::Arc, thread};

use bytes::Bytes;
use mergeledger_storage::ObjectVersion;

use self::backend::{Backend, WriteMode};
pub use self::location::ArchiveUrl;
use self::{directory::DirectoryBackend, location::Location};
use self::{pacing::TransferRate, progress::ProgressMonitor, s3::S3Backend};

const DEFAULT_PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    #[error("{0}")]
    Configuration(String),
    #[error("archive object {0} is missing")]
    NotFound(String),
    #[error("archive object {0} already exists with other content")]
    AlreadyExists(String),
    #[error("archive object {0} is truncated")]
    Truncated(String),
    #[error("archive object {name} is corrupt: {message}")]
    Unreadable { name: String, message: String },
    /// A write may have taken effect nevertheless.
    #[error("cannot access {name:?} in archive {url}: {message}")]
    Unavailable { url: String, name: String, message: String },
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ObjectEntry {
    pub name: String,
    pub version: ObjectVersion,
}

/// A name is a relative path with `/` as its separator.
#[derive(Clone)]
pub struct Archive {
    url: Arc<ArchiveUrl>,
    backend: Arc<dyn Backend>,
    monitor: ProgressMonitor,
    rate: Option<TransferRate>,
}

impl Archive {
    /// Does not access the archive, so it succeeds also during an outage.
    pub fn open(url: &ArchiveUrl) -> Result<Self, ArchiveError> {
        Self::open_with_timeout(url, DEFAULT_PROGRESS_TIMEOUT)
    }

    pub fn open_with_timeout(url: &ArchiveUrl, timeout: Duration) -> Result<Self, ArchiveError> {
        let create_error =
            |message| ArchiveError::Configuration(format!("cannot open archive {url}: {message}"));
        let monitor = ProgressMonitor::new(timeout);
        let backend: Arc<dyn Backend> = match &url.location {
            Location::Directory(path) => {
                Arc::new(DirectoryBackend::new(path.clone(), monitor.clone()))
            }
            Location::S3(bucket) => {
                Arc::new(S3Backend::new(bucket, monitor.clone()).map_err(create_error)?)
            }
        };
        Ok(Self { url: Arc::new(url.clone()), backend, monitor, rate: None })
    }

    /// Returns a handle that transfers each whole object at a limited rate. Its reads are not atomic
    /// with an overwrite, so the caller must verify a checksum.
    pub fn with_pacing(&self) -> Self {
        let core_count = thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
        Self { rate: Some(TransferRate::from_core_count(core_count)), ..self.clone() }
    }

    /// Returns the minimum duration of a transfer of `byte_count` bytes, which is 0 without pacing.
    pub fn compute_transfer_duration(&self, byte_count: u64) -> Duration {
        self.rate.map_or(Duration::ZERO, |rate| rate.compute_delay(Instant::now(), byte_count))
    }

    pub fn get_url(&self) -> &ArchiveUrl {
        &self.url
    }

    /// Counts the chunks that requests moved after their first second. It rises while a slow link works.
    pub fn get_slow_transfer_count(&self) -> u64 {
        self.monitor.get_slow_transfer_count()
    }

    /// Returns whether requests are pending, and none has made progress for a second.
    pub fn is_stalled(&self) -> bool {
        self.monitor.is_stalled()
    }

    /// Must precede the first write below `name`, which is one path component. A write creates
    /// neither that directory nor the archive's, so it fails while the archive is not mounted.
    pub fn create_top_directory(&self, name: &str) -> Result<(), ArchiveError> {
        (self.backend.create_top_directory(name))
            .map_err(|error| self.create_unavailable_error(format!("{name}/"), error))
    }

    /// Never replaces an object. Succeeds if an identical one exists, because an attempt that
    /// failed or was retried may have created it. S3 limits `bytes` to 5 GiB.
    pub fn create_object(&self, name: &str, bytes: Bytes) -> Result<(), ArchiveError> {
        match self.convert_result(
            name,
            self.backend.write_object(name, bytes.clone(), WriteMode::Create, self.rate),
        ) {
            Err(ArchiveError::AlreadyExists(_)) if self.read_object(name)? == bytes => Ok(()),
            result => result,
        }
    }

    pub fn overwrite_object(&self, name: &str, bytes: Bytes) -> Result<(), ArchiveError> {
        self.convert_result(
            name,
            self.backend.write_object(name, bytes, WriteMode::Overwrite, self.rate),
        )
    }

    pub fn read_object(&self, name: &str) -> Result<Bytes, ArchiveError> {
        let result = match self.rate {
            Some(rate) => rate.read_object(&*self.backend, name),
            None => self.backend.read_object(name, None),
        };
        self.convert_result(name, result)
    }

    /// Fails with [`ArchiveError::Truncated`] if the object ends before `range.end`.
    pub fn read_range(&self, name: &str, range: Range<u64>) -> Result<Bytes, ArchiveError> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let bytes =
            self.convert_result(name, self.backend.read_object(name, Some(range.clone())))?;
        let is_complete = bytes.len() as u64 == range.end - range.start;
        is_complete.then_some(bytes).ok_or_else(|| ArchiveError::Truncated(name.to_owned()))
    }

    /// Equals the version in a listing.
    pub fn get_object_version(&self, name: &str) -> Result<ObjectVersion, ArchiveError> {
        self.convert_result(name, self.backend.get_object_version(name))
    }

    /// Returns the objects at any depth below `directory`, sorted by name.
    pub fn list_objects(&self, directory: &str) -> Result<Vec<ObjectEntry>, ArchiveError> {
        let mut entries = self.convert_listing(directory, self.backend.list_objects(directory))?;
        let prefix = format!("{directory}/");
        entries.retain(|entry| directory.is_empty() || entry.name.starts_with(&prefix));
        Ok(entries)
    }

    /// Returns the last path components of the directories directly below `directory`, sorted.
    pub fn list_directories(&self, directory: &str) -> Result<Vec<String>, ArchiveError> {
        self.convert_listing(directory, self.backend.list_directories(directory))
    }

    /// Succeeds also if the object does not exist.
    pub fn delete_object(&self, name: &str) -> Result<(), ArchiveError> {
        match self.convert_result(name, self.backend.delete_object(name)) {
            Err(ArchiveError::NotFound(_)) => Ok(()),
            result => result,
        }
    }

    fn convert_result<T>(&self, name: &str, result: io::Result<T>) -> Result<T, ArchiveError> {
        result.map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => ArchiveError::NotFound(name.to_owned()),
            io::ErrorKind::AlreadyExists => ArchiveError::AlreadyExists(name.to_owned()),
            io::ErrorKind::UnexpectedEof => ArchiveError::Truncated(name.to_owned()),
            io::ErrorKind::InvalidData => {
                ArchiveError::Unreadable { name: name.to_owned(), message: error.to_string() }
            }
            _ => self.create_unavailable_error(name.to_owned(), error),
        })
    }

    fn convert_listing<T: Ord>(
        &self,
        directory: &str,
        result: io::Result<Vec<T>>,
    ) -> Result<Vec<T>, ArchiveError> {
        let mut items = result
            .map_err(|error| self.create_unavailable_error(format!("{directory}/"), error))?;
        items.sort();
        items.dedup();
        Ok(items)
    }

    fn create_unavailable_error(&self, name: String, error: io::Error) -> ArchiveError {
        ArchiveError::Unavailable { url: self.url.to_string(), name, message: error.to_string() }
    }
}
