//! Malformed messages, effects and checkpoints give errors, never panics; the formats are stable.

use bytes::Bytes;
use mergeledger_executor::*;
use mergeledger_protocol::DecodeError;
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_types::*;
use proptest::{prelude::*, sample::Index};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::generators::generate_scenario;
use crate::operations::*;
use crate::properties::stage_block;
use crate::row::{BlockReport, Row, collect_inbox, collect_messages};

/// Shard 0 before a block, and that block's correct execution.
struct Fixture {
    ledger: ShardLedger,
    shard_count: ShardCount,
    checkpoint: Vec<u8>,
    input: BlockInput,
    report: BlockReport,
}

fn create_fixture(seed: u64) -> Fixture {
    let scenario = generate_scenario(seed);
    let (operations, earlier_blocks) = scenario.blocks[..=seed as usize % 3].split_last().unwrap();
    let mut row = scenario.create_row();
    for operations in earlier_blocks {
        row.execute_block(operations);
    }
    let (checkpoint, shard_count) = (row.ledgers[0].encode_checkpoint(), row.shard_count);
    let ledger =
        ShardLedger::decode_checkpoint(ShardId(0), shard_count, HashSeed(2), &checkpoint).unwrap();
    let input = row.build_inputs(operations).swap_remove(0);
    Fixture { ledger, shard_count, checkpoint, input, report: row.execute_block(operations) }
}

/// Each edit replaces a number of bytes at an offset with other bytes.
type Edits = Vec<(Index, usize, Vec<u8>)>;

fn generate_edits() -> impl Strategy<Value = Edits> {
    let byte = prop_oneof![0..4u8, Just(u8::MAX), any::<u8>()];
    let overwrite = (any::<Index>(), Just(1), prop::collection::vec(byte.clone(), 1));
    let splice =
        (any::<Index>(), prop_oneof![0..4usize, Just(1 << 20)], prop::collection::vec(byte, 0..24));
    prop::collection::vec(prop_oneof![3 => overwrite, 1 => splice], 1..3)
}

fn apply_edits(bytes: &[u8], edits: &Edits) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for (offset, removed_count, replacement) in edits {
        let start = offset.index(bytes.len() + 1);
        bytes.splice(start..bytes.len().min(start + removed_count), replacement.clone());
    }
    bytes
}

proptest! {
    #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases * 8, ..ProptestConfig::default() })]

    #[test]
    fn malformed_messages_leave_the_committed_state(seed: u64, step: Index, source: Index, edits in generate_edits()) {
        let Fixture { mut ledger, checkpoint, input, report, .. } = create_fixture(seed);
        let step = step.index(report.outboxes.len());
        stage_block(&mut ledger, 0, input.clone(), &report, step);
        let mut inboxes: Vec<_> = report.outboxes[step..].iter().map(|outboxes| collect_messages(outboxes, 0)).collect();
        let message = source.get_mut(&mut inboxes[0]);
        *message = apply_edits(message, &edits).into();
        for inbox in &inboxes {
            match ledger.advance_block(&Inbox::from_iter(inbox)) {
                Ok(Progress::Send(_)) => {}
                Ok(Progress::Finished(_)) => return Ok(()),
                Err(_) => break,
            }
        }
        prop_assert_eq!(ledger.encode_checkpoint(), checkpoint);
        stage_block(&mut ledger, 0, input, &report, report.outboxes.len() - 1);
    }

    /// Recomputes the digest, so that the edits reach the decoder behind it.
    #[test]
    fn rejected_effects_change_nothing(seed: u64, edits in generate_edits()) {
        let Fixture { mut ledger, checkpoint, input, report, .. } = create_fixture(seed);
        let effects = &report.finished[0].effects;
        let mut edited = apply_edits(&effects[..effects.len() - 16], &edits);
        edited.extend(xxh3_128(&edited).to_le_bytes());
        if ledger.apply_effects(input.operations.clone(), edited.into()).is_err() {
            prop_assert_eq!(ledger.encode_checkpoint(), checkpoint);
            ledger.apply_effects(input.operations, effects.clone()).unwrap();
        }
        prop_assert!(ledger.summarize_block(input.block.saturating_sub(1)).is_some());
    }

    #[test]
    fn accepted_checkpoints_are_readable(seed: u64, edits in generate_edits()) {
        let Fixture { shard_count, checkpoint, .. } = create_fixture(seed);
        if let Ok(ledger) = ShardLedger::decode_checkpoint(ShardId(0), shard_count, HashSeed(2), &apply_edits(&checkpoint, &edits)) {
            let (accounts, _) = ledger.scan_accounts(ledger.get_block(), 0, usize::MAX).unwrap();
            let ids: Vec<_> = accounts.iter().map(|account| account.id).collect();
            prop_assert_eq!(ledger.read_accounts(ledger.get_block(), &ids).unwrap(), accounts.into_iter().map(Some).collect::<Vec<_>>());
        }
    }
}

