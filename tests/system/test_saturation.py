"""Twice the load that the CPU, the links or the disks can take gives a queue, and no hang."""

import signal
import time

import pytest

from harness.checks import check_promise, poll_until, require_condition
from harness.load import (
    CORES,
    Bench,
    LoadCluster,
    Shaper,
    configure_loopback,
    measure_capacity,
    start_load_cluster,
)

pytestmark = pytest.mark.exclusive

LOAD_SECONDS = 60
# Each cluster has three cores, and `bench` the fourth.
THREE_NODES = [[core] for core in CORES[:3]]
TWELVE_NODES = THREE_NODES * 4
# The payments per second for which the links and the disks are sized.
LIMITED_RATE = 100_000
# While the caches fill, a cached byte takes this many resident ones. See journal/failing-tests.md.
RESIDENT_CACHE_FACTOR = 1.5


def measure_memory_mib(cluster, cache_factor):
    """Excludes the history, because a node caches its first 640 MiB."""
    return sum(
        cluster.read_anonymous_memory_mib(node)
        - int(cache_factor * min(cluster.get_metric(node, "history_bytes") >> 20, 640))
        for node in cluster.ports
    )


def run_overload(cluster, capacity, cache_factor=1, is_finished=lambda memory_mib: True):
    """Checks the commit gap and the recovery, and returns the memory after every 10 s.

    The load lasts for `LOAD_SECONDS`, and until `is_finished` for at most as long again.
    """
    rate = int(2 * capacity)
    bench = Bench(cluster, "--rate", rate, "--duration", "200s", account_count="100k")
    start_time, commit_rates, memory_mib = time.monotonic(), [], []
    while len(memory_mib) < 6 or (len(memory_mib) < 12 and not is_finished(memory_mib)):
        commit_rates.append(cluster.measure_commit_rate(LOAD_SECONDS / 6))
        memory_mib.append(measure_memory_mib(cluster, cache_factor))
    gap = cluster.find_longest_commit_gap(start_time)
    bench.require_running()
    bench.stop_load()
    end_time = time.monotonic()
    is_healthy = poll_until(lambda: cluster.get_status()["state"] == "healthy", 30)
    commit_rate = sum(commit_rates) // len(commit_rates)
    summary = (
        f"{commit_rate} of {rate} payments/s, longest gap {gap:.1f} s, memory {memory_mib} MiB, "
        f"healthy {is_healthy} after {time.monotonic() - end_time:.0f} s"
    )
    print(summary)
    check_promise(gap <= 2 and is_healthy, summary)
    require_condition(commit_rate < 0.9 * rate, "the load did not saturate the cluster")
    return memory_mib


def check_saturation(cluster, capacity, **options):
    memory_mib = run_overload(cluster, capacity, **options)
    max_memory_mib = 1.25 * max(memory_mib[:4]) + 16 * len(cluster.ports)
    check_promise(memory_mib[-1] <= max_memory_mib, f"memory {memory_mib} MiB")
    return memory_mib


def measure_peak_capacity(node_cores):
    """A stall lowers the result of a calibration, and twice that result may not saturate."""
    return max(measure_capacity(node_cores) for _ in range(2))


def fill_caches(cluster):
    """A node's caches fill with its first 2,200 MiB of history. Returns the highest commit rate."""
    bench = Bench(cluster, "--rate", "max", "--duration", "1000s", account_count="100k")
    capacity = cluster.measure_commit_rate(10)
    while min(cluster.get_metric(node, "history_bytes") for node in cluster.ports) < 2200 << 20:
        capacity = max(capacity, cluster.measure_commit_rate(10))
    bench.stop_load()
    return capacity


def start_calibration_load(cluster):
    bench = Bench(cluster, "--rate", LIMITED_RATE, "--duration", "200s", account_count="100k")
    time.sleep(1)
    return bench


def check_link_saturation(node_cores):
    configure_loopback()
    cluster = start_load_cluster(node_cores)
    shaper, bench = Shaper(cluster), start_calibration_load(cluster)
    bandwidth = shaper.measure_bandwidth(4)
    bench.stop_load()
    shaper.set_bandwidth(bandwidth)
    check_saturation(cluster, LIMITED_RATE)


