//! Computes a [`ShardDigest`], and reads the part of it that encoded effects state.

use mergeledger_protocol::digest::ShardDigest;
use mergeledger_protocol::{decode_prefix, encode};
use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128};

use crate::cap_window::CapWindow;
use crate::effects::{ChainLink, EffectsFormat};
use crate::input_checksum::compute_input_checksum;
use crate::state::LedgerState;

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
        assert_eq!(self.table.get_account_count(), self.account_count, "a block is staged");
        let queue_checksum = compute_input_checksum(&self.queue.operations, EffectsFormat::Current);
        let bytes =
            encode(&(&self.supply, self.may_have_deferrals, &self.queue.ages, queue_checksum));
        let checksum = self
            .table
            .get_checksum_sum()
            .wrapping_add(self.holds.get_checksum())
            .wrapping_add(self.cap_window.as_ref().map_or(0, CapWindow::compute_checksum));
        ShardDigest { effects: self.digest as u64, state: xxh3_64_with_seed(&bytes, checksum) }
    }
}
