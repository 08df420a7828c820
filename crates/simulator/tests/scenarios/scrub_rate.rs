//! Both scrubs keep up with a write rate far above their minimum rates.

use std::time::Duration;

use mergeledger_node::ScrubLimits;
use mergeledger_simulator::{Action, ArchiveAction, ClusterParameters, NodeAction};
use mergeledger_types::NodeId;

use crate::ledger::{Ledger, run_custom_scenario};

const NODE: NodeId = NodeId(1);
const MAX_AGE: Duration = Duration::from_secs(40);

/// The minimum rates are 4 KiB/s on disk, and 1 KiB/s in the archive.
fn create_parameters(seed: u64) -> ClusterParameters {
    let mut parameters =
        ClusterParameters { has_archive: true, ..ClusterParameters::new(1, 1, 4, seed) };
    let limits = &mut parameters.limits;
    limits.archive.interval = Duration::from_secs(1);
    limits.history.flush_operation_count = 64;
    limits.scrub = ScrubLimits {
        step_bytes: 1024,
        step_interval: Duration::from_millis(250),
        max_verification_age: MAX_AGE,
        ..limits.scrub
    };
    parameters
}

#[test]
fn passes_end_within_the_maximum_age_while_history_grows() {
    run_custom_scenario(create_parameters, |ledger| {
        let get_status = |ledger: &Ledger| ledger.cluster.get_status(NODE).unwrap();
        let get_verification =
            |ledger: &Ledger| get_status(ledger).archive.unwrap().verification.unwrap();
        for _ in 0..4 {
            let pass_count = get_status(ledger).counters.scrub_pass_count;
            ledger.run_load(MAX_AGE);
            assert!(get_status(ledger).counters.scrub_pass_count > pass_count, "no pass has ended");
            let verification = get_verification(ledger);
            assert!(verification.is_complete && !verification.is_overdue(), "{verification:?}");
        }
        ledger.cluster.wait_for_all_calls();
        ledger.apply_to_all_nodes(NodeAction::Kill);
        ledger.cluster.run_for(MAX_AGE);
        ledger.apply_to_all_nodes(NodeAction::Start);
        ledger.cluster.wait_until_healthy();
        ledger.cluster.run_for(Duration::from_millis(500));
        assert!(get_verification(ledger).is_overdue(), "the restart has reset the age");
        ledger.cluster.run_for(MAX_AGE);
        assert!(!get_verification(ledger).is_overdue());
    });
}

/// See `journal/clocks.md`. The scrub cannot read the archive, so no pass renews the verification.
#[test]
#[should_panic(expected = "the verification is not overdue")]
fn known_bug_verification_ages_while_block_time_is_ahead_of_the_clocks() {
    let ledger = &mut Ledger::new(create_parameters(0), 0);
    let hour_micros = 3_600_000_000;
    ledger.apply_to_all_nodes(NodeAction::ShiftClock { micros: hour_micros });
    ledger.run_load(MAX_AGE);
    let get_verification = |ledger: &Ledger| {
        ledger.cluster.get_status(NODE).unwrap().archive.unwrap().verification.unwrap()
    };
    let verification = get_verification(ledger);
    assert!(verification.is_complete && !verification.is_overdue(), "{verification:?}");
    ledger.apply_to_all_nodes(NodeAction::ShiftClock { micros: -hour_micros });
    ledger.cluster.apply_action(Action::Archive(ArchiveAction::SetErrorRate(1.0)));
    ledger.run_load(2 * MAX_AGE);
    let verification = get_verification(ledger);
    assert!(verification.is_overdue(), "the verification is not overdue: {verification:?}");
}
