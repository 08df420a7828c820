//! The event loop answers small account reads itself, up to a limit per poll.

use std::time::Duration;

use mergeledger_node::Lane;
use mergeledger_protocol::client::{BlockSelector, Query, Request, Response};
use mergeledger_simulator::{ClusterParameters, NodeAction};
use mergeledger_types::{BlockNumber, NodeId, ShardId};

use crate::ledger::{ACCOUNTS, run_custom_scenario};

#[test]
fn only_small_reads_bypass_a_stalled_query_lane() {
    let create_parameters = |seed| ClusterParameters::new(1, 1, 1, seed);
    run_custom_scenario(create_parameters, |ledger| {
        let (node, block) = (NodeId(1), BlockSelector::AtLeast(BlockNumber(0)));
        let delay = NodeAction::SetLaneDelay(Lane::Query, Duration::from_secs(60));
        ledger.cluster.apply_to_node(node, delay);
        // Each poll has a new limit, so the small reads together may exceed it.
        for (repeat_count, is_expected) in [(20, true), (20, true), (50, false), (20, true)] {
            let query = Query::ReadAccounts(ACCOUNTS.repeat(repeat_count));
            let request = Request::Query { shard: ShardId(0), block, query };
            let responses = ledger.cluster.send_requests(vec![(node, request)]);
            let is_answered = matches!(responses[0], Some(Response::Answer { .. }));
            assert_eq!(is_answered, is_expected, "{responses:?}");
        }
    });
}
