//! One step that extends a shard's archive, between the checks that it is the ledger's archive.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use mergeledger_protocol::rules::RulesVersion;
use mergeledger_storage::{
    ArchiveStep, ArchiveTask, ExpectedMarkers, ObjectStore, ShardStore, StorageError,
    check_archive_marker, create_archive_marker,
};
use mergeledger_types::BlockNumber;

use crate::sequencer_view::SequencerView;

pub(super) struct Upload {
    task: ArchiveTask,
    markers: ExpectedMarkers,
    has_vote: bool,
    /// Shared by the steps of this process. It covers the time until the sequencer has a vote.
    has_created_marker: Arc<AtomicBool>,
    /// The first block of the current rules, whose marker covers the objects of earlier releases.
    /// `None` while nodes that write no marker could make the archive look outdated.
    min_progress_block: Option<BlockNumber>,
}

impl Upload {
    pub fn new(
        task: ArchiveTask,
        feed: &SequencerView,
        has_created_marker: Arc<AtomicBool>,
    ) -> Self {
        let rules = feed.config.rules.iter().rfind(|rules| rules.first_block <= task.watermark);
        Self {
            task,
            markers: ExpectedMarkers::new(task.lineage, &feed.archive, &feed.config),
            has_vote: feed.archive.has_vote(),
            has_created_marker,
            min_progress_block: (rules.filter(|rules| rules.version >= RulesVersion::PROTOCOL_3))
                .map(|rules| rules.first_block),
        }
    }

    pub fn run_step(
        self,
        store: &ShardStore,
        archive: &dyn ObjectStore,
    ) -> Result<Option<ArchiveStep>, StorageError> {
        let Self { task, markers, has_vote, has_created_marker, min_progress_block } = self;
        // A node that has not received the sequencer's state yet has the watermark 0.
        if task.watermark <= task.base.block {
            return Ok(None);
        }
        if !has_vote && !has_created_marker.load(Ordering::Relaxed) {
            create_archive_marker(archive, task.lineage)?;
            has_created_marker.store(true, Ordering::Relaxed);
        }
        markers.check_archive(archive)?;
        let step = store.advance_archive(archive, task)?;
        // This withholds the vote if the mount was lost during the step.
        check_archive_marker(archive, task.lineage)?;
        if let Some((step, min_block)) = step.zip(min_progress_block) {
            markers.mark_progress(archive, step.position.object_block.max(min_block))?;
        }
        Ok(step)
    }
}
