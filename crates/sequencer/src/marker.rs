//! What a node remembers of the feed that it has followed.

use mergeledger_types::Lineage;
use serde::{Deserialize, Serialize};

use crate::state::{LogPosition, State};

/// Whether a node has ever followed the sequencer, and so may hold ledger data.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum Marker {
    #[default]
    Absent,
    Corrupt,
    Present {
        lineage: Lineage,
        position: LogPosition,
    },
}

impl Marker {
    /// Returns the marker of the `committed` state, unless this one is later or of another lineage.
    pub fn advance_to(self, committed: &State) -> Self {
        let State { lineage: Some(lineage), position, .. } = *committed else { return self };
        match self {
            Self::Present { lineage: own_lineage, position: own_position }
                if own_lineage != lineage || own_position > position =>
            {
                self
            }
            _ => Self::Present { lineage, position },
        }
    }

    pub fn get_position(self) -> Option<LogPosition> {
        let Self::Present { position, .. } = self else { return None };
        Some(position)
    }
}
