//! The result of a single settlement, and the settlements of a payment.

use std::time::Duration;

use mergeledger_client::{Client, ClientError, Consistency, Rejection};
use mergeledger_types::{
    BlockNumber, Body, LegPortion, Outcome, ParentLeg, ParentState, PaymentId, PaymentSettlements,
    RefusalReason, Settlement, SettlementAction, SettlementPosition, SettlementRange,
};
use serde::Serialize;
use utoipa::ToSchema;

use super::{LegResponse, PaymentResponse, ResultResponse, Status};
use crate::Decimal;

/// Limits the read of a remainder, which only improves a refusal's message, and may need the archive.
const REMAINDER_READ_TIMEOUT: Duration = Duration::from_secs(3);

/// `id` is the settlement's UUID if it is stored, and not the caller's key.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct SettlementResponse {
    #[serde(flatten)]
    pub result: ResultResponse,
    /// What a commit has moved between accounts.
    pub legs: Vec<LegResponse>,
    /// What a commit has released of a hold.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub released_amount: Option<Decimal<u64>>,
}

impl SettlementResponse {
    /// Submits `settlement`, and reads the details that its outcome lacks. `key` is the caller's string,
    /// and the parent is a ledger-wide ID.
    pub async fn submit_settlement(client: &Client, key: String, settlement: Settlement) -> Self {
        let (parent, action) = (settlement.parent, settlement.action.clone());
        let ledger_key = client.get_scope().namespace.derive_ledger_id(settlement.key);
        let operation = Settlement { key: ledger_key, ..settlement }.into_operation();
        let derived_id = operation.id;
        let results = client.submit_ledger_batch([operation].into_iter().collect()).await;
        let (id, result) = (results.find_legacy_id(0).unwrap_or(derived_id), results.get_result(0));
        let mut response = Self::from(ResultResponse::from_settlement(key.clone(), id, &result));
        match result.get_outcome() {
            None => {
                let cause = results.get_unknown_cause().map(ToString::to_string);
                response.result.message = response.result.message.or(cause);
            }
            Some(Outcome::Committed { block, .. }) => {
                if let Err(cause) = response.read_commit(client, id, block).await {
                    let (key, message) = (Some(key), Some(cause.to_string()));
                    let unknown = ResultResponse::from_status(None, Status::Unknown);
                    return ResultResponse { key, message, ..unknown }.into();
                }
            }
            Some(Outcome::Refused { refusal, .. }) => match refusal.reason {
                RefusalReason::ExceedsPayment => {
                    let excess = describe_excess(client, parent, &action).await;
                    response.result.message = excess.or(response.result.message);
                }
                reason if reason.leaves_id_unused() || reason == RefusalReason::IdConflict => {}
                _ => response.result.id = Some(id.to_string()),
            },
        }
        response
    }

    async fn read_commit(
        &mut self,
        client: &Client,
        id: PaymentId,
        block: BlockNumber,
    ) -> Result<(), ClientError> {
        let stored = match client.find_payments(&[id], Consistency::AtLeast(block)).await {
            Err(ClientError::Rejected(Rejection::Forbidden(_))) => None,
            result => result?.pop().flatten(),
        };
        let Some(stored) = stored else {
            // The credential may settle what it may not read.
            self.result.id = Some(id.to_string());
            return (!client.get_scope().can_read_all())
                .then_some(())
                .ok_or(ClientError::UnexpectedResponse);
        };
        let PaymentResponse { id, legs, released_amount, .. } = PaymentResponse::new(None, &stored);
        (self.result.id, self.legs, self.released_amount) =
            (Some(id), legs.into_vec(), released_amount);
        Ok(())
    }
}

impl From<ResultResponse> for SettlementResponse {
    fn from(result: ResultResponse) -> Self {
        Self { result, legs: Vec::new(), released_amount: None }
    }
}

