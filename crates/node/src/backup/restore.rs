//! Fills the data directory from a backup, before the ledger is founded.
//!
//! The file `restore` is written before any shard changes, and again once all are durable. So the
//! node never follows a ledger with a partial restore, or with that of another plan. It founds a
//! ledger from a restore only once it has read the seals of the ledgers that this one replaces.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use bytes::Bytes;
use mergeledger_executor::HashSeed;
use mergeledger_protocol::backup::{Origin, OriginDetails, RestoreProgress, RestoreRequest};
use mergeledger_protocol::client::Rejection;
use mergeledger_protocol::extensible;
use mergeledger_sequencer::{FoundingPermit, Sequencer};
use mergeledger_storage::{Disk, StorageError, Store, read_atomic_file, write_atomic_file};
use mergeledger_types::{AssetId, BlockNumber, ClusterId, ShardCount, ShardId};
use serde::{Deserialize, Serialize};

use crate::NodeError;
use crate::context::Context;
use crate::job::{Completion, RestoreResult, Task};

const FILE_NAME: &str = "restore";

const NO_RESTORER_ERROR: &str = "this process cannot restore a backup";

type SealVerifier = dyn Fn(&RestoreRequest, ClusterId) -> Result<(), String> + Send + Sync;

/// Both functions block.
#[derive(Clone)]
pub struct Restorer {
    /// Returns once the shards of the job are durable.
    pub restore_shards: Arc<dyn Fn(&RestoreJob) -> RestoreResult + Send + Sync>,
    /// Fails unless the ledgers that the request replaces are sealed for this cluster.
    pub verify_seals: Arc<SealVerifier>,
}

pub struct RestoreJob {
    pub origin: Origin,
    pub plan: Bytes,
    /// Has no shard yet.
    pub store: Store,
    pub shards: Vec<ShardId>,
    pub shard_count: ShardCount,
    pub hash_seed: HashSeed,
    pub progress_permille: Arc<AtomicU32>,
}

#[derive(Serialize, Deserialize)]
struct RestoreFile {
    /// `None` while the restore is incomplete.
    request: Option<RestoreRequest>,
    #[serde(default)]
    supply_differences: Vec<(AssetId, i64)>,
}

enum Stage {
    /// The directory has never been restored into.
    Absent,
    /// With the request that has failed, and the error that its next repeat gets.
    Incomplete(Option<(Box<RestoreRequest>, String)>),
    Requested(Box<RestoreRequest>),
    Running(Box<RestoreRequest>, Arc<AtomicU32>),
    Complete(Box<RestoreRequest>),
}

/// Of a complete restore.
enum SealCheck {
    Idle,
    Requested,
    Running,
    Finished(Result<(), String>),
}

pub(crate) struct Restore {
    pub restorer: Option<Restorer>,
    disk: Arc<dyn Disk>,
    stage: Stage,
    seal_check: SealCheck,
    /// Of a complete restore.
    supply_differences: Vec<(AssetId, i64)>,
    /// The newest block in the directory at the start, unless a restore wrote it.
    stored_block: BlockNumber,
}

impl Restore {
    pub fn open(disk: Arc<dyn Disk>, stored_block: BlockNumber) -> Result<Self, StorageError> {
        let decode_file = |bytes: Vec<u8>| extensible::decode::<RestoreFile>(&bytes).ok();
        let file = match read_atomic_file(&*disk, FILE_NAME) {
            Ok(bytes) => bytes.and_then(decode_file),
            // The restored blocks then count as a ledger's, which forbids founding.
            Err(StorageError::Corrupt { .. }) => None,
            Err(error) => return Err(error),
        };
        let supply_differences =
            file.as_ref().map_or(Vec::new(), |file| file.supply_differences.clone());
        let (stage, is_restored_block) = match file.map(|file| file.request) {
            None => (Stage::Absent, false),
            Some(None) => (Stage::Incomplete(None), true),
            Some(Some(request)) => {
                let is_restored_block = stored_block <= request.origin.base_block;
                (Stage::Complete(Box::new(request)), is_restored_block)
            }
        };
        let stored_block = if is_restored_block { BlockNumber(0) } else { stored_block };
        let seal_check = SealCheck::Idle;
        Ok(Self { restorer: None, disk, stage, seal_check, supply_differences, stored_block })
    }

    pub fn get_stored_block(&self) -> BlockNumber {
        self.stored_block
    }

    pub fn get_origin_details(&self) -> Option<OriginDetails> {
        let Stage::Complete(request) = &self.stage else { return None };
        let supply_differences = self.supply_differences.clone();
        Some(OriginDetails { supply_differences, ..request.origin_details.clone()? })
    }

    /// Starts the restore of `request`, unless it is complete or any restore is running.
    pub fn handle_request(
        &mut self,
        mut request: Box<RestoreRequest>,
        sequencer: &mut Sequencer,
        context: &Context,
    ) -> Result<RestoreProgress, Rejection> {
        if std::mem::take(&mut request.permits_founding) {
            return self.permit_founding(*request, sequencer);
        }
        if sequencer.get_lineage().is_some()
            || context.feed.config.version > 0
            || self.stored_block.0 > 0
        {
            let node = context.node;
            let reason =
                format!("node {node} belongs to a ledger; only a new cluster can be restored into");
            return Err(Rejection::Invalid(reason));
        }
        Ok(match &mut self.stage {
            Stage::Complete(complete) if *complete == request => RestoreProgress::Complete,
            Stage::Running(_, permille) => {
                RestoreProgress::Running { permille: permille.load(Ordering::Relaxed) }
            }
            Stage::Incomplete(Some((failed, error))) if *failed == request => {
                let error = std::mem::take(error);
                self.stage = Stage::Incomplete(None);
                RestoreProgress::Failed(error)
            }
            _ => {
                sequencer.set_founding_permit(None);
                (self.stage, self.seal_check) = (Stage::Requested(request), SealCheck::Idle);
                RestoreProgress::Running { permille: 0 }
            }
        })
    }

