//! Checks, when the voting rows change, that each of their replicas has every block that was cut
//! before the joint configuration, and that their majority has the watermark.

use mergeledger_protocol::config::ClusterConfig;
use mergeledger_protocol::regions::MIN_REDUNDANT_REGION_COUNT;
use mergeledger_types::NodeId;

use super::Cluster;
use crate::Probe;

impl Cluster {
    /// `node` is the first that has `config`, which is about to replace `self.config`.
    pub(super) fn check_row_change(&mut self, node: NodeId, config: &ClusterConfig) {
        let (old, new) = (self.config.get_row_roles(), config.get_row_roles());
        if old == new {
            return;
        }
        if old.voting != new.voting {
            self.check_voting_rows(node, config);
            let is_spread =
                |rows| config.row_regions.count_regions(rows) >= MIN_REDUNDANT_REGION_COUNT;
            let is_removal = !(old.voting & old.removing).is_empty();
            self.record_probe(match new.voting.len().cmp(&old.voting.len()) {
                std::cmp::Ordering::Greater => Probe::PromotedRows,
                std::cmp::Ordering::Less if is_removal => Probe::RetiredRows,
                std::cmp::Ordering::Less => Probe::DemotedRows,
                _ if is_spread(new.voting) && !is_spread(old.voting) => Probe::SpreadRows,
                _ => Probe::ReplacedRow,
            });
        } else if old.is_joint() && !new.is_joint() {
            self.record_probe(Probe::CancelledRowChange);
        }
        if (old.voting, old.target) != (new.voting, new.target) {
            self.moves.row_change = new.is_joint().then(|| self.create_switch(node));
        }
    }

    fn check_voting_rows(&mut self, node: NodeId, config: &ClusterConfig) {
        let change = match self.moves.row_change.take() {
            Some(change) => change,
            // This is a copy of a cluster, from the middle of the change.
            None if self.config.get_row_roles().is_joint() => return,
            // The node has received the start and the end in one update.
            None => self.create_switch(node),
        };
        let watermark = self.get_status(node).expect("the node is running").watermark;
        let voting_rows = config.get_row_roles().voting;
        for shard in config.get_shard_count().iter_shards() {
            let replicas = voting_rows.iter().filter_map(|row| config.find_row_replica(shard, row));
            let count_holders = |block| {
                replicas
                    .clone()
                    .filter(|&it| self.may_have_block(&change, it, shard, block))
                    .count()
            };
            let counts = [change.block, watermark].map(count_holders);
            assert!(
                counts[0] == voting_rows.len() && counts[1] * 2 > voting_rows.len(),
                "early quorum change: rows {voting_rows} vote, but {counts:?} of their replicas of \
                 shard {shard} have blocks {} and {watermark}",
                change.block
            );
        }
    }
}
