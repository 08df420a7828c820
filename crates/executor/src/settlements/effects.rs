//! The share of holds and settlements in a block's effects.

use mergeledger_protocol::{DecodeError, decode_prefix, encode_into};
use mergeledger_types::ParentState;

use crate::holds::{HoldChange, decode_hold_changes, encode_hold_changes};
use crate::worklist::Position;

/// Each settlement that gets a record or is deferred has its parent's state in one of two lists, which
/// ascend by position. That of a commit is the state just before it, which determines its legs.
#[derive(Default)]
pub struct SettlementEffects {
    pub parent_states: Vec<(Position, ParentState)>,
    /// With an index into `hold_changes`, whose old hold is the state.
    pub parent_changes: Vec<(Position, u32)>,
    pub hold_changes: Vec<HoldChange>,
}

impl SettlementEffects {
    pub fn encode(&self, output: &mut Vec<u8>) {
        encode_into(&(&self.parent_states, &self.parent_changes), output);
        encode_hold_changes(&self.hold_changes, output);
    }

    pub fn decode(input: &mut &[u8]) -> Result<Self, DecodeError> {
        let (parent_states, parent_changes): (_, Vec<(Position, u32)>) = decode_prefix(input)?;
        let hold_changes = decode_hold_changes(input)?;
        if let Some(entry) = parent_changes.iter().find(|it| it.1 as usize >= hold_changes.len()) {
            return Err(DecodeError::from_value(
                "hold change index",
                entry.1,
                0..hold_changes.len(),
            ));
        }
        Ok(Self { parent_states, parent_changes, hold_changes })
    }

    pub fn find_parent_state(&self, position: Position) -> Option<ParentState> {
        if let Ok(index) = self.parent_changes.binary_search_by_key(&position, |entry| entry.0) {
            return Some(self.get_hold_state(self.parent_changes[index].1));
        }
        let index = self.parent_states.binary_search_by_key(&position, |entry| entry.0).ok()?;
        Some(self.parent_states[index].1.clone())
    }

    #[inline]
    pub fn get_hold_state(&self, change_index: u32) -> ParentState {
        self.hold_changes[change_index as usize].get_hold().to_state()
    }
}
