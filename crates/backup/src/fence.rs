//! Ends the ledgers that a restore replaces. See `journal/heads-and-seals.md`.

use std::collections::{HashMap, HashSet};
use std::iter::successors;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use mergeledger_archive::Archive;
use mergeledger_protocol::archive::{Seal, SuccessorStart};
use mergeledger_protocol::{backup::Origin, backup::RestoreRequest, extensible};
use mergeledger_storage::Heads;
use mergeledger_types::{BlockNumber, ClusterId, Lineage};

use crate::catalog::list_lineages;
use crate::origin::read_unix_micros;
use crate::plan::{Plan, RestoreTarget};

/// A running cluster writes a head per second.
const WATCH_DURATION: Duration = Duration::from_secs(10);
/// A release before 0.5.0 writes no head, but a restore point every 10 s.
const POINT_WATCH_DURATION: Duration = Duration::from_secs(25);

/// The newest head of every lineage in an archive, at one time.
pub struct HeadWatch {
    archive: Archive,
    start_time: Instant,
    observations: HashMap<Lineage, Observation>,
}

#[derive(Clone, Copy, Default)]
struct Observation {
    head_number: u64,
    /// See [`Heads::find_last_block`].
    last_block: BlockNumber,
    /// The following fields are then those of an earlier head.
    is_head_corrupt: bool,
    seal: Option<Seal>,
    cluster_id: Option<ClusterId>,
    /// The lineage that this one has replaced. A rehearsal replaces none.
    parent: Option<Lineage>,
}

impl Observation {
    /// Returns how long the lineage must stay unchanged before its cluster counts as stopped.
    fn get_watch_duration(&self) -> Duration {
        match (self.seal, self.head_number, self.last_block.0) {
            (Some(_), ..) | (None, 0, 0) => Duration::ZERO,
            (None, 0, _) => POINT_WATCH_DURATION,
            (None, ..) => WATCH_DURATION,
        }
    }
}

impl HeadWatch {
    /// Must precede the choice of the block to restore, or a cluster could add blocks and stop unseen.
    pub fn start(archive: Archive) -> anyhow::Result<Self> {
        let mut observations = HashMap::new();
        for lineage in list_lineages(&archive)? {
            observations.insert(lineage, observe_lineage(&archive, lineage)?);
        }
        Ok(Self { archive, start_time: Instant::now(), observations })
    }

    /// Fails if an earlier restore may have replaced `lineage` with a cluster that has no head in this
    /// archive, because no seal would reach it. `cluster_id` is the cluster that `target` founds.
    pub fn check_successors(
        &self,
        lineage: Lineage,
        target: &RestoreTarget,
        cluster_id: Option<ClusterId>,
    ) -> anyhow::Result<()> {
        if target.is_rehearsal {
            return Ok(());
        }
        let observations = Vec::from_iter(self.iter_related(lineage));
        for (related_lineage, observation) in &observations {
            ensure!(
                !observation.is_head_corrupt,
                "archive object {related_lineage}/heads/{:012} is corrupt, and may be the seal of \
                 an earlier restore, whose ledger could spend the same money. Put back a copy of \
                 it, or pass --rehearsal for a trial copy. Only if no cluster that was restored \
                 from this archive can run again, delete that object",
                observation.head_number
            );
            let Some(Seal::Restored { cluster_id: successor_id, .. }) = observation.seal else {
                continue;
            };
            let mut harmless_ids = (observations.iter().map(|(_, it)| it.cluster_id))
                .chain([cluster_id, target.abandoned_cluster]);
            ensure!(
                harmless_ids.any(|id| id == Some(successor_id)),
                "lineage {lineage} was already restored into cluster {successor_id}, which does not \
                 use this archive and cannot be fenced, so both ledgers could spend the same money. \
                 Restore that cluster's own backup, or repeat its restore if that failed, or pass \
                 --rehearsal for a trial copy. Only if its data directories and backups are \
                 destroyed, pass --abandon-cluster {successor_id}, which loses all of its outcomes"
            );
        }
        Ok(())
    }

    /// Fails if a ledger that a restore of `lineage` replaces is running. Returns whether they have
    /// been watched for long enough.
    pub fn check_heads(&self, lineage: Lineage) -> anyhow::Result<bool> {
        let (elapsed_time, mut min_duration) = (self.start_time.elapsed(), Duration::ZERO);
        for (lineage, observation) in self.iter_related(lineage) {
            let heads = Heads { archive: &self.archive, lineage };
            let number = heads.find_newest_number()?;
            // The other nodes upload tails even if the leader cannot write heads.
            let has_new_block = observation.seal.is_none()
                && heads.find_last_block(number)? > observation.last_block;
            ensure!(
                number == observation.head_number && !has_new_block,
                describe_running_ledger(lineage)
            );
            min_duration = min_duration.max(observation.get_watch_duration());
        }
        Ok(elapsed_time >= min_duration)
    }

