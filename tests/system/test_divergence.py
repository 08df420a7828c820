"""Replicas whose histories differ."""

import shutil
from pathlib import Path

import pytest

from harness.checks import check_promise, poll_until, wait_until
from harness.deployment import Deployment
from harness.load import Bench


def restart_cluster(cluster, replace_files=lambda node: None):
    cluster.stop_nodes(1, 2, 3)
    for node in (1, 2, 3):
        replace_files(node)
    cluster.start_nodes(1, 2, 3)
    cluster.wait_for_healthy_state()


def run_load_until(cluster, predicate, description):
    bench = Bench(cluster, "--rate", "max", "--duration", "600s", account_count="5k")
    wait_until(predicate, 300, description)
    bench.stop_load()


@pytest.mark.resources(seconds=90, core_share=1, memory_gib=12)
def test_node_with_the_shard_files_of_another_copy_exits():
    cluster = Deployment([{"worker_count": 1}] * 3, shard_count=2)
    cluster.bootstrap_ledger()
    get_directory = cluster.get_data_directory

    def has_file(node, pattern):
        return any(get_directory(node).glob(pattern))

    def restore_original(node):
        shutil.move(get_directory(node), f"copy-{node}")
        shutil.move(f"original-{node}", get_directory(node))

    restart_cluster(cluster, lambda node: shutil.copytree(get_directory(node), f"original-{node}"))
    patterns = [f"shard-{shard:05}-*.segment" for shard in range(2)]
    run_load_until(cluster, lambda: all(has_file(3, pattern) for pattern in patterns), "segments")
    last_block = cluster.get_status()["block"]
    restart_cluster(cluster, restore_original)
    cluster.create_accounts(7)
    wait_until(lambda: cluster.get_status()["block"] > last_block + 10, 120, "the copy's block")
    restart_cluster(cluster)
    cluster.stop_nodes(3)
    pattern = "log-000000000001-*"
    run_load_until(cluster, lambda: not (has_file(1, pattern) or has_file(2, pattern)), "recycling")

    shutil.move(get_directory(3), "original-3")
    shutil.copytree("copy-3", get_directory(3), ignore=shutil.ignore_patterns("sequencer*"))
    for path in Path("original-3").glob("sequencer*"):
        shutil.copy(path, get_directory(3))
    cluster.start_nodes(3)
    has_exited = poll_until(lambda: cluster.processes[3].poll() is not None, 45)
    check_promise(has_exited, f"node 3 still runs after 45 s: {cluster.read_log(3)[-200:]}")
