//! The indexers in the cluster's configuration.

use mergeledger_types::Partition;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexerRecord {
    /// `host:port`.
    pub address: String,
    pub partition: Partition,
}

/// The one that was added last is first. No address occurs twice.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredList")]
pub struct IndexerList(Vec<IndexerRecord>);

#[derive(Deserialize)]
#[serde(untagged)]
enum StoredList {
    Records(Vec<IndexerRecord>),
    /// Of releases up to 0.4.0.
    Address(Option<String>),
}

impl From<StoredList> for IndexerList {
    fn from(stored: StoredList) -> Self {
        match stored {
            StoredList::Records(records) => Self(records),
            StoredList::Address(address) => Self::from_address(address),
        }
    }
}

impl IndexerList {
    /// Lists one indexer of the whole feed, or none.
    pub fn from_address(address: Option<String>) -> Self {
        let create_record = |address| IndexerRecord { address, partition: Partition::WHOLE };
        Self(address.map(create_record).into_iter().collect())
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = &IndexerRecord> {
        self.0.iter()
    }

    pub fn iter_addresses(&self, partition: Partition) -> impl Iterator<Item = &str> {
        let records = self.iter().filter(move |record| record.partition == partition);
        records.map(|record| record.address.as_str())
    }

    pub fn contains_address(&self, address: &str) -> bool {
        self.iter().any(|record| record.address == address)
    }

    /// Replaces another record of the same address.
    pub fn add_record(&mut self, record: IndexerRecord) {
        if !self.0.contains(&record) {
            self.remove_address(&record.address);
            self.0.insert(0, record);
        }
    }

    pub fn remove_address(&mut self, address: &str) {
        self.0.retain(|record| record.address != address);
    }

    /// Returns all partitions of one count, if each has an indexer. Unless `count` is given, that is
    /// the count of the newest indexer for which this holds.
    pub fn find_partitions(&self, count: Option<u16>) -> Option<Vec<Partition>> {
        let candidates = self.iter().map(|record| record.partition);
        let complete = candidates
            .filter(|partition| count.is_none_or(|count| count == partition.get_count()))
            .find(|&partition| self.find_missing_sibling(partition).is_none())?;
        Some(complete.iter_siblings().collect())
    }

    /// Returns a partition without an indexer, of the newest indexer's count.
    pub fn find_missing_partition(&self) -> Option<Partition> {
        self.find_missing_sibling(self.0.first()?.partition)
    }

    fn find_missing_sibling(&self, partition: Partition) -> Option<Partition> {
        partition.iter_siblings().find(|&sibling| self.iter_addresses(sibling).next().is_none())
    }
}
