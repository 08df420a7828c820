//! A replay of outcomes from checkpoints at different blocks equals execution.

use std::collections::BTreeMap;

use mergeledger_executor::*;
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_types::*;
use proptest::prelude::*;
use rand::{Rng, prelude::*};

use crate::generators::generate_scenario;

const SEED: HashSeed = HashSeed(1);
pub const BASE_BLOCK: BlockNumber = BlockNumber(1000);

/// Indexed by shard, and then by block.
pub struct Backup {
    pub checkpoints: Vec<Vec<Vec<u8>>>,
    pub blocks: Vec<Vec<DecidedBlock>>,
    pub start_block: Option<BlockNumber>,
    pub protocol_6_block: Option<BlockNumber>,
    /// Selects the order of the blocks.
    pub order_seed: u64,
}

impl Backup {
    pub fn replay_shard(
        &self,
        checkpoint_blocks: &[BlockNumber],
        (shard, shard_count): (ShardId, ShardCount),
    ) -> Result<ShardLedger, ReplayError> {
        let mut replay = Replay::new(checkpoint_blocks.to_vec(), (&[shard], shard_count), SEED);
        for (source, block) in replay.list_needed_checkpoints() {
            replay
                .load_checkpoint(source, &self.checkpoints[source.to_index()][block.0 as usize])?;
        }
        let sources = (0..).map(ShardId).zip(&self.blocks);
        let mut blocks = Vec::from_iter(
            sources.flat_map(|(source, blocks)| blocks.iter().map(move |it| (source, it))),
        );
        let last_time = blocks.last().unwrap().1.timestamp_micros;
        blocks.shuffle(&mut StdRng::seed_from_u64(self.order_seed));
        blocks.iter().try_for_each(|&(source, decided)| replay.apply_block(source, decided))?;
        let mut replay = replay.apply_limit_updates(self.start_block, self.protocol_6_block)?;
        if replay.needs_blocks() {
            blocks.iter().for_each(|(_, decided)| replay.apply_block(decided));
        }
        let checkpoint = replay.into_checkpoints(BASE_BLOCK, last_time).next().unwrap()?;
        Ok(ShardLedger::decode_checkpoint(shard, shard_count, SEED, &checkpoint).unwrap())
    }
}

/// History does not keep the order within a block.
pub fn shuffle_block(decided: &DecidedBlock, rng: &mut StdRng) -> DecidedBlock {
    let mut records = Vec::from_iter(decided.iter_records());
    records.shuffle(rng);
    let mut shuffled =
        DecidedBlock::new(decided.block, decided.timestamp_micros, Default::default());
    records.into_iter().for_each(|record| shuffled.push_record(record));
    shuffled
}

fn sum_supply(ledgers: &[ShardLedger]) -> BTreeMap<AssetId, (u128, u128)> {
    let mut supply = BTreeMap::<_, (u128, u128)>::new();
    for ledger in ledgers {
        for totals in ledger.summarize_block(ledger.get_block()).unwrap().assets {
            let (minted, burned) = supply.entry(totals.asset).or_default();
            (*minted, *burned) = (*minted + totals.minted, *burned + totals.burned);
        }
    }
    supply
}

proptest! {
    #[test]
    fn replay_into_any_shard_count_equals_execution(seed: u64) {
        let (scenario, mut rng) = (generate_scenario(seed), StdRng::seed_from_u64(seed));
        let mut row = scenario.create_row();
        let mut backup = Backup {
            checkpoints: row.ledgers.iter().map(|ledger| vec![ledger.encode_checkpoint()]).collect(),
            blocks: vec![Vec::new(); row.ledgers.len()],
            start_block: Some(row.first_netting_block.saturating_sub(1)),
            protocol_6_block: (scenario.rules_version >= RulesVersion::PROTOCOL_6).then_some(row.first_netting_block),
            order_seed: seed,
        };
        for operations in &scenario.blocks[..rng.random_range(1..=scenario.blocks.len())] {
            for (index, finished) in row.execute_block(operations).finished.iter().enumerate() {
                backup.blocks[index].push(shuffle_block(&finished.decided, &mut rng));
                backup.checkpoints[index].push(row.ledgers[index].encode_checkpoint());
            }
        }
        let draw_block = |_| BlockNumber(rng.random_range(0..=row.get_block().0));
        let checkpoint_blocks: Vec<_> = row.ledgers.iter().map(draw_block).collect();
        let summed_blocks = Vec::from_iter(checkpoint_blocks.iter().map(|&it| it.max(BlockNumber(1))));
        let mut sum = SupplySum::new(summed_blocks.clone());
        for (shard, block) in row.shard_count.iter_shards().zip(summed_blocks) {
            sum.add_checkpoint(shard, &backup.checkpoints[shard.to_index()][block.0 as usize], SEED).unwrap();
            backup.blocks[shard.to_index()].iter().for_each(|decided| sum.add_block(shard, decided));
        }
        prop_assert!(sum.into_differences().into_values().all(|difference| difference == 0));
        let shard_count = ShardCount(*[row.shard_count.0, 1, 3, 20].choose(&mut rng).unwrap());
        let replay_shard = |shard| backup.replay_shard(&checkpoint_blocks, (shard, shard_count));
        let ledgers = match shard_count.iter_shards().map(replay_shard).collect::<Result<Vec<_>, _>>() {
            Err(ReplayError::UnorderedUpdates { block, .. }) if block < row.first_netting_block => return Ok(()),
            result => result.unwrap(),
        };
        let accounts = ledgers.iter().flat_map(|ledger| ledger.scan_accounts(BASE_BLOCK, 0, usize::MAX).unwrap().0);
        let accounts: BTreeMap<_, _> = accounts.map(|account| (account.id, account)).collect();
        prop_assert_eq!(accounts, row.scan_accounts(row.get_block()));
        prop_assert_eq!(sum_supply(&ledgers), sum_supply(&row.ledgers));
        prop_assert!(ledgers.iter().all(|ledger| ledger.get_deferred_count() == 0));
    }
}

