//! Records which version of a large object was read whole and found intact, so that an audit need not
//! read it again. See `journal/backup-audit.md`.
//!
//! The record is a *verification marker*: an empty object whose name has the version's tag.

use bytes::Bytes;

use crate::{ObjectStore, ObjectVersion};

/// Up to this size, reading the object costs less than the requests for a marker.
const MAX_SMALL_OBJECT_BYTES: u64 = 256 << 10;

impl ObjectVersion {
    /// A small object gets no verification marker.
    pub fn is_small(self) -> bool {
        self.byte_count <= MAX_SMALL_OBJECT_BYTES
    }
}

/// `verify_object` must read the object `name` and verify all of its checksums. A failure to create the
/// marker is no error, because it only makes an audit read the object.
pub fn record_verification<T, E>(
    archive: &dyn ObjectStore,
    name: &str,
    verify_object: impl FnOnce() -> Result<T, E>,
) -> Result<T, E> {
    let find_version = || archive.get_object_version(name).ok();
    let version = find_version().filter(|version| !version.is_small());
    let content = verify_object()?;
    // If the object was overwritten meanwhile, either version may have been read.
    if let Some(version) = version.filter(|_| find_version() == version)
        && let Err(error) = archive.create_object(&format_name(name, version), Bytes::new())
    {
        tracing::debug!(object_name = name, %error, "cannot create a verification marker");
    }
    Ok(content)
}

pub fn has_verification_marker(
    archive: &dyn ObjectStore,
    name: &str,
    version: ObjectVersion,
) -> bool {
    !version.is_small() && archive.get_object_version(&format_name(name, version)).is_ok()
}

fn format_name(name: &str, ObjectVersion { byte_count, tag }: ObjectVersion) -> String {
    let (lineage, path) = name.split_once('/').expect("an object's name starts with its lineage");
    format!("{lineage}/verified/{}-{byte_count}-{tag:016x}", path.replacen('/', "-", 1))
}
