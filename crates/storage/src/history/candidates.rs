//! The places that may hold the IDs of one lookup, in bounded memory.
//!
//! The hash of stored IDs is fixed, so a caller can make each queried ID pass the filter of each
//! block. One candidate for a whole block then replaces those of the single IDs, and the rows of that
//! block are searched for in the queried IDs.

use mergeledger_types::BlockNumber;

use super::block::BlockHeader;
use super::key::{KeyRange, PageHash};
use super::query::{Query, probe_filter};

/// Searching for a row in the queried IDs costs less than this many probes of a filter.
const MAX_PROBES_PER_ROW: usize = 64;
/// Takes 16 MiB.
const MIN_COMPACTION_COUNT: usize = 1 << 19;

/// A block that may hold a queried ID. The order groups candidates by block, then by page.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Candidate {
    pub block: BlockNumber,
    /// `None` if every page of the block must be searched.
    pub hash: Option<PageHash>,
    /// `None` if the candidate stands for several queries.
    pub position: Option<u32>,
}

impl Candidate {
    pub fn from_block(block: BlockNumber) -> Self {
        Self { block, hash: None, position: None }
    }
}

#[derive(Default)]
pub(super) struct CandidateList {
    candidates: Vec<Candidate>,
    /// The length after the last compaction.
    compacted_count: usize,
}

impl CandidateList {
    pub fn push_candidate(&mut self, candidate: Candidate) {
        self.candidates.push(candidate);
        self.limit_length();
    }

    /// Adds the queries in `range` that pass `filter`. Its time and its candidates are bounded by the
    /// size of the block too.
    pub fn probe_block(
        &mut self,
        header: &BlockHeader,
        queries: &[Query],
        range: KeyRange,
        filter: &[u8],
    ) {
        let (row_count, start) = (header.operation_count as usize, self.candidates.len());
        if queries.len() > MAX_PROBES_PER_ROW * row_count {
            return self.push_candidate(Candidate::from_block(header.block));
        }
        probe_filter(queries, range, filter, |query| {
            self.candidates.push(query.create_candidate(header.block))
        });
        if self.candidates.len() - start > row_count {
            self.candidates.truncate(start);
            self.candidates.push(Candidate::from_block(header.block));
        }
        self.limit_length();
    }

    pub fn into_sorted_candidates(mut self) -> Vec<Candidate> {
        self.candidates.sort_unstable();
        self.candidates.dedup();
        self.candidates
    }

    /// Replaces the candidates of each block that has more than its share of half the limit.
    fn limit_length(&mut self) {
        if self.candidates.len() < MIN_COMPACTION_COUNT.max(2 * self.compacted_count) {
            return;
        }
        let candidates = std::mem::take(self).into_sorted_candidates();
        let max_count = MIN_COMPACTION_COUNT / 2 / group_by_block(&candidates).count();
        for group in group_by_block(&candidates) {
            match group.len() <= max_count.max(1) {
                true => self.candidates.extend(group),
                false => self.candidates.push(Candidate::from_block(group[0].block)),
            }
        }
        self.compacted_count = self.candidates.len();
    }
}

pub(super) fn group_by_block(candidates: &[Candidate]) -> impl Iterator<Item = &[Candidate]> {
    candidates.chunk_by(|left, right| left.block == right.block)
}
