//! A replica stops if, and only if, it disagrees with a majority of its shard's voters.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use mergeledger_node::{Lane, NodeLimits};
use mergeledger_protocol::client::{BlockSelector, Query, Request, Response};
use mergeledger_protocol::peer::{PeerFrame, PeerMessage, ReplicaMessage};
use mergeledger_simulator::{
    Action, Call, ClusterParameters, NodeAction, check_divergence_detection, list_partition_links,
};
use mergeledger_storage::Store;
use mergeledger_types::{BlockNumber, DecidedBlock, NodeId, Operation, ShardId};

use crate::ledger::{Ledger, run_custom_scenario, run_scenario};
use crate::routes::set_job_delay;

#[test]
fn diverged_replica_stops_while_executing() {
    run_scenario(3, |ledger| {
        ledger.run_load(Duration::from_secs(1));
        check_divergence_detection(&mut ledger.cluster, NodeId(2));
    });
}

/// The default limits retain the log, so no snapshot replaces the diverged state.
fn create_long_log_parameters(seed: u64) -> ClusterParameters {
    ClusterParameters { limits: NodeLimits::default(), ..ClusterParameters::new(3, 3, 6, seed) }
}

#[test]
fn diverged_replica_stops_while_copying_effects() {
    run_custom_scenario(create_long_log_parameters, |ledger| {
        ledger.cluster.apply_to_node(NodeId(2), NodeAction::Kill);
        ledger.run_load(Duration::from_secs(4));
        check_divergence_detection(&mut ledger.cluster, NodeId(2));
    });
}

fn create_short_log_parameters(seed: u64) -> ClusterParameters {
    let mut parameters = ClusterParameters::new(3, 3, 1, seed);
    let limits = &mut parameters.limits;
    (limits.log_segment_bytes, limits.retained_log_bytes) = (4096, 0);
    limits.max_checkpoint_interval = Duration::from_millis(500);
    parameters
}

#[test]
fn diverged_replica_stops_instead_of_copying_a_snapshot() {
    run_custom_scenario(create_short_log_parameters, |ledger| {
        // Node 1 then writes no checkpoint, so only its log keeps the blocks that node 2 misses.
        let stall = NodeAction::SetLaneDelay(Lane::Background, Duration::from_secs(600));
        ledger.cluster.apply_to_node(NodeId(1), stall);
        ledger.run_load(Duration::from_secs(1));
        ledger.cluster.apply_to_node(NodeId(2), NodeAction::Kill);
        ledger.run_load(Duration::from_secs(3));
        ledger.cluster.apply_to_node(NodeId(2), NodeAction::Diverge);
        ledger.cluster.apply_to_node(NodeId(2), NodeAction::Start);
        ledger.cluster.wait_until("node 2 stops", Duration::from_secs(5), |cluster| {
            let Some(status) = cluster.get_status(NodeId(2)) else { return true };
            assert_eq!(status.counters.installed_snapshot_count, 0);
            false
        });
        check_divergence_detection(&mut ledger.cluster, NodeId(2));
    });
}

/// Kills `node`, and appends a block to its history that no sibling has.
fn fork_history(ledger: &mut Ledger, node: NodeId) {
    ledger.run_load(Duration::from_secs(2));
    ledger.cluster.apply_to_node(node, NodeAction::Kill);
    let store = Store::new(Arc::new(ledger.cluster.get_disk(node).clone()), Default::default());
    let (history, _) = store.open_shard(ShardId(0)).unwrap();
    let (block, payment) = (history.get_last_block() + 1, ledger.create_payment());
    let operations = [payment].into_iter().collect();
    history.append_block(DecidedBlock { block, operations, ..DecidedBlock::default() });
    history.flush_blocks(block).unwrap();
    ledger.run_load(Duration::from_secs(8));
}

fn check_exit_without_snapshot(ledger: &mut Ledger, node: NodeId) {
    ledger.cluster.apply_to_node(node, NodeAction::Diverge);
    ledger.cluster.apply_to_node(node, NodeAction::Start);
    ledger.cluster.wait_until("the diverged node stops", Duration::from_secs(20), |cluster| {
        let Some(status) = cluster.get_status(node) else { return true };
        assert_eq!(status.counters.installed_snapshot_count, 0);
        false
    });
    check_divergence_detection(&mut ledger.cluster, node);
}

