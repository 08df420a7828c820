//! Corrupt history files: found by the scrub or by a read, kept, and repaired in place.

use std::time::Duration;

use mergeledger_node::ScrubLimits;
use mergeledger_node::planted_bugs::{PlantedBug, plant_bug};
use mergeledger_protocol::client::{Answer, BlockSelector, Query, Rejection, Request, Response};
use mergeledger_simulator::{Call, Cluster, ClusterParameters, NORMAL_LATENCY, NodeAction};
use mergeledger_storage::Disk;
use mergeledger_types::{BlockNumber, NodeId, Operation, PaymentId, ShardId};

use crate::ledger::both_settings::run_custom_scenario;
use crate::ledger::{Ledger, assert_scenario_fails};

const TIMEOUT: Duration = Duration::from_secs(120);
const LAST_SHARD: ShardId = ShardId(5);
const LAST_SHARD_PREFIX: &str = "shard-00005-";

/// Starts `scenario` with several segments per shard. A step verifies one of them in 0.1 s.
fn run_scrub_scenario(row_count: u8, scenario: impl Fn(&mut Ledger) + Sync) {
    run_custom_scenario(
        |seed| create_scrub_parameters(row_count, seed),
        |ledger| {
            write_segments(ledger);
            scenario(ledger);
        },
    );
}

fn create_scrub_parameters(row_count: u8, seed: u64) -> ClusterParameters {
    let mut parameters = ClusterParameters::new(row_count.into(), row_count, 6, seed);
    let limits = &mut parameters.limits;
    (limits.history.flush_operation_count, limits.history.recent_block_count) = (2, 0);
    (limits.log_segment_bytes, limits.retained_log_bytes) = (16 << 10, 0);
    limits.max_checkpoint_interval = Duration::from_secs(2);
    limits.history.segment_bytes = 0;
    (limits.history.index_memory_bytes, limits.history.index_merge_run_count) = (1 << 20, 4);
    limits.history.recent_file_bytes = 1 << 20;
    limits.page_size = 256;
    limits.scrub = ScrubLimits {
        step_bytes: 4096,
        step_interval: Duration::from_millis(100),
        pass_interval: Duration::from_secs(1),
        ..limits.scrub
    };
    parameters
}

fn write_segments(ledger: &mut Ledger) {
    ledger.run_load(Duration::from_secs(5));
    ledger.cluster.wait_for_all_calls();
    ledger.cluster.run_for(Duration::from_secs(2));
}

/// A file whose first byte was inverted. Opening a segment does not read that byte.
struct CorruptFile {
    node: NodeId,
    name: String,
    corrupt_byte: Option<u8>,
}

impl CorruptFile {
    /// Corrupts the last shard's file with `index` among those whose name ends with `suffix`.
    fn create(cluster: &Cluster, node: NodeId, suffix: &str, index: usize) -> Self {
        let name = find_file_name(cluster, node, suffix, index);
        cluster.get_disk(node).corrupt_byte(&name, 0);
        Self { node, corrupt_byte: read_first_byte(cluster, node, &name), name }
    }

    fn is_on_disk(&self, cluster: &Cluster) -> bool {
        read_first_byte(cluster, self.node, &self.name) == self.corrupt_byte
    }

    fn wait_until_repaired(&self, cluster: &mut Cluster) {
        cluster.wait_until("the corrupt file is replaced", TIMEOUT, |cluster| {
            !self.is_on_disk(cluster)
        });
        cluster.run_for(Duration::from_millis(100));
        cluster.wait_until_healthy();
        let quarantine_name = format!("quarantine-{}.1", self.name);
        assert_eq!(read_first_byte(cluster, self.node, &quarantine_name), self.corrupt_byte);
    }

    fn wait_until_reported(&self, cluster: &mut Cluster) {
        cluster.wait_until("the node reports a corrupt replica", TIMEOUT, |cluster| {
            cluster.get_status(self.node).unwrap().corrupt_replica_count == 1
        });
    }
}

fn find_file_name(cluster: &Cluster, node: NodeId, suffix: &str, index: usize) -> String {
    let names = cluster.get_disk(node).list_files(LAST_SHARD_PREFIX).unwrap();
    names.into_iter().filter(|name| name.ends_with(suffix)).nth(index).unwrap()
}

/// Empties the file caches, which would hide corruption from reads and supply the repair.
fn restart_nodes(ledger: &mut Ledger) {
    ledger.apply_to_all_nodes(NodeAction::Kill);
    ledger.apply_to_all_nodes(NodeAction::Start);
    ledger.cluster.wait_until_healthy();
}

fn send_query(cluster: &mut Cluster, nodes: &[NodeId], query: Query) -> Vec<Option<Response>> {
    let block = BlockSelector::AtLeast(BlockNumber(0));
    let request = Request::Query { shard: LAST_SHARD, block, query };
    cluster.send_requests(nodes.iter().map(|&node| (node, request.clone())).collect())
}

