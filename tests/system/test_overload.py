"""Overload and recovery under load. Most rates are relative to the measured capacity."""

import contextlib
import re
import shutil
import signal
import sys
import time

import pytest

from harness.checks import check_promise, poll_until, require_condition, wait_until
from harness.disks import format_fsync_delay_prefix
from harness.load import (
    CORES,
    Bench,
    LoadCluster,
    Shaper,
    configure_loopback,
    measure_capacity,
    start_load_cluster,
)
from harness.programs import format_cpu_prefix, start_program

pytestmark = pytest.mark.exclusive

SEPARATE_CORES = [[core] for core in CORES[:3]]
# With two workers, a node opens bulk connections.
SEPARATE_CORES_WITH_TWO_WORKERS = [cores * 2 for cores in SEPARATE_CORES]
SHARED_CORE = [CORES[:1]] * 3


def check_commit_gap(cluster, start_time):
    gap = cluster.find_longest_commit_gap(start_time)
    check_promise(gap <= 3, f"no node confirmed a commit for {gap:.1f} s")


@pytest.mark.resources(seconds=100, core_count=4, memory_gib=6)
def test_restart_on_limited_links_keeps_the_commit_rate():
    configure_loopback()
    rate = int(min(measure_capacity(SEPARATE_CORES_WITH_TWO_WORKERS) / 5, 400_000))
    cluster = start_load_cluster(SEPARATE_CORES_WITH_TWO_WORKERS)
    shaper = Shaper(cluster)
    bench = Bench(cluster, "--rate", rate, "--duration", "200s")
    time.sleep(4)
    shaper.set_bandwidth(2.5 * shaper.measure_bandwidth(3))
    require_condition(cluster.measure_commit_rate(5) >= 0.7 * rate, "slow with all nodes")
    cluster.kill_nodes(3)
    require_condition(cluster.measure_commit_rate(10) >= 0.7 * rate, "slow without node 3")
    cluster.start_nodes(3)
    time.sleep(20)
    final_rate = cluster.measure_commit_rate(40)
    bench.require_running()
    check_promise(final_rate >= rate / 2, f"{final_rate} of {rate} payments/s after the restart")


@pytest.mark.resources(seconds=65, core_count=4, memory_gib=8)
def test_network_overload_with_two_nodes_per_row_causes_no_collapse():
    configure_loopback()
    rate, cluster = 200_000, start_load_cluster(SEPARATE_CORES * 2)
    shaper = Shaper(cluster)
    cluster.run_command("asset", "create", "--id", 77, "--code", "PRB", "--scale", 0)
    cluster.run_command("account", "create", 7, "--asset", 77)
    bench = Bench(cluster, "--rate", rate, "--duration", "100s")
    time.sleep(5)
    shaper.set_bandwidth(2.5 * shaper.measure_bandwidth(4))
    baseline_rate = cluster.measure_commit_rate(8)
    bench.stop_load()
    require_condition(baseline_rate >= 0.7 * rate, "slow before the overload")
    bench = Bench(cluster, "--rate", 5 * rate, "--duration", "100s")
    time.sleep(5)
    overload_rate = cluster.measure_commit_rate(25)
    bench.stop_load()
    message = f"{baseline_rate} commits/s before the overload, and {overload_rate} during it"
    check_promise(overload_rate >= baseline_rate / 2, message)
    mint = cluster.start_command("mint", "--to", 7, "--amount", 1, "--asset", 77)
    check_promise(poll_until(lambda: mint.poll() == 0, 10), "no commit 10 s after the overload")


def compute_unflushed_mib(cluster, node):
    """Returns the node's reported history size, less the size of its segment and index files."""
    file_bytes = 0
    for path in cluster.get_data_directory(node).iterdir():
        if re.search("segment|index|run", path.name):
            with contextlib.suppress(FileNotFoundError):
                file_bytes += path.stat().st_size
    return (cluster.get_metric(node, "history_bytes") - file_bytes) >> 20


@pytest.mark.resources(seconds=130, core_count=4, memory_gib=15)
def test_slow_node_bounds_its_unflushed_history():
    """Three busy loops share the core of node 3. The documented bound is 640 MiB."""
    rate = int(min(measure_capacity(SEPARATE_CORES) / 3, 600_000))
    cluster = start_load_cluster(SEPARATE_CORES)
    Bench(cluster, "--workload", "random-ids", "--rate", rate, "--duration", "700s")
    for _ in range(3):
        start_program(*format_cpu_prefix(SEPARATE_CORES[2]), sys.executable, "-c", "while 1: pass")
    wait_until(lambda: cluster.get_metric(1, "history_bytes") >= 1900 << 20, 600, "history")
    unflushed_mib = compute_unflushed_mib(cluster, 3)
    check_promise(unflushed_mib <= 1000, f"node 3 has {unflushed_mib} MiB of unflushed history")


