//! Rows that are added, removed, demoted and promoted under load, with the product's timeouts.

use std::time::Duration;

use mergeledger_node::Lane;
use mergeledger_protocol::config::AdminCommand;
use mergeledger_protocol::rows::RowSet;
use mergeledger_simulator::{Call, ClusterParameters, MAX_OUTAGE_LATENCY, NodeAction};
use mergeledger_types::NodeId;

use crate::ledger::{Ledger, both_settings, run_custom_scenario};

const REGIONS: [&str; 5] = ["a", "b", "c", "a", "b"];
const DEMOTION_TIMEOUT: Duration = Duration::from_secs(60);
const CHANGE_TIMEOUT: Duration = Duration::from_secs(30);

/// Odd seeds have two nodes per row.
fn create_parameters(row_count: u8, seed: u64) -> ClusterParameters {
    let node_count = u32::from(row_count) * (1 + seed as u32 % 2);
    let mut parameters = ClusterParameters::new(node_count, row_count, 4, seed);
    parameters.genesis.row_regions.0 =
        REGIONS[..row_count.into()].iter().map(|&name| name.into()).collect();
    parameters
}

fn create_early_demotion_parameters(seed: u64) -> ClusterParameters {
    let mut parameters = create_parameters(5, seed);
    parameters.limits.sequencer.demotion_timeout = Duration::from_secs(2);
    parameters
}

fn apply_to_rows(ledger: &mut Ledger, rows: &[u8], action: NodeAction) {
    for node in ledger.cluster.list_row_nodes(rows.iter().copied().collect()) {
        ledger.cluster.apply_to_node(node, action);
    }
}

fn list_voting_rows(ledger: &Ledger) -> Vec<u8> {
    ledger.cluster.get_config().get_row_roles().voting.iter().collect()
}

/// Runs load until exactly `expected_rows` vote, and have all voters of the sequencer.
#[track_caller]
fn wait_for_voting_rows(ledger: &mut Ledger, expected_rows: &[u8]) {
    let deadline = ledger.cluster.get_time() + CHANGE_TIMEOUT;
    loop {
        let cluster = &ledger.cluster;
        let status = cluster.find_leader().and_then(|leader| cluster.get_status(leader));
        let voters = status.map(|status| status.sequencer.voters).unwrap_or_default();
        let voter_rows = RowSet::from_iter(voters.iter().map(|&it| cluster.get_record(it).row));
        if list_voting_rows(ledger) == expected_rows
            && voter_rows.iter().eq(expected_rows.iter().copied())
            && !cluster.get_config().get_row_roles().is_joint()
        {
            return ledger.run_load(Duration::from_millis(500));
        }
        assert!(
            cluster.get_time() < deadline,
            "expected the voting rows {expected_rows:?} {}",
            cluster.describe_nodes()
        );
        ledger.run_load(Duration::from_millis(50));
    }
}

#[track_caller]
fn check_latency(ledger: &mut Ledger, first_call: usize) {
    let latency = ledger.measure_max_latency(first_call);
    assert!(latency <= MAX_OUTAGE_LATENCY, "latency {latency:?} exceeds {MAX_OUTAGE_LATENCY:?}");
}

fn add_row(ledger: &mut Ledger, row: u8, region: &str) {
    let nodes = (0..=ledger.seed % 2).map(|_| ledger.cluster.provision_node(row)).collect();
    let command = AdminCommand::AddRow { nodes, region: Some(region.into()) };
    ledger.cluster.run_command(ledger.client, command);
}

