//! Checks every output of every process against the sequencer's guarantees.

use std::collections::BTreeMap;
use std::sync::Arc;

use mergeledger_protocol::config::{ClusterConfig, ShardEpoch};
use mergeledger_protocol::cut::{Cut, ReplicaReport, StreamId};
use mergeledger_sequencer::FeedUpdate;
use mergeledger_types::{BlockNumber, NodeId, ShardId};

use crate::process::{compute_digest, compute_stream_hash};

#[derive(Clone, Default)]
pub struct Checker {
    /// It runs on the disk of a copy of the cluster.
    pub foreign_node: Option<NodeId>,
    pub cuts: BTreeMap<BlockNumber, Arc<Cut>>,
    pub configs: BTreeMap<u64, Arc<ClusterConfig>>,
    /// By last block: the watermark, and the newest configuration seen with it.
    block_states: BTreeMap<BlockNumber, (BlockNumber, Arc<ClusterConfig>)>,
    /// The last block and position of each stream among the cuts seen.
    stream_ends: BTreeMap<StreamId, (BlockNumber, u64)>,
    /// The greatest reported durable block.
    votes: BTreeMap<(ShardId, ShardEpoch), BTreeMap<NodeId, BlockNumber>>,
    /// For each node, the newest configuration seen before its current process started.
    boot_configs: BTreeMap<NodeId, Arc<ClusterConfig>>,
}

impl Checker {
    pub fn get_last_block(&self) -> BlockNumber {
        self.block_states.keys().next_back().copied().unwrap_or_default()
    }

    pub fn get_newest_config(&self) -> Option<&Arc<ClusterConfig>> {
        self.configs.values().next_back()
    }

    pub fn record_start(&mut self, node: NodeId) {
        if let Some(config) = self.get_newest_config() {
            self.boot_configs.insert(node, config.clone());
        }
    }

    pub fn record_reports(
        &mut self,
        node: NodeId,
        config: &ClusterConfig,
        reports: &[ReplicaReport],
    ) {
        for report in reports.iter().filter(|r| config.get_placement(r.shard).joining != Some(node))
        {
            let votes = self.votes.entry((report.shard, report.epoch)).or_default();
            votes.insert(node, report.durable_block);
        }
    }

    pub fn check_update(
        &mut self,
        node: NodeId,
        previous: Option<&FeedUpdate>,
        update: &FeedUpdate,
        cut_window: u64,
    ) {
        assert_ne!(Some(node), self.foreign_node, "a node serves from the directory of a copy");
        assert!(update.watermark <= update.last_block);
        assert!(update.last_block <= update.watermark + cut_window, "the cut window is exceeded");
        match previous {
            Some(previous) => assert!(
                previous.watermark <= update.watermark
                    && previous.last_block <= update.last_block
                    && previous.config.version <= update.config.version,
                "the feed of node {node} went backwards"
            ),
            None => self.check_registration(node, &update.config),
        }
        let known_block = update.watermark.max(previous.map(|p| p.last_block).unwrap_or_default());
        let expected_blocks = known_block.0 + 1..=update.last_block.0;
        assert!(update.cuts.iter().map(|cut| cut.block.0).eq(expected_blocks), "cuts are missing");
        self.check_config(&update.config);
        update.cuts.iter().for_each(|cut| self.check_cut(cut));
        self.check_watermark(update);
        let shards =
            update.config.get_shard_count().iter_shards().filter(|_| update.watermark.0 > 0);
        let expected_digests = shards.map(|shard| compute_digest(shard, update.watermark));
        assert!(
            expected_digests.eq(update.watermark_digests.iter().copied()),
            "watermark {} has other digests",
            update.watermark
        );
    }

    fn check_registration(&self, node: NodeId, config: &ClusterConfig) {
        let Some(boot_config) = self.boot_configs.get(&node) else { return };
        assert!(config.version > boot_config.version, "node {node} starts from an old state");
        for (before, after) in boot_config.shards.iter().zip(&config.shards) {
            if before.replicas.contains(&node) {
                assert!(after.epoch > before.epoch, "node {node} starts in an old epoch");
            }
        }
    }

