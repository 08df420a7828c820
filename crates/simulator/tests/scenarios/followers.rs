//! A slow node applies its siblings' effects. Each scenario has a planted bug that it must catch.

use std::time::Duration;

use mergeledger_node::planted_bugs::{PlantedBug, plant_bug};
use mergeledger_node::{Lane, NodeLimits};
use mergeledger_protocol::config::AdminCommand;
use mergeledger_simulator::{
    Action, ClusterParameters, NORMAL_LATENCY, NodeAction, list_partition_links,
};
use mergeledger_types::{BlockNumber, NodeId, ShardId};

use crate::divergence::WRONG_REFERENCE;
use crate::known_bugs::run_contended_block;
use crate::ledger::{
    Ledger, OPENING_BALANCE, assert_scenario_fails, run_custom_scenario, run_scenario,
};
use crate::routes::{
    SLOW_JOB_DELAY, choose_node, list_replicas, set_job_delay, wait_for_substitution,
};

/// The default limits retain the log, so no snapshot replaces the copying of blocks.
pub fn create_parameters(seed: u64) -> ClusterParameters {
    ClusterParameters { limits: NodeLimits::default(), ..ClusterParameters::new(12, 3, 8, seed) }
}

fn assert_bug_is_caught(bug: PlantedBug, expected_message: &str, scenario: fn(&mut Ledger)) {
    assert_scenario_fails(expected_message, create_parameters, |ledger| {
        plant_bug(bug);
        scenario(ledger);
    });
}

/// Returns the follower, a sibling that does not lead the sequencer, and the other sibling.
pub fn create_follower(ledger: &mut Ledger) -> [NodeId; 3] {
    let mut replicas = list_replicas(&ledger.cluster, choose_node(ledger));
    set_job_delay(ledger, replicas[0], SLOW_JOB_DELAY);
    wait_for_substitution(ledger, &replicas[..1], Duration::from_secs(5));
    ledger.run_load(Duration::from_secs(1));
    replicas[1..].sort_by_key(|&node| Some(node) == ledger.cluster.find_leader());
    replicas.try_into().unwrap()
}

fn assert_watermark_advances(ledger: &mut Ledger, node: NodeId) {
    let get_watermark =
        |ledger: &Ledger| -> BlockNumber { ledger.cluster.get_status(node).unwrap().watermark };
    let start_block = get_watermark(ledger);
    ledger.run_load(Duration::from_secs(8));
    let end_block = get_watermark(ledger);
    assert!(end_block > start_block + 20, "the watermark stalled: {start_block} to {end_block}");
}

#[test]
fn follower_neither_executes_nor_fetches_blocks() {
    run_custom_scenario(create_parameters, |ledger| {
        let [follower, ..] = create_follower(ledger);
        let before = ledger.cluster.get_status(follower).unwrap().counters;
        let first_call = ledger.cluster.get_calls().len();
        ledger.cluster.take_frame_counts();
        ledger.run_load(Duration::from_secs(4));
        let after = ledger.cluster.get_status(follower).unwrap().counters;
        assert_eq!(after.executed_block_count, before.executed_block_count);
        assert!(after.copied_block_count >= before.copied_block_count + 2 * 19);
        let counts = ledger.cluster.take_frame_counts();
        assert_eq!(counts.iter().map(|counts| counts.block_request_count).sum::<u64>(), 0);
        assert!(ledger.measure_max_latency(first_call) < NORMAL_LATENCY);
    });
}

/// The executor still reports, so the leader has no reason to end the following.
fn stall_executor(ledger: &mut Ledger) {
    let [follower, executor, _] = create_follower(ledger);
    let mut nodes = ledger.cluster.list_nodes();
    nodes.retain(|&node| Some(node) != ledger.cluster.find_leader());
    ledger.cluster.apply_action(Action::BlockLinks(list_partition_links(&[executor], &nodes)));
    assert_watermark_advances(ledger, follower);
}

#[test]
fn follower_executes_on_its_own_timeout() {
    run_custom_scenario(create_parameters, stall_executor);
}

#[test]
fn follower_without_a_timeout_fails_the_watermark_check() {
    assert_bug_is_caught(PlantedBug::FollowerHasNoTimeout, "the watermark stalled", stall_executor);
}

