//! The lock that keeps callers out of a restored ledger until `backup replay` has ended.
//!
//! The configuration is encoded by position, so the lock is stored as its first certificate record.
//! No command accepts a name with a control character, so no certificate has such a name.

use mergeledger_types::Role;
use serde::{Deserialize, Serialize};

use crate::config::{CertificateRecord, ClusterConfig};

const RECORD_PREFIX: &str = "\0replay lock ";

/// While a ledger has one, nodes append only the operations that its holder has submitted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplayLock {
    /// The random ID of a run of `backup replay`. `None` from the restore until the first run.
    pub holder: Option<u64>,
    /// Present if limits may be suspended. Only a run whose rows have this hash can set them again.
    pub input_hash: Option<u64>,
}

impl ClusterConfig {
    pub fn find_replay_lock(&self) -> Option<ReplayLock> {
        let fields = self.certificates.first()?.name.strip_prefix(RECORD_PREFIX)?;
        let (holder, input_hash) = fields.split_once(' ')?;
        Some(ReplayLock { holder: holder.parse().ok(), input_hash: input_hash.parse().ok() })
    }

    pub fn set_replay_lock(&mut self, lock: Option<ReplayLock>) {
        let format_field = |field: Option<u64>| field.map_or(String::new(), |it| it.to_string());
        let record = lock.map(|ReplayLock { holder, input_hash }| CertificateRecord {
            name: format!("{RECORD_PREFIX}{} {}", format_field(holder), format_field(input_hash)),
            role: Role::Admin,
        });
        self.certificates.splice(..usize::from(self.find_replay_lock().is_some()), record);
    }

    /// Returns the records of `certificates` without that of the lock.
    pub fn get_issued_certificates(&self) -> &[CertificateRecord] {
        &self.certificates[usize::from(self.find_replay_lock().is_some())..]
    }
}
