"""Clusters in three regions, and the bounds of `benchmark_faults.py`."""

import time

import pytest

from harness.checks import check_promise, format_result, require_condition, wait_until
from harness.deployment import Deployment
from harness.fault_scenarios import (
    FaultRun,
    Layout,
    Scenario,
    list_exceeded_bounds,
    run_scenario,
)


def isolate_region_briefly(run: FaultRun) -> None:
    run.record_fault_start()
    run.cluster.isolate_region(run.failed_region)
    time.sleep(12)
    require_condition(run.cluster.get_status()["state"] == "degraded", "no node is cut off")
    run.cluster.recover_machines()


@pytest.mark.resources(seconds=90, core_count=5, memory_gib=4)
def test_loss_of_the_leaders_region_loses_no_payment() -> None:
    check_loss_of_the_leaders_region()


@pytest.mark.resources(seconds=90, core_count=5, memory_gib=4)
def test_loss_of_the_leaders_region_with_early_cuts_loses_no_payment() -> None:
    check_loss_of_the_leaders_region(min_block_interval="5ms")


def check_loss_of_the_leaders_region(**settings: object) -> None:
    scenario = Scenario(Layout((0, 1, 2), 1), isolate_region_briefly, fault_duration_seconds=0)
    report = run_scenario(scenario, ["--workload", "contended", "--rate", 5000], "20k", **settings)
    counts = {key: report[key] for key in ["violations", "unknown", "unsent"]}
    check_promise(not any(counts.values()), f"{counts}: {report['violation_messages']}")
    (fault_second,) = report["fault_seconds"]
    outage = report["timeline"][fault_second + 2 : fault_second + 12]
    check_promise(any(entry["committed"] for entry in outage), "no commit during the outage")
    check_promise(report["state"] == "healthy", f"the final state is {report['state']}")


def test_regions_of_a_running_ledger_place_added_nodes() -> None:
    cluster = Deployment([{}] * 3, shard_count=6)
    cluster.bootstrap_empty_ledger()
    check_promise(cluster.get_status()["tolerable_region_failure_count"] is None, "no regions")
    rows = cluster.run_json_command("row", "set-regions", "east", "west", "north")["rows"]
    check_promise([row["region"] for row in rows] == ["east", "west", "north"], f"{rows}")
    wait_until(lambda: cluster.get_status()["tolerable_region_failure_count"] == 1, 30, "status")
    add_node = ["node", "add", "--host=127.0.0.1", "--port=9000", "--http-port=9001"]
    for arguments, expected in [
        (["row", "set-regions", "east", "west"], "a region for each of 3 rows"),
        (add_node, "pass --region or --row"),
        ([*add_node, "--region=south"], "no row is in region south"),
        ([*add_node, "--region=west", "--row=0"], "row 0 is not in region west"),
    ]:
        result = cluster.run_command(*arguments, check=False)
        check_promise(result.returncode == 1 and expected in result.stderr, format_result(result))
    row = cluster.run_json_command(*add_node, "--region=north")["row"]
    check_promise(row == 2, f"the node joined row {row}")


def list_bounds_with_late_second(late_second: int, late_count: int) -> list[str]:
    timeline = [
        {"outcomes": 100, "late_outcomes": late_count * (second == late_second)}
        for second in range(45)
    ]
    report = dict.fromkeys(["violations", "unknown", "unsent", "failed_reads"], 0) | {
        "state": "healthy",
        "committed_share": 0.955,
        "latency_ms": {"max": 2000},
        "timeline": timeline,
        "fault_seconds": [18],
    }
    return list_exceeded_bounds(report, expected_committed_share=0.96)


def test_only_the_window_of_a_fault_may_be_late() -> None:
    seconds = [second for second in range(45) if list_bounds_with_late_second(second, 11)]
    check_promise(seconds == [*range(5, 18), *range(28, 45)], f"late seconds: {seconds}")
    check_promise(not list_bounds_with_late_second(30, 10), "one late outcome in 100 is too many")
