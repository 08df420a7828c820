//! Finds the digest of a watermark for which the sequencer has committed none.
//!
//! That is the last watermark of a release before 0.5.0, or the first of a restored ledger. A replica
//! that copied blocks up to it would confirm its source, right or wrong. So it first asks its siblings
//! for their digests, and verifies the copy against the one on which they agree. The poll stores
//! nothing: without its result, a replica's files get no copy.

use std::collections::BTreeMap;

use mergeledger_protocol::digest::ShardDigest;
use mergeledger_protocol::peer::ReplicaMessage;
use mergeledger_types::{BlockNumber, MonotonicTime, NodeId, ShardId};

use crate::context::Context;

#[derive(Default)]
pub(super) struct DigestPoll {
    watermark: BlockNumber,
    request_time: Option<MonotonicTime>,
    /// The newest answer of each active sibling. `None` if its own files do not reach `watermark`.
    answers: BTreeMap<NodeId, Option<ShardDigest>>,
    result: PollResult,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum PollResult {
    /// A sibling has not answered, or the siblings differ. The replica copies nothing.
    #[default]
    Pending,
    Agreed(ShardDigest),
    /// No replica reaches the watermark by itself, so their logs can only complete each other.
    NoDigest,
}

impl PollResult {
    pub fn find_digest(self) -> Option<ShardDigest> {
        if let Self::Agreed(digest) = self { Some(digest) } else { None }
    }
}

impl DigestPoll {
    pub fn get_result(&self, watermark: BlockNumber) -> PollResult {
        if watermark == self.watermark { self.result } else { PollResult::Pending }
    }

    /// Evaluates the answers. While the result is pending, it repeats the request, because an answer
    /// changes when an operator empties a wrong sibling.
    pub fn poll_siblings(&mut self, shard: ShardId, context: &mut Context) {
        let (watermark, config) = (context.feed.watermark, &context.feed.config);
        if watermark != self.watermark {
            *self = Self { watermark, ..Self::default() };
        }
        let mut siblings = config.get_placement(shard).replicas.clone();
        siblings.retain(|&node| node != context.node);
        // A node that is declared lost counts like one that has answered from an empty directory.
        let answers = siblings.iter().filter_map(|node| {
            self.answers.get(node).copied().or(context
                .feed
                .lost_nodes
                .contains(node)
                .then_some(None))
        });
        self.result =
            evaluate_answers(&Vec::from_iter(answers), siblings.len(), config.get_quorum_size());
        let timeout = context.limits.retransmit_timeout;
        if self.result == PollResult::Pending
            && self.request_time.is_none_or(|time| context.has_elapsed(time, timeout))
        {
            self.request_time = Some(context.now);
            for sibling in siblings {
                let message = ReplicaMessage::FetchWatermarkDigest(watermark);
                context.outgoing.send_to_sibling(sibling, shard, message);
            }
        }
    }

    pub fn record_answer(&mut self, from: NodeId, block: BlockNumber, digest: Option<ShardDigest>) {
        if block == self.watermark {
            self.answers.insert(from, digest);
        }
    }
}

/// Without a majority, every sibling must answer, because a silent one may hold the correct data.
fn evaluate_answers(
    answers: &[Option<ShardDigest>],
    sibling_count: usize,
    quorum_size: usize,
) -> PollResult {
    let digests = Vec::from_iter(answers.iter().flatten());
    let is_complete = answers.len() == sibling_count;
    let required_count = if is_complete { quorum_size.min(digests.len()) } else { quorum_size };
    let count_copies = |digest| digests.iter().filter(|&&other| other == digest).count();
    match digests.iter().find(|&&digest| count_copies(digest) >= required_count) {
        Some(&&digest) => PollResult::Agreed(digest),
        None if is_complete && digests.is_empty() => PollResult::NoDigest,
        None => PollResult::Pending,
    }
}

#[cfg(test)]
mod tests {
    use super::PollResult::{Agreed, NoDigest, Pending};
    use super::*;

    const CORRECT: ShardDigest = ShardDigest { effects: 1, state: 1 };
    const WRONG: ShardDigest = ShardDigest { effects: 2, state: 2 };

    #[test]
    fn digest_needs_a_majority_or_every_answer_without_a_difference() {
        let (correct, wrong) = (Some(CORRECT), Some(WRONG));
        let cases: [(usize, &[_], _); 10] = [
            (1, &[], NoDigest),
            (3, &[correct, correct], Agreed(CORRECT)),
            (3, &[correct, None], Agreed(CORRECT)),
            (3, &[None, None], NoDigest),
            (3, &[wrong, correct], Pending),
            (3, &[wrong], Pending),
            (3, &[None], Pending),
            (5, &[correct, correct, correct], Agreed(CORRECT)),
            (5, &[wrong, correct, correct, correct], Agreed(CORRECT)),
            (5, &[wrong, wrong, correct, None], Pending),
        ];
        for (row_count, answers, expected) in cases {
            let result = evaluate_answers(answers, row_count - 1, row_count / 2 + 1);
            assert_eq!(result, expected, "row_count={row_count}, answers={answers:?}");
        }
    }

    /// See `journal/bug-migration-7-lagging-replica-halts-upgrade.md`.
    #[test]
    #[should_panic(expected = "a silent sibling halts the shard")]
    fn known_bug_lagging_replica_copies_beside_a_silent_sibling() {
        let result = evaluate_answers(&[Some(CORRECT)], 2, 2);
        assert_eq!(result, Agreed(CORRECT), "a silent sibling halts the shard");
    }
}
