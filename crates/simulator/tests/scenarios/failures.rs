//! Failures of machines, disks and clocks.

use std::time::Duration;

use mergeledger_client::core::Reply;
use mergeledger_client::{ClientError, Consistency, SubmitResult};
use mergeledger_node::Lane;
use mergeledger_protocol::config::AdminCommand;
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_simulator::{
    Action, Call, Cluster, ClusterParameters, MAX_OUTAGE_LATENCY, NORMAL_LATENCY, NodeAction,
    list_partition_links,
};
use mergeledger_types::{NodeId, PaymentId};

use crate::ledger::both_settings::{run_custom_scenario, run_scenario};
use crate::ledger::{ACCOUNTS, Ledger, OPENING_BALANCE, run_nearly_empty_blocks};

/// Runs load for `duration`, and requires every call to end within `max_latency`.
fn check_load_latency(ledger: &mut Ledger, duration: Duration, max_latency: Duration) {
    let first_call = ledger.cluster.get_calls().len();
    ledger.run_load(duration);
    let latency = ledger.measure_max_latency(first_call);
    assert!(latency <= max_latency, "latency {latency:?} exceeds {max_latency:?}");
}

/// The seed rotates the followers, so that each of them gets each fault.
fn find_leader_and_followers(ledger: &Ledger) -> (NodeId, Vec<NodeId>) {
    let leader = ledger.cluster.find_leader().unwrap();
    let mut followers = ledger.cluster.list_nodes();
    followers.retain(|&node| node != leader);
    let offset = ledger.seed as usize % followers.len();
    followers.rotate_left(offset);
    (leader, followers)
}

#[test]
fn node_with_an_old_disk_and_a_stale_node_form_no_majority() {
    run_scenario(3, |ledger| {
        let mut nodes = ledger.cluster.list_nodes();
        nodes.rotate_left(ledger.seed as usize % 3);
        let [intact, faulty, stale] = nodes[..] else { unreachable!() };
        ledger.cluster.apply_to_node(faulty, NodeAction::SaveBackup);
        ledger.isolate_node(stale);
        let payment = ledger.create_payment();
        let expected = ledger.commit_operation(&payment);

        let disk_fault =
            [NodeAction::EmptyDisk, NodeAction::RestoreBackup][ledger.seed as usize % 2];
        ledger.cluster.apply_to_node(faulty, disk_fault);
        ledger.cluster.apply_action(Action::UnblockLinks(list_partition_links(&[stale], &nodes)));
        ledger.isolate_node(intact);
        ledger.cluster.apply_to_node(intact, NodeAction::SetReachableByClients(false));
        ledger.cluster.apply_to_node(faulty, NodeAction::Start);

        let client = ledger.add_client(0, Duration::from_secs(10));
        let submission = Call::Submit(vec![ledger.create_payment()]);
        let read = Call::ReadSnapshot(ACCOUNTS.to_vec(), Consistency::Session);
        let [submission, read] =
            [submission, read].map(|call| ledger.cluster.start_call(client, call));
        assert_eq!(ledger.cluster.wait_for_call(submission).results[&0], SubmitResult::Unknown);
        assert_eq!(ledger.cluster.wait_for_call(read).reply, Some(Err(ClientError::Timeout)));

        ledger.cluster.heal_faults();
        let lookup = Call::FindPayments(vec![payment.id], Consistency::Current);
        let Some(Ok(Reply::Payments(found))) =
            &ledger.cluster.run_call(ledger.client, lookup).reply
        else {
            panic!("the lookup failed after healing");
        };
        assert_eq!(found[0].as_ref().map(|stored| stored.outcome), Some(expected));
    });
}

#[test]
fn latency_returns_to_normal_without_a_dead_node() {
    run_scenario(16, |ledger| {
        let leader = ledger.cluster.find_leader().unwrap();
        let failed_node =
            if ledger.seed % 2 == 0 { leader } else { NodeId(ledger.seed as u32 * 2) };
        let fault =
            [NodeAction::CutPower, NodeAction::Pause, NodeAction::Kill][ledger.seed as usize % 3];
        ledger.run_load(Duration::from_secs(1));
        ledger.cluster.apply_to_node(failed_node, fault);
        check_load_latency(ledger, Duration::from_millis(2500), MAX_OUTAGE_LATENCY);
        check_load_latency(ledger, Duration::from_secs(10), NORMAL_LATENCY);
        // Catching up must not delay the others either.
        ledger.cluster.heal_faults();
        check_load_latency(ledger, Duration::from_secs(4), MAX_OUTAGE_LATENCY);
    });
}

