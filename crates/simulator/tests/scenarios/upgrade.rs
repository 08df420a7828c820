//! No block is cut under the rules of an earlier release, whichever nodes are down.

use mergeledger_protocol::rules::{RulesActivation, RulesVersion};
use mergeledger_simulator::{ClusterParameters, NodeAction};
use mergeledger_types::BlockNumber;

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
