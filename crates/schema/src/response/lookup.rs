//! Lookups by ID, which add the fields that a stored operation lacks.

use futures_util::future::try_join;
use mergeledger_client::{Client, ClientError, Consistency};
use serde::Serialize;
use utoipa::ToSchema;

use super::PaymentResponse;
use crate::{Decimal, OperationId};

#[derive(Clone, Debug, Default, Serialize, ToSchema)]
pub struct PaymentLookupResponse {
    /// The operations that have an outcome, in request order.
    pub payments: Vec<PaymentResponse>,
    /// The requested IDs that have none.
    pub missing: Vec<String>,
    /// Only after `Prefer: wait`: the IDs that could not be read in time. They may have an outcome.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unanswered: Vec<String>,
}

impl PaymentLookupResponse {
    pub async fn read_payments(
        client: &Client,
        ids: Vec<OperationId>,
        consistency: Consistency,
    ) -> Result<Self, ClientError> {
        let ledger_ids = Vec::from_iter(ids.iter().map(|id| id.resolve_parent_id(client)));
        let (payments, remainders) =
            client.find_payments_with_holds(&ledger_ids, consistency).await?;
        let actors = client
            .find_actors(Vec::from_iter(payments.iter().flatten().map(|it| it.actor)))
            .await?;
        let found = Vec::from_iter(payments.iter().flatten());
        let (times, legacy_parents) =
            try_join(client.get_outcome_times(&found), client.find_legacy_parents(&found)).await?;
        let mut details = times.into_iter().zip(legacy_parents);
        let mut response = Self::default();
        for ((OperationId { text, .. }, stored), index) in ids.into_iter().zip(payments).zip(0..) {
            let Some(stored) = stored else {
                response.missing.push(text);
                continue;
            };
            let (timestamp_micros, legacy_parent) = details.next().expect("each has its details");
            let mut payment = PaymentResponse::new(Some(text), &stored)
                .with_timestamp(timestamp_micros)
                .with_actor(&actors);
            if let Some(parent) = legacy_parent {
                payment.settled_payment_id = Some(parent.to_string());
            }
            if let Some(remainder) = remainders.get(&index) {
                payment.remainder = Some(Decimal(remainder.amount));
                payment.state = Some(remainder.status);
            }
            response.payments.push(payment);
        }
        Ok(response)
    }
}
