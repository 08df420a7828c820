"""The time and the block numbers of a restored ledger, and reads beside lost blocks."""

import json
import os
import re
import shutil
import time
from functools import partial

import pytest

from harness.checks import (
    check_promise,
    check_success,
    format_result,
    require_condition,
    wait_until,
)
from harness.clocks import DAY_SECONDS, WallClock, fetch_block_time, format_time
from harness.deployment import Deployment
from harness.operations import build_hold, build_mint, build_transfer
from harness.programs import resolve_path
from harness.small_ledger import start_archived_ledger, start_small_ledger
from test_backup import accept_loss, start_restored_cluster

NODE_OPTIONS = ["--nodes", 1, "--workers", 1]


@pytest.mark.resources(seconds=15, core_count=1)
def test_restore_of_a_block_before_a_clock_jump_has_that_block_time():
    clock = WallClock("node")
    origin, archive = start_archived_ledger({1: 100}, clocks=[clock])
    origin.commit_operations([build_hold(1, 100, id="hold")])
    block = origin.run_json_command("backup", "create")["block"]
    clock.set_offset(40 * DAY_SECONDS)
    wait_until(lambda: fetch_block_time(origin) > time.time() + DAY_SECONDS, 30, "the clock jump")
    clock.set_offset(0)
    origin.run_command("asset", "create", "--id", 9, "--code", "LATE", "--scale", 2)
    origin.run_command("backup", "seal")
    origin.kill_nodes(1)
    restored = start_restored_cluster(archive, *NODE_OPTIONS, "--to-block", block)
    lead_days = round((fetch_block_time(restored) - time.time()) / DAY_SECONDS)
    state = restored.fetch_json("/v1/payments/hold")["state"]
    message = f"block time is {lead_days} days ahead, and the hold is {state}"
    check_promise((lead_days, state) == (0, "open"), message)
    assets = restored.run_json_command("asset", "list")["assets"]
    check_promise([asset["id"] for asset in assets] == [1], f"the assets are {assets}")


def test_backup_list_names_a_lineage_without_a_restore_point():
    """heads-5"""
    origin, archive = start_archived_ledger({1: 100})
    lineage = origin.run_json_command("backup", "seal")["lineage"]
    origin.kill_nodes(1)
    arguments = ["backup", "list", "--archive", archive]
    listing = origin.run_json_command(*arguments)
    check_promise(listing["lineages_without_restore_point"] == [], f"{listing}")
    shutil.rmtree(archive / lineage / "backup" / "points")
    listing = origin.run_json_command(*arguments)
    check_promise(listing["lineages_without_restore_point"] == [lineage], f"{listing}")
    result = origin.run_command(*arguments)
    check_promise(f"{lineage} has no restore point" in result.stdout, format_result(result))


def restore_deployment(name, archive, *options, new_archive="none"):
    """The restored cluster abandons an earlier one that the command names."""
    cluster = Deployment([{}], name, shard_count=3, archive=str(new_archive))
    cluster.start_nodes(1)
    wait_until(lambda: cluster.get_node_status(1), 60, "the node to answer")
    arguments = ["bootstrap", "--restore-from", archive, *options]
    result = accept_loss(partial(cluster.run_command, *arguments, check=False))
    if match := re.search(r"--abandon-cluster ([0-9a-f-]+)", result.stderr):
        arguments += ["--abandon-cluster", match[1]]
        result = accept_loss(partial(cluster.run_command, *arguments, check=False))
    require_condition(result.returncode == 0, format_result(result))
    require_condition(cluster.poll_for_commit([1], 60), "no commit after the restore")
    return cluster


def check_restore_after_lost_successor(restore_successor):
    origin, archive = start_archived_ledger({1: 100})
    lineage = origin.run_json_command("backup", "seal")["lineage"]
    origin.kill_nodes(1)
    first = restore_successor(archive)
    lost_block = first.commit_operations([build_mint(1, 5)])[0]["block"]
    first.kill_nodes(1)
    second = restore_deployment("second", archive, "--lineage", lineage)

    def has_reached_lost_block():
        return second.commit_operations([build_mint(1, 1)])[0]["block"] >= lost_block

    wait_until(has_reached_lost_block, 120, f"block {lost_block}")
    status, reply = second.send_request(f"/v1/accounts/1?min_block={lost_block}")
    require_condition(status in (200, 410), f"expected status 200 or 410, got {status} {reply}")
    check_promise(status == 410, f"block {lost_block} is lost, but min_block gives {reply}")


