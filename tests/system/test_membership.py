"""Adding, removing and replacing nodes."""

import time

import pytest

from harness.checks import (
    check_promise,
    check_success,
    format_result,
    poll_until,
    require_condition,
    wait_until,
)
from harness.deployment import Deployment, create_row_deployment
from harness.disks import fill_tmpfs, mount_tmpfs
from harness.local_cluster import start_local_cluster
from harness.network import Firewall


def replace_all_nodes(cluster):
    """Moves the ledger, with account 7, from nodes 1 to 3 to nodes 4 to 6."""
    cluster.bootstrap_ledger()
    cluster.create_accounts(7)
    new_nodes = [cluster.add_node(row=row) for row in range(3)]
    cluster.start_nodes(*new_nodes)
    cluster.set_seed_addresses(new_nodes)
    cluster.run_command("node", "wait")
    for node in (1, 2, 3):
        cluster.run_command("node", "remove", node)
        cluster.stop_nodes(node)
    cluster.wait_for_healthy_state()


@pytest.mark.resources(seconds=80, core_share=0.125)
def test_declare_lost_reaches_a_cluster_whose_original_nodes_were_replaced():
    cluster = Deployment([{}] * 3, shard_count=6)
    replace_all_nodes(cluster)
    cluster.try_mint(7).check_returncode()
    cluster.kill_nodes(4, 5, 6)
    cluster.start_nodes(4, 5)
    advice = "an answer from node 6"
    wait_until(lambda: advice in str(cluster.get_status()["waiting_for"]), 30, advice)
    for _ in range(4):
        result = cluster.run_command("node", "declare-lost", 6, "--timeout", "10s", check=False)
        if result.returncode == 0:
            break
    poll_until(lambda: cluster.get_status()["state"] == "degraded", 10)
    is_committed = cluster.try_mint(7, "--timeout", "10s").returncode == 0
    check_promise(is_committed, f"no commit; `node declare-lost` gave {format_result(result)}")


@pytest.mark.resources(seconds=55, core_share=0.125)
def test_isolated_seed_does_not_hide_a_cluster_whose_original_nodes_were_replaced():
    cluster = Deployment([{}] * 3, shard_count=2)
    firewall = Firewall(cluster)
    replace_all_nodes(cluster)
    cluster.stop_nodes(4)
    firewall.reset_links(4, [5, 6])
    cluster.start_nodes(4)
    time.sleep(3)
    # Each command uses a random seed node.
    results = [cluster.try_mint(7, "--timeout", "5s") for _ in range(18)]
    errors = [format_result(result) for result in results if result.returncode != 0]
    require_condition(len(errors) < 18, "the majority commits no payment")
    check_promise(not errors, f"{len(errors)} of 18 payments failed: {errors[:1]}")


@pytest.mark.resources(seconds=50, core_share=0.125)
def test_voter_is_removed_while_an_unrelated_non_voter_is_down():
    cluster = Deployment([{"rereplication_timeout": "3s"}] * 6, shard_count=6)
    cluster.bootstrap_ledger()
    status = cluster.get_status()
    rows = {node["id"]: node["row"] for node in status["nodes"]}
    (non_voter,) = set(rows) - set(status["voters"])
    voter = next(node for node in status["voters"] if rows[node] != rows[non_voter])
    cluster.kill_nodes(non_voter)
    removal = cluster.start_command("node", "remove", voter)
    has_finished = poll_until(lambda: removal.poll() is not None, 45)
    check_promise(has_finished, f"`node remove {voter}` is unfinished after 45 s")


def test_local_cluster_restarts_after_node_remove():
    cluster = start_local_cluster("--nodes", 4, "--shards", 6, "--workers", 1)
    cluster.run_command("node", "remove", 4)
    for _ in range(5):
        cluster.stop_nodes()
        check_success(cluster.start_nodes(check=False), "node 4 has been removed")


@pytest.mark.resources(seconds=70, core_share=0.125)
def test_move_to_a_full_disk_does_not_block_rereplication():
    settings = {"rereplication_timeout": "5s", "history_cache_mib": 128}
    cluster = create_row_deployment([0, 1, 2, 1], [settings] * 4, shard_count=4)
    cluster.bootstrap_ledger()
    mount_tmpfs(cluster.get_data_directory(5), "1g")
    cluster.start_nodes(cluster.add_node(row=0, **settings))

    def count_replicas(node):
        return cluster.get_node_status(node).get("replica_count")

    # Moves start 2 s after `node add`.
    time.sleep(1)
    fill_tmpfs(cluster.get_data_directory(5))
    time.sleep(5)
    require_condition(count_replicas(5) == 0, "expected node 5 to run without a replica")
    cluster.kill_nodes(4)
    is_complete = poll_until(lambda: count_replicas(2) == 4, 60)
    check_promise(is_complete, f"row 1 has {count_replicas(2)} of 4 shards after 60 s")
