//! No result depends on a machine that miscomputes, and only its row exits.

use std::time::Duration;

use mergeledger_node::Lane;
use mergeledger_node::planted_bugs::{PlantedBug, plant_bug};
use mergeledger_protocol::client::{BlockSelector, Query, Request, Response};
use mergeledger_protocol::digest::ShardDigest;
use mergeledger_protocol::peer::{PeerFrame, PeerMessage, ReplicaMessage};
use mergeledger_simulator::{
    Action, Call, ClusterParameters, Miscomputation, NodeAction, list_partition_links,
};
use mergeledger_types::{BlockNumber, NodeId, Operation, ShardId};

use crate::ledger::both_settings::{run_custom_scenario, run_scenario};
use crate::ledger::{Ledger, OPENING_BALANCE, assert_scenario_fails, create_leg, timer_cuts};
use crate::routes::set_job_delay;

pub const WRONG_REFERENCE: NodeAction = NodeAction::Miscompute(Some(Miscomputation::Reference));
const WRONG_AMOUNT: NodeAction = NodeAction::Miscompute(Some(Miscomputation::Amount));

fn check_miscomputations(ledger: &mut Ledger) {
    for fault in [WRONG_REFERENCE, WRONG_AMOUNT] {
        ledger.cluster.wait_until_healthy();
        ledger.run_load(Duration::from_secs(1));
        ledger.cluster.apply_to_node(NodeId(2), fault);
        ledger.cluster.check_divergence_detection(NodeId(2));
    }
}

#[test]
fn diverged_replica_stops_while_executing() {
    run_scenario(3, check_miscomputations);
}

#[test]
fn ignored_committed_digest_fails_the_divergence_check() {
    assert_scenario_fails(
        "has not stopped",
        |seed| ClusterParameters::new(3, 3, 6, seed),
        |ledger| {
            plant_bug(PlantedBug::CommittedDigestIsIgnored);
            check_miscomputations(ledger);
        },
    );
}

#[test]
fn wrong_digests_of_all_other_nodes_stop_no_replica() {
    run_scenario(6, |ledger| {
        ledger.run_load(Duration::from_secs(3));
        let (cluster, shard) = (&mut ledger.cluster, ShardId(0));
        let node = cluster.get_config().get_placement(shard).replicas[0];
        let message = ReplicaMessage::Digest {
            block: cluster.get_last_cut_block(),
            digest: ShardDigest { effects: 1, state: 1 },
        };
        let frame =
            PeerFrame { lineage: None, messages: vec![PeerMessage::Replica { shard, message }] };
        for sender in cluster.list_nodes().into_iter().filter(|&sender| sender != node) {
            cluster.inject_frame(sender, node, &frame);
        }
        cluster.run_for(Duration::from_secs(1));
        assert!(cluster.has_recovered(node));
    });
}

fn halt_ledger_by_tie(ledger: &mut Ledger) {
    ledger.cluster.apply_to_node(NodeId(3), NodeAction::Kill);
    ledger.cluster.apply_to_node(NodeId(2), WRONG_REFERENCE);
    ledger.run_load(Duration::from_secs(6));
    let last_block = ledger.cluster.get_last_cut_block();
    ledger.run_load(Duration::from_secs(4));
    assert_eq!(ledger.cluster.get_last_cut_block(), last_block, "two chains continue");
    for node in [NodeId(1), NodeId(2)] {
        let status = ledger.cluster.get_status(node).unwrap();
        assert!(status.disputed_replica_count > 0 && !status.is_serving, "{status:?}");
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
        ledger.cluster.apply_to_node(NodeId(3), NodeAction::Start);
        for _ in 0..20 {
            let payment = ledger.create_payment();
            ledger.commit_operation(&payment);
        }
        assert!(ledger.cluster.has_diverged(NodeId(2)));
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
        ledger.cluster.apply_to_node(NodeId(2), WRONG_REFERENCE);
        ledger.run_load(Duration::from_millis(1500));
        for node in [NodeId(1), NodeId(2)] {
            let status = ledger.cluster.get_status(node).unwrap();
            assert!(status.disputed_replica_count > 0 && !status.is_serving, "{status:?}");
        }
        replace_diverged_disk(ledger);
        ledger.cluster.heal_faults();
    });
}

