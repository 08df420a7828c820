//! Log recycling beside uncut entries, leases and full disks.

use std::sync::Arc;
use std::time::Duration;

use mergeledger_node::{Lane, NodeLimits};
use mergeledger_simulator::{Action, Call, Cluster, ClusterParameters, NodeAction};
use mergeledger_storage::{Disk, Log, LogOptions};
use mergeledger_types::{AccountId, Body, Limits, NodeId};

use crate::ledger::both_settings::run_custom_scenario;
use crate::ledger::{ASSET, Ledger, timer_cuts};

const WRITER: NodeId = NodeId(1);
const SIBLINGS: [NodeId; 2] = [NodeId(2), NodeId(3)];

/// With one node per row no replica can move, so the epochs do not change while `WRITER` is down.
fn create_parameters(seed: u64) -> ClusterParameters {
    let mut parameters = ClusterParameters::new(3, 3, 2, seed);
    let limits = &mut parameters.limits;
    (limits.log_segment_bytes, limits.retained_log_bytes) = (16 << 10, 0);
    limits.max_checkpoint_interval = Duration::from_secs(1);
    parameters
}

fn list_log_segments(cluster: &Cluster, node: NodeId) -> Vec<String> {
    cluster.get_disk(node).list_files("log-0").unwrap()
}

/// Makes the siblings log an entry of `WRITER`, which then fails without their acknowledgements.
fn fail_writer_with_uncut_entry(ledger: &mut Ledger, fault: NodeAction) {
    let links = SIBLINGS.map(|sibling| (sibling, WRITER)).to_vec();
    let client = ledger.add_client(0, Duration::from_secs(60));
    let payment = ledger.create_payment();
    ledger.cluster.decide_operations(client, vec![payment]);
    ledger.cluster.apply_action(Action::BlockLinks(links));
    let submission = Call::Submit(vec![ledger.create_payment()]);
    ledger.cluster.start_call(client, submission);
    ledger.cluster.run_for(Duration::from_millis(400));
    ledger.cluster.apply_to_node(WRITER, fault);
}

#[test]
fn uncut_entry_of_a_failed_writer_does_not_stop_log_recycling() {
    run_custom_scenario(create_parameters, |ledger| {
        let fault = [NodeAction::CutPower, NodeAction::Pause][ledger.seed as usize % 2];
        fail_writer_with_uncut_entry(ledger, fault);
        ledger.run_load(Duration::from_secs(5));
        let old_segments = SIBLINGS.map(|node| list_log_segments(&ledger.cluster, node));
        ledger.run_load(Duration::from_secs(20));
        for (node, old_segments) in SIBLINGS.into_iter().zip(old_segments) {
            let segments = list_log_segments(&ledger.cluster, node);
            assert!(
                !old_segments.contains(&segments[0]),
                "node {node} has {} log segments, starting with {}",
                segments.len(),
                segments[0]
            );
        }
    });
}

/// Empties a node that takes longer to open a snapshot than its siblings take to replace that
/// checkpoint. Passes its mean number of installed snapshots per shard to `check_count`.
fn run_slow_recovery(leased_log_bytes: u64, check_count: fn(f64)) {
    let create_leasing_parameters = |seed| {
        let mut parameters = create_parameters(seed);
        parameters.limits.leased_log_bytes = leased_log_bytes;
        parameters.limits.history.snapshot_chunk_bytes = 1 << 20;
        parameters
    };
    run_custom_scenario(create_leasing_parameters, |ledger| {
        let node = NodeId(3);
        ledger.cluster.apply_to_node(node, NodeAction::EmptyDisk);
        ledger.run_load(Duration::from_secs(5));
        let slow_recovery = NodeAction::SetLaneDelay(Lane::Recovery, Duration::from_millis(800));
        ledger.cluster.apply_to_node(node, slow_recovery);
        ledger.cluster.apply_to_node(node, NodeAction::Start);
        ledger.run_load(Duration::from_secs(30));
        let status = ledger.cluster.get_status(node).unwrap();
        check_count(
            status.counters.installed_snapshot_count as f64 / f64::from(status.replica_count),
        );

        ledger.cluster.apply_to_node(node, NodeAction::Kill);
        let old_segments = list_log_segments(&ledger.cluster, NodeId(1));
        ledger.run_load(Duration::from_secs(35));
        let first_segment = &list_log_segments(&ledger.cluster, NodeId(1))[0];
        assert!(!old_segments.contains(first_segment), "an expired lease retains {first_segment}");
    });
}

#[test]
fn sibling_retains_the_log_after_a_snapshot_that_it_served() {
    run_slow_recovery(4 << 30, |snapshot_count| assert_eq!(snapshot_count, 1.0));
}