/// No sibling's log has the node's next block, so it rejects no effects.
#[test]
fn replica_whose_history_differs_from_both_siblings_stops_without_a_snapshot() {
    run_custom_scenario(create_short_log_parameters, |ledger| {
        fork_history(ledger, NodeId(2));
        check_exit_without_snapshot(ledger, NodeId(2));
    });
}

/// Restarts nodes 1 and 3, whose new processes have compared no digest with node 2.
fn restart_siblings(ledger: &mut Ledger) {
    for action in [NodeAction::CutPower, NodeAction::Start] {
        for node in [NodeId(1), NodeId(3)] {
            ledger.cluster.apply_to_node(node, action);
        }
    }
}

#[test]
fn restarted_siblings_outvote_a_replica_whose_history_differs() {
    run_custom_scenario(create_short_log_parameters, |ledger| {
        fork_history(ledger, NodeId(2));
        restart_siblings(ledger);
        check_exit_without_snapshot(ledger, NodeId(2));
    });
}

#[test]
fn restarted_siblings_outvote_a_replica_that_rejects_their_effects() {
    run_custom_scenario(create_long_log_parameters, |ledger| {
        ledger.cluster.apply_to_node(NodeId(2), NodeAction::Kill);
        ledger.run_load(Duration::from_secs(4));
        restart_siblings(ledger);
        check_exit_without_snapshot(ledger, NodeId(2));
    });
}

/// Makes node 3 follow node 1 temporarily.
fn copy_later_blocks(ledger: &mut Ledger) {
    let get_copied_block_count =
        |ledger: &Ledger| ledger.cluster.get_status(NodeId(3)).unwrap().counters.copied_block_count;
    let initial_count = get_copied_block_count(ledger);
    set_job_delay(ledger, NodeId(3), Duration::from_millis(400));
    ledger.run_load(Duration::from_secs(8));
    set_job_delay(ledger, NodeId(3), Duration::ZERO);
    ledger.run_load(Duration::from_secs(4));
    assert!(get_copied_block_count(ledger) > initial_count, "node 3 has copied no block");
}

#[test]
fn sibling_that_copied_only_later_blocks_votes_against_a_differing_history() {
    run_custom_scenario(create_short_log_parameters, |ledger| {
        fork_history(ledger, NodeId(2));
        copy_later_blocks(ledger);
        check_exit_without_snapshot(ledger, NodeId(2));
    });
}

#[test]
fn sibling_that_copied_only_later_blocks_votes_for_its_rejected_effects() {
    run_custom_scenario(create_long_log_parameters, |ledger| {
        ledger.cluster.apply_to_node(NodeId(2), NodeAction::Kill);
        ledger.run_load(Duration::from_secs(4));
        copy_later_blocks(ledger);
        check_exit_without_snapshot(ledger, NodeId(2));
    });
}

/// Node 3's checkpoint is newer than its last vote against node 2, which therefore stays disputed.
#[test]
#[should_panic(expected = "waiting until the diverged node stops")]
fn known_bug_sibling_that_restarts_after_a_copy_has_no_vote() {
    run_custom_scenario(create_short_log_parameters, |ledger| {
        fork_history(ledger, NodeId(2));
        copy_later_blocks(ledger);
        restart_siblings(ledger);
        check_exit_without_snapshot(ledger, NodeId(2));
    });
}

/// Node 2 compares its history with node 3's before it receives effects from node 1.
#[test]
fn differing_history_and_rejected_effects_form_a_majority() {
    run_custom_scenario(create_short_log_parameters, |ledger| {
        let stall = NodeAction::SetLaneDelay(Lane::Background, Duration::from_secs(600));
        ledger.cluster.apply_to_node(NodeId(1), stall);
        fork_history(ledger, NodeId(2));
        let links = list_partition_links(&[NodeId(1)], &[NodeId(2)]);
        ledger.cluster.apply_action(Action::BlockLinks(links.clone()));
        ledger.cluster.apply_to_node(NodeId(2), NodeAction::Diverge);
        ledger.cluster.apply_to_node(NodeId(2), NodeAction::Start);
        ledger.cluster.wait_until("node 2 is disputed", Duration::from_secs(20), |cluster| {
            cluster.get_status(NodeId(2)).unwrap().disputed_replica_count > 0
        });
        ledger.cluster.apply_action(Action::UnblockLinks(links));
        check_exit_without_snapshot(ledger, NodeId(2));
    });
}