#[test]
fn payments_continue_while_the_leader_is_cut_from_two_siblings() {
    // Towards the siblings, from them, and both ways.
    for directions in [0..1, 1..2, 0..2] {
        run_scenario(6, |ledger| {
            let (leader, config) =
                (ledger.cluster.find_leader().unwrap(), ledger.cluster.get_config());
            let placement = config.shards.iter().find(|shard| !shard.has_holder(leader)).unwrap();
            let mut siblings = placement.replicas.clone();
            siblings.remove(ledger.seed as usize % 3);
            ledger.run_load(Duration::from_millis(1000 + 50 * ledger.seed));
            for node in siblings {
                let links = [(leader, node), (node, leader)][directions.clone()].to_vec();
                ledger.cluster.apply_action(Action::BlockLinks(links));
            }
            check_load_latency(ledger, Duration::from_secs(3), MAX_OUTAGE_LATENCY);
            check_load_latency(ledger, Duration::from_secs(12), NORMAL_LATENCY);
        });
    }
}

/// A sibling is down, so the watermark needs every report of the node.
#[test]
fn payments_continue_while_a_node_cannot_send_to_one_of_its_relays() {
    let create_parameters = |seed| {
        let mut parameters = ClusterParameters::new(9, 3, 6, seed);
        parameters.limits.sequencer.max_direct_node_count = 3;
        parameters
    };
    run_custom_scenario(create_parameters, |ledger| {
        let (leader, config) = (ledger.cluster.find_leader().unwrap(), ledger.cluster.get_config());
        let placements: Vec<_> =
            config.shards.iter().filter(|shard| !shard.has_holder(leader)).collect();
        let mut siblings = placements[ledger.seed as usize % placements.len()].replicas.clone();
        siblings.rotate_left(ledger.seed as usize % 3);
        let row = ledger.cluster.get_record(siblings[0]).row;
        ledger.client = ledger.add_client(row, Duration::from_secs(10));
        ledger.cluster.apply_to_node(siblings[1], NodeAction::Kill);
        let nodes = ledger.cluster.list_nodes().into_iter();
        let others = nodes.filter(|node| *node != leader && !siblings.contains(node));
        ledger
            .cluster
            .apply_action(Action::BlockLinks(others.map(|other| (siblings[0], other)).collect()));
        check_load_latency(ledger, Duration::from_secs(3), MAX_OUTAGE_LATENCY);
        check_load_latency(ledger, Duration::from_secs(15), NORMAL_LATENCY);
    });
}

/// Each turn of its event loop takes over a block interval, and so proposes a cut.
#[test]
fn leader_with_a_slow_event_loop_transfers_the_leadership() {
    run_scenario(3, |ledger| {
        ledger.run_load(Duration::from_secs(1));
        let leader = ledger.cluster.find_leader().unwrap();
        let slowdown = 1700 + 150 * ledger.seed as u32;
        ledger.cluster.apply_to_node(leader, NodeAction::SetSlowdown(slowdown));
        check_load_latency(ledger, Duration::from_secs(2), MAX_OUTAGE_LATENCY);
        assert_ne!(ledger.cluster.find_leader(), Some(leader));
    });
}

#[test]
fn leader_whose_quorum_needs_a_stalled_disk_transfers_the_leadership() {
    let create_parameters = |seed| ClusterParameters::new(5, 5, 2, seed);
    for disk_delay in [1200, 8000].map(Duration::from_millis) {
        run_custom_scenario(create_parameters, |ledger| {
            ledger.run_load(Duration::from_secs(1));
            let (leader, followers) = find_leader_and_followers(ledger);
            let links = list_partition_links(&[leader], &followers[..2]);
            ledger.cluster.apply_action(Action::BlockLinks(links));
            ledger.cluster.apply_to_node(followers[2], NodeAction::SetDiskDelay(disk_delay));
            check_load_latency(ledger, Duration::from_secs(3), MAX_OUTAGE_LATENCY);
            check_load_latency(ledger, Duration::from_secs(5), NORMAL_LATENCY);
        });
    }
}

