//! Replicas compare the digests of rounds and of effects, and stored effects outlive a release.

use mergeledger_fixtures::check_samples;
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_types::*;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::generators::{generate_released_scenario, generate_scenario};
use crate::hold_properties::execute_scenario_under;
use crate::operations::*;
use crate::row::{BlockReport, Row};

#[test]
fn messages_and_effects_match_fixtures() {
    check_samples("block", create_samples(RulesVersion::FIRST));
    check_samples("block-rules-2", create_samples(RulesVersion::NETTING));
    check_samples("block-rules-3", create_samples(RulesVersion::PROTOCOL_3));
}

#[test]
fn settlement_round_effects_and_open_holds_match_fixtures() {
    let mut row = Row::with_balances(2, &[1000, 0]);
    let build_hold = |(id, seconds)| {
        let hold = Hold::new(AccountId(0), 100, ASSET, Expiry::AfterSeconds(seconds));
        build_operation(
            id,
            Body::Hold(Hold { to: Some(AccountId(1)), code: 7, reference: 9, ..hold }),
        )
    };
    row.execute_block(&[(1, 1), (2, 60), (3, 60)].map(build_hold));
    let settle =
        |parent, action| Settlement::new(PaymentId(parent), PaymentId(5), action).into_operation();
    let capture = SettlementAction::create_capture(AccountId(1), Some(30));
    (row.has_expiry_trigger, row.clock.origin_micros) = (true, 1_000_000);
    let report = row.execute_block(&[
        settle(2, capture),
        settle(3, SettlementAction::Void),
        build_hold((4, 60)),
    ]);
    let mut samples = collect_samples(&row, &report);
    for (shard, ledger) in row.ledgers.iter().enumerate() {
        samples.push((format!("checkpoint-{shard}"), ledger.encode_checkpoint()));
    }
    check_samples("block-holds", samples);
}

/// The hashes are those of the effects of release 0.2.0.
#[test]
fn random_blocks_of_released_rules_have_the_released_effects() {
    let actual = [RulesVersion::FIRST, RulesVersion::NETTING].map(|version| {
        let mut hash = 0;
        for scenario in (0..100).map(generate_released_scenario) {
            let mut row = scenario.create_row().use_rules_version(version);
            for report in scenario.blocks.iter().map(|operations| row.execute_block(operations)) {
                let effects = report.finished.iter().map(|finished| &finished.effects);
                hash = effects.fold(hash, |hash, bytes| xxh3_64_with_seed(bytes, hash));
            }
        }
        hash
    });
    assert_eq!(actual, [2873461192542255994, 15765299479302400091]);
}

/// The hash is that of the effects of release 0.5.0, whose cut blocks a later release may execute.
#[test]
fn random_wallet_blocks_of_rules_5_have_the_released_effects() {
    let mut hash = 0;
    for scenario in (0..300).map(generate_scenario) {
        let mut row = scenario.create_row().use_rules_version(RulesVersion(5));
        for report in scenario.blocks.iter().map(|operations| row.execute_block(operations)) {
            let effects = report.finished.iter().map(|finished| &finished.effects);
            hash = effects.fold(hash, |hash, bytes| xxh3_64_with_seed(bytes, hash));
        }
    }
    for (_, blocks) in (0..100).map(|seed| execute_scenario_under(RulesVersion(5), seed)) {
        let effects = blocks.iter().flat_map(|it| &it.report.finished).map(|it| &it.effects);
        hash = effects.fold(hash, |hash, bytes| xxh3_64_with_seed(bytes, hash));
    }
    assert_eq!(hash, 17537274341982561207);
}

fn create_samples(version: RulesVersion) -> Vec<(String, Vec<u8>)> {
    let mut row = Row::new(2).use_rules_version(version).create_accounts(&[10, 0, 0, 300]);
    let mut bodies = vec![
        build_creation(0, ASSET, Limits::default()),
        build_creation(4, OTHER_ASSET, Limits { floor: -5, ..Limits::default() }),
        build_update(2, |patch| patch.credit_cap_per_block = Some(Some(200))),
        build_mint(1, 7),
        build_burn(3, 20),
        build_payment(3, 9, 1),
        Body::Cancel,
    ];
    // These take the grants of account 0 and then fail, so a second pass follows.
    bodies.extend(vec![build_transfer(&[(0, 2, 10), (1, 2, 1)]); 3]);
    bodies.extend((1..=6).map(|amount| build_payment(0, 2, amount)));
    if version >= RulesVersion::NETTING {
        bodies.push(build_transfer(&[(3, 1, 50), (1, 2, 20)]));
    }
    let report = row.execute_bodies(bodies);
    assert!(report.outboxes.len() > 4, "the sample must have several passes");
    collect_samples(&row, &report)
}

fn collect_samples(row: &Row, report: &BlockReport) -> Vec<(String, Vec<u8>)> {
    let mut samples = Vec::new();
    for (step, outboxes) in report.outboxes.iter().enumerate() {
        for (source, outbox) in outboxes.iter().enumerate() {
            samples.extend(row.shard_count.iter_shards().map(|destination| {
                let label = format!("step-{step}-from-{source}-to-{destination}");
                (label, outbox.get_message(destination).to_vec())
            }));
        }
    }
    samples.retain(|(_, bytes)| !bytes.is_empty());
    for (shard, finished) in report.finished.iter().enumerate() {
        samples.push((format!("effects-{shard}"), finished.effects.to_vec()));
        samples.push((format!("digest-{shard}"), finished.digest.to_le_bytes().into()));
    }
    samples
}
