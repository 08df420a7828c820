//! Properties of random ledgers with holds and settlements.

use std::collections::{BTreeMap, BTreeSet};

use mergeledger_executor::*;
use mergeledger_protocol::client::OperationResult;
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_types::*;
use proptest::prelude::{ProptestConfig, proptest};
use rand::prelude::*;

use crate::generators::{HOUR_MICROS, MONTH_START_MICROS};
use crate::hold_model::HoldModel;
use crate::operations::*;
use crate::properties::start_block;
use crate::replay::{BASE_BLOCK, Backup, shuffle_block};
use crate::row::{BlockReport, Clock, Row, collect_inbox};

const ACCOUNT_COUNT: u64 = 5;
const BLOCK_COUNT: usize = 14;

/// An executed block, with its inputs and checkpoints by shard.
pub struct ExecutedBlock {
    operations: Vec<Operation>,
    pub inputs: Vec<BlockInput>,
    pub report: BlockReport,
    checkpoints: Vec<Vec<u8>>,
}

struct Generator {
    rng: StdRng,
    /// The IDs of holds, transfers and settlements, with or without an outcome.
    parents: Vec<PaymentId>,
    submitted: Vec<Operation>,
}

impl Generator {
    fn draw_leg(&mut self) -> Leg {
        let from = self.rng.random_range(0..ACCOUNT_COUNT);
        let to = (from + self.rng.random_range(1..ACCOUNT_COUNT)) % ACCOUNT_COUNT;
        let amount = self.rng.random_range(1..40);
        Leg { from: AccountId(from), to: AccountId(to), amount, asset: ASSET }
    }

    fn draw_update(&mut self) -> Body {
        let (account, rng) = (self.draw_leg().from.0, &mut self.rng);
        let cap = Some(rng.random_bool(0.7).then(|| rng.random_range(10..150)));
        build_update(account, |patch| match rng.random_range(0..14) {
            0 => patch.debits_frozen = Some(rng.random_bool(0.3)),
            1 => patch.credits_frozen = Some(rng.random_bool(0.3)),
            2 => patch.ceiling = Some(rng.random_range(100..400)),
            3 => patch.debit_cap_per_block = cap,
            4 => patch.credit_cap_per_block = cap,
            5 | 9 => patch.periods.debit_cap_per_day = cap,
            6 => patch.periods.credit_cap_per_day = cap,
            7 | 10 => patch.periods.debit_cap_per_month = cap,
            11 => patch.periods.credit_count_per_day = Some(Some(rng.random_range(1..30))),
            12.. => patch.periods.utc_offset_seconds = Some(rng.random_range(-9..=9) * 3600),
            _ => patch.periods.debit_count_per_day = Some(Some(rng.random_range(1..30))),
        })
    }

    fn draw_settlement(&mut self) -> Operation {
        let (leg, extra_leg, rng) = (self.draw_leg(), self.draw_leg(), &mut self.rng);
        let age = rng.random_range(0..self.parents.len()).min(rng.random_range(0..25));
        let portion = LegPortion {
            leg_index: Some(rng.random_bool(0.1).into()),
            amount: rng.random_bool(0.8).then_some(leg.amount / 4 + 1),
        };
        let action = match rng.random_range(0..10) {
            0 => SettlementAction::Void,
            1 => SettlementAction::Refund(Vec::new()),
            2..4 => SettlementAction::Refund(vec![portion]),
            _ => SettlementAction::Capture {
                portion,
                to: rng.random_bool(0.8).then_some(leg.to),
                release_remainder: rng.random_bool(0.15),
                extra_legs: rng.random_bool(0.3).then_some(extra_leg).into_iter().collect(),
            },
        };
        let (parent, key) =
            (self.parents[self.parents.len() - 1 - age], PaymentId(rng.random_range(0..40)));
        let (code, reference) =
            (rng.random_bool(0.2).then_some(9), rng.random_bool(0.2).then_some(8));
        Settlement { code, reference, ..Settlement::new(parent, key, action) }.into_operation()
    }

