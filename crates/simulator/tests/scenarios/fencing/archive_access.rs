//! One copy owns the ledger, whichever node lacks the archive.

use mergeledger_protocol::client::Request;

use super::*;

const SEAL: Seal = Seal::Restored { block: BlockNumber(1), cluster_id: ClusterId(2) };
const RESTORE_WATCH_DURATION: Duration = Duration::from_secs(10);

fn apply_archive_action(ledger: &mut Ledger, action: ArchiveAction) {
    ledger.cluster.apply_action(Action::Archive(action));
}

fn write_seal(ledger: &mut Ledger) {
    ledger.cluster.permit_ledger_end();
    let number = get_head_number(&ledger.cluster);
    assert!(ledger.cluster.get_heads().create_seal(number, SEAL).unwrap());
}

fn wait_for_new_head(ledger: &mut Ledger, timeout: Duration) {
    let number = get_head_number(&ledger.cluster);
    ledger.cluster.wait_until("a head is written", timeout, |it| get_head_number(it) > number);
}

#[track_caller]
fn assert_payment_is_undecided(ledger: &mut Ledger) {
    let call = Call::Submit(vec![ledger.create_payment()]);
    let outcome = ledger.cluster.run_call(ledger.client, call).results[&0].get_outcome();
    assert!(outcome.is_none(), "a ledger that may be sealed has decided a payment");
}

/// Returns how often the leader changes under load.
fn count_leader_changes(ledger: &mut Ledger, duration_seconds: u64) -> usize {
    let mut leaders = Vec::from_iter((0..duration_seconds).filter_map(|_| {
        ledger.run_load(Duration::from_secs(1));
        ledger.cluster.find_leader()
    }));
    leaders.dedup();
    leaders.len() - 1
}

/// See `journal/bug-seals-10-leader-without-archive-ignores-seal.md`.
#[test]
fn leader_hands_over_to_the_only_voter_that_reaches_the_archive() {
    run_custom_scenario(create_parameters, |ledger| {
        let leader = ledger.cluster.find_leader().unwrap();
        let successor = NodeId((leader.0 + ledger.seed as u32 % 2) % 3 + 1);
        for node in ledger.cluster.list_nodes().into_iter().filter(|&node| node != successor) {
            apply_archive_action(ledger, ArchiveAction::DisconnectNode(node));
        }
        let (number, first_call) =
            (get_head_number(&ledger.cluster), ledger.cluster.get_calls().len());
        assert_eq!(count_leader_changes(ledger, 6), 1);
        assert_eq!(ledger.cluster.find_leader(), Some(successor));
        assert!(get_head_number(&ledger.cluster) > number);
        assert!(ledger.measure_max_latency(first_call) <= Duration::from_secs(1));
    });
}

#[test]
fn leader_whose_attempts_hang_hands_over() {
    run_custom_scenario(create_parameters, |ledger| {
        let leader = ledger.cluster.find_leader().unwrap();
        apply_archive_action(ledger, ArchiveAction::SetNodeDelay(leader, Duration::from_secs(20)));
        ledger.run_load(Duration::from_secs(7));
        wait_for_new_head(ledger, Duration::from_secs(2));
    });
}

#[test]
fn leader_stays_while_no_node_reaches_the_archive() {
    run_custom_scenario(create_parameters, |ledger| {
        ledger.cluster.apply_action(STOP_ARCHIVE);
        assert_eq!(count_leader_changes(ledger, 20), 0);
    });
}

#[test]
fn leadership_does_not_circle_while_the_archive_is_read_only() {
    run_custom_scenario(create_parameters, |ledger| {
        apply_archive_action(ledger, ArchiveAction::RejectWrites);
        let first_call = ledger.cluster.get_calls().len();
        assert!(count_leader_changes(ledger, 25) <= 2);
        assert!(ledger.measure_max_latency(first_call) <= Duration::from_secs(1));
    });
}

/// See `journal/bug-seals-2-one-unmounted-node-halts-restart.md`.
#[test]
fn restart_commits_whichever_node_lacks_the_archive() {
    run_custom_scenario(create_parameters, |ledger| {
        wait_for_new_head(ledger, TIMEOUT);
        ledger.run_load(Duration::from_secs(1));
        for node in ledger.cluster.list_nodes() {
            for action in [ArchiveAction::DisconnectNode(node), ArchiveAction::RemoveSetting(node)]
            {
                ledger.apply_to_all_nodes(NodeAction::CutPower);
                apply_archive_action(ledger, action);
                ledger.apply_to_all_nodes(NodeAction::Start);
                wait_for_new_head(ledger, Duration::from_secs(15));
                let payment = ledger.create_payment();
                ledger.commit_operation(&payment);
                apply_archive_action(ledger, ArchiveAction::Heal);
            }
        }
        ledger.apply_to_all_nodes(NodeAction::CutPower);
    });
}

