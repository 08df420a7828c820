//! The outbox, and the messages of the grant, release and residual rounds.
//!
//! Those messages list only exceptions, as consecutive postcard records, so most are empty. A
//! record names a demand by its `entry_index` in the demand message between the same two shards.

use std::sync::Arc;

use bytes::Bytes;
use mergeledger_protocol::{DecodeError, decode_prefix, encode_into};
use mergeledger_types::{RefusalReason, ShardCount, ShardId};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::delta::Allowance;

/// One step's message for each destination shard. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outbox {
    /// `None` if all messages are empty.
    messages: Option<Arc<Messages>>,
}

#[derive(Debug, PartialEq, Eq)]
struct Messages {
    bytes: Vec<u8>,
    /// The message for shard `i` is `offsets[i]..offsets[i + 1]`.
    offsets: Vec<u32>,
}

impl Outbox {
    #[inline]
    pub fn get_message(&self, destination: ShardId) -> &[u8] {
        let Some(messages) = &self.messages else { return &[] };
        let index = destination.to_index();
        &messages.bytes[messages.offsets[index] as usize..messages.offsets[index + 1] as usize]
    }

    /// Returns the total length of all messages.
    pub fn get_byte_count(&self) -> usize {
        self.messages.as_ref().map_or(0, |messages| messages.bytes.len())
    }

    /// Calls `write_message` for each destination in order.
    pub(crate) fn build(
        shard_count: ShardCount,
        capacity_bytes: usize,
        mut write_message: impl FnMut(ShardId, &mut Vec<u8>),
    ) -> Self {
        let mut bytes = Vec::with_capacity(capacity_bytes);
        let mut offsets = Vec::with_capacity(shard_count.to_usize() + 1);
        offsets.push(0);
        for destination in shard_count.iter_shards() {
            write_message(destination, &mut bytes);
            offsets.push(u32::try_from(bytes.len()).expect("an outbox is smaller than 4 GiB"));
        }
        Self { messages: (!bytes.is_empty()).then(|| Arc::new(Messages { bytes, offsets })) }
    }

    /// Encodes each record into the message of its destination, in the given order.
    pub(crate) fn from_records<R: Serialize>(
        shard_count: ShardCount,
        mut records: Vec<(ShardId, R)>,
    ) -> Self {
        if records.is_empty() {
            return Self::default();
        }
        records.sort_by_key(|record| record.0);
        let mut remaining = records.iter().peekable();
        Self::build(shard_count, records.len() * 8, |destination, output| {
            while let Some((_, record)) = remaining.next_if(|record| record.0 == destination) {
                encode_into(record, output);
            }
        })
    }
}

/// Calls `visit` with the source and the content of each record of `inbox`.
pub fn visit_records<R: DeserializeOwned>(
    inbox: &[Bytes],
    mut visit: impl FnMut(ShardId, R) -> Result<(), DecodeError>,
) -> Result<(), DecodeError> {
    for (source, message) in inbox.iter().enumerate() {
        let mut input = &message[..];
        while !input.is_empty() {
            visit(ShardId(source as u16), decode_prefix(&mut input)?)?;
        }
    }
    Ok(())
}

/// A demand without a record is granted in full; an account operation without one committed.
#[derive(Serialize, Deserialize)]
pub enum GrantRecord {
    ShortGrant { entry_index: u32, amount: u64 },
    AccountRefusal { operation_index: u32, reason: RefusalReason },
}

/// Sent for each demand that has an excluded delta.
#[derive(Serialize, Deserialize)]
pub struct ReleaseRecord {
    pub entry_index: u32,
    /// The part of the grant that no committed payment uses.
    pub unused_amount: u64,
    /// Present if the grant was short, and asks for a residual. A full grant needs none: the
    /// release itself returns enough allowance for each of its excluded deltas.
    pub smallest_excluded: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub enum ResidualRecord {
    Unused {
        entry_index: u32,
        allowance: Allowance,
    },
    /// Sent to every shard: a short-granted demand has an excluded delta that would now fit.
    AnotherPass,
}

/// Numbers the entries of one shard's messages consecutively, in order of the other shard.
#[derive(Default)]
pub struct EntryOffsets {
    /// For each shard, the number of entries up to the end of its message. Empty if all are 0.
    pub ends: Vec<u32>,
}

impl EntryOffsets {
    pub fn from_counts(mut counts: Vec<u32>) -> Self {
        let mut end = 0;
        for count in &mut counts {
            end += *count;
            *count = end;
        }
        Self { ends: counts }
    }

    #[inline]
    pub fn get_range(&self, shard: ShardId) -> std::ops::Range<usize> {
        let get_end = |index: usize| self.ends.get(index).map_or(0, |&end| end as usize);
        shard.to_index().checked_sub(1).map_or(0, get_end)..get_end(shard.to_index())
    }

    /// Returns the number of an entry that a received record names.
    pub fn get_entry_number(&self, shard: ShardId, entry_index: u32) -> Result<usize, DecodeError> {
        let number = self.get_range(shard).nth(entry_index as usize);
        number.ok_or(DecodeError::Malformed("entry index is out of range"))
    }

    /// The inverse of [`Self::get_entry_number`].
    pub fn locate_entry(&self, entry_number: u32) -> (ShardId, u32) {
        let shard = ShardId(self.ends.partition_point(|&end| end <= entry_number) as u16);
        (shard, entry_number - self.get_range(shard).start as u32)
    }
}
