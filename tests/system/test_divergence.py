"""Replicas whose histories differ."""

import shutil
import signal
from pathlib import Path

import pytest

from harness.checks import check_promise, poll_until, wait_until
from harness.deployment import Deployment
from harness.load import Bench
from harness.operations import build_mint

REFUSAL_EXIT_CODE = 3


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


def install_shard_files_of_copy(cluster, node):
    directory = cluster.get_data_directory(node)
    shutil.move(directory, f"original-{node}")
    shutil.copytree(f"copy-{node}", directory, ignore=shutil.ignore_patterns("sequencer*"))
    for path in Path(f"original-{node}").glob("sequencer*"):
        shutil.copy(path, directory)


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

    install_shard_files_of_copy(cluster, 3)
    cluster.start_nodes(3)
    has_exited = poll_until(lambda: cluster.processes[3].poll() is not None, 45)
    check_promise(has_exited, f"node 3 still runs after 45 s: {cluster.read_log(3)[-200:]}")


def check_lagging_replica_beside_foreign_files(copy_lag_block_count):
    """safety-1. Node 3 misses a mint, and node 1 then gets the files of a copy that minted more."""
    cluster, last_block = Deployment([{}] * 3, shard_count=1), 100
    cluster.bootstrap_ledger()
    cluster.create_accounts(7)
    cluster.stop_nodes(3)
    cluster.signal_nodes(signal.SIGSTOP, 1, 2)
    for node in (1, 2, 3):
        shutil.copytree(cluster.get_data_directory(node), f"copy-{node}")
    cluster.signal_nodes(signal.SIGCONT, 1, 2)

    def swap_directories_at(block, saved_prefix, loaded_prefix):
        poll_until(lambda: cluster.fetch_json("/v1/accounts/7")["block"] >= block, 60, 0.01)
        cluster.stop_nodes(*cluster.processes)
        for node in (1, 2, 3):
            shutil.move(cluster.get_data_directory(node), f"{saved_prefix}-{node}")
            shutil.move(f"{loaded_prefix}-{node}", cluster.get_data_directory(node))

    deposit = build_mint(7, 100)
    cluster.commit_operations([deposit])
    # With fewer restarts than the copy has, its epochs reveal the files before any digest does.
    for _ in range(3):
        cluster.restart_node(1)
        wait_until(lambda: cluster.is_ok("/v1/accounts/7"), 30, "node 1")
    swap_directories_at(last_block, "original", "copy")
    cluster.start_nodes(1, 2, 3)
    cluster.wait_for_healthy_state()
    cluster.commit_operations([build_mint(7, 1_000_000)])
    swap_directories_at(last_block - copy_lag_block_count, "copy", "original")
    install_shard_files_of_copy(cluster, 1)
    cluster.start_nodes(1, 2, 3)

    has_exited = poll_until(lambda: cluster.processes[1].poll() is not None, 30)
    burn = cluster.run_command("burn", "--from", 7, "--amount", 500_000, "--asset", 1, check=False)
    check_promise(burn.returncode == REFUSAL_EXIT_CODE, f"the overdraft ended with {burn}")
    check_promise(cluster.is_ok(f"/v1/payments/{deposit['id']}", 3), "node 3 lacks the deposit")
    check_promise(has_exited, f"node 1 still runs: {cluster.read_log(1)[-200:]}")
    check_promise("disagrees with the majority" in cluster.read_log(1), cluster.read_log(1)[-200:])


def test_lagging_replica_does_not_confirm_a_copy_that_ends_at_the_same_block():
    check_lagging_replica_beside_foreign_files(copy_lag_block_count=0)


def test_lagging_replica_does_not_confirm_a_copy_that_ends_earlier():
    check_lagging_replica_beside_foreign_files(copy_lag_block_count=3)
