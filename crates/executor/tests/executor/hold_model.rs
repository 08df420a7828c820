//! A serial model of holds and settlements, which does not use the rules in `mergeledger_types`.
//! It follows a row's records, and asserts that each is what its request allows.

use std::collections::BTreeMap;

use mergeledger_types::{RefusalReason::*, *};

use crate::operations::ASSET;

#[derive(Default)]
pub struct HoldModel {
    /// The balance and the held amount.
    pub accounts: BTreeMap<AccountId, (i64, u64)>,
    pub parents: BTreeMap<PaymentId, Parent>,
}

pub struct Parent {
    /// The source, the payer and the remainder of each leg.
    pub legs: Vec<(AccountId, AccountId, u64)>,
    /// The bound payee and the expiry of a hold.
    pub hold: Option<(Option<AccountId>, u64)>,
    code_and_reference: (u16, u128),
}

impl HoldModel {
    pub fn apply_block(&mut self, decided: &DecidedBlock) {
        let mut records = Vec::from_iter(decided.iter_records().filter(|it| it.refusal.is_none()));
        records.sort_by_key(|record| {
            let settlement = record.body.get_settlement();
            settlement.map(|it| it.parent_state.as_ref().unwrap().settlement_count)
        });
        records.into_iter().for_each(|record| self.apply_commit(record, decided.timestamp_micros));
    }

    fn apply_commit(&mut self, record: RecordView, now_micros: u64) {
        let CallerData { code, reference, .. } = record.body.get_caller_data();
        let mut parent =
            Parent { legs: Vec::new(), hold: None, code_and_reference: (code, reference) };
        match record.body.to_body() {
            Body::CreateAccount { account, .. } => _ = self.accounts.entry(account).or_default(),
            Body::Mint(mint) => {
                self.accounts.entry(mint.account).or_default().0 += mint.amount as i64
            }
            Body::Transfer { legs, .. } => {
                legs.iter().for_each(|leg| self.move_funds(leg));
                parent.legs.extend(legs.iter().map(|leg| (leg.to, leg.from, leg.amount)));
            }
            Body::Hold(Hold { from, to, amount, expiry, .. }) => {
                let expiry_micros = match expiry {
                    Expiry::AfterSeconds(seconds) => now_micros + u64::from(seconds) * 1_000_000,
                    Expiry::AtMillis(millis) => millis * 1000,
                };
                assert!(expiry_micros > now_micros, "{record:?} is placed after its expiry");
                self.accounts.get_mut(&from).unwrap().1 += amount;
                (parent.legs, parent.hold) =
                    (vec![(from, from, amount)], Some((to, expiry_micros)));
            }
            Body::Settlement(settlement) => {
                let legs = self.plan_legs(&settlement, now_micros).unwrap_or_else(|reason| {
                    panic!("{record:?} has committed, but the model refuses it as {reason}")
                });
                assert_eq!(
                    record.actual_legs,
                    Some(&Vec::from_iter(legs.iter().map(|it| it.1))[..])
                );
                let inherited = self.parents[&settlement.parent].code_and_reference;
                let expected = (
                    settlement.code.unwrap_or(inherited.0),
                    settlement.reference.unwrap_or(inherited.1),
                );
                assert_eq!((code, reference), expected, "{record:?}");
                for (parent_index, leg) in legs {
                    let (settled, mut payer) =
                        (self.parents.get_mut(&settlement.parent).unwrap(), leg.from);
                    if let Some(index) = parent_index {
                        settled.legs[index].2 -= leg.amount;
                        payer = settled.legs[index].1;
                        let held_amount = settled.hold.map_or(0, |_| leg.amount);
                        self.accounts.get_mut(&leg.from).unwrap().1 -= held_amount;
                    }
                    self.move_funds(&leg);
                    parent.legs.push((leg.to, payer, if leg.to == payer { 0 } else { leg.amount }));
                }
            }
            _ => {}
        }
        if !parent.legs.is_empty() {
            self.parents.insert(record.id, parent);
        }
    }

    fn move_funds(&mut self, leg: &Leg) {
        self.accounts.get_mut(&leg.from).unwrap().0 -= leg.amount as i64;
        self.accounts.get_mut(&leg.to).unwrap().0 += leg.amount as i64;
    }

    /// Returns each leg with the index of the parent's leg that it settles. Portions must name their leg.
    pub fn plan_legs(
        &self,
        settlement: &Settlement,
        now_micros: u64,
    ) -> Result<Vec<(Option<usize>, Leg)>, RefusalReason> {
        let parent = self.parents.get(&settlement.parent).ok_or(PaymentNotFound)?;
        let is_expired = parent.hold.is_some_and(|hold| now_micros >= hold.1);
        let take_portion = |LegPortion { leg_index, amount }| {
            let index = usize::from(leg_index.unwrap());
            let (from, to, remainder) = *parent.legs.get(index).ok_or(InvalidLeg)?;
            let amount = amount.unwrap_or(remainder);
            let leg = Leg { from, to, amount, asset: ASSET };
            (1..=remainder).contains(&amount).then_some((Some(index), leg)).ok_or(ExceedsPayment)
        };
        match settlement.action {
            SettlementAction::Expire if !is_expired => panic!("{settlement:?} is early"),
            SettlementAction::Void if parent.hold.is_none() => Err(PaymentNotSettleable),
            ref action if is_expired && *action != SettlementAction::Expire => Err(HoldExpired),
            SettlementAction::Capture { portion, to, release_remainder, ref extra_legs } => {
                let (index, leg) = take_portion(portion)?;
                let payee = parent.hold.and_then(|hold| hold.0);
                let to =
                    to.or(payee).filter(|&to| to != leg.from && payee.is_none_or(|it| it == to));
                let mut legs = vec![(index, Leg { to: to.ok_or(InvalidPayee)?, ..leg })];
                legs.extend(extra_legs.iter().map(|&leg| (None, leg)));
                let amount = parent.legs[index.unwrap()].2 - leg.amount;
                legs.extend(
                    (release_remainder && amount > 0).then_some((index, Leg { amount, ..leg })),
                );
                Ok(legs)
            }
            SettlementAction::Refund(ref portions) if !portions.is_empty() => {
                portions.iter().copied().map(take_portion).collect()
            }
            _ => {
                let portions = (0..parent.legs.len() as u16)
                    .map(|index| LegPortion { leg_index: Some(index), amount: None });
                let legs = Vec::from_iter(portions.flat_map(take_portion));
                if legs.is_empty() { Err(ExceedsPayment) } else { Ok(legs) }
            }
        }
    }

    /// Returns the remainder and the expiry of each open hold.
    pub fn list_open_holds(&self) -> BTreeMap<PaymentId, (u64, u64)> {
        let holds =
            self.parents.iter().filter_map(|(&id, it)| Some((id, (it.legs[0].2, it.hold?.1))));
        holds.filter(|(_, (remainder, _))| *remainder > 0).collect()
    }
}
