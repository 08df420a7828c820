//! `mergeledger backup replay`.

mod ledger_updates;
mod rows;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use mergeledger_backup::{
    LedgerModel, ReplayPlan, ReplayPlanner, ReplayScope, ReplayStep, Suspension, SuspensionPhase,
    list_named_accounts,
};
use mergeledger_client::{Client, ClientOptions, Consistency, SettlementReplayError, SubmitResult};
use mergeledger_protocol::replay_lock::{ReplayLock, RowSource};
use mergeledger_types::{BlockNumber, Body, Principal, Role, StoredOperation};
use serde::Serialize;
use tokio::task::block_in_place;

use self::ledger_updates::{check_earlier_updates, read_period_updates};
use self::rows::{Comparison, compare_rows, compute_input_hash, read_distinct_rows};
use super::get_statuses;
use crate::exit::{CommandResult, ExitStatus};
use crate::options::GlobalOptions;
use crate::output::{create_progress_bar, print_result};
use crate::replay_lock::LockState;
use crate::submission::format_outcome;

/// Each call must end within the client's timeout.
const MAX_CALL_ITEM_COUNT: usize = 100_000;
const RETRY_ADVICE: &str =
    "if a caller has retried before the replay, restore into a new cluster, and replay first";
const OTHER_ROWS_MESSAGE: &str = "an interrupted replay of other rows may have suspended limits; \
    repeat it with the same files, --from-block and --to-block, or restore into a new cluster";

#[derive(clap::Args)]
pub struct Arguments {
    /// Output of `export payments`, or rows or pages of /v1/feed, in any order; rows may repeat
    #[arg(value_name = "FILE", required_unless_present = "skip")]
    files: Vec<PathBuf>,
    /// Unlock the restored ledger without a replay; the lost outcomes stay lost
    #[arg(long, conflicts_with = "files")]
    skip: bool,
    /// Earlier rows are ignored
    #[arg(long, value_name = "BLOCK")]
    from_block: Option<BlockNumber>,
    /// The last block that the files have completely; later rows are ignored
    #[arg(long, value_name = "BLOCK")]
    to_block: Option<BlockNumber>,
    /// Also apply the rows that --to-block of the restore discarded, or that an earlier restore skipped
    #[arg(long)]
    include_discarded: bool,
    /// If the reason of a refusal cannot be reproduced, refuse its ID as `cancelled`, or a settlement
    /// as `debit_cap_exceeded`
    #[arg(long)]
    cancel_refusals: bool,
    /// Discard this column or JSON field; may be repeated
    #[arg(long = "ignore-column", value_name = "NAME")]
    ignored_columns: Vec<String>,
    /// Check the files against the ledger, and submit nothing
    #[arg(long)]
    dry_run: bool,
}

/// The counts are of the files' distinct operations.
#[derive(Serialize)]
struct Report {
    dry_run: bool,
    already_stored: usize,
    committed: usize,
    refused: usize,
    cancelled_refusals: usize,
    suspensions: usize,
}

struct Replay {
    plan: ReplayPlan,
    report: Report,
    /// Present if limits are suspended during any step.
    input_hash: Option<u64>,
    /// The row with which later runs compare theirs.
    last_row: Option<RowSource>,
}

pub async fn run_command(options: &GlobalOptions, arguments: Arguments) -> CommandResult {
    if let Principal::Client { role, .. } = options.load_profile()?.credentials.get_principal()? {
        ensure!(
            role == Role::Admin || arguments.dry_run,
            "a replay needs the role admin, got {role}"
        );
    }
    if let Some((first, last)) = arguments.from_block.zip(arguments.to_block) {
        ensure!(
            first <= last,
            "--from-block {first} is after --to-block {last}, so no row would apply"
        );
    }
    let holder = Some(rand::random());
    let client_options =
        ClientOptions { replay_lock_holder: holder, ..options.create_client_options() };
    let client = Client::connect(&options.load_profile()?, client_options).await?;
    let mut state = LockState::read(&client).await?;
    let replay = prepare_replay(&client, &arguments, &mut state, holder).await;
    let Replay { plan, report, .. } = replay.context("nothing was submitted")?;
    if !arguments.dry_run {
        let bar = create_progress_bar("replaying", Some(plan.steps.len() as u64));
        let submit_steps = async {
            for step in bar.wrap_iter(plan.steps.iter()) {
                submit_step(&client, step).await?;
            }
            state.set_lock(None).await
        };
        let message = "the replay is incomplete, and the ledger stays locked; repeat the command";
        submit_steps.await.context(message)?;
        bar.finish_and_clear();
    }
    let Report { already_stored, committed, refused, cancelled_refusals, .. } = report;
    let verb = if arguments.dry_run { "Would reproduce" } else { "Reproduced" };
    let text = format!(
        "{verb} {committed} commits and {refused} refusals, of which {cancelled_refusals} change \
         their reason. The ledger already had {already_stored} operations."
    );
    print_result(options, &report, text)?;
    Ok(ExitStatus::Success)
}

