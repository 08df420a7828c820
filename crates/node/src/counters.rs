//! Updates of the counters that need more than an addition.

use std::time::Duration;

use mergeledger_protocol::status::{LATENCY_BUCKET_MILLIS, NodeCounters};
use mergeledger_types::Refusal;

pub(crate) fn count_outcome(counters: &mut NodeCounters, refusal: Option<Refusal>) {
    let Some(Refusal { reason, .. }) = refusal else {
        counters.committed_count += 1;
        return;
    };
    match counters.refused_counts.binary_search_by_key(&reason, |entry| entry.0) {
        Ok(index) => counters.refused_counts[index].1 += 1,
        Err(index) => counters.refused_counts.insert(index, (reason, 1)),
    }
}

pub(crate) fn record_latency(counters: &mut NodeCounters, latency: Duration) {
    let index =
        LATENCY_BUCKET_MILLIS.partition_point(|&bound| Duration::from_millis(bound) < latency);
    counters.latency_bucket_counts[index] += 1;
    counters.latency_sum_micros += latency.as_micros() as u64;
}