#[test]
fn successor_that_cannot_commit_its_first_entry_transfers_the_leadership() {
    let create_parameters = |seed| ClusterParameters::new(5, 5, 2, seed);
    run_custom_scenario(create_parameters, |ledger| {
        ledger.run_load(Duration::from_secs(1));
        let (leader, followers) = find_leader_and_followers(ledger);
        let links = list_partition_links(&followers[..1], &followers[1..3]);
        ledger.cluster.apply_action(Action::BlockLinks(links));
        ledger.cluster.apply_to_node(leader, NodeAction::SetDiskDelay(Duration::from_secs(8)));
        check_load_latency(ledger, Duration::from_secs(5), MAX_OUTAGE_LATENCY);
    });
}

#[test]
fn read_that_a_stalled_node_has_started_is_resent_before_its_timeout() {
    // Only the larger read always needs a task.
    [1, 200].into_iter().for_each(check_read_at_stalled_node);
}

fn check_read_at_stalled_node(repeat_count: usize) {
    run_scenario(3, |ledger| {
        let node = find_leader_and_followers(ledger).1[0];
        ledger.client =
            ledger.add_client(ledger.cluster.get_record(node).row, Duration::from_secs(10));
        for lane in [Lane::Query, Lane::Demand, Lane::Compute] {
            ledger
                .cluster
                .apply_to_node(node, NodeAction::SetLaneDelay(lane, Duration::from_secs(8)));
        }
        let read = ledger.cluster.start_call(
            ledger.client,
            Call::ReadAccounts(ACCOUNTS.repeat(repeat_count), Consistency::Session),
        );
        ledger.run_load(Duration::from_secs(1));
        let latency = ledger.measure_max_latency(read);
        assert!(latency <= NORMAL_LATENCY * 2, "latency is {latency:?}");
    });
}

#[test]
fn payments_avoid_a_node_that_receives_but_cannot_send() {
    run_scenario(3, |ledger| {
        let node = NodeId(ledger.seed as u32 % 3 + 1);
        let row = ledger.cluster.get_record(node).row;
        ledger.client = ledger.add_client(row, Duration::from_secs(10));
        ledger.run_load(Duration::from_secs(1));
        let mut links = list_partition_links(&[node], &ledger.cluster.list_nodes());
        links.retain(|&(from, _)| from == node);
        ledger.cluster.apply_action(Action::BlockLinks(links));
        check_load_latency(ledger, Duration::from_secs(3), MAX_OUTAGE_LATENCY);
        assert!(!ledger.cluster.get_status(node).unwrap().is_serving);
        check_load_latency(ledger, Duration::from_secs(12), NORMAL_LATENCY);
    });
}

#[test]
fn node_reports_its_lag_for_a_while_after_it_has_caught_up() {
    run_scenario(3, |ledger| {
        let node = NodeId(ledger.cluster.find_leader().unwrap().0 % 3 + 1);
        ledger.isolate_node(node);
        ledger.run_load(Duration::from_secs(2));
        ledger.cluster.heal_faults();
        ledger.cluster.wait_until_healthy();
        assert!(ledger.cluster.get_status(node).unwrap().has_recent_lag);
        ledger.run_load(Duration::from_secs(4));
        assert!(!ledger.cluster.get_status(node).unwrap().has_recent_lag);
    });
}

#[test]
fn payments_continue_without_a_whole_row() {
    run_scenario(9, |ledger| {
        for node in ledger.cluster.list_nodes() {
            if u64::from(ledger.cluster.get_record(node).row) == ledger.seed % 3 {
                ledger.cluster.apply_to_node(node, NodeAction::EmptyDisk);
            }
        }
        check_load_latency(ledger, Duration::from_secs(3), MAX_OUTAGE_LATENCY);
        check_load_latency(ledger, Duration::from_secs(5), NORMAL_LATENCY);
    });
}

