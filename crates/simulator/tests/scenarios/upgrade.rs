//! No block is cut under the rules of an earlier release, whichever nodes are down.

use std::time::Duration;

use mergeledger_protocol::rules::{RulesActivation, RulesVersion};
use mergeledger_simulator::{ClusterParameters, NodeAction};
use mergeledger_types::{BlockNumber, NodeId};

use crate::ledger::run_custom_scenario;

#[test]
fn first_payment_after_an_upgrade_has_the_latest_rules_while_a_node_stays_down() {
    let create_parameters = |seed| {
        let mut parameters = ClusterParameters::new(6, 3, 6, seed);
        parameters.set_rules_version(RulesVersion::PROTOCOL_4);
        parameters
    };
    run_custom_scenario(create_parameters, |ledger| {
        let (nodes, voters) =
            (ledger.cluster.list_nodes(), ledger.cluster.list_voter_sets().concat());
        assert_eq!(voters.len(), 5);
        nodes.iter().for_each(|&node| ledger.cluster.apply_to_node(node, NodeAction::Kill));
        ledger.cluster.install_latest_release();
        voters.iter().for_each(|&node| ledger.cluster.apply_to_node(node, NodeAction::Start));

        let payment = ledger.create_payment();
        let block = ledger.commit_operation(&payment).get_block();
        assert_eq!(ledger.cluster.get_config().get_rules_version(block), RulesVersion::LATEST);
    });
}

#[test]
fn ledger_is_founded_with_the_latest_rules_from_an_older_genesis() {
    let create_parameters = |seed| {
        let mut parameters = ClusterParameters::new(3, 3, 6, seed);
        parameters.genesis.rules[0].version = RulesVersion::PROTOCOL_4;
        parameters
    };
    run_custom_scenario(create_parameters, |ledger| {
        let expected =
            RulesActivation { version: RulesVersion::LATEST, first_block: BlockNumber(0) };
        assert_eq!(ledger.cluster.get_config().rules, [expected]);
    });
}

/// upgrades-2. The snapshot may lack actors, and a crash can follow its installation at once.
#[test]
fn migration_is_durable_before_a_snapshot_of_a_ledger_of_0_5_0_is_installed() {
    const NODE: NodeId = NodeId(3);
    let create_parameters = |seed| {
        let mut parameters = ClusterParameters::new(3, 3, 1, seed);
        parameters.set_rules_version(RulesVersion::WALLET);
        let limits = &mut parameters.limits;
        (limits.retained_log_bytes, limits.log_segment_bytes) = (0, 4096);
        (limits.checkpoint_log_bytes, limits.history.snapshot_chunk_bytes) = (1024, 1 << 20);
        parameters
    };
    run_custom_scenario(create_parameters, |ledger| {
        ledger.apply_to_all_nodes(NodeAction::Kill);
        ledger.cluster.install_latest_release();
        ledger.apply_to_all_nodes(NodeAction::Start);
        ledger.run_load(Duration::from_secs(20));
        ledger.cluster.apply_to_node(NODE, NodeAction::EmptyDisk);
        ledger.cluster.apply_to_node(NODE, NodeAction::Start);
        let is_installed = (0..100_000).any(|_| {
            ledger.cluster.run_for(Duration::from_micros(200));
            let status = ledger.cluster.get_status(NODE);
            status.is_some_and(|it| it.counters.installed_snapshot_count > 0)
        });
        assert!(is_installed, "node {NODE} has installed no snapshot");
        let names = ledger.cluster.get_disk(NODE).create_synced_copy().peek_file_names();
        assert!(names.iter().any(|name| name == "actor-migration"), "{names:?}");
    });
}