#[test]
fn tie_survives_a_restart() {
    run_scenario(6, |ledger| {
        halt_ledger_by_tie(ledger);
        let last_block = ledger.cluster.get_last_cut_block();
        for node in [NodeId(1), NodeId(2)] {
            ledger.cluster.apply_to_node(node, NodeAction::CutPower);
            ledger.cluster.apply_to_node(node, NodeAction::Start);
            ledger.cluster.run_for(Duration::from_secs(5));
            assert!(ledger.cluster.get_status(node).unwrap().disputed_replica_count > 0);
            assert_eq!(ledger.cluster.get_last_cut_block(), last_block);
        }
        replace_diverged_disk(ledger);
    });
}

/// The restarted node hears no digest of its sibling. Odd seeds restart the one that has miscomputed.
fn check_restart_of_tied_node_in_partition(ledger: &mut Ledger, bug: Option<PlantedBug>) {
    let node = NodeId(1 + ledger.seed as u32 % 2);
    halt_ledger_by_tie(ledger);
    let watermark = ledger.cluster.get_status(node).unwrap().watermark;
    ledger.cluster.apply_to_node(node, NodeAction::CutPower);
    bug.into_iter().for_each(plant_bug);
    let links = list_partition_links(&[NodeId(1)], &[NodeId(2)]);
    ledger.cluster.apply_action(Action::BlockLinks(links));
    ledger.cluster.apply_to_node(node, NodeAction::Start);
    let config = ledger.cluster.get_config();
    let mut shards = Vec::from_iter(config.get_shard_count().iter_shards());
    shards.retain(|&shard| config.get_placement(shard).replicas.contains(&node));
    let create_request = |&shard: &ShardId| {
        let block = BlockSelector::AtLeast(watermark + 2);
        (node, Request::Query { shard, block, query: Query::ReadAccounts(Vec::new()) })
    };
    let end_time = ledger.cluster.get_time() + Duration::from_secs(5);
    while ledger.cluster.get_time() < end_time {
        for response in ledger.cluster.send_requests(shards.iter().map(create_request).collect()) {
            let is_answer = matches!(response, Some(Response::Answer { .. }));
            assert!(!is_answer, "the tied node has answered: {response:?}");
        }
        ledger.cluster.run_for(Duration::from_millis(50));
    }
    replace_diverged_disk(ledger);
    ledger.cluster.heal_faults();
}

#[test]
fn tied_node_answers_no_read_of_a_disputed_block_after_a_restart_in_a_partition() {
    run_scenario(6, |ledger| check_restart_of_tied_node_in_partition(ledger, None));
}

#[test]
fn tied_node_that_trusts_its_own_execution_answers_after_a_restart_in_a_partition() {
    assert_scenario_fails(
        "the tied node has answered",
        |seed| ClusterParameters::new(6, 3, 6, seed),
        |ledger| {
            let bug = PlantedBug::OneExecutionIsVerified;
            check_restart_of_tied_node_in_partition(ledger, Some(bug));
        },
    );
}

