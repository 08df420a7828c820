//! Detects another program's access to the main file while a checkpoint also changes its `ctime`.

use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;

/// An inotify instance. Its events name no process, so this one must not open the file meanwhile.
pub(super) struct OpenWatch(Option<OwnedFd>);

impl OpenWatch {
    /// Only Linux has inotify. Elsewhere, the watch reports no event.
    pub fn start_watch(path: &Path) -> io::Result<Self> {
        #[cfg(target_os = "linux")]
        {
            use rustix::fs::inotify::{CreateFlags, WatchFlags, add_watch, init};

            let instance = init(CreateFlags::CLOEXEC)?;
            add_watch(&instance, path, WatchFlags::OPEN | WatchFlags::CLOSE_WRITE)?;
            Ok(Self(Some(instance)))
        }
        #[cfg(not(target_os = "linux"))]
        path.metadata().map(|_| Self(None))
    }

    /// Returns whether the file was opened, or a writable descriptor closed. It consumes no event.
    pub fn has_event(&self) -> io::Result<bool> {
        Ok(self.0.as_ref().map_or(Ok(0), rustix::io::ioctl_fionread)? > 0)
    }
}
