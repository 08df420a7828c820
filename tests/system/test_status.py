"""`status`, `audit`, `check`, metrics and alerts."""

import json
import os
import time

import pytest

from harness.checks import (
    check_promise,
    format_result,
    require_condition,
    wait_until,
)
from harness.deployment import Deployment
from harness.disks import mount_tmpfs
from harness.load import Bench
from harness.local_cluster import start_local_cluster
from harness.network import Firewall, reject_connections
from harness.programs import (
    SOURCE_DIRECTORY,
    TARGET_DIRECTORY,
    allocate_port,
    resolve_path,
    run_command,
    run_program,
    start_program,
)

PROMETHEUS = os.environ.get(
    "PROMETHEUS_BINARY", TARGET_DIRECTORY / "prometheus/root/usr/bin/prometheus"
)


@pytest.mark.resources(seconds=45, core_share=0.125)
def test_failure_tolerance_accounts_for_a_failed_link():
    cluster = Deployment([{}] * 3, shard_count=6)
    firewall = Firewall(cluster)
    cluster.bootstrap_ledger()
    cluster.create_accounts(7)
    firewall.reset_links(2, [3])
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        cluster.try_mint(7).check_returncode()
        time.sleep(0.5)
    tolerance = cluster.get_status()["tolerable_failure_count"]
    cluster.stop_nodes(1)
    is_committed = cluster.try_mint(7, "--timeout", "15s").returncode == 0
    message = f"status tolerates {tolerance} failures, but the stop of node 1 halts the ledger"
    check_promise(tolerance == 0 or is_committed, message)


def start_prometheus(cluster):
    targets = [f"127.0.0.1:{port}" for port in cluster.http_ports.values()]
    configuration = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(SOURCE_DIRECTORY / "deploy/prometheus-alerts.yml")],
        "scrape_configs": [{"job_name": "mergeledger", "static_configs": [{"targets": targets}]}],
    }
    resolve_path("prometheus.yml").write_text(json.dumps(configuration))
    port = cluster.http_ports["prometheus"] = allocate_port()
    options = ["--config.file=prometheus.yml", "--storage.tsdb.path=tsdb"]
    start_program(PROMETHEUS, *options, f"--web.listen-address=127.0.0.1:{port}")

    def has_scraped_all_targets():
        status, reply = cluster.send_request("/api/v1/query?query=up", node="prometheus")
        return status == 200 and len(reply["data"]["result"]) == len(targets)

    wait_until(has_scraped_all_targets, 60, "a scrape of all targets")


def start_cluster_on_small_disks():
    cluster = Deployment([{}] * 3, shard_count=6)
    for node in cluster.ports:
        mount_tmpfs(cluster.get_data_directory(node), "600m")
    cluster.bootstrap_ledger()
    cluster.create_accounts(7)
    return cluster


def fill_disks(cluster, *nodes):
    """Leaves less free space than the reserve of 512 MiB."""
    for node in nodes:
        run_program("fallocate", "--length", "100MiB", cluster.get_data_directory(node) / "filler")
    time.sleep(4)


def test_status_names_a_full_disk():
    cluster = start_cluster_on_small_disks()
    fill_disks(cluster, 3)
    reasons = cluster.get_status()["waiting_for"]
    check_promise(not reasons or "disk" in str(reasons), f"status waits for {reasons}")


@pytest.mark.resources(seconds=90, core_share=0.125)
def test_halt_alert_fires_when_all_disks_are_full():
    cluster = start_cluster_on_small_disks()
    start_prometheus(cluster)
    fill_disks(cluster, 1, 2, 3)
    exit_codes = [cluster.try_mint(7, "--timeout", "5s").returncode for _ in range(16)]
    time.sleep(10)
    alerts = cluster.fetch_json("/api/v1/alerts", node="prometheus")["data"]["alerts"]
    names = [alert["labels"]["alertname"] for alert in alerts if alert["state"] == "firing"]
    check_promise(0 in exit_codes or "MergeledgerHalted" in names, f"no commit, but only {names}")


def test_tolerance_alert_counts_rows_without_a_recent_sample():
    cluster = Deployment([{}] * 5, row_count=5, shard_count=2)
    cluster.bootstrap_ledger()
    cluster.kill_nodes(4, 5)
    start_prometheus(cluster)
    time.sleep(8)
    require_condition(
        cluster.get_status()["tolerable_failure_count"] == 0, "a failure is tolerable"
    )
    alerts = str(cluster.fetch_json("/api/v1/alerts", node="prometheus"))
    check_promise("MergeledgerNoFailureTolerance" in alerts, "no alert with two of five rows down")


def test_status_is_not_unavailable_while_the_ledger_commits():
    cluster = Deployment([{}] * 3, shard_count=6)
    cluster.bootstrap_ledger()
    reject_connections(os.getgid(), [cluster.ports[2], cluster.ports[3]])
    state = cluster.get_status()["state"]
    require_condition(cluster.try_commit(1), "no commit")
    check_promise(state != "unavailable", "status is unavailable if it reaches only node 1")


def test_status_without_a_quorum_does_not_show_block_0():
    cluster = Deployment([{}] * 3, shard_count=6)
    cluster.bootstrap_ledger()
    # Right after `bootstrap`, node 1 may have stored no block, and then 0 is correct.
    cluster.create_accounts(7)
    block = cluster.get_status()["block"] + 10
    wait_until(lambda: cluster.get_node_status(1)["finished_block"] >= block, 60, "ten blocks")
    cluster.kill_nodes(1, 2, 3)
    cluster.start_nodes(1)
    wait_until(lambda: cluster.get_node_status(1), 60, "the status of node 1")
    status = json.loads(cluster.run_command("status", "--json", check=False).stdout)
    check_promise(status["block"] != 0, "status shows block 0")


def test_audit_does_not_pass_without_a_node():
    cluster = Deployment([{}] * 3, shard_count=6)
    cluster.bootstrap_ledger()
    cluster.kill_nodes(3)
    require_condition(cluster.poll_for_commit([1], 30), "no commit without node 3")
    audit = cluster.run_command("audit", check=False)
    check_promise(audit.returncode != 0, format_result(audit))


def test_check_reports_no_violation_for_an_incomplete_history():
    """The first history lacks the last operations of its `bench`, which is killed."""
    cluster, paths = start_local_cluster(), [resolve_path(f"{name}.jsonl") for name in "ab"]

    def start_bench(path):
        options = ["--rate", "5k", "--duration", "5s", "--history", path]
        return Bench(cluster, *options, account_count="2k")

    bench = start_bench(paths[0])
    time.sleep(3)
    bench.stop_load()
    # Only whole lines remain.
    paths[0].write_text(paths[0].read_text().rpartition("\n")[0] + "\n")
    time.sleep(2)
    start_bench(paths[1]).wait_for_report()
    result = run_command("check", *paths, check=False)
    violations = [line for line in result.stdout.splitlines() if "WrongRead" in line]
    check_promise(not violations, f"a correct ledger gave {violations[:1]}")
    check_promise(result.returncode == 4, f"check exited with {result.returncode}")