    /// Returns the other ledgers that a restore of `lineage` ends, and whose outcomes it lacks: those
    /// that no restore has replaced yet, except for the ancestors of `lineage`.
    pub fn list_discarded_lineages(&self, lineage: Lineage) -> Vec<Lineage> {
        let ancestors = successors(Some(lineage), |id| self.observations.get(id)?.parent);
        let ancestors = Vec::from_iter(ancestors.take(self.observations.len() + 1));
        let discarded = self.iter_related(lineage).filter(|(id, observation)| {
            !ancestors.contains(id) && !matches!(observation.seal, Some(Seal::Restored { .. }))
        });
        discarded.map(|(id, _)| id).collect()
    }

    /// Call it once the restored data is verified, and [`Self::check_heads`] has returned true.
    ///
    /// A sealed lineage gets a further seal, so that only one of two concurrent restores succeeds.
    pub fn write_seals(&self, origin: Origin, cluster_id: ClusterId) -> anyhow::Result<()> {
        let seal = Seal::Restored { block: origin.restored_block, cluster_id };
        let start =
            SuccessorStart { base_block: origin.base_block, unix_micros: read_unix_micros() };
        for (lineage, observation) in self.iter_related(origin.lineage) {
            let is_written = Heads { archive: &self.archive, lineage }
                .create_seal_with_successor(observation.head_number, seal, Some(start))
                .with_context(|| {
                    format!("cannot seal lineage {lineage}; only --rehearsal needs no write access")
                })?;
            ensure!(is_written, describe_running_ledger(lineage));
        }
        Ok(())
    }

    /// Yields `lineage` and those that restores connect to it, which all hold the same money.
    fn iter_related(&self, lineage: Lineage) -> impl Iterator<Item = (Lineage, Observation)> {
        let links = self.observations.iter().filter_map(|(&id, it)| Some([id, it.parent?]));
        let mut related = HashSet::from([lineage]);
        while let Some(link) = links
            .clone()
            .find(|[child, parent]| related.contains(child) != related.contains(parent))
        {
            related.extend(link);
        }
        // Concurrent restores then compete for the same first seal.
        let mut related = Vec::from_iter(related);
        related.sort_by_key(|lineage| lineage.0);
        related.into_iter().filter_map(move |id| {
            // A backup of stopped nodes has no directory of its lineage before its first seal.
            let default = (id == lineage).then(Observation::default);
            Some((id, self.observations.get(&id).copied().or(default)?))
        })
    }
}

/// Fails unless the newest head of every ledger that `request` replaces is its seal for `cluster_id`.
pub fn verify_seals(request: &RestoreRequest, cluster_id: ClusterId) -> anyhow::Result<()> {
    let plan: Plan = extensible::decode(&request.plan).context("the restore plan is malformed")?;
    let expected_seal = Seal::Restored { block: request.origin.restored_block, cluster_id };
    let watch = HeadWatch::start(Archive::open(&plan.url)?)?;
    for (lineage, observation) in watch.iter_related(request.origin.lineage) {
        ensure!(
            observation.seal == Some(expected_seal) && !observation.is_head_corrupt,
            "the newest head of lineage {lineage} in {} is not the seal of this restore, so another \
             ledger could spend the same money; check that all nodes have the same archive there",
            plan.url
        );
    }
    Ok(())
}

fn observe_lineage(archive: &Archive, lineage: Lineage) -> anyhow::Result<Observation> {
    let heads = Heads { archive, lineage };
    let head_number = heads.find_newest_number()?;
    let (head, is_head_corrupt) = match (head_number > 0).then(|| heads.read_head(head_number)) {
        Some(Err(error)) if error.is_object_loss() => (heads.find_newest_intact_head()?, true),
        result => (result.transpose()?, false),
    };
    let head = head.unwrap_or_default();
    let cluster_id = head.ledger.as_ref().map(|ledger| ledger.cluster_id);
    let ledger = head.ledger.filter(|ledger| ledger.archive.rehearsed_lineage.is_none());
    let parent = ledger.and_then(|ledger| ledger.origin).map(|origin| origin.lineage);
    let (last_block, seal) = (heads.find_last_block(head_number)?, head.seal);
    Ok(Observation { head_number, last_block, is_head_corrupt, seal, cluster_id, parent })
}

fn describe_running_ledger(lineage: Lineage) -> String {
    format!(
        "the heads or blocks of lineage {lineage} advance, so its cluster or another restore is \
         running; stop it, or end it without loss by `mergeledger backup seal`, or restore a copy \
         with --rehearsal"
    )
}
