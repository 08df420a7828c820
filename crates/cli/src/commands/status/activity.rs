//! Rates, latency and hot accounts, from two samples of every node's counters.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::{fmt, time::Duration};

use mergeledger_client::{HotAccount, NodeCounters};
use mergeledger_protocol::status::LATENCY_BUCKET_MILLIS;
use serde::Serialize;

use crate::health::NodeHealth;
use crate::output::Table;

const HOT_ACCOUNT_COUNT: usize = 5;

#[derive(Debug, PartialEq, Serialize)]
pub struct Activity {
    committed_per_second: u64,
    refused_per_second: u64,
    /// From a batch's arrival at a node to its reply, as a histogram bucket such as `<=250ms`.
    latency_p50: Option<String>,
    latency_p99: Option<String>,
    hottest_accounts: Vec<HotAccount>,
}

impl Activity {
    pub fn measure(previous: &[NodeHealth], current: &[NodeHealth], elapsed: Duration) -> Self {
        let old_counters: BTreeMap<_, _> = (previous.iter())
            .filter_map(|node| Some((node.id, &node.status.as_ref()?.counters)))
            .collect();
        let statuses = current.iter().filter_map(|node| node.status.as_ref());
        // A restart resets a node's counters, so a difference may be negative.
        let sum_increases = |get_count: &dyn Fn(&NodeCounters) -> u64| -> u64 {
            let increases = statuses.clone().filter_map(|status| {
                get_count(&status.counters).checked_sub(get_count(old_counters.get(&status.node)?))
            });
            increases.sum()
        };
        let compute_rate = |count: u64| (count as f64 / elapsed.as_secs_f64()) as u64;
        let count_refusals =
            |counters: &NodeCounters| counters.refused_counts.iter().map(|entry| entry.1).sum();
        let bucket_counts: Vec<_> = (0..=LATENCY_BUCKET_MILLIS.len())
            .map(|index| sum_increases(&|counters| counters.latency_bucket_counts[index]))
            .collect();

        let mut hottest_accounts: Vec<_> =
            statuses.clone().flat_map(|status| status.hottest_accounts.iter().copied()).collect();
        hottest_accounts.sort_by_key(|hot| Reverse((hot.demand_count, hot.demanded_amount)));
        let mut seen_accounts = BTreeSet::new();
        hottest_accounts.retain(|hot| seen_accounts.insert(hot.account));
        hottest_accounts.truncate(HOT_ACCOUNT_COUNT);
        Self {
            committed_per_second: compute_rate(sum_increases(&|counters| counters.committed_count)),
            refused_per_second: compute_rate(sum_increases(&count_refusals)),
            latency_p50: format_percentile(&bucket_counts, 50),
            latency_p99: format_percentile(&bucket_counts, 99),
            hottest_accounts,
        }
    }
}

/// Returns `None` if all buckets are empty.
fn format_percentile(bucket_counts: &[u64], percent: u64) -> Option<String> {
    let rank = (bucket_counts.iter().sum::<u64>() * percent).div_ceil(100).max(1);
    let mut cumulative_count = 0;
    let index = bucket_counts.iter().position(|count| {
        cumulative_count += count;
        cumulative_count >= rank
    })?;
    Some(match LATENCY_BUCKET_MILLIS.get(index) {
        Some(bound) => format!("<={bound}ms"),
        None => format!(">{}ms", LATENCY_BUCKET_MILLIS[index - 1]),
    })
}

impl fmt::Display for Activity {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (committed, refused) = (self.committed_per_second, self.refused_per_second);
        writeln!(output, "Rate        {committed} committed/s, {refused} refused/s")?;
        if let (Some(p50), Some(p99)) = (&self.latency_p50, &self.latency_p99) {
            writeln!(output, "Latency     p50 {p50}, p99 {p99} (inside the cluster)")?;
        }
        if self.hottest_accounts.is_empty() {
            return Ok(());
        }
        let mut table = Table::new(["HOTTEST ACCOUNT", "DEMANDS PER BLOCK", "AMOUNT PER BLOCK"]);
        for hot in &self.hottest_accounts {
            table.add_row([&hot.account, &hot.demand_count, &hot.demanded_amount]);
        }
        write!(output, "\n{table}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentile_names_its_bucket() {
        let mut counts = [0; LATENCY_BUCKET_MILLIS.len() + 1];
        assert_eq!(format_percentile(&counts, 50), None);
        (counts[1], counts[LATENCY_BUCKET_MILLIS.len()]) = (98, 2);
        assert_eq!(format_percentile(&counts, 50).unwrap(), "<=25ms");
        assert_eq!(format_percentile(&counts, 99).unwrap(), ">2000ms");
    }
}
