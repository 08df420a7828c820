"""History, the duplicate check, the scrub and the log."""

import itertools
import random
import shutil
import time
from pathlib import Path

import pytest

from harness.checks import (
    BugDetectedError,
    check_promise,
    poll_until,
    require_condition,
    wait_until,
)
from harness.cluster import OVERDRAFT_FLOOR
from harness.deployment import Deployment, create_row_deployment
from harness.disks import mount_tmpfs, resize_tmpfs
from harness.operations import build_transfer, format_id
from harness.programs import start_thread


def start_single_shard_cluster(nodes, **settings):
    cluster = Deployment(nodes, shard_count=1, **settings)
    cluster.bootstrap_ledger()
    cluster.create_accounts(*range(100), floor=OVERDRAFT_FLOOR)
    return cluster


def build_random_transfers(transfer_count):
    ids = (format_id(random.getrandbits(128)) for _ in range(transfer_count))
    return [build_transfer(1, 2, id=transfer_id) for transfer_id in ids]


def build_large_transfers(id_values):
    """The references only make history reach its first segments sooner."""
    return [
        build_transfer(1, 2, id=format_id(value), reference=str(random.getrandbits(128)))
        for value in id_values
    ]


def find_first_segment(cluster, node):
    return min(cluster.get_data_directory(node).glob("shard-*.segment"), default=None)


def check_batch_latency(cluster, id_values):
    body = {"operations": build_large_transfers(id_values)}
    status, seconds = cluster.measure_request("/v1/operations", body, timeout=20)
    check_promise(seconds <= 10, f"{len(body['operations'])} new IDs took over {seconds:.0f} s")
    require_condition(status == 200, f"the batch got status {status}")


@pytest.mark.exclusive
@pytest.mark.resources(seconds=85, memory_gib=9)
def test_ids_from_two_counters_do_not_search_all_history():
    cluster = start_single_shard_cluster([{}] * 3, block_interval="5ms")
    rare_ids, frequent_ids = itertools.count(1 << 64 | 1), itertools.count(2 << 64 | 1)
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        id_values = (next(frequent_ids if index % 5 else rare_ids) for index in range(100))
        cluster.submit_operations(build_large_transfers(id_values))
    check_batch_latency(cluster, itertools.islice(rare_ids, 100_000))


@pytest.mark.resources(seconds=110)
def test_id_of_a_corrupt_block_leaves_other_ids_their_outcomes():
    cluster = start_single_shard_cluster([{"worker_count": 2, "history_cache_mib": 1}])
    marker = b"corrupt-this-row"
    # This transfer is alone in its block.
    corrupt_transfer = build_random_transfers(1)[0]
    corrupt_transfer["reference"] = str(int.from_bytes(marker, "little"))
    cluster.submit_operations([corrupt_transfer])
    intact_transfers = build_random_transfers(20)
    cluster.submit_operations(intact_transfers)
    for _ in range(15):
        cluster.submit_operations(build_random_transfers(100_000))
    time.sleep(6)
    cluster.stop_nodes(1)
    with find_first_segment(cluster, 1).open("r+b") as segment_file:
        segment_file.seek(segment_file.read().index(marker))
        segment_file.write(b"x")
    cluster.start_nodes(1)
    require_condition(cluster.poll_for_commit([1], 60, 60), "no commit after the restart")
    batch = [*intact_transfers, *build_random_transfers(40), corrupt_transfer]
    cluster.submit_operations(batch)
    statuses = [result["status"] for result in cluster.submit_operations(batch)[:60]]
    check_promise(
        "unknown" not in statuses, f"{statuses.count('unknown')} of 60 other IDs are unknown"
    )


