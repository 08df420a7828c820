//! Heads and seals. Every other scenario and seed fails if its ledger ends.

mod archive_access;

use std::time::Duration;

use mergeledger_node::Lane;
use mergeledger_protocol::archive::{LedgerEnd, LedgerState, Seal};
use mergeledger_protocol::config::AdminCommand;
use mergeledger_simulator::{
    Action, ArchiveAction, Call, Cluster, ClusterParameters, NORMAL_LATENCY, NodeAction,
    check_old_disks, check_restore_seal, wait_for_end,
};
use mergeledger_types::{BlockNumber, ClusterId, NodeId};

use crate::ledger::Ledger;
use crate::ledger::both_settings::run_custom_scenario;

const STOP_ARCHIVE: Action = Action::Archive(ArchiveAction::SetErrorRate(1.0));
const TIMEOUT: Duration = Duration::from_secs(60);

fn create_parameters(seed: u64) -> ClusterParameters {
    ClusterParameters { has_archive: true, ..ClusterParameters::new(3, 3, 6, seed) }
}

/// Omits the final audit, which an ended ledger does not answer.
fn run_ending_scenario(scenario: impl Fn(&mut Ledger)) {
    (0..6).for_each(|seed| scenario(&mut Ledger::new(create_parameters(seed), seed)));
}

fn get_head_number(cluster: &Cluster) -> u64 {
    cluster.get_heads().find_newest_number().unwrap()
}

#[test]
fn payments_commit_through_an_archive_outage_of_ten_minutes() {
    run_custom_scenario(create_parameters, |ledger| {
        let hang = Action::Archive(ArchiveAction::SetDelay(Duration::from_secs(30)));
        ledger.cluster.apply_action(STOP_ARCHIVE);
        if ledger.seed.is_multiple_of(2) {
            ledger.cluster.apply_action(hang);
        }
        let (number, first_call) =
            (get_head_number(&ledger.cluster), ledger.cluster.get_calls().len());
        for _ in 0..1500 {
            ledger.run_load(Duration::from_millis(50));
            ledger.cluster.run_for(Duration::from_millis(350));
        }
        assert!(ledger.measure_max_latency(first_call) <= NORMAL_LATENCY);

        let leader = ledger.cluster.find_leader().unwrap();
        ledger.cluster.apply_to_node(leader, NodeAction::Kill);
        ledger.run_load(Duration::from_secs(5));
        let latency = ledger.measure_max_latency(first_call);
        assert!(latency <= Duration::from_secs(2), "{latency:?}");
        assert_eq!(get_head_number(&ledger.cluster), number);
        ledger.cluster.heal_faults();
        ledger.cluster.wait_until("the heads go on", TIMEOUT, |it| get_head_number(it) > number);
    });
}

#[test]
fn late_and_ambiguous_writes_of_deposed_leaders_end_nothing() {
    run_custom_scenario(create_parameters, |ledger| {
        for round in 0..12 {
            let error_rate = if round % 2 == 0 { 0.0 } else { 0.2 };
            ledger.cluster.apply_action(Action::Archive(ArchiveAction::SetErrorRate(error_rate)));
            let leader = ledger.cluster.find_leader().unwrap();
            let delay = NodeAction::SetLaneDelay(Lane::Head, Duration::from_secs(round % 3));
            ledger.cluster.apply_to_node(leader, delay);
            ledger.run_load(Duration::from_secs(2));
            ledger.cluster.apply_to_node(leader, NodeAction::Pause);
            ledger.isolate_node(leader);
            // The first pause outlasts the retention of the leader's last head.
            ledger.cluster.run_for(Duration::from_secs(if round == 0 { 45 } else { 3 }));
            ledger.cluster.apply_to_node(leader, NodeAction::Resume);
            ledger.run_load(Duration::from_millis(100 * round));
            ledger.cluster.heal_faults();
            ledger.cluster.run_for(Duration::from_secs(2));
            ledger.cluster.wait_until_healthy();
        }
        let number = get_head_number(&ledger.cluster);
        ledger.cluster.wait_until("the heads go on", TIMEOUT, |it| get_head_number(it) > number);
    });
}

#[test]
fn stopped_or_paused_cluster_commits_nothing_after_a_restore() {
    for stop in [NodeAction::CutPower, NodeAction::Pause] {
        run_ending_scenario(|ledger| check_restore_seal(&mut ledger.cluster, stop));
    }
}

#[test]
fn majority_of_old_disks_neither_commits_nor_answers() {
    for (empties_one_disk, error_rate) in [(false, 0.0), (true, 1.0)] {
        run_ending_scenario(|it| check_old_disks(&mut it.cluster, empties_one_disk, error_rate));
    }
}

#[test]
fn running_cluster_ends_once_it_reaches_its_sealed_archive() {
    run_ending_scenario(|ledger| {
        ledger.cluster.apply_action(STOP_ARCHIVE);
        let seal = Seal::Restored { block: BlockNumber(1), cluster_id: ClusterId(2) };
        let number = get_head_number(&ledger.cluster);
        assert!(ledger.cluster.get_heads().create_seal(number, seal).unwrap());
        ledger.cluster.run_command(ledger.client, AdminCommand::DeclareArchiveGone);
        ledger.run_load(Duration::from_secs(5));
        let start_time = ledger.cluster.get_time();
        ledger.cluster.heal_faults();
        assert_eq!(wait_for_end(&mut ledger.cluster), seal.into());
        assert!(ledger.cluster.get_time() - start_time <= Duration::from_millis(1200));
    });
}

#[test]
fn restart_during_an_outage_waits_until_the_archive_returns_or_is_declared_gone() {
    run_custom_scenario(create_parameters, |ledger| {
        ledger.cluster.apply_action(STOP_ARCHIVE);
        ledger.apply_to_all_nodes(NodeAction::CutPower);
        ledger.apply_to_all_nodes(NodeAction::Start);
        ledger.cluster.run_for(Duration::from_secs(20));
        assert_eq!(ledger.cluster.get_last_cut_block(), BlockNumber(0));
        let status = ledger.cluster.get_status(NodeId(1)).unwrap().sequencer;
        assert_eq!(status.ledger_state, LedgerState::AwaitingHead);
        assert!(status.waiting_for.unwrap().contains("archive declare-gone"));
        match ledger.seed.is_multiple_of(2) {
            true => ledger.cluster.heal_faults(),
            false => ledger.cluster.run_command(ledger.client, AdminCommand::DeclareArchiveGone),
        }
        let payment = ledger.create_payment();
        ledger.commit_operation(&payment);
    });
}

#[test]
fn seal_under_load_waits_for_the_audit_and_has_every_outcome() {
    run_ending_scenario(|ledger| {
        ledger.run_load(Duration::from_secs(2));
        ledger.cluster.get_archive().unwrap().set_audit_failing(true);
        ledger.cluster.run_command(ledger.client, AdminCommand::Seal);
        ledger.run_load(Duration::from_secs(5));
        let call = Call::Submit(vec![ledger.create_payment()]);
        assert_eq!(ledger.cluster.run_call(ledger.client, call).results[&0].get_outcome(), None);
        assert_eq!(ledger.cluster.get_heads().find_sealed_block(None).unwrap(), None);

        ledger.cluster.get_archive().unwrap().set_audit_failing(false);
        let end = wait_for_end(&mut ledger.cluster);
        let LedgerEnd::Sealed { block } = end else { panic!("{end}") };
        ledger.cluster.check_outcomes_are_archived(block);
    });
}
