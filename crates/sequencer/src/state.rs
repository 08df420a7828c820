//! The replicated state machine, which voters and followers apply alike.
//!
//! The leader decides against the state at the end of its log, so an entry states a decision that
//! is valid at exactly its index, and applying it is deterministic.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use mergeledger_protocol::archive::{ArchiveState, ArchiveVote, CheckpointVote, LedgerEnd};
use mergeledger_protocol::config::{AdminCommand, ClusterConfig, ShardPlacement};
use mergeledger_protocol::cut::{Cut, StreamId, StreamRange};
use mergeledger_protocol::digest::ShardDigest;
use mergeledger_protocol::rules::{RulesActivation, RulesVersion};
use mergeledger_protocol::{DecodeError, extensible, positional};
use mergeledger_types::{BlockNumber, Lineage, NodeId, ShardId};
use serde::{Deserialize, Serialize};

use crate::ancestry::Ancestry;
use crate::archive::apply_votes;
use crate::audit_log::{CommandAuthor, execute_audited_command, update_actors};
use crate::checkpoints::apply_checkpoint_votes;
use crate::idle_blocks::IdleBlocks;
use crate::membership::Membership;
use crate::ownership::{Ownership, record_head};

/// Identifies and orders recovery attempts. A successful attempt's ballot names the generation that
/// it starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Ballot {
    pub round: u64,
    /// The coordinator's.
    pub boot_nonce: u64,
}

/// Indexes continue across generations.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LogPosition {
    pub generation: Ballot,
    pub index: u64,
}

/// Encoded by name, so a new field needs `#[serde(default)]`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Entry {
    /// Changes nothing. Its commit shows that the proposer still led.
    Barrier,
    Cut {
        cut: Arc<Cut>,
        watermark: BlockNumber,
        /// Each shard's digest at `watermark`. Empty if that does not rise.
        #[serde(default, with = "positional")]
        digests: Arc<[ShardDigest]>,
    },
    Register {
        node: NodeId,
        boot_nonce: u64,
    },
    Command {
        node: NodeId,
        sequence: u64,
        command: AdminCommand,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        author: Option<CommandAuthor>,
    },
    ChangeMembership(Membership),
    RaiseBallotFloor(Ballot),
    Move(ShardId, MoveStep),
    /// Completes the removal of a node that has neither a replica nor a Raft member.
    DropNode(NodeId),
    /// Governs the blocks that are cut after it.
    RaiseRulesVersion(RulesVersion),
    ArchiveVotes(Vec<ArchiveVote>),
    CheckpointVotes(Vec<CheckpointVote>),
    /// The leader has written the head with this number.
    RecordHead(u64),
    /// The leader's audit has found this block restorable.
    RecordAudit(BlockNumber),
    /// The archive may have a seal, so no cut follows until a head is recorded, or waived.
    RequireHead,
    EndLedger(LedgerEnd),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum MoveStep {
    Start {
        destination: NodeId,
    },
    Cancel,
    /// The joining node becomes its row's replica, and the former replica is leaving.
    Switch,
    /// Drops the leaving replica.
    Finish,
}

impl Entry {
    pub fn encode(&self) -> Bytes {
        extensible::encode(self).into()
    }

    /// A new Raft leader's empty entry decodes as a barrier.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        if bytes.is_empty() { Ok(Self::Barrier) } else { extensible::decode(bytes) }
    }
}

/// The current process of a node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Registration {
    pub boot_nonce: u64,
    /// The number of registrations of the node, including this one.
    pub count: u64,
    /// A process submits one command at a time. The sequence number excludes delayed duplicates.
    pub last_command_sequence: u64,
    pub last_command_result: Result<(), String>,
}