@pytest.mark.resources(seconds=60)
def test_node_repairs_a_sector_that_the_scrub_cannot_read():
    """A direct read of a bad sector fails with ENODATA on Linux."""
    cluster = start_single_shard_cluster([{}] * 3)
    for _ in range(6):
        cluster.submit_operations(build_random_transfers(50_000))
    wait_until(lambda: find_first_segment(cluster, 1), 30, "the first segment")
    time.sleep(5)
    cluster.stop_nodes(1)
    # strace counts per thread. A start reads the segment six times, and each step of the scrub
    # four times, of which the last is the data.
    options = ["-P", find_first_segment(cluster, 1), "-e", "trace=pread64,fcntl"]
    options += ["-e", "inject=pread64:error=ENODATA:when=12"]
    cluster.node_prefixes[1] = ["strace", "-D", "-f", "-qq", "-o", "trace", *options]

    def has_exited():
        return cluster.processes[1].poll() is not None

    def has_exited_or_quarantined():
        return has_exited() or any(cluster.get_data_directory(1).glob("quarantine-*"))

    for _ in range(3):
        cluster.start_nodes(1)
        wait_until(has_exited_or_quarantined, 90, "an exit or a repair")
        *earlier_calls, failed_read = Path("trace").read_text().split("INJECTED")[0].splitlines()
        thread_calls = [call for call in earlier_calls if call.split()[0] == failed_read.split()[0]]
        require_condition("O_DIRECT" in str(thread_calls), f"{failed_read} is a buffered read")
        if not has_exited():
            return cluster.wait_for_healthy_state()
    raise BugDetectedError(f"node 1 exited 3 times: {cluster.read_log(1).splitlines()[-1]}")


@pytest.mark.exclusive
@pytest.mark.background
@pytest.mark.resources(seconds=540, memory_gib=3)
def test_idle_ledger_with_short_blocks_stays_within_its_documented_memory():
    cluster = Deployment([{"history_cache_mib": 1}], block_interval="5ms")
    cluster.bootstrap_ledger()
    for _ in range(18):
        time.sleep(30)
        memory_mib = cluster.read_anonymous_memory_mib(1)
        # The sizing table's 640 MiB for recent history, and a margin for buffers.
        check_promise(memory_mib <= 1024, f"the node has {memory_mib} MiB of anonymous memory")


@pytest.mark.exclusive
@pytest.mark.background
@pytest.mark.resources(seconds=840, memory_gib=4)
def test_recycling_of_a_log_segment_does_not_stall_short_blocks():
    """A log without a record limit would reach 1 GiB after about 11 minutes."""
    cluster = create_row_deployment([0], block_interval="5ms", shard_count=60)
    cluster.bootstrap_ledger()

    def find_oldest_segment():
        return min(cluster.get_data_directory(1).glob("log-*"))

    deadline, stalls, oldest_segment = time.monotonic() + 840, [], find_oldest_segment()
    while (request_time := time.monotonic()) < deadline:
        require_condition(cluster.try_commit(1, timeout=30), "no commit within 30 s")
        latency = time.monotonic() - request_time
        time.sleep(0.1)
        previous_segment, oldest_segment = oldest_segment, find_oldest_segment()
        if previous_segment != oldest_segment and latency > 0.4:
            stalls.append(round(latency, 1))
        check_promise(len(stalls) < 2, f"two recyclings delayed a commit by {stalls} s")


@pytest.mark.background
@pytest.mark.resources(seconds=480, memory_gib=9)
def test_emptied_node_installs_a_snapshot_with_long_blocks():
    cluster = create_row_deployment([0, 1, 2], block_interval="10s", shard_count=2)
    disks = [cluster.get_data_directory(node).parent for node in cluster.ports]

    def limit_free_space():
        """With 900 MiB free, a node recycles its log after 512 MiB instead of 1 GiB."""
        while True:
            for disk in disks:
                resize_tmpfs(disk, free_bytes=900 << 20)
            time.sleep(0.5)

    def has_first_log_segment(node):
        return any(cluster.get_data_directory(node).glob("log-*0001-*"))

    for disk in disks:
        mount_tmpfs(disk, "900m")
    start_thread(limit_free_space)
    cluster.bootstrap_ledger()
    load = ["--accounts", "100k", "--rate", "100k", "--duration", "1h", "--threads", 1]
    cluster.start_command("bench", *load)
    wait_until(lambda: has_first_log_segment(1), 30, "the first log segment")
    wait_until(lambda: not any(map(has_first_log_segment, (1, 2))), 400, "its recycling", 1)
    cluster.stop_nodes(3)
    shutil.rmtree(cluster.get_data_directory(3))
    cluster.start_nodes(3)
    has_snapshot = poll_until(lambda: cluster.fetch_metrics(3)["installed_snapshots_total"], 90, 1)
    attempt_count = cluster.read_log(3).count("copying a snapshot")
    check_promise(has_snapshot, f"none of {attempt_count} transfers finished within 90 s")
