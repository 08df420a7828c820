//! The sequencer's messages, entries and state have fixed bytes.

use std::collections::BTreeMap;
use std::{sync::Arc, time::Duration};

use mergeledger_fixtures::{check_named_values, check_named_variants};
use mergeledger_protocol::archive::{
    ArchivePosition, ArchiveVote, CheckpointId, CheckpointVote, LedgerEnd,
};
use mergeledger_protocol::config::{AdminCommand, ClusterConfig, NodeRecord, ShardEpoch};
use mergeledger_protocol::cut::{Cut, StreamId, StreamRange};
use mergeledger_protocol::flow::ClusterLoad;
use mergeledger_protocol::routes::Routes;
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_types::{
    BlockNumber, ClusterId, Lineage, NodeId, Principal, Role, ShardCount, ShardId,
};

use crate::ancestry::{Ancestry, PromisedBallots};
use crate::attestation::Attestation;
use crate::consensus::ClockReadings;
use crate::marker::Marker;
use crate::membership::MemberId;
use crate::message::*;
use crate::recovery::RecoveryBlocker;
use crate::state::{Ballot, Entry, LogPosition, MoveStep, State};
use crate::voter_log::VoterLog;

const NODE: NodeId = NodeId(1);
const BALLOT: Ballot = Ballot { round: 2, boot_nonce: 3 };
const LATER_BALLOT: Ballot = Ballot { round: 4, boot_nonce: 5 };
const POSITION: LogPosition = LogPosition { generation: BALLOT, index: 6 };
const REQUEST: RequestId = RequestId { boot_nonce: 7, sequence: 8 };
const MARKER: Marker = Marker::Present { lineage: Lineage(9), position: POSITION };

pub(crate) fn create_node(id: u32) -> NodeRecord {
    NodeRecord { id: NodeId(id), row: 0, address: "a:1".into(), accepts_replicas: true }
}

pub(crate) fn create_initial_state() -> State {
    let (nodes, interval) = ([1, 2, 3].map(create_node).into(), Duration::from_millis(200));
    let mut genesis = ClusterConfig::new(ClusterId(1), nodes, 1, ShardCount(1), interval);
    genesis.rules[0].version = RulesVersion::FIRST;
    let mut state = State::new(genesis);
    state.start_generation(BALLOT, &BTreeMap::from([(NODE, 7)]), Vec::new());
    state
}

pub(crate) fn create_entries() -> Vec<Entry> {
    let stream = StreamId { shard: ShardId(0), epoch: ShardEpoch(1), writer: NODE };
    let ranges = vec![StreamRange { stream, first_position: 1, last_position: 2, last_hash: 3 }];
    let cut = Arc::new(Cut { block: BlockNumber(5), timestamp_micros: 1 << 50, ranges });
    vec![
        Entry::Barrier,
        Entry::Register { node: NODE, boot_nonce: 7 },
        Entry::Cut { cut, watermark: BlockNumber(4), digests: Arc::default() },
        Entry::Command {
            node: NODE,
            sequence: 8,
            command: AdminCommand::RemoveNode(NodeId(2)),
            author: None,
        },
        Entry::ChangeMembership(create_initial_state().membership),
        Entry::RaiseBallotFloor(LATER_BALLOT),
        Entry::Move(ShardId(0), MoveStep::Start { destination: NodeId(2) }),
        Entry::DropNode(NodeId(3)),
        Entry::RaiseRulesVersion(RulesVersion(9)),
        Entry::ArchiveVotes(vec![create_archive_vote()]),
        Entry::CheckpointVotes(vec![create_checkpoint_vote()]),
        Entry::RecordHead(11),
        Entry::RecordAudit(BlockNumber(3)),
        Entry::EndLedger(LedgerEnd::Sealed { block: BlockNumber(4) }),
        Entry::RequireHead,
    ]
}

fn create_checkpoint_vote() -> CheckpointVote {
    let checkpoint = CheckpointId { block: BlockNumber(3), object_hash: Some(1 << 60) };
    CheckpointVote { shard: ShardId(0), node: NODE, checkpoint, state_digest: 12, is_upload: true }
}

fn create_archive_vote() -> ArchiveVote {
    let (block, object_block) = (BlockNumber(4), BlockNumber(3));
    let position = ArchivePosition { block, object_block, object_hash: 1 << 60 };
    let base = ArchivePosition::default();
    ArchiveVote { shard: ShardId(0), node: NODE, base, position, is_upload: true }
}

pub(crate) fn create_final_state() -> State {
    let mut state = create_initial_state();
    state.last_block = BlockNumber(4);
    // Other tests continue this state, and no cut follows these entries.
    let entries = create_entries()
        .into_iter()
        .filter(|it| !matches!(it, Entry::EndLedger(_) | Entry::RequireHead));
    entries.for_each(|entry| state.apply_entry(&entry));
    state
}

fn create_attestation() -> Attestation {
    Attestation { member: create_initial_state().membership.voters[0], recency: (BALLOT, 4, 6) }
}