#[test]
fn outcomes_that_no_ledger_can_have_are_rejected() {
    let (account, asset) = (AccountId(1), AssetId(1));
    let (creation, burn) =
        (Body::create_account(account, asset), Body::create_burn(account, 5, asset));
    for (bodies, expected) in [
        (vec![creation.clone(), creation.clone()], "is created twice"),
        (vec![burn.clone()], "has payments, but is never created"),
        (vec![burn, creation], "is outside its limits"),
    ] {
        let operations = (1..).zip(bodies).map(|(id, body)| Operation { id: PaymentId(id), body });
        let decided = DecidedBlock {
            block: BlockNumber(1),
            operations: operations.collect(),
            ..Default::default()
        };
        let checkpoint = ShardLedger::new(ShardId(0), ShardCount(1), SEED).encode_checkpoint();
        let backup = Backup {
            checkpoints: vec![vec![checkpoint]],
            blocks: vec![vec![decided]],
            start_block: None,
            protocol_6_block: None,
            order_seed: 0,
        };
        let result = backup.replay_shard(&[BlockNumber(0)], (ShardId(0), ShardCount(1)));
        assert_eq!(result.err(), Some(ReplayError::Inconsistent(account, expected)));
    }
}

#[test]
fn supply_of_a_resharded_ledger_survives_a_missing_checkpoint() {
    let (count, asset) = (ShardCount(2), AssetId(1));
    let bodies = (0..20).map(AccountId).flat_map(|account| {
        [Body::create_account(account, asset), Body::create_mint(account, 5, asset)]
    });
    let operations =
        Vec::from_iter((1..).zip(bodies).map(|(id, body)| Operation { id: PaymentId(id), body }));
    let select_block = |count: ShardCount, shard| {
        let operations = operations.iter().filter(|it| count.get_payment_shard(it.id) == shard);
        let operations = operations.cloned().collect();
        DecidedBlock { block: BlockNumber(1), operations, ..Default::default() }
    };
    let shards = Vec::from_iter(count.iter_shards());
    let mut first = Replay::new(vec![BlockNumber(0)], (&shards, count), SEED);
    first.apply_block(ShardId(0), &select_block(ShardCount(1), ShardId(0))).unwrap();
    let checkpoints = Vec::from_iter(
        first.apply_limit_updates(None, None).unwrap().into_checkpoints(BASE_BLOCK, 0),
    );

    for &kept in &shards {
        let blocks =
            shards.iter().map(|&shard| if shard == kept { BASE_BLOCK } else { BlockNumber(0) });
        let blocks = Vec::from_iter(blocks);
        let compute_differences = |targets: &[ShardId]| {
            let mut second = Replay::new(blocks.clone(), (targets, count), SEED);
            second.load_checkpoint(kept, checkpoints[kept.to_index()].as_ref().unwrap()).unwrap();
            assert_eq!(second.find_earliest_block(), Some(BlockNumber(0)));
            for &source in &shards {
                second.apply_block(source, &select_block(count, source)).unwrap();
            }
            second.compute_supply_differences()
        };
        assert_eq!(compute_differences(&shards), []);
        let parts = shards.iter().flat_map(|&shard| compute_differences(&[shard]));
        assert_eq!(parts.map(|part| part.1).sum::<i64>(), 0);
    }
}