/// Encoded by name, so a new field needs `#[serde(default)]`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct State {
    /// `None` until the first generation starts.
    pub lineage: Option<Lineage>,
    /// The last applied entry.
    pub position: LogPosition,
    /// The index of the generation's initial snapshot. That snapshot is committed only together
    /// with the next entry.
    pub generation_start_index: u64,
    /// No recovery attempt with this ballot or a lower one can still succeed, so a node that has
    /// promised such a ballot may join this generation.
    pub ballot_floor: Ballot,
    pub membership: Membership,
    pub config: Arc<ClusterConfig>,
    pub registrations: BTreeMap<NodeId, Registration>,
    pub removing_nodes: BTreeSet<NodeId>,
    pub removed_nodes: BTreeSet<NodeId>,
    /// Declared lost, and neither registered nor promoted to a voter since.
    pub lost_nodes: BTreeSet<NodeId>,
    /// Keeps a delayed repetition of `CreateToken` from restoring a revoked token.
    pub revoked_secret_hashes: BTreeSet<[u8; 32]>,
    /// For each shard with a leaving replica, the last block that was cut before the switch.
    pub switch_blocks: BTreeMap<ShardId, BlockNumber>,
    pub last_block: BlockNumber,
    pub last_timestamp_micros: u64,
    pub watermark: BlockNumber,
    /// See [`crate::FeedUpdate::watermark_digests`].
    #[serde(default, with = "positional")]
    pub watermark_digests: Arc<[ShardDigest]>,
    /// Every cut above the watermark.
    pub cuts: VecDeque<Arc<Cut>>,
    #[serde(default)]
    pub archive: Arc<ArchiveState>,
    #[serde(default)]
    pub idle_blocks: IdleBlocks,
    /// By shard and writer, the last cut position in the current epoch.
    stream_positions: BTreeMap<(ShardId, NodeId), u64>,
    #[serde(default)]
    pub ancestry: Ancestry,
    #[serde(default)]
    pub ownership: Ownership,
}

impl State {
    pub fn new(genesis: ClusterConfig) -> Self {
        Self {
            lineage: None,
            position: LogPosition::default(),
            generation_start_index: 0,
            ballot_floor: Ballot::default(),
            membership: Membership::new(&genesis),
            config: Arc::new(genesis),
            registrations: BTreeMap::new(),
            removing_nodes: BTreeSet::new(),
            removed_nodes: BTreeSet::new(),
            lost_nodes: BTreeSet::new(),
            revoked_secret_hashes: BTreeSet::new(),
            switch_blocks: BTreeMap::new(),
            last_block: BlockNumber(0),
            last_timestamp_micros: 0,
            watermark: BlockNumber(0),
            watermark_digests: Arc::default(),
            cuts: VecDeque::new(),
            archive: Arc::default(),
            idle_blocks: IdleBlocks::default(),
            stream_positions: BTreeMap::new(),
            ancestry: Ancestry::default(),
            ownership: Ownership::default(),
        }
    }

    /// Makes this state the initial snapshot of the generation `ballot`, whose voters are the same
    /// nodes, in the processes that `boot_nonces` names.
    pub fn start_generation(
        &mut self,
        ballot: Ballot,
        boot_nonces: &BTreeMap<NodeId, u64>,
        stalled_voters: Vec<NodeId>,
    ) {
        assert!(ballot > self.ballot_floor, "{ballot:?} is not above {:?}", self.ballot_floor);
        self.lineage.get_or_insert(Lineage(ballot.boot_nonce));
        self.ancestry.push_generation_end(self.position, stalled_voters);
        self.position = LogPosition { generation: ballot, index: self.position.index + 1 };
        self.generation_start_index = self.position.index;
        self.ballot_floor = ballot;
        self.membership.rebind_voters(boot_nonces);
    }

    pub fn get_generation_start(&self) -> LogPosition {
        LogPosition { index: self.generation_start_index, ..self.position }
    }

    pub fn find_registration(&self, node: NodeId, boot_nonce: u64) -> Option<&Registration> {
        self.registrations.get(&node).filter(|registration| registration.boot_nonce == boot_nonce)
    }

    pub fn get_registration_count(&self, node: NodeId) -> u64 {
        self.registrations.get(&node).map_or(0, |registration| registration.count)
    }

    /// Returns the last cut position of a stream of the current epoch; 0 if there is none.
    pub fn get_stream_position(&self, stream: StreamId) -> u64 {
        self.stream_positions.get(&(stream.shard, stream.writer)).copied().unwrap_or(0)
    }

    pub fn collect_cut_positions(&self, writer: NodeId) -> BTreeMap<ShardId, u64> {
        let positions = self.stream_positions.iter().filter(|((_, node), _)| *node == writer);
        positions.map(|(&(shard, _), &position)| (shard, position)).collect()
    }

    /// Returns the configuration for modification, with a new version.
    pub fn edit_config(&mut self) -> &mut ClusterConfig {
        let config = Arc::make_mut(&mut self.config);
        config.version += 1;
        config
    }

