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

#[derive(Clone, Copy, Debug)]
pub struct ScrubLimits {
    /// The bytes that one step verifies. It also reads the file's directory.
    pub step_bytes: u64,
    /// The pause after a step, in proportion to its bytes. Even an empty step pauses for a quarter.
    pub step_interval: Duration,
    /// The shortest time between the starts of two passes, so a small history is not read
    /// continuously.
    pub pass_interval: Duration,
}

impl Default for ScrubLimits {
    /// 2 MiB/s at most.
    fn default() -> Self {
        Self {
            step_bytes: 512 << 10,
            step_interval: Duration::from_millis(250),
            pass_interval: Duration::from_secs(3600),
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
        Ok(Self { disk, limits, cursor, step_count: 0, next_step_time: now, next_pass_time: now })
    }

    /// If a step is due, returns the lowest shard that this pass has not finished.
    pub fn get_due_shard(&self, now: MonotonicTime) -> Option<ShardId> {
        (now >= self.next_step_time).then_some(self.cursor.shard)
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
        let (disk, cursor, limits) = (Arc::clone(&self.disk), self.cursor, self.limits);
        move || {
            if is_save_due {
                match write_atomic_file(&*disk, CURSOR_FILE_NAME, &encode(&cursor)) {
                    Err(StorageError::NoSpace) => {}
                    result => result?,
                }
            }
            store.run_scrub_step(cursor.position, limits.step_bytes)
        }
    }

    pub fn record_step(&mut self, now: MonotonicTime, step: &ScrubStep) {
        let ScrubLimits { step_bytes, step_interval, .. } = self.limits;
        let share = (step.read_bytes as f64 / step_bytes as f64).max(0.25);
        self.next_step_time = now + step_interval.mul_f64(share);
        let shard = ShardId(self.cursor.shard.0 + u16::from(step.next_position.is_none()));
        self.cursor = Cursor { shard, position: step.next_position.unwrap_or_default() };
    }

    pub fn finish_pass(&mut self, now: MonotonicTime) {
        self.cursor = Cursor::default();
        self.next_step_time = self.next_pass_time.max(now);
        self.next_pass_time = self.next_step_time + self.limits.pass_interval;
    }
}
