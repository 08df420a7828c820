//! A shard's committed state, and its checkpoint format.
//!
//! A checkpoint is its [format](encode_format) (one byte), a postcard [`Header`], the newest block's
//! [`CapWindow`] if it has one, the actors of the deferred payments if there are any, and the accounts in creation order.
//! If one of them has period limits, the block's time follows, and then the open
//! holds, if there are any. It is equal on all replicas at one block. The storage layer adds the checksum.
//!
//! Each function that copies or hashes a [`LedgerState`] names all its fields, without `..`. So a new
//! field compiles only once the checkpoint, the digest, the effects and the restore handle it.

use std::collections::BTreeMap;

use mergeledger_protocol::{DecodeError, decode_prefix, encode, encode_into};
use mergeledger_types::{ActorId, BlockNumber, Operation, OperationTable, ShardCount, ShardId};
use serde::{Deserialize, Serialize};

use crate::MAX_AGE;
use crate::cap_window::CapWindow;
use crate::checkpoint::CheckpointEncoder;
use crate::effects::{CAP_WINDOW_FLAG, SupplyByAsset, decode_format, encode_format};
use crate::hash::HashSeed;
use crate::holds::HoldTable;
use crate::lost_actors::LostActors;
use crate::table::{AccountIndex, AccountTable};
use crate::worklist::DeferredQueue;

/// Is set in the first byte of a checkpoint with deferred payments, from disk format 4 on.
const DEFERRED_ACTORS_FLAG: u8 = 1 << 5;

pub struct LedgerState {
    pub shard: ShardId,
    pub shard_count: ShardCount,
    pub block: BlockNumber,
    /// The time of `block`. Only period usage needs it, and without any it may be 0.
    pub timestamp_micros: u64,
    pub digest: u128,
    pub supply: SupplyByAsset,
    pub queue: DeferredQueue,
    /// Equal on all shards at one block. If false, every shard's queue is empty.
    pub may_have_deferrals: bool,
    pub cap_window: Option<CapWindow>,
    pub holds: HoldTable,
    pub table: AccountTable,
    /// The table's further accounts belong to the staged block.
    pub account_count: AccountIndex,
}

#[derive(Serialize, Deserialize)]
struct Header {
    shard: ShardId,
    shard_count: ShardCount,
    block: BlockNumber,
    digest: u128,
    supply: SupplyByAsset,
    deferred_ages: Vec<u8>,
    deferred_operations: Vec<Operation>,
}

impl LedgerState {
    pub fn new(shard: ShardId, shard_count: ShardCount, seed: HashSeed) -> Self {
        assert!(
            shard.0 < shard_count.0,
            "shard {shard} must be below shard_count {}",
            shard_count.0
        );
        Self {
            shard,
            shard_count,
            block: BlockNumber(0),
            timestamp_micros: 0,
            // Distinct, so that one shard's effects never chain onto another shard.
            digest: u128::from(shard_count.0) << 16 | u128::from(shard.0),
            supply: SupplyByAsset::new(),
            queue: DeferredQueue::default(),
            may_have_deferrals: false,
            cap_window: None,
            holds: HoldTable::new(seed),
            table: AccountTable::new(seed),
            account_count: 0,
        }
    }

    pub fn encode_checkpoint(&self) -> Vec<u8> {
        let mut encoder = CheckpointEncoder::new(self, Vec::new());
        while encoder.copy_page(&self.table, [].iter()) {
            encoder.encode_page();
        }
        encoder.finish_checkpoint()
    }

    /// Appends what precedes the accounts in a checkpoint.
    pub fn encode_header(&self, output: &mut Vec<u8>) {
        let &Self {
            shard,
            shard_count,
            block,
            digest,
            ref supply,
            queue: DeferredQueue { ref operations, ref ages },
            may_have_deferrals,
            ref cap_window,
            // `CheckpointEncoder` appends these.
            account_count: _,
            table: _,
            timestamp_micros: _,
            holds: _,
        } = self;
        let (deferred_operations, actors): (Vec<_>, Vec<_>) = operations.iter_entries().unzip();
        #[cfg(feature = "planted-bugs")]
        let actors = crate::planted_bugs::inject_checkpoint_actors(actors);
        let (supply, deferred_ages) = (supply.clone(), ages.clone());
        let header = Header {
            shard,
            shard_count,
            block,
            digest,
            supply,
            deferred_ages,
            deferred_operations,
        };
        let format_byte = encode_format(may_have_deferrals)
            | cap_window.as_ref().map_or(0, |_| CAP_WINDOW_FLAG)
            | actors.first().map_or(0, |_| DEFERRED_ACTORS_FLAG);
        encode_into(&(format_byte, header), output);
        if let Some(window) = cap_window {
            encode_into(window, output);
        }
        actors.iter().for_each(|actor| encode_into(actor, output));
    }

