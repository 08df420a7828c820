//! The demands of a later pass from rules version 3 on.
//!
//! An undecided payment keeps its reservations. An account that had no short grant in the first pass
//! has none later, because every subset of its demands fits. So a later pass only *renews* the
//! demands for the other accounts: it states which part of their reservations is undecided, by rank.
//! Renewals, grants and releases of all passes name the entries of the first pass.
//!
//! A message is a sequence of renewals, and then an optional suffix of releases:
//!
//! | Part | Encoding |
//! | --- | --- |
//! | rank | one byte |
//! | entry index | a varint |
//! | the amounts and the number of deltas | as in a demand of several deltas |

use mergeledger_protocol::DecodeError;
use mergeledger_protocol::varint::{decode_varint, push_varint};
use mergeledger_types::{AccountId, AssetId, MAX_AMOUNT};

use crate::combiner::CombinedDemands;
use crate::demand::{
    DemandAmounts, DemandSum, MAX_SUM_BYTES, ReceivedClass, ReceivedDemand, ReceivedDemands,
    WideAmounts, decode_sum, write_sum,
};
use crate::grants::LimitedDemands;
use crate::inbox::{Inbox, Message};
use crate::message::{Messages, MessagesBuilder};
use crate::options::ExecutionOptions;
use crate::owner::Owner;
use crate::priority::{Rank, ShardSequence, Tier};
use crate::requester::{UndecidedPayment, UndecidedPayments};
use crate::table::prefetch_value;

/// What a pass leaves for the next one at the requester.
pub struct RenewedPayments {
    pub undecided: UndecidedPayments,
    pub limited: LimitedDemands,
}

struct Renewal {
    demand_index: u32,
    tier: Tier,
    amounts: WideAmounts,
    count: u32,
}

impl RenewedPayments {
    /// Overlaps the cache misses of the selection, which reads a sparse subset of `demands`.
    pub fn prefetch_links(&self, demands: &CombinedDemands) {
        let get_links = |payment: &UndecidedPayment| {
            &demands.links[payment.links.start as usize..payment.links.end as usize]
        };
        let links = self.undecided.payments.iter().flat_map(get_links);
        links.clone().for_each(prefetch_value);
        links.for_each(|link| self.limited.prefetch_number(link.demand_index));
    }

    pub fn encode_renewals(
        &self,
        demands: &CombinedDemands,
        options: ExecutionOptions,
    ) -> Messages {
        let mut builder = MessagesBuilder::default();
        for Renewal { demand_index, tier, amounts, count } in self.combine_deltas(demands) {
            let (owner, entry_index) = demands.layout.locate_demand(demand_index);
            builder.write_record(owner, |output| {
                output.push(demands.keys[demand_index as usize].class.get_rank().with_tier(tier).0);
                push_varint(entry_index.into(), output);
                push_sum(amounts, count, output);
            });
        }
        builder.build_messages(options.shard_count)
    }

    fn combine_deltas(&self, demands: &CombinedDemands) -> Vec<Renewal> {
        let mut renewals = Vec::new();
        if self.undecided.payments.is_empty() {
            return renewals;
        }
        // Collected without a branch, because it is unpredictable which deltas are limited.
        let (mut deltas, mut delta_count) = (vec![(0, Tier::FIRST); self.undecided.link_count], 0);
        for payment in &self.undecided.payments {
            for link_index in payment.links.clone() {
                deltas[delta_count] = (link_index, payment.tier);
                let demand_index = demands.links[link_index as usize].demand_index;
                delta_count += usize::from(self.limited.get_number(demand_index) != 0);
            }
        }
        // By number and tier: 0, or 1 + an index into `renewals`.
        let mut slots = vec![[0u32; Tier::COUNT as usize]; self.limited.demand_indices.len() + 1];
        for &(link_index, tier) in &deltas[..delta_count] {
            let link = &demands.links[link_index as usize];
            let slot = &mut slots[self.limited.get_number(link.demand_index)][tier.to_index()];
            if *slot == 0 {
                let amounts = WideAmounts::default();
                renewals.push(Renewal { demand_index: link.demand_index, tier, amounts, count: 0 });
                *slot = renewals.len() as u32;
            }
            let Renewal { amounts: totals, count, .. } = &mut renewals[*slot as usize - 1];
            *count += 1;
            for (total, amount) in totals.iter_mut().zip(demands.get_amounts(link.amount)) {
                total.add_amount(amount);
            }
        }
        renewals
    }
}

fn push_sum(wide_amounts @ [net, gross]: WideAmounts, count: u32, output: &mut Vec<u8>) {
    let amounts = if net == gross && gross.total <= MAX_AMOUNT.into() {
        DemandAmounts { total: gross.total as u64, smallest: gross.smallest as u64 }
    } else {
        DemandAmounts::from_wide(gross.total, 0)
    };
    let offset = output.len();
    output.resize(offset + MAX_SUM_BYTES, 0);
    let end = write_sum(DemandSum { amounts, count }, &[wide_amounts], output, offset);
    output.truncate(end);
}

/// Returns the renewals as demands without accounts or assets. Each has a usage in `owner`.
pub fn decode_renewals<'a>(
    inbox: &'a Inbox,
    owner: &Owner,
) -> Result<ReceivedDemands<'a>, DecodeError> {
    let mut received = ReceivedDemands::default();
    let order = owner.get_shard_order(ShardSequence::Interleaved);
    for Message { source, padded_bytes, length } in inbox.iter_messages(order) {
        let (mut input, later_length) = (padded_bytes, padded_bytes.len() - length);
        while input.len() > later_length && input[0] < Rank::COUNT {
            let rank = Rank(input[0]);
            input = &input[1..];
            let entry_index = decode_varint(&mut input)?.try_into().unwrap_or(u32::MAX);
            let DemandSum { amounts, count } = decode_sum(&mut input, &mut received.wide_amounts)?;
            let (account, asset, class) = (AccountId(0), AssetId(0), ReceivedClass::default());
            received.demands.push(ReceivedDemand {
                account,
                amounts,
                asset,
                entry_index,
                count,
                source,
                rank,
                class,
            });
        }
        let suffix_length = input.len().checked_sub(later_length).ok_or(DecodeError::Truncated)?;
        if suffix_length > 0 {
            received.suffixes.push((source, &input[..suffix_length]));
        }
    }
    // In a loop of its own, the cache misses overlap.
    for demand in &mut received.demands {
        let target = owner.find_target(demand.source, demand.entry_index)?;
        if target.get_usage_index() >= owner.get_usage_count() || target.get_kind().settles_hold() {
            return Err(DecodeError::Malformed("renewal names a demand without a reservation"));
        }
        demand.class = target.get_class();
    }
    Ok(received)
}
