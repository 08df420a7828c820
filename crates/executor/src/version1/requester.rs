//! One pass at the requester: spends grants, and reads residuals.
//!
//! A payment commits only if each of its deltas fits its grant, and is refused only if a delta
//! exceeds the allowance that the pass left unused.

use std::ops::Range;

use mergeledger_protocol::DecodeError;
use mergeledger_types::{Refusal, ShardCount};

use super::message::{ReleaseRecord, ResidualRecord};
use crate::combiner::{DeltaLink, DemandLayout};
use crate::delta::{Allowance, Delta, collect_deltas};
use crate::inbox::Inbox;
use crate::message::Outbox;
use crate::priority::Tier;
use crate::requester::{Requester, UndecidedPayments};
use crate::sort::sort_by_radix;
use crate::worklist::{Disposition, Position, Worklist};

#[derive(Default)]
pub struct Pass {
    short_grants: ShortGrants,
    /// The links of each payment that did not fit its grants, in order of position.
    excluded_payments: Vec<Range<usize>>,
}

#[derive(Default)]
struct ShortGrants {
    grants: Vec<ShortGrant>,
    /// By demand index: 0 for a full grant, or 1 + an index into `grants`. Empty if `grants` is.
    numbers: Vec<u32>,
}

struct ShortGrant {
    demand_index: u32,
    unused_amount: u64,
    smallest_excluded: u64,
    residual: Option<Allowance>,
}

impl ShortGrants {
    #[inline]
    fn find_grant(&self, demand_index: u32) -> Option<&ShortGrant> {
        let index = self.numbers.get(demand_index as usize)?.checked_sub(1)?;
        Some(&self.grants[index as usize])
    }

    #[inline]
    fn find_grant_mut(&mut self, demand_index: u32) -> Option<&mut ShortGrant> {
        let index = self.numbers.get(demand_index as usize)?.checked_sub(1)?;
        Some(&mut self.grants[index as usize])
    }
}

impl Pass {
    /// Commits the payments that fit their grants, and returns the release messages.
    pub fn handle_grants(
        &mut self,
        requester: &Requester,
        worklist: Worklist,
        inbox: &Inbox,
        dispositions: &mut Vec<(Position, Disposition)>,
        shard_count: ShardCount,
    ) -> Result<Outbox, DecodeError> {
        *self = Self::default();
        let layout = &requester.demands.layout;
        let ShortGrants { grants, numbers } = &mut self.short_grants;
        requester.visit_grants(inbox, dispositions, |demand_index, unused_amount| {
            let smallest_excluded = u64::MAX;
            grants.push(ShortGrant {
                demand_index,
                unused_amount,
                smallest_excluded,
                residual: None,
            });
            numbers.resize(layout.get_demand_count(), 0);
            numbers[demand_index as usize] = grants.len() as u32;
            Ok(())
        })?;
        let mut released_deltas = self.spend_grants(requester, worklist);
        let short_grants = self.short_grants.grants.iter().map(|grant| {
            let (owner, entry_index) = layout.locate_demand(grant.demand_index);
            let (unused_amount, smallest_excluded) =
                (grant.unused_amount.into(), Some(grant.smallest_excluded));
            (owner, ReleaseRecord { entry_index, unused_amount, smallest_excluded })
        });
        sort_by_radix(&mut released_deltas, layout.get_demand_count() as u32, |delta| delta.0);
        let full_grants = released_deltas.chunk_by(|left, right| left.0 == right.0).map(|deltas| {
            let (owner, entry_index) = layout.locate_demand(deltas[0].0);
            let unused_amount = deltas.iter().map(|delta| delta.1).sum();
            (owner, ReleaseRecord { entry_index, unused_amount, smallest_excluded: None })
        });
        Ok(Outbox::from_records(shard_count, &Vec::from_iter(short_grants.chain(full_grants))))
    }

