//! The log stays readable for the previous release until the rules version excludes that release.

use std::{sync::Arc, time::Duration};

use mergeledger_protocol::rules::RulesVersion;
use mergeledger_simulator::ClusterParameters;
use mergeledger_storage::{Log, LogOptions};
use mergeledger_types::NodeId;

use crate::ledger::run_custom_scenario;

#[test]
fn log_has_no_vote_record_before_rules_version_4() {
    for (version, expected_variant) in [(RulesVersion(3), 1), (RulesVersion::PROTOCOL_4, 2)] {
        let create_parameters = |seed| {
            let mut parameters = ClusterParameters::new(3, 3, 1, seed);
            parameters.genesis.rules[0].version = version;
            parameters
        };
        run_custom_scenario(create_parameters, |ledger| {
            ledger.run_load(Duration::from_secs(1));
            let disk = Arc::new(ledger.cluster.get_disk(NodeId(1)).create_deep_copy());
            let (options, mut max_variant) =
                (LogOptions { name_prefix: "log", segment_bytes: 1 << 20 }, 0);
            let visit_record = |_, header: &[u8], _: &[u8]| {
                max_variant = header[0].max(max_variant);
                Ok(())
            };
            Log::open(disk, options, visit_record).unwrap();
            assert_eq!(max_variant, expected_variant, "rules version {version:?}");
        });
    }
}
