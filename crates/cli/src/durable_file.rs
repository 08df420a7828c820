//! Writes that survive a power loss. A file appears atomically, and has mode 0600.

use std::fs::File;
use std::io::{self, Seek, SeekFrom, Write};
use std::os::{fd::AsFd, unix::fs::FileExt, unix::fs::MetadataExt};
use std::path::Path;

use tempfile::{NamedTempFile, PersistError};

/// Also creates missing ancestors.
pub fn create_directory(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_directory(parent)?;
    std::fs::create_dir(&path)?;
    File::open(parent)?.sync_all()
}

/// Fails if `path` exists.
pub fn create_file(path: &Path, text: &str) -> io::Result<()> {
    write_file(path, text, |file| file.persist_noclobber(path))
}

pub fn replace_file(path: &Path, text: &str) -> io::Result<()> {
    write_file(path, text, |file| file.persist(path))
}

/// Fails for a pipe, a terminal or a deleted file, whose content cannot be made durable.
pub fn sync_stdout() -> io::Result<()> {
    io::stdout().flush()?;
    let file =
        get_stdout_file()?.ok_or_else(|| io::Error::other("stdout is not a regular file"))?;
    if file.metadata()?.nlink() == 0 {
        return Err(io::Error::other("stdout is a deleted file"));
    }
    file.sync_data()
}

/// Truncates the file that stdout writes to after its last line break. An appended row would
/// otherwise continue the partial row that a kill, a full disk or a power loss has left.
pub fn remove_partial_stdout_line() -> io::Result<()> {
    let Some(mut file) = get_stdout_file()? else { return Ok(()) };
    let file_length = file.metadata()?.len();
    let (mut buffer, mut length) = ([0; 4096], file_length);
    while length > 0 {
        let start = length.saturating_sub(buffer.len() as u64);
        let bytes = &mut buffer[..(length - start) as usize];
        read_stdout_at(bytes, start)?;
        if let Some(index) = bytes.iter().rposition(|&byte| byte == b'\n') {
            length = start + index as u64 + 1;
            break;
        }
        length = start;
    }
    if length < file_length {
        file.set_len(length)?;
        file.seek(SeekFrom::End(0))?;
    }
    Ok(())
}

/// Returns 0 unless stdout is a regular file.
pub fn get_stdout_length() -> io::Result<u64> {
    get_stdout_file()?.map_or(Ok(0), |file| Ok(file.metadata()?.len()))
}

pub fn read_stdout_at(buffer: &mut [u8], offset: u64) -> io::Result<()> {
    // The inherited descriptor is write-only.
    File::open("/dev/stdout")?.read_exact_at(buffer, offset)
}

/// Returns `None` unless stdout is a regular file.
fn get_stdout_file() -> io::Result<Option<File>> {
    let file = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    Ok(file.metadata()?.is_file().then_some(file))
}

fn write_file(
    path: &Path,
    text: &str,
    rename_file: impl FnOnce(NamedTempFile) -> Result<File, PersistError>,
) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let directory = path.parent().unwrap_or(&path);
    let mut file = NamedTempFile::new_in(directory)?;
    file.write_all(text.as_bytes())?;
    file.as_file().sync_all()?;
    rename_file(file)?;
    File::open(directory)?.sync_all()
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::PermissionsExt};

    use super::*;

    #[test]
    fn file_is_private_and_only_replaced_on_request() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("file");
        create_file(&path, "first").unwrap();
        assert_eq!(create_file(&path, "second").unwrap_err().kind(), io::ErrorKind::AlreadyExists);
        assert_eq!(fs::read_to_string(&path).unwrap(), "first");
        replace_file(&path, "third").unwrap();
        assert_eq!(fs::read_to_string(&path).unwrap(), "third");
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
    }
}
