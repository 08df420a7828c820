//! The node's write-ahead log: stream entries and block effects of all its shards.

mod entry_map;
mod frontier;
mod record;
mod segment_keys;
mod sequence_map;
mod shard_log;
#[cfg(test)]
mod tests;
mod writer;

pub(crate) use frontier::Frontier;
pub(crate) use record::{BlockOrigin, EffectsHeader, Payload, PayloadError, RecordHeader};
pub(crate) use shard_log::{BlockSource, EntrySource, ShardLog};
pub(crate) use writer::{LogSize, LogWriteResult, LogWriter};
