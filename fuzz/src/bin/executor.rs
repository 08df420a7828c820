//! The executor's round messages, effects and checkpoints.

#![no_main]

use std::sync::LazyLock;

use bytes::Bytes;
use mergeledger_executor::{
    BlockInput, HashSeed, Inbox, MAX_STEP_COUNT, Outbox, Progress, ShardLedger, find_no_parent,
};
use mergeledger_fuzz::{define_target, prepend_selector, samples::*, split_selector};
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_types::{AccountId, ShardId};
use xxhash_rust::xxh3::xxh3_128;

define_target!(create_seeds, run_input);

const SHARD: ShardId = ShardId(0);
const DIGEST_BYTES: usize = 16;
/// A lower selector is the step whose message from shard 1 the input replaces.
const EFFECTS_SELECTOR: usize = MAX_STEP_COUNT as usize;
const CHECKPOINT_SELECTOR: usize = EFFECTS_SELECTOR + 1;

/// The correct execution of one block on [`SHARD`].
#[derive(Default)]
struct Fixture {
    /// From before the block.
    checkpoint: Vec<u8>,
    inboxes: Vec<Vec<Bytes>>,
    effects: Bytes,
}

static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    let mut ledgers =
        [0, 1].map(|shard| ShardLedger::new(ShardId(shard), SHARD_COUNT, HashSeed(1)));
    execute_block(&mut ledgers);
    execute_block(&mut ledgers)
});

fn create_input(ledger: &ShardLedger, shard: ShardId) -> BlockInput {
    let block = ledger.get_block() + 1;
    let operations = select_operations(&create_operations(u128::from(block.0) << 64), shard);
    let (rules_version, assets) = (RulesVersion::LATEST, [ASSET].into());
    BlockInput {
        actors: Default::default(),
        block,
        rules_version,
        timestamp_micros: 0,
        assets,
        operations,
        stored: vec![],
        skipped_indices: vec![],
        cap_window: None,
        has_expiry_trigger: false,
        max_open_hold_count: u32::MAX,
    }
}

fn collect_inbox(outboxes: &[Outbox], shard: ShardId) -> Vec<Bytes> {
    outboxes.iter().map(|outbox| Bytes::copy_from_slice(outbox.get_message(shard))).collect()
}

fn execute_block(ledgers: &mut [ShardLedger]) -> Fixture {
    let mut fixture = Fixture { checkpoint: ledgers[0].encode_checkpoint(), ..Fixture::default() };
    let mut outboxes: Vec<_> = (SHARD_COUNT.iter_shards().zip(&mut *ledgers))
        .map(|(shard, ledger)| ledger.begin_block(create_input(ledger, shard), &find_no_parent))
        .collect();
    while !outboxes.is_empty() {
        fixture.inboxes.push(collect_inbox(&outboxes, SHARD));
        let sent_outboxes = std::mem::take(&mut outboxes);
        for (shard, ledger) in SHARD_COUNT.iter_shards().zip(&mut *ledgers) {
            match ledger
                .advance_block(&Inbox::from_iter(collect_inbox(&sent_outboxes, shard)))
                .unwrap()
            {
                Progress::Send(outbox) => outboxes.push(outbox),
                Progress::Finished(block) if shard == SHARD => fixture.effects = block.effects,
                Progress::Finished(_) => {}
            }
        }
    }
    fixture
}

fn create_seeds() -> Vec<Vec<u8>> {
    let Fixture { checkpoint, inboxes, effects } = &*FIXTURE;
    let mut seeds = vec![
        prepend_selector(EFFECTS_SELECTOR, &effects[..effects.len() - DIGEST_BYTES]),
        prepend_selector(CHECKPOINT_SELECTOR, checkpoint),
    ];
    seeds.extend(inboxes.iter().enumerate().map(|(step, inbox)| prepend_selector(step, &inbox[1])));
    seeds
}

fn run_rounds(ledger: &mut ShardLedger, replaced_step: usize, message: &[u8]) {
    ledger.begin_block(create_input(ledger, SHARD), &find_no_parent);
    for (step, mut inbox) in FIXTURE.inboxes.iter().cloned().enumerate() {
        if step == replaced_step {
            inbox[1] = Bytes::copy_from_slice(message);
        }
        if !matches!(ledger.advance_block(&Inbox::from_iter(inbox)), Ok(Progress::Send(_))) {
            return;
        }
    }
}

fn run_input(input: &[u8]) -> Option<()> {
    let (selector, bytes) = split_selector(input, CHECKPOINT_SELECTOR + 1)?;
    let checkpoint = if selector == CHECKPOINT_SELECTOR { bytes } else { &FIXTURE.checkpoint };
    let mut ledger =
        ShardLedger::decode_checkpoint(SHARD, SHARD_COUNT, HashSeed(1), checkpoint).ok()?;
    // A node executes no block while a deferred payment lacks its actor.
    ledger.recover_actors_from_list(&Default::default());
    let first_block = ledger.get_block();
    match selector {
        CHECKPOINT_SELECTOR => {}
        EFFECTS_SELECTOR => {
            // A correct digest lets the input reach the decoder behind it.
            let effects = [bytes, &xxh3_128(bytes).to_le_bytes()].concat();
            let _ = ledger.apply_effects(create_input(&ledger, SHARD).operations, effects.into());
        }
        step => run_rounds(&mut ledger, step, bytes),
    }
    for block in [first_block, ledger.get_block()] {
        ledger.summarize_block(block).unwrap();
        ledger.scan_accounts(block, 0, usize::MAX).unwrap();
        ledger.read_accounts(block, &[0, 1, 2, 3].map(AccountId)).unwrap();
    }
    ledger.encode_checkpoint();
    Some(())
}
