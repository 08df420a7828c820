//! The check's predictions for a whole file, in 4 bytes of a temporary file per entry, or 12 per stored settlement.

use mergeledger_types::{BlockNumber, Refusal, RefusalReason};

use super::key_lookup::SettlementPair;
use super::planner::Prediction;
use super::spill_map::SpillMap;
use super::{Entry, Record};
use crate::BulkError;

/// Enough for every [`Verdict`]: a payment names at most 32 accounts.
const VERDICT_BIT_COUNT: u32 = 12;

const CODE_BYTES: usize = size_of::<u32>();
const CHUNK_BYTES: usize = 64 << 10;
/// The most chunks in memory.
const MAX_CHUNK_COUNT: usize = 64;

/// An entry's code has its stage in the high bits, and an index into `verdicts` in the low bits.
pub(super) struct Plan {
    /// By index. Each has `CHUNK_BYTES` of codes.
    full_chunks: SpillMap<Vec<u8>>,
    full_chunk_count: u64,
    last_chunk: Vec<u8>,
    verdicts: Vec<Verdict>,
    /// Each stage then needs the whole allowance of the per-block caps.
    pub has_capped_account: bool,
    /// Sorted. The settlement rows that are in no settlement log yet.
    pub unlogged_settlement_pairs: Vec<SettlementPair>,
}

/// Yields the predictions in the order of their entries.
pub(super) struct PlanReader<'a> {
    plan: &'a Plan,
    chunk: Vec<u8>,
    byte_offset: usize,
}

impl Default for Plan {
    fn default() -> Self {
        let (full_chunk_count, last_chunk, verdicts, has_capped_account) = Default::default();
        Self {
            full_chunks: SpillMap::new(MAX_CHUNK_COUNT),
            full_chunk_count,
            last_chunk,
            verdicts,
            has_capped_account,
            unlogged_settlement_pairs: Vec::new(),
        }
    }
}

/// A prediction without its stage, in a form that many entries share.
#[derive(Clone, Copy, PartialEq)]
struct Verdict {
    reason: Option<RefusalReason>,
    /// The index of the refusal's account among the record's accounts.
    account_index: Option<usize>,
    is_stored: bool,
    is_uncertain: bool,
    is_release: bool,
    /// The two halves of the block follow the entry's code.
    has_settlement_block: bool,
}

impl Plan {
    pub fn push_prediction<R: Record>(
        &mut self,
        entry: &Entry<R>,
        prediction: Prediction,
    ) -> Result<(), BulkError> {
        // An entry's stage is at most its index in the window.
        const { assert!(R::WINDOW_SIZE <= 1 << (u32::BITS - VERDICT_BIT_COUNT)) };
        let Prediction { stage, refusal, is_stored, settlement_block, is_uncertain, is_release } =
            prediction;
        let account_index = refusal.and_then(|refusal| {
            entry.record.as_ref().ok()?.iter_accounts().position(|id| Some(id) == refusal.account)
        });
        let (reason, has_settlement_block) =
            (refusal.map(|it| it.reason), settlement_block.is_some());
        let verdict = Verdict {
            reason,
            account_index,
            is_stored,
            is_uncertain,
            is_release,
            has_settlement_block,
        };
        let index = self.verdicts.iter().position(|&it| it == verdict).unwrap_or_else(|| {
            self.verdicts.push(verdict);
            self.verdicts.len() - 1
        });
        self.push_code(stage << VERDICT_BIT_COUNT | index as u32)?;
        let halves = settlement_block.map(|block| [(block.0 >> 32) as u32, block.0 as u32]);
        halves.into_iter().flatten().try_for_each(|half| self.push_code(half))
    }

    fn push_code(&mut self, code: u32) -> Result<(), BulkError> {
        self.last_chunk.extend(code.to_le_bytes());
        if self.last_chunk.len() == CHUNK_BYTES {
            let chunk = std::mem::take(&mut self.last_chunk);
            self.full_chunks.insert_value(self.full_chunk_count, chunk)?;
            self.full_chunk_count += 1;
        }
        Ok(())
    }

    pub fn create_reader(&self) -> PlanReader<'_> {
        PlanReader { plan: self, chunk: Vec::new(), byte_offset: 0 }
    }
}

impl PlanReader<'_> {
    /// Returns the default past the end, which only the check and a file that has changed reach.
    pub fn read_prediction<R: Record>(
        &mut self,
        entry: &Entry<R>,
    ) -> Result<Prediction, BulkError> {
        let Some(code) = self.read_code()? else { return Ok(Prediction::default()) };
        let Verdict {
            reason,
            account_index,
            is_stored,
            is_uncertain,
            is_release,
            has_settlement_block,
        } = self.plan.verdicts[(code % (1 << VERDICT_BIT_COUNT)) as usize];
        let account =
            account_index.and_then(|index| entry.record.as_ref().ok()?.iter_accounts().nth(index));
        let refusal = reason.map(|reason| Refusal { reason, account });
        let mut read_half = || self.read_code().map(|half| u64::from(half.unwrap_or(0)));
        let settlement_block = match has_settlement_block {
            true => Some(BlockNumber(read_half()? << 32 | read_half()?)),
            false => None,
        };
        let stage = code >> VERDICT_BIT_COUNT;
        Ok(Prediction { stage, refusal, is_stored, settlement_block, is_uncertain, is_release })
    }

    fn read_code(&mut self) -> Result<Option<u32>, BulkError> {
        let (chunk_index, offset) =
            (self.byte_offset / CHUNK_BYTES, self.byte_offset % CHUNK_BYTES);
        if offset == 0 {
            let full_chunk = self.plan.full_chunks.find_value(chunk_index as u64)?;
            self.chunk = full_chunk.unwrap_or_else(|| self.plan.last_chunk.clone());
        }
        let Some(&bytes) = self.chunk[offset..].first_chunk() else { return Ok(None) };
        self.byte_offset += CODE_BYTES;
        Ok(Some(u32::from_le_bytes(bytes)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn codes_beyond_the_memory_limit_are_read_back_in_order() {
        let chunk_code_count = CHUNK_BYTES / CODE_BYTES;
        for extra_count in [0, 1, chunk_code_count + 1] {
            let code_count = (MAX_CHUNK_COUNT * chunk_code_count + extra_count) as u32;
            let mut plan = Plan::default();
            (0..code_count).for_each(|code| plan.push_code(code).unwrap());
            assert!(plan.full_chunks.count_resident_entries() <= 1);
            let mut reader = plan.create_reader();
            assert!(std::iter::from_fn(|| reader.read_code().unwrap()).eq(0..code_count));
            assert_eq!(reader.read_code().unwrap(), None);
        }
    }
}
