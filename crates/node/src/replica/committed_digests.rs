//! Compares a replica with the digests that the sequencer commits with the watermark.
//!
//! A replica that has just opened may hold anything: another copy's files, or a sibling's snapshot.
//! It has *matched* once its digest equals a committed one. Until then it neither executes, votes,
//! serves nor writes a checkpoint.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use mergeledger_protocol::digest::ShardDigest;
use mergeledger_types::BlockNumber;

use super::shard::ShardError;
#[cfg(feature = "planted-bugs")]
use crate::planted_bugs::{PlantedBug, is_planted};

/// A replica that is further behind keeps the oldest committed digests and the newest one.
const MAX_COMMITTED_DIGEST_COUNT: usize = 1024;
/// Own digests below the watermark are kept up to this count, for siblings that lag.
const MIN_OWN_DIGEST_COUNT: usize = 32;

pub(super) struct CommittedDigests {
    /// Of consecutive blocks from `first_own_block`, through the last finished one.
    own: VecDeque<ShardDigest>,
    first_own_block: BlockNumber,
    /// The watermarks that the replica has not reached. A watermark has no digest if it is the first
    /// of a new or restored ledger, or the last of a release before 0.5.0, until a
    /// [poll](super::digest_poll) supplies one.
    committed: BTreeMap<BlockNumber, Option<ShardDigest>>,
    /// A match at an earlier block would not cover the history that the replica opened with.
    stored_block: BlockNumber,
    /// The last block whose own state digest lacks the actors of deferred payments.
    incomplete_block: Option<BlockNumber>,
    matched_block: Option<BlockNumber>,
}

impl CommittedDigests {
    pub fn new(
        (first_own_block, digest): (BlockNumber, ShardDigest),
        stored_block: BlockNumber,
    ) -> Self {
        let (own, committed) = (VecDeque::from([digest]), BTreeMap::new());
        let (incomplete_block, matched_block) = (None, None);
        Self { own, first_own_block, committed, stored_block, incomplete_block, matched_block }
    }

    /// Must precede the comparison of `block`, which can then reveal a divergence, but never match.
    pub fn mark_incomplete(&mut self, block: BlockNumber) {
        self.incomplete_block = Some(block);
    }

    pub fn is_incomplete(&self, block: BlockNumber) -> bool {
        Some(block) <= self.incomplete_block
    }

    pub fn record_own_digest(
        &mut self,
        (block, digest): (BlockNumber, ShardDigest),
        watermark: BlockNumber,
    ) -> Result<(), ShardError> {
        assert_eq!(block, self.first_own_block + self.own.len() as u64, "block of an own digest");
        self.own.push_back(digest);
        let first_block = watermark.min(block.saturating_sub(MIN_OWN_DIGEST_COUNT as u64));
        self.own.drain(..first_block.saturating_sub(self.first_own_block.0).0 as usize);
        self.first_own_block = self.first_own_block.max(first_block);
        self.compare_block(block)
    }

    pub fn record_watermark(
        &mut self,
        watermark: BlockNumber,
        digest: Option<ShardDigest>,
    ) -> Result<(), ShardError> {
        let is_full = self.committed.len() >= MAX_COMMITTED_DIGEST_COUNT;
        if is_full || self.find_unchecked_block().is_some() {
            self.committed.pop_last();
        }
        self.committed.insert(watermark, digest);
        self.compare_block(watermark)
    }

    fn compare_block(&mut self, block: BlockNumber) -> Result<(), ShardError> {
        let Some(own) = self.find_own_digest(block) else { return Ok(()) };
        let Some(committed) = self.committed.remove(&block) else { return Ok(()) };
        #[cfg(feature = "planted-bugs")]
        let committed = committed.filter(|_| !is_planted(PlantedBug::CommittedDigestIsIgnored));
        if self.is_incomplete(block) && committed.is_none_or(|it| it.effects == own.effects) {
            return Ok(());
        }
        if committed.is_some_and(|committed| committed != own) {
            return Err(ShardError::Diverged(block));
        }
        self.matched_block = self.matched_block.max((block >= self.stored_block).then_some(block));
        Ok(())
    }