#[test]
fn executors_without_a_link_verify_each_other_through_the_watermark() {
    run_custom_scenario(create_parameters, |ledger| {
        let [follower, first, second] = create_follower(ledger);
        set_job_delay(ledger, follower, Duration::from_millis(400));
        ledger.cluster.apply_action(Action::BlockLinks(list_partition_links(&[first], &[second])));
        ledger.run_load(Duration::from_secs(3));
        let first_call = ledger.cluster.get_calls().len();
        assert_watermark_advances(ledger, first);
        let latency = ledger.measure_max_latency(first_call);
        assert!(latency < NORMAL_LATENCY, "latency {latency:?}");
    });
}

#[test]
fn executors_without_a_link_keep_the_normal_latency_with_short_blocks() {
    let create_parameters = |seed| {
        let mut parameters = ClusterParameters::new(3, 3, 4, seed);
        parameters.limits = NodeLimits::default();
        parameters.genesis.block_interval = Duration::from_millis(100);
        parameters
    };
    run_custom_scenario(create_parameters, |ledger| {
        let [follower, first, second] = create_follower(ledger);
        set_job_delay(ledger, follower, Duration::from_millis(400));
        ledger.cluster.apply_action(Action::BlockLinks(list_partition_links(&[first], &[second])));
        ledger.run_load(Duration::from_secs(3));
        let first_call = ledger.cluster.get_calls().len();
        ledger.run_load(Duration::from_secs(8));
        let latency = ledger.measure_max_latency(first_call);
        assert!(latency < NORMAL_LATENCY, "a payment took {latency:?}");
    });
}

/// Requires that the watermark passes no block that `slow_node` has not executed, and keeps pace
/// again once that node is fast.
fn assert_watermark_waits_and_resumes(ledger: &mut Ledger, slow_node: NodeId) {
    let start_block = ledger.cluster.get_last_cut_block();
    let mut copied_block_count = None;
    for step in 0..300 {
        if step == 110 {
            set_job_delay(ledger, slow_node, Duration::ZERO);
        }
        ledger.run_load(Duration::from_millis(100));
        let status = ledger.cluster.get_status(slow_node).unwrap();
        assert!(status.watermark <= status.finished_block.max(start_block), "{status:?}");
        if status.watermark > start_block + 8 && step < 110 {
            let count = status.counters.copied_block_count;
            assert_eq!(*copied_block_count.get_or_insert(count), count);
        }
    }
    assert_watermark_advances(ledger, slow_node);
}

#[test]
fn needed_follower_executes_beside_two_executors_of_five_rows() {
    let create_parameters = |seed| ClusterParameters {
        limits: NodeLimits::default(),
        ..ClusterParameters::new(10, 5, 4, seed)
    };
    run_custom_scenario(create_parameters, |ledger| {
        let replicas = list_replicas(&ledger.cluster, choose_node(ledger));
        set_job_delay(ledger, replicas[0], Duration::from_millis(600));
        wait_for_substitution(ledger, &replicas[..1], Duration::from_secs(8));
        replicas[1..3]
            .iter()
            .for_each(|&node| ledger.cluster.apply_to_node(node, NodeAction::Kill));
        assert_watermark_waits_and_resumes(ledger, replicas[0]);
    });
}

fn catch_up_from_one_sibling(ledger: &mut Ledger) {
    let [follower, executor, survivor] = create_follower(ledger);
    ledger.cluster.apply_to_node(follower, NodeAction::Pause);
    ledger.run_load(Duration::from_secs(4));
    ledger.cluster.apply_to_node(executor, NodeAction::Kill);
    ledger.cluster.apply_to_node(follower, NodeAction::Kill);
    ledger.cluster.apply_to_node(follower, NodeAction::Start);
    assert_watermark_advances(ledger, survivor);
}

#[test]
fn one_source_suffices_at_or_below_the_watermark() {
    run_custom_scenario(create_parameters, catch_up_from_one_sibling);
}

#[test]
fn copy_that_needs_all_siblings_fails_the_watermark_check() {
    let bug = PlantedBug::CopyNeedsAllSiblings;
    assert_bug_is_caught(bug, "the watermark stalled", catch_up_from_one_sibling);
}

