"""Faults that the cluster must tolerate, and the commands with which an operator ends them."""

import os
import shutil
import time
from collections import Counter

import pytest

from harness.checks import check_promise, format_result, poll_until, require_condition
from harness.clocks import DAY_SECONDS, WallClock
from harness.disks import fill_tmpfs, mount_image, mount_tmpfs, resize_tmpfs
from harness.indexers import is_index_current, wait_for_index
from harness.operations import build_mint, build_transfer
from harness.programs import allocate_port, read_log, resolve_path, run_program
from harness.small_ledger import start_archived_ledger, start_small_ledger

pytestmark = pytest.mark.resources(seconds=30, core_share=0.125)


def test_admin_certificate_with_an_expiry_ends_a_halt():
    cluster = start_small_ledger({1: 0}, node_count=3)
    options = ["--name", "operator", "--role", "admin", "--expires-in", "90d"]
    cluster.run_command("certificate", "issue", *options)
    for name, lifetime in [("expired", "1s"), ("revoked", "90d")]:
        options = ["--name", name, "--role", "admin", "--expires-in", lifetime]
        cluster.run_command("certificate", "issue", *options)
    cluster.run_command("certificate", "revoke", "revoked")
    cluster.run_command("status", profile="operator")
    cluster.kill_nodes(1, 2, 3)
    cluster.start_nodes(1, 2)
    is_waiting = poll_until(lambda: "node 3" in str(cluster.get_status()["waiting_for"]), 60)
    require_condition(is_waiting, f"the cluster does not wait for node 3: {cluster.get_status()}")
    for profile in ("expired", "revoked"):
        arguments = ["--timeout", "2s", "node", "declare-lost", 3]
        result = cluster.run_command(*arguments, profile=profile, check=False)
        check_promise(result.returncode != 0, f"the {profile} certificate has declared a loss")
    arguments = ["--timeout", "10s", "node", "declare-lost", 3]
    result = cluster.run_command(*arguments, profile="operator", check=False)
    check_promise(result.returncode == 0, format_result(result))
    check_promise(cluster.poll_for_commit([1, 2], 30), "no commit 30 s after the declaration")


def test_admin_certificate_with_an_expiry_declares_the_archive_gone():
    """leases-2. Only the clock of node 2 is before the expiry of the certificate `expired`."""
    clocks = [WallClock(f"node-{node}") for node in (1, 2, 3)]
    cluster, archive = start_archived_ledger({1: 0}, node_count=3, clocks=clocks)
    for name, lifetime in [("operator", "90d"), ("expired", "1d"), ("revoked", "90d")]:
        options = ["--name", name, "--role", "admin", "--expires-in", lifetime]
        cluster.run_command("certificate", "issue", *options)
    cluster.run_command("certificate", "revoke", "revoked")
    cluster.run_command("backup", "create")
    cluster.kill_nodes(1, 2, 3)
    shutil.rmtree(archive)
    for clock in (clocks[0], clocks[2]):
        clock.set_offset(2 * DAY_SECONDS)
    cluster.start_nodes(1, 2, 3)
    is_waiting = poll_until(lambda: "declare-gone" in str(cluster.get_status()), 60)
    require_condition(is_waiting, f"the cluster does not await a head: {cluster.get_status()}")
    for profile in ("expired", "revoked"):
        arguments = ["--timeout", "2s", "archive", "declare-gone"]
        result = cluster.run_command(*arguments, profile=profile, check=False)
        check_promise(result.returncode != 0, f"the {profile} certificate has ended the halt")
    arguments = ["--timeout", "60s", "archive", "declare-gone"]
    result = cluster.run_command(*arguments, profile="operator", check=False)
    check_promise(result.returncode == 0, format_result(result))
    check_promise(cluster.poll_for_commit([1, 2, 3], 60), "no commit 60 s after the declaration")


def test_expired_admin_certificate_declares_no_loss_beside_a_slow_clock():
    """Only the clock of node 2 is before the certificate's expiry."""
    clocks = [WallClock(f"node-{node}") for node in (1, 2, 3)]
    cluster = start_small_ledger({1: 0}, node_count=3, clocks=clocks)
    options = ["--name", "expired", "--role", "admin", "--expires-in", "1d"]
    cluster.run_command("certificate", "issue", *options)
    require_condition(cluster.poll_for_commit([1], 60), "no commit after the certificate's issue")
    cluster.kill_nodes(1, 2, 3)
    for clock in (clocks[0], clocks[2]):
        clock.set_offset(2 * DAY_SECONDS)
    cluster.start_nodes(1, 2)
    is_waiting = poll_until(lambda: "node 3" in str(cluster.get_status()["waiting_for"]), 60)
    require_condition(is_waiting, f"the cluster does not wait for node 3: {cluster.get_status()}")
    arguments = ["--timeout", "60s", "node", "declare-lost", 3]
    result = cluster.run_command(*arguments, profile="expired", check=False)
    check_promise(result.returncode != 0, "the expired certificate has declared a loss")


