//! The check that a restored ledger's balances equal its supply, and the remedies if they do not.
//!
//! A restore of release 0.3.0 can have left a ledger's checkpoints with a wrong supply. History has
//! the right one, unless blocks are declared lost.

use std::collections::BTreeMap;

use mergeledger_archive::Archive;
use mergeledger_executor::{HashSeed, SupplySum};
use mergeledger_protocol::archive::ShardBlocks;
use mergeledger_types::AssetId;
use serde::{Deserialize, Serialize};

use crate::plan::Plan;

/// How a restore computes the supply. The default takes it from the checkpoints.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SupplyPlan {
    pub uses_history: bool,
    /// Each is added to the asset's supply.
    pub corrections: BTreeMap<AssetId, i64>,
}

/// Each asset's balances minus its supply, where that is not 0. It is not empty.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{}", describe_differences(.0))]
pub struct WrongSupply(BTreeMap<AssetId, i64>);

fn describe_differences(differences: &BTreeMap<AssetId, i64>) -> String {
    let (asset, difference) = differences.first_key_value().expect("an asset differs");
    format!(
        "the backup is inconsistent: the balances of asset {asset} differ from its supply by \
         {difference}; if `audit` of its ledger reports that too, restore with --accept-wrong-supply"
    )
}

impl SupplyPlan {
    /// Returns the plan to try after this one has given `error`, or `error` if none is left.
    /// `losses` are the declared ones through the restored block.
    pub fn choose_next_plan(
        self,
        error: WrongSupply,
        losses: &[ShardBlocks],
        accepts_wrong_supply: bool,
    ) -> Result<Self, WrongSupply> {
        if !self.uses_history && losses.is_empty() {
            return Ok(Self { uses_history: true, ..self });
        }
        if accepts_wrong_supply && self.corrections.is_empty() {
            return Ok(Self { corrections: error.0, ..self });
        }
        Err(error)
    }
}

/// `differences` are results of [`mergeledger_executor::Replay::compute_supply_differences`] that
/// cover each shard once.
pub fn check_supply(
    differences: impl IntoIterator<Item = (AssetId, i64)>,
) -> Result<(), WrongSupply> {
    let mut sums = BTreeMap::<_, i64>::new();
    for (asset, difference) in differences {
        let sum = sums.entry(asset).or_default();
        *sum = sum.wrapping_add(difference);
    }
    sums.retain(|_, sum| *sum != 0);
    if sums.is_empty() { Ok(()) } else { Err(WrongSupply(sums)) }
}

/// Checks the supply of the checkpoints of `plan`, which must have one for every shard.
pub(crate) fn find_wrong_supply(
    archive: &Archive,
    plan: &Plan,
) -> anyhow::Result<Option<WrongSupply>> {
    let blocks = plan.list_checkpoint_blocks();
    let newest_block = blocks.iter().copied().max().unwrap_or_default();
    let mut sum = SupplySum::new(blocks);
    for shard in plan.point.get_shard_count().iter_shards() {
        sum.add_checkpoint(
            shard,
            &plan.read_checkpoint(archive, shard)?,
            HashSeed(rand::random()),
        )?;
        let history = plan.get_history(archive, shard)?;
        for decided in history.read_blocks(plan.find_oldest_checkpoint() + 1..=newest_block)? {
            sum.add_block(shard, &decided?);
        }
    }
    Ok(check_supply(sum.into_differences()).err())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn supply_must_equal_the_balances_of_each_asset_over_all_nodes() {
        let [first, second] = [1, 2].map(AssetId);
        check_supply([(first, i64::MAX), (first, 1), (first, i64::MIN)]).unwrap();
        let error = check_supply([(first, 5), (second, -5)]).unwrap_err();
        assert!(error.to_string().contains("asset 1 differ from its supply by 5"), "{error}");
    }
}