/// The other executor loses its disk, so the blocks of the outage survive only on the former follower.
#[test]
fn blocks_wait_for_a_needed_follower_and_survive_the_loss_of_the_other_executor() {
    run_custom_scenario(create_parameters, |ledger| {
        let [follower, failed_node, executor] = create_follower(ledger);
        set_job_delay(ledger, follower, Duration::from_secs(5));
        ledger.run_load(Duration::from_secs(3));
        ledger.cluster.apply_to_node(failed_node, NodeAction::Kill);
        assert_watermark_waits_and_resumes(ledger, follower);
        let payment = ledger.create_payment();
        ledger.commit_operation(&payment);
        ledger.run_load(Duration::from_millis(600));
        ledger.cluster.apply_to_node(executor, NodeAction::EmptyDisk);
        ledger.cluster.apply_to_node(follower, NodeAction::CutPower);
        ledger.cluster.heal_faults();
        ledger.cluster.wait_until_healthy();
        assert_eq!(ledger.read_balance(0), OPENING_BALANCE - 1);
    });
}

/// Removes `source`, and returns once its replica of shard 0 is leaving.
fn switch_replica(ledger: &mut Ledger, source: NodeId) {
    ledger.cluster.decommission_node(source);
    ledger.cluster.run_command(ledger.client, AdminCommand::RemoveNode(source));
    while ledger.cluster.get_config().get_placement(ShardId(0)).leaving.is_none() {
        ledger.cluster.run_for(Duration::from_millis(1));
        assert!(ledger.cluster.get_time() < Duration::from_secs(60), "the move did not switch");
    }
}

fn wait_for_removal(ledger: &mut Ledger, source: NodeId) {
    ledger.cluster.wait_until("the source is removed", Duration::from_secs(60), |cluster| {
        cluster.get_config().find_node(source).is_none()
    });
    ledger.cluster.apply_to_node(source, NodeAction::Destroy);
}

/// The follower misses blocks, and can fetch none. The destination of a move fails at the switch.
fn switch_beside_follower_with_gap(ledger: &mut Ledger) {
    let shard = ShardId(0);
    let [source, follower, executor] =
        ledger.cluster.get_config().get_placement(shard).replicas.clone().try_into().unwrap();
    ledger.cluster.apply_to_node(follower, NodeAction::Pause);
    ledger.run_load(Duration::from_secs(3));
    switch_replica(ledger, source);
    let destination = ledger.cluster.get_config().get_placement(shard).replicas[0];
    ledger.cluster.apply_to_node(destination, NodeAction::Kill);
    let stall = NodeAction::SetLaneDelay(Lane::Transfer, Duration::from_secs(600));
    for node in [source, executor] {
        ledger.cluster.apply_to_node(node, stall);
    }
    ledger.cluster.apply_to_node(follower, NodeAction::Resume);
    ledger.run_load(Duration::from_secs(5));

    // A restart ends the stalled job.
    ledger.cluster.apply_to_node(executor, NodeAction::Kill);
    ledger.cluster.heal_faults();
    wait_for_removal(ledger, source);
}

#[test]
fn follower_with_a_gap_does_not_finish_a_move() {
    run_custom_scenario(create_parameters, switch_beside_follower_with_gap);
}

fn finish_move_with_slow_logs(ledger: &mut Ledger) {
    let source = ledger.cluster.get_config().get_placement(ShardId(0)).replicas[0];
    switch_replica(ledger, source);
    ledger.apply_to_all_nodes(NodeAction::SetLaneDelay(Lane::Log, Duration::from_secs(2)));
    wait_for_removal(ledger, source);
}

#[test]
fn move_waits_for_synced_blocks() {
    run_custom_scenario(create_parameters, finish_move_with_slow_logs);
}

#[test]
fn report_before_the_fsync_fails_the_deletion_check() {
    assert_bug_is_caught(
        PlantedBug::ReportPrecedesFsync,
        "early deletion",
        finish_move_with_slow_logs,
    );
}

fn diverge_executor(ledger: &mut Ledger) {
    let [_, executor, _] = create_follower(ledger);
    ledger.cluster.apply_to_node(executor, WRONG_REFERENCE);
    ledger.run_load(Duration::from_secs(2));
    ledger.cluster.check_divergence_detection(executor);
}

#[test]
fn follower_breaks_a_tie_by_executing() {
    run_custom_scenario(create_parameters, diverge_executor);
}

