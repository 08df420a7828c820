//! Paces the verification of recorded objects, and keeps its progress across restarts.
//!
//! The shards take turns at a minimum rate, one object each. A pass that falls behind its schedule
//! continues without pauses. A pass goes on after a lost object. See `journal/scrub.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};

use mergeledger_protocol::archive::ArchiveMessage;
use mergeledger_protocol::status::VerificationStatus;
use mergeledger_protocol::{decode, encode};
use mergeledger_storage::{
    ChainCursor, ChainPosition, Disk, LinkCheck, RecordedChain, ShardStore, StorageError,
    read_atomic_file, write_atomic_file,
};
use mergeledger_types::{BlockNumber, MonotonicTime, ShardId};
use serde::{Deserialize, Serialize};

use super::handover::send_archive_message;
use super::schedule::is_archive_behind;
use crate::ScrubLimits;
use crate::context::Context;
use crate::lane::Work;

const CURSOR_FILE_NAME: &str = "archive-scrub-cursors";
const SAVE_INTERVAL_JOB_COUNT: u64 = 64;
/// The minimum rate is this many times lower than that of the disk's scrub.
const SLOWDOWN_FACTOR: f64 = 4.0;
/// A small object counts as this share of a step, which bounds the rate of requests.
const MIN_STEP_SHARE: f64 = 0.25;
/// The shards that catch up with their schedules in parallel.
const MAX_PARALLEL_STEP_COUNT: usize = 4;

/// Both have a block time in microseconds. The greater value is the better knowledge.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Verification {
    /// No pass has ended since this time, at which the node first saw an object of the shard.
    Pending(u64),
    /// The start of the last pass that has ended. Objects that it omits were verified later.
    Complete(u64),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Pass {
    cursor: ChainCursor,
    start_micros: u64,
    /// The end of the objects that were recorded at its start.
    last_block: BlockNumber,
}

impl Pass {
    fn get_verified_block(&self) -> BlockNumber {
        ChainPosition::from(self.cursor).block.saturating_sub(1)
    }

    fn get_elapsed_time(&self, context: &Context) -> Duration {
        Duration::from_micros(get_time_micros(context).saturating_sub(self.start_micros))
    }

