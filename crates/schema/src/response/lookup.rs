//! Lookups by ID, which add the fields that a stored operation lacks.

use mergeledger_client::{Client, ClientError, Consistency};
use serde::Serialize;
use utoipa::ToSchema;

use super::PaymentResponse;
use crate::OperationId;

#[derive(Clone, Debug, Default, Serialize, ToSchema)]
pub struct PaymentLookupResponse {
    /// The operations that have an outcome, in request order.
    pub payments: Vec<PaymentResponse>,
    /// The requested IDs that have none.
    pub missing: Vec<String>,
}

impl PaymentLookupResponse {
    pub async fn read_payments(
        client: &Client,
        ids: Vec<OperationId>,
        consistency: Consistency,
    ) -> Result<Self, ClientError> {
        let payment_ids = Vec::from_iter(ids.iter().map(|id| id.id));
        let payments = client.find_payments(&payment_ids, consistency).await?;
        let found = Vec::from_iter(payments.iter().flatten());
        let mut times = client.get_outcome_times(&found).await?.into_iter();
        let mut response = Self::default();
        for (OperationId { text, .. }, stored) in ids.into_iter().zip(payments) {
            let Some(stored) = stored else {
                response.missing.push(text);
                continue;
            };
            let timestamp_micros = times.next().expect("each operation has a time");
            let payment = PaymentResponse::new(Some(text), &stored);
            response.payments.push(payment.with_timestamp(timestamp_micros));
        }
        Ok(response)
    }
}