/// heads-7
#[test]
fn restart_commits_beside_a_slow_archive_whichever_node_lacks_it() {
    let ledger = &mut Ledger::new(create_parameters(0), 0);
    wait_for_new_head(ledger, TIMEOUT);
    for node in ledger.cluster.list_nodes() {
        ledger.apply_to_all_nodes(NodeAction::CutPower);
        for other in ledger.cluster.list_nodes() {
            apply_archive_action(
                ledger,
                ArchiveAction::SetNodeDelay(other, Duration::from_secs(3)),
            );
        }
        apply_archive_action(ledger, ArchiveAction::DisconnectNode(node));
        ledger.apply_to_all_nodes(NodeAction::Start);
        wait_for_new_head(ledger, TIMEOUT * 2);
        apply_archive_action(ledger, ArchiveAction::Heal);
    }
}

/// onset-1. The command commits while the recovered ledger awaits a head.
#[test]
fn command_is_answered_only_by_a_node_whose_configuration_has_it() {
    let ledger = &mut Ledger::new(create_parameters(0), 0);
    wait_for_new_head(ledger, TIMEOUT);
    let cluster = &mut ledger.cluster;
    cluster.apply_action(STOP_ARCHIVE);
    for action in [NodeAction::Kill, NodeAction::Start] {
        [2, 3].into_iter().for_each(|node| cluster.apply_to_node(NodeId(node), action));
    }
    let mut send_request = |request| cluster.send_requests(vec![(NodeId(1), request)]).remove(0);
    let command = AdminCommand::SetIndexer { address: Some("indexer:1".into()) };
    assert_eq!(send_request(Request::Administer(command)), None);
    cluster.apply_action(Action::Archive(ArchiveAction::Heal));
    cluster.wait_until_healthy();
    assert_eq!(cluster.get_config().indexers.iter().count(), 1);
}

/// The only node with the archive is no voter, so no handover reveals the seal.
#[test]
fn seal_that_any_node_reads_ends_the_ledger() {
    for seed in 0..3 {
        let parameters =
            ClusterParameters { has_archive: true, ..ClusterParameters::new(12, 3, 12, seed) };
        let ledger = &mut Ledger::new(parameters, seed);
        let (voters, mut nodes) =
            (ledger.cluster.list_voter_sets().concat(), ledger.cluster.list_nodes());
        nodes.remove(nodes.iter().position(|node| !voters.contains(node)).unwrap());
        for node in nodes {
            apply_archive_action(ledger, ArchiveAction::DisconnectNode(node));
        }
        ledger.run_load(RESTORE_WATCH_DURATION);
        write_seal(ledger);
        let start_time = ledger.cluster.get_time();
        assert_eq!(wait_for_end(&mut ledger.cluster), SEAL.into());
        assert!(ledger.cluster.get_time() - start_time <= Duration::from_millis(1200));
    }
}

/// See `journal/bug-seals-12-resumed-cluster-commits-after-its-seal.md`.
#[test]
fn resumed_cluster_commits_nothing_before_it_has_read_its_seal() {
    let actions =
        [ArchiveAction::SetDelay(Duration::from_secs(3)), ArchiveAction::SetErrorRate(1.0)];
    for (action, kills_leader) in actions.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        run_ending_scenario(|ledger| {
            ledger.cluster.run_for(Duration::from_secs(2));
            let leader = ledger.cluster.find_leader().unwrap();
            ledger.apply_to_all_nodes(NodeAction::Pause);
            ledger.cluster.run_for(RESTORE_WATCH_DURATION);
            write_seal(ledger);
            apply_archive_action(ledger, action);
            if kills_leader {
                ledger.cluster.apply_to_node(leader, NodeAction::Kill);
            }
            ledger.apply_to_all_nodes(NodeAction::Resume);
            assert_payment_is_undecided(ledger);
            ledger.cluster.heal_faults();
            assert_eq!(wait_for_end(&mut ledger.cluster), SEAL.into());
        });
    }
}

#[test]
fn resumed_cluster_waits_until_the_archive_returns_or_is_declared_gone() {
    run_custom_scenario(create_parameters, |ledger| {
        ledger.cluster.run_for(Duration::from_secs(2));
        ledger.cluster.apply_action(STOP_ARCHIVE);
        ledger.apply_to_all_nodes(NodeAction::Pause);
        ledger.cluster.run_for(RESTORE_WATCH_DURATION);
        ledger.apply_to_all_nodes(NodeAction::Resume);
        ledger.cluster.run_for(Duration::from_secs(5));
        let status = ledger.cluster.get_status(NodeId(1)).unwrap().sequencer;
        assert_eq!(status.ledger_state, LedgerState::AwaitingHead);
        match ledger.seed.is_multiple_of(2) {
            true => ledger.cluster.heal_faults(),
            false => ledger.cluster.run_command(ledger.client, AdminCommand::DeclareArchiveGone),
        }
        let payment = ledger.create_payment();
        ledger.commit_operation(&payment);
    });
}

