//! Ends the ledgers that a restore replaces. See `journal/heads-and-seals.md`.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use mergeledger_archive::Archive;
use mergeledger_protocol::archive::Seal;
use mergeledger_storage::Heads;
use mergeledger_types::{ClusterId, Lineage};

use crate::plan::RestoreTarget;

/// A running cluster writes a head per second.
const WATCH_DURATION: Duration = Duration::from_secs(10);

/// The newest head of every lineage in an archive, at one time.
pub struct HeadWatch {
    archive: Archive,
    start_time: Instant,
    observations: HashMap<Lineage, Observation>,
}

#[derive(Clone, Copy, Default)]
struct Observation {
    head_number: u64,
    /// The other fields are then those of an earlier head.
    is_head_corrupt: bool,
    seal: Option<Seal>,
    cluster_id: Option<ClusterId>,
    /// The lineage that this one was restored from.
    parent: Option<Lineage>,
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
        let mut may_be_running = false;
        for (lineage, observation) in self.iter_related(lineage) {
            let number = Heads { archive: &self.archive, lineage }.find_newest_number()?;
            ensure!(number == observation.head_number, describe_running_ledger(lineage));
            may_be_running |= number > 0 && observation.seal.is_none();
        }
        Ok(!may_be_running || self.start_time.elapsed() >= WATCH_DURATION)
    }

    /// Call it once the restored data is verified, and [`Self::check_heads`] has returned true.
    ///
    /// A sealed lineage gets a further seal, so that only one of two concurrent restores succeeds.
    pub fn write_seals(&self, lineage: Lineage, seal: Seal) -> anyhow::Result<()> {
        for (lineage, observation) in self.iter_related(lineage) {
            let is_written = Heads { archive: &self.archive, lineage }
                .create_seal(observation.head_number, seal)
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

fn list_lineages(archive: &Archive) -> anyhow::Result<Vec<Lineage>> {
    Ok(archive.list_directories("")?.iter().filter_map(|name| name.parse().ok()).collect())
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
    let parent = head.ledger.and_then(|ledger| ledger.origin).map(|origin| origin.lineage);
    Ok(Observation { head_number, is_head_corrupt, seal: head.seal, cluster_id, parent })
}

fn describe_running_ledger(lineage: Lineage) -> String {
    format!(
        "the heads of lineage {lineage} advance, so its cluster or another restore is running; stop \
         it, or end it without loss by `mergeledger backup seal`, or restore a copy with --rehearsal"
    )
}