    /// Walks the payments that have a short grant; all others commit. Returns the demand index and
    /// the amount of each excluded delta that had a full grant.
    fn spend_grants(&mut self, requester: &Requester, worklist: Worklist) -> Vec<(u32, u128)> {
        let mut released_deltas = Vec::new();
        let has_short_grant = |index| self.short_grants.find_grant(index).is_some();
        for range in requester.collect_marked_payments(has_short_grant) {
            let range = range.start as usize..range.end as usize;
            let links = &requester.demands.links[range.clone()];
            let is_committed = links.iter().enumerate().all(|(index, link)| {
                let grant = self.short_grants.find_grant(link.demand_index);
                grant
                    .is_none_or(|grant| is_delta_within(worklist, link, index, grant.unused_amount))
            });
            for &DeltaLink { demand_index, amount, .. } in links {
                match (self.short_grants.find_grant_mut(demand_index), is_committed) {
                    (Some(grant), true) => grant.unused_amount -= amount,
                    (Some(grant), false) => {
                        grant.smallest_excluded = grant.smallest_excluded.min(amount)
                    }
                    (None, true) => {}
                    (None, false) => released_deltas.push((demand_index, amount.into())),
                }
            }
            if !is_committed {
                self.excluded_payments.push(range);
            }
        }
        released_deltas
    }

    /// Refuses the excluded payments that exceed a stored residual, and returns the others.
    pub fn refuse_payments(
        &self,
        requester: &Requester,
        worklist: Worklist,
        dispositions: &mut Vec<(Position, Disposition)>,
    ) -> UndecidedPayments {
        let (mut undecided, mut deltas) = (UndecidedPayments::default(), Vec::new());
        for range in &self.excluded_payments {
            let links = &requester.demands.links[range.clone()];
            let position = links[0].position;
            if let Some(tier) = self.compute_next_tier(worklist, links) {
                undecided.push_payment(position, range.start as u32..range.end as u32, tier);
            } else {
                collect_deltas(worklist.get_item(position), &mut deltas);
                dispositions
                    .push((position, Disposition::Refused(self.explain_refusal(links, &deltas))));
            }
        }
        undecided
    }

    #[inline]
    fn find_residual(&self, link: &DeltaLink) -> Option<Allowance> {
        self.short_grants.find_grant(link.demand_index)?.residual
    }

    /// Returns `None` if a delta of the payment exceeds its residual.
    fn compute_next_tier(&self, worklist: Worklist, links: &[DeltaLink]) -> Option<Tier> {
        links.iter().enumerate().try_fold(Tier::FIRST, |tier, (index, link)| {
            let Some(unused_amount) = self.find_residual(link).map(Allowance::get_amount) else {
                return Some(tier);
            };
            is_delta_within(worklist, link, index, unused_amount)
                .then(|| tier.max(Tier::from_share(link.amount, unused_amount)))
        })
    }

    fn explain_refusal(&self, links: &[DeltaLink], deltas: &[Delta]) -> Refusal {
        let find_failure = |(link, delta): (&DeltaLink, &Delta)| {
            Some((delta.key, self.find_residual(link)?.get_refusal_reason(delta)?))
        };
        let failures = links.iter().zip(deltas).filter_map(find_failure);
        let (key, reason) = failures.min().expect("a refused payment exceeds a residual");
        Refusal { reason, account: Some(key.account) }
    }

    /// Returns whether any owner requested another pass.
    pub fn store_residuals(
        &mut self,
        layout: &DemandLayout,
        inbox: &Inbox,
    ) -> Result<bool, DecodeError> {
        const MISMATCH: DecodeError =
            DecodeError::Malformed("residuals do not match the short grants");
        let mut is_another_pass_requested = false;
        inbox.visit_records(|owner, record| {
            match record {
                ResidualRecord::AnotherPass => is_another_pass_requested = true,
                ResidualRecord::Unused { entry_index, allowance } => {
                    let demand_index = layout.find_demand(owner, entry_index)?;
                    self.short_grants.find_grant_mut(demand_index).ok_or(MISMATCH)?.residual =
                        Some(allowance);
                }
            }
            Ok(())
        })?;
        let is_complete = self.short_grants.grants.iter().all(|grant| grant.residual.is_some());
        if is_complete { Ok(is_another_pass_requested) } else { Err(MISMATCH) }
    }
}

/// Returns whether delta `index` of a payment, which has `link`, is at most `limit`.
#[inline]
fn is_delta_within(worklist: Worklist, link: &DeltaLink, index: usize, limit: u64) -> bool {
    if link.amount < u64::MAX {
        return link.amount <= limit;
    }
    let mut deltas = Vec::new();
    collect_deltas(worklist.get_item(link.position), &mut deltas);
    deltas[index].amount <= limit.into()
}
