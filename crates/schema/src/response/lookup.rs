//! Lookups by ID, which add the fields that a stored operation lacks.

use futures_util::future::try_join3;
use mergeledger_client::{Client, ClientError, Consistency};
use mergeledger_types::{Body, StoredOperation};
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
}

impl PaymentLookupResponse {
    pub async fn read_payments(
        client: &Client,
        ids: Vec<OperationId>,
        consistency: Consistency,
    ) -> Result<Self, ClientError> {
        let ledger_ids = Vec::from_iter(ids.iter().map(|id| id.resolve_parent_id(client)));
        let payments = client.find_ledger_payments(&ledger_ids, consistency).await?;
        let actors = client
            .find_actors(Vec::from_iter(payments.iter().flatten().map(|it| it.actor)))
            .await?;
        let found = Vec::from_iter(payments.iter().flatten());
        let is_hold = |stored: &StoredOperation| {
            matches!(stored.operation.body, Body::Hold(_)) && stored.outcome.get_refusal().is_none()
        };
        let hold_ids =
            Vec::from_iter(found.iter().filter(|it| is_hold(it)).map(|it| it.operation.id));
        // The session includes the block of every answer so far.
        let (times, legacy_parents, holds) = try_join3(
            client.get_outcome_times(&found),
            client.find_legacy_parents(&found),
            client.read_ledger_states(&hold_ids, Consistency::Session),
        )
        .await?;
        let (mut details, mut holds) = (times.into_iter().zip(legacy_parents), holds.into_iter());
        let mut response = Self::default();
        for (OperationId { text, .. }, stored) in ids.into_iter().zip(payments) {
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
            if is_hold(&stored) {
                let state = holds.next().flatten().ok_or(ClientError::UnexpectedResponse)?;
                payment.remainder = Some(Decimal(state.legs[0].remainder));
                payment.state = state.hold.map(|hold| hold.status);
            }
            response.payments.push(payment);
        }
        Ok(response)
    }
}