    fn draw_operation(&mut self, now_micros: u64) -> Operation {
        let (leg, id) = (self.draw_leg(), self.rng.random());
        let (code, reference) = (self.rng.random_range(0..3), id >> self.rng.random_range(0..128));
        match self.rng.random_range(0..20) {
            0 => build_operation(id, self.draw_update()),
            1..4 if !self.submitted.is_empty() => {
                self.submitted.choose(&mut self.rng).unwrap().clone()
            }
            4..15 if !self.parents.is_empty() => self.draw_settlement(),
            15..17 => {
                let legs =
                    [leg, self.draw_leg()].into_iter().take(self.rng.random_range(1..3)).collect();
                build_operation(id, Body::Transfer { legs, code, reference, memo: Memo::default() })
            }
            _ => {
                let expiry = match self.rng.random() {
                    true => Expiry::AfterSeconds(self.rng.random_range(1..40_000)),
                    false => {
                        Expiry::AtMillis(now_micros / 1000 + self.rng.random_range(0..40_000_000))
                    }
                };
                let to = self.rng.random_bool(0.3).then_some(leg.to);
                let hold =
                    Hold { to, code, reference, ..Hold::new(leg.from, leg.amount, ASSET, expiry) };
                build_operation(id, Body::Hold(hold))
            }
        }
    }
}

/// Blocks are an hour apart, and cross the end of a month. The last ones have no operations.
pub fn execute_scenario(seed: u64) -> (Row, Vec<ExecutedBlock>) {
    execute_scenario_under(RulesVersion::LATEST, seed)
}

pub fn execute_scenario_under(version: RulesVersion, seed: u64) -> (Row, Vec<ExecutedBlock>) {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut row = Row::new(*[1, 2, 7].choose(&mut rng).unwrap()).use_rules_version(version);
    row.clock = Clock {
        origin_micros: MONTH_START_MICROS - 7 * HOUR_MICROS,
        interval_micros: HOUR_MICROS + 1,
    };
    row.max_open_hold_count = *[3, 1000, 1000].choose(&mut rng).unwrap();
    let creations = (0..ACCOUNT_COUNT).flat_map(|account| {
        [build_creation(account, ASSET, Limits::default()), build_mint(account, 200)]
    });
    let mut operations =
        Vec::from_iter((1..).zip(creations).map(|(id, body)| build_operation(id, body)));
    let max_operation_count = *[6, 25, 150].choose(&mut rng).unwrap();
    let (mut generator, mut blocks) =
        (Generator { rng, parents: Vec::new(), submitted: Vec::new() }, Vec::new());
    for index in 0..BLOCK_COUNT + usize::from(MAX_AGE) + 1 {
        row.has_expiry_trigger = generator.rng.random();
        let (inputs, report) = (row.build_inputs(&operations), row.execute_block(&operations));
        let checkpoints = row.ledgers.iter().map(ShardLedger::encode_checkpoint).collect();
        for Operation { id, body } in &operations {
            let is_payment = match body {
                Body::Settlement(it) => matches!(it.action, SettlementAction::Capture { .. }),
                body => matches!(body, Body::Hold(_) | Body::Transfer { .. }),
            };
            let is_new_commit = row.history.get(id).is_some_and(|it| {
                it.outcome.get_refusal().is_none() && it.outcome.get_block() == row.get_block()
            });
            if is_payment && is_new_commit || generator.rng.random_bool(0.02) {
                generator.parents.push(*id);
            }
        }
        blocks.push(ExecutedBlock {
            operations: std::mem::take(&mut operations),
            inputs,
            report,
            checkpoints,
        });
        for _ in 0..if index < BLOCK_COUNT {
            generator.rng.random_range(0..max_operation_count)
        } else {
            0
        } {
            operations.push(generator.draw_operation(row.clock.get_time(row.get_block())));
            generator.submitted.extend(operations.last().cloned());
        }
        let old_count = generator.submitted.len().saturating_sub(max_operation_count * 2);
        generator.submitted.drain(..old_count);
    }
    (row, blocks)
}