    fn check_config(&mut self, config: &Arc<ClusterConfig>) {
        if let Some(known) = self.configs.get(&config.version) {
            return assert!(
                known == config,
                "fork: two configurations of version {}",
                config.version
            );
        }
        for placement in &config.shards {
            let get_row = |node| config.find_node(node).expect("a holder is in the cluster").row;
            assert!(placement.replicas.iter().map(|&node| get_row(node)).eq(0..config.row_count));
            assert!(
                placement.joining.is_none() || placement.leaving.is_none(),
                "two moves at once"
            );
            let mut mover = placement.joining.iter().chain(&placement.leaving);
            assert!(
                mover.all(|&n| get_row(n) < config.row_count && !placement.replicas.contains(&n))
            );
        }
        if let Some((_, earlier)) = self.configs.range(..config.version).next_back() {
            assert!(config.assets.starts_with(&earlier.assets), "fork: an asset has disappeared");
            for (before, after) in earlier.shards.iter().zip(&config.shards) {
                let has_moved = before.replicas != after.replicas;
                assert!(after.epoch.0 >= before.epoch.0 + u64::from(has_moved), "fork: old epoch");
            }
        }
        self.configs.insert(config.version, config.clone());
    }

    fn check_cut(&mut self, cut: &Arc<Cut>) {
        if let Some(known) = self.cuts.get(&cut.block) {
            return assert!(known == cut, "fork: two cuts of block {}", cut.block);
        }
        if let Some((_, earlier)) = self.cuts.range(..cut.block).next_back() {
            assert!(earlier.timestamp_micros <= cut.timestamp_micros, "block time decreased");
        }
        assert!(cut.ranges.is_sorted_by(|first, second| first.stream < second.stream));
        let earlier_config = self.block_states.range(..cut.block).next_back().map(|(_, s)| &s.1);
        for range in &cut.ranges {
            let stream = range.stream;
            let epoch = earlier_config.map(|config| config.get_placement(stream.shard).epoch);
            assert!(Some(stream.epoch) >= epoch, "{range:?} belongs to a closed stream");
            assert_eq!(range.last_hash, compute_stream_hash(stream.writer, range.last_position));
            assert!(range.first_position <= range.last_position);
            let end = self.stream_ends.insert(stream, (cut.block, range.last_position));
            let (block, position) = end.unwrap_or_default();
            assert_eq!(
                range.first_position,
                position + 1,
                "{range:?} does not follow block {block}"
            );
        }
        self.cuts.insert(cut.block, cut.clone());
    }

    /// A raised watermark needs a majority of every shard, within one epoch that was still open.
    fn check_watermark(&mut self, update: &FeedUpdate) {
        if let Some((watermark, config)) = self.block_states.get_mut(&update.last_block) {
            assert_eq!(*watermark, update.watermark, "fork: two watermarks at one block");
            if update.config.version > config.version {
                *config = update.config.clone();
            }
            return;
        }
        let previous = self.block_states.get(&update.last_block.saturating_sub(1));
        if let Some((_, config)) = previous.filter(|(watermark, _)| *watermark < update.watermark) {
            for shard in config.get_shard_count().iter_shards() {
                let get_key = |config: &ClusterConfig| (shard, config.get_placement(shard).epoch);
                let mut epochs = self.votes.range(get_key(config)..=get_key(&update.config));
                let has_majority = epochs.any(|(_, votes)| {
                    let vote_count = votes.values().filter(|&&b| b >= update.watermark).count();
                    vote_count >= config.get_quorum_size()
                });
                assert!(has_majority, "shard {shard} did not vote for {}", update.watermark);
            }
        }
        self.block_states.insert(update.last_block, (update.watermark, update.config.clone()));
    }
}
