//! Refunds, releases and captures, which sum to at most the amount of their payment's leg.
//!
//! Settlement n of a payment is a transfer whose ID derives from the payment's ID and n. A caller
//! submits n only after it has read the outcomes of all lower indices. Outcomes are immutable and an
//! ID has one, so that is a compare-and-swap: a stale read only causes `IdConflict`.

mod encoding;
mod error;
mod request;
mod state;
#[cfg(test)]
mod tests;

use mergeledger_protocol::client::{Answer, BlockSelector, Query};
use mergeledger_types::{BlockNumber, Operation, PaymentId, RefusalReason, StoredOperation};

use self::encoding::{Fingerprint, SettlementRecord};
pub use self::error::SettlementError;
pub use self::request::{LegPortion, SettlementRequest};
pub use self::state::{PaymentLeg, SettlementState};
use crate::{BatchResult, Client, ClientError, Consistency, SubmitResult};

/// The limit on a payment's committed settlements, all of which each call reads. A settlement that
/// takes the whole remainder of its legs is exempt, so that a hold can always be released.
pub const MAX_SETTLEMENT_COUNT: usize = 1000;

/// The limit on a chain of captures, each of which settles the previous one. A call reads its
/// payment's ancestors one by one. Refunds are exempt, so that money can always return to its payer.
pub const MAX_CAPTURE_DEPTH: usize = 100;

/// The final outcome of a key, which can be a refusal.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Settlement {
    /// The transfer. Its ID is not the key.
    pub stored: StoredOperation,
    /// Whether an earlier call is known to have decided it.
    pub is_replay: bool,
}

/// Returns the payment that `operation` settles. For a plain transfer, it may return an unused ID.
pub fn find_settled_payment(operation: &Operation) -> Option<PaymentId> {
    SettlementRecord::decode_operation(operation).map(|record| record.payment)
}

impl Client {
    /// Returns the payment that `stored` refunds or captures, or `None` if it is no settlement.
    pub async fn read_settled_payment(
        &self,
        stored: &StoredOperation,
    ) -> Result<Option<StoredOperation>, ClientError> {
        let Some(id) = find_settled_payment(&stored.operation) else { return Ok(None) };
        let consistency = Consistency::AtLeast(stored.outcome.get_block());
        Ok(self.find_payments(&[id], consistency).await?.pop().flatten())
    }

    /// Refunds or captures part of the committed transfer `payment`. `key` has one outcome among
    /// the settlements of that payment, so a repeat is safe, and an attempt after a refusal needs
    /// a new key.
    pub async fn settle_payment(
        &self,
        payment: PaymentId,
        key: PaymentId,
        request: &SettlementRequest,
        memo: &str,
    ) -> Result<Settlement, SettlementError> {
        self.settle_payment_unless_abandoned(payment, key, request, memo, &|| false).await
    }

    /// Like [`Self::settle_payment`], but starts no submission once `is_abandoned` returns true.
    #[doc(hidden)]
    pub async fn settle_payment_unless_abandoned(
        &self,
        payment: PaymentId,
        key: PaymentId,
        request: &SettlementRequest,
        memo: &str,
        is_abandoned: &(dyn Fn() -> bool + Sync),
    ) -> Result<Settlement, SettlementError> {
        let ledger =
            ClusterLedger { client: self, consistency: Consistency::Current, is_abandoned };
        self.apply_timeout(settle_payment(&ledger, payment, key, request, memo)).await
    }

    /// Reads the settlements of the committed transfer `payment`, and the remainder of each leg.
    pub async fn read_settlements(
        &self,
        payment: PaymentId,
        consistency: Consistency,
    ) -> Result<SettlementState, SettlementError> {
        let ledger = ClusterLedger::new(self, consistency);
        Ok(self.apply_timeout(SettlementState::read(&ledger, payment)).await?.0)
    }

    async fn apply_timeout<T>(
        &self,
        calls: impl Future<Output = Result<T, SettlementError>>,
    ) -> Result<T, SettlementError> {
        tokio::time::timeout(self.get_timeout(), calls).await.map_err(|_| ClientError::Timeout)?
    }
}

