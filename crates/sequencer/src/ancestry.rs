//! The generations from which a state descends.
//!
//! Copies of a cluster's data directories share its lineage. A copy that runs separately needs a
//! recovery, so its generation has a ballot that the cluster's own ancestry lacks.

use mergeledger_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::state::{Ballot, LogPosition};

/// Older generations are compared by index only.
const MAX_GENERATION_COUNT: usize = 1024;
const MAX_PROMISE_COUNT: usize = 64;

/// Constant within a generation. Releases before 0.4.0 stored none, so it can be empty or start late.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ancestry {
    /// The last position of each preceding generation, ascending and without omissions.
    pub generation_ends: Vec<LogPosition>,
    /// The voters whose promise of the current generation's ballot was not durable.
    pub stalled_voters: Vec<NodeId>,
}

impl Ancestry {
    pub fn push_generation_end(&mut self, end: LogPosition, stalled_voters: Vec<NodeId>) {
        self.generation_ends.push(end);
        let excess = self.generation_ends.len().saturating_sub(MAX_GENERATION_COUNT);
        self.generation_ends.drain(..excess);
        self.stalled_voters = stalled_voters;
    }

    /// Returns whether the generation that begins at `start` was built without the committed
    /// `position` of an earlier generation.
    pub fn excludes_position(&self, start: LogPosition, position: LogPosition) -> bool {
        if position.generation >= start.generation {
            return false;
        }
        let ends = &self.generation_ends;
        match ends.binary_search_by_key(&position.generation, |end| end.generation) {
            Ok(index) => position.index > ends[index].index,
            Err(0) => {
                ends.first().map_or(position.index >= start.index, |end| position.index > end.index)
            }
            Err(_) => true,
        }
    }
}

/// The ballots that a node has promised since its log's last snapshot.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PromisedBallots(Vec<Ballot>);

impl PromisedBallots {
    pub fn insert_ballot(&mut self, ballot: Ballot) {
        if self.excludes_ballot(ballot) {
            self.0.push(ballot);
        }
    }

    /// A full list may have omitted any ballot.
    pub fn excludes_ballot(&self, ballot: Ballot) -> bool {
        self.0.len() < MAX_PROMISE_COUNT && !self.0.contains(&ballot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_position(round: u64, index: u64) -> LogPosition {
        LogPosition { generation: Ballot { round, boot_nonce: 0 }, index }
    }

    #[test]
    fn excludes_other_generations_and_positions_beyond_an_end() {
        let start = create_position(7, 31);
        let mut ancestry = Ancestry::default();
        let is_excluded = |ancestry: &Ancestry, (round, index)| {
            ancestry.excludes_position(start, create_position(round, index))
        };
        assert!(!is_excluded(&ancestry, (4, 30)) && is_excluded(&ancestry, (4, 31)));

        ancestry.push_generation_end(create_position(3, 20), Vec::new());
        ancestry.push_generation_end(create_position(5, 30), Vec::new());
        for position in [(2, 20), (3, 20), (5, 30), (7, 99), (8, 1)] {
            assert!(!is_excluded(&ancestry, position), "{position:?}");
        }
        for position in [(2, 21), (3, 21), (4, 1), (5, 31), (6, 1)] {
            assert!(is_excluded(&ancestry, position), "{position:?}");
        }
    }
}
