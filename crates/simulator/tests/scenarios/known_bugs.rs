//! Open bugs, as expected failures. `journal/` describes each.

use std::time::Duration;

use mergeledger_node::Lane;
use mergeledger_node::planted_bugs::{PlantedBug, plant_bug};
use mergeledger_simulator::{Call, ClusterParameters, MAX_OUTAGE_LATENCY, NodeAction};

use crate::followers;
use crate::ledger::{ACCOUNTS, Ledger, OPENING_BALANCE, create_leg};
use crate::local_deletion::{TIMEOUT, create_deleted_payments, create_deletion_parameters};
use crate::overload::{check_latency_of_many_callers, check_recovery_after_stalls};

/// known-19
#[test]
#[should_panic(expected = "many callers wait")]
fn known_bug_frames_of_many_callers_do_not_collapse_saturated_event_loops() {
    check_latency_of_many_callers(4.0);
}

/// resends-1. About one seed in six shows it, and the test ends at the first.
#[test]
#[should_panic(expected = "sends per payment")]
fn known_bug_every_recovery_after_stalls_has_few_resends() {
    for seed in 0..100 {
        let send_count = check_recovery_after_stalls(seed);
        assert!(send_count <= 1.05, "seed {seed} has {send_count:.3} sends per payment");
    }
}

/// sweep-6. About half of the seeds show it, and the test ends at the first.
#[test]
#[should_panic(expected = "a payment waited for the slow job")]
fn known_bug_long_job_beside_a_follower_keeps_the_outage_latency() {
    for seed in 0..100 {
        let ledger = &mut Ledger::new(followers::create_parameters(seed), seed);
        let [_, executor, _] = followers::create_follower(ledger);
        let first_call = ledger.cluster.get_calls().len();
        let delay = NodeAction::SetLaneDelay(Lane::Compute, Duration::from_millis(1600));
        ledger.cluster.apply_to_node(executor, delay);
        ledger.run_load(Duration::from_secs(6));
        let latency = ledger.measure_max_latency(first_call);
        assert!(latency <= MAX_OUTAGE_LATENCY, "a payment waited for the slow job: {latency:?}");
    }
}

/// listed-1. Only the replica that accepts the repeat runs the faulty search.
#[test]
#[should_panic(expected = "one replica's wrong search has paid an ID twice")]
fn known_bug_wrong_search_of_the_accepting_replica_pays_no_id_twice() {
    let ledger = &mut Ledger::new(ClusterParameters::new(3, 3, 1, 0), 0);
    let payment = ledger.create_payment();
    ledger.commit_operation(&payment);
    ledger.cluster.run_for(TIMEOUT);
    plant_bug(PlantedBug::DuplicateCheckSkipsHistory);
    ledger.cluster.run_call(ledger.client, Call::Submit(vec![payment]));
    let balance = ledger.read_balance(0);
    assert_eq!(balance, OPENING_BALANCE - 1, "one replica's wrong search has paid an ID twice");
}

/// listed-10. The fault follows the check of the accounts' checksums, and hits one replica once.
#[test]
#[should_panic(expected = "one replica's fault has changed a read")]
fn known_bug_transient_fault_of_one_replica_changes_no_read() {
    let ledger = &mut Ledger::new(ClusterParameters::new(3, 3, 1, 0), 0);
    assert_eq!(ledger.read_balance(0), OPENING_BALANCE);
    plant_bug(PlantedBug::NextReadFlipsBit);
    assert_eq!(ledger.read_balance(0), OPENING_BALANCE, "one replica's fault has changed a read");
}

/// listed-2
#[test]
#[should_panic(expected = "the outcomes were lost with the archive")]
fn known_bug_locally_deleted_payments_keep_their_outcomes_without_the_archive() {
    let ledger = &mut Ledger::new(create_deletion_parameters(0), 0);
    let (payments, outcomes) = create_deleted_payments(ledger);
    let objects = ledger.cluster.get_archive().unwrap().objects.clone();
    let names = objects.list_objects().into_iter().filter(|name| name.contains("/history/"));
    names.for_each(|name| _ = objects.replace_object(&name, None));
    let call = ledger.cluster.start_call(ledger.client, Call::Submit(payments));
    ledger.cluster.run_for(TIMEOUT);
    let results = ledger.cluster.get_calls()[call].results.values();
    let actual = Vec::from_iter(results.filter_map(|result| result.get_outcome()));
    assert!(actual.iter().all(|outcome| outcomes.contains(outcome)), "{actual:?}");
    assert_eq!(actual.len(), outcomes.len(), "the outcomes were lost with the archive");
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