    fn is_behind_schedule(&self, context: &Context) -> bool {
        let interval = context.feed.config.block_interval;
        let duration = context.limits.scrub.compute_pass_duration(self.last_block.0, interval);
        let progress = self.get_verified_block().0 as f64 / self.last_block.0 as f64;
        progress < 1.0 && duration.mul_f64(progress) < self.get_elapsed_time(context)
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Progress {
    passes: BTreeMap<ShardId, Pass>,
    /// Of each replica that has an object, also if a sibling scrubs it.
    verifications: BTreeMap<ShardId, Verification>,
}

pub(super) struct ArchiveScrub {
    disk: Arc<dyn Disk>,
    progress: Progress,
    /// Their passes began in an earlier process, and may be old. So the next ones follow without a pause.
    resumed_shards: BTreeSet<ShardId>,
    /// The earliest time of each shard's next step at the minimum rate.
    shard_times: BTreeMap<ShardId, MonotonicTime>,
    next_step_time: MonotonicTime,
    next_announcement_time: MonotonicTime,
    /// The first shard whose step has failed. Its retries wait for no other shard's pause, which
    /// takes a minute after a large object, so the end of an outage is noticed.
    failed_shard: Option<ShardId>,
    job_count: u64,
    /// Only one step of a job saves, because its steps run in parallel.
    is_save_due: bool,
}

impl ArchiveScrub {
    /// Starts new passes if the saved progress is missing, corrupt, or of an older disk format.
    pub fn open(disk: Arc<dyn Disk>) -> Result<Self, StorageError> {
        let bytes = match read_atomic_file(&*disk, CURSOR_FILE_NAME) {
            Err(StorageError::Corrupt { .. }) => None,
            result => result?,
        };
        let progress: Progress = bytes.and_then(|bytes| decode(&bytes).ok()).unwrap_or_default();
        let (
            shard_times,
            next_step_time,
            next_announcement_time,
            failed_shard,
            job_count,
            is_save_due,
        ) = Default::default();
        Ok(Self {
            disk,
            resumed_shards: progress.passes.keys().copied().collect(),
            progress,
            shard_times,
            next_step_time,
            next_announcement_time,
            failed_shard,
            job_count,
            is_save_due,
        })
    }

    /// Returns `None` while no replica has an object.
    pub fn get_status(&self, context: &Context) -> Option<VerificationStatus> {
        let create_status = |verification: &Verification| {
            let (Verification::Pending(micros) | Verification::Complete(micros)) = *verification;
            VerificationStatus {
                is_complete: matches!(verification, Verification::Complete(_)),
                age_millis: get_time_micros(context).saturating_sub(micros) / 1000,
                max_age_millis: context.limits.scrub.max_verification_age.as_millis() as u64,
            }
        };
        self.progress.verifications.values().map(create_status).reduce(VerificationStatus::combine)
    }

    /// Tracks the verification of `shards`, and periodically announces it to their other holders. So it
    /// survives the loss or the move of the replica that scrubs.
    pub fn update_verifications(&mut self, shards: BTreeSet<ShardId>, context: &mut Context) {
        let time_micros = get_time_micros(context);
        let verifications = &mut self.progress.verifications;
        for &shard in &shards {
            verifications.entry(shard).or_insert(Verification::Pending(time_micros));
        }
        if context.now < self.next_announcement_time {
            return;
        }
        self.next_announcement_time = context.now + context.limits.archive.interval;
        verifications.retain(|&shard, &mut verification| {
            let mut siblings =
                Vec::from_iter(context.feed.config.get_placement(shard).iter_holders());
            let is_holder = siblings.extract_if(.., |node| *node == context.node).count() > 0;
            if let Verification::Complete(start_micros) = verification {
                for node in siblings {
                    send_archive_message(
                        node,
                        shard,
                        ArchiveMessage::ScrubbedSince(start_micros),
                        context,
                    );
                }
            }
            is_holder
        });
    }

    /// A pass of any replica, which started at `start_micros`, has ended.
    pub fn record_complete_pass(&mut self, shard: ShardId, start_micros: u64) {
        let Progress { passes, verifications } = &mut self.progress;
        let verification = Verification::Complete(start_micros);
        verifications
            .entry(shard)
            .and_modify(|it| *it = verification.max(*it))
            .or_insert(verification);
        passes.extract_if(shard..=shard, |_, pass| pass.start_micros < start_micros).count();
    }

    /// Returns those of `shards` whose step is due, the longest waiting first.
    pub fn choose_shards(&mut self, mut shards: Vec<ShardId>, context: &Context) -> Vec<ShardId> {
        self.failed_shard.take_if(|failed| !shards.contains(failed));
        let get_time = |shard: &ShardId| self.shard_times.get(shard).copied().unwrap_or_default();
        shards.sort_by_key(get_time);
        let paced_shard = shards.first().filter(|_| context.now >= self.next_step_time).copied();
        let mut candidates = paced_shard.into_iter().chain(self.failed_shard);
        let due_shard = candidates.find(|shard| context.now >= get_time(shard));
        // Uploads have priority, and a failing archive gets only the retries.
        let is_late = |&shard: &ShardId| {
            self.failed_shard.is_none()
                && !is_archive_behind(context.feed.archive.get_position(shard), context)
                && self.progress.passes.get(&shard).is_some_and(|it| it.is_behind_schedule(context))
        };
        shards.retain(|shard| due_shard == Some(*shard) || is_late(shard));
        shards.truncate(MAX_PARALLEL_STEP_COUNT);
        self.job_count += u64::from(!shards.is_empty());
        self.is_save_due = self.job_count.is_power_of_two()
            || self.job_count.is_multiple_of(SAVE_INTERVAL_JOB_COUNT);
        shards
    }

    /// Ends the pause between two passes.
    pub fn resume_shard(&mut self, shard: ShardId) {
        self.shard_times.remove(&shard);
    }

    pub fn restart_pass(&mut self, shard: ShardId) {
        self.progress.passes.remove(&shard);
        self.resume_shard(shard);
    }

    pub fn get_position(&self, shard: ShardId) -> ChainPosition {
        self.progress.passes[&shard].cursor.into()
    }

    /// The pass of a shard with a loss is not saved, so that the next process finds the loss again.
    pub fn create_step(
        &mut self,
        (shard, store): (ShardId, ShardStore),
        chain: RecordedChain,
        has_loss: impl Fn(ShardId) -> bool,
    ) -> Work<Result<LinkCheck, StorageError>> {
        let saved_progress = std::mem::take(&mut self.is_save_due).then(|| {
            let mut progress = self.progress.clone();
            progress.passes.retain(|&shard, _| !has_loss(shard));
            (Arc::clone(&self.disk), encode(&progress))
        });
        let position = self.get_position(shard);
        Box::new(move || {
            match saved_progress.map(|(disk, it)| write_atomic_file(&*disk, CURSOR_FILE_NAME, &it))
            {
                None | Some(Ok(()) | Err(StorageError::NoSpace)) => {}
                Some(Err(error)) => return Err(error),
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
            self.next_step_time.max(context.now + step_interval.mul_f64(share * SLOWDOWN_FACTOR));
        if let Some((check, pass)) = check.zip(self.progress.passes.get_mut(&shard)) {
            pass.cursor = check.next_cursor;
        }
        let pause = check.map_or(context.limits.archive.takeover_timeout, |_| step_interval);
        self.shard_times.insert(shard, context.now + pause);
        if check.is_none() {
            self.failed_shard.get_or_insert(shard);
        }
        self.failed_shard.take_if(|failed| check.is_some() && *failed == shard).is_some()
    }

    pub fn start_due_pass(&mut self, shard: ShardId, context: &Context) {
        if self.shard_times.get(&shard).is_none_or(|&time| context.now >= time) {
            self.progress.passes.entry(shard).or_insert(Pass {
                cursor: ChainCursor::default(),
                start_micros: get_time_micros(context),
                last_block: context.feed.archive.get_position(shard).object_block,
            });
        }
    }

    /// A pass counts once it has reached its `last_block`. A short one then continues with the objects
    /// that were recorded meanwhile. A long one might never reach their end.
    pub fn finish_complete_pass(&mut self, shard: ShardId, context: &Context) {
        let Some(&pass) = self.progress.passes.get(&shard) else { return };
        let last_block = context.feed.archive.get_position(shard).object_block;
        let pass_interval = context.limits.scrub.get_pass_interval();
        let is_long = pass.get_elapsed_time(context) >= pass_interval;
        if pass.get_verified_block() < pass.last_block {
            return;
        }
        self.record_complete_pass(shard, pass.start_micros);
        let is_resumed = self.resumed_shards.remove(&shard);
        if is_resumed || is_long || pass.get_verified_block() >= last_block {
            self.progress.passes.remove(&shard);
            let pause = if is_resumed { Duration::ZERO } else { pass_interval };
            self.shard_times.insert(shard, context.now + pause);
        }
    }
}

fn get_time_micros(context: &Context) -> u64 {
    context.feed.find_block_time_micros().unwrap_or_default()
}