#[test]
fn digest_of_a_non_voter_does_not_count_towards_the_majority() {
    run_scenario(6, |ledger| {
        ledger.run_load(Duration::from_secs(3));
        let (cluster, shard) = (&mut ledger.cluster, ShardId(0));
        let voters = cluster.get_config().get_placement(shard).replicas.clone();
        let non_voter = cluster.list_nodes().into_iter().find(|node| !voters.contains(node));
        let block = BlockNumber(cluster.get_last_cut_block().0 / 4 * 4 - 4);
        let message = ReplicaMessage::Digest { block, digest: 1 };
        let lineage = None;
        let frame = PeerFrame { lineage, messages: vec![PeerMessage::Replica { shard, message }] };
        for sender in [voters[1], non_voter.unwrap()] {
            cluster.inject_frame(sender, voters[0], &frame);
        }
        cluster.run_for(Duration::from_secs(1));
        assert!(cluster.has_recovered(voters[0]));
    });
}

fn halt_ledger_by_tie(ledger: &mut Ledger) {
    ledger.cluster.apply_to_node(NodeId(3), NodeAction::Kill);
    ledger.cluster.apply_to_node(NodeId(2), NodeAction::Diverge);
    ledger.run_load(Duration::from_secs(6));
    let last_block = ledger.cluster.get_last_cut_block();
    ledger.run_load(Duration::from_secs(4));
    assert_eq!(ledger.cluster.get_last_cut_block(), last_block, "two chains continue");
    for node in [NodeId(1), NodeId(2)] {
        assert_eq!(ledger.cluster.get_status(node).unwrap().serving_replica_count, 0);
    }
}

fn replace_diverged_disk(ledger: &mut Ledger) {
    ledger.cluster.apply_to_node(NodeId(2), NodeAction::EmptyDisk);
    ledger.cluster.apply_to_node(NodeId(2), NodeAction::Start);
}

#[test]
fn undecided_tie_continues_on_one_chain_when_the_third_replica_returns() {
    run_scenario(3, |ledger| {
        halt_ledger_by_tie(ledger);
        let last_block = ledger.cluster.get_last_cut_block();
        ledger.cluster.apply_to_node(NodeId(3), NodeAction::Start);
        for _ in 0..20 {
            let payment = ledger.create_payment();
            ledger.commit_operation(&payment);
        }
        if let Some(status) = ledger.cluster.get_status(NodeId(2)) {
            assert_eq!(status.serving_replica_count, 0);
            assert!(status.finished_block <= last_block, "{status:?}");
        }
        replace_diverged_disk(ledger);
    });
}

#[test]
fn emptying_one_of_two_tied_nodes_ends_the_halt() {
    run_scenario(6, |ledger| {
        let siblings = ledger.cluster.get_config().get_placement(ShardId(0)).replicas.clone();
        assert_eq!(siblings, [1, 2, 3].map(NodeId));
        halt_ledger_by_tie(ledger);
        replace_diverged_disk(ledger);
        let payment = ledger.create_payment();
        ledger.commit_operation(&payment);
    });
}

#[test]
fn tied_replicas_answer_no_client_from_the_first_comparison_on() {
    run_scenario(3, |ledger| {
        ledger.cluster.apply_to_node(NodeId(3), NodeAction::Kill);
        ledger.cluster.apply_to_node(NodeId(2), NodeAction::Diverge);
        ledger.run_load(Duration::from_millis(1500));
        for node in [NodeId(1), NodeId(2)] {
            assert_eq!(ledger.cluster.get_status(node).unwrap().serving_replica_count, 0);
        }
        replace_diverged_disk(ledger);
        ledger.cluster.heal_faults();
    });
}

