//! Finds the newest block for which a majority of every shard has reported the same digest.

use mergeledger_protocol::cut::ReplicaReport;
use mergeledger_protocol::digest::ShardDigest;
use mergeledger_protocol::rows::RowRoles;
use mergeledger_types::BlockNumber;

/// Returns the last of `blocks` that has such majorities, and each shard's digest of it.
/// `votes` has the rows and reports of each shard's active replicas.
pub(crate) fn find_agreed_block(
    blocks: impl DoubleEndedIterator<Item = BlockNumber>,
    votes: &[Vec<(u8, &ReplicaReport)>],
    roles: RowRoles,
) -> Option<(BlockNumber, Vec<ShardDigest>)> {
    blocks.rev().find_map(|block| {
        let digests = votes.iter().map(|reports| find_majority_digest(reports, block, roles));
        Some((block, digests.collect::<Option<_>>()?))
    })
}

fn find_majority_digest(
    reports: &[(u8, &ReplicaReport)],
    block: BlockNumber,
    roles: RowRoles,
) -> Option<ShardDigest> {
    let votes = reports.iter().filter_map(|(row, report)| Some((*row, report.find_digest(block)?)));
    let collect_rows = |digest| votes.clone().filter(|it| it.1 == digest).map(|it| it.0).collect();
    votes.clone().map(|(_, digest)| digest).find(|&digest| roles.is_quorum(collect_rows(digest)))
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
        let votes = Vec::from_iter(reports.iter().map(|it| Vec::from_iter((0..).zip(it))));
        let actual = find_agreed_block((1..=3).map(BlockNumber), &votes, RowRoles::new(3))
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
