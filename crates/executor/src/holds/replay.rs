//! Computes a shard's open holds from a checkpoint and the later records, in any order.

use std::collections::BTreeMap;

use mergeledger_types::{Body, BodyView, PaymentId, RecordView};

use super::{HoldTable, OpenHold};
#[cfg(feature = "planted-bugs")]
use crate::planted_bugs::{PlantedBug, is_planted};

#[derive(Default)]
pub struct HoldReplay {
    /// By hold and settlement count, what each settlement leaves whose predecessor is not applied yet.
    pending_results: BTreeMap<(PaymentId, u32), Option<OpenHold>>,
}

impl HoldReplay {
    /// Takes a commit of the table's shard, and the time of its block.
    pub fn apply_record(
        &mut self,
        table: &mut HoldTable,
        record: RecordView,
        timestamp_micros: u64,
    ) {
        let id = match record.body {
            BodyView::Other(Body::Hold(hold)) => {
                table.put_hold(&OpenHold::from_hold(record.id, hold, timestamp_micros));
                record.id
            }
            BodyView::Other(Body::Settlement(settlement)) => {
                let state = settlement.parent_state.as_ref().filter(|state| state.hold.is_some());
                let (Some(state), Some(legs)) = (state, record.actual_legs) else { return };
                let (id, next_state) = (settlement.parent, settlement.compute_next_state(legs));
                let result = OpenHold::from_state(id, &next_state);
                self.pending_results.insert((id, state.settlement_count), result);
                id
            }
            _ => return,
        };
        while let Some(hold) = table.find_hold(id)
            && let Some(result) = self.pending_results.remove(&(id, hold.settlement_count.into()))
        {
            #[cfg(feature = "planted-bugs")]
            let result = result.map(|it| match is_planted(PlantedBug::RestoreKeepsRemainder) {
                true => OpenHold { remainder: hold.remainder, ..it },
                false => it,
            });
            match result {
                Some(hold) => table.put_hold(&hold),
                None => table.remove_hold(id),
            }
        }
    }

    /// Returns a hold that lacks its placement or a settlement, once all records are applied.
    pub fn find_incomplete_hold(&self) -> Option<PaymentId> {
        self.pending_results.keys().next().map(|key| key.0)
    }
}