/// The pause is longer than messages are otherwise retained.
fn diverge_executor_beside_paused_follower(ledger: &mut Ledger) {
    let [follower, executor, _] = create_follower(ledger);
    ledger.cluster.apply_to_node(follower, NodeAction::Pause);
    ledger.cluster.apply_to_node(executor, WRONG_REFERENCE);
    ledger.run_load(Duration::from_millis(1500));
    ledger.cluster.apply_to_node(follower, NodeAction::Resume);
    ledger.cluster.check_divergence_detection(executor);
}

#[test]
fn tie_retains_the_messages_for_a_late_follower() {
    run_custom_scenario(create_parameters, diverge_executor_beside_paused_follower);
}

/// The leader slows down while a sibling still follows after a pause.
fn check_slow_leader_beside_follower(node_count: u32, pause_millis: u64, slowdowns: &[u32]) {
    for &slowdown in slowdowns {
        run_scenario(node_count, |ledger| {
            let leader = ledger.cluster.find_leader().unwrap();
            let follower = list_replicas(&ledger.cluster, leader)[1];
            for (action, millis) in
                [(NodeAction::Pause, pause_millis), (NodeAction::Resume, 250 * ledger.seed)]
            {
                ledger.cluster.apply_to_node(follower, action);
                ledger.run_load(Duration::from_millis(millis));
            }
            ledger.cluster.wait_until_healthy();
            let first_call = ledger.cluster.get_calls().len();
            ledger.cluster.apply_to_node(leader, NodeAction::SetSlowdown(slowdown));
            (0..20).for_each(|_| run_contended_block(ledger));
            let latency = ledger.measure_max_latency(first_call);
            assert!(latency <= Duration::from_millis(2800), "a payment took {latency:?}");
        });
    }
}

/// The trigger of sweep-4.
#[test]
fn slow_leader_beside_a_follower_keeps_the_outage_latency() {
    for node_count in [3, 5] {
        check_slow_leader_beside_follower(node_count, 2000, &[600, 899, 1400, 2108, 3000, 5000]);
    }
}

/// sweep-4
#[test]
fn slow_leader_beside_a_follower_keeps_the_outage_latency_after_any_pause() {
    for (node_count, pause_millis) in [(3, 1000), (3, 3500), (5, 1000), (5, 3500)] {
        check_slow_leader_beside_follower(
            node_count,
            pause_millis,
            &[700, 899, 1400, 1800, 2108, 2600],
        );
    }
}

/// sweep-4. The follower needs a snapshot, so no second executor exists until it has one.
#[test]
#[should_panic(expected = "a payment took")]
fn known_bug_slow_leader_beside_a_follower_keeps_the_outage_latency_after_a_long_pause() {
    check_slow_leader_beside_follower(5, 5000, &[600, 800, 1100, 1600, 3000, 5000]);
}

/// known-16. Node 3 votes in the sequencer again, but needs over 10 s for the blocks that it missed.
#[test]
#[should_panic(expected = "a payment waited for the recovery")]
fn known_bug_failure_during_a_recovery_does_not_halt_commits() {
    run_scenario(3, |ledger| {
        let [failing_node, recovering_node] = [NodeId(2), NodeId(3)];
        ledger.cluster.apply_to_node(recovering_node, NodeAction::Kill);
        ledger.run_load(Duration::from_secs(30));
        let set_delay =
            |seconds| NodeAction::SetLaneDelay(Lane::Recovery, Duration::from_secs(seconds));
        ledger.cluster.apply_to_node(recovering_node, NodeAction::Start);
        ledger.cluster.apply_to_node(recovering_node, set_delay(20));
        ledger.run_load(Duration::from_secs(3));
        ledger.cluster.apply_to_node(failing_node, NodeAction::Kill);
        let (first_call, first_cut) =
            (ledger.cluster.get_calls().len(), ledger.cluster.get_last_cut_block());
        ledger.run_load(Duration::from_secs(10));
        assert!(ledger.cluster.get_last_cut_block() > first_cut, "the sequencer has no quorum");
        ledger.cluster.apply_to_node(recovering_node, set_delay(0));
        let latency = ledger.measure_max_latency(first_call);
        assert!(
            latency <= Duration::from_secs(3),
            "a payment waited for the recovery: {latency:?}"
        );
    });
}
