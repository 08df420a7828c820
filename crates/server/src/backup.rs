//! Runs the `backup` crate beside the node.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use mergeledger_archive::Archive;
use mergeledger_backup::{TailWriter, Uploader, restore_shards, verify_seals};
use mergeledger_node::{BackupSource, Restorer};
use mergeledger_protocol::backup::BackupStatus;
use tokio::sync::oneshot;

use crate::input::{Input, InputSender};
use crate::process::lower_thread_priority;

const IDLE_STEP_INTERVAL: Duration = Duration::from_secs(1);
const BUSY_STEP_INTERVAL: Duration = Duration::from_millis(50);
const STATUS_INTERVAL: Duration = Duration::from_millis(500);
const TAIL_POLL_INTERVAL: Duration = Duration::from_millis(70);
const TAIL_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// A node whose siblings write all of its shards makes no attempt that would clear its error.
const TAIL_ERROR_LIFETIME: Duration = Duration::from_secs(5);
const NICENESS: i32 = 10;

enum StatusUpdate {
    Uploader(Box<BackupStatus>),
    TailError(Option<String>),
}

pub fn create_restorer(core_count: usize) -> Restorer {
    Restorer {
        restore_shards: Arc::new(move |job| {
            restore_shards(job, core_count).map_err(|error| format!("{error:#}"))
        }),
        verify_seals: Arc::new(|request, cluster_id| {
            verify_seals(request, cluster_id).map_err(|error| format!("{error:#}"))
        }),
    }
}

/// The threads end with the event loop.
pub fn spawn_uploader(archive: Archive, inputs: InputSender) -> io::Result<()> {
    let audit_archive = Archive::open(archive.get_url()).map_err(io::Error::other)?;
    let mut uploader =
        Uploader::new(archive.with_pacing()).with_audit_archive(audit_archive.with_pacing());
    inputs.send_input(Input::BackupStatus(uploader.get_status().clone().into()));
    let status_sender = spawn_status_reporter(
        (archive.clone(), audit_archive),
        uploader.get_status().clone(),
        inputs.clone(),
    )?;
    spawn_tail_writer(archive, inputs.clone(), status_sender.clone())?;
    let run_steps = move || {
        lower_thread_priority(NICENESS);
        while let Ok(source) = request_source(&inputs) {
            let has_more_work = source.is_some_and(|source| uploader.run_step(&source));
            status_sender.send(StatusUpdate::Uploader(uploader.get_status().clone().into())).ok();
            inputs.send_input(Input::CheckpointVotes(uploader.list_checkpoint_votes()));
            for (shard, block) in uploader.take_repair_requests() {
                inputs.send_input(Input::ArchiveRepairRequest(shard, block));
            }
            thread::sleep(if has_more_work { BUSY_STEP_INTERVAL } else { IDLE_STEP_INTERVAL });
        }
    };
    thread::Builder::new().name("backup".to_owned()).spawn(run_steps).map(drop)
}

fn request_source(inputs: &InputSender) -> Result<Option<BackupSource>, oneshot::error::RecvError> {
    let (sender, receiver) = oneshot::channel();
    inputs.send_input(Input::BackupSourceRequest(sender));
    receiver.blocking_recv()
}

/// Tails bound what a restore loses, so they wait neither for pacing nor for other uploads.
fn spawn_tail_writer(
    archive: Archive,
    inputs: InputSender,
    status_sender: mpsc::Sender<StatusUpdate>,
) -> io::Result<()> {
    let write_tails = move || {
        let (mut writer, mut has_failed) = (TailWriter::new(archive), false);
        while let Ok(source) = request_source(&inputs) {
            let result = source.map(|source| writer.write_due_tail(&source, Instant::now()));
            let error = match result {
                Some(Ok(last_blocks)) if !last_blocks.is_empty() => {
                    inputs.send_input(Input::TailWritten(last_blocks));
                    None
                }
                Some(Err(error)) => Some(format!("{error:#}")),
                Some(Ok(_)) | None => {
                    thread::sleep(TAIL_POLL_INTERVAL);
                    continue;
                }
            };
            if let Some(error) = error.as_ref().filter(|_| !has_failed) {
                tracing::warn!(%error, "cannot write a tail to the archive");
            }
            has_failed = error.is_some();
            status_sender.send(StatusUpdate::TailError(error)).ok();
            if has_failed {
                thread::sleep(TAIL_RETRY_INTERVAL);
            }
        }
    };
    thread::Builder::new().name("tails".to_owned()).spawn(write_tails).map(drop)
}

/// Adds the progress of the archive's requests, also while one of them blocks the uploader.
fn spawn_status_reporter(
    (archive, audit_archive): (Archive, Archive),
    mut status: BackupStatus,
    inputs: InputSender,
) -> io::Result<mpsc::Sender<StatusUpdate>> {
    let (sender, receiver) = mpsc::channel();
    let report_statuses = move || {
        let mut tail_error = None;
        loop {
            match receiver.recv_timeout(STATUS_INTERVAL) {
                Ok(StatusUpdate::Uploader(new_status)) => status = *new_status,
                Ok(StatusUpdate::TailError(error)) => tail_error = error.zip(Some(Instant::now())),
                Err(mpsc::RecvTimeoutError::Timeout) => {}
                Err(mpsc::RecvTimeoutError::Disconnected) => return,
            }
            status.slow_transfer_count = Some(archive.get_slow_transfer_count());
            status.is_stalled = audit_archive.is_stalled();
            tail_error.take_if(|(_, time)| time.elapsed() > TAIL_ERROR_LIFETIME);
            let error = status.error.clone().or(tail_error.clone().map(|(error, _)| error));
            inputs.send_input(Input::BackupStatus(BackupStatus { error, ..status.clone() }.into()));
        }
    };
    thread::Builder::new().name("backup-status".to_owned()).spawn(report_statuses)?;
    Ok(sender)
}
