//! The gateway's counters. No label holds a caller's text, so their number is bounded.
//!
//! Each thread has its own, and a scrape adds them.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use axum::http::StatusCode;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeLabelValue, EncodeMetric, NoLabelSet};
use prometheus_client::metrics::{MetricType, counter::ConstCounter};
use prometheus_client::registry::Registry;

const DURATION_BUCKET_SECONDS: [f64; 11] =
    [0.01, 0.05, 0.1, 0.2, 0.3, 0.5, 1.0, 2.0, 5.0, 30.0, f64::INFINITY];

#[derive(Debug, Default)]
struct Counts {
    /// By status.
    requests: BTreeMap<u16, u64>,
    duration_buckets: [u64; DURATION_BUCKET_SECONDS.len()],
    duration_seconds: f64,
    authentications: BTreeMap<&'static str, u64>,
}

#[derive(Debug, Default)]
struct AllCounts(Mutex<Vec<Arc<Mutex<Counts>>>>);

pub(crate) struct ThreadMetrics {
    counts: Arc<Mutex<Counts>>,
    all_counts: Arc<AllCounts>,
}

fn lock_value<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of the lock panics")
}

impl Default for ThreadMetrics {
    fn default() -> Self {
        Self::from_all_counts(Arc::default())
    }
}

impl ThreadMetrics {
    fn from_all_counts(all_counts: Arc<AllCounts>) -> Self {
        let counts = Arc::default();
        lock_value(&all_counts.0).push(Arc::clone(&counts));
        Self { counts, all_counts }
    }

    pub fn create_sibling(&self) -> Self {
        Self::from_all_counts(Arc::clone(&self.all_counts))
    }

    pub fn create_registry(&self) -> Registry {
        let mut registry = Registry::with_prefix("mergeledger_http");
        registry.register_collector(Box::new(Arc::clone(&self.all_counts)));
        registry
    }

    pub fn record_response(&self, status: StatusCode, duration: Duration) {
        let (mut counts, seconds) = (lock_value(&self.counts), duration.as_secs_f64());
        *counts.requests.entry(status.as_u16()).or_default() += 1;
        counts.duration_buckets[DURATION_BUCKET_SECONDS.partition_point(|&it| it < seconds)] += 1;
        counts.duration_seconds += seconds;
    }

    /// `result` is `accepted`, or the code of a problem.
    pub fn record_authentication(&self, result: &'static str) {
        *lock_value(&self.counts).authentications.entry(result).or_default() += 1;
    }
}

impl Collector for AllCounts {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let mut total = Counts::default();
        let mut buckets = DURATION_BUCKET_SECONDS.map(|seconds| (seconds, 0));
        for counts in lock_value(&self.0).iter().map(|counts| lock_value(counts)) {
            add_counts(&mut total.requests, &counts.requests);
            add_counts(&mut total.authentications, &counts.authentications);
            buckets.iter_mut().zip(counts.duration_buckets).for_each(|(sum, it)| sum.1 += it);
            total.duration_seconds += counts.duration_seconds;
        }
        encode_family(
            &mut encoder,
            ("requests", "Answered API requests."),
            "status",
            &total.requests,
        )?;
        let help = "Time from an API request's headers to its response.";
        let request_count = total.requests.values().sum();
        encoder
            .encode_descriptor("request_duration_seconds", help, None, MetricType::Histogram)?
            .encode_histogram::<NoLabelSet>(total.duration_seconds, request_count, &buckets, None)?;
        let description = ("authentications", "Checks of a request's token.");
        encode_family(&mut encoder, description, "result", &total.authentications)
    }
}

fn add_counts<K: Copy + Ord>(total: &mut BTreeMap<K, u64>, counts: &BTreeMap<K, u64>) {
    counts.iter().for_each(|(&key, count)| *total.entry(key).or_default() += count);
}

fn encode_family<K: Copy + EncodeLabelValue>(
    encoder: &mut DescriptorEncoder,
    (name, help): (&str, &str),
    label: &str,
    counts: &BTreeMap<K, u64>,
) -> fmt::Result {
    let mut family = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
    counts.iter().try_for_each(|(&key, &count)| {
        ConstCounter::new(count).encode(family.encode_family(&[(label, key)])?)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scrape_adds_the_threads() {
        let first = ThreadMetrics::default();
        first.record_response(StatusCode::OK, Duration::from_millis(10));
        first.create_sibling().record_response(StatusCode::OK, Duration::from_secs(31));
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &first.create_registry()).unwrap();
        for line in [
            r#"requests_total{status="200"} 2"#,
            r#"request_duration_seconds_bucket{le="0.01"} 1"#,
            r#"request_duration_seconds_bucket{le="+Inf"} 2"#,
        ] {
            assert!(text.contains(&format!("\nmergeledger_http_{line}\n")), "{text}");
        }
    }
}