/// The restarted node hears no digest.
#[test]
fn suspension_survives_a_restart() {
    // With some seeds, the partition keeps the node from registering.
    let registered_count = AtomicU32::new(0);
    run_scenario(6, |ledger| {
        halt_ledger_by_tie(ledger);
        ledger.cluster.apply_to_node(NodeId(1), NodeAction::CutPower);
        ledger.cluster.heal_faults();
        ledger.cluster.apply_action(Action::BlockLinks(list_partition_links(
            &[NodeId(1)],
            &[NodeId(2), NodeId(3)],
        )));
        for _ in 0..100 {
            ledger.cluster.run_for(Duration::from_millis(50));
            assert_eq!(ledger.cluster.get_status(NodeId(1)).unwrap().serving_replica_count, 0);
        }
        let status = ledger.cluster.get_status(NodeId(1)).unwrap();
        assert_eq!(status.disputed_replica_count, status.replica_count);
        registered_count.fetch_add(status.replica_count, Ordering::Relaxed);
        replace_diverged_disk(ledger);
        ledger.cluster.heal_faults();
    });
    assert!(registered_count.into_inner() > 0);
}

/// A restart counts as a copy, and no digest is compared between it and the fault.
#[test]
fn replica_that_diverges_right_after_a_catch_up_stops() {
    run_scenario(3, |ledger| {
        ledger.run_load(Duration::from_secs(1));
        ledger.apply_to_all_nodes(NodeAction::Kill);
        ledger.apply_to_all_nodes(NodeAction::Start);
        ledger.cluster.wait_until("a block is cut", Duration::from_secs(10), |cluster| {
            cluster.get_last_cut_block() > BlockNumber(0)
        });
        let fork_block = ledger.cluster.get_last_cut_block();
        ledger.cluster.apply_to_node(NodeId(2), NodeAction::DivergeAfter(fork_block));
        check_divergence_detection(&mut ledger.cluster, NodeId(2));
    });
}

/// A follower that rejects an executor's effects sends no digest that would contradict them.
#[test]
fn executor_whose_effects_a_sibling_rejects_serves_only_after_a_confirmation() {
    run_scenario(3, |ledger| {
        let (cluster, executor, shard) = (&mut ledger.cluster, NodeId(1), ShardId(0));
        // Only idle blocks have no comparison.
        cluster.run_for(Duration::from_secs(2));
        cluster.wait_until(
            "a block without a comparison ends",
            Duration::from_secs(5),
            |cluster| cluster.get_status(executor).unwrap().finished_block.0 % 4 == 2,
        );
        let block = cluster.get_status(executor).unwrap().finished_block;
        let message = ReplicaMessage::Disagreement { block };
        let frame =
            PeerFrame { lineage: None, messages: vec![PeerMessage::Replica { shard, message }] };
        cluster.inject_frame(NodeId(2), executor, &frame);
        cluster.run_for(Duration::from_millis(20));
        let status = cluster.get_status(executor).unwrap();
        assert_eq!((status.counters.digest_tie_count, status.disputed_replica_count), (1, 1));
        assert_eq!(status.serving_replica_count, status.replica_count - 1);
        cluster.run_for(Duration::from_secs(1));
        assert!(cluster.has_recovered(executor));
    });
}

/// Submits a payment of `shard` to `node`, and returns it with the index of its call.
fn start_payment(ledger: &mut Ledger, node: NodeId, shard: ShardId) -> (Operation, usize) {
    let shard_count = ledger.cluster.get_config().get_shard_count();
    let mut payments = std::iter::repeat_with(|| ledger.create_payment());
    let payment = payments.find(|it| shard_count.get_payment_shard(it.id) == shard).unwrap();
    let client = ledger.add_client(ledger.cluster.get_record(node).row, Duration::from_secs(30));
    let call_index = ledger.cluster.get_calls().len();
    ledger.cluster.start_call(client, Call::Submit(vec![payment.clone()]));
    (payment, call_index)
}

fn has_result(ledger: &Ledger, call_index: usize) -> bool {
    !ledger.cluster.get_calls()[call_index].results.is_empty()
}

