//! The writes of `bench --workload national`, without repeats, lookups and account operations.

use mergeledger_types::*;
use rand::{Rng, rngs::StdRng};

use crate::workload::{ASSET, FEE_ACCOUNT_NUMBER, HOT_ACCOUNT_COUNT, Workload, get_account_id};

/// A hold is settled 1 to this many blocks after its placement.
const MAX_SETTLEMENT_DELAY: u64 = 50;
const POOL_NUMBER: u64 = 1;
const HOLD_AMOUNT: u64 = 1000;

/// Looks random, and is a function of its arguments, so that a later block can settle the hold.
fn derive_hold_id(block: u64, shard: u16, index: usize) -> PaymentId {
    let bytes = [block, shard.into(), index as u64].map(u64::to_le_bytes);
    PaymentId(xxhash_rust::xxh3::xxh3_128(bytes.as_flattened()) >> 1)
}

/// Returns the state of any parent that is no open hold, as that of a transfer with two legs.
pub fn find_parent_state(settlement: &Settlement) -> Result<ParentState, RefusalReason> {
    let [merchant, payer] = [0, 64].map(|shift| (settlement.key.0 >> shift) as u64).map(AccountId);
    let create_leg =
        |source, remainder| ParentLeg { source, payer, asset: ASSET, remainder, is_refund: false };
    let legs = [create_leg(merchant, 1000), create_leg(get_account_id(FEE_ACCOUNT_NUMBER), 6)];
    let state =
        ParentState { legs: legs.into(), hold: None, code: 1, reference: 1, settlement_count: 0 };
    (payer.0 != 0).then_some(state).ok_or(RefusalReason::PaymentNotFound)
}

pub fn generate_block(
    workload: &Workload,
    (shard, block): (u16, BlockNumber),
    rng: &mut StdRng,
) -> OperationTable {
    let (payment_count, account_count) = (workload.arguments.payments, workload.arguments.accounts);
    let mut operations = Vec::new();
    let draw_wallet = |rng: &mut StdRng| get_account_id(workload.generate_wallet_number(rng));
    let draw_merchant = |rng: &mut StdRng| {
        let merchant_count = (account_count / 20).max(HOT_ACCOUNT_COUNT) as f64;
        get_account_id(FEE_ACCOUNT_NUMBER + merchant_count.powf(rng.random()) as u64)
    };
    let create_leg = |from, to, amount| Leg { from, to, amount, asset: ASSET };
    let create_fee = |from| create_leg(from, get_account_id(FEE_ACCOUNT_NUMBER), 6);
    let (hold_count, pool) = (payment_count * 18 / 100, get_account_id(POOL_NUMBER));
    for index in 0..hold_count {
        // An index has the same merchant in all blocks, so that its capture can pay the fee.
        let merchant_id = derive_hold_id(0, shard, index);
        let merchant = draw_merchant(&mut rand::SeedableRng::seed_from_u64(merchant_id.0 as u64));
        let expiry = Expiry::AfterSeconds(if index % 2 == 0 { 20 } else { 900 });
        let from = std::iter::repeat_with(|| draw_wallet(rng)).find(|&from| from != merchant);
        let hold = Hold::new(from.expect("the iterator is endless"), HOLD_AMOUNT, ASSET, expiry);
        let body = Body::Hold(Hold { to: Some(merchant), ..hold });
        operations.push(Operation { id: derive_hold_id(block.0, shard, index), body });
        let action = match rng.random_range(0..18) {
            0 => continue,
            1 => SettlementAction::Void,
            _ => SettlementAction::Capture {
                portion: LegPortion {
                    leg_index: None,
                    amount: rng.random_bool(0.2).then_some(700),
                },
                to: None,
                release_remainder: true,
                extra_legs: [create_fee(merchant)].into(),
            },
        };
        let delay = 1 + (merchant_id.0 >> 64) as u64 % MAX_SETTLEMENT_DELAY;
        let parent = derive_hold_id(block.0.wrapping_sub(delay), shard, index);
        operations.push(Settlement::new(parent, PaymentId(1), action).into_operation());
    }
    while operations.len() < payment_count {
        let (wallet, merchant, amount) =
            (draw_wallet(rng), draw_merchant(rng), rng.random_range(100..3000));
        let id = PaymentId(rng.random::<u128>() >> 1);
        let body = match rng.random_range(0..128) {
            _ if wallet == merchant => continue,
            0..50 => Body::Transfer {
                legs: [create_leg(wallet, merchant, amount), create_fee(merchant)].into(),
                code: 1,
                reference: rng.random::<u64>().into(),
                memo: Memo::default(),
            },
            50..100 => {
                let to = draw_wallet(rng);
                if to == wallet {
                    continue;
                }
                let fee = rng.random_bool(0.36).then(|| create_fee(wallet));
                Body::create_transfer([create_leg(wallet, to, amount)].into_iter().chain(fee))
            }
            100..120 => create_leg(pool, wallet, amount).into(),
            120..124 => create_leg(wallet, pool, amount).into(),
            124..127 => {
                let key = PaymentId(u128::from(wallet.0) << 64 | u128::from(merchant.0));
                let refund = Settlement::new(id, key, SettlementAction::Refund(Vec::new()));
                operations.push(refund.into_operation());
                continue;
            }
            _ => Body::Sweep(Sweep { keep: 1 << 30, ..Sweep::new(merchant, pool, ASSET) }),
        };
        operations.push(Operation { id, body });
    }
    rand::seq::SliceRandom::shuffle(&mut operations[..], rng);
    operations.into_iter().collect()
}
