//! Paces the node's scrub, and keeps its cursor across restarts.
//!
//! One cursor moves through the shards in ascending order, so one step is in flight at most. The
//! replica at the cursor runs the step, and repairs what it finds. See `journal/scrub.md`.

use std::sync::Arc;
use std::time::Duration;

use mergeledger_protocol::{decode, encode};
use mergeledger_storage::{
    Disk, ScrubPosition, ScrubStep, ShardStore, StorageError, read_atomic_file, write_atomic_file,
};
use mergeledger_types::{MonotonicTime, ShardId};
use serde::{Deserialize, Serialize};

const CURSOR_FILE_NAME: &str = "scrub-cursor";
/// The cursor is saved once per this many steps, and more often just after a start.
const SAVE_INTERVAL_STEP_COUNT: u64 = 512;
/// Just before a pass ends, the oldest verification is two passes old. The rest is for delays.
const PASS_COUNT_PER_MAX_AGE: u32 = 4;
/// Bounds the time for which a step delays flushes and checkpoints.
const MAX_STEP_FACTOR: u64 = 64;
/// Makes up for the time of the steps themselves, and for the short ones at the ends of files.
const RATE_MARGIN: f64 = 1.25;

#[derive(Clone, Copy, Debug)]
pub struct ScrubLimits {
    /// The bytes that one step verifies, unless the pass needs a higher rate. It also reads the file's directory.
    pub step_bytes: u64,
    /// The pause after a step, in proportion to its bytes. Even an empty step pauses for a quarter.
    pub step_interval: Duration,
    /// The shortest time between the starts of two passes, so a small history is not read
    /// continuously.
    pub pass_interval: Duration,
    /// Every byte of history, on disk and in the archive, should have been verified within this time.
    pub max_verification_age: Duration,
}

impl ScrubLimits {
    /// Returns the time for a pass over the history of `block_count` blocks. It reads them at least
    /// as fast as they were written.
    pub(crate) fn compute_pass_duration(
        self,
        block_count: u64,
        block_interval: Duration,
    ) -> Duration {
        let seconds = block_interval.as_secs_f64() * block_count.max(1) as f64;
        Duration::from_secs_f64(seconds.min(self.get_max_pass_duration().as_secs_f64()))
    }

    pub(crate) fn get_pass_interval(self) -> Duration {
        self.pass_interval.min(self.get_max_pass_duration())
    }

    fn get_max_pass_duration(self) -> Duration {
        self.max_verification_age / PASS_COUNT_PER_MAX_AGE
    }
}

impl Default for ScrubLimits {
    /// The minimum rate is 2 MiB/s.
    fn default() -> Self {
        Self {
            step_bytes: 512 << 10,
            step_interval: Duration::from_millis(250),
            pass_interval: Duration::from_secs(3600),
            max_verification_age: Duration::from_secs(28 * 24 * 3600),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Cursor {
    shard: ShardId,
    position: ScrubPosition,
}

pub(crate) struct Scrub {
    disk: Arc<dyn Disk>,
    limits: ScrubLimits,
    cursor: Cursor,
    /// The size of a step at the current rate.
    step_bytes: u64,
    /// Since the start of the process.
    step_count: u64,
    next_step_time: MonotonicTime,
    /// The process's first pass may have started anywhere, so a complete one follows it at once.
    next_pass_time: MonotonicTime,
}

impl Scrub {
    /// Starts a new pass if the saved cursor is missing or corrupt.
    pub fn open(
        disk: Arc<dyn Disk>,
        limits: ScrubLimits,
        now: MonotonicTime,
    ) -> Result<Self, StorageError> {
        let bytes = match read_atomic_file(&*disk, CURSOR_FILE_NAME) {
            Err(StorageError::Corrupt { .. }) => None,
            result => result?,
        };
        let cursor = bytes.and_then(|bytes| decode(&bytes).ok()).unwrap_or_default();
        Ok(Self {
            disk,
            limits,
            cursor,
            step_bytes: limits.step_bytes,
            step_count: 0,
            next_step_time: now,
            next_pass_time: now,
        })
    }

    /// If a step is due, returns the lowest shard that this pass has not finished.
    pub fn get_due_shard(&self, now: MonotonicTime) -> Option<ShardId> {
        (now >= self.next_step_time).then_some(self.cursor.shard)
    }

    /// Derives the rate from the size and the age of the history in `stores`.
    pub fn update_rate<'a>(
        &mut self,
        stores: impl Iterator<Item = &'a ShardStore>,
        block_interval: Duration,
    ) {
        let ScrubLimits { step_bytes, step_interval, .. } = self.limits;
        let compute_rate = |store: &ShardStore| {
            let block_count =
                store.get_last_block().0.saturating_sub(store.get_first_local_block().0);
            let duration = self.limits.compute_pass_duration(block_count, block_interval);
            // The index also covers the blocks that were deleted locally.
            let index_duration =
                self.limits.compute_pass_duration(store.get_last_block().0, block_interval);
            let block_bytes = store.get_block_bytes();
            let index_bytes = store.get_history_bytes().saturating_sub(block_bytes);
            block_bytes as f64 / duration.as_secs_f64()
                + index_bytes as f64 / index_duration.as_secs_f64()
        };
        let bytes_per_second = RATE_MARGIN * stores.map(compute_rate).sum::<f64>();
        let required_bytes = (bytes_per_second * step_interval.as_secs_f64()) as u64;
        self.step_bytes = required_bytes.clamp(step_bytes, step_bytes * MAX_STEP_FACTOR);
    }

    /// Returns the blocking work of the next step. `shard` must not be below the due shard.
    pub fn create_step(
        &mut self,
        shard: ShardId,
        store: ShardStore,
    ) -> impl FnOnce() -> Result<ScrubStep, StorageError> + Send + use<> {
        assert!(
            shard >= self.cursor.shard,
            "shard {shard} is below the due shard {}",
            self.cursor.shard
        );
        if shard != self.cursor.shard {
            self.cursor = Cursor { shard, position: ScrubPosition::default() };
        }
        // Each save costs two fsyncs. With doubling intervals, even a process that runs only briefly
        // keeps half of its progress.
        let is_save_due = self.step_count.is_power_of_two()
            || self.step_count % SAVE_INTERVAL_STEP_COUNT == SAVE_INTERVAL_STEP_COUNT - 1;
        self.step_count += 1;
        let (disk, cursor, step_bytes) = (Arc::clone(&self.disk), self.cursor, self.step_bytes);
        move || {
            if is_save_due {
                match write_atomic_file(&*disk, CURSOR_FILE_NAME, &encode(&cursor)) {
                    Err(StorageError::NoSpace) => {}
                    result => result?,
                }
            }
            store.run_scrub_step(cursor.position, step_bytes)
        }
    }

    pub fn record_step(&mut self, now: MonotonicTime, step: &ScrubStep) {
        let share = (step.read_bytes as f64 / self.step_bytes as f64).max(0.25);
        self.next_step_time = now + self.limits.step_interval.mul_f64(share);
        let shard = ShardId(self.cursor.shard.0 + u16::from(step.next_position.is_none()));
        self.cursor = Cursor { shard, position: step.next_position.unwrap_or_default() };
    }

    pub fn finish_pass(&mut self, now: MonotonicTime) {
        self.cursor = Cursor::default();
        self.next_step_time = self.next_pass_time.max(now);
        self.next_pass_time = self.next_step_time + self.limits.get_pass_interval();
    }
}
