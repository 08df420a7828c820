//! Ends the ledgers that a restore replaces. See `journal/heads-and-seals.md`.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use mergeledger_archive::Archive;
use mergeledger_protocol::archive::Seal;
use mergeledger_storage::Heads;
use mergeledger_types::Lineage;

/// A running cluster writes a head per second.
const WATCH_DURATION: Duration = Duration::from_secs(10);

/// The newest head of every lineage in an archive, at one time.
pub struct HeadWatch {
    archive: Archive,
    start_time: Instant,
    observations: HashMap<Lineage, Observation>,
}

struct Observation {
    head_number: u64,
    seal: Option<Seal>,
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

    pub fn find_seal(&self, lineage: Lineage) -> Option<Seal> {
        self.observations.get(&lineage)?.seal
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
    fn iter_related(&self, lineage: Lineage) -> impl Iterator<Item = (Lineage, &Observation)> {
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
        related.into_iter().filter_map(|id| Some((id, self.observations.get(&id)?)))
    }
}

fn list_lineages(archive: &Archive) -> anyhow::Result<Vec<Lineage>> {
    Ok(archive.list_directories("")?.iter().filter_map(|name| name.parse().ok()).collect())
}

fn observe_lineage(archive: &Archive, lineage: Lineage) -> anyhow::Result<Observation> {
    let heads = Heads { archive, lineage };
    let head_number = heads.find_newest_number()?;
    let head = heads.find_newest_intact_head()?.unwrap_or_default();
    let parent = head.ledger.and_then(|ledger| ledger.origin).map(|origin| origin.lineage);
    Ok(Observation { head_number, seal: head.seal, parent })
}

fn describe_running_ledger(lineage: Lineage) -> String {
    format!(
        "the heads of lineage {lineage} advance, so its cluster or another restore is running; stop \
         it, or end it without loss by `mergeledger backup seal`, or restore a copy with --rehearsal"
    )
}
