//! What the rows without an `amount` transfer, for the totals of a report.

use mergeledger_client::{Client, SubmitResult};
use mergeledger_types::{AssetId, Leg, SettlementAction};

use super::key_lookup::find_operations;
use super::{Entry, Record};

pub(super) fn list_moved_amounts(legs: &[Leg]) -> Box<[(AssetId, u64)]> {
    legs.iter().filter(|leg| !leg.is_release()).map(|leg| (leg.asset, leg.amount)).collect()
}

/// `results` has one element for each valid one of `entries`.
pub(super) async fn set_committed_amounts<R: Record>(
    client: &Client,
    entries: &mut [Entry<R>],
    results: &[Option<SubmitResult>],
) {
    let (mut refund_entries, mut refund_ids) = (Vec::new(), Vec::new());
    for (entry, result) in entries.iter_mut().filter(|entry| entry.record.is_ok()).zip(results) {
        let Some(payment) = entry.get_payment().filter(|it| it.has_implicit_amount()) else {
            continue;
        };
        let Some(amount) = result.as_ref().and_then(|it| it.get_outcome()?.get_amount()) else {
            continue;
        };
        let (id, asset) = ((payment.get_operation_id(), payment.get_pair()), payment.get_asset());
        let is_refund = payment
            .get_settlement()
            .is_some_and(|settlement| matches!(settlement.action, SettlementAction::Refund(_)));
        entry.moved_amounts = [(asset, amount)].into();
        if is_refund {
            refund_entries.push(entry);
            refund_ids.push(id);
        }
    }
    if refund_ids.is_empty() {
        return;
    }
    // An outcome has only the amount of the first leg, which a refund may release, or follow with
    // further legs. The rows have their outcomes, so a failed lookup must not fail the import.
    let refunds = find_operations(client, &refund_ids).await.unwrap_or_default();
    for (entry, refund) in refund_entries.into_iter().zip(refunds) {
        if let Some(legs) = refund.and_then(|stored| stored.actual_legs) {
            entry.moved_amounts = list_moved_amounts(&legs);
        }
    }
}
