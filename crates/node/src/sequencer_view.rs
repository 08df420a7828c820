//! The node's copy of what the sequencer has committed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use mergeledger_protocol::archive::ArchiveState;
use mergeledger_protocol::config::ClusterConfig;
use mergeledger_protocol::cut::Cut;
use mergeledger_protocol::digest::ShardDigest;
use mergeledger_protocol::early_cuts::{BlockClock, EarlyBlockCounter};
use mergeledger_protocol::routes::Routes;

use mergeledger_protocol::timing::Timing;
use mergeledger_sequencer::FeedUpdate;
use mergeledger_storage::{DeletionTask, RecordedChain};
use mergeledger_types::{AssetId, BlockNumber, Lineage, MonotonicTime, NodeId, ShardId};

pub(crate) struct SequencerView {
    /// The genesis configuration until the node is registered.
    pub config: Arc<ClusterConfig>,
    pub timing: Timing,
    pub archive: Arc<ArchiveState>,
    /// Those of the newest cut.
    pub routes: Arc<Routes>,
    pub watermark: BlockNumber,
    watermark_digests: Arc<[ShardDigest]>,
    /// When the watermark last advanced.
    pub watermark_time: MonotonicTime,
    report_loss_time: Option<MonotonicTime>,
    pub last_block: BlockNumber,
    /// Declared lost, and not registered since.
    pub lost_nodes: BTreeSet<NodeId>,
    /// The newest block that the watermark had passed before its cut arrived.
    pub omitted_block: BlockNumber,
    /// With their arrival times.
    cuts: BTreeMap<BlockNumber, (Arc<Cut>, MonotonicTime)>,
    idle_blocks: BTreeSet<BlockNumber>,
    pub block_clock: BlockClock,
    pub early_blocks: EarlyBlockCounter,
    /// `None` until the sequencer has registered this process.
    last_cut_time: Option<MonotonicTime>,
    /// The start times of the last bursts of cuts, oldest first.
    burst_times: [Option<MonotonicTime>; 2],
}

impl SequencerView {
    pub fn new(genesis: ClusterConfig) -> Self {
        Self {
            timing: genesis.get_timing(),
            config: Arc::new(genesis),
            archive: Arc::default(),
            routes: Arc::default(),
            watermark: BlockNumber(0),
            watermark_digests: Arc::default(),
            watermark_time: MonotonicTime::default(),
            report_loss_time: None,
            last_block: BlockNumber(0),
            lost_nodes: BTreeSet::new(),
            omitted_block: BlockNumber(0),
            cuts: BTreeMap::new(),
            idle_blocks: BTreeSet::new(),
            block_clock: BlockClock::default(),
            early_blocks: EarlyBlockCounter::default(),
            last_cut_time: None,
            burst_times: [None; 2],
        }
    }

    /// Keeps the cuts of `slack` blocks at and below the watermark, for replicas that lag slightly.
    pub fn apply_update(&mut self, now: MonotonicTime, update: &FeedUpdate, slack: u64) {
        self.report_loss_time = update.report_loss_time;
        assert!(
            update.watermark >= self.watermark && update.last_block >= self.last_block,
            "the feed went back from block {} to {}",
            self.last_block,
            update.last_block
        );
        if update.last_block > self.last_block || !self.is_registered() {
            self.record_cut_arrival(now);
        }
        self.config = Arc::clone(&update.config);
        self.archive = Arc::clone(&update.archive);
        self.routes = Arc::clone(&update.routes);
        self.lost_nodes.clone_from(&update.lost_nodes);
        self.watermark_digests = Arc::clone(&update.watermark_digests);
        if update.watermark > self.watermark {
            (self.watermark, self.watermark_time) = (update.watermark, now);
        }
        if update.watermark > self.last_block {
            self.omitted_block = update.watermark;
        }
        self.last_block = update.last_block;

        self.cuts.extend(update.cuts.iter().map(|cut| (cut.block, (Arc::clone(cut), now))));
        self.cuts = self.cuts.split_off(&self.watermark.saturating_sub(slack));
        for cut in &update.cuts {
            let time_micros = self.block_clock.record_cut(now, cut.block, cut.timestamp_micros);
            self.early_blocks.record_block(&self.config, cut.block, time_micros);
        }
        self.idle_blocks.extend(&update.idle_blocks);
        self.idle_blocks.retain(|block| self.cuts.contains_key(block));
    }

    /// A burst starts after a gap of `certification_timeout`. Steady cuts for as long end the series.
    fn record_cut_arrival(&mut self, now: MonotonicTime) {
        let is_old = |time: MonotonicTime| now - time >= self.timing.certification_timeout;
        if self.last_cut_time.replace(now).is_some_and(is_old) {
            self.burst_times = [self.burst_times[1], Some(now)];
        } else if self.burst_times[1].is_some_and(is_old) {
            self.burst_times = [None; 2];
        }
    }