/// See `journal/bug-heads-6-long-blocks-hide-pause-from-new-leader.md`.
#[test]
fn new_leader_detects_a_pause_with_the_longest_block_interval() {
    for seed in 0..3 {
        let mut parameters = create_parameters(seed);
        parameters.genesis.block_interval = Duration::from_secs(10);
        let ledger = &mut Ledger::new(parameters, seed);
        let leader = ledger.cluster.find_leader().unwrap();
        ledger.apply_to_all_nodes(NodeAction::Pause);
        ledger.cluster.run_for(RESTORE_WATCH_DURATION);
        write_seal(ledger);
        ledger.cluster.apply_action(STOP_ARCHIVE);
        ledger.cluster.apply_to_node(leader, NodeAction::Kill);
        ledger.apply_to_all_nodes(NodeAction::Resume);
        ledger.cluster.run_for(Duration::from_secs(5));
        assert_eq!(get_leader_ledger_state(ledger), LedgerState::AwaitingHead);
        ledger.cluster.heal_faults();
        assert_eq!(wait_for_end(&mut ledger.cluster), SEAL.into());
    }
}

/// See `journal/bug-heads-1-leader-change-halts-ledger-in-archive-outage.md`.
#[test]
fn leader_change_in_an_archive_outage_halts_nothing_while_block_time_is_ahead() {
    run_custom_scenario(create_parameters, |ledger| {
        for micros in [120_000_000, -120_000_000] {
            ledger.apply_to_all_nodes(NodeAction::ShiftClock { micros });
            ledger.run_load(Duration::from_secs(2));
        }
        ledger.cluster.apply_action(STOP_ARCHIVE);
        replace_leader(ledger);
    });
}

#[test]
fn paused_or_restarted_followers_lead_in_an_archive_outage() {
    use NodeAction::{Kill, Pause, Resume, Start};
    for (stop_action, start_action) in [(Pause, Resume), (Kill, Start)] {
        run_custom_scenario(create_parameters, |ledger| {
            ledger.cluster.run_for(Duration::from_secs(2));
            ledger.cluster.apply_action(STOP_ARCHIVE);
            let leader = ledger.cluster.find_leader().unwrap();
            for node in ledger.cluster.list_nodes().into_iter().filter(|&node| node != leader) {
                ledger.cluster.apply_to_node(node, stop_action);
                ledger.cluster.run_for(Duration::from_secs(7));
                ledger.cluster.apply_to_node(node, start_action);
                ledger.cluster.run_for(Duration::from_secs(2));
            }
            replace_leader(ledger);
        });
    }
}

fn get_leader_ledger_state(ledger: &mut Ledger) -> LedgerState {
    let leader = ledger.cluster.find_leader().unwrap();
    ledger.cluster.get_status(leader).unwrap().sequencer.ledger_state
}

/// Kills the leader, asserts that its successor commits, and heals all faults.
fn replace_leader(ledger: &mut Ledger) {
    let leader = ledger.cluster.find_leader().unwrap();
    ledger.cluster.apply_to_node(leader, NodeAction::Kill);
    ledger.cluster.run_for(Duration::from_secs(3));
    assert_eq!(get_leader_ledger_state(ledger), LedgerState::Open);
    let payment = ledger.create_payment();
    ledger.commit_operation(&payment);
    ledger.cluster.heal_faults();
}

/// See `journal/bug-lead-4-corrupt-seal-is-ignored.md`.
#[test]
fn corrupt_seal_halts_the_ledger_until_it_is_readable() {
    run_ending_scenario(|ledger| {
        ledger.cluster.run_for(Duration::from_secs(2));
        write_seal(ledger);
        let objects = ledger.cluster.get_archive().unwrap().objects.clone();
        let name = objects.list_objects().into_iter().rfind(|it| it.contains("/heads/")).unwrap();
        let seal = objects.replace_object(&name, Some("corrupt".into()));
        ledger.cluster.run_for(Duration::from_millis(1200));
        assert_payment_is_undecided(ledger);
        objects.replace_object(&name, seal);
        assert_eq!(wait_for_end(&mut ledger.cluster), SEAL.into());
    });
}

#[test]
fn own_corrupt_heads_halt_nothing() {
    run_custom_scenario(create_parameters, |ledger| {
        apply_archive_action(ledger, ArchiveAction::CorruptWrites);
        let first_call = ledger.cluster.get_calls().len();
        ledger.run_load(Duration::from_secs(5));
        assert!(ledger.measure_max_latency(first_call) <= NORMAL_LATENCY);
    });
}

/// See `journal/bug-listed-3-cluster-without-its-archive-ignores-seal.md`.
#[test]
#[should_panic(expected = "a ledger that may be sealed has decided a payment")]
fn known_bug_running_cluster_without_its_archive_commits_nothing_after_a_seal() {
    let ledger = &mut Ledger::new(create_parameters(0), 0);
    ledger.cluster.apply_action(STOP_ARCHIVE);
    ledger.run_load(RESTORE_WATCH_DURATION);
    write_seal(ledger);
    ledger.run_load(RESTORE_WATCH_DURATION);
    assert_payment_is_undecided(ledger);
}