/// Destroys the rows' machines once the configuration lacks them.
fn remove_rows(ledger: &mut Ledger, rows: &[u8]) {
    let row_set = rows.iter().copied().collect();
    let nodes = ledger.cluster.list_row_nodes(row_set);
    nodes.iter().for_each(|&node| ledger.cluster.decommission_node(node));
    let command = ledger.cluster.get_config().create_row_removal(row_set);
    ledger.cluster.run_command(ledger.client, command);
    let deadline = ledger.cluster.get_time() + CHANGE_TIMEOUT;
    while nodes.iter().any(|&node| ledger.cluster.get_config().find_node(node).is_some()) {
        assert!(ledger.cluster.get_time() < deadline, "{}", ledger.cluster.describe_nodes());
        ledger.run_load(Duration::from_millis(50));
    }
    apply_to_rows(ledger, rows, NodeAction::Destroy);
}

#[test]
fn three_rows_become_five_that_survive_two_lost_rows_and_then_three_again() {
    both_settings::run_custom_scenario(
        |seed| create_parameters(3, seed),
        |ledger| {
            let first_call = ledger.cluster.get_calls().len();
            add_row(ledger, 3, "a");
            ledger.run_load(Duration::from_secs(3));
            assert_eq!(list_voting_rows(ledger), [0, 1, 2]);
            add_row(ledger, 4, "b");
            wait_for_voting_rows(ledger, &[0, 1, 2, 3, 4]);
            check_latency(ledger, first_call);

            ledger.cluster.wait_until_healthy();
            apply_to_rows(ledger, &[0, 1], NodeAction::EmptyDisk);
            let payment = ledger.create_payment();
            ledger.commit_operation(&payment);
            apply_to_rows(ledger, &[0, 1], NodeAction::Start);
            ledger.cluster.wait_until_healthy();

            let first_call = ledger.cluster.get_calls().len();
            remove_rows(ledger, &[0, 1]);
            wait_for_voting_rows(ledger, &[2, 3, 4]);
            check_latency(ledger, first_call);
        },
    );
}

#[test]
fn five_rows_hold_through_a_region_and_a_later_crash() {
    run_custom_scenario(
        |seed| create_parameters(5, seed),
        |ledger| {
            let first_call = ledger.cluster.get_calls().len();
            let leader_row = ledger.cluster.get_record(ledger.cluster.find_leader().unwrap()).row;
            let (lost_rows, other_rows) = match leader_row {
                1 | 4 => ([1, 4], [0, 2, 3]),
                _ => ([0, 3], [1, 2, 4]),
            };
            apply_to_rows(ledger, &lost_rows, NodeAction::CutPower);
            ledger.run_load(Duration::from_secs(3));
            ledger.cluster.run_for(DEMOTION_TIMEOUT - Duration::from_secs(5));
            assert_eq!(list_voting_rows(ledger).len(), 5);
            wait_for_voting_rows(ledger, &other_rows);

            let crashed_row = other_rows[ledger.seed as usize % 3];
            apply_to_rows(ledger, &[crashed_row], NodeAction::EmptyDisk);
            ledger.run_load(Duration::from_secs(3));
            ledger.cluster.heal_faults();
            wait_for_voting_rows(ledger, &[0, 1, 2, 3, 4]);
            check_latency(ledger, first_call);
        },
    );
}

#[test]
fn change_of_the_leader_does_not_postpone_a_demotion() {
    run_custom_scenario(
        |seed| create_parameters(5, seed),
        |ledger| {
            apply_to_rows(ledger, &[3, 4], NodeAction::CutPower);
            let cluster = &mut ledger.cluster;
            cluster.run_for(DEMOTION_TIMEOUT * 3 / 4);
            let leader = cluster.find_leader().unwrap();
            let set_delay = |it| NodeAction::SetLaneDelay(Lane::Sequencer, Duration::from_secs(it));
            cluster.apply_to_node(leader, set_delay(2));
            cluster.wait_until("another node leads", DEMOTION_TIMEOUT / 6, |cluster| {
                cluster.find_leader().is_some_and(|other| other != leader)
            });
            cluster.apply_to_node(leader, set_delay(0));
            assert_eq!(list_voting_rows(ledger).len(), 5);
            wait_for_voting_rows(ledger, &[0, 1, 2]);
        },
    );
}

