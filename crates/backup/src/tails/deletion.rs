//! Deletes the tails whose blocks the same archive has in history objects, below a restore point.
//!
//! The sequencer's state proves nothing about the mounted archive, which may have been replaced with a
//! copy. So each round reads the restore point and the objects' directories before it deletes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use mergeledger_archive::Archive;
use mergeledger_protocol::archive::ArchivePosition;
use mergeledger_storage::{ChainCursor, ExpectedMarkers};
use mergeledger_types::ShardId;

use super::object::{TailName, is_object_loss};
use crate::history::ShardHistory;
use crate::objects::{BackupObjects, RestorePoint};
use crate::parallel::{REQUEST_THREAD_COUNT, map_in_parallel};

const ROUND_INTERVAL: Duration = Duration::from_secs(5);
/// The check of a retained tail lists all history objects, so only every so many rounds repeat it.
const RETENTION_ROUND_COUNT: u64 = 120;
/// Together, their rounds span several history objects of each shard.
const REMEMBERED_POINT_COUNT: usize = 8;
/// The archive's identity is checked again after this many deletions.
const BATCH_TAIL_COUNT: usize = 256;

/// Runs the rounds in the background, because the first ones list all history objects.
#[derive(Default)]
pub(crate) struct TailDeletion {
    idle_deleter: TailDeleter,
    running_round: Option<JoinHandle<(TailDeleter, anyhow::Result<()>)>>,
    start_time: Option<Instant>,
    /// Of the last round.
    pub error: Option<String>,
}

impl TailDeletion {
    /// `point` is the last one that this node has written.
    pub fn poll_round(
        &mut self,
        archive: &Archive,
        markers: ExpectedMarkers,
        point: &RestorePoint,
    ) {
        if let Some(round) = self.running_round.take_if(|round| round.is_finished()) {
            let (deleter, result) = round.join().expect("a deletion does not panic");
            (self.idle_deleter, self.error) = (deleter, result.err().map(|it| format!("{it:#}")));
        }
        let is_due = self.start_time.is_none_or(|time| time.elapsed() >= ROUND_INTERVAL);
        if self.running_round.is_none() && (is_due || self.error.is_some()) {
            let mut deleter = std::mem::take(&mut self.idle_deleter);
            let (archive, point) = (archive.clone(), point.clone());
            self.start_time = Some(Instant::now());
            self.running_round = Some(thread::spawn(move || {
                let result = deleter.delete_covered_tails(&archive, markers, &point);
                (deleter, result)
            }));
        }
    }
}

#[derive(Default)]
pub(super) struct TailDeleter {
    /// Of the earlier rounds' points, newest first. An object starts after each position.
    earlier_positions: VecDeque<Vec<ArchivePosition>>,
    /// The tails for whose blocks a history object was missing or corrupt.
    retained_names: BTreeSet<TailName>,
    round_count: u64,
}

impl TailDeleter {
    pub fn delete_covered_tails(
        &mut self,
        archive: &Archive,
        markers: ExpectedMarkers,
        point: &RestorePoint,
    ) -> anyhow::Result<()> {
        let mut names = BackupObjects { archive, id: point.id }.list_tails()?;
        names.retain(|name| name.last_block <= point.get_block());
        let (retained_names, new_names): (Vec<_>, Vec<_>) =
            names.into_iter().partition(|name| self.retained_names.contains(name));
        self.round_count += 1;
        // They are checked separately, so that one lost object does not retain all later tails.
        let is_retry_due = self.round_count.is_multiple_of(RETENTION_ROUND_COUNT);
        for names in [new_names].into_iter().chain(is_retry_due.then_some(retained_names)) {
            if !names.is_empty() && self.has_history(archive, point, &names)? {
                delete_tails(archive, markers, point, &names)?;
                names.iter().for_each(|name| _ = self.retained_names.remove(name));
            } else if !names.is_empty() {
                // An outage or an outdated copy is no loss of an object.
                markers.check_archive(archive)?;
                self.retained_names.extend(names);
            }
        }
        if self.earlier_positions.front() != Some(&point.positions) {
            self.earlier_positions.push_front(point.positions.clone());
            self.earlier_positions.truncate(REMEMBERED_POINT_COUNT);
        }
        Ok(())
    }

    /// Returns whether the chains of `point` have no break in the blocks of `names`.
    fn has_history(
        &self,
        archive: &Archive,
        point: &RestorePoint,
        names: &[TailName],
    ) -> anyhow::Result<bool> {
        let first_blocks = map_in_parallel(names, REQUEST_THREAD_COUNT, |name| {
            match name.read_directory(archive) {
                Err(error) if is_object_loss(&error) => Ok(None),
                result => Ok(result?.sections.iter().map(|it| *it.blocks.start()).min()),
            }
        })?;
        let Some(first_block) = first_blocks.into_iter().flatten().min() else { return Ok(true) };
        let last_block = names.iter().map(|name| name.last_block).max().unwrap_or_default();
        let shards = Vec::from_iter(point.get_shard_count().iter_shards());
        let check_chain = |&shard: &ShardId| {
            let last_block = last_block.min(point.positions[shard.to_index()].object_block);
            if last_block < first_block {
                return Ok(());
            }
            let history = ShardHistory::open(archive, point, &[], shard)?;
            let positions = self.earlier_positions.iter().map(|it| it[shard.to_index()]);
            let start = positions.map(|it| it.object_block + 1).find(|&it| it <= first_block);
            let start = start.map_or_else(|| history.find_object_start(first_block), Ok)?;
            let mut cursor = ChainCursor::new(start);
            while cursor.get_next_block() <= last_block {
                history.walker.read_next_header(&mut cursor, &mut BTreeMap::new())?;
            }
            Ok(())
        };
        match map_in_parallel(&shards, REQUEST_THREAD_COUNT, check_chain) {
            Err(error) if is_object_loss(&error) => Ok(false),
            result => result.map(|_| true),
        }
    }
}

fn delete_tails(
    archive: &Archive,
    markers: ExpectedMarkers,
    point: &RestorePoint,
    names: &[TailName],
) -> anyhow::Result<()> {
    let delete_tail = |name: &TailName| Ok(archive.delete_object(&name.object_name)?);
    for names in names.chunks(BATCH_TAIL_COUNT) {
        markers.check_archive(archive)?;
        let newest_point = super::read_newest_point(BackupObjects { archive, id: point.id })?;
        if newest_point.is_none_or(|newest| newest.get_block() < point.get_block()) {
            break;
        }
        map_in_parallel(names, REQUEST_THREAD_COUNT, delete_tail)?;
    }
    Ok(())
}