    pub fn apply_entry(&mut self, entry: &Entry) {
        self.position.index += 1;
        let config_version = self.config.version;
        match entry {
            Entry::Barrier => {}
            Entry::Cut { cut, watermark, digests } => self.apply_cut(cut, *watermark, digests),
            Entry::Register { node, boot_nonce } => self.register_process(*node, *boot_nonce),
            Entry::Command { node, sequence, command, author } => {
                let result = execute_audited_command(self, command, author.as_ref());
                if let Some(registration) = self.registrations.get_mut(node) {
                    registration.last_command_sequence = *sequence;
                    registration.last_command_result = result;
                }
            }
            Entry::ChangeMembership(membership) => self.change_membership(membership),
            Entry::RaiseBallotFloor(ballot) => self.ballot_floor = self.ballot_floor.max(*ballot),
            Entry::Move(shard, step) => self.apply_move_step(*shard, *step),
            Entry::DropNode(node) => self.drop_node(*node),
            Entry::ArchiveVotes(votes) => apply_votes(self, votes),
            Entry::CheckpointVotes(votes) => apply_checkpoint_votes(self, votes),
            Entry::RecordHead(number) => record_head(self, *number),
            Entry::RecordAudit(block) => Arc::make_mut(&mut self.archive).audited_block = *block,
            Entry::RequireHead => self.ownership.require_head(),
            Entry::EndLedger(end) => self.ownership.end_ledger(*end),
            &Entry::RaiseRulesVersion(version) => {
                let first_block = self.last_block + 1;
                self.edit_config().rules.push(RulesActivation { version, first_block });
            }
        }
        if self.config.version != config_version && !matches!(entry, Entry::Move(..)) {
            update_actors(self);
        }
    }

    fn apply_cut(&mut self, cut: &Arc<Cut>, watermark: BlockNumber, digests: &Arc<[ShardDigest]>) {
        let Cut { block, timestamp_micros, .. } = **cut;
        assert!(block == self.last_block + 1, "cut {block} follows block {}", self.last_block);
        assert!(
            timestamp_micros >= self.last_timestamp_micros,
            "cut {block} lowers the timestamp from {} to {timestamp_micros}",
            self.last_timestamp_micros
        );
        assert!(
            (self.watermark..block).contains(&watermark),
            "cut {block} has watermark {watermark}, outside {}..{block}",
            self.watermark
        );
        assert!(self.ownership.permits_cut(cut), "cut {block} follows {:?}", self.ownership);
        for range in &cut.ranges {
            self.assert_range_continues_stream(block, range);
            let key = (range.stream.shard, range.stream.writer);
            self.stream_positions.insert(key, range.last_position);
        }
        self.last_block = block;
        self.last_timestamp_micros = timestamp_micros;
        if watermark > self.watermark {
            // Only the stored cuts of releases before 0.5.0 have none.
            assert!(
                digests.len() == self.config.shards.len()
                    || digests.is_empty() && self.watermark_digests.is_empty(),
                "cut {block} raises the watermark with {} digests",
                digests.len()
            );
            (self.watermark, self.watermark_digests) = (watermark, Arc::clone(digests));
        }
        self.idle_blocks.apply_cut(cut, self.config.get_rules_version(block), watermark);
        self.cuts.push_back(cut.clone());
        self.cuts.retain(|cut| cut.block > watermark);
    }

    fn assert_range_continues_stream(&self, block: BlockNumber, range: &StreamRange) {
        let epoch = self.config.get_placement(range.stream.shard).epoch;
        assert!(range.stream.epoch == epoch, "cut {block}: {range:?} is not in epoch {}", epoch.0);
        let next_position = self.get_stream_position(range.stream) + 1;
        assert!(
            range.first_position == next_position,
            "cut {block}: {range:?} does not start at position {next_position}"
        );
        assert!(range.first_position <= range.last_position, "cut {block}: {range:?} is empty");
    }

    /// A promotion ends a loss declaration, also if the node has not restarted.
    fn change_membership(&mut self, membership: &Membership) {
        for learner in self.membership.learners.iter().filter(|it| membership.voters.contains(it)) {
            self.lost_nodes.remove(&learner.node);
        }
        self.membership = membership.clone();
    }