    /// Returns the name of a field that differs after a round trip through a checkpoint.
    pub fn find_checkpoint_omission(&self) -> Option<&'static str> {
        let (seed, bytes) = (self.table.get_seed(), self.encode_checkpoint());
        let (copy, _) = Self::decode_checkpoint(self.shard, self.shard_count, seed, &bytes)
            .expect("an encoded checkpoint decodes");
        let Self {
            shard,
            shard_count,
            block,
            timestamp_micros,
            digest,
            supply,
            queue,
            may_have_deferrals,
            cap_window,
            holds,
            table,
            account_count,
        } = self;
        let list_holds = |holds: &HoldTable| {
            BTreeMap::from_iter(holds.iter_holds().map(|hold| (hold.id, hold.to_state())))
        };
        let list_accounts = |table: &AccountTable| {
            Vec::from_iter((0..table.get_account_count()).map(|index| table.get_account(index)))
        };
        let needs_time = table.has_periods(*account_count);
        let comparisons = [
            ("shard", *shard == copy.shard),
            ("shard_count", *shard_count == copy.shard_count),
            ("block", *block == copy.block),
            ("timestamp_micros", !needs_time || *timestamp_micros == copy.timestamp_micros),
            ("digest", *digest == copy.digest),
            ("supply", encode(supply) == encode(&copy.supply)),
            ("queue", *queue == copy.queue),
            ("may_have_deferrals", *may_have_deferrals == copy.may_have_deferrals),
            ("cap_window", encode(cap_window) == encode(&copy.cap_window)),
            ("holds", list_holds(holds) == list_holds(&copy.holds)),
            ("table", list_accounts(table) == list_accounts(&copy.table)),
            ("account_count", *account_count == copy.account_count),
            ("the state digest", self.compute_digest() == copy.compute_digest()),
        ];
        comparisons.into_iter().find(|(_, is_equal)| !is_equal).map(|(name, _)| name)
    }

    /// Also returns the deferred payments whose actors an earlier disk format has omitted.
    pub fn decode_checkpoint(
        shard: ShardId,
        shard_count: ShardCount,
        seed: HashSeed,
        mut input: &[u8],
    ) -> Result<(Self, LostActors), DecodeError> {
        let format_byte: u8 = decode_prefix(&mut input)?;
        let may_have_deferrals =
            decode_format(format_byte & !(CAP_WINDOW_FLAG | DEFERRED_ACTORS_FLAG))?;
        let header: Header = decode_prefix(&mut input)?;
        let has_cap_window = format_byte & CAP_WINDOW_FLAG != 0;
        let cap_window = has_cap_window.then(|| CapWindow::decode(&mut input)).transpose()?;
        if (header.shard, header.shard_count) != (shard, shard_count) {
            return Err(DecodeError::from_value(
                "shard of the checkpoint",
                (header.shard, header.shard_count),
                (shard, shard_count),
            ));
        }
        let Header { block, digest, supply, deferred_ages: ages, deferred_operations, .. } = header;
        let is_queue_valid = ages.len() == deferred_operations.len()
            && ages.iter().all(|age| (1..=MAX_AGE).contains(age))
            && (may_have_deferrals || ages.is_empty())
            && ages.iter().rev().is_sorted()
            && deferred_operations
                .iter()
                .map(|operation| operation.id)
                .collect::<std::collections::BTreeSet<_>>()
                .len()
                == ages.len();
        if !is_queue_valid {
            return Err(DecodeError::Malformed("deferred queue has invalid ages or repeated IDs"));
        }
        let (mut entries, mut lost_actors) = (Vec::new(), LostActors::default());
        for operation in deferred_operations {
            let actor = if format_byte & DEFERRED_ACTORS_FLAG != 0 {
                decode_prefix(&mut input)?
            } else {
                lost_actors.insert_payment(operation.id);
                ActorId::NONE
            };
            entries.push((operation, actor));
        }
        let queue = DeferredQueue { operations: OperationTable::from_entries(entries), ages };
        let mut table = AccountTable::new(seed);
        table.decode_accounts(&mut input)?;
        let account_count = table.get_account_count();
        let timestamp_micros =
            if table.has_periods(account_count) { decode_prefix(&mut input)? } else { 0 };
        let holds = match input {
            [] => HoldTable::new(seed),
            _ => HoldTable::decode(&mut input, seed)?,
        };
        if !input.is_empty() {
            return Err(DecodeError::from_value("trailing byte count", input.len(), 0));
        }
        let state = Self {
            shard,
            shard_count,
            block,
            timestamp_micros,
            digest,
            supply,
            queue,
            may_have_deferrals,
            cap_window,
            holds,
            table,
            account_count,
        };
        Ok((state, lost_actors))
    }
}
