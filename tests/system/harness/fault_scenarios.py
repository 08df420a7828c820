"""The faults that a cluster in three regions must hold through, and the bounds that define that."""

import itertools
import shutil
import signal
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Any

from harness.checks import poll_until
from harness.load import Bench
from harness.regions import REGIONS, RegionalCluster

MAX_LATENCY_MILLIS = 2000
WINDOW_SECONDS = 10
MAX_LATE_SHARE = 0.01
MAX_COMMITTED_SHARE_DIFFERENCE = 0.01

WARMUP_SECONDS = 5
FIRST_FAULT_SECOND = WARMUP_SECONDS + WINDOW_SECONDS
OUTAGE_SECONDS = 60
RECOVERY_SECONDS = 40


@dataclass
class FaultRun:
    """A cluster under load. `fault_seconds` has the timeline's second of each fault's start."""

    cluster: RegionalCluster
    failed_region: int
    start_time: float = field(default_factory=time.monotonic)
    fault_seconds: list[int] = field(default_factory=list)

    def record_fault_start(self) -> None:
        self.fault_seconds.append(int(time.monotonic() - self.start_time))


def inject_no_fault(_run: FaultRun) -> None:
    pass


def isolate_region(run: FaultRun) -> None:
    run.record_fault_start()
    run.cluster.isolate_region(run.failed_region)
    time.sleep(OUTAGE_SECONDS)
    run.cluster.recover_machines()


def restart_each_row(run: FaultRun) -> None:
    """Follows docs/operations.md. The whole procedure counts as one fault."""
    run.record_fault_start()
    for nodes in run.cluster.row_nodes:
        run.cluster.stop_nodes(*nodes)
        run.cluster.start_nodes(*nodes)
        run.cluster.wait_for_healthy_state()


def empty_node(run: FaultRun) -> None:
    """Waits first, so that the node has history to copy."""
    time.sleep(OUTAGE_SECONDS / 2)
    run.record_fault_start()
    run.cluster.crash_machines(2)
    shutil.rmtree(run.cluster.get_data_directory(2))
    run.cluster.recover_machines()


def slow_down_node(run: FaultRun) -> None:
    """Lets a node run for a quarter of the time."""
    run.record_fault_start()
    end_time = time.monotonic() + OUTAGE_SECONDS
    while time.monotonic() < end_time:
        run.cluster.signal_nodes(signal.SIGSTOP, 2)
        time.sleep(0.03)
        run.cluster.signal_nodes(signal.SIGCONT, 2)
        time.sleep(0.01)


def crash_two_nodes(run: FaultRun) -> None:
    """Nodes 1 and 5 share no shard with two nodes per row, and every shard with one."""
    run.record_fault_start()
    run.cluster.crash_machines(1, 5)
    time.sleep(OUTAGE_SECONDS)
    run.cluster.recover_machines()


def isolate_region_and_crash_node(run: FaultRun) -> None:
    run.record_fault_start()
    run.cluster.isolate_region(run.failed_region)
    time.sleep(90)
    regions = run.cluster.node_regions
    run.record_fault_start()
    run.cluster.crash_machines(min(node for node in regions if regions[node] != run.failed_region))
    time.sleep(OUTAGE_SECONDS / 2)
    run.cluster.recover_machines()


@dataclass(frozen=True)
class Layout:
    row_regions: tuple[int, ...]
    nodes_per_row: int


THREE_ROWS = Layout((0, 1, 2), 2)
FIVE_ROWS = Layout((0, 0, 1, 1, 2), 1)


@dataclass(frozen=True)
class Scenario:
    layout: Layout
    inject_faults: Callable[[FaultRun], None]
    fault_duration_seconds: int = OUTAGE_SECONDS
    failed_region: int | None = None
    """None is the leader's region. The callers are in the next one."""


SCENARIOS = {
    "no-fault": Scenario(THREE_ROWS, inject_no_fault, 0),
    **{
        f"region-{region}": Scenario(THREE_ROWS, isolate_region, failed_region=region)
        for region in REGIONS
    },
    "rolling-restart": Scenario(THREE_ROWS, restart_each_row),
    "emptied-node": Scenario(THREE_ROWS, empty_node),
    "slow-node": Scenario(THREE_ROWS, slow_down_node),
    "two-nodes": Scenario(THREE_ROWS, crash_two_nodes),
    "five-rows-no-fault": Scenario(FIVE_ROWS, inject_no_fault, 0),
    "five-rows-two-nodes": Scenario(FIVE_ROWS, crash_two_nodes),
    "five-rows-region-and-node": Scenario(FIVE_ROWS, isolate_region_and_crash_node, 120),
}


def start_cluster(layout: Layout, **settings: object) -> RegionalCluster:
    cluster = RegionalCluster(layout.row_regions, layout.nodes_per_row, **settings)
    cluster.bootstrap_empty_ledger()
    return cluster


def run_scenario(
    scenario: Scenario, bench_options: Sequence[object], account_count: str, **settings: object
) -> dict[str, Any]:
    """Returns the report of `bench`, with `fault_seconds` and the cluster's final `state`."""
    cluster = start_cluster(scenario.layout, **settings)
    failed_region = scenario.failed_region
    if failed_region is None:
        failed_region = cluster.node_regions[cluster.get_status()["leader"]]
    cluster.select_caller_region((failed_region + 1) % len(REGIONS))
    duration = WINDOW_SECONDS + scenario.fault_duration_seconds + RECOVERY_SECONDS
    times = ["--warmup", f"{WARMUP_SECONDS}s", "--duration", f"{duration}s"]
    bench = Bench(cluster, *bench_options, *times, account_count=account_count)
    run = FaultRun(cluster, failed_region)
    time.sleep(FIRST_FAULT_SECOND)
    scenario.inject_faults(run)
    report: dict[str, Any] = bench.wait_for_report()
    poll_until(lambda: cluster.get_status()["state"] == "healthy", WINDOW_SECONDS)
    return report | {"fault_seconds": run.fault_seconds, "state": cluster.get_status()["state"]}


def list_late_windows(report: dict[str, Any]) -> list[int]:
    """Returns the first second of each window whose p99 exceeds 500 ms.

    Each fault starts a window, which is exempt. The next fault can shorten the one before it.
    """
    timeline, fault_seconds = report["timeline"], report["fault_seconds"]
    late_windows = []
    for first, end in itertools.pairwise([WARMUP_SECONDS, *fault_seconds, len(timeline)]):
        for start in range(first, end, WINDOW_SECONDS):
            entries = timeline[start : min(start + WINDOW_SECONDS, end)]
            late_count = sum(entry["late_outcomes"] for entry in entries)
            outcome_count = sum(entry["outcomes"] for entry in entries)
            if start not in fault_seconds and late_count > MAX_LATE_SHARE * outcome_count:
                late_windows.append(start)
    return late_windows


def list_exceeded_bounds(report: dict[str, Any], expected_committed_share: float) -> list[str]:
    """Returns nothing if the cluster held."""
    share_difference = abs(report["committed_share"] - expected_committed_share)
    bounds = {
        **{key: report[key] == 0 for key in ["violations", "unknown", "unsent", "failed_reads"]},
        "state": report["state"] == "healthy",
        "committed_share": share_difference <= MAX_COMMITTED_SHARE_DIFFERENCE,
        "max_latency": report["latency_ms"]["max"] <= MAX_LATENCY_MILLIS,
        "window_p99": not list_late_windows(report),
    }
    return [name for name, is_kept in bounds.items() if not is_kept]