fn list_ids(blocks: &[ExecutedBlock]) -> Vec<PaymentId> {
    blocks.iter().flat_map(|block| &block.operations).map(|operation| operation.id).collect()
}

fn read_open_holds(
    ledgers: &[ShardLedger],
    block: BlockNumber,
    ids: &[PaymentId],
) -> BTreeMap<PaymentId, ParentState> {
    let entries =
        ledgers.iter().flat_map(|ledger| ids.iter().zip(ledger.read_holds(block, ids).unwrap()));
    entries.filter_map(|(&id, state)| Some((id, state?))).collect()
}

pub fn scan_accounts(ledgers: &[ShardLedger], block: BlockNumber) -> BTreeMap<AccountId, Account> {
    let accounts =
        ledgers.iter().flat_map(|ledger| ledger.scan_accounts(block, 0, usize::MAX).unwrap().0);
    accounts.map(|account| (account.id, account)).collect()
}

/// Returns replicas that have applied the effects of `blocks`, all of which stay readable.
pub fn copy_blocks(row: &Row, blocks: &[ExecutedBlock]) -> Vec<ShardLedger> {
    let mut replicas = Row::new(row.shard_count.0).ledgers;
    for (shard, replica) in replicas.iter_mut().enumerate() {
        replica.set_oldest_pinned_block(Some(BlockNumber(0)));
        for ExecutedBlock { inputs, report, checkpoints, .. } in blocks {
            let expected =
                FinishedBlock { statistics: Default::default(), ..report.finished[shard].clone() };
            let operations = inputs[shard].operations.clone();
            assert_eq!(replica.apply_effects(operations, expected.effects.clone()), Ok(expected));
            assert_eq!(replica.encode_checkpoint(), checkpoints[shard]);
        }
    }
    replicas
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn records_accounts_and_open_holds_equal_the_serial_model(seed: u64) {
        let (row, blocks) = execute_scenario(seed);
        let (replicas, ids, mut model) = (copy_blocks(&row, &blocks), list_ids(&blocks), HoldModel::default());
        for ExecutedBlock { operations, inputs, report, .. } in &blocks {
            let BlockInput { block, timestamp_micros, has_expiry_trigger, .. } = inputs[0];
            let old_parents = BTreeSet::from_iter(model.parents.keys().copied());
            report.finished.iter().for_each(|finished| model.apply_block(&finished.decided));
            let accounts = scan_accounts(&replicas, block);
            assert!(accounts.values().all(|it| it.balance >= it.held as i64 && it.balance <= it.limits.ceiling));
            assert_eq!(BTreeMap::from_iter(accounts.iter().map(|(&id, it)| (id, (it.balance, it.held)))), model.accounts);
            let holds = read_open_holds(&replicas, block, &ids).into_iter();
            let holds = BTreeMap::from_iter(holds.map(|(id, it)| (id, (it.legs[0].remainder, it.hold.unwrap().expires_at_micros))));
            assert_eq!(holds, model.list_open_holds());
            assert!(!has_expiry_trigger || holds.values().all(|hold| hold.1 > timestamp_micros));
            for shard in row.shard_count.iter_shards() {
                let hold_count = holds.keys().filter(|&&id| row.shard_count.get_payment_shard(id) == shard).count();
                assert!(hold_count <= row.max_open_hold_count as usize);
            }
            for (operation, result) in operations.iter().zip(&report.results) {
                if matches!(result, Some(OperationResult::Refused(it)) if it.reason == RefusalReason::IdConflict) {
                    assert!(row.history.get(&operation.id).is_some_and(|it| it.outcome.get_block() <= block));
                }
                if let (Body::Settlement(settlement), Some(OperationResult::Refused(refusal))) = (&operation.body, result)
                    && refusal.reason.leaves_id_unused()
                    && old_parents.contains(&settlement.parent)
                {
                    assert!(model.plan_legs(settlement, timestamp_micros).is_err(), "{settlement:?} is refused as {refusal:?}");
                }
            }
        }
        assert!(row.ledgers.iter().all(|ledger| ledger.get_deferred_count() == 0));
        row.assert_audit_passes(row.get_block());
    }

    /// The replica reloads its checkpoint at random, and starts each block before its predecessor is staged.
    #[test]
    fn pipelined_replica_sends_and_reports_the_same_bytes(seed: u64, is_reloaded: [bool; 32]) {
        let (row, blocks) = execute_scenario(seed);
        for (shard, mut replica) in Row::new(row.shard_count.0).ledgers.into_iter().enumerate() {
            let mut next_block = Some(start_block(&replica, &blocks[0].inputs[shard], None));
            let mut early_demands = None;
            for (index, ExecutedBlock { inputs, report, checkpoints, .. }) in blocks.iter().enumerate() {
                let (started, outbox) = next_block.take().unwrap();
                next_block = blocks.get(index + 1).map(|next| start_block(&replica, &next.inputs[shard], Some(&started)));
                let deferred_demands = replica.compute_deferred_demands(inputs[shard].rules_version);
                assert!(early_demands.take().is_none_or(|early| early == deferred_demands));
                assert!(replica.may_have_deferrals() || deferred_demands.get_byte_count() == 0);
                for owner in row.shard_count.iter_shards() {
                    let actual = [deferred_demands.get_message(owner), outbox.get_message(owner)].concat();
                    assert_eq!(actual, report.outboxes[0][shard].get_message(owner));
                }
                let previous_block = replica.get_block();
                let ids = (0..).zip(started.list_unresolved_ids());
                let mut stored = Vec::from_iter(ids.filter_map(|(position, id)| Some((position, row.history.get(&id)?.clone()))));
                stored.retain(|hit| hit.1.outcome.get_block() == previous_block);
                let records = FamilyRecords::new(row.history.values().filter(|it| it.outcome.get_block() <= previous_block));
                replica.stage_block(started, &stored, &|settlement| records.find_parent_state(settlement));
                for (step, outboxes) in report.outboxes.iter().enumerate() {
                    match replica.advance_block(&collect_inbox(outboxes, shard)).unwrap() {
                        Progress::Send(outbox) => assert_eq!(outbox, report.outboxes[step + 1][shard]),
                        Progress::Finished(finished) => assert_eq!(finished, report.finished[shard]),
                    }
                    early_demands = early_demands.or(replica.compute_early_deferred_demands());
                }
                assert_eq!(replica.may_have_deferrals(), report.finished[0].may_have_deferrals);
                assert_eq!(replica.encode_checkpoint(), checkpoints[shard]);
                if is_reloaded[index] {
                    let digest = replica.compute_digest();
                    replica = ShardLedger::decode_checkpoint(ShardId(shard as u16), row.shard_count, HashSeed(seed), &checkpoints[shard]).unwrap();
                    assert_eq!(replica.compute_digest(), digest);
                }
            }
        }
    }

    /// Some checkpoints are rewound from later ones.
    #[test]
    fn replay_into_any_shard_count_has_the_same_holds_and_accounts(seed: u64) {
        let ((row, blocks), mut rng) = (execute_scenario(seed), StdRng::seed_from_u64(seed));
        let (replicas, ids) = (copy_blocks(&row, &blocks), list_ids(&blocks));
        let last_index = rng.random_range(0..blocks.len());
        let mut backup = Backup { checkpoints: Vec::new(), blocks: Vec::new(), start_block: Some(BlockNumber(0)), protocol_6_block: Some(BlockNumber(0)), order_seed: seed };
        for (shard, replica) in replicas.iter().enumerate() {
            let effects = Vec::from_iter(blocks.iter().map(|it| it.report.finished[shard].effects.clone()));
            let mut checkpoints = vec![Row::new(row.shard_count.0).ledgers[shard].encode_checkpoint()];
            checkpoints.extend(blocks.iter().enumerate().map(|(index, block)| {
                let rewound = replica.encode_earlier_checkpoint(&effects[index + 1..]).unwrap();
                rewound.unwrap_or_else(|| block.checkpoints[shard].clone())
            }));
            backup.checkpoints.push(checkpoints);
            backup.blocks.push(Vec::from_iter(blocks[..=last_index].iter().map(|it| shuffle_block(&it.report.finished[shard].decided, &mut rng))));
        }
        let last_block = blocks[last_index].inputs[0].block;
        let checkpoint_blocks = Vec::from_iter(replicas.iter().map(|_| BlockNumber(rng.random_range(0..=last_block.0))));
        let shard_count = ShardCount(*[row.shard_count.0, 1, 3, 20].choose(&mut rng).unwrap());
        let replay_shard = |shard| backup.replay_shard(&checkpoint_blocks, (shard, shard_count)).unwrap();
        let ledgers = Vec::from_iter(shard_count.iter_shards().map(replay_shard));
        assert_eq!(scan_accounts(&ledgers, BASE_BLOCK), scan_accounts(&replicas, last_block));
        let holds = read_open_holds(&ledgers, BASE_BLOCK, &ids);
        assert_eq!(holds, read_open_holds(&replicas, last_block, &ids));
        assert!(holds.keys().all(|&id| ledgers[shard_count.get_payment_shard(id).to_index()].find_open_hold(id).is_some()));
        assert_eq!(ledgers.iter().map(ShardLedger::get_open_hold_count).sum::<u64>(), holds.len() as u64);
    }
}

