//! Blocks that release 0.5.0 cut under the rules of earlier releases, while a node was down.

use mergeledger_protocol::rules::RulesVersion;
use mergeledger_types::*;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::generators::generate_count_limit_scenario;
use crate::operations::*;
use crate::row::Row;

/// By rules version: the bit set of the seeds below 64 that stop release 0.5.0, and the sum of that
/// release's hashes for the other seeds.
const RELEASED_RESULTS: [(u16, u64, u64); 4] = [
    (1, 0xdfaa_9775_f4dd_79b6, 17_682_015_599_892_622_839),
    (2, 0, 13_243_019_337_085_391_645),
    (3, 0xc4a2_9675_9485_69b0, 13_328_527_585_202_915_758),
    (4, 0xc4a2_9675_9485_69b0, 13_328_527_585_202_915_758),
];
/// Its inexact count rises above the limit, where the other seeds fall below 0.
const EXCEEDED_COUNT_SEED: u64 = 251;

/// Executes and audits the scenario of `seed`. Returns the hash of its effects.
fn execute_scenario(seed: u64, version: u16) -> u64 {
    let scenario = generate_count_limit_scenario(seed, RulesVersion(version));
    let (mut row, mut hash) = (scenario.create_row(), 0);
    for report in scenario.blocks.iter().map(|operations| row.execute_block(operations)) {
        hash = report.finished.iter().fold(hash, |hash, it| xxh3_64_with_seed(&it.effects, hash));
    }
    row.assert_audit_passes(row.get_block());
    hash
}

#[test]
fn blocks_with_count_limits_have_the_released_effects() {
    for (version, halted_seeds, expected) in RELEASED_RESULTS {
        let seeds = (0..64).filter(|seed| halted_seeds >> seed & 1 == 0);
        let actual = seeds.map(|seed| execute_scenario(seed, version)).fold(0, u64::wrapping_add);
        assert_eq!(actual, expected, "rules version {version}");
    }
}

#[test]
fn blocks_with_count_limits_that_stop_the_release_finish() {
    for (version, halted_seeds, _) in RELEASED_RESULTS {
        let seeds = (0..64).filter(|seed| halted_seeds >> seed & 1 == 1);
        for seed in seeds.chain([EXCEEDED_COUNT_SEED]) {
            execute_scenario(seed, version);
        }
    }
}

/// A restore into node files of 0.4.0 continued a ledger with holds under rules version 4.
#[test]
fn expiry_waits_for_the_first_block_whose_rules_have_holds() {
    let mut row = Row::with_balances(2, &[100]);
    row.commit_bodies([Body::Hold(Hold::new(AccountId(0), 5, ASSET, Expiry::AfterSeconds(1)))]);
    (row.has_expiry_trigger, row.clock.origin_micros) = (true, 2_000_000);
    for (version, expected) in [(RulesVersion::PROTOCOL_4, 5), (RulesVersion::LATEST, 0)] {
        row = row.use_rules_version(version);
        row.commit_bodies([build_mint(0, 1)]);
        row.assert_audit_passes(row.get_block());
        assert_eq!(row.scan_accounts(row.get_block())[&AccountId(0)].held, expected);
    }
}