@pytest.mark.resources(seconds=85, core_count=4, memory_gib=12)
def test_overloaded_disks_do_not_stop_commits():
    """The disks sustain about half of the offered rate."""
    rate = int(min(measure_capacity(SEPARATE_CORES) / 4, 400_000))
    cluster = LoadCluster(SEPARATE_CORES)
    cluster.mount_disks()
    cluster.bootstrap_empty_ledger()
    Bench(cluster, "--rate", rate, "--duration", "100s")
    with cluster.limit_write_rate(28 * rate):
        time.sleep(30)
        start_time, first_watermark = time.monotonic(), cluster.get_metric(1, "watermark_block")
        time.sleep(30)
        block_rate = (cluster.get_metric(1, "watermark_block") - first_watermark) / 30
        check_promise(
            block_rate >= 2, f"the watermark advances by {block_rate:.1f} blocks/s, not 5"
        )
        check_commit_gap(cluster, start_time)


@pytest.mark.resources(seconds=120, core_count=4, memory_gib=8)
def test_congestion_ends_after_a_burst():
    """The links carry two thirds of the burst, at 125 bits per payment."""
    configure_loopback()
    rate = int(min(0.7 * measure_capacity(SEPARATE_CORES_WITH_TWO_WORKERS), 1_200_000))
    cluster = start_load_cluster(SEPARATE_CORES_WITH_TWO_WORKERS)
    shaper = Shaper(cluster)
    bench = Bench(cluster, "--rate", rate, "--duration", "60s")
    shaper.set_bandwidth(rate * 125 * 2 / 3 / 1e6)
    time.sleep(10)
    bench.stop_load()
    is_ready = poll_until(lambda: all(map(cluster.is_ready, cluster.ports)), 90, interval=10)
    check_promise(is_ready, "a node is not ready after 90 s without load")


@pytest.mark.resources(seconds=80, core_count=4, memory_gib=10)
def test_admission_limit_with_short_blocks_stays_near_the_capacity():
    node_cores, payment_cost = [[CORES[index % 2]] for index in range(3)], 64
    capacity = measure_capacity(node_cores)
    cluster = start_load_cluster(node_cores, block_interval="10ms")
    Bench(cluster, "--rate", int(0.55 * capacity), "--duration", "200s")
    time.sleep(14)
    cluster.kill_nodes(1, 2, 3)
    time.sleep(14)
    cluster.start_nodes(1, 2, 3)
    restart_time = time.monotonic()
    wait_until(lambda: cluster.list_commit_counts(restart_time), 90, "a commit")
    time.sleep(30)
    samples = [metrics for sample_time, metrics in cluster.samples[1] if sample_time > restart_time]
    ratio = max(metrics["admission_limit"] for metrics in samples) / payment_cost / capacity
    check_promise(
        ratio <= 5, f"a node's admission limit is {ratio:.0f} times the cluster's capacity"
    )


@pytest.mark.resources(seconds=210, core_count=2, memory_gib=16)
def test_emptied_node_becomes_ready_near_capacity():
    workload = ["--workload", "random-ids"]
    rate = int(0.9 * measure_capacity(SHARED_CORE, *workload))
    cluster = start_load_cluster(SHARED_CORE)
    Bench(cluster, *workload, "--rate", rate, "--duration", "500s")
    # A node retains 1 GiB of log, which holds about 1.5 GiB of history with random IDs.
    wait_until(lambda: cluster.get_metric(1, "history_bytes") > 1750 << 20, 400, "history")
    cluster.kill_nodes(3)
    shutil.rmtree(cluster.get_data_directory(3))
    cluster.start_nodes(3)
    check_promise(poll_until(lambda: cluster.is_ready(3), 60), "node 3 is not ready after 60 s")