pub(crate) fn create_recovery_status() -> RecoveryStatus {
    RecoveryStatus {
        boot_nonce: 7,
        is_active: true,
        is_voting: false,
        promised_ballot: LATER_BALLOT,
        marker: MARKER,
        log: Some(VoterLog::new(create_final_state()).create_summary()),
        stored_block: BlockNumber(4),
        attestations: vec![create_attestation()],
        permitted_plan_hash: Some(0),
        lost_nodes: vec![NodeId(3)],
        declaration_position: None,
        unix_micros: 8,
        blocker: Some(RecoveryBlocker::ActiveLeader { node: NODE }),
    }
}

pub(crate) fn create_feed() -> Feed {
    let push = Push {
        leadership: Leadership { generation: BALLOT, term: 4, node: NODE },
        sequence: 5,
        time_to_next_cut: Duration::from_millis(150),
        min_commit_duration: Some(Duration::from_millis(3)),
        cluster_load: ClusterLoad { mean_cost: 1000, has_unlimited_beside_limited: true },
        routes: Arc::new(Routes { substituted_nodes: vec![NodeId(3)] }),
        overdue_nodes: vec![NodeId(3)],
        route: Route::Direct,
    };
    let content =
        FeedContent::Entries { base: POSITION, entries: vec![Entry::DropNode(NODE).encode()] };
    Feed { content, push: Some(push) }
}

#[test]
fn entries_and_state_match_fixtures() {
    let start = MoveStep::Start { destination: NODE };
    check_named_variants("sequencer-entry", &create_entries());
    check_named_variants(
        "move-step",
        &[start, MoveStep::Cancel, MoveStep::Switch, MoveStep::Finish],
    );
    check_named_variants("marker", &[Marker::Absent, Marker::Corrupt, MARKER]);
    check_named_values("sequencer-state", &[create_final_state()]);
}

#[test]
fn feed_matches_fixtures() {
    let routes = [
        Route::Direct,
        Route::ToRelay { is_primary: true, recipients: vec![NodeId(2)] },
        Route::FromRelay { is_primary: false },
    ];
    let contents = [create_feed().content, FeedContent::Snapshot(Arc::new(create_initial_state()))];
    check_named_variants("feed-route", &routes);
    check_named_variants("feed-content", &contents);
    check_named_values("feed", &[create_feed()]);
}

#[test]
fn messages_match_fixtures() {
    check_named_variants("sequencer-message", &create_messages());
}

pub(crate) fn create_messages() -> Vec<Message> {
    let voters = create_initial_state().membership.voters;
    let envelope = RaftEnvelope {
        generation: BALLOT,
        ballot_floor: LATER_BALLOT,
        from: voters[0],
        to: voters[1],
        sequence: 9,
        unix_micros: 1 << 50,
        clock_readings: ClockReadings {
            monotonic_micros: 7,
            min_recipient_micros: Some(8),
            reference_micros: Some(1 << 49),
        },
        payload: "protobuf".into(),
    };
    let content = FeedContent::Entries { base: POSITION, entries: Vec::new() };
    let report = NodeReport {
        node: NODE,
        id: REQUEST,
        replicas: Vec::new(),
        load: Default::default(),
        voter: VoterStatus {
            promised_ballot: LATER_BALLOT,
            retired_member: Some((BALLOT, MemberId(6))),
            is_disk_stalled: true,
        },
    };
    let probe = ProbeId { boot_nonce: 7, send_time: Duration::from_millis(1500) };
    let promise = Promise {
        ballot: LATER_BALLOT,
        is_durable: true,
        status: create_recovery_status(),
        final_state: Some(create_final_state()),
    };
    let mut promised_ballots = PromisedBallots::default();
    promised_ballots.insert_ballot(LATER_BALLOT);
    vec![
        Message::Raft(envelope),
        Message::Feed(Feed { content, push: None }),
        Message::FetchFeed(Some(POSITION)),
        Message::RelayReport(report.clone()),
        Message::Reports(vec![report]),
        Message::Register { boot_nonce: 7, previous_count: 1 },
        Message::FetchCurrentBlock(REQUEST),
        Message::CurrentBlock { id: REQUEST, block: BlockNumber(300), config_version: 9 },
        Message::Removed,
        Message::Probe(probe),
        Message::Fence { ballot: BALLOT, boot_nonce: 7, is_founding: true },
        Message::Promise(Box::new(promise)),
        Message::HandOver(create_attestation()),
        Message::RequestProxy,
        Message::Forward { destination: NODE, payload: "message".into() },
        Message::Forwarded { source: NODE, payload: "message".into() },
        Message::ArchiveVotes(vec![create_archive_vote()]),
        Message::ArchiveReached {
            lineage: Lineage(7),
            seal: None,
            duration: Duration::from_secs(1),
        },
        Message::ProbeResponse {
            id: probe,
            status: Box::new(create_recovery_status()),
            log_origin: Some(LogOrigin {
                start: LogPosition { generation: LATER_BALLOT, index: 7 },
                ancestry: Ancestry { generation_ends: vec![POSITION], stalled_voters: vec![NODE] },
                promised_ballots,
                block_time_micros: Some(1_800_000_000_000_000),
            }),
        },
        Message::CommandRequest(
            REQUEST,
            CommandRequest {
                command: AdminCommand::RemoveNode(NODE),
                principal: Principal::Client { name: "admin".into(), role: Role::Admin },
                base_version: Some(9),
            },
        ),
        Message::CommandOutdated(REQUEST),
        Message::CheckpointVotes(vec![create_checkpoint_vote()]),
    ]
}