    fn register_process(&mut self, node: NodeId, boot_nonce: u64) {
        let registration = Registration {
            boot_nonce,
            count: self.get_registration_count(node) + 1,
            last_command_sequence: 0,
            last_command_result: Ok(()),
        };
        self.registrations.insert(node, registration);
        self.lost_nodes.remove(&node);
        self.edit_config();
        for shard in self.config.get_shard_count().iter_shards() {
            if self.config.get_placement(shard).has_holder(node) {
                self.raise_epoch(shard);
            }
        }
    }

    pub fn raise_epoch(&mut self, shard: ShardId) {
        let placement = &mut Arc::make_mut(&mut self.config).shards[shard.to_index()];
        placement.epoch.0 += 1;
        for writer in placement.iter_holders() {
            self.stream_positions.remove(&(shard, writer));
        }
    }

    fn apply_move_step(&mut self, shard: ShardId, step: MoveStep) {
        let config = self.edit_config();
        let Some(placement) = config.shards.get(shard.to_index()) else { return };
        let joining_row =
            placement.joining.and_then(|node| config.find_node(node)).map(|node| node.row);
        let ShardPlacement { replicas, joining, leaving, .. } =
            &mut config.shards[shard.to_index()];
        match step {
            MoveStep::Start { destination } => *joining = Some(destination),
            MoveStep::Cancel => *joining = None,
            MoveStep::Switch => {
                let replica = joining_row.and_then(|row| replicas.get_mut(usize::from(row)));
                let (Some(replica), Some(destination)) = (replica, joining.take()) else { return };
                *leaving = Some(std::mem::replace(replica, destination));
                self.switch_blocks.insert(shard, self.last_block);
                self.raise_epoch(shard);
            }
            MoveStep::Finish => {
                *leaving = None;
                self.switch_blocks.remove(&shard);
            }
        }
    }

    fn drop_node(&mut self, node: NodeId) {
        let config = self.edit_config();
        config.nodes.retain(|record| record.id != node);
        config.max_removed_node = config.max_removed_node.max(Some(node));
        self.registrations.remove(&node);
        self.lost_nodes.remove(&node);
        self.removing_nodes.remove(&node);
        self.removed_nodes.insert(node);
    }
}

#[cfg(test)]
mod tests {
    use std::panic::catch_unwind;

    use super::*;
    use crate::fixtures::create_final_state;

    type Modification = fn(&mut Cut, &mut BlockNumber);

    /// Applies the successor of the fixture's cut 5, which ends at position 2 with watermark 4.
    fn apply_modified_cut(modify: Modification) -> State {
        let mut state = create_final_state();
        let range = StreamRange { first_position: 3, last_position: 3, ..state.cuts[0].ranges[0] };
        let timestamp_micros = state.last_timestamp_micros;
        let mut cut = Cut { block: BlockNumber(6), timestamp_micros, ranges: vec![range] };
        let mut watermark = state.watermark;
        modify(&mut cut, &mut watermark);
        state.apply_entry(&Entry::Cut { cut: Arc::new(cut), watermark, digests: Arc::default() });
        state
    }

    #[test]
    fn applies_only_a_cut_that_continues_the_state() {
        assert_eq!(apply_modified_cut(|_, _| {}).last_block, BlockNumber(6));
        let cases: [(Modification, &str); 10] = [
            (|cut, _| cut.block.0 = 5, "cut 5 follows block 5"),
            (|cut, _| cut.block.0 = 7, "cut 7 follows block 5"),
            (|cut, _| cut.timestamp_micros -= 1, "lowers the timestamp"),
            (|_, watermark| watermark.0 = 3, "watermark 3, outside 4..6"),
            (|_, watermark| watermark.0 = 6, "watermark 6, outside 4..6"),
            (|cut, _| cut.ranges[0].stream.epoch.0 -= 1, "is not in epoch"),
            (|cut, _| cut.ranges[0].first_position = 2, "does not start at position 3"),
            (|cut, _| cut.ranges[0].first_position = 4, "does not start at position 3"),
            (|cut, _| cut.ranges.extend_from_within(..), "does not start at position 4"),
            (|cut, _| cut.ranges[0].last_position = 2, "is empty"),
        ];
        for (modify, expected) in cases {
            let panic = catch_unwind(|| apply_modified_cut(modify)).expect_err(expected);
            let message = panic.downcast_ref::<String>().unwrap();
            assert!(message.contains(expected), "{message:?} does not contain {expected:?}");
        }
    }
}