@pytest.mark.resources(seconds=75, core_count=4, memory_gib=12)
def test_commits_resume_after_a_failure_during_a_recovery():
    """The halt until then is known-16, whose expected failure is a simulation."""
    rate = int(measure_capacity(SEPARATE_CORES) / 2)
    cluster = start_load_cluster(SEPARATE_CORES)
    Bench(cluster, "--rate", rate, "--duration", "200s")
    time.sleep(4)
    cluster.kill_nodes(3)
    time.sleep(30)
    cluster.samples[3].clear()
    cluster.start_nodes(3)

    def has_rejoined():
        return cluster.get_metric(3, "sequencer_voter") and cluster.get_metric(3, "finished_block")

    wait_until(has_rejoined, 90, "node 3 to rejoin")
    time.sleep(1)
    cluster.kill_nodes(2)
    time.sleep(15)
    end_time = time.monotonic()
    has_resumed = poll_until(lambda: cluster.list_commit_counts(end_time), 60)
    check_promise(has_resumed, "commits have not resumed 75 s after the failure")


@pytest.mark.resources(seconds=75, core_count=2, memory_gib=6)
def test_commit_rate_recovers_after_repeated_stalls():
    rate = int(0.7 * measure_capacity(SHARED_CORE))
    cluster = start_load_cluster(SHARED_CORE)
    Bench(cluster, "--rate", rate, "--duration", "200s")
    time.sleep(5)
    cluster.kill_nodes(3)
    for node in [1, 2] * 8:
        cluster.signal_nodes(signal.SIGSTOP, node)
        time.sleep(0.9)
        cluster.signal_nodes(signal.SIGCONT, node)
        time.sleep(0.35)
    cluster.start_nodes(3)
    start_time = time.monotonic()
    commit_rate = cluster.measure_commit_rate(15)
    check_promise(commit_rate >= 0.7 * rate, f"{commit_rate} of {rate} payments/s after the stalls")
    time.sleep(15)
    check_commit_gap(cluster, start_time)


def check_client_latency(check, rate, client_count):
    cluster = start_load_cluster(SHARED_CORE * 2, name=f"clients-{client_count}")
    load = ["--rate", rate, "--warmup", "5s", "--duration", "25s", "--threads", 3]
    bench = Bench(cluster, *load, "--clients", client_count)
    has_exited = poll_until(lambda: bench.process.poll() is not None, 75)
    check(has_exited, f"{client_count} clients have not finished 45 s after the end of their load")
    p99_millis = bench.wait_for_report()["latency_ms"]["p99"]
    check(p99_millis <= 3000, f"p99 of {client_count} clients is {p99_millis:.0f} ms")
    cluster.delete_cluster()


@pytest.mark.known_bug("known-19")
@pytest.mark.resources(seconds=230, core_count=4, memory_gib=8)
def test_many_clients_keep_the_latency_of_few():
    """500 clients show the bug in about half of the runs."""
    rate = int(0.35 * measure_capacity(SHARED_CORE * 2))
    check_client_latency(require_condition, rate, 12)
    check_client_latency(check_promise, rate, 500)
    check_client_latency(check_promise, rate, 2000)


@pytest.mark.resources(seconds=60, core_count=4, memory_gib=12)
def test_stretched_blocks_do_not_multiply_the_unflushed_history():
    """An overload stretches the 640 blocks of the ID window. The documented bound is 640 MiB."""
    cluster = start_load_cluster(SEPARATE_CORES, block_interval="5ms")
    Bench(cluster, "--rate", "max", "--duration", "200s")
    is_exceeded = poll_until(lambda: compute_unflushed_mib(cluster, 1) > 1000, 80, interval=2)
    unflushed_mib = compute_unflushed_mib(cluster, 1)
    print(f"{unflushed_mib} of {cluster.get_metric(1, 'history_bytes') >> 20} MiB are unflushed")
    check_promise(not is_exceeded, f"node 1 has {unflushed_mib} MiB of unflushed history")


@pytest.mark.resources(seconds=80, core_count=4)
def test_needed_node_with_slow_fsyncs_keeps_the_commit_rate():
    rate, cluster = 30_000, LoadCluster(SEPARATE_CORES, shard_count=6)
    cluster.node_prefixes[1] = format_fsync_delay_prefix(500)
    cluster.bootstrap_empty_ledger()
    Bench(cluster, "--rate", rate, "--duration", "200s", "--clients", 2, account_count="10k")
    time.sleep(5)
    cluster.kill_nodes(3)
    time.sleep(30)
    commit_rate = cluster.measure_commit_rate(30)
    check_promise(commit_rate >= 0.8 * rate, f"{commit_rate} of {rate} payments/s without node 3")
