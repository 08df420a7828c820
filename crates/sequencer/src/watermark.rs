//! Finds the newest block for which a majority of every shard has reported the same digest.

use mergeledger_protocol::cut::ReplicaReport;
use mergeledger_protocol::digest::ShardDigest;
use mergeledger_types::BlockNumber;

/// Returns the last of `blocks` that has such majorities, and each shard's digest of it.
/// `votes` has the reports of each shard's active replicas.
pub(crate) fn find_agreed_block(
    blocks: impl DoubleEndedIterator<Item = BlockNumber>,
    votes: &[Vec<&ReplicaReport>],
    quorum_size: usize,
) -> Option<(BlockNumber, Vec<ShardDigest>)> {
    blocks.rev().find_map(|block| {
        let digests = votes.iter().map(|reports| find_majority_digest(reports, block, quorum_size));
        Some((block, digests.collect::<Option<_>>()?))
    })
}

fn find_majority_digest(
    reports: &[&ReplicaReport],
    block: BlockNumber,
    quorum_size: usize,
) -> Option<ShardDigest> {
    let digests = reports.iter().filter_map(|report| report.find_digest(block));
    digests
        .clone()
        .find(|&digest| digests.clone().filter(|&it| it == digest).count() >= quorum_size)
}

#[cfg(test)]
mod tests {
    use mergeledger_protocol::config::ShardEpoch;
    use mergeledger_types::ShardId;

    use super::*;

    /// `states` are the digests of the blocks from 1 on.
    fn create_report(states: &&[u64]) -> ReplicaReport {
        ReplicaReport {
            shard: ShardId(0),
            epoch: ShardEpoch(1),
            durable_block: BlockNumber(states.len() as u64),
            digests: states.iter().map(|&state| ShardDigest { effects: 0, state }).collect(),
            certified_position: 0,
            certified_hash: 0,
        }
    }

    #[track_caller]
    fn check_agreement(shards: &[&[&[u64]]], expected: Option<(u64, Vec<u64>)>) {
        let reports =
            Vec::from_iter(shards.iter().map(|it| Vec::from_iter(it.iter().map(create_report))));
        let votes = Vec::from_iter(reports.iter().map(Vec::from_iter));
        let actual = find_agreed_block((1..=3).map(BlockNumber), &votes, 2)
            .map(|(block, digests)| (block.0, digests.iter().map(|it| it.state).collect()));
        assert_eq!(actual, expected);
    }

    #[test]
    fn watermark_needs_equal_digests_from_a_majority_of_every_shard() {
        check_agreement(&[&[&[1, 2, 3], &[1, 2], &[1]]], Some((2, vec![2])));
        check_agreement(&[&[&[1, 2, 3], &[1, 8, 9]]], Some((1, vec![1])));
        check_agreement(&[&[&[7, 8, 9], &[1, 2, 3], &[1, 2, 3]]], Some((3, vec![3])));
        check_agreement(&[&[&[1, 2, 3], &[7, 8, 9], &[]]], None);
        check_agreement(&[&[&[1, 2, 3], &[1, 2, 3]], &[&[4], &[4, 5]]], Some((1, vec![1, 4])));
        check_agreement(&[&[&[1], &[1]], &[&[4]]], None);
    }
}