#[test]
fn account_operation_after_the_first_pass_is_rejected() {
    let mut row = Row::with_balances(1, &[100, 0]).use_rules_version(RulesVersion::FIRST);
    let mut begin_block = |body| {
        let input = row.build_inputs(&[build_operation(1, body)]).remove(0);
        row.ledgers[0].abort_block();
        collect_inbox(
            &[row.ledgers[0].begin_block(input, &mergeledger_executor::find_no_parent)],
            0,
        )
    };
    let update = begin_block(build_update(0, |patch| patch.debit_cap_per_block = Some(Some(1))));
    let demand = begin_block(build_payment(0, 1, 50));
    let (empty, another_pass) = (Inbox::default(), Inbox::from_iter([[1]]));
    for inbox in [&demand, &empty, &empty, &another_pass] {
        assert!(matches!(row.ledgers[0].advance_block(inbox), Ok(Progress::Send(_))));
    }
    let expected = DecodeError::Malformed("account operation after the first pass");
    assert_eq!(row.ledgers[0].advance_block(&update).err(), Some(expected));
}

#[test]
fn effects_apply_only_intact_to_their_own_block_and_input() {
    let mut row = Row::new(1);
    let operations = [build_operation(1, build_creation(7, ASSET, Limits::default()))];
    let effects = row.execute_block(&operations).finished[0].effects.clone();
    let mut ledger = ShardLedger::new(ShardId(0), ShardCount(1), HashSeed(2));
    let mut get_error = |operations: &[Operation], effects: Bytes| {
        ledger
            .apply_effects(operations.iter().cloned().collect(), effects)
            .err()
            .map(|error| error.to_string())
    };
    assert!(get_error(&operations, effects.slice(..effects.len() - 1)).unwrap().contains("digest"));
    assert!(
        get_error(&operations, [&[5], &effects[1..]].concat().into())
            .unwrap()
            .contains("format version")
    );
    assert!(
        get_error(&[build_operation(2, Body::Cancel)], effects.clone())
            .unwrap()
            .contains("other operations")
    );
    assert_eq!(get_error(&operations, effects.clone()), None);
    assert!(get_error(&operations, effects).unwrap().contains("do not chain"));
}

#[test]
fn checkpoints_of_another_shard_or_version_are_refused() {
    let checkpoint = ShardLedger::new(ShardId(0), ShardCount(2), HashSeed(2)).encode_checkpoint();
    let get_error = |shard, shard_count, bytes: &[u8]| {
        ShardLedger::decode_checkpoint(ShardId(shard), ShardCount(shard_count), HashSeed(2), bytes)
            .err()
    };
    assert_eq!(get_error(0, 2, &checkpoint), None);
    assert!(get_error(1, 2, &checkpoint).is_some() && get_error(0, 3, &checkpoint).is_some());
    let error = get_error(0, 2, &[&[3], &checkpoint[1..]].concat());
    assert!(
        matches!(error, Some(DecodeError::InvalidValue(message)) if message.contains("format version"))
    );
}

/// A failure here means that a wire or disk format changed, which needs a new version.
#[test]
fn formats_are_stable() {
    let mut row = Row::new(2).use_rules_version(RulesVersion::FIRST).create_accounts(&[100, 50, 0]);
    let report = row.execute_bodies([
        build_creation(9, ASSET, Limits { floor: -5, ceiling: 70, ..Limits::default() }),
        build_update(2, |patch| patch.credit_cap_per_block = Some(Some(60))),
        build_transfer(&[(0, 2, 60), (1, 9, 51)]),
        build_payment(0, 2, 45),
        build_payment(0, 2, 10),
        build_burn(1, 3),
    ]);
    let outboxes = report.outboxes.iter();
    let messages: Vec<_> = outboxes
        .flat_map(|outboxes| [0, 1].map(|shard| collect_messages(outboxes, shard).concat()))
        .collect();
    let effects: Vec<_> = report.finished.iter().map(|block| &block.effects[..]).collect();
    let checkpoints: Vec<_> = row.ledgers.iter().map(ShardLedger::encode_checkpoint).collect();
    let hashes =
        [messages.concat(), effects.concat(), checkpoints.concat()].map(|bytes| xxh3_64(&bytes));
    assert_eq!(hashes, [16130628858792936097, 10415304178704888056, 4536302927073452220]);
    assert_eq!(report.outboxes[0][0].compute_digest(), 127733430821996081701839548794611661453);
}