    /// Returns whether the sequencer's commits are lastingly slow, and not only after one election.
    /// After `halt_timeout` without a burst, the cuts are halted instead.
    pub fn has_slow_cuts(&self, now: MonotonicTime, halt_timeout: Duration) -> bool {
        matches!(self.burst_times, [Some(_), Some(time)] if now - time < halt_timeout)
    }

    /// Returns the number of blocks in the last `duration`, and at least one per block interval.
    pub fn count_blocks(&self, duration: Duration) -> u64 {
        self.early_blocks.count_blocks(&self.config, duration)
    }

    /// Like [`Self::count_blocks`], for a period between multiples of the result. The early blocks
    /// only multiply it by a power of two, so that those multiples rarely move.
    pub fn count_period_blocks(&self, duration: Duration) -> u64 {
        let interval_count = self.config.convert_to_block_count(duration).max(1);
        interval_count << (self.count_blocks(duration) / interval_count).max(1).ilog2()
    }

    /// Returns the time that the last `block_count` blocks took, at one block interval each or less.
    pub fn estimate_duration(&self, block_count: u64) -> Duration {
        self.early_blocks.estimate_duration(&self.config, block_count)
    }

    /// Returns the blocks of the ID window that also lie within its duration.
    pub fn count_id_window_blocks(&self) -> u64 {
        let count =
            self.early_blocks.count_blocks_in_windows(self.config.count_id_window_intervals());
        count.min(self.config.get_id_window(self.last_block))
    }

    /// Returns whether `node` applies its siblings' effects instead of executing.
    pub fn is_following(&self, node: NodeId) -> bool {
        self.routes.is_substituted(node)
    }

    /// Returns the digest of `shard` at the watermark. See [`FeedUpdate::watermark_digests`].
    pub fn find_committed_digest(&self, shard: ShardId) -> Option<ShardDigest> {
        self.watermark_digests.get(shard.to_index()).copied()
    }

    pub fn is_registered(&self) -> bool {
        self.last_cut_time.is_some()
    }

    /// Returns the last time at which cuts reached this node, and its reports the leader.
    pub fn get_contact_time(&self) -> Option<MonotonicTime> {
        self.last_cut_time.map(|time| self.report_loss_time.unwrap_or(time).min(time))
    }

    /// Returns how long ago the cut of `block` arrived, or zero if the feed does not hold it.
    pub fn get_block_age(&self, block: BlockNumber, now: MonotonicTime) -> Duration {
        self.cuts.get(&block).map_or(Duration::ZERO, |&(_, arrival_time)| now - arrival_time)
    }

    /// Like `get_block_age`, but a block whose cut was dropped has the age of the oldest cut.
    pub fn get_min_block_age(&self, block: BlockNumber, now: MonotonicTime) -> Duration {
        self.cuts.range(block..).next().map_or(Duration::ZERO, |(_, &(_, time))| now - time)
    }

    pub fn find_cut(&self, block: BlockNumber) -> Option<&Arc<Cut>> {
        self.cuts.get(&block).map(|(cut, _)| cut)
    }

    /// Returns `None` until a cut has arrived.
    pub fn find_block_time_micros(&self) -> Option<u64> {
        self.cuts.values().next_back().map(|(cut, _)| cut.timestamp_micros)
    }

    pub fn get_recorded_chain(&self, lineage: Lineage, shard: ShardId) -> RecordedChain {
        let end = self.archive.get_position(shard);
        RecordedChain { lineage, end, head_number: self.archive.head_number }
    }

    pub fn create_deletion_task(&self, chain: RecordedChain) -> Option<DeletionTask> {
        let retained_block_count = self.config.get_id_window(self.last_block);
        Some(DeletionTask {
            is_paced: false,
            chain,
            audited_block: self.archive.audited_block,
            retained_block_count,
            time_micros: self.find_block_time_micros()?,
        })
    }

    /// Returns whether all messages of `block` are empty, so that no shard sends or awaits them.
    pub fn is_block_idle(&self, block: BlockNumber) -> bool {
        self.idle_blocks.contains(&block)
    }

    /// Returns the assets that `block` knows, sorted.
    pub fn get_assets(&self, block: BlockNumber) -> Arc<[AssetId]> {
        list_assets(&self.config, block)
    }
}

/// Returns the assets that are registered as of `block`, sorted.
pub(crate) fn list_assets(config: &ClusterConfig, block: BlockNumber) -> Arc<[AssetId]> {
    let assets = config.assets.iter().filter(|asset| asset.first_block <= block);
    let mut ids: Vec<_> = assets.map(|asset| asset.id).collect();
    ids.sort_unstable();
    ids.into()
}
