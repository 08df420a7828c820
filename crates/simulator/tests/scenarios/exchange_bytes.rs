//! No node carries much more of its row's exchange than the others, even when limits bind.

use mergeledger_protocol::config::DEFAULT_BLOCK_INTERVAL;
use mergeledger_protocol::rules::RulesVersion;
use mergeledger_simulator::{CallerOptions, Hardware, LoadParameters, LoadSimulation, PaymentMix};

/// An empty bundle has under 100 bytes.
const MIN_BYTES_PER_FRAME: f64 = 1000.0;

/// The limits are the defaults, and each node has the speed of `payment_scale` cores.
fn assert_exchange_is_balanced(row_size: usize, rate: f64, payment_scale: f64) {
    let parameters = LoadParameters {
        hardware: Hardware { payment_scale, slowdowns: vec![1.0 / payment_scale; 3 * row_size] },
        shard_count: 128,
        block_interval: DEFAULT_BLOCK_INTERVAL,
        rules_version: RulesVersion::LATEST,
        contended_rate: rate,
    };
    let mut simulation = LoadSimulation::new(&parameters, 0);
    let options = CallerOptions::new(PaymentMix::Contended, rate);
    simulation.add_caller(&CallerOptions { client_count: 3, batch_size: 20_000, ..options });
    simulation.run_step(3 * DEFAULT_BLOCK_INTERVAL);
    simulation.cluster.take_frame_counts();
    let report = simulation.run_step(3 * DEFAULT_BLOCK_INTERVAL).callers[0];
    let mut counts = simulation.cluster.take_frame_counts();
    counts.sort_by_key(|counts| counts.exchange_bytes);
    let [median, busiest] = [counts.len() / 2, counts.len() - 1].map(|rank| counts[rank]);

    let context = format!("median {median:?}, busiest {busiest:?}, {report:?}");
    assert!(busiest.exchange_bytes <= 2 * median.exchange_bytes, "{context}");
    let bytes_per_frame =
        (median.exchange_bytes / 2 / median.exchange_count) as f64 * payment_scale;
    assert!(bytes_per_frame >= MIN_BYTES_PER_FRAME, "{context}");
    assert!(report.committed_rate >= rate / 2.0, "{context}");
}

#[test]
fn busiest_node_of_a_row_of_16_exchanges_at_most_twice_the_median_bytes() {
    assert_exchange_is_balanced(16, 1e6, 1.0);
}

#[test]
fn busiest_node_of_a_row_of_64_exchanges_at_most_twice_the_median_bytes() {
    assert_exchange_is_balanced(64, 2e6, 1.0);
}

/// At this rate the large rounds bypass the relays.
#[test]
fn exchange_of_a_row_of_64_fast_nodes_is_balanced_too() {
    assert_exchange_is_balanced(64, 60e6, 60.0);
}
