//! An account creation without `Idempotency-Key`.
//!
//! Its ID derives from its content, so a resent request gets the first one's outcome. A refusal is
//! final for an ID, and the caller cannot choose another. So each content has a sequence of IDs, and a
//! request uses the first whose outcome is not an outdated refusal.

use mergeledger_client::{Client, ClientError, Consistency};
use mergeledger_schema::OperationId;
use mergeledger_types::{Account, Body, Limits, PaymentId, RefusalReason, StoredOperation};

use crate::submission::{SubmitResponse, submit_operation};
use crate::token_cache::Caller;

/// The outcome of the last ID stands. A request with a key can still create the account.
const MAX_ID_COUNT: u32 = 16;

pub(crate) async fn submit_keyless_creation(
    client: &Client,
    caller: &Caller,
    body: Body,
) -> SubmitResponse {
    let account = body.get_created_account().expect("the body is a creation");
    let submit_with_index = |id_index| {
        submit_operation(caller, derive_creation_id(&account, id_index).into(), body.clone())
    };
    for id_index in 0..MAX_ID_COUNT - 1 {
        let response = submit_with_index(id_index).await;
        let is_refused_as = |reason: RefusalReason| {
            response.as_ref().is_err_and(|problem| problem.get_code() == reason.as_str())
        };
        // `backup replay --cancel-refusals` cancels a refused ID whose successor has committed.
        if is_refused_as(RefusalReason::Cancelled)
            && let Some(id_index) = find_committed_index(client, &account).await?
        {
            return submit_with_index(id_index).await;
        }
        // No account is ever deleted, so `account_exists` stays true. `cancelled` stays too, because
        // this request may be a copy that was sent before the cancel.
        let is_outdated = if is_refused_as(RefusalReason::AssetNotFound) {
            client.get_current_config().await?.assets.iter().any(|asset| asset.id == account.asset)
        } else {
            is_refused_as(RefusalReason::IdConflict)
        };
        if !is_outdated {
            return response;
        }
    }
    submit_with_index(MAX_ID_COUNT - 1).await
}

async fn find_committed_index(
    client: &Client,
    account: &Account,
) -> Result<Option<u32>, ClientError> {
    let ids =
        Vec::from_iter((0..MAX_ID_COUNT).map(|id_index| derive_creation_id(account, id_index)));
    let stored = client.find_payments(&ids, Consistency::Current).await?;
    let is_commit = |stored: &StoredOperation| {
        stored.outcome.get_refusal().is_none()
            && stored.operation.body.get_created_account().as_ref() == Some(account)
    };
    Ok((0..).zip(stored).find(|(_, stored)| stored.as_ref().is_some_and(is_commit)).map(|it| it.0))
}

/// Stored IDs depend on this text, so it can never change.
fn derive_creation_id(account: &Account, id_index: u32) -> PaymentId {
    let Account { id, asset, limits, reference, balance: _ } = account;
    let Limits {
        floor,
        ceiling,
        debit_cap_per_block,
        credit_cap_per_block,
        debits_frozen,
        credits_frozen,
    } = limits;
    let [debit_cap, credit_cap] = [debit_cap_per_block, credit_cap_per_block]
        .map(|cap| cap.map_or_else(String::new, |cap| cap.to_string()));
    let text = format!(
        "mergeledger:create_account:{}:{}:{floor}:{ceiling}:{debit_cap}:{credit_cap}:\
         {debits_frozen}:{credits_frozen}:{reference}:{id_index}",
        id.0, asset.0
    );
    OperationId::derive_payment_id(&text).expect("the text has at most 203 bytes")
}
