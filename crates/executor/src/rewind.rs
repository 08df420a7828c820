//! Computes a shard's accounts, open holds and supply at a block before its checkpoint, for a backup.

use bytes::Bytes;
use mergeledger_protocol::{DecodeError, decode_prefix};
use mergeledger_types::Limits;

use crate::effects::{Differences, ReceivedEffects};
use crate::state::LedgerState;
use crate::table::{AccountIndex, AccountTable};

impl LedgerState {
    /// See [`crate::ShardLedger::encode_earlier_checkpoint`].
    pub fn encode_earlier_checkpoint(
        &self,
        effects: &[Bytes],
    ) -> Result<Option<Vec<u8>>, DecodeError> {
        let (seed, bytes) = (self.table.get_seed(), self.encode_checkpoint());
        let (mut state, _) = Self::decode_checkpoint(self.shard, self.shard_count, seed, &bytes)?;
        let Self {
            shard: _,
            shard_count: _,
            block,
            timestamp_micros,
            digest,
            supply,
            queue,
            may_have_deferrals: _,
            cap_window,
            holds,
            table,
            account_count,
        } = &mut state;
        let mut min_updated_index = AccountIndex::MAX;
        for bytes in effects.iter().rev() {
            let received = ReceivedEffects::decode(bytes)?;
            if received.digest != *digest {
                return Err(DecodeError::from_value(
                    "digest of the effects",
                    received.digest,
                    *digest,
                ));
            }
            let (mut input, mut created_accounts) =
                (received.account_changes, AccountTable::new(seed));
            created_accounts.decode_accounts(&mut input)?;
            let new_limits: Vec<(AccountIndex, Limits)> = decode_prefix(&mut input)?;
            min_updated_index = new_limits.iter().map(|it| it.0).fold(min_updated_index, Ord::min);
            Differences::decode(input, table)?.revert_changes(table);
            // Effects lack the previous time, and a restore does not read it.
            *timestamp_micros = 0;
            *account_count -= created_accounts.get_account_count();
            let hold_changes = received.decisions.settlements.hold_changes.iter();
            let inverse_changes = Vec::from_iter(hold_changes.map(|change| change.to_inverse()));
            holds.validate_changes(&inverse_changes, seed)?;
            holds.apply_changes(&inverse_changes);
            for (asset, change) in received.decisions.supply_changes {
                supply.entry(asset).or_default().subtract_supply(change);
            }
            (*block, *digest) = (block.saturating_sub(1), received.link.previous_digest);
        }
        (*queue, *cap_window) = Default::default();
        Ok((min_updated_index >= *account_count).then(|| state.encode_checkpoint()))
    }
}
