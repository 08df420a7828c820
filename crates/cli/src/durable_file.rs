//! Writes that survive a power loss. A file appears atomically, and has mode 0600.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use tempfile::{NamedTempFile, PersistError};

/// Also creates missing ancestors.
pub fn create_directory(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let Some(parent) = path.parent().filter(|_| !path.is_dir()) else { return Ok(()) };
    create_directory(parent)?;
    std::fs::create_dir_all(&path)?;
    File::open(parent)?.sync_all()
}

/// Fails if `path` exists.
pub fn create_file(path: &Path, text: &str) -> io::Result<()> {
    write_file(path, text, |file| file.persist_noclobber(path))
}

pub fn replace_file(path: &Path, text: &str) -> io::Result<()> {
    write_file(path, text, |file| file.persist(path))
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
