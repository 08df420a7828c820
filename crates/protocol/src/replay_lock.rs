//! The lock that keeps callers out of a restored ledger until `backup replay` has ended.
//!
//! The configuration is encoded by position, so the lock, the suspension periods, the restores and the
//! last replayed row are stored as its first certificate records. No command accepts a name with a
//! control character, so no certificate has such a name.

use mergeledger_types::{BlockNumber, Role, ShardCount};
use serde::{Deserialize, Serialize};

use crate::backup::RestoreRecord;
use crate::config::{CertificateRecord, ClusterConfig};

const LOCK_PREFIX: &str = "\0replay lock ";
const PERIOD_PREFIX: &str = "\0suspension period ";
const RESTORE_PREFIX: &str = "\0restore ";
const REPLAYED_ROW_PREFIX: &str = "\0replayed row ";

/// While a ledger has one, nodes append only the operations that its holder has submitted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplayLock {
    /// The random ID of a run of `backup replay`. `None` from the restore until the first run.
    pub holder: Option<u64>,
    /// Present if limits may be suspended. Only a run whose rows have this hash can set them again.
    pub input_hash: Option<u64>,
}

/// The blocks during which the lock had an [`ReplayLock::input_hash`]. A ledger that is restored
/// from one of them may have suspended limits, so its lock gets that hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SuspensionPeriod {
    pub first_block: BlockNumber,
    /// The first block at whose end all limits are set again. `None` until the lock is released.
    pub end_block: Option<BlockNumber>,
    pub input_hash: u64,
}

impl SuspensionPeriod {
    /// Returns the period as it was at the end of `block`, or `None` if it had not begun.
    pub fn truncate_to_block(self, block: BlockNumber) -> Option<Self> {
        let end_block = self.end_block.filter(|&end_block| end_block <= block);
        (self.first_block <= block).then_some(Self { end_block, ..self })
    }
}

/// The fields of a saved row that identify the ledger that decided it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RowSource {
    pub block: BlockNumber,
    pub lineage: Option<u64>,
    pub timestamp_micros: Option<u64>,
}

impl RowSource {
    fn format_name(self) -> String {
        let fields = [Some(self.block.0), self.lineage, self.timestamp_micros].map(format_field);
        format!("{REPLAYED_ROW_PREFIX}{}", fields.join(" "))
    }

    fn parse_name(name: &str) -> Option<Self> {
        let mut fields = name.strip_prefix(REPLAYED_ROW_PREFIX)?.split(' ');
        Some(Self {
            block: fields.next()?.parse().ok()?,
            lineage: fields.next()?.parse().ok(),
            timestamp_micros: fields.next()?.parse().ok(),
        })
    }
}

impl RestoreRecord {
    fn format_name(&self) -> String {
        let fields = [
            Some(self.restored_block.0),
            Some(self.base_block.0),
            self.shard_count.map(|count| count.0.into()),
            Some(self.last_backup_block.0),
            self.last_successor_block.map(|block| block.0),
            self.replay_start_block.map(|block| block.0),
            Some(self.min_skipped_block_count),
        ];
        let gaps = self.earlier_gaps.iter().flat_map(|gap| [Some(gap.start.0), Some(gap.end.0)]);
        let fields = Vec::from_iter(fields.into_iter().chain(gaps).map(format_field));
        format!("{RESTORE_PREFIX}{}", fields.join(" "))
    }

    fn parse_name(name: &str) -> Option<Self> {
        let mut fields = name.strip_prefix(RESTORE_PREFIX)?.split(' ');
        Some(Self {
            restored_block: fields.next()?.parse().ok()?,
            base_block: fields.next()?.parse().ok()?,
            shard_count: fields.next()?.parse().ok().map(ShardCount),
            last_backup_block: fields.next()?.parse().ok()?,
            last_successor_block: fields.next()?.parse().ok(),
            replay_start_block: fields.next()?.parse().ok(),
            min_skipped_block_count: fields.next()?.parse().ok()?,
            earlier_gaps: Vec::from_iter(std::iter::from_fn(|| {
                Some(fields.next()?.parse().ok()?..fields.next()?.parse().ok()?)
            })),
        })
    }
}

fn format_field(field: Option<u64>) -> String {
    field.map_or(String::new(), |it| it.to_string())
}

impl ClusterConfig {
    pub fn find_replay_lock(&self) -> Option<ReplayLock> {
        let holder = self.certificates.first()?.name.strip_prefix(LOCK_PREFIX)?.parse().ok();
        let open_period = self.find_open_suspension_period();
        Some(ReplayLock { holder, input_hash: open_period.map(|period| period.input_hash) })
    }

    pub fn find_open_suspension_period(&self) -> Option<SuspensionPeriod> {
        self.list_suspension_periods().pop().filter(|period| period.end_block.is_none())
    }

    /// Returns them oldest first, with those that the ledger has inherited from its origins.
    pub fn list_suspension_periods(&self) -> Vec<SuspensionPeriod> {
        let parse_record = |record: &CertificateRecord| {
            let mut fields = record.name.strip_prefix(PERIOD_PREFIX)?.split(' ');
            Some(SuspensionPeriod {
                first_block: fields.next()?.parse().ok()?,
                end_block: fields.next()?.parse().ok(),
                input_hash: fields.next()?.parse().ok()?,
            })
        };
        self.certificates[..self.count_replay_records()].iter().filter_map(parse_record).collect()
    }

