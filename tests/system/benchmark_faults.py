"""Runs faults under verified load in three regions, and prints one table row for each.

Needs root and ten cores. Exits with 1 unless the cluster holds through every fault.
"""

import argparse
import json
import os
import sys
from pathlib import Path
from typing import Any

from harness.checks import require_condition
from harness.fault_scenarios import (
    SCENARIOS,
    inject_no_fault,
    list_exceeded_bounds,
    list_late_windows,
    run_scenario,
    start_cluster,
)
from harness.isolation import Outcome, run_isolated
from harness.load import CORES, Bench

LOAD_RATIO = 0.6
FIRST_NATIONAL_RATE = 25_000
RATE_STEP_RATIO = 1.3
RUN_TIMEOUT_SECONDS = 900
# Carries the arguments into the namespaces of a run.
JOB_VARIABLE = "BENCHMARK_FAULTS_JOB"

COLUMNS = [
    "Scenario",
    "Rate",
    "Committed, %",
    "Gap, ms",
    "p99, ms",
    "Max, ms",
    "Late windows",
    "Exceeded bounds",
]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workload", default="contended", help="of bench (default: %(default)s)")
    parser.add_argument("--accounts", default="2M", help="of bench (default: %(default)s)")
    parser.add_argument("--rate", type=int, help="default: 60%% of each layout's capacity")
    parser.add_argument("--min-block-interval", help="allows early cuts, as in 5ms")
    parser.add_argument(
        "--scenario", action="append", choices=SCENARIOS, help="repeatable (default: all)"
    )
    parser.add_argument("--output-directory", type=Path, help="receives each report as JSON")
    return parser.parse_args()


def run_job() -> None:
    """Runs in new namespaces, and prints the report as its last line."""
    job = json.loads(os.environ[JOB_VARIABLE])
    scenario, options = SCENARIOS[job["scenario"]], job["bench_options"]
    if job["is_calibration"]:
        cluster = start_cluster(scenario.layout, **job["settings"])
        options += ["--warmup", "8s", "--duration", "10s"]
        report = Bench(cluster, *options, account_count=job["accounts"]).wait_for_report()
    else:
        report = run_scenario(scenario, options, job["accounts"], **job["settings"])
    print(json.dumps(report))


def measure_run(
    arguments: argparse.Namespace, scenario: str, rate: object, *, is_calibration: bool = False
) -> Any:
    interval = arguments.min_block_interval
    job = {
        "scenario": scenario,
        "is_calibration": is_calibration,
        "accounts": arguments.accounts,
        "bench_options": ["--workload", arguments.workload, "--rate", rate],
        "settings": {"min_block_interval": interval} if interval else {},
    }
    os.environ[JOB_VARIABLE] = json.dumps(job)
    result = run_isolated(CORES, Path(__file__).stem, run_job.__name__, RUN_TIMEOUT_SECONDS)
    require_condition(result.outcome is Outcome.PASSED, f"{scenario}: {result.output}")
    return json.loads(result.output.splitlines()[-1])


def measure_capacity(arguments: argparse.Namespace, scenario: str) -> float:
    """`national` has no closed loop, so its capacity is the last sustained step."""
    if arguments.workload != "national":
        report = measure_run(arguments, scenario, "max", is_calibration=True)
        return float(report["submitted"] / report["committed"] * report["committed_per_second"])
    capacity, rate = 0, FIRST_NATIONAL_RATE
    while measure_run(arguments, scenario, rate, is_calibration=True)["is_sustained"]:
        capacity, rate = rate, int(rate * RATE_STEP_RATIO)
    require_condition(capacity, f"{scenario} does not sustain {rate} writes/s; pass --rate")
    return capacity


def print_row(cells: list[Any]) -> None:
    print("| " + " | ".join(map(str, cells)) + " |", flush=True)


def print_report(name: str, report: Any, exceeded_bounds: list[str]) -> None:
    latency = report["latency_ms"]
    millis = map(round, [report["max_commit_gap_ms"], latency["p99"], latency["max"]])
    share = f"{100 * report['committed_share']:.1f}"
    verdict = ", ".join(exceeded_bounds) or "none"
    print_row([name, report["rate"], share, *millis, len(list_late_windows(report)), verdict])


def main() -> int:
    arguments = parse_arguments()
    selected_names = arguments.scenario or list(SCENARIOS)
    selected_layouts = {SCENARIOS[name].layout for name in selected_names}
    print_row(COLUMNS)
    print_row(["---"] * len(COLUMNS))
    has_held = True
    # Each layout's first scenario has no fault, and gives the rate and the share for the others.
    for name, scenario in SCENARIOS.items():
        is_baseline = (
            scenario.inject_faults is inject_no_fault and scenario.layout in selected_layouts
        )
        if is_baseline:
            rate = arguments.rate or int(LOAD_RATIO * measure_capacity(arguments, name))
        elif name not in selected_names:
            continue
        report = measure_run(arguments, name, rate)
        if is_baseline:
            expected_committed_share = report["committed_share"]
        exceeded_bounds = list_exceeded_bounds(report, expected_committed_share)
        has_held &= not exceeded_bounds
        print_report(name, report, exceeded_bounds)
        if directory := arguments.output_directory:
            directory.mkdir(parents=True, exist_ok=True)
            (directory / f"{name}.json").write_text(json.dumps(report))
    return 0 if has_held else 1


if __name__ == "__main__":
    sys.exit(main())