#[test]
fn sibling_retains_no_log_beyond_the_lease_limit() {
    run_slow_recovery(0, |snapshot_count| {
        assert!(snapshot_count > 1.0, "{snapshot_count} snapshots")
    });
}

/// The siblings recycle a block sooner than a request to the failed one times out.
#[test]
fn emptied_node_catches_up_beside_a_failed_sibling() {
    let create_recycling_parameters = |seed| {
        let mut parameters = ClusterParameters::new(5, 5, 4, seed);
        parameters.genesis.block_interval = Duration::from_millis(5);
        let limits = &mut parameters.limits;
        (limits.log_segment_bytes, limits.retained_log_bytes) = (4 << 10, 0);
        (limits.leased_log_bytes, limits.fetch_timeout) = (0, Duration::from_secs(4));
        limits.max_checkpoint_interval = Duration::from_millis(200);
        parameters
    };
    timer_cuts::run_custom_scenario(create_recycling_parameters, |ledger| {
        let (failed_node, emptied_node) = (NodeId(4), NodeId(5));
        ledger.cluster.apply_to_node(failed_node, NodeAction::CutPower);
        ledger.cluster.apply_to_node(emptied_node, NodeAction::EmptyDisk);
        ledger.run_load(Duration::from_secs(2));
        ledger.cluster.apply_to_node(emptied_node, NodeAction::Start);
        ledger.run_load(Duration::from_secs(10));
        let count_snapshots = |cluster: &Cluster| {
            cluster.get_status(emptied_node).unwrap().counters.installed_snapshot_count
        };
        let snapshot_count = count_snapshots(&ledger.cluster);
        ledger.run_load(Duration::from_secs(5));
        assert_eq!(
            count_snapshots(&ledger.cluster),
            snapshot_count,
            "the node still copies snapshots"
        );
    });
}

/// Each shard that waits for its turn to copy a snapshot keeps requesting the first block.
#[test]
fn requests_for_recycled_blocks_do_not_stop_log_recycling() {
    let create_transfer_parameters = |seed| {
        let mut limits = create_parameters(seed).limits;
        (limits.leased_log_bytes, limits.max_snapshot_transfer_count) = (4 << 30, 1);
        ClusterParameters { limits, ..ClusterParameters::new(3, 3, 24, seed) }
    };
    run_custom_scenario(create_transfer_parameters, |ledger| {
        let node = NodeId(3);
        ledger.cluster.apply_to_node(node, NodeAction::EmptyDisk);
        ledger.run_load(Duration::from_secs(5));
        let slow_recovery = NodeAction::SetLaneDelay(Lane::Recovery, Duration::from_secs(1));
        ledger.cluster.apply_to_node(node, slow_recovery);
        ledger.cluster.apply_to_node(node, NodeAction::Start);
        ledger.run_load(Duration::from_secs(8));
        let first_segment = list_log_segments(&ledger.cluster, WRITER).remove(0);
        ledger.cluster.wait_until("the log is recycled", Duration::from_secs(45), |cluster| {
            !list_log_segments(cluster, WRITER).contains(&first_segment)
        });
    });
}

#[test]
fn full_disk_recycles_its_retained_log_without_a_further_checkpoint() {
    let create_retaining_parameters = |seed| ClusterParameters {
        limits: NodeLimits {
            log_segment_bytes: 16 << 10,
            retained_log_bytes: 256 << 10,
            disk_reserve_bytes: 16 << 10,
            max_checkpoint_interval: Duration::from_secs(5),
            ..NodeLimits::default()
        },
        ..create_parameters(seed)
    };
    timer_cuts::run_custom_scenario(create_retaining_parameters, |ledger| {
        // Near the end of a checkpoint interval, the log covers almost two of them.
        ledger.run_load(Duration::from_secs(14) - ledger.cluster.get_time());
        let segment_count = list_log_segments(&ledger.cluster, WRITER).len();
        assert!(segment_count > 12, "segment_count is {segment_count}");
        ledger.cluster.get_disk(WRITER).set_capacity_bytes(0);
        ledger.run_load(Duration::from_secs(5));
        let segments = list_log_segments(&ledger.cluster, WRITER);
        assert!(segments.len() + 3 <= segment_count, "{segments:?} remain of {segment_count}");
    });
}

#[test]
fn nodes_within_their_disk_reserve_free_their_logs_by_early_checkpoints() {
    const RESERVE_BYTES: u64 = 16 << 20;
    let create_default_parameters = |seed| ClusterParameters {
        limits: NodeLimits {
            log_segment_bytes: 16 << 10,
            disk_reserve_bytes: RESERVE_BYTES,
            ..NodeLimits::default()
        },
        ..create_parameters(seed)
    };
    run_custom_scenario(create_default_parameters, |ledger| {
        ledger.run_load(Duration::from_secs(5));
        let first_segment = list_log_segments(&ledger.cluster, WRITER).remove(0);
        ledger.apply_to_all_nodes(NodeAction::LimitDisk { free_bytes: Some(RESERVE_BYTES / 2) });
        ledger.cluster.wait_until("the log is recycled", Duration::from_secs(45), |cluster| {
            !list_log_segments(cluster, WRITER).contains(&first_segment)
        });
    });
}

