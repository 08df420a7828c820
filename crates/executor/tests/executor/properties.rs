//! Properties of random ledgers.

use std::collections::{BTreeMap, BTreeSet};

use mergeledger_executor::*;
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_types::*;
use proptest::prelude::*;

use crate::generators::generate_scenario;
use crate::period_reference::{advance_usage, compute_remainder, compute_remaining_count};
use crate::reference::{Amounts, Key, Reference, get_bounds, get_deltas};
use crate::row::{BlockReport, Row, collect_inbox};

fn iter_decided(report: &BlockReport) -> impl Iterator<Item = StoredOperation> {
    let blocks = report.finished.iter().map(|block| &block.decided);
    blocks.flat_map(|block| {
        (0..block.operations.len()).map(|index| block.get_stored_operation(index))
    })
}

/// Asserts that each payment committed if and only if it keeps every limit when its turn comes.
/// A commit may pass a ceiling, which the audit checks at the end of the block.
fn assert_serial_ledger_agrees<'a>(
    snapshot: &BTreeMap<AccountId, Account>,
    decisions: impl Iterator<Item = &'a StoredOperation>,
) {
    let (mut used, mut counts) = (Amounts::new(), Amounts::new());
    for stored in decisions {
        let (deltas, refusal) = (get_deltas(&stored.operation.body), stored.outcome.get_refusal());
        if deltas.is_empty()
            || refusal.is_some_and(|refusal| refusal.reason == RefusalReason::Contended)
        {
            continue;
        }
        let is_within_limits = deltas.keys().all(|key @ &(id, is_credit, asset)| {
            let Some(account @ Account { balance, limits, .. }) =
                snapshot.get(&id).filter(|account| account.asset == asset)
            else {
                return false;
            };
            let [debits, credits]: [u128; 2] = [false, true].map(|is_credit| {
                [&used, &deltas]
                    .iter()
                    .filter_map(|amounts| amounts.get(&(id, is_credit, asset)))
                    .sum()
            });
            let balance = i128::from(*balance) + credits as i128 - debits as i128;
            balance >= limits.floor.into()
                && (refusal.is_none() || balance <= limits.ceiling.into())
                && limits.debit_cap_per_block.is_none_or(|cap| debits <= cap.into())
                && limits.credit_cap_per_block.is_none_or(|cap| credits <= cap.into())
                && compute_remainder(account, false).is_none_or(|remainder| debits <= remainder)
                && compute_remainder(account, true).is_none_or(|remainder| credits <= remainder)
                && compute_remaining_count(account, is_credit)
                    .is_none_or(|remaining| counts.get(key).unwrap_or(&0) < &remaining)
                && (debits == 0 || !limits.debits_frozen)
                && (credits == 0 || !limits.credits_frozen)
        });
        assert_eq!(refusal.is_none(), is_within_limits, "{stored:?}");
        for (key, amount) in deltas.into_iter().filter(|_| is_within_limits) {
            *used.entry(key).or_default() += amount;
            *counts.entry(key).or_default() += 1;
        }
    }
}

/// Checks P2 and P6 from the outcomes alone, without the reference's merge rule.
fn assert_limits_and_refusals(
    previous_accounts: &BTreeMap<AccountId, Account>,
    row: &Row,
    report: &BlockReport,
    reference: &Reference,
) {
    let (serial_order, time) = (&reference.serial_order, row.clock.get_time(row.get_block()));
    let mut snapshot = row.scan_accounts(row.get_block());
    let commits = iter_decided(report).filter(|stored| stored.outcome.get_refusal().is_none());
    let created = commits.filter_map(|stored| stored.operation.body.get_created_account());
    for mut account in previous_accounts.values().copied().chain(created) {
        for stored in serial_order.iter().map(|id| &row.history[id]) {
            if let Body::UpdateAccount { account: id, patch } = &stored.operation.body
                && (*id, stored.outcome.get_refusal()) == (account.id, None)
                && reference.has_protocol_6_rules()
            {
                let previous = account;
                account.limits = account.limits.apply_patch(patch);
                advance_usage(&mut account, Some(&previous), time);
            }
        }
        let staged = snapshot.get_mut(&account.id).unwrap();
        staged.balance = account.balance;
        advance_usage(staged, Some(&account), time);
    }
    let (mut used, mut counts) = (Amounts::new(), Amounts::new());
    for stored in iter_decided(report).filter(|stored| stored.outcome.get_refusal().is_none()) {
        for (key, amount) in get_deltas(&stored.operation.body) {
            *counts.entry(key).or_default() += 1;
            *used.entry(key).or_default() += amount;
        }
    }
    let get_allowance = |key| get_bounds(&snapshot, key).into_iter().min().unwrap().0;
    if row.get_block() < row.first_netting_block {
        assert!(
            used.iter().all(|(&key, &amount)| amount <= get_allowance(key)),
            "a limit is exceeded"
        );
    } else {
        assert_serial_ledger_agrees(&snapshot, serial_order.iter().map(|id| &row.history[id]));
    }
    for stored in iter_decided(report) {
        let deltas = get_deltas(&stored.operation.body);
        if let Some(Refusal { account: Some(account), reason }) = stored.outcome.get_refusal()
            && !deltas.is_empty()
        {
            let is_failing = |(&key, amount): (&Key, &u128)| match reason {
                RefusalReason::PeriodCountExceeded => {
                    compute_remaining_count(&snapshot[&account], key.1)
                        == Some(*counts.get(&key).unwrap_or(&0))
                }
                _ => amount + used.get(&key).unwrap_or(&0) > get_allowance(key),
            };
            assert!(
                deltas.iter().filter(|delta| delta.0.0 == account).any(is_failing),
                "unjustified refusal: {stored:?}"
            );
        }
    }
}

