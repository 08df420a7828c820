//! Reads the large objects whose current version no node has verified.

use std::sync::Mutex;
use std::thread;

use mergeledger_archive::{Archive, ObjectEntry};
use mergeledger_storage::{has_verification_marker, record_verification};

/// After an upgrade or a copy, it reads the whole archive. So all threads share the rate of one paced transfer.
pub(super) struct VersionVerifier {
    paced_archive: Archive,
    rate_lock: Mutex<()>,
    pub writes_markers: bool,
}

impl VersionVerifier {
    pub fn new(archive: &Archive) -> Self {
        Self {
            paced_archive: archive.with_pacing(),
            rate_lock: Mutex::new(()),
            writes_markers: false,
        }
    }

    /// Calls `verify_object`, which must verify all checksums, unless `entry` has a verification marker.
    pub fn verify_version<T, E>(
        &self,
        ObjectEntry { name, version }: &ObjectEntry,
        verify_object: impl FnOnce(&Archive) -> Result<T, E>,
    ) -> Result<(), E> {
        let archive = &self.paced_archive;
        if has_verification_marker(archive, name, *version) {
            return Ok(());
        }
        self.wait_for_transfer(version.byte_count);
        let verify_object = || verify_object(archive).map(drop);
        match self.writes_markers {
            true => record_verification(archive, name, verify_object),
            false => verify_object(),
        }
    }

    pub fn wait_for_transfer(&self, byte_count: u64) {
        let _rate_guard = self.rate_lock.lock().expect("no holder panics");
        thread::sleep(self.paced_archive.compute_transfer_duration(byte_count));
    }
}
