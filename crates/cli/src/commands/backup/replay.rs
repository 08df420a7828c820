//! `mergeledger backup replay`.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use mergeledger_backup::{
    LedgerModel, ReplayPlan, ReplayPlanner, ReplayStep, Suspension, SuspensionPhase,
    list_named_accounts,
};
use mergeledger_bulk::saved_outcomes::{Omission, SavedOutcome, read_saved_outcomes};
use mergeledger_client::{Client, Consistency, SubmitResult, find_settled_payment};
use mergeledger_types::{BlockNumber, Body, PaymentId, Principal, Role, StoredOperation};
use serde::Serialize;
use tokio::task::block_in_place;

use super::get_statuses;
use crate::exit::{CommandResult, ExitStatus};
use crate::options::GlobalOptions;
use crate::output::{create_progress_bar, print_result};
use crate::submission::format_outcome;

/// Each call must end within the client's timeout.
const MAX_CALL_ITEM_COUNT: usize = 100_000;
const CALLER_ADVICE: &str = "no caller may use the ledger until the replay has ended";

#[derive(clap::Args)]
pub struct Arguments {
    /// Output of `export payments`, or rows or pages of /v1/feed, in any order; rows may repeat
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
    /// The last block that the files have completely; later rows are ignored
    #[arg(long, value_name = "BLOCK")]
    to_block: Option<BlockNumber>,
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

pub async fn run_command(options: &GlobalOptions, arguments: Arguments) -> CommandResult {
    if let Principal::Client { role, .. } = options.load_profile()?.credentials.get_principal()? {
        ensure!(
            role == Role::Admin || arguments.dry_run,
            "a replay needs the role admin, got {role}"
        );
    }
    let client = options.connect_client().await?;
    let (plan, report) = create_plan(&client, &arguments).await.context("nothing was submitted")?;
    if !arguments.dry_run {
        let bar = create_progress_bar("replaying", Some(plan.steps.len() as u64));
        for step in bar.wrap_iter(plan.steps.iter()) {
            submit_step(&client, step).await.context("the replay is incomplete")?;
        }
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

async fn create_plan(
    client: &Client,
    arguments: &Arguments,
) -> anyhow::Result<(ReplayPlan, Report)> {
    let saved = block_in_place(|| read_distinct_outcomes(arguments))?;
    let config = client.get_current_config().await?;
    let origin = config.origin.context("this ledger was not restored from a backup")?;
    let details = get_statuses(client).await.into_iter().find_map(|status| status.origin_details);
    let mut gaps = details.as_ref().map_or(Vec::new(), |details| details.earlier_gaps.clone());
    gaps.push(origin.get_gap());
    let is_lost =
        |stored: &StoredOperation| gaps.iter().any(|gap| gap.contains(&stored.outcome.get_block()));
    let iter_lost = || saved.iter().map(|saved| &saved.stored).filter(|stored| is_lost(stored));

    // Accounts are read first. An operation that is decided later then fails a step's check.
    let ids: BTreeSet<_> =
        iter_lost().flat_map(|stored| list_named_accounts(&stored.operation.body)).collect();
    let assets = config.assets.iter().map(|asset| asset.id).collect();
    let mut model = LedgerModel { accounts: Default::default(), assets };
    for ids in Vec::from_iter(ids).chunks(MAX_CALL_ITEM_COUNT) {
        let accounts = client.read_accounts(ids, Consistency::Current).await?.accounts;
        model.accounts.extend(accounts.into_iter().flatten().map(|account| (account.id, account)));
    }
    let suspensions =
        find_open_suspensions(client, Suspension::list_candidates(iter_lost(), &model)).await?;
    let saved_count = saved.len();
    let pending = remove_stored_operations(client, saved).await?;
    if let Some(StoredOperation { operation, outcome }) =
        pending.iter().find(|stored| !is_lost(stored))
    {
        bail!(
            "operation {} is not in the ledger, although the restore has not lost its block {}; it \
             belongs to another ledger",
            operation.id,
            outcome.get_block()
        );
    }

    let refused = pending.iter().filter(|stored| stored.outcome.get_refusal().is_some()).count();
    let (already_stored, committed) = (saved_count - pending.len(), pending.len() - refused);
    let planner =
        ReplayPlanner::new(model, details.map(|details| details.shard_count), suspensions);
    let settlements = find_refused_settlements(client, &pending).await?;
    let plan = block_in_place(|| planner.create_plan(pending, &settlements))?;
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
    Ok((
        plan,
        Report { dry_run, already_stored, committed, refused, cancelled_refusals, suspensions },
    ))
}

fn read_distinct_outcomes(arguments: &Arguments) -> anyhow::Result<Vec<SavedOutcome>> {
    let mut saved = Vec::new();
    for path in &arguments.files {
        saved.extend(
            read_saved_outcomes(path, &arguments.ignored_columns)
                .with_context(|| path.display().to_string())?,
        );
    }
    if let Some(last_block) = arguments.to_block {
        saved.retain(|saved| saved.stored.outcome.get_block() <= last_block);
        for saved in &mut saved {
            saved.omission.take_if(|omission| *omission == Omission::FinalLegs);
        }
    }
    // The first row of an ID is complete if any is.
    saved.sort_unstable_by_key(|saved| (saved.stored.operation.id, saved.omission));
    for rows in saved.chunk_by(|left, right| left.stored.operation.id == right.stored.operation.id)
    {
        let first = &rows[0].stored;
        let is_consistent = |row: &SavedOutcome| {
            row.stored == *first || (row.omission.is_some() && row.stored.outcome == first.outcome)
        };
        ensure!(
            rows.iter().all(is_consistent),
            "the rows of operation {} differ",
            first.operation.id
        );
    }
    saved.dedup_by_key(|saved| saved.stored.operation.id);
    Ok(saved)
}

async fn find_open_suspensions(
    client: &Client,
    candidates: BTreeSet<Suspension>,
) -> anyhow::Result<BTreeMap<Suspension, Body>> {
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

/// `pending` must be sorted by ID.
async fn find_refused_settlements(
    client: &Client,
    pending: &[StoredOperation],
) -> anyhow::Result<BTreeSet<PaymentId>> {
    let refusals = pending.iter().filter(|stored| stored.outcome.get_refusal().is_some());
    let candidates = Vec::from_iter(
        refusals.filter_map(|it| Some((it.operation.id, find_settled_payment(&it.operation)?))),
    );
    let mut settlements = BTreeSet::new();
    for candidates in candidates.chunks(MAX_CALL_ITEM_COUNT) {
        let payments = Vec::from_iter(candidates.iter().map(|&(_, payment)| payment));
        let found = client.find_payments(&payments, Consistency::Current).await?;
        for (&(id, payment), found) in candidates.iter().zip(found) {
            if found.is_some()
                || pending.binary_search_by_key(&payment, |it| it.operation.id).is_ok()
            {
                settlements.insert(id);
            }
        }
    }
    Ok(settlements)
}

/// Returns the operations whose IDs are unused. Fails if the ledger contradicts another one.
async fn remove_stored_operations(
    client: &Client,
    saved: Vec<SavedOutcome>,
) -> anyhow::Result<Vec<StoredOperation>> {
    let ids = Vec::from_iter(saved.iter().map(|saved| saved.stored.operation.id));
    let (mut rows, mut pending) = (saved.into_iter(), Vec::new());
    for ids in ids.chunks(MAX_CALL_ITEM_COUNT) {
        let found = client.find_payments(ids, Consistency::Current).await?;
        for (found, saved) in found.into_iter().zip(&mut rows) {
            let id = saved.stored.operation.id;
            match (found, saved.omission) {
                (None, None) => pending.push(saved.stored),
                (None, Some(omission)) => {
                    let block = saved.stored.outcome.get_block();
                    bail!(
                        "operation {id} of block {block} has no complete JSON row, and {omission}"
                    )
                }
                (Some(found), _) => ensure!(
                    is_reproduction(&found, &saved),
                    "operation {id} was {}, but the ledger has another outcome or content for it \
                     ({}); {CALLER_ADVICE}. To accept the difference, delete its row",
                    format_outcome(&saved.stored.outcome),
                    format_outcome(&found.outcome)
                ),
            }
        }
    }
    Ok(pending)
}

fn is_reproduction(found: &StoredOperation, saved: &SavedOutcome) -> bool {
    match (found.outcome.get_refusal(), saved.stored.outcome.get_refusal()) {
        (None, None) if saved.omission.is_some() => true,
        // A row does not distinguish the two operations that create an account.
        (None, None) => match found.operation.body.get_created_account() {
            None => found.operation == saved.stored.operation,
            account => account == saved.stored.operation.body.get_created_account(),
        },
        (found, saved) => found.is_some() && saved.is_some(),
    }
}

async fn submit_step(client: &Client, step: &ReplayStep) -> anyhow::Result<()> {
    for ids in Vec::from_iter(step.accounts.keys().copied()).chunks(MAX_CALL_ITEM_COUNT) {
        let accounts = client.read_accounts(ids, Consistency::Current).await?.accounts;
        for (id, account) in ids.iter().zip(accounts) {
            ensure!(step.accounts[id] == account, "account {id} has changed; {CALLER_ADVICE}");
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
                bail!("operation {id} has no outcome ({cause}); repeat the command to resume");
            };
            ensure!(
                outcome.get_refusal() == *refusal,
                "operation {id} was unexpectedly {}; {CALLER_ADVICE}",
                format_outcome(&outcome)
            );
        }
    }
    Ok(())
}