/// The fault starts in each phase of the comparisons that older rules make.
#[test]
fn diverged_replica_gives_no_outcome_while_the_third_is_down() {
    run_scenario(3, |ledger| {
        ledger.cluster.apply_to_node(NodeId(3), NodeAction::Kill);
        ledger.run_load(Duration::from_secs(2));
        let phase = ledger.seed % 4;
        ledger.cluster.wait_until("the phase begins", Duration::from_secs(5), |cluster| {
            cluster.get_last_cut_block().0 % 4 == phase
        });
        ledger.cluster.wait_for_all_calls();
        ledger.cluster.apply_to_node(NodeId(2), NodeAction::Diverge);
        let calls = [1, 2].map(|node| start_payment(ledger, NodeId(node), ShardId(0)).1);
        ledger.cluster.run_for(Duration::from_secs(5));
        assert!(!calls.iter().any(|&call| has_result(ledger, call)), "a tied replica has answered");
        replace_diverged_disk(ledger);
        ledger.cluster.heal_faults();
    });
}

/// The watermark has not passed the block that differs, so the third replica executes it.
#[test]
fn third_replica_outvotes_the_diverged_one_when_it_returns() {
    run_scenario(3, |ledger| {
        ledger.cluster.apply_to_node(NodeId(3), NodeAction::Kill);
        ledger.run_load(Duration::from_secs(2) + Duration::from_millis(200) * ledger.seed as u32);
        ledger.cluster.wait_for_all_calls();
        ledger.cluster.run_for(Duration::from_millis(50));
        let fork_block = ledger.cluster.get_status(NodeId(2)).unwrap().finished_block;
        ledger.cluster.apply_to_node(NodeId(2), NodeAction::DivergeAfter(fork_block));
        ledger.run_load(Duration::from_secs(8));
        let watermark = ledger.cluster.get_status(NodeId(1)).unwrap().watermark;
        assert!(watermark <= fork_block, "watermark {watermark} is after block {fork_block}");
        ledger.cluster.apply_to_node(NodeId(3), NodeAction::Start);
        check_divergence_detection(&mut ledger.cluster, NodeId(2));
    });
}

/// Without node 3, only the tied nodes 1 and 2 could supply the rounds that node 6 needs.
#[test]
fn returning_row_uses_no_round_on_which_the_tied_rows_differ() {
    run_scenario(6, |ledger| {
        for node in [3, 6] {
            ledger.cluster.apply_to_node(NodeId(node), NodeAction::Kill);
        }
        ledger.run_load(Duration::from_secs(2));
        ledger.cluster.wait_for_all_calls();
        ledger.cluster.run_for(Duration::from_millis(50));
        let fork_block = ledger.cluster.get_status(NodeId(5)).unwrap().finished_block;
        let diverged_row = [2, 5].map(NodeId);
        for node in diverged_row {
            ledger.cluster.apply_to_node(node, NodeAction::DivergeAfter(fork_block));
        }
        ledger.run_load(Duration::from_secs(4));
        ledger.cluster.apply_to_node(NodeId(6), NodeAction::Start);
        ledger.cluster.run_for(Duration::from_secs(8));
        assert!(ledger.cluster.get_status(NodeId(5)).is_some(), "a tied row's rounds decided");
        ledger.cluster.apply_to_node(NodeId(3), NodeAction::Start);
        ledger.cluster.wait_until("the diverged row stops", Duration::from_secs(20), |cluster| {
            diverged_row.iter().all(|&node| cluster.get_status(node).is_none())
        });
        for node in diverged_row {
            ledger.cluster.apply_to_node(node, NodeAction::EmptyDisk);
        }
        ledger.cluster.heal_faults();
    });
}

/// Returns whether `node` gives the outcome of a payment whose block only it has executed: to the
/// caller, to a lookup, or to a repeat.
fn is_unverified_outcome_visible(ledger: &mut Ledger, node: NodeId) -> bool {
    let shard = ShardId(0);
    let (payment, call) = start_payment(ledger, node, shard);
    ledger.cluster.run_for(Duration::from_millis(500));
    let block = BlockSelector::AtLeast(BlockNumber(0));
    let lookup = Request::Query { shard, block, query: Query::FindPayments(vec![payment.id]) };
    let requests = [lookup, ledger.create_submit_request(payment)];
    let responses = ledger.cluster.send_requests(requests.map(|request| (node, request)).into());
    let is_answer = |response| !matches!(response, None | Some(Response::Rejected(_)));
    responses.into_iter().any(is_answer) || has_result(ledger, call)
}

