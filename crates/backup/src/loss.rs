//! The operator's consent to a restore or a backup that may lack confirmed blocks.

use mergeledger_types::{BlockNumber, Lineage};

#[derive(Debug, thiserror::Error)]
#[error("{reason}, so confirmed payments after block {last_block} may be lost; {remedy}")]
pub struct UnacceptedLoss {
    /// The value that `--accept-loss-after` must have.
    pub last_block: BlockNumber,
    reason: String,
    remedy: String,
}

impl UnacceptedLoss {
    pub(crate) fn new_for_restore(last_block: BlockNumber) -> Self {
        let reason =
            format!("the restore ends at block {last_block}, where the ledger is not sealed");
        let remedy = format!(
            "to continue, pass --accept-loss-after {last_block}, which also states that the old \
             cluster is stopped for good; to restore only a trial copy, pass --rehearsal"
        );
        Self { last_block, reason, remedy }
    }

    pub(crate) fn new_for_other_ledgers(last_block: BlockNumber, lineages: &[Lineage]) -> Self {
        let names = Vec::from_iter(lineages.iter().map(|it| format!("lineage {it}"))).join(" and ");
        let reason = format!("the restore also ends {names}, with the same money");
        Self { reason, ..Self::new_for_restore(last_block) }
    }

    pub(crate) fn new_for_backup(last_block: BlockNumber, reason: String) -> Self {
        let remedy = format!(
            "add the directories of the other nodes, or pass --accept-loss-after {last_block}"
        );
        Self { last_block, reason, remedy }
    }
}