/// Each chunk of 20,000 accounts adds 1.2 MiB to the snapshot of the only shard.
fn create_ledger_with_accounts(block_interval: Duration, chunk_count: u64) -> Ledger {
    let mut parameters = ClusterParameters::new(3, 3, 1, 0);
    parameters.genesis.block_interval = block_interval;
    parameters.limits = NodeLimits {
        log_segment_bytes: 1 << 20,
        retained_log_bytes: 0,
        max_checkpoint_interval: Duration::from_secs(5),
        ..NodeLimits::default()
    };
    let mut ledger = Ledger::new(parameters, 0);
    for chunk in 1..=chunk_count {
        let create_account = |index: u64| {
            let account = AccountId((chunk << 32 | index).wrapping_mul(0x9e37_79b9_7f4a_7c15));
            Body::CreateAccount {
                account,
                asset: ASSET,
                limits: Limits::default(),
                reference: account.0.into(),
            }
        };
        ledger.commit_bodies((0..20_000).map(create_account));
    }
    ledger
}

/// The snapshot exceeds what the minimum rate allows in one block interval.
#[test]
fn snapshot_transfer_does_not_wait_for_a_long_block() {
    const NODE: NodeId = NodeId(3);
    let mut ledger = create_ledger_with_accounts(Duration::from_secs(10), 40);
    ledger.cluster.run_for(Duration::from_secs(30));
    ledger.cluster.apply_to_node(NODE, NodeAction::EmptyDisk);
    ledger.cluster.apply_to_node(NODE, NodeAction::Start);
    ledger.cluster.wait_until("the snapshot is installed", Duration::from_secs(8), |cluster| {
        cluster.get_status(NODE).is_some_and(|it| it.counters.installed_snapshot_count == 1)
    });
}

#[test]
fn snapshot_transfer_keeps_its_minimum_rate_while_blocks_are_slow() {
    const NODE: NodeId = NodeId(3);
    let mut ledger = create_ledger_with_accounts(Duration::from_millis(200), 20);
    ledger.run_load(Duration::from_secs(6));
    ledger.apply_to_all_nodes(NodeAction::SetLaneDelay(Lane::Compute, Duration::from_millis(250)));
    ledger.cluster.apply_to_node(NODE, NodeAction::EmptyDisk);
    ledger.run_load(Duration::from_secs(2));
    ledger.cluster.apply_to_node(NODE, NodeAction::Start);
    // The snapshot has 24 MiB, and the minimum rate is one chunk of 1 MiB per 200 ms.
    for (seconds, expected_count) in [(4, 0), (6, 1)] {
        ledger.run_load(Duration::from_secs(seconds));
        let counters = ledger.cluster.get_status(NODE).unwrap().counters;
        assert_eq!(counters.installed_snapshot_count, expected_count);
    }
}

fn count_log_records(cluster: &Cluster, stopped_node: NodeId) -> u64 {
    let mut record_count = 0;
    let options = LogOptions { name_prefix: "log", segment_bytes: 0 };
    Log::open(Arc::new(cluster.get_disk(stopped_node).clone()), options, |_, _, _| {
        record_count += 1;
        Ok(())
    })
    .unwrap();
    record_count
}

/// The limits on bytes and on time are not reached.
#[test]
fn empty_blocks_keep_the_log_within_its_record_limit() {
    const RECORD_LIMIT: u64 = 256;
    let create_limited_parameters = |seed| ClusterParameters {
        limits: NodeLimits { retained_log_record_count: RECORD_LIMIT, ..NodeLimits::default() },
        ..ClusterParameters::new(3, 3, 8, seed)
    };
    run_custom_scenario(create_limited_parameters, |ledger| {
        // The second iteration depends on the record counts that the restart recovers.
        for idle_seconds in [30, 5] {
            ledger.run_load(Duration::from_secs(1));
            ledger.cluster.run_for(Duration::from_secs(idle_seconds));
            ledger.cluster.apply_to_node(WRITER, NodeAction::Kill);
            let record_count = count_log_records(&ledger.cluster, WRITER);
            let expected_range = RECORD_LIMIT / 2..RECORD_LIMIT * 5 / 4;
            assert!(expected_range.contains(&record_count), "record_count is {record_count}");
            ledger.cluster.apply_to_node(WRITER, NodeAction::Start);
        }
    });
}