/// Stages `input` and replays the first `step_count` steps of `report`, which must not finish it.
pub fn stage_block(
    ledger: &mut ShardLedger,
    shard: usize,
    input: BlockInput,
    report: &BlockReport,
    step_count: usize,
) {
    assert_eq!(ledger.begin_block(input, &find_no_parent), report.outboxes[0][shard]);
    for step in 0..step_count {
        let progress = ledger.advance_block(&collect_inbox(&report.outboxes[step], shard)).unwrap();
        assert!(
            matches!(progress, Progress::Send(outbox) if outbox == report.outboxes[step + 1][shard])
        );
    }
}

proptest! {
    #[test]
    fn execution_equals_the_reference(seed: u64) {
        let scenario = generate_scenario(seed);
        let mut row = scenario.create_row();
        let mut reference = scenario.create_reference();
        for operations in &scenario.blocks {
            let previous_accounts = reference.accounts.clone();
            let deferred_ids: Vec<_> = reference.deferred.iter().map(|entry| entry.0.id).collect();
            let report = row.execute_block(operations);
            prop_assert_eq!(&report.results, &reference.execute_block(operations));
            prop_assert_eq!(&row.history, &reference.history);
            prop_assert_eq!(&row.scan_accounts(row.get_block()), &reference.accounts);

            let resolved: BTreeMap<_, _> = report.finished.iter().flat_map(|block| block.resolved.clone()).collect();
            let expected = deferred_ids.iter().filter_map(|id| Some((*id, reference.history.get(id)?.outcome)));
            prop_assert_eq!(resolved, expected.collect::<BTreeMap<_, _>>());
            assert_limits_and_refusals(&previous_accounts, &row, &report, &reference);
            row.assert_audit_passes(row.get_block());
        }
        prop_assert!(scenario.blocks.iter().flatten().all(|operation| row.history.contains_key(&operation.id)));
    }

    /// Each block starts before its predecessor is staged, and takes deferred demands apart.
    #[test]
    fn pipelined_row_sends_and_reports_the_same_bytes(seed: u64) {
        let scenario = generate_scenario(seed);
        let (mut row, mut replicas) = (scenario.create_row(), scenario.create_row().ledgers);
        let mut blocks = Vec::new();
        for operations in &scenario.blocks {
            blocks.push((row.build_inputs(operations), row.execute_block(operations)));
        }
        for (shard, replica) in replicas.iter_mut().enumerate() {
            let mut next_block = Some(start_block(replica, &blocks[0].0[shard], None));
            let mut early_demands = None;
            for (index, (inputs, report)) in blocks.iter().enumerate() {
                let (started, outbox) = next_block.take().unwrap();
                next_block = blocks.get(index + 1).map(|next| start_block(replica, &next.0[shard], Some(&started)));

                let deferred_demands = replica.compute_deferred_demands(inputs[shard].rules_version);
                // The sequencer may activate the latest rules after the early demands were sent.
                let latest_demands = replica.compute_deferred_demands(RulesVersion::LATEST);
                prop_assert!(early_demands.take().is_none_or(|early| early == deferred_demands && early == latest_demands));
                prop_assert!(replica.may_have_deferrals() || deferred_demands.get_byte_count() == 0);
                for owner in row.shard_count.iter_shards() {
                    let actual = [deferred_demands.get_message(owner), outbox.get_message(owner)].concat();
                    prop_assert_eq!(actual, report.outboxes[0][shard].get_message(owner));
                }
                let ids = (0..).zip(started.list_unresolved_ids());
                let mut stored = Vec::from_iter(ids.filter_map(|(position, id)| Some((position, row.history.get(&id)?.clone()))));
                stored.retain(|hit| hit.1.outcome.get_block() == replica.get_block());
                replica.stage_block(started, &stored, &find_no_parent);
                for (step, outboxes) in report.outboxes.iter().enumerate() {
                    match replica.advance_block(&collect_inbox(outboxes, shard)).unwrap() {
                        Progress::Send(outbox) => prop_assert_eq!(&outbox, &report.outboxes[step + 1][shard]),
                        Progress::Finished(finished) => prop_assert_eq!(&finished, &report.finished[shard]),
                    }
                    early_demands = early_demands.or(replica.compute_early_deferred_demands());
                }
                prop_assert_eq!(replica.may_have_deferrals(), report.finished[0].may_have_deferrals);
            }
        }
    }

    /// A replica that mixes every way to advance sends and reports the same bytes as one that executes.
    #[test]
    fn replicas_agree_whatever_their_history(seed: u64, choices in prop::collection::vec((0..8usize, any::<[bool; 3]>()), 64)) {
        let scenario = generate_scenario(seed);
        let mut row = scenario.create_row();
        let mut replicas = scenario.create_row().ledgers;
        let mut choices = choices.iter().cycle();
        for operations in &scenario.blocks {
            let inputs = row.build_inputs(operations);
            let report = row.execute_block(operations);
            for (shard, (replica, input)) in replicas.iter_mut().zip(inputs).enumerate() {
                let &(step_count, [is_reloaded, is_aborted, is_copied]) = choices.next().unwrap();
                let (block, last_step) = (replica.get_block(), report.outboxes.len() - 1);
                let committed_state = (replica.encode_checkpoint(), replica.summarize_block(block));
                if is_reloaded {
                    *replica = ShardLedger::decode_checkpoint(ShardId(shard as u16), row.shard_count, HashSeed(seed), &committed_state.0).unwrap();
                }
                stage_block(replica, shard, input.clone(), &report, step_count.min(last_step));
                if is_aborted {
                    replica.abort_block();
                }
                prop_assert_eq!((replica.encode_checkpoint(), replica.summarize_block(block)), committed_state);

                let expected = &report.finished[shard];
                if is_copied {
                    let finished = replica.apply_effects(input.operations, expected.effects.clone()).unwrap();
                    prop_assert_eq!(finished, FinishedBlock { statistics: BlockStatistics::default(), ..expected.clone() });
                } else {
                    stage_block(replica, shard, input, &report, last_step);
                    let progress = replica.advance_block(&collect_inbox(&report.outboxes[last_step], shard)).unwrap();
                    prop_assert!(matches!(progress, Progress::Finished(finished) if finished == *expected));
                }
                prop_assert_eq!(replica.encode_checkpoint(), row.ledgers[shard].encode_checkpoint());
            }
        }
    }

    #[test]
    fn past_blocks_read_as_they_did_when_newest(seed: u64) {
        let scenario = generate_scenario(seed);
        let mut row = scenario.create_row();
        row.ledgers.iter_mut().for_each(|ledger| ledger.set_oldest_pinned_block(Some(BlockNumber(0))));
        let ids: Vec<_> = (0..40).map(AccountId).collect();
        let read_block = |row: &Row, block| {
            let read_shard = |ledger: &ShardLedger| (ledger.read_accounts(block, &ids).unwrap(), ledger.summarize_block(block).unwrap());
            (row.scan_accounts(block), row.ledgers.iter().map(read_shard).collect::<Vec<_>>())
        };
        let mut expected_reads = vec![read_block(&row, BlockNumber(0))];
        for operations in &scenario.blocks {
            row.execute_block(operations);
            expected_reads.push(read_block(&row, row.get_block()));
        }
        for (block, expected) in (0..).map(BlockNumber).zip(expected_reads) {
            prop_assert_eq!(read_block(&row, block), expected);
        }
    }
}

