//! Members receive well-formed messages with arbitrary fields.

use mergeledger_protocol::config::ClusterConfig;
use mergeledger_protocol::cut::Cut;
use mergeledger_protocol::extensible::encode;
use mergeledger_storage::MemoryDisk;
use mergeledger_types::{BlockNumber, ClusterId, ShardCount};
use protobuf::ProtobufEnum;
use raft::eraftpb;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use super::storage::create_conf_state;
use super::*;
use crate::fixtures::create_node;
use crate::{SequencerLimits, SequencerOutput};

/// The first of three voters. Its disk completes every write at once.
struct Harness {
    context: Context,
    writes: WriteQueue,
    member: RaftMember,
    state: State,
}

impl Harness {
    fn new(has_log: bool) -> Self {
        let nodes = vec![create_node(1)];
        let mut state = State::new(ClusterConfig::new(
            ClusterId(1),
            nodes,
            1,
            ShardCount(1),
            Default::default(),
        ));
        state.position.index = 5;
        let create_voter = |id| Member { id: MemberId(id), ..state.membership.voters[0] };
        state.membership.voters = [1, 2, 3].map(create_voter).into();
        let identity = state.membership.voters[0];
        let context =
            Context::new(identity.node, 7, SequencerLimits::default(), MonotonicTime::default());
        let (mut writes, _) = WriteQueue::open(Arc::new(MemoryDisk::new(0)), 1 << 20).unwrap();
        let member = match has_log {
            true => {
                RaftMember::with_log(&context, identity, VoterLog::new(state.clone()), &mut writes)
            }
            false => RaftMember::new(&context, state.position.generation, identity),
        };
        let mut harness = Self { context, writes, member, state };
        harness.poll_member();
        harness
    }

    fn poll_member(&mut self) {
        self.member.poll(&mut self.context, &mut self.writes);
        self.writes.poll(&mut self.context);
        for output in std::mem::take(&mut self.context.outputs) {
            if let SequencerOutput::Write(job) = output {
                self.writes.handle_result(&mut self.context, job.run());
            }
        }
        self.member.poll(&mut self.context, &mut self.writes);
    }

    fn deliver_message(&mut self, message: RaftMessage) {
        let (generation, to) = (self.state.position.generation, self.member.get_identity());
        let envelope = RaftEnvelope {
            generation,
            ballot_floor: generation,
            from: Member { id: MemberId(message.from), ..to },
            to,
            sequence: 0,
            unix_micros: 0,
            clock_readings: Default::default(),
            payload: message.write_to_bytes().unwrap().into(),
        };
        self.member.handle_message(&mut self.context, &self.writes, &envelope);
        self.poll_member();
    }

    fn win_election(&mut self) {
        for msg_type in
            [MessageType::MsgRequestPreVoteResponse, MessageType::MsgRequestVoteResponse]
        {
            self.deliver_message(RaftMessage { msg_type, from: 2, term: 2, ..Default::default() });
        }
        assert!(self.member.is_leader());
    }

    fn generate_message(&self, random: &mut SmallRng) -> RaftMessage {
        let raft = &self.member.node.raft;
        let mut choose_near = |value: u64| {
            let (lower, higher) = (value.saturating_sub(1), value + 1);
            *[value, value, value, value, lower, higher, higher, value + 9, 0, u64::MAX]
                .choose(random)
                .unwrap()
        };
        let (index, log_term) =
            (choose_near(raft.raft_log.last_index()), choose_near(raft.raft_log.last_term()));
        let mut message = RaftMessage {
            from: choose_near(2),
            term: choose_near(raft.term),
            index,
            log_term,
            commit: choose_near(raft.raft_log.committed + 1),
            commit_term: choose_near(raft.term),
            reject_hint: choose_near(1),
            request_snapshot: choose_near(0),
            ..RaftMessage::default()
        };
        let entries = [1, 2].map(|offset| eraftpb::Entry {
            index: choose_near(index.saturating_add(offset).min(1 << 20)),
            term: choose_near(raft.term),
            context: vec![u8::MAX; usize::from(choose_near(1) == 0)].into(),
            ..Default::default()
        });
        let mut state = self.state.clone();
        state.position.index = choose_near(index.min(1 << 20));
        state.membership.voters[2].id = MemberId(choose_near(3));
        let snapshot = message.mut_snapshot();
        snapshot.data = if choose_near(1) == 0 { Bytes::new() } else { encode(&state).into() };
        let metadata = snapshot.mut_metadata();
        (metadata.index, metadata.term) = (index, log_term);
        metadata.set_conf_state(create_conf_state(&state.membership));
        message.entries = entries[..random.random_range(0..=2)].into();
        message.reject = random.random();
        message.msg_type = *MessageType::values().choose(random).unwrap();
        message
    }
}

#[test]
fn message_that_contradicts_the_log_does_not_panic_a_member() {
    for seed in 0..1_500 {
        let (mut harness, mut random) = (Harness::new(seed % 3 > 0), SmallRng::seed_from_u64(seed));
        if seed % 3 == 2 {
            harness.win_election();
        }
        for _ in 0..60 {
            harness.deliver_message(harness.generate_message(&mut random));
        }
    }
}

#[test]
#[should_panic(expected = "cut 9 follows block 0")]
fn known_bug_committed_entry_that_contradicts_the_state_panics_a_member() {
    let mut harness = Harness::new(true);
    let cut = Cut { block: BlockNumber(9), timestamp_micros: 0, ranges: Vec::new() };
    let context =
        Entry::Cut { cut: Arc::new(cut), watermark: BlockNumber(0), digests: Arc::default() }
            .encode();
    let index = harness.state.position.index;
    let entry = eraftpb::Entry { index: index + 1, term: 2, context, ..Default::default() };
    harness.deliver_message(RaftMessage {
        msg_type: MessageType::MsgAppend,
        from: 2,
        term: 2,
        index,
        log_term: 1,
        commit: index + 1,
        entries: vec![entry].into(),
        ..RaftMessage::default()
    });
}
