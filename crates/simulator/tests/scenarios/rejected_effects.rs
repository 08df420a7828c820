//! A replica that rejects a sibling's effects reports that to the sibling.

use std::time::Duration;

use mergeledger_node::NodeLimits;
use mergeledger_simulator::{Action, ClusterParameters, NodeAction, list_partition_links};
use mergeledger_types::NodeId;

use crate::ledger::run_custom_scenario;

/// Node 2 reaches only one sibling, so it does not stop, and no announcement of a stop alerts node 1.
#[test]
fn replica_that_rejects_effects_alerts_their_source() {
    let create_parameters = |seed| ClusterParameters {
        limits: NodeLimits::default(),
        ..ClusterParameters::new(3, 3, 1, seed)
    };
    run_custom_scenario(create_parameters, |ledger| {
        let [source, node, other] = [1, 2, 3].map(NodeId);
        let links = list_partition_links(&[node], &[source, other]);
        ledger.cluster.apply_action(Action::BlockLinks(links));
        ledger.run_load(Duration::from_secs(4));
        let cluster = &mut ledger.cluster;
        cluster.apply_to_node(node, NodeAction::Diverge);
        cluster.apply_action(Action::UnblockLinks(list_partition_links(&[node], &[source])));
        cluster.wait_until("the source counts the rejection", Duration::from_secs(10), |cluster| {
            cluster.get_status(source).unwrap().counters.digest_tie_count > 0
        });
        assert_eq!(cluster.get_status(node).unwrap().disputed_replica_count, 1);
        cluster.apply_to_node(node, NodeAction::EmptyDisk);
        cluster.heal_faults();
    });
}