/// The properties above mean little unless the generator reaches the rare paths.
#[test]
fn scenarios_reach_every_stored_refusal_and_a_repeat_of_a_deferred_id() {
    let (mut reasons, mut deferred_repeat_count) = (BTreeSet::new(), 0);
    for scenario in (0..100).map(generate_scenario) {
        let mut reference = scenario.create_reference();
        for operations in &scenario.blocks {
            let is_deferred = |operation: &&Operation| {
                reference.deferred.iter().any(|entry| entry.0.id == operation.id)
            };
            deferred_repeat_count += operations.iter().filter(is_deferred).count();
            reference.execute_block(operations);
        }
        reasons.extend(
            reference
                .history
                .values()
                .filter_map(|stored| Some(stored.outcome.get_refusal()?.reason)),
        );
    }
    assert_eq!(reasons.len(), 14, "{reasons:?}");
    assert!(deferred_repeat_count > 10, "deferred_repeat_count is {deferred_repeat_count}");
}

/// Starts `input` with only the history that `ledger` has finished.
pub fn start_block(
    ledger: &ShardLedger,
    input: &BlockInput,
    previous: Option<&StartedBlock>,
) -> (StartedBlock, Outbox) {
    let mut input = input.clone();
    input.stored.retain(|hit| hit.1.outcome.get_block() <= ledger.get_block());
    let previous_ids = previous.map(|block| block.get_first_ids().clone());
    let earlier_ids = Vec::from_iter(ledger.collect_deferred_ids().into_iter().chain(previous_ids));
    ledger.create_starter().start_block(input, &earlier_ids)
}