#[test]
fn power_loss_of_all_machines_with_one_old_disk_loses_nothing() {
    run_scenario(6, |ledger| {
        let failed_node = ledger.cluster.find_leader().unwrap();
        ledger.cluster.apply_to_node(failed_node, NodeAction::SaveBackup);
        ledger.run_load(Duration::from_secs(2));
        let payment = ledger.create_payment();
        ledger.commit_operation(&payment);
        ledger.apply_to_all_nodes(NodeAction::CutPower);
        let disk_fault =
            [NodeAction::EmptyDisk, NodeAction::RestoreBackup][ledger.seed as usize % 2];
        ledger.cluster.apply_to_node(failed_node, disk_fault);
        ledger.apply_to_all_nodes(NodeAction::Start);
        assert_eq!(ledger.read_balance(0), OPENING_BALANCE - 1);
    });
}

/// The first successor coordinates the recovery. Without its disk, it knows only the nodes that
/// existed when it was added.
#[test]
fn recovery_succeeds_although_its_coordinator_knows_only_removed_nodes() {
    run_scenario(3, |ledger| {
        let founders = ledger.cluster.list_nodes();
        let successors = [0, 1, 2].map(|row| {
            let record = ledger.cluster.provision_node(row);
            ledger.cluster.run_command(ledger.client, AdminCommand::AddNode(record.clone()));
            if row == 0 {
                ledger.cluster.wait_until_healthy();
                ledger.cluster.apply_to_node(record.id, NodeAction::SaveBackup);
            }
            record.id
        });
        for founder in founders {
            ledger.cluster.decommission_node(founder);
            ledger.cluster.run_command(ledger.client, AdminCommand::RemoveNode(founder));
            ledger.cluster.wait_until(
                "the founder is removed",
                Duration::from_secs(60),
                |cluster| cluster.get_config().find_node(founder).is_none(),
            );
            ledger.cluster.apply_to_node(founder, NodeAction::Destroy);
        }
        ledger.cluster.wait_until_healthy();
        let payment = ledger.create_payment();
        ledger.commit_operation(&payment);

        ledger.apply_to_all_nodes(NodeAction::CutPower);
        let disk_fault =
            [NodeAction::EmptyDisk, NodeAction::RestoreBackup][ledger.seed as usize % 2];
        ledger.cluster.apply_to_node(successors[0], disk_fault);
        ledger.apply_to_all_nodes(NodeAction::Start);
        ledger.cluster.wait_until_healthy();
        assert_eq!(ledger.read_balance(0), OPENING_BALANCE - 1);
    });
}

/// The final audit requires that block time never decreases.
#[test]
fn payments_continue_while_the_clock_of_the_leader_jumps_eight_hours_and_back() {
    run_scenario(3, |ledger| {
        let leader = ledger.cluster.find_leader().unwrap();
        for hours in [8, -8] {
            ledger
                .cluster
                .apply_to_node(leader, NodeAction::ShiftClock { micros: hours * 3_600_000_000 });
            check_load_latency(ledger, Duration::from_secs(2), NORMAL_LATENCY);
        }
    });
}

#[test]
fn payments_continue_while_empty_blocks_take_longer_than_the_interval() {
    // Later rules execute consecutive empty blocks without rounds.
    check_backlog_of_slow_blocks(RulesVersion::FIRST, 12, |cluster| {
        cluster.run_for(Duration::from_millis(500))
    });
}

#[test]
fn payments_continue_while_nearly_empty_blocks_take_longer_than_the_interval() {
    check_backlog_of_slow_blocks(RulesVersion::LATEST, 5, |cluster| {
        run_nearly_empty_blocks(cluster, 25)
    });
}