#[test]
fn replica_that_diverges_right_after_a_catch_up_stops() {
    run_scenario(3, |ledger| {
        ledger.run_load(Duration::from_secs(1));
        ledger.apply_to_all_nodes(NodeAction::Kill);
        ledger.apply_to_all_nodes(NodeAction::Start);
        ledger.cluster.wait_until("a block is cut", Duration::from_secs(10), |cluster| {
            cluster.get_last_cut_block() > BlockNumber(0)
        });
        ledger.cluster.apply_to_node(NodeId(2), WRONG_REFERENCE);
        ledger.cluster.check_divergence_detection(NodeId(2));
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

/// The correct replica refuses the overdraft, and the other one commits a smaller amount.
#[test]
fn diverged_replica_gives_no_outcome_while_the_third_is_down() {
    run_scenario(3, |ledger| {
        ledger.cluster.apply_to_node(NodeId(3), NodeAction::Kill);
        ledger.run_load(Duration::from_secs(2));
        ledger.cluster.wait_for_all_calls();
        ledger.cluster.apply_to_node(NodeId(2), WRONG_AMOUNT);
        let call = start_overdraft(ledger, NodeId(1 + ledger.seed as u32 % 2));
        ledger.cluster.run_for(Duration::from_secs(5));
        assert!(!has_result(ledger, call), "a tied replica has answered");
        replace_diverged_disk(ledger);
    });
}

/// Submits a payment of one unit more than the balance to `node`, and returns the index of its call.
fn start_overdraft(ledger: &mut Ledger, node: NodeId) -> usize {
    let config = ledger.cluster.get_config();
    let get_placement = |id| config.get_placement(config.get_shard_count().get_payment_shard(id));
    let mut payments =
        std::iter::repeat_with(|| ledger.create_operation(create_leg(0, 1, OPENING_BALANCE + 1)));
    let payment = payments.find(|it| get_placement(it.id).replicas.contains(&node)).unwrap();
    let client = ledger.add_client(ledger.cluster.get_record(node).row, Duration::from_secs(30));
    ledger.cluster.start_call(client, Call::Submit(vec![payment]))
}

/// The watermark has not passed the block that differs, so the third replica executes it.
#[test]
fn third_replica_outvotes_the_diverged_one_when_it_returns() {
    run_scenario(3, |ledger| {
        ledger.cluster.apply_to_node(NodeId(3), NodeAction::Kill);
        ledger.run_load(Duration::from_secs(2) + Duration::from_millis(200) * ledger.seed as u32);
        ledger.cluster.wait_for_all_calls();
        ledger.cluster.run_for(Duration::from_millis(50));
        // The first payment of the load can miss one cut.
        let fork_block = ledger.cluster.get_last_cut_block() + 1;
        ledger.cluster.apply_to_node(NodeId(2), WRONG_REFERENCE);
        ledger.run_load(Duration::from_secs(8));
        let watermark = ledger.cluster.get_status(NodeId(1)).unwrap().watermark;
        assert!(watermark <= fork_block, "watermark {watermark} is after block {fork_block}");
        ledger.cluster.apply_to_node(NodeId(3), NodeAction::Start);
        ledger.cluster.check_divergence_detection(NodeId(2));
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

        let diverged_row = [2, 5].map(NodeId);
        for node in diverged_row {
            ledger.cluster.apply_to_node(node, WRONG_AMOUNT);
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
    timer_cuts::run_scenario(6, |ledger| {
        ledger.cluster.apply_to_node(NodeId(3), NodeAction::Kill);
        ledger.run_load(outage_duration);
        ledger.cluster.wait_for_all_calls();
        let stall = NodeAction::SetLaneDelay(Lane::Compute, Duration::from_secs(1 << 20));
        ledger.cluster.apply_to_node(NodeId(4), stall);
        ledger.cluster.apply_to_node(NodeId(2), WRONG_AMOUNT);
        start_payment(ledger, NodeId(2), ShardId(0));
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

/// known-4. The executor's wrong effects would fit the follower's balances.
#[test]
fn needed_follower_executes_and_does_not_confirm_a_wrong_decision() {
    run_custom_scenario(crate::followers::create_parameters, |ledger| {
        let [follower, failed_node, executor] = crate::followers::create_follower(ledger);
        set_job_delay(ledger, follower, Duration::from_millis(400));
        ledger.run_load(Duration::from_secs(3));
        ledger.cluster.apply_to_node(failed_node, NodeAction::Kill);
        ledger.run_load(Duration::from_secs(2));
        ledger.cluster.wait_for_all_calls();
        ledger.cluster.apply_to_node(executor, WRONG_AMOUNT);
        let call = start_overdraft(ledger, executor);
        ledger.cluster.run_for(Duration::from_secs(20));
        assert!(!has_result(ledger, call), "one execution has decided the payment");
        set_job_delay(ledger, follower, Duration::ZERO);
        ledger.cluster.apply_to_node(failed_node, NodeAction::Start);
        ledger.cluster.check_divergence_detection(executor);
        ledger.cluster.set_disk_replacement(true);
        assert_eq!(ledger.read_balance(0), OPENING_BALANCE);
    });
}
