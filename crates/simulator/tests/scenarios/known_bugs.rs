//! Open bugs, as expected failures. `journal/` describes each.

use mergeledger_simulator::Call;

use crate::ledger::{ACCOUNTS, Ledger, OPENING_BALANCE, create_leg};
use crate::overload::check_latency_of_many_callers;

/// known-19
#[test]
#[should_panic(expected = "many callers wait")]
fn known_bug_frames_of_many_callers_do_not_collapse_saturated_event_loops() {
    check_latency_of_many_callers(4.0);
}

/// The debits of each account exceed its balance, so their block needs several rounds.
pub fn run_contended_block(ledger: &mut Ledger) {
    let legs = (0..32).map(|index| {
        let amount = OPENING_BALANCE / (1 + index as u64 % 5);
        create_leg(index % ACCOUNTS.len(), (index + 1) % ACCOUNTS.len(), amount)
    });
    let operations = legs.map(|leg| ledger.create_operation(leg)).collect();
    ledger.cluster.start_call(ledger.client, Call::Submit(operations));
    ledger.cluster.run_for(ledger.cluster.get_config().block_interval);
}