fn assert_export_is_rejected(cluster: &mut Cluster, nodes: &[NodeId]) {
    let query = Query::ExportPayments {
        first_block: BlockNumber(1),
        accounts: Default::default(),
        operation_limit: u32::MAX,
    };
    for response in send_query(cluster, nodes, query) {
        assert_eq!(response, Some(Response::Rejected(Rejection::Unavailable)));
    }
}

/// Returns the operations that the last shard has decided.
fn list_decided_operations(cluster: &mut Cluster) -> Vec<Operation> {
    let shard_count = cluster.get_config().get_shard_count();
    let ids = (1..200).map(PaymentId).filter(|&id| shard_count.get_payment_shard(id) == LAST_SHARD);
    match send_query(cluster, &[NodeId(1)], Query::FindPayments(ids.collect())).remove(0) {
        Some(Response::Answer { answer: Answer::Payments(payments), .. }) => {
            payments.into_iter().flatten().map(|stored| stored.operation).collect()
        }
        response => panic!("expected payments, got {response:?}"),
    }
}

fn read_first_byte(cluster: &Cluster, node: NodeId, name: &str) -> Option<u8> {
    let mut bytes = [0];
    cluster.get_disk(node).open_reader(name).ok()?.read_at(0, &mut bytes).unwrap();
    Some(bytes[0])
}

/// Without the repairs, the final audit would find no intact replica of the shard.
#[test]
fn old_segments_are_repaired_on_each_replica_in_turn() {
    run_scrub_scenario(3, |Ledger { cluster, .. }| {
        for (index, node) in cluster.list_nodes().into_iter().enumerate() {
            CorruptFile::create(cluster, node, ".segment", index).wait_until_repaired(cluster);
            assert_eq!(cluster.get_status(node).unwrap().counters.scrub_corruption_count, 1);
        }
    });
}

#[test]
fn node_that_restarts_more_often_than_a_pass_takes_reaches_its_last_segment() {
    run_scrub_scenario(3, |Ledger { cluster, .. }| {
        let file = CorruptFile::create(cluster, NodeId(1), ".segment", 0);
        for restart_count in 0.. {
            assert!(restart_count < 60, "{} is corrupt after {restart_count} starts", file.name);
            cluster.apply_to_node(file.node, NodeAction::CutPower);
            cluster.apply_to_node(file.node, NodeAction::Start);
            cluster.wait_until_healthy();
            cluster.run_for(Duration::from_millis(1500));
            if !file.is_on_disk(cluster) {
                break;
            }
        }
    });
}

#[test]
fn replica_that_the_majority_needs_commits_throughout_its_repair() {
    run_scrub_scenario(3, |ledger| {
        restart_nodes(ledger);
        ledger.cluster.apply_to_node(NodeId(2), NodeAction::Kill);
        ledger.run_load(Duration::from_secs(3));
        let files = [".segment", ".index"]
            .map(|suffix| CorruptFile::create(&ledger.cluster, NodeId(1), suffix, 0));
        let first_call = ledger.cluster.get_calls().len();
        assert_export_is_rejected(&mut ledger.cluster, &[NodeId(1)]);
        ledger.run_load(Duration::from_secs(2));
        assert!(!files[0].is_on_disk(&ledger.cluster));
        let latency = ledger.measure_max_latency(first_call);
        assert!(latency <= NORMAL_LATENCY, "a payment took {latency:?}");

        ledger.cluster.apply_to_node(NodeId(2), NodeAction::Start);
        files.iter().for_each(|file| file.wait_until_repaired(&mut ledger.cluster));
    });
}

#[test]
fn replicas_whose_reads_fail_in_different_segments_repair_each_other() {
    run_scrub_scenario(3, |ledger| {
        restart_nodes(ledger);
        let cluster = &mut ledger.cluster;
        let nodes = cluster.list_nodes();
        let files =
            [0, 1, 2].map(|index| CorruptFile::create(cluster, nodes[index], ".segment", index));
        assert_export_is_rejected(cluster, &nodes);
        files.iter().for_each(|file| file.wait_until_repaired(cluster));
    });
}

#[test]
fn replicas_that_start_with_different_unreadable_segments_repair_each_other() {
    run_scrub_scenario(3, |ledger| {
        for (index, node) in ledger.cluster.list_nodes().into_iter().enumerate() {
            let name = find_file_name(&ledger.cluster, node, ".segment", index);
            let disk = ledger.cluster.get_disk(node);
            let length = disk.open_reader(&name).unwrap().get_length().unwrap();
            disk.set_unreadable_offset(&name, Some(length - 1));
        }
        restart_nodes(ledger);
        for node in ledger.cluster.list_nodes() {
            assert_eq!(ledger.cluster.get_status(node).unwrap().corrupt_replica_count, 0);
            assert_eq!(ledger.cluster.get_disk(node).list_files("quarantine-").unwrap().len(), 1);
        }
    });
}