/// The properties above mean little unless the generator reaches the rare paths.
#[test]
fn scenarios_reach_deferred_settlements_expiries_and_reused_keys() {
    let mut counts = BTreeMap::<&str, usize>::new();
    for (row, blocks) in (0..40).map(execute_scenario) {
        let mut unused_ids = BTreeSet::new();
        for ExecutedBlock { operations, report, .. } in &blocks {
            for (Operation { id, body }, result) in operations.iter().zip(&report.results) {
                let name = match (result, body) {
                    (Some(OperationResult::Refused(refusal)), _) => {
                        unused_ids.extend(refusal.reason.leaves_id_unused().then_some(*id));
                        refusal.reason.as_str()
                    }
                    (Some(OperationResult::Deferred), Body::Settlement(_)) => "deferred settlement",
                    (Some(OperationResult::Deferred), Body::Hold(_)) => "deferred hold",
                    (Some(OperationResult::CommittedAmount(_)), _) if unused_ids.contains(id) => {
                        "reused key"
                    }
                    _ => continue,
                };
                *counts.entry(name).or_default() += 1;
            }
        }
        let commits = row.history.values().filter(|it| it.outcome.get_refusal().is_none());
        for settlement in commits.filter_map(|it| it.to_view().body.get_settlement()) {
            *counts.entry(settlement.action.as_str()).or_default() += 1;
        }
    }
    for name in [
        "capture",
        "void",
        "refund",
        "expiry",
        "deferred settlement",
        "deferred hold",
        "reused key",
        "exceeds_payment",
        "hold_expired",
        "too_many_holds",
        "invalid_expiry",
        "id_conflict",
        "account_frozen",
        "insufficient_funds",
        "ceiling_exceeded",
        "period_cap_exceeded",
    ] {
        assert!(counts.get(name).is_some_and(|&count| count >= 5), "{name} is rare in {counts:?}");
    }
}
