//! The archive's interface: named objects.

use std::{collections::BTreeMap, io, ops::Range, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;

/// A call can block for seconds, and must end by itself. A missing object is
/// [`io::ErrorKind::NotFound`], and an unreadable one is [`io::ErrorKind::InvalidData`].
pub trait ObjectStore: Send + Sync {
    /// Atomic and durable. Never replaces an object, but fails with
    /// [`io::ErrorKind::AlreadyExists`]. After any other error the object may exist.
    fn create_object(&self, name: &str, bytes: Bytes) -> io::Result<()>;
    /// Atomic and durable. Only repairs use it.
    fn overwrite_object(&self, name: &str, bytes: Bytes) -> io::Result<()>;
    /// Must precede the first write below `name`, which is one path component. It is idempotent.
    fn create_top_directory(&self, _name: &str) -> io::Result<()> {
        Ok(())
    }
    fn read_object(&self, name: &str) -> io::Result<Bytes>;
    /// Fails if `range` exceeds the object.
    fn read_object_range(&self, name: &str, range: Range<u64>) -> io::Result<Bytes>;
    /// Returns the full names of the objects below `directory`.
    fn list_object_names(&self, directory: &str) -> io::Result<Vec<String>>;
    /// Succeeds also if the object does not exist.
    fn delete_object(&self, name: &str) -> io::Result<()>;
    fn get_object_version(&self, _name: &str) -> io::Result<ObjectVersion> {
        Err(io::ErrorKind::Unsupported.into())
    }
    /// Returns a handle that transfers each whole object at a limited rate, if the store has one.
    fn create_paced_handle(&self) -> Option<Arc<dyn ObjectStore>> {
        None
    }
}

/// Changes when an object is overwritten with other content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ObjectVersion {
    pub byte_count: u64,
    /// Derived from the ETag, or else from the modification time.
    pub tag: u64,
}

/// For tests and the simulator. Clones share their objects.
#[derive(Clone, Default)]
pub struct MemoryObjectStore(Arc<Mutex<BTreeMap<String, Bytes>>>);

impl MemoryObjectStore {
    /// Returns the names, sorted.
    pub fn list_objects(&self) -> Vec<String> {
        self.0.lock().keys().cloned().collect()
    }

    /// Removes the object if `bytes` is `None`. Returns its former content.
    pub fn replace_object(&self, name: &str, bytes: Option<Bytes>) -> Option<Bytes> {
        match bytes {
            Some(bytes) => self.0.lock().insert(name.to_owned(), bytes),
            None => self.0.lock().remove(name),
        }
    }
}

impl ObjectStore for MemoryObjectStore {
    fn create_object(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        let mut objects = self.0.lock();
        if objects.contains_key(name) {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        objects.insert(name.to_owned(), bytes);
        Ok(())
    }

    fn overwrite_object(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.replace_object(name, Some(bytes));
        Ok(())
    }

    fn read_object(&self, name: &str) -> io::Result<Bytes> {
        self.0.lock().get(name).cloned().ok_or(io::ErrorKind::NotFound.into())
    }

    fn read_object_range(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let bytes = self.read_object(name)?;
        let section = bytes.get(range.start as usize..range.end as usize);
        Ok(bytes.slice_ref(section.ok_or(io::ErrorKind::UnexpectedEof)?))
    }

    fn delete_object(&self, name: &str) -> io::Result<()> {
        self.replace_object(name, None);
        Ok(())
    }

    fn list_object_names(&self, directory: &str) -> io::Result<Vec<String>> {
        let prefix = format!("{directory}/");
        Ok(self.list_objects().into_iter().filter(|name| name.starts_with(&prefix)).collect())
    }
}
