//! Archiving under faults. The final audit compares the archive with the replicas' history.

use std::time::Duration;

use mergeledger_protocol::config::AdminCommand;
use mergeledger_simulator::{
    Action, ArchiveAction, Cluster, ClusterParameters, NORMAL_LATENCY, NodeAction,
};
use mergeledger_types::{BlockNumber, NodeId};

use crate::ledger::Ledger;
use crate::ledger::both_settings::{run_custom_scenario, run_scenario};

/// With the product's archive limits.
fn run_archive_scenario(row_count: u8, scenario: impl Fn(&mut Ledger) + Sync) {
    let create_parameters = |seed| ClusterParameters {
        has_archive: true,
        ..ClusterParameters::new(row_count.into(), row_count, 6, seed)
    };
    run_custom_scenario(create_parameters, scenario);
}

pub fn list_archive_errors(cluster: &Cluster) -> Vec<String> {
    let nodes = cluster.list_nodes().into_iter();
    nodes.filter_map(|node| cluster.get_status(node)?.archive?.error).collect()
}

fn measure_max_lag(ledger: &mut Ledger, seconds: u32) -> Duration {
    let measure_lag = |_| {
        ledger.run_load(Duration::from_millis(50));
        ledger.cluster.run_for(Duration::from_millis(950));
        ledger.cluster.get_status(NodeId(1)).unwrap().archive.unwrap().lag_millis
    };
    Duration::from_millis((0..seconds).map(measure_lag).max().unwrap())
}

#[test]
fn lag_stays_low_also_without_one_replica() {
    run_archive_scenario(3, |ledger| {
        assert!(measure_max_lag(ledger, 25) <= Duration::from_secs(12));
        ledger.cluster.apply_to_node(NodeId(2), NodeAction::Kill);
        assert!(measure_max_lag(ledger, 35) <= Duration::from_secs(23));
    });
}

#[test]
fn idle_cluster_advances_its_archive_without_writing_objects() {
    run_archive_scenario(1, |Ledger { cluster, .. }| {
        cluster.wait_until_archived(cluster.get_last_cut_block());
        let (block, archive) =
            (cluster.get_last_cut_block(), cluster.get_archive().unwrap().clone());
        let list_names = || {
            Vec::from_iter(
                archive.objects.list_objects().into_iter().filter(|name| !name.contains("/heads/")),
            )
        };
        let names = list_names();
        cluster.run_for(Duration::from_secs(15));
        assert!(cluster.get_archived_block() > block);
        assert_eq!(list_names(), names);
    });
}

#[test]
fn requested_block_is_archived_before_the_interval_ends() {
    run_archive_scenario(3, |Ledger { cluster, client, .. }| {
        let block = cluster.get_last_cut_block();
        assert_eq!(cluster.get_archived_block(), BlockNumber(0));
        cluster.run_command(*client, AdminCommand::ArchiveThrough(block));
        cluster.run_for(Duration::from_millis(1500));
        assert!(cluster.get_archived_block() >= block);
    });
}

#[test]
fn existing_history_is_archived_after_the_archive_is_turned_on() {
    run_scenario(3, |ledger| {
        ledger.run_load(Duration::from_secs(3));
        ledger.cluster.create_archive();
        for node in ledger.cluster.list_nodes() {
            ledger.cluster.apply_to_node(node, NodeAction::Kill);
            ledger.cluster.apply_to_node(node, NodeAction::Start);
            ledger.cluster.wait_until_healthy();
        }
    });
}

#[test]
fn payments_go_on_and_nothing_is_recorded_while_the_archive_fails() {
    for (fault, expected_error) in [
        (ArchiveAction::SetErrorRate(1.0), Some("is unavailable")),
        (ArchiveAction::CorruptWrites, Some("is corrupt")),
        (ArchiveAction::SetDelay(Duration::from_secs(30)), None),
    ] {
        run_archive_scenario(3, |ledger| {
            // A new ledger archives its first block at once.
            ledger.cluster.wait_until_archived(BlockNumber(1));
            let archived_block = ledger.cluster.get_archived_block();
            ledger.cluster.apply_action(Action::Archive(fault));
            let first_call = ledger.cluster.get_calls().len();
            assert!(measure_max_lag(ledger, 30) >= Duration::from_secs(30));
            assert!(ledger.measure_max_latency(first_call) <= NORMAL_LATENCY);
            assert_eq!(ledger.cluster.get_archived_block(), archived_block);
            let errors = list_archive_errors(&ledger.cluster);
            assert!(expected_error.is_none_or(|text| errors[0].contains(text)), "{errors:?}");

            ledger.cluster.heal_faults();
            ledger.cluster.wait_until_archived(ledger.cluster.get_last_cut_block());
            ledger.cluster.run_for(Duration::from_secs(1));
            assert_eq!(list_archive_errors(&ledger.cluster), [""; 0]);
        });
    }
}
