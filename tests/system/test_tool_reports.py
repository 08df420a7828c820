"""What `bench` and `status` report about a fault."""

import signal
import threading
import time

import pytest

from harness.checks import check_promise, poll_until, require_condition, wait_until
from harness.indexers import ClickHouse, Indexer, wait_for_index
from harness.load import Bench
from harness.network import forward_data, start_proxy
from harness.small_ledger import start_small_ledger


@pytest.mark.resources(seconds=45, core_count=2)
def test_bench_accepts_expiries_that_an_outage_has_delayed():
    cluster = start_small_ledger({1: 0})
    options = ["--workload", "national", "--rate", "3k", "--duration", "36s"]
    bench = Bench(cluster, *options, account_count="50k")
    # The shortest holds of the workload expire after 20 s.
    time.sleep(14)
    cluster.signal_nodes(signal.SIGSTOP, 1)
    time.sleep(20)
    cluster.signal_nodes(signal.SIGCONT, 1)
    report = bench.wait_for_report()
    messages = report["violation_messages"]
    description = f"{report['violations']} violations, first {messages[:1]}"
    check_promise(not any("Expire" in message for message in messages), description)
    require_condition(not report["violations"], description)


@pytest.mark.resources(seconds=15, core_count=2)
def test_every_status_names_a_changed_clickhouse_table():
    clickhouse, cluster, is_slow = ClickHouse(), start_small_ledger({7: 100}), threading.Event()

    def forward_request(source, destination, data):
        """The delay prolongs each of the indexer's retries."""
        time.sleep(0.05 if is_slow.is_set() else 0)
        return forward_data(source, destination, data)

    def read_indexer_line():
        lines = cluster.run_command("status", check=False).stdout.splitlines()
        return next((line for line in lines if line.startswith("Indexer")), "")

    def has_omitted_table():
        line = read_indexer_line()
        return "store failed" in line and "entries" not in line and line

    Indexer(cluster, start_proxy(clickhouse.port, forward_request))
    wait_for_index(cluster)
    clickhouse.run_statement("ALTER TABLE mergeledger.entries MODIFY COLUMN amount Float64")
    wait_until(lambda: "entries" in read_indexer_line(), 60, "status to name the table", 0.02)
    is_slow.set()
    line = poll_until(has_omitted_table, 30, 0.02)
    check_promise(not line, f"expected the table entries, got {line!r}")
