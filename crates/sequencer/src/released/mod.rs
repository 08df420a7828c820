//! Converts the sequencer's files of disk formats 1 and 2, which releases up to 0.4.0 wrote.
//!
//! The frozen [`types`] have the field names of the current ones, so encoding one by name gives a
//! current value, in which newer fields have their defaults.

mod replay;
#[cfg(test)]
mod tests;
mod types;

use std::sync::Arc;

use mergeledger_protocol::config::AdminCommand;
use mergeledger_protocol::{DecodeError, decode, extensible};
use mergeledger_storage::StorageError;
use serde::{Serialize, de::DeserializeOwned};

use self::replay::ReplayState;
use self::types::{MarkerFileV1, ReplayLockChange, StateV1, StateV2};
use crate::persistence::{MarkerFile, Record};
use crate::state::{Entry, State};
use crate::voter_log::{LogEntry, VoterLog};

pub(crate) const LAST_FORMAT_VERSION: u8 = 2;

/// The address with which a release unregistered the indexer.
const NO_INDEXER_ADDRESS: &str = "none";

pub(crate) fn decode_marker_file_v1(body: &[u8]) -> Result<MarkerFile, DecodeError> {
    convert_by_name(&decode::<MarkerFileV1>(body)?)
}

/// The entries keep their encoding, for a [`LogConverter`].
pub(crate) fn decode_record(format_version: u8, payload: &[u8]) -> Result<Record, DecodeError> {
    match format_version {
        1 => convert_by_name(&decode::<types::Record<StateV1>>(payload)?),
        _ => convert_by_name(&extensible::decode::<types::Record<StateV2>>(payload)?),
    }
}

fn convert_by_name<T: DeserializeOwned>(value: &impl Serialize) -> Result<T, DecodeError> {
    extensible::decode(&extensible::encode(value))
}

/// Converts one snapshot and the entries that follow it.
pub(crate) struct LogConverter {
    /// As of the last applied entry.
    replay: ReplayState,
}

impl LogConverter {
    pub fn convert_snapshot(state: &mut State) -> Self {
        let config = Arc::make_mut(&mut state.config);
        let replay = ReplayState::extract_records(config);
        config.indexers.remove_address(NO_INDEXER_ADDRESS);
        config.max_removed_node = state.removed_nodes.last().copied();
        Self { replay }
    }

    pub fn apply_entry(&mut self, state: &mut State, entry: &LogEntry) {
        match convert_entry(entry) {
            ConvertedEntry::Current(entry) => state.apply_entry(&entry),
            ConvertedEntry::ReplayLock(change) => {
                state.apply_entry(&Entry::Barrier);
                self.replay.change_lock(state, change);
            }
        }
    }

    /// Converts the entries that are not known to be committed. Fails if the ledger may be locked.
    pub fn convert_tail(self, log: &mut VoterLog) -> Result<(), StorageError> {
        let mut may_be_locked = self.replay.is_locked();
        for entry in &mut log.tail {
            entry.bytes = match convert_entry(entry) {
                ConvertedEntry::Current(converted) => converted.encode(),
                ConvertedEntry::ReplayLock(_) => {
                    may_be_locked = true;
                    Entry::Barrier.encode()
                }
            };
        }
        if may_be_locked { Err(StorageError::UnfinishedReplay) } else { Ok(()) }
    }
}

enum ConvertedEntry {
    Current(Entry),
    ReplayLock(ReplayLockChange),
}

fn convert_entry(entry: &LogEntry) -> ConvertedEntry {
    if entry.bytes.is_empty() {
        return ConvertedEntry::Current(Entry::Barrier);
    }
    match decode(&entry.bytes).expect("a checksummed Raft entry must be decodable") {
        types::Entry::SetSlowdowns(_) => ConvertedEntry::Current(Entry::Barrier),
        types::Entry::Command { command: types::AdminCommand::SetReplayLock(change), .. } => {
            ConvertedEntry::ReplayLock(change)
        }
        released => {
            let mut entry = convert_by_name(&released).expect("a newer field must have a default");
            if let Entry::Command { command: AdminCommand::SetIndexer { address }, .. } = &mut entry
            {
                address.take_if(|address| address == NO_INDEXER_ADDRESS);
            }
            ConvertedEntry::Current(entry)
        }
    }
}