def test_valid_admin_certificate_declares_a_loss_once_the_named_clock_is_corrected():
    """leases-4. The clock of node 2 is beyond the certificate's expiry."""
    clocks = [WallClock(f"node-{node}") for node in (1, 2, 3)]
    cluster = start_small_ledger({1: 0}, node_count=3, clocks=clocks)
    options = ["--name", "operator", "--role", "admin", "--expires-in", "1d"]
    cluster.run_command("certificate", "issue", *options)
    require_condition(cluster.poll_for_commit([1], 60), "no commit after the certificate's issue")
    cluster.kill_nodes(1, 2, 3)
    clocks[1].set_offset(2 * DAY_SECONDS)
    cluster.start_nodes(1, 2)
    is_waiting = poll_until(lambda: "node 3" in str(cluster.get_status()["waiting_for"]), 60)
    require_condition(is_waiting, f"the cluster does not wait for node 3: {cluster.get_status()}")
    arguments = ["--timeout", "60s", "node", "declare-lost", 3]
    result = cluster.run_command(*arguments, profile="operator", check=False)
    check_promise("by the clock of node 2;" in result.stderr, format_result(result))
    clocks[1].set_offset(0)
    is_declared = poll_until(
        lambda: cluster.run_command(*arguments, profile="operator", check=False).returncode == 0, 60
    )
    check_promise(is_declared, "the certificate declares no loss after the clock's correction")
    check_promise(cluster.poll_for_commit([1, 2], 60), "no commit 60 s after the declaration")


def test_voter_that_is_declared_lost_does_not_halt_a_later_recovery():
    cluster = start_small_ledger({1: 0}, node_count=3)
    cluster.kill_nodes(3)
    require_condition(cluster.poll_for_commit([1], 60), "no commit without node 3")
    result = cluster.run_command("node", "declare-lost", 3, check=False)
    if result.returncode != 0:
        return require_condition("node remove" in result.stderr, format_result(result))
    require_condition(cluster.poll_for_commit([1], 60), "no commit after the declaration")
    cluster.kill_nodes(2)
    cluster.start_nodes(2)
    check_promise(cluster.poll_for_commit([2], 15), "no commit 15 s after the restart of node 2")


def test_valid_token_pays_beside_one_node_with_a_fast_clock():
    clocks = [WallClock(f"node-{node}") for node in (1, 2, 3)]
    cluster = start_small_ledger({1: 10**6, 2: 0}, node_count=3, clocks=clocks)
    token = cluster.create_token("shop", "pay", "--expires-in", "1d")
    cluster.start_gateway("--timeout", "10s")
    # A client prefers one row, and can change it, so each node has the fast clock twice.
    for node, clock in [*enumerate(clocks, 1)] * 2:
        clock.set_offset(2 * DAY_SECONDS)
        for _ in range(4):
            transfers = [build_transfer(1, 2) for _ in range(10)]
            results = cluster.submit_operations(transfers, node="gateway", token=token)
            counts = Counter(result["status"] for result in results)
            check_promise(set(counts) == {"committed"}, f"node {node} is ahead: {dict(counts)}")
        clock.set_offset(0)


def test_port_of_a_node_with_a_fast_clock_accepts_a_valid_token():
    """clocks-2. The node's gateway samples the time of one node, which can be its own."""
    clocks = [WallClock(f"node-{node}") for node in (1, 2, 3)]
    cluster = start_small_ledger({1: 10**6, 2: 0}, node_count=3, clocks=clocks)
    token = cluster.create_token("shop", "pay", "--expires-in", "1d")
    for node, clock in enumerate(clocks, 1):
        clock.set_offset(2 * DAY_SECONDS)
        status, _ = cluster.send_request("/v1/accounts/1", node=node, token=token)
        check_promise(status == 200, f"node {node} is ahead, and answers {status}")
        clock.set_offset(0)


def test_size_of_an_added_node_file_does_not_depend_on_the_audit_log():
    cluster = start_small_ledger({1: 0}, node_count=3)
    for index in range(50):
        cluster.create_token(f"merchant-{index}", "pay")
    sizes = [cluster.get_node_file(node).stat().st_size for node in (1, cluster.add_node())]
    check_promise(sizes[1] < sizes[0] + 4096, f"50 tokens grow a node file's size: {sizes}")


def mount_thin_disk(pool, directory):
    """The journal and the inode tables are allocated, so a full `pool` fails only new file data."""
    mount_tmpfs(pool, "1g")
    image, block_bytes = pool / "image", 4096
    options = ["-q", "-b", block_bytes, "-N", 8192, "-J", "size=16"]
    options += ["-E", "nodiscard,lazy_itable_init=0,lazy_journal_init=0"]
    run_program("mkfs.ext4", *options, image, "2G")
    blocks = list(map(int, run_program("debugfs", "-R", "blocks <8>", image).stdout.split()))
    with image.open("r+b") as file:
        journal_bytes = (max(blocks) - min(blocks) + 1) * block_bytes
        os.posix_fallocate(file.fileno(), min(blocks) * block_bytes, journal_bytes)
        os.posix_fallocate(file.fileno(), 0, 8 << 20)
    mount_image(image, directory, "loop,errors=continue")


def test_indexer_recovers_after_a_failed_writeback():
    pool, directory = resolve_path("pool"), resolve_path("index")
    mount_thin_disk(pool, directory)
    cluster = start_small_ledger({1: 0})
    cluster.issue_server_certificate("indexer")
    options = ["--listen", f"127.0.0.1:{allocate_port()}", "--sqlite", directory / "index.sqlite"]
    cluster.start_command("indexer", *options, profile="indexer", log_name="indexer")
    wait_for_index(cluster)

    fill_tmpfs(pool)
    deadline = time.monotonic() + 5
    while time.monotonic() < deadline:
        cluster.commit_operations([build_mint(1, 1) for _ in range(200)])
    (pool / "filler").unlink(missing_ok=True)
    resize_tmpfs(pool, 600 << 20)
    run_program("dd", "if=/dev/zero", f"of={directory}/probe", "bs=1M", "count=2", "conv=fsync")

    is_serving = poll_until(lambda: is_index_current(cluster), 15, 1)
    last_line = read_log("indexer").strip().rpartition("\n")[2]
    check_promise(is_serving, f"the indexer does not serve after 15 s: {last_line}")
