//! The first pass: checks every row against the file and the ledger, and plans its submission.

use std::sync::Arc;

use foldhash::HashSet;
use futures_util::{StreamExt, TryStreamExt};
use mergeledger_client::{Client, Consistency};
use mergeledger_types::{
    Account, BlockNumber, PaymentId, PaymentSettlements, RefusalReason, SettlementRange,
    StoredOperation,
};
use tokio::task::spawn_blocking;

use super::edited_rows::{check_plain_ids, check_previous_results, check_settlement_logs};
use super::key_lookup::{find_pair, find_settlements};
use super::moved_amounts::list_moved_amounts;
use super::plan::Plan;
use super::planner::{Planner, Prediction};
use super::respelling::{
    EarlierSpellings, MAX_RESPELLING_COUNT, Respelling, check_spellings, find_respellings,
};
use super::{Entry, ImportReport, InputFile, PaymentRecord, Record};
use crate::{BulkError, join_task};

/// Windows whose reads are in flight while an earlier one is planned.
const PREFETCHED_WINDOW_COUNT: usize = 3;

/// What the ledger holds for one window, at one block.
struct WindowState<R: Record> {
    entries: Vec<Entry<R>>,
    block: BlockNumber,
    /// The time of `block` or of a later block, since the Unix epoch.
    time_micros: u64,
    accounts: Vec<Option<Account>>,
    /// One for each valid entry.
    operations: Vec<Option<StoredOperation>>,
    respellings: Vec<Respelling>,
    /// The payments that the window settles, at `block` or later.
    parents: Vec<PaymentSettlements>,
}

/// Returns `input` with its plan and its repeated keys.
pub(super) async fn check_file<R: Record>(
    client: &Client,
    mut input: InputFile<R>,
    is_netted: bool,
    on_progress: impl Fn(u64),
) -> Result<(InputFile<R>, ImportReport), BulkError> {
    input.plan = Plan::default();
    loop {
        let shared_input = Arc::new(input);
        let planner = Planner::new(is_netted, client.get_scope().clone());
        let (report, plan, keys) = plan_file(client, &shared_input, planner, &on_progress).await?;
        input = Arc::into_inner(shared_input).expect("the reader has ended");
        // Rows with a repeated key are invalid, which changes the plan of the others.
        if !input.set_repeated_keys(keys) {
            input.plan = plan;
            return Ok((input, report));
        }
    }
}

