//! The outbox, and the messages of the grant round.
//!
//! Those messages list only exceptions, as consecutive postcard records, so most are empty. A
//! record names a demand by its `entry_index` in the demand message between the same two shards.

use std::ops::Range;
use std::sync::Arc;

use mergeledger_protocol::encode_into;
use mergeledger_types::{RefusalReason, ShardCount, ShardId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::hash::chain_word;
use crate::release::held_changes::DebitStarts;
use crate::sort::convert_counts_to_offsets;

/// One step's message for each destination shard. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outbox {
    /// `None` if all messages are empty.
    messages: Option<Arc<Messages>>,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Messages {
    bytes: Vec<u8>,
    /// The message for shard `i` is `offsets[i]..offsets[i + 1]`.
    offsets: Vec<u32>,
}

impl Messages {
    /// Creates an empty message for each shard.
    pub fn new(shard_count: ShardCount) -> Self {
        Self { bytes: Vec::new(), offsets: vec![0; shard_count.to_usize() + 1] }
    }

    pub fn from_offsets(bytes: Vec<u8>, offsets: Vec<u32>) -> Self {
        assert!(u32::try_from(bytes.len()).is_ok(), "an outbox must be smaller than 4 GiB");
        Self { bytes, offsets }
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Calls `write_suffix` with the destination and the length of each message, in order.
    /// `expected_bytes` estimates the suffixes without their headers.
    pub fn append_suffixes(
        self,
        expected_bytes: usize,
        mut write_suffix: impl FnMut(ShardId, usize, &mut Vec<u8>),
    ) -> Self {
        let mut bytes =
            Vec::with_capacity(self.bytes.len() + expected_bytes + 4 * self.offsets.len());
        let mut offsets = Vec::with_capacity(self.offsets.len());
        offsets.push(0);
        for destination in (0..self.offsets.len() - 1).map(|index| ShardId(index as u16)) {
            if let message @ [_, ..] = self.get_message(destination) {
                bytes.extend_from_slice(message);
            }
            write_suffix(destination, self.get_message(destination).len(), &mut bytes);
            offsets.push(bytes.len() as u32);
        }
        Self::from_offsets(bytes, offsets)
    }

    #[inline]
    fn get_message(&self, destination: ShardId) -> &[u8] {
        let index = destination.to_index();
        &self.bytes[self.offsets[index] as usize..self.offsets[index + 1] as usize]
    }
}

impl Outbox {
    #[inline]
    pub fn get_message(&self, destination: ShardId) -> &[u8] {
        self.messages.as_ref().map_or(&[], |messages| messages.get_message(destination))
    }

    /// Returns the concatenated messages for consecutive `destinations`, and the length of each.
    /// Returns `None` if all are empty.
    #[inline]
    pub fn get_messages(
        &self,
        destinations: Range<usize>,
    ) -> Option<(&[u8], impl Iterator<Item = u32>)> {
        let messages = self.messages.as_ref()?;
        let offsets = &messages.offsets[destinations.start..=destinations.end];
        let bytes = &messages.bytes[offsets[0] as usize..offsets[destinations.len()] as usize];
        (!bytes.is_empty()).then(|| (bytes, offsets.windows(2).map(|ends| ends[1] - ends[0])))
    }

    /// Returns the total length of all messages.
    pub fn get_byte_count(&self) -> usize {
        self.messages.as_ref().map_or(0, |messages| messages.bytes.len())
    }

    /// Covers each message and its destination. Replicas compare it, so it is part of the wire format.
    pub fn compute_digest(&self) -> u128 {
        self.messages.as_ref().map_or(0, |messages| {
            let seed = messages.offsets.iter().copied().map(u64::from).fold(1, chain_word);
            xxh3_128_with_seed(&messages.bytes, seed)
        })
    }

    /// Returns, for each destination, the message of `self` followed by that of `later`.
    pub(crate) fn concatenate_messages(&self, later: Self, shard_count: ShardCount) -> Self {
        if self.messages.is_none() {
            return later;
        }
        later.prepend_bytes(self.get_byte_count(), shard_count, |destination, output| {
            output.extend_from_slice(self.get_message(destination));
        })
    }

    /// Starts each message with `marker`, the length of that of `prefixes`, and its bytes.
    pub(crate) fn attach_prefixes(
        self,
        marker: u8,
        prefixes: &Self,
        shard_count: ShardCount,
    ) -> Self {
        let expected_bytes = prefixes.get_byte_count() + 4 * shard_count.to_usize();
        self.prepend_bytes(expected_bytes, shard_count, |destination, output| {
            encode_into(&(marker, prefixes.get_message(destination).len()), output);
            output.extend_from_slice(prefixes.get_message(destination));
        })
    }

    /// Starts each message with what `write_prefix` appends, which is about `expected_bytes` in all.
    #[inline]
    pub(crate) fn prepend_bytes(
        &self,
        expected_bytes: usize,
        shard_count: ShardCount,
        mut write_prefix: impl FnMut(ShardId, &mut Vec<u8>),
    ) -> Self {
        let mut bytes = Vec::with_capacity(self.get_byte_count() + expected_bytes);
        let mut offsets = vec![0; shard_count.to_usize() + 1];
        for (destination, end) in shard_count.iter_shards().zip(&mut offsets[1..]) {
            write_prefix(destination, &mut bytes);
            if let message @ [_, ..] = self.get_message(destination) {
                bytes.extend_from_slice(message);
            }
            *end = bytes.len() as u32;
        }
        Self::from_messages(Messages::from_offsets(bytes, offsets))
    }

    pub(crate) fn from_messages(messages: Messages) -> Self {
        Self { messages: (!messages.bytes.is_empty()).then(|| Arc::new(messages)) }
    }

    /// Encodes each record into the message of its destination, in the given order.
    pub(crate) fn from_records<R: Serialize>(
        shard_count: ShardCount,
        records: &[(ShardId, R)],
    ) -> Self {
        let mut builder = MessagesBuilder::default();
        records.iter().for_each(|(destination, record)| builder.push_record(*destination, record));
        Self::from_messages(builder.build_messages(shard_count))
    }
}

/// Takes records in any order of destinations. Those of one message keep their order.
#[derive(Default)]
pub struct MessagesBuilder {
    bytes: Vec<u8>,
    /// The destination and the length of each record in `bytes`.
    records: Vec<(ShardId, u32)>,
}

impl MessagesBuilder {
    #[inline]
    pub fn push_record(&mut self, destination: ShardId, record: &impl Serialize) {
        self.write_record(destination, |output| encode_into(record, output));
    }

    #[inline(always)]
    pub fn write_record(&mut self, destination: ShardId, write: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len();
        write(&mut self.bytes);
        self.records.push((destination, (self.bytes.len() - start) as u32));
    }

    pub fn get_record_count(&self) -> usize {
        self.records.len()
    }

    pub fn build_messages(self, shard_count: ShardCount) -> Messages {
        if self.records.is_empty() {
            return Messages::new(shard_count);
        }
        // Each cursor ends at the end of its message.
        let mut offsets = vec![0; shard_count.to_usize() + 1];
        let cursors = &mut offsets[1..];
        self.records.iter().for_each(|&(shard, length)| cursors[shard.to_index()] += length);
        convert_counts_to_offsets(cursors);
        let (mut bytes, mut input) = (vec![0; self.bytes.len()], &self.bytes[..]);
        for (destination, length) in self.records {
            let (cursor, record) =
                (&mut cursors[destination.to_index()], &input[..length as usize]);
            bytes[*cursor as usize..][..record.len()].copy_from_slice(record);
            *cursor += length;
            input = &input[record.len()..];
        }
        Messages::from_offsets(bytes, offsets)
    }
}

/// A demand without a record is granted in full; an account operation without one committed.
#[derive(Serialize, Deserialize)]
pub enum GrantRecord<G> {
    Demand { entry_index: u32, grant: G },
    AccountRefusal { operation_index: u32, reason: RefusalReason },
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Grant {
    /// The account is missing, has another asset, or is frozen on the demand's side.
    Refused(RefusalReason),
    /// Covers all of the shard's demands for the account, of every rank and both sides.
    Limited(Budget),
    /// The demand shares the last budget of the message.
    Shared,
    /// The demand is granted in full, but another shard's is not, so it must be renewed. Only in
    /// the first pass, and from rules version 3 on.
    Full,
    /// A budget whose only short grant is the floor's, from rules version 3 on.
    Floor(ShortGrant),
    /// A budget, and one for `PeriodCap` and `PeriodCount` that has a short grant.
    PeriodLimited(Budget, Budget),
    /// A `Void` demand is granted, and its account has a daily or monthly debit cap.
    Settled(DebitStarts),
}

/// By side, for `Headroom` and `Cap`. `None` grants the shard's whole demand.
pub type Budget = [[Option<ShortGrant>; 2]; 2];

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ShortGrant {
    pub amount: u64,
    /// What the limit allowed before this pass's grants.
    pub unused_allowance: u64,
}

/// Numbers the entries of one shard's messages consecutively, in order of the other shard.
#[derive(Default)]
pub struct EntryOffsets {
    /// For each shard, the number of entries up to the end of its message. Empty if all are 0.
    pub ends: Vec<u32>,
}

impl EntryOffsets {
    #[inline]
    pub fn get_range(&self, shard: ShardId) -> Range<usize> {
        let get_end = |index: usize| self.ends.get(index).map_or(0, |&end| end as usize);
        shard.to_index().checked_sub(1).map_or(0, get_end)..get_end(shard.to_index())
    }
}
