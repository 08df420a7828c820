//! The records of `backup replay`, which 0.4.0 stored as certificates whose names start with NUL.

use std::sync::Arc;

use mergeledger_protocol::config::ClusterConfig;
use mergeledger_types::BlockNumber;

use super::types::{ReplayLock, ReplayLockChange};
use crate::state::State;

/// The fields of a restore's record before its earlier gaps.
const RESTORE_FIELD_COUNT: usize = 7;

#[derive(Default)]
pub(super) struct ReplayState {
    lock: Option<ReplayLock>,
    /// The first block of the open period, in which account limits may be suspended.
    suspension_start: Option<BlockNumber>,
}

impl ReplayState {
    /// Removes the records, of which the lock is the first, and keeps what a restore needs.
    pub fn extract_records(config: &mut ClusterConfig) -> Self {
        let mut replay = Self::default();
        for record in config.certificates.extract_if(.., |record| record.name.starts_with('\0')) {
            let parse_fields = |prefix| {
                let fields = record.name.strip_prefix(prefix)?.split(' ');
                Some(Vec::from_iter(fields.map(|field| field.parse::<u64>().ok())))
            };
            if let Some(&[holder]) = parse_fields("\0replay lock ").as_deref() {
                replay.lock = Some(ReplayLock { holder, input_hash: None });
            }
            match parse_fields("\0suspension period ").as_deref() {
                Some(&[Some(start), Some(end), _]) => {
                    config.unrestorable_blocks.push(BlockNumber(start)..BlockNumber(end));
                }
                Some(&[start, None, input_hash]) => {
                    replay.suspension_start = start.map(BlockNumber);
                    replay.lock.get_or_insert_default().input_hash = input_hash;
                }
                _ => {}
            }
            if let Some(fields) = parse_fields("\0restore ") {
                let bounds = Vec::from_iter(fields.into_iter().skip(RESTORE_FIELD_COUNT).flatten());
                let gaps = bounds.as_chunks().0.iter();
                config.earlier_gaps =
                    gaps.map(|&[start, end]| BlockNumber(start)..BlockNumber(end)).collect();
            }
        }
        replay
    }

    pub fn is_locked(&self) -> bool {
        self.lock.is_some()
    }

    /// Later entries depend on its effects on the configuration's version and the epochs.
    pub fn change_lock(&mut self, state: &mut State, change: ReplayLockChange) {
        let ReplayLockChange { expected, lock, last_row } = change;
        if self.lock != lock {
            if self.lock != expected {
                return;
            }
            self.lock = lock;
            let shard_count = state.edit_config().get_shard_count();
            if lock.is_some_and(|lock| expected.is_none_or(|old| old.holder != lock.holder)) {
                shard_count.iter_shards().for_each(|shard| state.raise_epoch(shard));
            }
            let [old_hash, new_hash] = [expected, lock].map(|lock| lock?.input_hash);
            if old_hash != new_hash {
                let period = self.suspension_start.map(|start| start..state.last_block);
                Arc::make_mut(&mut state.config).unrestorable_blocks.extend(period);
                self.suspension_start = new_hash.map(|_| state.last_block + 1);
            }
        }
        if last_row.is_some() {
            state.edit_config();
        }
    }
}