/// Names an amount of `action` that exceeds its remainder. Remainders never grow, so it still does.
async fn describe_excess(
    client: &Client,
    parent: PaymentId,
    action: &SettlementAction,
) -> Option<String> {
    let portions = match action {
        SettlementAction::Capture { portion, .. } => std::slice::from_ref(portion),
        SettlementAction::Refund(portions) => portions,
        SettlementAction::Void | SettlementAction::Expire => &[],
    };
    portions.iter().find(|portion| portion.amount.is_some())?;
    let read = client.read_settlement_page(parent, SettlementRange::NONE, Consistency::Session);
    let result = tokio::time::timeout(REMAINDER_READ_TIMEOUT, read).await.ok()?;
    let ParentState { legs, .. } = result.ok()??.state?;
    portions.iter().find_map(|&LegPortion { leg_index, amount }| {
        let index = leg_index.map(usize::from).or(legs.iter().position(|leg| !leg.is_refund))?;
        let (amount, remainder) = (amount?, legs.get(index)?.remainder);
        (amount > remainder)
            .then(|| format!("amount {amount} exceeds the remainder {remainder} of leg {index}"))
    })
}

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct SettlementListResponse {
    /// The legs of the payment. A hold has one.
    pub legs: Vec<PaymentLegResponse>,
    /// Committed and refused, oldest first.
    pub settlements: Vec<PaymentResponse>,
    /// The newest block among the outcomes of the payment and these settlements.
    pub block: u64,
    /// Present only with `limit`, if further settlements exist.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub next_cursor: Option<String>,
}

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct PaymentLegResponse {
    /// Its index in a settlement. The list omits the legs that the token may not read.
    pub leg: u16,
    #[schema(value_type = String)]
    pub from: Decimal<u64>,
    /// Null for a hold that binds no payee.
    #[schema(value_type = Option<String>, required)]
    pub to: Option<Decimal<u64>>,
    #[schema(value_type = String)]
    pub amount: Decimal<u64>,
    #[schema(format = Int64)]
    pub asset: u32,
    /// The account that a refund pays: `from` or, for a capture, the payer of the hold.
    #[schema(value_type = String)]
    pub payer: Decimal<u64>,
    /// The amount that can still be settled.
    #[schema(value_type = String)]
    pub remainder: Decimal<u64>,
}

impl SettlementListResponse {
    /// `id` is ledger-wide. Also returns the cursor of the next page, if there is one. The inner error
    /// is `PaymentNotFound` or `PaymentNotSettleable`.
    pub async fn read_settlements(
        client: &Client,
        id: PaymentId,
        range: SettlementRange,
        consistency: Consistency,
    ) -> Result<Result<(Self, Option<SettlementPosition>), RefusalReason>, ClientError> {
        let answer = client.read_settlement_page(id, range, consistency).await?;
        let Some(PaymentSettlements { payment, state, settlements, next_cursor, .. }) = answer
        else {
            return Ok(Err(RefusalReason::PaymentNotFound));
        };
        let Some(state) = state else { return Ok(Err(RefusalReason::PaymentNotSettleable)) };
        let legs = match &payment.operation.body {
            Body::Hold(hold) => {
                vec![(Decimal(hold.from.0), hold.to.map(|to| Decimal(to.0)), Decimal(hold.amount))]
            }
            _ => {
                let legs = PaymentResponse::new(None, &payment).legs;
                legs.iter().map(|leg| (leg.from, Some(leg.to), leg.amount)).collect()
            }
        };
        let parent_legs = (0..).zip(&state.legs).filter(|(_, leg)| **leg != ParentLeg::HIDDEN);
        let legs = legs.into_iter().zip(parent_legs).map(|((from, to, amount), (index, leg))| {
            let (payer, remainder) = (Decimal(leg.payer.0), Decimal(leg.remainder));
            PaymentLegResponse {
                leg: index,
                from,
                to,
                amount,
                asset: leg.asset.0,
                payer,
                remainder,
            }
        });
        let blocks = settlements.iter().map(|stored| stored.outcome.get_block());
        let block = blocks.fold(payment.outcome.get_block(), Ord::max);
        let times = client.get_outcome_times(&Vec::from_iter(&settlements)).await?;
        let actors =
            client.find_actors(Vec::from_iter(settlements.iter().map(|it| it.actor))).await?;
        let create_row = |(stored, timestamp_micros)| PaymentResponse {
            settled_payment_id: Some(payment.operation.id.to_string()),
            ..PaymentResponse::new(None, stored)
                .with_timestamp(timestamp_micros)
                .with_actor(&actors)
        };
        let settlements = settlements.iter().zip(times).map(create_row).collect();
        let list = Self { legs: legs.collect(), settlements, block: block.0, next_cursor: None };
        Ok(Ok((list, next_cursor)))
    }
}
