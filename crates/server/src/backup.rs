//! Runs the `backup` crate beside the node.

use std::{io, sync::Arc, thread, time::Duration};

use mergeledger_archive::Archive;
use mergeledger_backup::{Uploader, restore_shards};
use mergeledger_node::Restorer;
use tokio::sync::oneshot;

use crate::input::{Input, InputSender};
use crate::process::lower_thread_priority;

const IDLE_STEP_INTERVAL: Duration = Duration::from_secs(1);
const BUSY_STEP_INTERVAL: Duration = Duration::from_millis(50);
const NICENESS: i32 = 10;

pub fn create_restorer(core_count: usize) -> Restorer {
    Arc::new(move |job| restore_shards(job, core_count).map_err(|error| format!("{error:#}")))
}

/// The thread ends with the event loop.
pub fn spawn_uploader(archive: Archive, inputs: InputSender) -> io::Result<()> {
    let mut uploader = Uploader::new(archive.with_pacing());
    inputs.send_input(Input::BackupStatus(uploader.get_status().clone().into()));
    let run_steps = move || {
        lower_thread_priority(NICENESS);
        loop {
            let (sender, receiver) = oneshot::channel();
            inputs.send_input(Input::BackupSourceRequest(sender));
            let Ok(source) = receiver.blocking_recv() else { return };
            let has_more_work = source.is_some_and(|source| uploader.run_step(&source));
            inputs.send_input(Input::BackupStatus(uploader.get_status().clone().into()));
            for (shard, block) in uploader.take_repair_requests() {
                inputs.send_input(Input::ArchiveRepairRequest(shard, block));
            }
            thread::sleep(if has_more_work { BUSY_STEP_INTERVAL } else { IDLE_STEP_INTERVAL });
        }
    };
    thread::Builder::new().name("backup".to_owned()).spawn(run_steps).map(drop)
}
