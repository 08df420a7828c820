//! One step that extends a shard's archive, between the checks that it is the ledger's archive.

use mergeledger_protocol::rules::RulesVersion;
use mergeledger_storage::{
    ArchiveStep, ArchiveTask, ExpectedMarkers, ObjectStore, ShardStore, StorageError,
    check_archive_marker, create_archive_marker,
};

use crate::sequencer_view::SequencerView;

pub(super) struct Upload {
    task: ArchiveTask,
    markers: ExpectedMarkers,
    is_new_archive: bool,
    /// Under earlier rules, nodes that write no progress marker could make the archive look outdated.
    marks_progress: bool,
}

impl Upload {
    pub fn new(task: ArchiveTask, feed: &SequencerView) -> Self {
        let recorded_block = feed.archive.find_last_object_block();
        Self {
            task,
            markers: ExpectedMarkers { lineage: task.lineage, recorded_block },
            is_new_archive: !feed.archive.has_advanced(),
            marks_progress: feed.config.get_rules_version(task.watermark)
                >= RulesVersion::PROTOCOL_3,
        }
    }

    pub fn run_step(
        self,
        store: &ShardStore,
        archive: &dyn ObjectStore,
    ) -> Result<Option<ArchiveStep>, StorageError> {
        let Self { task, markers, is_new_archive, marks_progress } = self;
        // A node that has not received the sequencer's state yet has the watermark 0.
        if task.watermark <= task.base.block {
            return Ok(None);
        }
        match is_new_archive {
            true => create_archive_marker(archive, task.lineage)?,
            false => markers.check_archive(archive)?,
        }
        let step = store.advance_archive(archive, task)?;
        // This withholds the vote if the mount was lost during the step.
        check_archive_marker(archive, task.lineage)?;
        let object_block = step.map_or(task.base, |step| step.position).object_block;
        if marks_progress && object_block > task.base.object_block {
            // The first marker must not precede an object that was recorded under earlier rules.
            markers.mark_progress(archive, task.watermark)?;
            if object_block < task.watermark {
                markers.mark_progress(archive, object_block)?;
            }
        }
        Ok(step)
    }
}
