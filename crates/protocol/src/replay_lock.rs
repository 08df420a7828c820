//! The lock that keeps callers out of a restored ledger until `backup replay` has ended.
//!
//! The configuration is encoded by position, so the lock and the suspension periods are stored as its
//! first certificate records. No command accepts a name with a control character, so no certificate
//! has such a name.

use mergeledger_types::{BlockNumber, Role};
use serde::{Deserialize, Serialize};

use crate::config::{CertificateRecord, ClusterConfig};

const LOCK_PREFIX: &str = "\0replay lock ";
const PERIOD_PREFIX: &str = "\0suspension period ";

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

impl ClusterConfig {
    pub fn find_replay_lock(&self) -> Option<ReplayLock> {
        let holder = self.certificates.first()?.name.strip_prefix(LOCK_PREFIX)?.parse().ok();
        let open_period = self.list_suspension_periods().pop().filter(|it| it.end_block.is_none());
        Some(ReplayLock { holder, input_hash: open_period.map(|period| period.input_hash) })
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
        self.set_replay_records(lock, &periods);
    }

    /// Gives a new ledger a lock without a holder, which has the hash of the period that is open.
    pub fn set_initial_replay_lock(&mut self, inherited_periods: &[SuspensionPeriod]) {
        self.set_replay_records(Some(ReplayLock::default()), inherited_periods);
    }

    /// Returns the records of `certificates` without those of this module.
    pub fn get_issued_certificates(&self) -> &[CertificateRecord] {
        &self.certificates[self.count_replay_records()..]
    }

    fn count_replay_records(&self) -> usize {
        self.certificates.iter().take_while(|record| record.name.starts_with('\0')).count()
    }

    fn set_replay_records(&mut self, lock: Option<ReplayLock>, periods: &[SuspensionPeriod]) {
        let format_field = |field: Option<u64>| field.map_or(String::new(), |it| it.to_string());
        let format_period = |SuspensionPeriod { first_block, end_block, input_hash }: &_| {
            let end_block = format_field(end_block.map(|block| block.0));
            format!("{PERIOD_PREFIX}{first_block} {end_block} {input_hash}")
        };
        let lock_name = lock.map(|lock| format!("{LOCK_PREFIX}{}", format_field(lock.holder)));
        let names = lock_name.into_iter().chain(periods.iter().map(format_period));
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
            assert_eq!(config.get_issued_certificates(), genesis.certificates);
        }
        for (block, input_hash) in
            [(10, None), (11, Some(7)), (19, Some(7)), (20, None), (30, None), (31, Some(8))]
        {
            let periods = config.list_suspension_periods().into_iter();
            let periods = periods.filter_map(|it| it.truncate_to_block(BlockNumber(block)));
            let mut restored = genesis.clone();
            restored.set_initial_replay_lock(&Vec::from_iter(periods));
            assert_eq!(restored.find_replay_lock(), Some(ReplayLock { holder: None, input_hash }));
        }
    }
}