    fn permit_founding(
        &mut self,
        request: RestoreRequest,
        sequencer: &mut Sequencer,
    ) -> Result<RestoreProgress, Rejection> {
        if !matches!(&self.stage, Stage::Complete(complete) if **complete == request) {
            return Err(create_incomplete_rejection());
        }
        let is_rehearsal = request.archive.rehearsed_lineage.is_some();
        match &mut self.seal_check {
            SealCheck::Idle if is_rehearsal => {}
            SealCheck::Finished(Ok(())) => {}
            SealCheck::Finished(Err(error)) => {
                let error = std::mem::take(error);
                self.seal_check = SealCheck::Idle;
                return Ok(RestoreProgress::Failed(error));
            }
            SealCheck::Idle | SealCheck::Requested => {
                self.seal_check = SealCheck::Requested;
                return Ok(RestoreProgress::Running { permille: 0 });
            }
            SealCheck::Running => return Ok(RestoreProgress::Running { permille: 0 }),
        }
        let RestoreRequest { origin, origin_details, assets, audit_log, archive, .. } = request;
        let (origin, origin_details) = (Some(origin), origin_details.unwrap_or_default());
        let permit = FoundingPermit { origin, assets, audit_log, archive, origin_details };
        sequencer.set_founding_permit(Some(permit));
        Ok(RestoreProgress::Complete)
    }

    /// Returns the permit for an empty ledger.
    pub fn create_founding_permit(&self) -> Result<FoundingPermit, Rejection> {
        match &self.stage {
            Stage::Absent => Ok(FoundingPermit::default()),
            _ => Err(create_incomplete_rejection()),
        }
    }

    /// Fails if the directory has restored data that the ledger of `origin` was not founded from.
    pub fn check_origin(&self, origin: Option<Origin>) -> Result<(), NodeError> {
        match &self.stage {
            Stage::Absent => Ok(()),
            Stage::Complete(request) if Some(request.origin) == origin => Ok(()),
            _ => Err(NodeError::ForeignRestore),
        }
    }

    pub fn create_task(&mut self, context: &Context) -> Option<Task> {
        if let (Stage::Complete(request), SealCheck::Requested) = (&self.stage, &self.seal_check) {
            let (request, restorer) = (request.clone(), self.restorer.clone());
            let cluster_id = context.feed.config.cluster_id;
            self.seal_check = SealCheck::Running;
            let verify_seals =
                move || (restorer.ok_or(NO_RESTORER_ERROR)?.verify_seals)(&request, cluster_id);
            return Some(Task::new(|| Completion::Restored(verify_seals().map(|()| Vec::new()))));
        }
        let Stage::Requested(request) = &self.stage else { return None };
        let (request, config) = (request.clone(), &context.feed.config);
        let is_held = |&shard: &ShardId| config.get_placement(shard).has_holder(context.node);
        let job = RestoreJob {
            origin: request.origin,
            plan: request.plan.clone(),
            store: context.store.clone(),
            shards: config.get_shard_count().iter_shards().filter(is_held).collect(),
            shard_count: config.get_shard_count(),
            hash_seed: context.hash_seed,
            progress_permille: Arc::default(),
        };
        self.stage = Stage::Running(request.clone(), Arc::clone(&job.progress_permille));
        let (disk, restorer) = (Arc::clone(&self.disk), self.restorer.clone());
        Some(Task::new(move || Completion::Restored(run_job(&*disk, restorer, &job, *request))))
    }

    pub fn handle_result(&mut self, result: RestoreResult) {
        let Stage::Running(request, _) = &self.stage else {
            // A request for another restore discards a running check.
            if matches!(self.seal_check, SealCheck::Running) {
                self.seal_check = SealCheck::Finished(result.map(drop));
            }
            return;
        };
        self.stage = match result {
            Ok(supply_differences) => {
                self.supply_differences = supply_differences;
                Stage::Complete(request.clone())
            }
            Err(error) => {
                tracing::warn!(%error, "the restore failed");
                Stage::Incomplete(Some((request.clone(), error)))
            }
        };
    }
}

fn create_incomplete_rejection() -> Rejection {
    let reason = "a restore is incomplete; repeat `bootstrap` with its --restore-from, or empty the \
                  data directories";
    Rejection::Invalid(reason.to_owned())
}

fn run_job(
    disk: &dyn Disk,
    restorer: Option<Restorer>,
    job: &RestoreJob,
    request: RestoreRequest,
) -> RestoreResult {
    let restorer = restorer.ok_or(NO_RESTORER_ERROR)?;
    let write_file = |request, supply_differences| {
        let file = RestoreFile { request, supply_differences };
        write_atomic_file(disk, FILE_NAME, &extensible::encode(&file))
    };
    let remove_shards = || {
        write_file(None, Vec::new())?;
        job.store.list_shards()?.into_iter().try_for_each(|shard| job.store.remove_shard(shard))
    };
    remove_shards().map_err(|error| error.to_string())?;
    let supply_differences = (restorer.restore_shards)(job)?;
    write_file(Some(request), supply_differences.clone()).map_err(|error| error.to_string())?;
    Ok(supply_differences)
}
