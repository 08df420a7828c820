//! Times the checker on a synthetic history in memory.
//!
//! `cargo run --release -p mergeledger-checker --example check_speed [PAYMENT_COUNT]`

use std::time::Instant;

use mergeledger_checker::{HistoryEvent, SubmissionResult, check_history};
use mergeledger_types::{
    Account, AccountId, AssetId, BlockNumber, Leg, Limits, Operation, Outcome, PaymentId,
};

const ACCOUNT_COUNT: u64 = 1 << 22;
const PAYMENTS_PER_BLOCK: u64 = 400_000;
const ASSET: AssetId = AssetId(1);

fn create_payment(index: u64) -> HistoryEvent {
    let bits = index.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let from = bits >> 42;
    let to = (from + 1 + (bits >> 20) % (ACCOUNT_COUNT - 1)) % ACCOUNT_COUNT;
    let leg = Leg { from: AccountId(from), to: AccountId(to), amount: 1, asset: ASSET };
    let block = BlockNumber(2 + index / PAYMENTS_PER_BLOCK);
    HistoryEvent::Submission {
        operation: Operation {
            id: PaymentId(u128::from(block.0) << 64 | u128::from(bits)),
            body: leg.into(),
        },
        result: SubmissionResult::Decided(Outcome::new(block, None)),
    }
}

fn main() -> Result<(), std::num::ParseIntError> {
    let payment_count = std::env::args().nth(1).map_or(Ok(30_000_000), |text| text.parse())?;
    let create_account = |id| Account {
        id: AccountId(id),
        asset: ASSET,
        balance: 1 << 40,
        limits: Limits::default(),
        reference: 0,
        held: 0,
        period_usage: Default::default(),
    };
    let accounts = (0..ACCOUNT_COUNT).map(create_account).collect();
    let opening = HistoryEvent::OpeningPage { block: BlockNumber(1), accounts };
    let start_time = Instant::now();
    let report = check_history([opening].into_iter().chain((0..payment_count).map(create_payment)));
    println!("{report}\nchecked in {:.1?}", start_time.elapsed());
    Ok(())
}