    /// Returns them oldest first, and the ledger's own last. Earlier ones are inherited only together
    /// with a suspension period. Release 0.3.0 recorded none.
    pub fn list_restores(&self) -> Vec<RestoreRecord> {
        let records = &self.certificates[..self.count_replay_records()];
        records.iter().filter_map(|record| RestoreRecord::parse_name(&record.name)).collect()
    }

    /// Returns the row with the highest block that a replay has begun to submit to this ledger.
    pub fn find_last_replayed_row(&self) -> Option<RowSource> {
        let records = &self.certificates[..self.count_replay_records()];
        records.iter().find_map(|record| RowSource::parse_name(&record.name))
    }

    pub fn record_replayed_row(&mut self, row: RowSource) {
        let (periods, restores) = (self.list_suspension_periods(), self.list_restores());
        let last_row = self.find_last_replayed_row().max(Some(row));
        self.set_replay_records(self.find_replay_lock(), &periods, &restores, last_row);
    }

    /// `last_block` is the last one that was cut before the change.
    pub fn set_replay_lock(&mut self, lock: Option<ReplayLock>, last_block: BlockNumber) {
        let (mut periods, input_hash) =
            (self.list_suspension_periods(), lock.and_then(|lock| lock.input_hash));
        if input_hash != self.find_replay_lock().and_then(|lock| lock.input_hash) {
            if let Some(period) = periods.last_mut() {
                period.end_block.get_or_insert(last_block);
            }
            periods.extend(input_hash.map(|input_hash| SuspensionPeriod {
                first_block: last_block + 1,
                end_block: None,
                input_hash,
            }));
        }
        self.set_replay_records(
            lock,
            &periods,
            &self.list_restores(),
            self.find_last_replayed_row(),
        );
    }

    /// Gives a new ledger a lock without a holder, which has the hash of the period that is open.
    pub fn set_initial_replay_lock(
        &mut self,
        inherited_periods: &[SuspensionPeriod],
        restores: &[RestoreRecord],
    ) {
        self.set_replay_records(Some(ReplayLock::default()), inherited_periods, restores, None);
    }

    /// Returns the records of `certificates` without those of this module.
    pub fn get_issued_certificates(&self) -> &[CertificateRecord] {
        &self.certificates[self.count_replay_records()..]
    }

    fn count_replay_records(&self) -> usize {
        self.certificates.iter().take_while(|record| record.name.starts_with('\0')).count()
    }

    fn set_replay_records(
        &mut self,
        lock: Option<ReplayLock>,
        periods: &[SuspensionPeriod],
        restores: &[RestoreRecord],
        last_row: Option<RowSource>,
    ) {
        let format_period = |SuspensionPeriod { first_block, end_block, input_hash }: &_| {
            let end_block = format_field(end_block.map(|block| block.0));
            format!("{PERIOD_PREFIX}{first_block} {end_block} {input_hash}")
        };
        let lock_name = lock.map(|lock| format!("{LOCK_PREFIX}{}", format_field(lock.holder)));
        let names = lock_name.into_iter().chain(periods.iter().map(format_period));
        let names = names.chain(restores.iter().map(RestoreRecord::format_name));
        let names = names.chain(last_row.map(RowSource::format_name));
        let records = names.map(|name| CertificateRecord { name, role: Role::Admin });
        self.certificates.splice(..self.count_replay_records(), records);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use mergeledger_types::{ClusterId, ShardCount};

    use super::*;

    #[test]
    fn restored_lock_has_the_hash_of_the_period_of_its_block() {
        let record = CertificateRecord { name: "admin".to_owned(), role: Role::Admin };
        let mut genesis =
            ClusterConfig::new(ClusterId(1), Vec::new(), 0, ShardCount(1), Duration::ZERO);
        genesis.certificates.push(record);
        let mut config = genesis.clone();
        let restore = RestoreRecord {
            restored_block: BlockNumber(1),
            base_block: BlockNumber(2),
            shard_count: Some(ShardCount(3)),
            last_backup_block: BlockNumber(4),
            last_successor_block: Some(BlockNumber(5)),
            replay_start_block: Some(BlockNumber(6)),
            min_skipped_block_count: 7,
            earlier_gaps: vec![BlockNumber(8)..BlockNumber(9), BlockNumber(10)..BlockNumber(11)],
        };
        let restores = [RestoreRecord::default(), restore];
        config.set_initial_replay_lock(&[], &restores);
        let create_lock =
            |holder, input_hash| Some(ReplayLock { holder: Some(holder), input_hash });
        for (last_block, lock) in [
            (5, create_lock(1, None)),
            (10, create_lock(1, Some(7))),
            (15, create_lock(2, Some(7))),
            (20, None),
            (25, create_lock(3, None)),
            (28, None),
            (30, create_lock(4, Some(8))),
        ] {
            config.set_replay_lock(lock, BlockNumber(last_block));
            assert_eq!(config.find_replay_lock(), lock);
            assert_eq!(config.list_restores(), restores);
            assert_eq!(config.get_issued_certificates(), genesis.certificates);
        }
        for (block, input_hash) in
            [(10, None), (11, Some(7)), (19, Some(7)), (20, None), (30, None), (31, Some(8))]
        {
            let periods = config.list_suspension_periods().into_iter();
            let periods = periods.filter_map(|it| it.truncate_to_block(BlockNumber(block)));
            let mut restored = genesis.clone();
            restored.set_initial_replay_lock(&Vec::from_iter(periods), &[]);
            assert_eq!(restored.find_replay_lock(), Some(ReplayLock { holder: None, input_hash }));
        }
    }
}
