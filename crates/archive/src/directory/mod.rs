//! Objects as files below a directory, which need not exist yet.

mod request;

use std::fs::{self, File, Permissions};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::{MetadataExt, PermissionsExt, lchown};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use mergeledger_storage::ObjectVersion;
use rustix::io::Errno;

use self::request::{ReportProgress, RequestRunner};
use crate::ObjectEntry;
use crate::backend::{Backend, WriteMode, allocate_buffer};
use crate::pacing::TransferRate;
use crate::progress::ProgressMonitor;

/// The unit of progress. A write syncs each one, because the last sync would otherwise transfer
/// the whole object.
const CHUNK_BYTES: usize = 4 << 20;
const ROOT_USER_ID: u32 = 0;

pub struct DirectoryBackend {
    root: PathBuf,
    runner: RequestRunner,
}

impl DirectoryBackend {
    pub fn new(root: PathBuf, monitor: ProgressMonitor) -> Self {
        Self { root, runner: RequestRunner::new(monitor) }
    }
}

impl Backend for DirectoryBackend {
    fn create_top_directory(&self, name: &str) -> io::Result<()> {
        let (root, path) = (self.root.clone(), self.root.join(name));
        self.runner.run_request(0, move |_| {
            create_directories(&root, None)?;
            create_directories(&path, Some(&root))
        })
    }

    fn write_object(
        &self,
        name: &str,
        bytes: Bytes,
        mode: WriteMode,
        _rate: Option<TransferRate>,
    ) -> io::Result<()> {
        let path = self.root.join(name);
        let top_directory = self.root.join(name.split_once('/').unwrap_or_default().0);
        self.runner.run_request(bytes.len(), move |report| {
            write_file(&path, &top_directory, &bytes, mode, report).map_err(|error| {
                let message = "its directory does not exist; check that the archive is mounted";
                let is_missing = error.kind() == io::ErrorKind::NotFound;
                if is_missing { io::Error::other(message) } else { error }
            })
        })
    }

    fn read_object(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        let (path, range) = (self.root.join(name), range.unwrap_or(0..u64::MAX));
        self.runner.run_request(0, move |report| read_file(&path, range, report))
    }

    fn get_object_version(&self, name: &str) -> io::Result<ObjectVersion> {
        let path = self.root.join(name);
        // NFS refreshes its cached attributes when a file is opened.
        self.runner.run_request(0, move |_| Ok(get_file_version(&File::open(path)?.metadata()?)))
    }

    fn list_objects(&self, directory: &str) -> io::Result<Vec<ObjectEntry>> {
        let (root, mut directories) = (self.root.clone(), vec![PathBuf::from(directory)]);
        self.runner.run_request(0, move |report| {
            let mut entries = Vec::new();
            while let Some(directory) = directories.pop() {
                for (name, metadata) in read_directory(&root.join(&directory), report)? {
                    match metadata.is_dir() {
                        true => directories.push(directory.join(name)),
                        false => entries.push(ObjectEntry {
                            name: directory.join(name).to_string_lossy().into_owned(),
                            version: get_file_version(&metadata),
                        }),
                    }
                }
            }
            Ok(entries)
        })
    }

    fn list_directories(&self, directory: &str) -> io::Result<Vec<String>> {
        let path = self.root.join(directory);
        let entries = self.runner.run_request(0, move |report| read_directory(&path, report))?;
        Ok(entries.into_iter().filter(|entry| entry.1.is_dir()).map(|entry| entry.0).collect())
    }

    fn delete_object(&self, name: &str) -> io::Result<()> {
        let path = self.root.join(name);
        self.runner.run_request(0, move |_| fs::remove_file(path))
    }
}

fn get_file_version(metadata: &fs::Metadata) -> ObjectVersion {
    let tag = (metadata.mtime() as u64) << 30 | metadata.mtime_nsec() as u64;
    ObjectVersion { byte_count: metadata.len(), tag }
}

fn write_file(
    path: &Path,
    top_directory: &Path,
    bytes: &[u8],
    mode: WriteMode,
    report_progress: ReportProgress,
) -> io::Result<()> {
    let directory = path.parent().expect("an object has a name");
    create_directories(directory, Some(top_directory))?;
    // The umask decides, as for any other file.
    let permissions = Permissions::from_mode(0o666);
    let mut file = tempfile::Builder::new().permissions(permissions).tempfile_in(directory)?;
    inherit_owner(file.path(), directory)?;
    for chunk in bytes.chunks(CHUNK_BYTES) {
        file.write_all(chunk)?;
        file.as_file().sync_all()?;
        report_progress()?;
    }
    match mode {
        WriteMode::Create => file.persist_noclobber(path)?,
        WriteMode::Overwrite => file.persist(path)?,
    };
    File::open(directory)?.sync_all()
}