async fn settle_payment(
    ledger: &impl Ledger,
    payment: PaymentId,
    key: PaymentId,
    request: &SettlementRequest,
    memo: &str,
) -> Result<Settlement, SettlementError> {
    let fingerprint = Fingerprint::new(key, request);
    let (mut state, depth) = SettlementState::read(ledger, payment).await?;
    loop {
        if let Some(stored) = find_key_outcome(&state, fingerprint.key_hash, request)? {
            if stored.to_view().body.get_caller_data().memo != memo {
                return Err(SettlementError::KeyConflict);
            }
            return Ok(Settlement { stored: stored.clone(), is_replay: true });
        }
        let legs = request.plan_legs(&state.legs)?;
        if depth >= MAX_CAPTURE_DEPTH && matches!(request, SettlementRequest::Capture { .. }) {
            return Err(SettlementError::CaptureTooDeep);
        }
        let index = (0..).take_while(|index| state.settlements.contains_key(index)).count() as u32;
        let record = SettlementRecord { payment, index, fingerprint, legs };
        check_settlement_count(&state, &record)?;
        let operation = record.encode_operation(memo);
        let results = ledger.submit_operation(operation.clone()).await;
        match results.get_result(0) {
            SubmitResult::Decided { outcome, is_replay } => {
                let reason = outcome.get_refusal().map(|refusal| refusal.reason);
                if reason != Some(RefusalReason::IdConflict)
                    && reason != Some(RefusalReason::Cancelled)
                {
                    return Ok(Settlement {
                        stored: StoredOperation::new(operation, outcome),
                        is_replay,
                    });
                }
            }
            SubmitResult::Invalid(error) => return Err(error.into()),
            SubmitResult::Forbidden { required_role } => {
                return Err(SettlementError::Forbidden { required_role });
            }
            SubmitResult::Unknown => {
                return Err(results.unknown_cause.unwrap_or(ClientError::Timeout).into());
            }
        }
        // Another operation has the index. A cancel stores no key, so it is not this key's outcome.
        state.refresh_settlements(ledger, payment).await?;
    }
}

fn find_key_outcome<'a>(
    state: &'a SettlementState,
    key_hash: u64,
    request: &SettlementRequest,
) -> Result<Option<&'a StoredOperation>, SettlementError> {
    for stored in state.settlements.values() {
        if let Some(record) = SettlementRecord::decode_operation(&stored.operation)
            && record.fingerprint.key_hash == key_hash
        {
            // The request's hash has only 32 bits.
            let is_repeat = request.matches_legs(&record.legs)
                && record.fingerprint.matches_request(request, || {
                    let legs = state.compute_legs_before(record.payment, record.index);
                    request.plan_legs(&legs).is_ok_and(|legs| legs == record.legs)
                });
            return if is_repeat { Ok(Some(stored)) } else { Err(SettlementError::KeyConflict) };
        }
    }
    Ok(None)
}

fn check_settlement_count(
    state: &SettlementState,
    record: &SettlementRecord,
) -> Result<(), SettlementError> {
    let outcomes = state.settlements.values().map(|stored| stored.outcome);
    let committed_count = outcomes.filter(|outcome| outcome.get_refusal().is_none()).count();
    let takes_remainder = |leg_index: usize| {
        let legs = record.legs.iter().filter(|leg| leg.0 == leg_index);
        legs.map(|leg| leg.1.amount).sum::<u64>() == state.legs[leg_index].remainder
    };
    if committed_count < MAX_SETTLEMENT_COUNT
        || record.legs.iter().all(|leg| takes_remainder(leg.0))
    {
        Ok(())
    } else {
        Err(SettlementError::TooManySettlements)
    }
}

/// The calls that settlements need, so that tests can interleave them deterministically.
trait Ledger {
    async fn find_operations(
        &self,
        ids: &[PaymentId],
    ) -> Result<Vec<Option<StoredOperation>>, ClientError>;

    /// Needs no sequencer barrier, but may miss an outcome after `block`.
    async fn find_operation_at(
        &self,
        id: PaymentId,
        block: BlockNumber,
    ) -> Result<Option<StoredOperation>, ClientError>;

    async fn submit_operation(&self, operation: Operation) -> BatchResult;
}

struct ClusterLedger<'a> {
    client: &'a Client,
    consistency: Consistency,
    is_abandoned: &'a (dyn Fn() -> bool + Sync),
}

impl<'a> ClusterLedger<'a> {
    fn new(client: &'a Client, consistency: Consistency) -> Self {
        Self { client, consistency, is_abandoned: &|| false }
    }
}

impl Ledger for ClusterLedger<'_> {
    async fn find_operations(
        &self,
        ids: &[PaymentId],
    ) -> Result<Vec<Option<StoredOperation>>, ClientError> {
        self.client.find_payments(ids, self.consistency).await
    }

    async fn find_operation_at(
        &self,
        id: PaymentId,
        block: BlockNumber,
    ) -> Result<Option<StoredOperation>, ClientError> {
        // `find_payments` would wait for a busy client's next flush slot, once per ancestor.
        let shard = self.client.get_cached_config().get_shard_count().get_payment_shard(id);
        let query = Query::FindPayments(vec![id]);
        match self.client.send_query(None, shard, BlockSelector::AtLeast(block), query).await? {
            Answer::Payments(mut payments) => Ok(payments.pop().flatten()),
            _ => Err(ClientError::UnexpectedResponse),
        }
    }

    async fn submit_operation(&self, operation: Operation) -> BatchResult {
        if (self.is_abandoned)() {
            let unknown_cause = Some(ClientError::Closed);
            return BatchResult { results: vec![SubmitResult::Unknown], unknown_cause };
        }
        self.client.submit_batch([operation].into_iter().collect()).await
    }
}
