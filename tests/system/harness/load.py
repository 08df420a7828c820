"""Clusters under `bench`, with pinned nodes and sampled metrics."""

import itertools
import json
import os
import re
import shutil
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Sequence
from contextlib import AbstractContextManager
from typing import Any

from harness.checks import require_condition, wait_until
from harness.cluster import Cluster
from harness.deployment import Deployment, get_group_id
from harness.disks import limit_write_rate, mount_image
from harness.network import run_nft
from harness.programs import format_cpu_prefix, read_log, resolve_path, run_program, start_thread

CORES = sorted(os.sched_getaffinity(0))
BENCH_NUMBERS = itertools.count()

# The length of a node's list of cores is its `worker_count`.
NodeCores = Sequence[Sequence[int]]
Sample = tuple[float, Counter[str]]


class Bench:
    """A `bench` process. The constructor returns when its load starts."""

    def __init__(self, cluster: Cluster, *options: object, account_count: str = "500k") -> None:
        self.log_name = f"bench-{next(BENCH_NUMBERS)}"
        arguments = ["bench", "--json", "--accounts", account_count, *options]
        self.process = cluster.start_command(
            *arguments, log_name=self.log_name, stdout=subprocess.PIPE
        )
        wait_until(lambda: "] running " in read_log(self.log_name), 120, "bench to start", 0.1)

    def require_running(self) -> None:
        message = f"bench exited early: {read_log(self.log_name)[-500:]}"
        require_condition(self.process.poll() is None, message)

    def wait_for_report(self) -> Any:
        return json.loads(self.process.communicate(timeout=300)[0])

    def stop_load(self) -> None:
        self.process.kill()
        self.process.wait()


class LoadCluster(Deployment):
    """Node N runs on `node_cores[N - 1]`, and clients on the test's other cores."""

    def __init__(self, node_cores: NodeCores, **settings: Any) -> None:
        super().__init__([{"worker_count": len(cores)} for cores in node_cores], **settings)
        self.node_prefixes = dict(enumerate(map(format_cpu_prefix, node_cores), 1))
        self.client_prefix = format_cpu_prefix(set(CORES).difference(*node_cores))
        self.samples: dict[int, list[Sample]] = {node: [] for node in self.ports}
        self.is_deleted = threading.Event()
        for node in self.ports:
            start_thread(self.sample_metrics, node)

    def sample_metrics(self, node: int) -> None:
        while not self.is_deleted.wait(0.25):
            if metrics := self.fetch_metrics(node):
                self.samples[node].append((time.monotonic(), metrics))

    def delete_cluster(self) -> None:
        self.is_deleted.set()
        self.kill_nodes(*self.processes)
        shutil.rmtree(self.directory)

    def mount_disks(self) -> None:
        """Gives each node its own block device."""
        for node in self.ports:
            image_path = resolve_path(f"disk-{node}.img")
            run_program("mkfs.ext4", "-q", "-m", 0, "-N", 20_000, image_path, "16G")
            mount_image(image_path, self.get_data_directory(node).parent, "loop,discard")

    def limit_write_rate(self, bytes_per_second: int) -> AbstractContextManager[None]:
        """Needs `mount_disks`."""
        process_ids = {
            self.get_data_directory(node): process.pid for node, process in self.processes.items()
        }
        return limit_write_rate(process_ids, bytes_per_second)

    def is_ready(self, node: int) -> bool:
        return self.is_ok("/readyz", node, timeout=3)

    def get_metric(self, node: int, name: str) -> int:
        """Returns the newest sampled value, or 0 without a sample."""
        return self.samples[node][-1][1][name] if self.samples[node] else 0

    def list_commit_counts(self, start_time: float) -> list[tuple[float, int]]:
        """Returns the time and the increase of each node's samples with new commit replies."""
        return sorted(
            (sample_time, increase)
            for samples in self.samples.values()
            for (_, previous), (sample_time, current) in itertools.pairwise(samples)
            if sample_time > start_time
            and (increase := current["committed_total"] - previous["committed_total"]) > 0
        )

    def find_longest_commit_gap(self, start_time: float) -> float:
        commit_times = [sample_time for sample_time, _ in self.list_commit_counts(start_time)]
        times = [start_time, *commit_times, time.monotonic()]
        return max(later - earlier for earlier, later in itertools.pairwise(times))

    def measure_commit_rate(self, duration: float) -> int:
        start_time = time.monotonic()
        time.sleep(duration)
        rate = int(sum(count for _, count in self.list_commit_counts(start_time)) / duration)
        print(f"{rate} commits/s for {duration} s")
        return rate


def start_load_cluster(node_cores: NodeCores, **settings: Any) -> LoadCluster:
    cluster = LoadCluster(node_cores, **settings)
    cluster.bootstrap_empty_ledger()
    return cluster


def measure_capacity(node_cores: NodeCores, *options: object) -> float:
    """Returns the commits per second of a closed loop on a temporary cluster."""
    cluster = LoadCluster(node_cores, name="calibration")
    cluster.bootstrap_empty_ledger()
    bench = Bench(cluster, *options, "--rate", "max", "--warmup", "3s", "--duration", "6s")
    capacity = float(bench.wait_for_report()["committed_per_second"])
    cluster.delete_cluster()
    print(f"capacity: {capacity:.0f} payments/s")
    return capacity


def configure_loopback() -> None:
    """Limits the packet size to that of a real link, which the queues of `Shaper` assume."""
    run_program("ip", "link", "set", "lo", "mtu", 9000, "gso_max_size", 16384)


class Shaper:
    """Gives each node its own egress bandwidth, which its HTTP replies do not use."""

    def __init__(self, cluster: Deployment) -> None:
        self.nodes = list(cluster.ports)
        run_program("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb")
        rules = "".join(
            f"meta skgid {get_group_id(node)} tcp sport != {cluster.http_ports[node]} "
            f"meta priority set 1:{node}\n"
            for node in self.nodes
        )
        chain = f"chain output {{\ntype filter hook output priority 0\n{rules}}}"
        run_nft(f"table ip shaping {{\n{chain}\n}}\n")
        self.set_bandwidth(10_000)

    def set_bandwidth(self, megabits_per_second: float, queue_seconds: float = 0.02) -> None:
        """Each node's queue holds `queue_seconds` of traffic, and adds no longer delay."""
        queue_bytes = max(int(megabits_per_second * 1e6 / 8 * queue_seconds), 128 << 10)
        commands = "".join(
            f"class replace dev lo parent 1: classid 1:{node} htb "
            f"rate {megabits_per_second:.0f}mbit burst 256k cburst 256k quantum 60000\n"
            f"qdisc replace dev lo parent 1:{node} handle 1{node}: bfifo limit {queue_bytes}\n"
            for node in self.nodes
        )
        run_program("tc", "-batch", "-", input=commands)

    def count_sent_bytes(self) -> int:
        output = run_program("tc", "-s", "class", "show", "dev", "lo").stdout
        return sum(map(int, re.findall(r"class htb 1:\d+.*\n Sent (\d+)", output)))

    def measure_bandwidth(self, duration: float) -> float:
        """Returns the megabits per second that a node sends on average."""
        initial_bytes = self.count_sent_bytes()
        time.sleep(duration)
        return (self.count_sent_bytes() - initial_bytes) * 8 / 1e6 / duration / len(self.nodes)
