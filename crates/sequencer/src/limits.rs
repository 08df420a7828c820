//! Timeouts and bounds.

use std::{num::NonZeroUsize, time::Duration};

use mergeledger_protocol::{flow::PLAIN_PAYMENT_COST, rules::RulesVersion};

/// A node costs its leader three messages per block, of 140 us each: 5% of a core for this many.
const DIRECT_NODE_COUNT_PER_CORE: usize = 24;
/// Beyond this, the limit is the leader's bandwidth: the bytes of a push grow quadratically.
const MAX_MESSAGING_CORE_COUNT: usize = 8;

/// The default values are those of the product. Simulations use smaller ones.
#[derive(Clone, Debug)]
pub struct SequencerLimits {
    /// The newest rules that this node can execute. As the leader, it cuts no block under earlier ones.
    pub max_rules_version: RulesVersion,
    /// The cost per second that a node accepts until the leader has measured the cluster.
    pub initial_admission_limit: u64,
    /// The longest time without a Raft message from the leader to a member. Slightly above half of
    /// the default block interval, so that one heartbeat is sent between two cuts.
    pub heartbeat_interval: Duration,
    /// The time without a Raft message from the leader after which the first voter campaigns. Each
    /// further voter waits an eighth longer.
    pub election_timeout: Duration,
    /// The longest time between two pushes of the feed, and between two reports of a node.
    pub keepalive_interval: Duration,
    /// The time after which an unanswered request or a write to a full disk is repeated.
    pub retry_interval: Duration,
    /// The time without a leader after which a node takes part in recovery.
    pub recovery_timeout: Duration,
    /// The time after which a command or a current-block request is dropped without an answer.
    pub request_timeout: Duration,
    /// The time without a report, or with a stalled disk, after which a voter is replaced and a move
    /// to a node is cancelled.
    pub voter_replacement_timeout: Duration,
    /// The same time, after which a node's replicas are re-created on other nodes.
    pub rereplication_timeout: Duration,
    /// No move starts for this long after a node was added or removed, so that a series of such
    /// commands is planned as a whole and the shard ranges stay contiguous.
    pub rebalancing_delay: Duration,
    /// Cuts stay within this many blocks of the watermark, or within `cut_window_duration` if that
    /// is more.
    pub min_cut_window_block_count: u64,
    pub cut_window_duration: Duration,
    /// The most replicas that one node receives, or hands over, at a time.
    pub max_move_count_per_node: usize,
    /// The most of a row that is substituted as slow, rounded up. Each substitution loads the siblings.
    pub max_substituted_percent: usize,
    /// Larger clusters relay the feed and the reports.
    pub max_direct_node_count: usize,
    /// Where every node may address the same one, as in an outage, the requests are spread over this
    /// time per node, less `keepalive_interval`. Up to 125 nodes, the default delays nothing.
    pub request_spread_per_node: Duration,
    /// The most nodes that get the answer of one barrier.
    pub max_fan_out_count: usize,
    /// Applied entries kept in memory: this many, or those of `retained_entry_duration` if that is
    /// more. A node that lags further receives a snapshot.
    pub retained_entry_count: usize,
    pub retained_entry_duration: Duration,
    /// Entries between two snapshots on a voter's disk.
    pub snapshot_entry_count: usize,
    pub log_segment_bytes: u64,
    /// For simulations. Their members are all correct, so a message that contradicts a log shows a bug.
    pub panics_on_invalid_raft_message: bool,
    /// A planted bug: a restarted voter trusts its disk and resumes under its former Raft ID. Turn
    /// it on only to show that a simulation detects it. See `journal/voter-recovery.md`.
    #[cfg(feature = "planted-bugs")]
    pub restarted_voter_votes_at_once: bool,
    /// A planted bug: the leader succeeds a head that its log lacks. Turn it on only to show that a
    /// simulation detects it. See `journal/heads-and-seals.md`.
    #[cfg(feature = "planted-bugs")]
    pub leader_accepts_any_head: bool,
    /// A planted bug: newer rules wait until every node has reported. Turn it on only to show that a
    /// simulation detects it. See `journal/bug-rules-3-count-limit-under-old-rules-ends-ledger.md`.
    #[cfg(feature = "planted-bugs")]
    pub rules_wait_for_every_node: bool,
}

impl Default for SequencerLimits {
    fn default() -> Self {
        Self {
            max_rules_version: RulesVersion::LATEST,
            initial_admission_limit: 320_000 * PLAIN_PAYMENT_COST,
            heartbeat_interval: Duration::from_millis(110),
            election_timeout: Duration::from_millis(270),
            keepalive_interval: Duration::from_millis(250),
            retry_interval: Duration::from_millis(100),
            recovery_timeout: Duration::from_secs(1),
            request_timeout: Duration::from_secs(10),
            voter_replacement_timeout: Duration::from_secs(10),
            rereplication_timeout: Duration::from_secs(300),
            rebalancing_delay: Duration::from_secs(2),
            min_cut_window_block_count: 8,
            cut_window_duration: Duration::from_millis(1600),
            max_move_count_per_node: 2,
            max_substituted_percent: 25,
            max_direct_node_count: DIRECT_NODE_COUNT_PER_CORE,
            request_spread_per_node: Duration::from_millis(2),
            max_fan_out_count: 64,
            retained_entry_count: 64,
            retained_entry_duration: Duration::from_secs(1),
            snapshot_entry_count: 512,
            log_segment_bytes: 1 << 20,
            panics_on_invalid_raft_message: false,
            #[cfg(feature = "planted-bugs")]
            restarted_voter_votes_at_once: false,
            #[cfg(feature = "planted-bugs")]
            leader_accepts_any_head: false,
            #[cfg(feature = "planted-bugs")]
            rules_wait_for_every_node: false,
        }
    }
}

impl SequencerLimits {
    /// Sets how many nodes this node serves without relays while it leads.
    pub fn set_core_count(&mut self, core_count: NonZeroUsize) {
        self.max_direct_node_count =
            DIRECT_NODE_COUNT_PER_CORE * core_count.get().min(MAX_MESSAGING_CORE_COUNT);
    }

    /// Returns the greatest distance, in blocks, between the last cut and the watermark.
    pub fn get_cut_window(&self, block_interval: Duration) -> u64 {
        let block_count = self.cut_window_duration.as_micros() / block_interval.as_micros().max(1);
        self.min_cut_window_block_count.max(block_count as u64)
    }

    /// Returns the time without a report after which the leader considers a node unreachable.
    pub(crate) fn get_report_timeout(&self) -> Duration {
        self.keepalive_interval * 3
    }
}