async fn plan_file<R: Record>(
    client: &Client,
    input: &Arc<InputFile<R>>,
    mut planner: Planner,
    on_progress: impl Fn(u64),
) -> Result<(ImportReport, Plan, Vec<R::Key>), BulkError> {
    let options = input.options.clone();
    let spellings = spawn_blocking(move || EarlierSpellings::read_results::<R>(&options));
    let spellings = Arc::new(join_task(spellings).await?);
    let (windows, reader) = input.spawn_window_reader();
    // Windows that depend on each other are read in turn, so that their blocks do not decrease.
    let mut states = windows
        .map(|entries| join_task(tokio::spawn(read_accounts(client.clone(), entries))))
        .buffered(R::CONCURRENT_WINDOW_COUNT.min(PREFETCHED_WINDOW_COUNT))
        .map_ok(|state| {
            join_task(tokio::spawn(read_operations(client.clone(), state, spellings.clone())))
        })
        .try_buffered(PREFETCHED_WINDOW_COUNT);
    let (mut report, mut plan, mut keys) = (ImportReport::default(), Plan::default(), Vec::new());
    let (mut file_respellings, mut new_keys, mut first_block) = (Vec::new(), Vec::new(), None);
    let mut settlement_pairs = Vec::new();
    while let Some(state) = states.next().await {
        let WindowState { entries, block, time_micros, accounts, operations, respellings, parents } =
            state?;
        first_block.get_or_insert(block);
        file_respellings.extend(respellings);
        if file_respellings.len() > MAX_RESPELLING_COUNT {
            return Err(file_respellings[0].create_error(&input.options));
        }
        plan.has_capped_account |= accounts.iter().flatten().any(|account| {
            account.limits.debit_cap_per_block.or(account.limits.credit_cap_per_block).is_some()
        });
        planner.start_window(block, accounts.into_iter().flatten(), operations.iter().flatten())?;
        planner.time_micros = time_micros;
        planner.set_parents(block, parents)?;
        let mut operations = operations.into_iter();
        for mut entry in entries {
            let stored = entry.record.as_ref().ok().and_then(|_| operations.next().flatten());
            let prediction = entry.record.as_ref().map_or(Prediction::default(), |record| {
                record.predict_outcome(stored.as_ref(), &mut planner)
            });
            if prediction.refusal.is_some_and(|it| it.reason == RefusalReason::AccountNotPermitted)
            {
                input.record_forbidden_row();
            }
            let is_new_payment = stored.is_none() && entry.get_payment().is_some();
            if is_new_payment { &mut new_keys } else { &mut keys }.extend(entry.key);
            settlement_pairs.extend(entry.get_payment().and_then(PaymentRecord::get_pair));
            let planned_legs = std::mem::take(&mut planner.planned_legs);
            if entry.get_payment().is_some_and(PaymentRecord::has_implicit_amount) {
                let stored_legs = stored.as_ref().and_then(|it| it.actual_legs.as_deref());
                entry.moved_amounts = list_moved_amounts(stored_legs.unwrap_or(&planned_legs));
            }
            plan.push_prediction(&entry, prediction)?;
            entry.set_prediction(prediction);
            report.count_entry(&entry, &entry.get_predicted_result());
        }
        plan.has_capped_account |= planner.has_unreadable_account();
        on_progress(report.rows);
    }
    join_task(reader).await?;
    new_keys.sort_unstable();
    plan.unlogged_settlement_pairs =
        check_settlement_logs::<R>(client, &input.options, &new_keys, settlement_pairs).await?;
    if let Some(block) = first_block.filter(|_| !new_keys.is_empty()) {
        check_previous_results::<R>(client, &input.options, &new_keys, block).await?;
    }
    // The longer vector is extended, so that the keys are not in memory twice.
    if new_keys.len() > keys.len() {
        std::mem::swap(&mut keys, &mut new_keys);
    }
    keys.extend(new_keys);
    check_spellings::<R>(&file_respellings, &mut keys, &input.options)?;
    Ok((report, plan, keys))
}

/// Leaves `operations` and `respellings` empty, and `parents` possibly older than `block`.
async fn read_accounts<R: Record>(
    client: Client,
    entries: Vec<Entry<R>>,
) -> Result<WindowState<R>, BulkError> {
    let mut account_ids: HashSet<_> = iter_records(&entries).flat_map(R::iter_accounts).collect();
    let parent_ids =
        entries.iter().filter_map(|it| Some(it.get_payment()?.get_settlement()?.parent));
    let parents =
        read_parents(&client, parent_ids, SettlementRange::NONE, Consistency::Current).await?;
    for state in parents.iter().filter_map(|parent| parent.state.as_ref()) {
        account_ids.extend(state.legs.iter().flat_map(|leg| [leg.source, leg.payer]));
        account_ids.extend(state.hold.and_then(|hold| hold.to));
    }
    // In this order, the planner reads its temporary file sequentially.
    let mut account_ids = Vec::from_iter(account_ids);
    account_ids.sort_unstable();
    let answer = client.read_accounts(&account_ids, Consistency::Current).await?;
    let (block, accounts) = (answer.block, answer.accounts);
    let (operations, respellings) = Default::default();
    let time_micros = client.fetch_cut_time(block).await?;
    Ok(WindowState { entries, block, time_micros, accounts, operations, respellings, parents })
}

/// Omits the payments that have no outcome.
async fn read_parents(
    client: &Client,
    ids: impl Iterator<Item = PaymentId>,
    range: SettlementRange,
    consistency: Consistency,
) -> Result<Vec<PaymentSettlements>, BulkError> {
    let ids = Vec::from_iter(HashSet::from_iter(ids));
    if ids.is_empty() {
        return Ok(Vec::new());
    }
    Ok(client
        .read_settlement_ranges(&ids, range, consistency)
        .await?
        .into_iter()
        .flatten()
        .collect())
}

