//! Paces the verification of recorded objects, and keeps its cursors across restarts.
//!
//! The shards take turns, one object each. A pass goes on after a lost object.

use std::collections::BTreeMap;
use std::sync::Arc;

use mergeledger_protocol::{decode, encode};
use mergeledger_storage::{
    ChainCursor, ChainPosition, Disk, LinkCheck, RecordedChain, ShardStore, StorageError,
    read_atomic_file, write_atomic_file,
};
use mergeledger_types::{MonotonicTime, ShardId};

use crate::ScrubLimits;
use crate::context::Context;
use crate::lane::Work;

const CURSOR_FILE_NAME: &str = "archive-scrub-cursors";
const SAVE_INTERVAL_STEP_COUNT: u64 = 64;
/// The archive is read this many times more slowly than the disk.
const SLOWDOWN_FACTOR: f64 = 4.0;

/// A small object counts as this share of a step, which bounds the rate of requests.
const MIN_STEP_SHARE: f64 = 0.25;

pub(super) struct ArchiveScrub {
    disk: Arc<dyn Disk>,
    cursors: BTreeMap<ShardId, ChainCursor>,
    /// The earliest time of each shard's next step.
    shard_times: BTreeMap<ShardId, MonotonicTime>,
    next_step_time: MonotonicTime,
    /// The first shard whose step has failed. Its retries wait for no other shard's pause, which
    /// takes a minute after a large object, so the end of an outage is noticed.
    failed_shard: Option<ShardId>,
    step_count: u64,
}

impl ArchiveScrub {
    /// Starts new passes if the saved cursors are missing or corrupt.
    pub fn open(disk: Arc<dyn Disk>) -> Result<Self, StorageError> {
        let bytes = match read_atomic_file(&*disk, CURSOR_FILE_NAME) {
            Err(StorageError::Corrupt { .. }) => None,
            result => result?,
        };
        let cursors = bytes.and_then(|bytes| decode(&bytes).ok()).unwrap_or_default();
        let (shard_times, next_step_time, step_count) = Default::default();
        Ok(Self { disk, cursors, shard_times, next_step_time, failed_shard: None, step_count })
    }

    /// Returns the one of `shards` that has waited longest, if a step is due.
    pub fn choose_shard(
        &mut self,
        now: MonotonicTime,
        shards: impl Iterator<Item = ShardId> + Clone,
    ) -> Option<ShardId> {
        self.failed_shard.take_if(|failed| !shards.clone().any(|shard| shard == *failed));
        let add_time = |shard| (self.shard_times.get(&shard).copied().unwrap_or_default(), shard);
        let (time, shard) = shards.map(add_time).min()?;
        let retried_shard = self.failed_shard.filter(|&shard| now >= add_time(shard).0);
        (now >= time.max(self.next_step_time)).then_some(shard).or(retried_shard)
    }

    /// Ends the pause between two passes.
    pub fn resume_shard(&mut self, shard: ShardId) {
        self.shard_times.remove(&shard);
    }

    pub fn restart_pass(&mut self, shard: ShardId) {
        self.cursors.remove(&shard);
        self.resume_shard(shard);
    }

    pub fn get_position(&self, shard: ShardId) -> ChainPosition {
        self.cursors.get(&shard).copied().unwrap_or_default().into()
    }

    /// The cursor of a shard with a loss is not saved, so that the next process finds the loss again.
    pub fn create_step(
        &mut self,
        (shard, store): (ShardId, ShardStore),
        chain: RecordedChain,
        has_loss: impl Fn(ShardId) -> bool,
    ) -> Work<Result<LinkCheck, StorageError>> {
        self.step_count += 1;
        let saved_cursors = self.step_count.is_multiple_of(SAVE_INTERVAL_STEP_COUNT).then(|| {
            let mut cursors = self.cursors.clone();
            cursors.retain(|&shard, _| !has_loss(shard));
            (Arc::clone(&self.disk), encode(&cursors))
        });
        let position = self.get_position(shard);
        Box::new(move || {
            if let Some((disk, bytes)) = saved_cursors {
                write_atomic_file(&*disk, CURSOR_FILE_NAME, &bytes)?;
            }
            store.check_archive_link(chain, position)
        })
    }

    /// `check` is `None` if the step has failed. Returns whether it ends an outage.
    pub fn record_step(
        &mut self,
        shard: ShardId,
        check: Option<&LinkCheck>,
        context: &Context,
    ) -> bool {
        let ScrubLimits { step_bytes, step_interval, .. } = context.limits.scrub;
        let read_bytes = check.map_or(0, |check| check.verified_bytes);
        let share = (read_bytes as f64 / step_bytes as f64).max(MIN_STEP_SHARE);
        self.next_step_time =
            self.next_step_time.max(context.now) + step_interval.mul_f64(share * SLOWDOWN_FACTOR);
        self.cursors.extend(check.map(|check| (shard, check.next_cursor)));
        let pause = check.map_or(context.limits.archive.takeover_timeout, |_| step_interval);
        self.shard_times.insert(shard, context.now + pause);
        if check.is_none() {
            self.failed_shard.get_or_insert(shard);
        }
        self.failed_shard.take_if(|failed| check.is_some() && *failed == shard).is_some()
    }

    /// Starts the pause of each shard whose cursor has passed all recorded objects.
    pub fn finish_passes(&mut self, context: &Context) {
        let is_finished = |shard: &ShardId, cursor: &mut ChainCursor| {
            ChainPosition::from(*cursor).block
                > context.feed.archive.get_position(*shard).object_block
        };
        for (shard, _) in self.cursors.extract_if(.., is_finished) {
            self.shard_times.insert(shard, context.now + context.limits.scrub.pass_interval);
        }
    }
}
