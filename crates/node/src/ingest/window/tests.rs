use std::ops::Range;

use super::*;

const PERIOD: Duration = Duration::from_millis(200);
const TICK_COUNT: usize = 10;
const CAPACITY: u64 = 100_000;
const TARGET_DELAY: f64 = 3.0;

/// The state of a bottleneck in one period. `latency` and `write_interval` are in periods.
#[derive(Clone, Copy)]
struct Conditions {
    offered_cost: u64,
    capacity: u64,
    latency: usize,
    /// Results appear only at multiples of it, as those of a group commit do.
    write_interval: Option<usize>,
}

const OVERLOAD: Conditions =
    Conditions { offered_cost: 2 * CAPACITY, capacity: CAPACITY, latency: 0, write_interval: None };
const LIGHT_LOAD: Conditions = Conditions { offered_cost: CAPACITY / 4, ..OVERLOAD };

#[derive(Clone, Copy, Debug)]
struct PeriodResult {
    admitted_cost: u64,
    unfinished_cost: u64,
    backlog_cost: u64,
}

/// Each period's cost enters the bottleneck's queue at the period's end, as a block does.
fn run_periods(
    initial_rate: u64,
    get_conditions: impl Fn(usize) -> Conditions,
) -> Vec<PeriodResult> {
    let mut window = Window::new(PERIOD, initial_rate as f64);
    let (mut backlog_cost, mut queued_cost) = (0, 0);
    let mut served_costs = VecDeque::<(usize, u64)>::new();
    let get_time = |tick: usize| MonotonicTime(PERIOD * tick as u32 / TICK_COUNT as u32);
    let run_period = |period: usize| {
        let Conditions { offered_cost, capacity, latency, write_interval } = get_conditions(period);
        let inputs = WindowInputs {
            min_target_delay: TARGET_DELAY,
            max_rate: f64::INFINITY,
            min_rate: 0.0,
            period_number: period as u64,
            has_backlog: backlog_cost > 0,
        };
        let credit = window
            .start_period(get_time(period * TICK_COUNT), inputs)
            .compute_credit(TARGET_DELAY, TARGET_DELAY) as u64;
        backlog_cost += offered_cost;
        let admitted_cost = backlog_cost.min(credit.max(CAPACITY / 1000));
        backlog_cost -= admitted_cost;
        window.record_admission(admitted_cost);
        for tick in period * TICK_COUNT + 1..=(period + 1) * TICK_COUNT {
            let served_cost = u64::min(queued_cost, capacity / TICK_COUNT as u64);
            queued_cost -= served_cost;
            let interval = write_interval.map_or(1, |interval| interval * TICK_COUNT);
            let end_tick = (tick + latency * TICK_COUNT).next_multiple_of(interval);
            served_costs.push_back((end_tick, served_cost));
            while served_costs.pop_front_if(|(end_tick, _)| *end_tick <= tick).is_some() {}
            let delayed_cost: u64 = served_costs.iter().map(|(_, cost)| cost).sum();
            window.record_progress(get_time(tick), admitted_cost + queued_cost + delayed_cost);
        }
        queued_cost += admitted_cost;
        PeriodResult { admitted_cost, unfinished_cost: window.get_unfinished_cost(), backlog_cost }
    };
    (0..600).map(run_period).collect()
}

/// Requires 95% of `capacity`, and at most `max_period_count` periods of it unfinished.
fn check_saturation(results: &[PeriodResult], capacity: u64, max_period_count: u64, name: &str) {
    let rate = results.iter().map(|it| it.admitted_cost).sum::<u64>() / results.len() as u64;
    assert!(rate >= capacity * 95 / 100, "{name}: rate {rate} at capacity {capacity}");
    let max_cost = results.iter().map(|it| it.unfinished_cost).max().unwrap();
    assert!(max_cost <= max_period_count * capacity, "{name}: unfinished cost {max_cost}");
}

fn check_no_backlog(results: &[PeriodResult], periods: Range<usize>, name: &str) {
    let period = periods.into_iter().find(|&period| results[period].backlog_cost > 0);
    assert_eq!(period, None, "{name}: this period has a backlog");
}

#[test]
fn overload_settles_at_the_capacity_from_any_initial_rate() {
    for initial_rate in [CAPACITY / 100, CAPACITY, 50 * CAPACITY] {
        let results = run_periods(initial_rate, |_| OVERLOAD);
        check_saturation(&results[40..], CAPACITY, 5, &format!("initial rate {initial_rate}"));
    }
}

#[test]
fn standing_queue_does_not_become_the_base_delay() {
    for latency in 1..=12 {
        let results = run_periods(CAPACITY, |_| Conditions { latency, ..OVERLOAD });
        let max_period_count = 5 + 2 * latency as u64;
        check_saturation(
            &results[200..],
            CAPACITY,
            max_period_count,
            &format!("latency {latency}"),
        );
    }
}

#[test]
fn group_commits_do_not_lengthen_the_queue() {
    for interval in 2..=5 {
        let conditions = Conditions { write_interval: Some(interval), ..OVERLOAD };
        let results = run_periods(CAPACITY, |_| conditions);
        let max_period_count = 6 + 2 * interval as u64;
        check_saturation(
            &results[200..],
            CAPACITY,
            max_period_count,
            &format!("interval {interval}"),
        );
    }
}

#[test]
fn window_follows_the_capacity_in_both_directions() {
    let get_capacity = |period| if (200..400).contains(&period) { CAPACITY / 10 } else { CAPACITY };
    let results =
        run_periods(CAPACITY, |period| Conditions { capacity: get_capacity(period), ..OVERLOAD });
    check_saturation(&results[280..400], CAPACITY / 10, 6, "low capacity");
    check_saturation(&results[415..], CAPACITY, 6, "restored capacity");
}

#[test]
fn higher_latency_does_not_limit_a_light_load_for_long() {
    for (latency, write_interval) in [(3, None), (7, None), (12, None), (8, Some(2)), (10, Some(5))]
    {
        let slow_conditions = Conditions { latency, write_interval, ..LIGHT_LOAD };
        let get_conditions = |period| if period < 50 { LIGHT_LOAD } else { slow_conditions };
        let results = run_periods(LIGHT_LOAD.offered_cost, get_conditions);
        let admitted_cost: u64 = results[200..350].iter().map(|it| it.admitted_cost).sum();
        assert!(
            admitted_cost >= 150 * LIGHT_LOAD.offered_cost,
            "latency {latency}, write_interval {write_interval:?}: {admitted_cost} admitted"
        );
    }
}

#[test]
fn stall_does_not_lower_the_rate() {
    for stall_length in [2, 10, 40] {
        let get_capacity =
            |period| CAPACITY * u64::from(!(50..50 + stall_length).contains(&period));
        let results = run_periods(CAPACITY, |period| Conditions {
            capacity: get_capacity(period),
            ..LIGHT_LOAD
        });
        // The spare capacity drains a stall's cost in a third of its length.
        let end_period = 50 + stall_length + stall_length / 3 + 2;
        check_no_backlog(&results, end_period..600, &format!("stall of {stall_length} periods"));
    }
}

#[test]
fn rate_returns_to_its_initial_value_after_an_overload() {
    let results = run_periods(CAPACITY, |period| match period {
        ..100 => Conditions { offered_cost: CAPACITY / 50, capacity: CAPACITY / 100, ..OVERLOAD },
        100..300 => Conditions { offered_cost: CAPACITY / 50, ..OVERLOAD },
        _ => Conditions { offered_cost: CAPACITY, ..OVERLOAD },
    });
    check_no_backlog(&results, 300..600, "load of the initial rate");
}