#[test]
fn outcome_is_invisible_until_a_second_replica_has_computed_it() {
    run_scenario(3, |ledger| {
        ledger.cluster.apply_to_node(NodeId(3), NodeAction::Kill);
        ledger.run_load(Duration::from_secs(2));
        ledger.cluster.wait_for_all_calls();
        let stall = NodeAction::SetLaneDelay(Lane::Compute, Duration::from_secs(1 << 20));
        ledger.cluster.apply_to_node(NodeId(1), stall);
        assert!(!is_unverified_outcome_visible(ledger, NodeId(2)));
        // A restart ends the stalled job.
        ledger.cluster.apply_to_node(NodeId(1), NodeAction::Kill);
        ledger.cluster.heal_faults();
    });
}

/// Node 3 fails `outage_duration` before node 2 diverges. Only nodes 5 and 6 execute shard 5, and both
/// need the rounds of node 2.
fn check_rows_with_a_common_sender(outage_duration: Duration) {
    run_scenario(6, |ledger| {
        ledger.cluster.apply_to_node(NodeId(3), NodeAction::Kill);
        ledger.run_load(outage_duration);
        ledger.cluster.wait_for_all_calls();
        let stall = NodeAction::SetLaneDelay(Lane::Compute, Duration::from_secs(1 << 20));
        ledger.cluster.apply_to_node(NodeId(4), stall);
        ledger.cluster.apply_to_node(NodeId(2), NodeAction::Diverge);
        let (_, call) = start_payment(ledger, NodeId(5), ShardId(5));
        ledger.cluster.run_for(Duration::from_secs(2));
        assert!(!has_result(ledger, call), "both replicas have used the diverged node's rounds");
        let status = ledger.cluster.get_status(NodeId(1)).unwrap();
        assert!(status.counters.digest_tie_count > 0, "the different rounds raised no alert");
        ledger.cluster.apply_to_node(NodeId(4), NodeAction::Kill);
        replace_diverged_disk(ledger);
        ledger.cluster.heal_faults();
    });
}

#[test]
fn rounds_of_a_diverged_substitute_reach_no_second_row() {
    check_rows_with_a_common_sender(Duration::from_secs(2));
}

/// The routes of the payment's block have no substitution yet.
#[test]
fn rounds_of_a_diverged_node_reach_no_subscriber_in_a_second_row() {
    check_rows_with_a_common_sender(Duration::ZERO);
}

/// The executor's wrong decisions fit the follower's balances, so the follower shares its chain.
#[test]
#[should_panic(expected = "known-4: the watermark has passed unchecked blocks")]
fn known_bug_needed_follower_votes_for_unchecked_decisions() {
    run_custom_scenario(crate::followers::create_parameters, |ledger| {
        let [follower, failed_node, executor] = crate::followers::create_follower(ledger);
        set_job_delay(ledger, follower, Duration::from_millis(400));
        ledger.run_load(Duration::from_secs(3));
        ledger.cluster.apply_to_node(failed_node, NodeAction::Kill);
        ledger.run_load(Duration::from_secs(2));
        let fork_block = ledger.cluster.get_last_cut_block();
        for node in [executor, follower] {
            ledger.cluster.apply_to_node(node, NodeAction::Diverge);
        }
        let count_executions = |ledger: &Ledger| {
            ledger.cluster.get_status(follower).unwrap().counters.executed_block_count
        };
        let execution_count = count_executions(ledger);
        ledger.run_load(Duration::from_secs(3));
        let watermark = ledger.cluster.get_status(executor).unwrap().watermark;
        assert!(
            watermark <= fork_block || count_executions(ledger) > execution_count,
            "known-4: the watermark has passed unchecked blocks"
        );
        for node in [executor, follower] {
            ledger.cluster.apply_to_node(node, NodeAction::EndDivergence);
        }
        ledger.cluster.heal_faults();
    });
}
