//! Checks that no ID has two outcomes in a range of blocks, without the nodes' own ID lookup.

use std::ops::RangeInclusive;

use futures_util::{StreamExt, TryStreamExt, stream};
use mergeledger_types::{BlockNumber, PaymentId, ShardId};

use crate::{Client, ClientError};

/// Each shard's IDs are held in memory, at 32 bytes per ID.
const CONCURRENT_SHARD_COUNT: usize = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct IdAuditReport {
    pub operation_count: u64,
    pub duplicates: Vec<DuplicateId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DuplicateId {
    pub id: PaymentId,
    /// Of two outcomes of `id`, ascending.
    pub blocks: [BlockNumber; 2],
}

impl Client {
    /// Reads all outcomes of `blocks`, and returns the IDs that have more than one.
    pub async fn audit_ids(
        &self,
        blocks: RangeInclusive<BlockNumber>,
    ) -> Result<IdAuditReport, ClientError> {
        let shards = self.get_cached_config().get_shard_count().iter_shards();
        let audits =
            Vec::from_iter(shards.map(|shard| self.audit_shard_ids(shard, blocks.clone())));
        let add_report = async |mut total: IdAuditReport, report: IdAuditReport| {
            total.operation_count += report.operation_count;
            total.duplicates.extend(report.duplicates);
            Ok(total)
        };
        let reports = stream::iter(audits).buffered(CONCURRENT_SHARD_COUNT);
        reports.try_fold(IdAuditReport::default(), add_report).await
    }

    async fn audit_shard_ids(
        &self,
        shard: ShardId,
        blocks: RangeInclusive<BlockNumber>,
    ) -> Result<IdAuditReport, ClientError> {
        let feed = self.export_payments(*blocks.start(), Some(*blocks.end()));
        let mut feed = feed.with_shards(shard..ShardId(shard.0 + 1));
        let mut records = Vec::new();
        while let Some(blocks) = feed.next_blocks().await? {
            for decided in blocks {
                records.extend(decided.iter_records().map(|record| {
                    let hold = record.find_expired_hold();
                    (hold.unwrap_or(record.id), hold.is_some(), decided.block)
                }));
            }
        }
        Ok(check_records(records))
    }
}

/// A record whose flag is set is an expiry, and has the ID of its hold.
fn check_records(mut records: Vec<(PaymentId, bool, BlockNumber)>) -> IdAuditReport {
    records.sort_unstable();
    let pairs = records
        .array_windows()
        .filter(|[first, second]| (first.0, first.1) == (second.0, second.1));
    let duplicates = pairs.map(|&[(id, is_expiry, first_block), (.., second_block)]| DuplicateId {
        id: if is_expiry { id.derive_expiry_id() } else { id },
        blocks: [first_block, second_block],
    });
    IdAuditReport { operation_count: records.len() as u64, duplicates: duplicates.collect() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_further_outcome_of_an_id_is_a_duplicate() {
        let records = [(7, 1), (5, 1), (9, 2), (7, 4), (9, 2), (7, 3), (6, 4)];
        let actual = check_records(
            records.map(|(id, block)| (PaymentId(id), false, BlockNumber(block))).into(),
        );
        let duplicates = [(7, [1, 3]), (7, [3, 4]), (9, [2, 2])]
            .map(|(id, blocks)| DuplicateId { id: PaymentId(id), blocks: blocks.map(BlockNumber) });
        assert_eq!(actual, IdAuditReport { operation_count: 7, duplicates: duplicates.into() });
    }

    #[test]
    fn only_the_second_expiry_of_a_hold_is_a_duplicate() {
        let (hold, blocks) = (PaymentId(7), [2, 3].map(BlockNumber));
        let records =
            vec![(hold, false, BlockNumber(1)), (hold, true, blocks[0]), (hold, true, blocks[1])];
        assert_eq!(
            check_records(records).duplicates,
            [DuplicateId { id: hold.derive_expiry_id(), blocks }]
        );
    }
}