/// Returns a plan that no caller can invalidate. An error of the plan leaves the lock as it was.
async fn prepare_replay(
    client: &Client,
    arguments: &Arguments,
    state: &mut LockState<'_>,
    holder: Option<u64>,
) -> anyhow::Result<Replay> {
    let initial_lock = state.lock;
    let input_hash = initial_lock.and_then(|lock| lock.input_hash);
    let mut replay = create_plan(client, arguments, input_hash).await?;
    let is_unused = initial_lock == Some(ReplayLock::default());
    if arguments.dry_run || (replay.plan.steps.is_empty() && (is_unused || initial_lock.is_none()))
    {
        return Ok(replay);
    }
    state.set_lock(Some(ReplayLock { holder, input_hash })).await?;
    // Callers or an earlier run may have changed the ledger since the first plan.
    if !is_unused {
        drop(replay);
        let plan_again = async {
            state.wait_for_deferred_payments().await?;
            create_plan(client, arguments, input_hash).await
        };
        replay = match plan_again.await {
            Ok(replay) => replay,
            Err(error) => return state.set_lock(initial_lock).await.and(Err(error)),
        };
    }
    let lock = ReplayLock { holder, input_hash: input_hash.or(replay.input_hash) };
    state.set_lock_with_row(Some(lock), replay.last_row).await?;
    Ok(replay)
}

async fn create_plan(
    client: &Client,
    arguments: &Arguments,
    expected_input_hash: Option<u64>,
) -> anyhow::Result<Replay> {
    let (rows, saved_suspensions) = block_in_place(|| read_distinct_rows(arguments))?;
    let config = client.get_current_config().await?;
    let details = get_statuses(client).await.into_iter().find_map(|status| status.origin_details);
    let mut scope =
        ReplayScope::new(&config, details).context("this ledger was not restored from a backup")?;
    let input_hash = compute_input_hash(&rows, &scope, BlockNumber(u64::MAX));
    // The ledger in which the replay began may have finished it, and then taken new payments.
    let has_more_rows = |expected| {
        scope.is_inherited()
            && expected == compute_input_hash(&rows, &scope, scope.origin.base_block)
    };
    ensure!(
        expected_input_hash
            .is_none_or(|expected| expected == input_hash || has_more_rows(expected)),
        OTHER_ROWS_MESSAGE
    );
    let iter_lost = || {
        let stored = rows.iter().map(|row| &row.stored);
        stored.filter(|stored| !scope.is_restored(stored.outcome.get_block()))
    };

    // Accounts are read first. An operation that is decided later then fails a step's check.
    let period_updates = read_period_updates(client, &config).await?;
    let ids: BTreeSet<_> = (iter_lost().chain(&period_updates))
        .flat_map(|stored| list_named_accounts(&stored.operation.body))
        .collect();
    let assets = config.assets.iter().map(|asset| asset.id).collect();
    let mut model = LedgerModel { accounts: Default::default(), assets };
    for ids in Vec::from_iter(ids).chunks(MAX_CALL_ITEM_COUNT) {
        let accounts = client.read_accounts(ids, Consistency::Current).await?.accounts;
        model.accounts.extend(accounts.into_iter().flatten().map(|account| (account.id, account)));
    }
    let candidates = Suspension::list_candidates(iter_lost(), &saved_suspensions, &model);
    // Other files can have an equal hash, so the ledger itself shows what the run must end.
    let unfinished = Suspension::list_unfinished(&period_updates);
    ensure!(
        Suspension::list_candidates(std::iter::empty(), &unfinished, &model).is_subset(&candidates),
        OTHER_ROWS_MESSAGE
    );
    let Comparison { pending, stored_count: already_stored, stored_updates, mut history } =
        compare_rows(client, rows, &scope).await?;
    history.suspensions = saved_suspensions;
    if let Some((first_block, last_block)) = scope.find_conflicting_blocks(&history)
        && !has_operations(client, first_block, last_block).await?
    {
        scope.ignore_restored_lineage();
    }
    scope.check_rows(&pending, &history, arguments.include_discarded)?;
    // With an equal hash, the interrupted run has checked the same updates.
    if expected_input_hash.is_none() {
        let ids = stored_updates.iter().map(|(stored, _)| stored.operation.id).collect();
        check_earlier_updates(client, &config, &pending, &ids).await?;
    }
    let update_order = scope.find_update_order(&history.blocks);
    let stored_updates = stored_updates.iter().map(|(stored, block)| (stored, Some(*block)));
    update_order
        .check_updates(pending.iter().map(|stored| (stored, None)).chain(stored_updates))?;
    let settlements =
        client.plan_settlement_replay(&pending).await.map_err(|error| match error {
            SettlementReplayError::Lookup(_) => anyhow::Error::from(error)
                .context("cannot read the payments of the saved settlements"),
            _ => anyhow::anyhow!("{error}; {RETRY_ADVICE}"),
        })?;
    let suspensions = find_open_suspensions(client, candidates, &pending).await?;

    let refused = pending.iter().filter(|stored| stored.outcome.get_refusal().is_some()).count();
    let committed = pending.len() - refused;
    let has_other_suspensions = !suspensions.is_empty() || history.has_pending_suspension(&pending);
    let planner = ReplayPlanner::new(model, update_order, suspensions);
    let plan =
        block_in_place(|| planner.create_plan(pending, &settlements.ids, &settlements.gap_ids))?;
    let cancelled_refusals = plan.cancelled_refusals.len();
    if let Some(first) = plan.cancelled_refusals.first().filter(|_| !arguments.cancel_refusals) {
        bail!(
            "the reason of {cancelled_refusals} refusal(s) cannot be reproduced, such as that of {} \
             ({}); pass --cancel-refusals to refuse these IDs for another reason",
            first.operation.id,
            format_outcome(&first.outcome)
        );
    }
    let (dry_run, suspensions) = (arguments.dry_run, plan.suspension_count);
    let report =
        Report { dry_run, already_stored, committed, refused, cancelled_refusals, suspensions };
    let has_suspensions = has_other_suspensions || suspensions > 0;
    // The origin has replayed the rows of an inherited replay, so its feed may follow them.
    let last_row = history.pending_sources.last().copied().filter(|_| !scope.is_inherited());
    Ok(Replay { input_hash: has_suspensions.then_some(input_hash), last_row, plan, report })
}

