//! Lasting failures that leave every majority intact, during which the ledger must keep its pace.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use mergeledger_client::SubmitResult;
use mergeledger_types::NodeId;

use crate::data_loss::is_minority;
use crate::nemesis::choose_target;
use crate::random::Random;
use crate::{Action, CallRecord, Cluster, NodeAction, Probe, list_partition_links};

/// The longest that a call may take although a minority has failed.
pub const MAX_OUTAGE_LATENCY: Duration = Duration::from_secs(2);
/// The p99 target of a healthy cluster.
pub const NORMAL_LATENCY: Duration = Duration::from_millis(500);
/// After this much of an outage, latency must be normal again.
pub(crate) const SETTLING_TIME: Duration = Duration::from_secs(3);
const CLIENT_FAILOVER_TIME: Duration = Duration::from_secs(1);

/// Takes out one node, a whole row, or one node per row. Returns false if no node can be spared.
///
/// The `corrupted` nodes may find their corruption at any time, so they count as out too.
pub(crate) fn begin_outage(
    cluster: &mut Cluster,
    corrupted: &BTreeSet<NodeId>,
    random: &mut Random,
) -> bool {
    let target_nodes = choose_target_nodes(cluster, corrupted, random);
    for &node in &target_nodes {
        match random.draw_integer(0..=7) {
            0 => cluster.apply_to_node(node, NodeAction::Pause),
            1 => cluster.apply_to_node(node, NodeAction::Kill),
            2 => cluster.apply_to_node(node, NodeAction::CutPower),
            3 => cluster.apply_to_node(
                node,
                NodeAction::SetSlowdown(random.draw_log_uniform(20..=5000) as u32),
            ),
            4 => cluster
                .apply_to_node(node, NodeAction::SetDiskDelay(random.draw_millis(100..=10_000))),
            5 | 6 => {
                let mut links = list_partition_links(&[node], &cluster.list_nodes());
                let block_probability = random.choose_item(&[0.15, 0.3, 0.6]);
                links.retain(|_| random.draw_bool(block_probability));
                cluster.apply_action(Action::BlockLinks(links));
            }
            _ => cluster.apply_action(Action::BlockLinks(list_partition_links(
                &[node],
                &cluster.list_nodes(),
            ))),
        }
        cluster.record_probe(Probe::Outage);
    }
    !target_nodes.is_empty()
}

pub(crate) fn choose_target_nodes(
    cluster: &Cluster,
    corrupted: &BTreeSet<NodeId>,
    random: &mut Random,
) -> BTreeSet<NodeId> {
    let first = choose_target(cluster, random);
    let mut others = cluster.list_nodes();
    random.shuffle_items(&mut others);
    match random.draw_integer(0..=2) {
        0 => others.clear(),
        1 => others.retain(|&node| cluster.get_record(node).row == cluster.get_record(first).row),
        _ => {}
    }
    let mut target_nodes = BTreeSet::new();
    for node in [first].into_iter().chain(others) {
        if target_nodes.insert(node)
            && !is_minority(&(&target_nodes | corrupted), &BTreeSet::new(), cluster)
        {
            target_nodes.remove(&node);
        }
    }
    target_nodes
}

/// Panics unless every call from `first_call` on succeeds within [`MAX_OUTAGE_LATENCY`], plus the
/// blocks for which the ledger may have deferred it. Returns the highest latency in percent of that limit.
pub(crate) fn check_call_latencies(cluster: &mut Cluster, first_call: usize) -> usize {
    let max_latency = MAX_OUTAGE_LATENCY + cluster.get_config().block_interval * 4;
    cluster.run_until(max_latency, |cluster| {
        cluster.get_calls()[first_call..].iter().all(|record| record.end_time.is_some())
    });
    let is_timely = |record: &CallRecord| {
        record.end_time.is_some_and(|end_time| end_time - record.start_time <= max_latency)
            && !matches!(record.reply, Some(Err(_)))
            && record.results.values().all(|result| *result != SubmitResult::Unknown)
    };
    for (index, record) in cluster.get_calls().iter().enumerate().skip(first_call) {
        let CallRecord { start_time, end_time, .. } = record;
        assert!(
            is_timely(record),
            "during an outage of a minority, call {index} failed or exceeded {max_latency:?}: \
             start {start_time:?}, end {end_time:?}\n{}",
            cluster.describe_nodes()
        );
    }
    let calls = cluster.get_calls()[first_call..].iter();
    let latencies = calls.filter_map(|record| Some(record.end_time? - record.start_time));
    (latencies.max().unwrap_or_default().div_duration_f64(max_latency) * 100.0) as usize
}

/// Panics if many of the calls from `first_call` on, which have all ended, exceed
/// [`NORMAL_LATENCY`]. A few may, because the workload is contended enough for deferrals.
///
/// A new client must first find out which nodes are down, so a second, tighter bound leaves out
/// its first calls. Returns the count of late calls in percent of the nearer bound.
pub(crate) fn check_settled_latency(cluster: &Cluster, first_call: usize) -> usize {
    let is_late = |record: &CallRecord| record.end_time > Some(record.start_time + NORMAL_LATENCY);
    let calls = &cluster.get_calls()[first_call..];
    let total_late_count = calls.iter().filter(|record| is_late(record)).count();
    let max_total_late_count = 3 + calls.len() / 4;
    assert!(
        total_late_count <= max_total_late_count,
        "{SETTLING_TIME:?} into an outage of a minority, {total_late_count} of all {} calls still \
         exceed {NORMAL_LATENCY:?}\n{}",
        calls.len(),
        cluster.describe_nodes()
    );

    let mut client_start_times = BTreeMap::new();
    let (mut call_count, mut late_count) = (0, 0);
    for (index, record) in cluster.get_calls().iter().enumerate() {
        let client_start_time =
            *client_start_times.entry(record.client).or_insert(record.start_time);
        if index >= first_call && record.start_time >= client_start_time + CLIENT_FAILOVER_TIME {
            call_count += 1;
            late_count += usize::from(is_late(record));
        }
    }
    let max_late_count = 3 + call_count / 8;
    assert!(
        late_count <= max_late_count,
        "{SETTLING_TIME:?} into an outage of a minority, {late_count} of {call_count} calls still \
         exceed {NORMAL_LATENCY:?}\n{}",
        cluster.describe_nodes()
    );
    (total_late_count * 100 / max_total_late_count).max(late_count * 100 / max_late_count)
}