#[test]
fn only_replica_keeps_its_corrupt_segment_and_goes_on_committing() {
    run_scrub_scenario(1, |ledger| {
        restart_nodes(ledger);
        let file = CorruptFile::create(&ledger.cluster, NodeId(1), ".segment", 0);
        file.wait_until_reported(&mut ledger.cluster);
        assert_export_is_rejected(&mut ledger.cluster, &[file.node]);
        let first_call = ledger.cluster.get_calls().len();
        ledger.run_load(Duration::from_secs(2));
        assert!(ledger.measure_max_latency(first_call) <= NORMAL_LATENCY);
        assert!(file.is_on_disk(&ledger.cluster));
        // The final audit reads all history, so the operator restores the file first.
        ledger.cluster.get_disk(file.node).corrupt_byte(&file.name, 0);
    });
}

/// The final check of the history fails if a resubmitted operation gets a second outcome.
#[test]
fn failed_duplicate_check_decides_nothing_until_the_segment_is_intact() {
    for row_count in [1, 3] {
        run_scrub_scenario(row_count, |ledger| {
            restart_nodes(ledger);
            let Ledger { cluster, client, .. } = ledger;
            let operations = list_decided_operations(cluster);
            let create_file = |node| CorruptFile::create(cluster, node, ".segment", 0);
            let files: Vec<_> = cluster.list_nodes().into_iter().map(create_file).collect();
            let last_block = cluster.get_newest_seen_block();
            let call = cluster.start_call(*client, Call::Submit(operations));
            cluster.run_for(Duration::from_secs(3));
            assert_eq!(cluster.get_calls()[call].end_time, None);
            assert!(files.iter().all(|file| file.is_on_disk(cluster)));

            cluster.get_disk(files[0].node).corrupt_byte(&files[0].name, 0);
            for result in cluster.wait_for_call(call).results.values() {
                assert!(result.get_outcome().unwrap().get_block() <= last_block, "{result:?}");
            }
        });
    }
}

/// listed-8
#[test]
#[should_panic(expected = "the outcomes were lost with the last intact copy")]
fn known_bug_segment_that_is_corrupt_on_every_replica_keeps_its_outcomes() {
    let ledger = &mut Ledger::new(create_scrub_parameters(3, 0), 0);
    write_segments(ledger);
    restart_nodes(ledger);
    let Ledger { cluster, client, .. } = ledger;
    let operations = list_decided_operations(cluster);
    for node in cluster.list_nodes() {
        CorruptFile::create(cluster, node, ".segment", 0);
    }
    let expected_count = operations.len();
    let call = cluster.start_call(*client, Call::Submit(operations));
    cluster.run_for(TIMEOUT);
    let results = cluster.get_calls()[call].results.values();
    let outcome_count = results.filter_map(|result| result.get_outcome()).count();
    assert_eq!(outcome_count, expected_count, "the outcomes were lost with the last intact copy");
}

#[test]
fn failed_read_that_counts_as_a_new_id_fails_the_export_audit() {
    let create_parameters = |seed| create_scrub_parameters(1, seed);
    assert_scenario_fails("the export and the lookups", create_parameters, |ledger| {
        write_segments(ledger);
        restart_nodes(ledger);
        let operations = list_decided_operations(&mut ledger.cluster);
        let file = CorruptFile::create(&ledger.cluster, NodeId(1), ".segment", 0);
        plant_bug(PlantedBug::FailedReadMeansNew);
        ledger.decide_operations(operations);
        ledger.cluster.get_disk(file.node).corrupt_byte(&file.name, 0);
    });
}

#[test]
fn only_replica_replaces_its_corrupt_checkpoint_from_memory() {
    let create_parameters = |seed| {
        let mut parameters = ClusterParameters::new(1, 1, 6, seed);
        parameters.limits.checkpoint_log_bytes = u64::MAX;
        parameters.limits.max_checkpoint_interval = Duration::from_secs(50);
        parameters
    };
    run_custom_scenario(create_parameters, |Ledger { cluster, .. }| {
        let get_counters = |cluster: &Cluster| cluster.get_status(NodeId(1)).unwrap().counters;
        cluster.wait_until("each shard has a checkpoint", TIMEOUT, |cluster| {
            get_counters(cluster).checkpoint_count == 6
        });
        CorruptFile::create(cluster, NodeId(1), "checkpoint", 0).wait_until_repaired(cluster);
        assert_eq!(get_counters(cluster).scrub_corruption_count, 1);
    });
}
