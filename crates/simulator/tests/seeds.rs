//! Random runs. `mergeledger-simulator --trace SEED` replays a failure.

use std::num::NonZeroUsize;

use mergeledger_simulator::{Probe, run_seed, sweep_seeds};

#[test]
fn random_runs_keep_every_promise_and_reach_every_probe() {
    let thread_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get).min(8);
    let seed_count = if std::env::var_os("CI").is_some() { 5000 } else { 2000 };
    let report = sweep_seeds(0..seed_count, thread_count, 3, run_seed);
    assert_eq!(report.failures, []);
    for &probe in Probe::ALL {
        assert!(report.probes.get_count(probe) > 0, "no run reached {probe:?}");
    }
}

#[test]
fn seed_replays_exactly() {
    for seed in 0..40 {
        assert_eq!(run_seed(seed), run_seed(seed), "seed {seed}");
    }
}
