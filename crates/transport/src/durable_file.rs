//! Atomic writes that survive a power loss, for credentials and the files that accompany them.
//!
//! A new file has mode 0600. A replacement follows symbolic links, and keeps the file's owner, so
//! that the service which reads the file gets the new content.

use std::fs::{File, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};

use tempfile::{NamedTempFile, TempPath};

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
    let path = std::path::absolute(path)?;
    write_temporary_file(&path, text, |_| Ok(()))?.persist_noclobber(&path)?;
    sync_parent(&path)
}

/// Keeps the group, the mode and the ACL of an existing file.
pub fn replace_file(path: &Path, text: &str) -> io::Result<()> {
    Replacement::prepare_file(path, text)?.commit_file()
}

/// Like [`replace_file`], but the mode becomes 0600.
pub fn replace_private_file(path: &Path, text: &str) -> io::Result<()> {
    Replacement::prepare_with_attributes(path, text, |file, _, old| copy_owner(file, old))?
        .commit_file()
}

/// The first half of [`replace_file`], after which only a rename can fail.
#[derive(Debug)]
pub struct Replacement {
    temporary_path: TempPath,
    target_path: PathBuf,
}

impl Replacement {
    pub fn prepare_file(path: &Path, text: &str) -> io::Result<Self> {
        Self::prepare_with_attributes(path, text, |file, old_path, old| {
            copy_owner(file, old)?;
            copy_permissions(file, old_path, old)
        })
    }

    pub fn commit_file(self) -> io::Result<()> {
        self.temporary_path.persist(&self.target_path)?;
        sync_parent(&self.target_path)
    }

    fn prepare_with_attributes(
        path: &Path,
        text: &str,
        copy_attributes: impl FnOnce(&File, &Path, &Metadata) -> io::Result<()>,
    ) -> io::Result<Self> {
        // Unlike `canonicalize`, `metadata` is subject to `fs.protected_symlinks`.
        let (target_path, metadata) = match path.metadata() {
            Ok(metadata) if metadata.is_file() => (path.canonicalize()?, Some(metadata)),
            Ok(_) => return Err(io::Error::other("it is not a regular file")),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                (std::path::absolute(path)?, None)
            }
            Err(error) => return Err(error),
        };
        let temporary_path = write_temporary_file(&target_path, text, |file| {
            metadata.map_or(Ok(()), |old| copy_attributes(file, &target_path, &old))
        })?;
        Ok(Self { temporary_path, target_path })
    }
}

fn write_temporary_file(
    target_path: &Path,
    text: &str,
    set_attributes: impl FnOnce(&File) -> io::Result<()>,
) -> io::Result<TempPath> {
    let mut file = NamedTempFile::new_in(target_path.parent().unwrap_or(target_path))?;
    file.write_all(text.as_bytes())?;
    set_attributes(file.as_file())?;
    file.as_file().sync_all()?;
    Ok(file.into_temp_path())
}

fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(path.parent().unwrap_or(path))?.sync_all()
}

/// Fails only if the old owner would lose read access.
fn copy_owner(file: &File, old: &Metadata) -> io::Result<()> {
    let is_required = old.uid() != 0 && old.mode() & 0o004 == 0;
    if file.metadata()?.uid() != old.uid()
        && let Err(error) = fchown(file, Some(old.uid()), None)
        && is_required
    {
        return Err(create_ownership_error("user", old.uid(), &error));
    }
    Ok(())
}

/// Fails if the group cannot be kept, unless it has the permissions of all other users.
fn copy_permissions(file: &File, old_path: &Path, old: &Metadata) -> io::Result<()> {
    let new = file.metadata()?;
    let is_group_required = (old.mode() >> 3) & 0o7 != old.mode() & 0o7;
    if new.gid() != old.gid()
        && let Err(error) = fchown(file, None, Some(old.gid()))
        && is_group_required
    {
        return Err(create_ownership_error("group", old.gid(), &error));
    }
    copy_acl(file, old_path)?;
    // Some network file systems have one fixed mode, and reject `chmod`.
    if new.mode() != old.mode() { file.set_permissions(old.permissions()) } else { Ok(()) }
}

#[cfg(target_os = "linux")]
fn copy_acl(file: &File, old_path: &Path) -> io::Result<()> {
    use rustix::fs::{XattrFlags, fremovexattr, fsetxattr, getxattr};
    use rustix::io::Errno;

    const NAME: &str = "system.posix_acl_access";
    const MAX_ATTRIBUTE_BYTES: usize = 64 << 10;
    let mut acl = vec![0; MAX_ATTRIBUTE_BYTES];
    let result = match getxattr(old_path, NAME, &mut acl[..]) {
        Ok(length) => return Ok(fsetxattr(file, NAME, &acl[..length], XattrFlags::empty())?),
        // `file` may have inherited its directory's default ACL.
        Err(Errno::NODATA) => fremovexattr(file, NAME),
        Err(error) => Err(error),
    };
    match result {
        Err(Errno::NODATA | Errno::OPNOTSUPP) => Ok(()),
        result => Ok(result?),
    }
}

#[cfg(not(target_os = "linux"))]
fn copy_acl(_: &File, _: &Path) -> io::Result<()> {
    Ok(())
}

fn create_ownership_error(kind: &str, id: u32, error: &io::Error) -> io::Error {
    let message = format!("cannot keep its {kind} {id}: {error}; repeat this as root");
    io::Error::new(error.kind(), message)
}

#[cfg(test)]
mod tests {
    use std::fs::{self, Permissions};
    use std::os::unix::fs::{PermissionsExt, symlink};

    use super::*;

    fn read_mode(path: &Path) -> u32 {
        path.metadata().unwrap().mode() & 0o777
    }

    #[test]
    fn file_is_private_and_only_replaced_on_request() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("file");
        create_file(&path, "first").unwrap();
        assert_eq!(create_file(&path, "second").unwrap_err().kind(), io::ErrorKind::AlreadyExists);
        assert_eq!(fs::read_to_string(&path).unwrap(), "first");
        replace_file(&path, "third").unwrap();
        assert_eq!(fs::read_to_string(&path).unwrap(), "third");
        assert_eq!(read_mode(&path), 0o600);
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
    }

    #[test]
    fn replacement_follows_a_link_and_keeps_the_mode_unless_it_is_private() {
        let directory = tempfile::tempdir().unwrap();
        let [target, link] = ["target", "link"].map(|name| directory.path().join(name));
        create_file(&target, "first").unwrap();
        fs::set_permissions(&target, Permissions::from_mode(0o640)).unwrap();
        symlink("target", &link).unwrap();
        let read_target = || (fs::read_to_string(&target).unwrap(), read_mode(&target));
        replace_file(&link, "second").unwrap();
        assert_eq!(read_target(), ("second".to_owned(), 0o640));
        replace_private_file(&link, "third").unwrap();
        assert_eq!(read_target(), ("third".to_owned(), 0o600));
        assert!(link.is_symlink());
    }
}