def check_disk_saturation(node_cores):
    """A payment takes about 56 bytes in the log and the history of each row."""
    cluster = LoadCluster(node_cores)
    cluster.mount_disks()
    cluster.bootstrap_empty_ledger()
    with cluster.limit_write_rate(56 * LIMITED_RATE * 3 // len(node_cores)):
        check_saturation(cluster, LIMITED_RATE)


@pytest.mark.resources(seconds=200, core_count=2, memory_gib=22)
def test_saturated_cpu_of_3_nodes():
    """The caches fill during the first overload, so the memory bound applies to a second one."""
    node_cores = [CORES[:1]] * 3
    capacity = measure_peak_capacity(node_cores)
    cluster = start_load_cluster(node_cores)
    run_overload(cluster, capacity)
    check_saturation(cluster, fill_caches(cluster))


@pytest.mark.resources(seconds=105, core_count=4, memory_gib=16)
def test_saturated_cpu_of_12_nodes():
    """The caches fill throughout, because each node stores only a quarter of the history."""
    node_cores = [CORES[:1], CORES[1:2]] * 6
    capacity = measure_peak_capacity(node_cores)
    check_saturation(start_load_cluster(node_cores), capacity, cache_factor=RESIDENT_CACHE_FACTOR)


@pytest.mark.resources(seconds=80, core_count=4, memory_gib=4)
def test_saturated_links_of_3_nodes():
    check_link_saturation(THREE_NODES)


@pytest.mark.resources(seconds=80, core_count=4, memory_gib=5)
def test_saturated_links_of_12_nodes():
    check_link_saturation(TWELVE_NODES)


@pytest.mark.known_bug("onset-2")
@pytest.mark.resources(seconds=60, core_count=4, memory_gib=3)
def test_saturated_links_with_long_queues_keep_the_leader():
    configure_loopback()
    cluster = start_load_cluster((THREE_NODES * 4)[:10], row_count=5, shard_count=10)
    Shaper(cluster).set_bandwidth(3, queue_seconds=2)
    bench = Bench(cluster, "--rate", "30k", "--duration", "200s", account_count="10k")

    def count_elections():
        return sum(cluster.read_log(node).count("leading the sequencer") for node in cluster.ports)

    initial_count = count_elections()
    time.sleep(45)
    bench.require_running()
    election_count = count_elections() - initial_count
    check_promise(election_count <= 2, f"{election_count} elections in 45 s without a fault")


@pytest.mark.resources(seconds=80, core_count=4, memory_gib=5)
def test_saturated_disks_of_3_nodes():
    check_disk_saturation(THREE_NODES)


@pytest.mark.resources(seconds=80, core_count=4, memory_gib=8)
def test_saturated_disks_of_12_nodes():
    check_disk_saturation(TWELVE_NODES)


@pytest.mark.resources(seconds=200, core_count=4, memory_gib=32)
def test_memory_is_constant_under_overload_once_the_caches_are_full():
    """Resident memory is the heap's high-water mark, which rises in steps before it levels off."""

    def is_constant(memory_mib):
        return memory_mib[-1] <= 1.05 * memory_mib[-6]

    cluster = start_load_cluster(THREE_NODES)
    memory_mib = check_saturation(cluster, fill_caches(cluster), is_finished=is_constant)
    check_promise(is_constant(memory_mib), f"memory {memory_mib} MiB")


@pytest.mark.known_bug("memory-1")
@pytest.mark.resources(seconds=105, core_count=2, memory_gib=12)
def test_memory_of_a_new_cluster_grows_only_by_its_cached_history():
    """The pauses raise the heap's high-water mark. Without them, it grows by 29 to 43%."""
    node_cores = [CORES[:1]] * 3
    rate = int(2 * measure_peak_capacity(node_cores))
    cluster = start_load_cluster(node_cores)
    bench = Bench(cluster, "--rate", rate, "--duration", "200s", account_count="100k")
    time.sleep(10)
    memory_mib = [measure_memory_mib(cluster, cache_factor=1)]
    for node in [*cluster.ports] * 2:
        cluster.signal_nodes(signal.SIGSTOP, node)
        time.sleep(3)
        cluster.signal_nodes(signal.SIGCONT, node)
        time.sleep(LOAD_SECONDS / 6 - 3)
        memory_mib.append(measure_memory_mib(cluster, cache_factor=1))
    bench.require_running()
    max_memory_mib = 1.25 * memory_mib[0] + 16 * len(node_cores)
    check_promise(memory_mib[-1] <= max_memory_mib, f"memory {memory_mib} MiB")