    /// Returns the newest watermark whose digest the replica has.
    pub fn find_matched_block(&self) -> Option<BlockNumber> {
        self.matched_block
    }

    /// Returns the watermark, if it has no digest and the replica has not reached it.
    pub fn find_unchecked_block(&self) -> Option<BlockNumber> {
        let (&block, digest) = self.committed.last_key_value()?;
        digest.is_none().then_some(block)
    }

    pub fn find_digest_after(&self, block: BlockNumber) -> Option<(BlockNumber, ShardDigest)> {
        let (&block, &digest) = self.committed.range(block + 1..).next()?;
        Some((block, digest?))
    }

    pub fn find_own_digest(&self, block: BlockNumber) -> Option<ShardDigest> {
        self.own.get(usize::try_from(block.0.checked_sub(self.first_own_block.0)?).ok()?).copied()
    }

    /// `blocks` must be finished, and above the watermark.
    pub fn list_own_digests(&self, blocks: RangeInclusive<BlockNumber>) -> Vec<ShardDigest> {
        let get_digest = |block| self.own[(block - self.first_own_block.0) as usize];
        (blocks.start().0..=blocks.end().0).map(get_digest).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DIGEST: ShardDigest = ShardDigest { effects: 1, state: 2 };
    const BLOCK: BlockNumber = BlockNumber(5);

    #[test]
    fn checkpoint_with_the_right_chain_and_other_accounts_has_diverged() {
        let mut digests = CommittedDigests::new((BLOCK, ShardDigest { state: 3, ..DIGEST }), BLOCK);
        let result = digests.record_watermark(BLOCK, Some(DIGEST));
        assert!(matches!(result, Err(ShardError::Diverged(BLOCK))));
        assert_eq!(digests.find_matched_block(), None);
    }

    #[test]
    fn state_with_lost_actors_neither_matches_nor_hides_another_chain() {
        for (committed, is_ok) in [
            (None, true),
            (Some(DIGEST), true),
            (Some(ShardDigest { state: 3, ..DIGEST }), true),
            (Some(ShardDigest { effects: 3, ..DIGEST }), false),
        ] {
            let mut digests = CommittedDigests::new((BLOCK, DIGEST), BLOCK);
            digests.mark_incomplete(BLOCK);
            assert_eq!(digests.record_watermark(BLOCK, committed).is_ok(), is_ok, "{committed:?}");
            assert_eq!(digests.find_matched_block(), None);
        }
    }

    #[test]
    fn match_must_cover_the_stored_history() {
        let mut digests = CommittedDigests::new((BLOCK, DIGEST), BLOCK + 1);
        digests.record_watermark(BLOCK, Some(DIGEST)).unwrap();
        assert_eq!(digests.find_matched_block(), None);
        digests.record_watermark(BLOCK + 1, Some(DIGEST)).unwrap();
        digests.record_own_digest((BLOCK + 1, DIGEST), BLOCK + 1).unwrap();
        assert_eq!(digests.find_matched_block(), Some(BLOCK + 1));
    }

    #[test]
    fn watermark_without_a_digest_matches_only_until_one_is_committed() {
        for (next_digest, expected) in [(None, Some(BLOCK + 1)), (Some(DIGEST), None)] {
            let mut digests = CommittedDigests::new((BLOCK, DIGEST), BLOCK);
            digests.record_watermark(BLOCK + 1, None).unwrap();
            let watermark = BLOCK + 1 + u64::from(next_digest.is_some());
            digests.record_watermark(watermark, next_digest).unwrap();
            digests.record_own_digest((BLOCK + 1, DIGEST), watermark).unwrap();
            assert_eq!(digests.find_matched_block(), expected);
        }
    }
}