/// `run_blocks` must run the cluster for 500 ms. `min_backlog` is in blocks, for a slowdown of 135.
fn check_backlog_of_slow_blocks(
    rules_version: RulesVersion,
    min_backlog: u64,
    run_blocks: fn(&mut Cluster),
) {
    // Longer intervals drain the first backlog. The second exceeds the 1.2 s at which admission
    // falls to its minimum, and the third fills a cut window of 10 blocks.
    for (slowdown, window_millis, expected_backlog) in
        [(10, 1600, 0..=8), (135, 1600, min_backlog..=80), (135, 200, min_backlog.min(9)..=10)]
    {
        let create_parameters = |seed| {
            let mut parameters = ClusterParameters::new(3, 3, 6, seed);
            parameters.genesis.block_interval = Duration::from_millis(20);
            parameters.limits.sequencer.cut_window_duration = Duration::from_millis(window_millis);
            parameters.genesis.rules[0].version = rules_version;
            parameters.limits.sequencer.max_rules_version = rules_version;
            parameters
        };
        run_custom_scenario(create_parameters, |ledger| {
            ledger.apply_to_all_nodes(NodeAction::SetSlowdown(slowdown));
            let mut measure_backlog = || {
                run_blocks(&mut ledger.cluster);
                let status = ledger.cluster.get_status(NodeId(1)).unwrap();
                status.last_cut_block.0 - status.watermark.0
            };
            let mut backlogs = Vec::from([(); 20].map(|()| measure_backlog())).split_off(16);
            // The watermark advances by several blocks at once, and the payment must meet a backlog.
            while backlogs.last() < Some(expected_backlog.start()) {
                assert!(backlogs.len() < 8, "slowdown {slowdown} caused no backlog: {backlogs:?}");
                backlogs.push(measure_backlog());
            }
            assert!(
                backlogs.iter().max() <= Some(expected_backlog.end()),
                "slowdown {slowdown}: {backlogs:?}"
            );
            let payment = ledger.create_payment();
            ledger.commit_operation(&payment);
            ledger.apply_to_all_nodes(NodeAction::SetSlowdown(1));
        });
    }
}

#[test]
fn full_disks_lose_nothing_and_payments_resume_when_space_returns() {
    run_scenario(3, |ledger| {
        ledger.apply_to_all_nodes(NodeAction::LimitDisk { free_bytes: Some(20_000 * ledger.seed) });
        ledger.run_load(Duration::from_secs(5));
        ledger.apply_to_all_nodes(NodeAction::LimitDisk { free_bytes: None });
        ledger.cluster.wait_for_all_calls();
        assert_eq!(ledger.read_balance(2), OPENING_BALANCE - 100);
    });
}

#[test]
fn node_within_its_disk_reserve_reports_it_and_takes_only_reads() {
    const RESERVE_BYTES: u64 = 1 << 30;
    let create_parameters = |seed| {
        let mut parameters = ClusterParameters::new(3, 3, 6, seed);
        parameters.limits.disk_reserve_bytes = RESERVE_BYTES;
        parameters
    };
    run_custom_scenario(create_parameters, |ledger| {
        let limit_disk = NodeAction::LimitDisk { free_bytes: Some(RESERVE_BYTES / 2) };
        ledger.cluster.apply_to_node(NodeId(ledger.seed as u32 % 3 + 1), limit_disk);
        check_load_latency(ledger, Duration::from_secs(2), MAX_OUTAGE_LATENCY);
        check_load_latency(ledger, Duration::from_secs(5), NORMAL_LATENCY);

        ledger.apply_to_all_nodes(limit_disk);
        ledger.run_load(Duration::from_secs(2));
        for node in ledger.cluster.list_nodes() {
            let status = ledger.cluster.get_status(node).unwrap();
            assert!(!status.is_serving);
            assert!(status.sequencer.waiting_for.unwrap().contains("disk"));
        }
        assert_eq!(ledger.read_balance(0), OPENING_BALANCE);

        ledger.apply_to_all_nodes(NodeAction::LimitDisk { free_bytes: None });
        ledger.cluster.wait_for_all_calls();
        assert_eq!(ledger.read_balance(2), OPENING_BALANCE - 180);
    });
}

#[test]
fn flood_of_lookups_during_an_outage_does_not_delay_payments() {
    run_scenario(3, |ledger| {
        ledger.cluster.apply_to_node(NodeId(1), NodeAction::Kill);
        ledger.run_load(Duration::from_secs(3));
        let flooder = ledger.add_client(1, Duration::from_secs(2));
        for round in 1..=5 {
            let ids = (0..20_000).map(|index| PaymentId(round << 64 | index)).collect();
            ledger.cluster.start_call(flooder, Call::FindPayments(ids, Consistency::Session));
            let (payment, start_time) = (ledger.create_payment(), ledger.cluster.get_time());
            ledger.commit_operation(&payment);
            assert!(ledger.cluster.get_time() - start_time <= NORMAL_LATENCY);
        }
    });
}