async fn has_operations(
    client: &Client,
    first_block: BlockNumber,
    last_block: BlockNumber,
) -> anyhow::Result<bool> {
    let mut feed = client.export_payments(first_block, Some(last_block));
    let message = "cannot read the restored blocks, whose lineage differs from that of the rows";
    while let Some(blocks) = feed.next_range().await.context(message)? {
        if blocks.into_iter().any(|block| !block.operations.is_empty()) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Omits those whose end a lost ledger has saved. `pending` must be sorted by ID.
async fn find_open_suspensions(
    client: &Client,
    mut candidates: BTreeSet<Suspension>,
    pending: &[StoredOperation],
) -> anyhow::Result<BTreeMap<Suspension, Body>> {
    candidates.retain(|candidate| {
        let id = candidate.derive_id(SuspensionPhase::End);
        pending.binary_search_by_key(&id, |stored| stored.operation.id).is_err()
    });
    let phases = [SuspensionPhase::Record, SuspensionPhase::End];
    let ids =
        candidates.iter().flat_map(|candidate| phases.map(|phase| candidate.derive_id(phase)));
    let updates = client.find_payments(&Vec::from_iter(ids), Consistency::Current).await?;
    let find_record = |(suspension, updates): (_, &[Option<StoredOperation>])| match updates {
        [Some(record), None] => Some((suspension, record.operation.body.clone())),
        _ => None,
    };
    Ok(candidates.into_iter().zip(updates.chunks(phases.len())).filter_map(find_record).collect())
}

async fn submit_step(client: &Client, step: &ReplayStep) -> anyhow::Result<()> {
    for ids in Vec::from_iter(step.accounts.keys().copied()).chunks(MAX_CALL_ITEM_COUNT) {
        let accounts = client.read_accounts(ids, Consistency::Current).await?.accounts;
        for (id, account) in ids.iter().zip(accounts) {
            ensure!(step.accounts[id] == account, "account {id} has changed");
        }
    }
    for operations in step.operations.chunks(MAX_CALL_ITEM_COUNT) {
        let batch = operations.iter().map(|(operation, _)| operation.clone()).collect();
        let results = client.submit_batch(batch).await;
        for ((operation, refusal), result) in operations.iter().zip(results.iter_results()) {
            let id = operation.id;
            let SubmitResult::Decided { outcome, .. } = result else {
                let cause =
                    results.get_unknown_cause().map_or(format!("{result:?}"), ToString::to_string);
                bail!("operation {id} has no outcome ({cause})");
            };
            ensure!(
                outcome.get_refusal() == *refusal,
                "operation {id} was unexpectedly {}",
                format_outcome(&outcome)
            );
        }
    }
    Ok(())
}