@pytest.mark.resources(seconds=15, core_count=1)
def test_second_restore_reports_the_blocks_of_the_first_as_lost():
    check_restore_after_lost_successor(partial(restore_deployment, "first"))


def restore_second_generation(child_count, archive):
    """Each further child abandons the previous one."""
    new_archive = resolve_path("new-archive")
    new_archive.mkdir()
    cluster = restore_deployment("parent", archive, new_archive=new_archive)
    cluster.run_command("backup", "seal")
    for index in range(child_count):
        cluster.kill_nodes(1)
        cluster = restore_deployment(f"child-{index}", new_archive)
    return cluster


@pytest.mark.resources(seconds=25, core_count=1)
def test_restore_reports_the_blocks_of_a_second_generation_as_lost():
    """leases-1"""
    check_restore_after_lost_successor(partial(restore_second_generation, 1))


@pytest.mark.resources(seconds=35, core_count=1)
def test_restore_reports_the_blocks_after_a_nested_abandonment_as_lost():
    """leases-1"""
    check_restore_after_lost_successor(partial(restore_second_generation, 2))


def list_ids_by_shard():
    """An ID has the same shard in every ledger with two shards."""
    cluster = start_small_ledger({1: 100, 2: 0}, name="probe", shard_count=2)
    results = cluster.commit_operations([build_transfer(1, 2) for _ in range(100)])
    arguments = [
        "--json",
        "export",
        "payments",
        "--from-block",
        min(row["block"] for row in results),
    ]
    arguments += ["--partition-count", 2, "--partition"]
    outputs = [cluster.run_command(*arguments, shard).stdout for shard in (0, 1)]
    cluster.kill_nodes(1)
    return [[json.loads(line)["id"] for line in output.splitlines()] for output in outputs]


@pytest.mark.resources(seconds=30, core_count=2)
def test_period_that_starts_after_lost_blocks_closes():
    ids = list_ids_by_shard()
    settings = {"node_settings": {"local_history_mib": 1}, "block_interval": "50ms"}
    cluster, archive = start_archived_ledger({1: 10**9, 2: 0}, shard_count=2, **settings)

    def commit_and_archive(shard):
        (result,) = cluster.commit_operations([build_transfer(1, 2, id=ids[shard].pop())])
        cluster.run_command("backup", "create")
        return result["block"]

    def grow_history():
        transfers = [build_transfer(1, 2, memo=os.urandom(60).hex()) for _ in range(8000)]
        cluster.commit_operations(transfers)
        cluster.run_command("backup", "create")
        return cluster.fetch_metrics(1)["deleted_history_bytes_total"] > 2 << 20

    # Shard 0 has no operation between the loss and the period.
    _, lost_block, intact_block = map(commit_and_archive, (0, 1, 1))
    time.sleep(0.5)
    arguments = ["export", "balances", "--from-time", format_time(time.time())]
    wait_until(grow_history, 120, "the deletion of local history")
    arguments += ["--to-time", format_time(fetch_block_time(cluster))]
    expected_rows = sorted(cluster.run_command(*arguments).stdout.splitlines())

    paths = sorted(archive.glob("*/history/00001/*"))
    index = max(index for index, path in enumerate(paths) if int(path.name) <= lost_block)
    last_lost_block = int(paths[index + 1].name) - 1
    require_condition(last_lost_block < intact_block, f"block {intact_block} would be lost too")
    cluster.stop_nodes(1)
    paths[index].unlink()
    cluster.start_nodes(1)
    require_condition(cluster.poll_for_commit([1], 60), "no commit after the restart")
    declaration = ["archive", "declare-lost", paths[index].relative_to(archive)]
    declaration += ["--archive", archive, "--last-block", last_lost_block]

    def declare_loss():
        """The declaration succeeds only after the node has failed to read the object."""
        status, _ = cluster.send_request(f"/v1/feed?from_block={lost_block}", timeout=2)
        cluster.run_command(*declaration, check=False)
        return status == 410

    wait_until(declare_loss, 90, "status 410 from the feed")
    result = cluster.run_command(*arguments, check=False)
    check_success(result, "declared lost")
    check_promise(sorted(result.stdout.splitlines()) == expected_rows, format_result(result))