#[test]
fn first_row_that_returns_ends_the_majority_of_one_region() {
    run_custom_scenario(create_early_demotion_parameters, |ledger| {
        apply_to_rows(ledger, &[0, 3], NodeAction::Pause);
        wait_for_voting_rows(ledger, &[1, 2, 4]);
        apply_to_rows(ledger, &[3], NodeAction::Resume);
        wait_for_voting_rows(ledger, &[1, 2, 3]);
        apply_to_rows(ledger, &[1, 4], NodeAction::CutPower);
        let payment = ledger.create_payment();
        ledger.commit_operation(&payment);
    });
}

/// The three are a majority of the rows and of the voters that their disks name.
#[test]
fn demoted_rows_and_an_old_disk_form_no_majority() {
    run_custom_scenario(create_early_demotion_parameters, |ledger| {
        apply_to_rows(ledger, &[2], NodeAction::SaveBackup);
        let silencing = [NodeAction::CutPower, NodeAction::Pause][ledger.seed as usize / 2 % 2];
        apply_to_rows(ledger, &[3, 4], silencing);
        wait_for_voting_rows(ledger, &[0, 1, 2]);
        let payment = ledger.create_payment();
        let expected = ledger.commit_operation(&payment);

        apply_to_rows(ledger, &[0, 1], NodeAction::CutPower);
        apply_to_rows(ledger, &[2], NodeAction::RestoreBackup);
        apply_to_rows(ledger, &[3, 4], NodeAction::Resume);
        apply_to_rows(ledger, &[2, 3, 4], NodeAction::Start);
        let client = ledger.add_client(3, Duration::from_secs(20));
        let call = Call::Submit(vec![payment.clone()]);
        let record = ledger.cluster.run_call(client, call);
        assert!(record.results.values().all(|it| it.get_outcome().is_none()), "{record:?}");

        ledger.cluster.heal_faults();
        assert_eq!(ledger.commit_operation(&payment), expected);
    });
}

#[test]
fn demoted_ledger_restarts_without_its_silent_rows_and_replaces_them() {
    run_custom_scenario(create_early_demotion_parameters, |ledger| {
        apply_to_rows(ledger, &[3, 4], NodeAction::EmptyDisk);
        wait_for_voting_rows(ledger, &[0, 1, 2]);
        apply_to_rows(ledger, &[0, 1, 2], NodeAction::CutPower);
        ledger.cluster.apply_to_node(NodeId(1), NodeAction::EmptyDisk);
        apply_to_rows(ledger, &[0, 1, 2], NodeAction::Start);
        let payment = ledger.create_payment();
        ledger.commit_operation(&payment);

        let removal = ledger.cluster.get_config().create_row_removal(RowSet::from_iter([3, 4]));
        remove_rows(ledger, &[3, 4]);
        add_row(ledger, 3, "d");
        add_row(ledger, 4, "d");
        // A delayed copy does not remove the new rows of the same numbers.
        ledger.cluster.run_command(ledger.client, removal);
        wait_for_voting_rows(ledger, &[0, 1, 2, 3, 4]);
    });
}

#[test]
fn removal_waits_while_a_remaining_row_is_down() {
    run_custom_scenario(
        |seed| create_parameters(5, seed),
        |ledger| {
            apply_to_rows(ledger, &[2], NodeAction::Pause);
            let first_call = ledger.cluster.get_calls().len();
            ledger.run_load(Duration::from_secs(1));
            let command = ledger.cluster.get_config().create_row_removal(RowSet::from_iter([3, 4]));
            ledger.cluster.run_command(ledger.client, command);
            ledger.run_load(Duration::from_secs(5));
            assert_eq!(list_voting_rows(ledger).len(), 5);
            apply_to_rows(ledger, &[2], NodeAction::Resume);
            remove_rows(ledger, &[3, 4]);
            check_latency(ledger, first_call);
        },
    );
}
