//! The summary of a large account table, which `audit` requests from all replicas together.

use mergeledger_protocol::client::{Answer, BlockSelector, Query, Request, Response};
use mergeledger_simulator::ClusterParameters;
use mergeledger_types::{AccountId, BlockNumber, Body, Limits, NodeId, ShardId};

use crate::ledger::both_settings::run_custom_scenario;
use crate::ledger::{ACCOUNTS, ASSET, OPENING_BALANCE};

#[test]
fn summary_releases_the_ledger_for_a_later_read() {
    let create_parameters = |seed| {
        let mut parameters = ClusterParameters::new(1, 1, 1, seed);
        parameters.limits.page_size = 2;
        parameters
    };
    run_custom_scenario(create_parameters, |ledger| {
        ledger.commit_bodies((100..300).map(AccountId).map(|account| Body::CreateAccount {
            account,
            asset: ASSET,
            limits: Limits::default(),
            reference: 0,
        }));
        let (shard, block) = (ShardId(0), BlockSelector::AtLeast(BlockNumber(0)));
        // The event loop would answer a smaller read before the summary starts.
        let requests = [Query::Summarize, Query::ReadAccounts(ACCOUNTS.repeat(50))]
            .map(|query| (NodeId(1), Request::Query { shard, block, query }));
        let responses = ledger.cluster.send_requests(requests.into());
        assert!(matches!(responses[1], Some(Response::Answer { .. })), "{responses:?}");
        let Some(Response::Answer { answer: Answer::Summary(summary), .. }) =
            &ledger.cluster.last_direct_response
        else {
            panic!("the read has waited for the whole summary")
        };
        let totals = &summary.assets[0];
        assert_eq!(
            (totals.account_count, totals.balance_sum),
            (204, 4 * i128::from(OPENING_BALANCE))
        );
    });
}
