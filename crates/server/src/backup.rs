//! Runs the `backup` crate beside the node.

use std::sync::{Arc, mpsc};
use std::{io, thread, time::Duration};

use mergeledger_archive::Archive;
use mergeledger_backup::{Uploader, restore_shards};
use mergeledger_node::Restorer;
use mergeledger_protocol::backup::BackupStatus;
use tokio::sync::oneshot;

use crate::input::{Input, InputSender};
use crate::process::lower_thread_priority;

const IDLE_STEP_INTERVAL: Duration = Duration::from_secs(1);
const BUSY_STEP_INTERVAL: Duration = Duration::from_millis(50);
const STATUS_INTERVAL: Duration = Duration::from_millis(500);
const NICENESS: i32 = 10;

pub fn create_restorer(core_count: usize) -> Restorer {
    Arc::new(move |job| restore_shards(job, core_count).map_err(|error| format!("{error:#}")))
}

/// The threads end with the event loop.
pub fn spawn_uploader(archive: Archive, inputs: InputSender) -> io::Result<()> {
    let mut uploader = Uploader::new(archive.with_pacing());
    inputs.send_input(Input::BackupStatus(uploader.get_status().clone().into()));
    let status_sender =
        spawn_status_reporter(archive, uploader.get_status().clone(), inputs.clone())?;
    let run_steps = move || {
        lower_thread_priority(NICENESS);
        loop {
            let (sender, receiver) = oneshot::channel();
            inputs.send_input(Input::BackupSourceRequest(sender));
            let Ok(source) = receiver.blocking_recv() else { return };
            let has_more_work = source.is_some_and(|source| uploader.run_step(&source));
            status_sender.send(uploader.get_status().clone()).ok();
            for (shard, block) in uploader.take_repair_requests() {
                inputs.send_input(Input::ArchiveRepairRequest(shard, block));
            }
            thread::sleep(if has_more_work { BUSY_STEP_INTERVAL } else { IDLE_STEP_INTERVAL });
        }
    };
    thread::Builder::new().name("backup".to_owned()).spawn(run_steps).map(drop)
}

/// Adds the progress of the archive's requests, also while one of them blocks the uploader.
fn spawn_status_reporter(
    archive: Archive,
    mut status: BackupStatus,
    inputs: InputSender,
) -> io::Result<mpsc::Sender<BackupStatus>> {
    let (sender, receiver) = mpsc::channel();
    let report_statuses = move || {
        loop {
            match receiver.recv_timeout(STATUS_INTERVAL) {
                Ok(new_status) => status = new_status,
                Err(mpsc::RecvTimeoutError::Timeout) => {}
                Err(mpsc::RecvTimeoutError::Disconnected) => return,
            }
            status.slow_transfer_count = Some(archive.get_slow_transfer_count());
            status.is_stalled = archive.is_stalled();
            inputs.send_input(Input::BackupStatus(status.clone().into()));
        }
    };
    thread::Builder::new().name("backup-status".to_owned()).spawn(report_statuses)?;
    Ok(sender)
}
