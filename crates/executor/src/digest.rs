//! Computes a [`ShardDigest`], and reads the part of it that encoded effects state.

use mergeledger_protocol::digest::ShardDigest;
use mergeledger_protocol::{decode_prefix, encode};
use mergeledger_types::OperationTable;
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128};

use crate::cap_window::CapWindow;
use crate::effects::{ChainLink, EffectsFormat};
use crate::input_checksum::compute_input_checksum;
use crate::state::LedgerState;
use crate::worklist::DeferredQueue;

/// The values of [`ShardDigest::effects`] before and after one block.
#[derive(Clone, Copy, Debug, Default)]
pub struct EffectsLink {
    pub previous_digest: u64,
    pub digest: u64,
}

impl EffectsLink {
    /// Returns `None` if `effects` are truncated. It does not hash them.
    pub fn decode(effects: &[u8]) -> Option<Self> {
        let (mut content, digest) = effects.split_last_chunk()?;
        let (_format, link): (u8, ChainLink) = decode_prefix(&mut content).ok()?;
        Some(Self {
            previous_digest: link.previous_digest as u64,
            digest: u128::from_le_bytes(*digest) as u64,
        })
    }
}

/// Returns whether `effects` have the hash that they state.
pub fn are_effects_intact(effects: &[u8]) -> bool {
    effects
        .split_last_chunk()
        .is_some_and(|(content, digest)| xxh3_128(content) == u128::from_le_bytes(*digest))
}

impl LedgerState {
    /// # Panics
    /// If a staged block has created accounts.
    pub fn compute_digest(&self) -> ShardDigest {
        self.create_digest_function()(&self.queue.operations)
    }

    /// Returns the digest of this state as a function of the deferred operations.
    pub fn create_digest_function(&self) -> impl Fn(&OperationTable) -> ShardDigest {
        let Self {
            digest,
            supply,
            queue: DeferredQueue { ages, operations: _ },
            may_have_deferrals,
            cap_window,
            holds,
            table,
            account_count,
            // `digest` covers these.
            shard: _,
            shard_count: _,
            block: _,
            timestamp_micros: _,
        } = self;
        assert_eq!(table.get_account_count(), *account_count, "a block is staged");
        let checksum = table
            .get_checksum_sum()
            .wrapping_add(holds.get_checksum())
            .wrapping_add(cap_window.as_ref().map_or(0, CapWindow::compute_checksum));
        move |operations| {
            let queue_checksum = compute_input_checksum(operations, EffectsFormat::Current);
            let bytes = encode(&(supply, may_have_deferrals, ages, queue_checksum));
            ShardDigest { effects: *digest as u64, state: xxh3_64_with_seed(&bytes, checksum) }
        }
    }
}