/// Unlike `create_dir_all`, makes each new directory durable. With `base`, it creates only those
/// below it, and they inherit its owner.
fn create_directories(path: &Path, base: Option<&Path>) -> io::Result<()> {
    let is_needed = Some(path) != base && !path.exists();
    let Some(parent) = path.parent().filter(|_| is_needed) else { return Ok(()) };
    create_directories(parent, base)?;
    match fs::create_dir(path) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
        Ok(()) if base.is_some() => inherit_owner(path, parent)?,
        _ => {}
    }
    File::open(parent)?.sync_all()
}

/// Other users have no access to a new entry, so one that a command of root has created must get the
/// owner of `directory`, who runs the nodes.
fn inherit_owner(path: &Path, directory: &Path) -> io::Result<()> {
    let parent = fs::metadata(directory)?;
    if parent.uid() != ROOT_USER_ID && fs::symlink_metadata(path)?.uid() == ROOT_USER_ID {
        use io::ErrorKind::{InvalidInput, PermissionDenied, Unsupported};
        match lchown(path, Some(parent.uid()), Some(parent.gid())) {
            // Root lacks `CAP_CHOWN`, its user namespace lacks the ID, or the file system has no owners.
            Err(error) if matches!(error.kind(), PermissionDenied | InvalidInput | Unsupported) => {
            }
            result => result?,
        }
    }
    Ok(())
}

fn read_file(path: &Path, range: Range<u64>, report_progress: ReportProgress) -> io::Result<Bytes> {
    let mut file = File::open(path)?;
    let byte_count = file.metadata()?.len().min(range.end).saturating_sub(range.start);
    file.seek(SeekFrom::Start(range.start))?;
    read_section(file, byte_count, report_progress)
}

/// `EIO` from a file that has opened is an unreadable sector, which only writing the object repairs.
fn read_section(
    file: impl Read,
    byte_count: u64,
    report_progress: ReportProgress,
) -> io::Result<Bytes> {
    let convert_error = |error| match Errno::from_io_error(&error) {
        Some(Errno::IO) => io::Error::new(io::ErrorKind::InvalidData, error),
        _ => error,
    };
    let (mut section, mut bytes) = (file.take(byte_count), allocate_buffer(byte_count)?);
    while (&mut section).take(CHUNK_BYTES as u64).read_to_end(&mut bytes).map_err(convert_error)?
        > 0
    {
        report_progress()?;
    }
    Ok(bytes.into())
}

/// Omits the entries that vanish meanwhile, and those whose names no object can have.
fn read_directory(
    path: &Path,
    report_progress: ReportProgress,
) -> io::Result<Vec<(String, fs::Metadata)>> {
    let mut entries = Vec::new();
    for entry in ignore_not_found(fs::read_dir(path))?.into_iter().flatten() {
        if let Ok(name) = entry?.file_name().into_string()
            && !name.starts_with('.')
            && let Some(metadata) = ignore_not_found(fs::metadata(path.join(&name)))?
        {
            entries.push((name, metadata));
        }
        report_progress()?;
    }
    Ok(entries)
}

fn ignore_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use mergeledger_storage::ArchiveFailure;

    use super::*;
    use crate::Archive;
    use crate::history_store::convert_error;

    struct FailingFile(Errno);

    impl Read for FailingFile {
        fn read(&mut self, _buffer: &mut [u8]) -> io::Result<usize> {
            Err(self.0.into())
        }
    }

    #[test]
    fn unreadable_sector_is_corruption_and_another_read_error_is_an_outage() {
        let archive = Archive::open(&"/archive".parse().unwrap()).unwrap();
        let describe_failure = |errno| {
            let result = read_section(FailingFile(errno), 1, &|| Ok(()));
            let error = archive.convert_result("a/1", result).unwrap_err();
            ArchiveFailure::from(convert_error(error)).to_string()
        };
        assert!(describe_failure(Errno::IO).starts_with("is corrupt: "));
        assert!(describe_failure(Errno::STALE).starts_with("is unavailable: "));
    }
}