async fn read_operations<R: Record>(
    client: Client,
    mut state: WindowState<R>,
    spellings: Arc<EarlierSpellings>,
) -> Result<WindowState<R>, BulkError> {
    let ids: Vec<_> = iter_records(&state.entries).map(R::get_operation_id).collect();
    state.operations = client.find_payments(&ids, Consistency::AtLeast(state.block)).await?;
    let parent_ids = Vec::from_iter(state.parents.iter().map(|it| it.payment.operation.id));
    let consistency = Consistency::AtLeast(state.block);
    let range = SettlementRange::from_previous_block(state.block);
    state.parents = read_parents(&client, parent_ids.into_iter(), range, consistency).await?;
    resolve_collisions(&client, &mut state).await?;
    add_legacy_operations(&client, &mut state).await?;
    let valid_entries = state.entries.iter().filter(|entry| entry.record.is_ok());
    let mut new_entries = Vec::new();
    for (entry, stored) in valid_entries.zip(&state.operations) {
        if stored.is_none() && entry.get_payment().is_some() {
            new_entries.push(entry);
        }
    }
    check_plain_ids(&client, &new_entries).await?;
    state.respellings = find_respellings(&client, &state.entries, &new_entries, &spellings).await?;
    // Another run may still be committing rows, which the balances do not include.
    for operation in &mut state.operations {
        operation.take_if(|stored| stored.outcome.get_block() > state.block);
    }
    Ok(state)
}

/// A settlement gets another ID if its derived one has the record of another parent or key. A scope
/// can hide that record, so it searches each parent that has a commit.
async fn resolve_collisions<R: Record>(
    client: &Client,
    state: &mut WindowState<R>,
) -> Result<(), BulkError> {
    let has_commit = |parent: &&PaymentSettlements| {
        !client.get_scope().can_read_all()
            && parent.state.as_ref().is_some_and(|state| state.settlement_count > 0)
    };
    let settled_parents = HashSet::from_iter(
        state.parents.iter().filter(has_commit).map(|it| it.payment.operation.id),
    );
    let candidates = (state.operations.iter_mut().zip(iter_records(&state.entries)))
        .filter_map(|(stored, record)| Some((stored, record.as_payment()?.get_pair()?)))
        .filter(|(stored, pair)| match stored {
            Some(stored) => find_pair(stored) != Some(*pair),
            None => settled_parents.contains(&pair.0),
        });
    let candidates = Vec::from_iter(candidates);
    let pairs = candidates.iter().map(|(_, pair)| *pair).collect();
    let mut records =
        find_settlements(client, pairs, Consistency::AtLeast(state.block)).await?.records;
    // A collision with an earlier record is a conflict.
    let first_block = client.get_cached_config().find_protocol_6_block();
    for (stored, pair) in candidates {
        let conflict = stored.take().filter(|it| it.outcome.get_block() < first_block);
        *stored = records.remove(&pair).or(conflict);
    }
    Ok(())
}

/// Releases 0.3.0 and 0.4.0 stored a settlement under an ID that does not derive from its key.
async fn add_legacy_operations<R: Record>(
    client: &Client,
    state: &mut WindowState<R>,
) -> Result<(), BulkError> {
    let (operations, settlements): (Vec<_>, Vec<_>) = (state.operations.iter_mut())
        .zip(iter_records(&state.entries))
        .filter(|(stored, _)| stored.is_none())
        .filter_map(|(stored, record)| Some((stored, record.as_payment()?.get_settlement()?)))
        .unzip();
    let records = client.find_legacy_settlements(&settlements, &state.parents, state.block).await?;
    operations.into_iter().zip(records).for_each(|(stored, record)| *stored = record);
    Ok(())
}

fn iter_records<R: Record>(entries: &[Entry<R>]) -> impl Iterator<Item = &R> {
    entries.iter().filter_map(|entry| entry.record.as_ref().ok())
}
