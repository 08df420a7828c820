//! One step that extends a shard's archive, between the checks that it is the ledger's archive.

use mergeledger_storage::{
    ArchiveStep, ArchiveTask, ExpectedMarkers, ObjectStore, ShardStore, StorageError,
    check_archive_marker,
};

pub(super) fn run_upload_step(
    task: ArchiveTask,
    markers: ExpectedMarkers,
    store: &ShardStore,
    archive: &dyn ObjectStore,
) -> Result<Option<ArchiveStep>, StorageError> {
    if task.watermark <= task.base.block {
        return Ok(None);
    }
    markers.check_archive(archive)?;
    let step = store.advance_archive(archive, task)?;
    // This withholds the vote if the mount was lost during the step.
    check_archive_marker(archive, task.lineage)?;
    Ok(step)
}
