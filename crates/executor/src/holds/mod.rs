//! The open holds of a shard, which are those whose IDs hash to it. Their accounts' shards know
//! only the sums.

mod changes;
mod columns;
mod index;
mod page;
mod replay;
mod table;

use mergeledger_types::{Hold, HoldState, HoldStatus, ParentLeg, ParentState, PaymentId};
use smallvec::SmallVec;

pub use self::changes::HoldChange;
pub use self::columns::{decode_hold_changes, encode_hold_changes};
pub use self::page::OpenHold;
pub use self::replay::HoldReplay;
pub use self::table::{HoldCopy, HoldTable};

impl OpenHold {
    /// `placed_at_micros` is the time of the block that commits `hold`.
    pub fn from_hold(id: PaymentId, hold: &Hold, placed_at_micros: u64) -> Self {
        let &Hold { from, to, amount: remainder, asset, expiry, code, reference, .. } = hold;
        Self {
            id,
            from,
            to,
            asset,
            remainder,
            code,
            reference,
            placed_at_micros,
            expires_at_micros: expiry.compute_time(placed_at_micros),
            settlement_count: 0,
        }
    }

    /// Returns `None` unless `state` is that of an open hold.
    pub fn from_state(id: PaymentId, state: &ParentState) -> Option<Self> {
        let (hold, leg) = (state.hold?, state.legs.first().filter(|leg| leg.remainder > 0)?);
        Some(Self {
            id,
            from: leg.source,
            to: hold.to,
            asset: leg.asset,
            remainder: leg.remainder,
            code: state.code,
            reference: state.reference,
            placed_at_micros: hold.placed_at_micros,
            expires_at_micros: hold.expires_at_micros,
            settlement_count: state.settlement_count.try_into().unwrap_or(u16::MAX),
        })
    }

    #[inline]
    pub fn to_state(self) -> ParentState {
        let Self { from, to, asset, remainder, placed_at_micros, expires_at_micros, .. } = self;
        let leg = ParentLeg { source: from, payer: from, asset, remainder, is_refund: false };
        let status = HoldStatus::Open;
        ParentState {
            legs: SmallVec::from_buf_and_len([leg; 2], 1),
            hold: Some(HoldState { to, placed_at_micros, expires_at_micros, status }),
            code: self.code,
            reference: self.reference,
            settlement_count: self.settlement_count.into(),
        }
    }
}
