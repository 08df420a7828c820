#!/usr/bin/env python3
"""Measure the feed, the indexers and statement pages of a local cluster.

The cluster needs accounts and payments, as from `bench --workload peak`. Each run prints one line
of JSON. CPU times are user plus system time.
"""

import argparse
import http.client
import json
import os
import random
import re
import statistics
import subprocess
import time
import zlib
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

FIRST_INDEXER_PORT = 7500
FEED_PAGE_END = re.compile(rb'"next_cursor":"([^"]+)","block":(\d+)')


class Gateway:
    def __init__(self, directory: Path, node_index: int = 0) -> None:
        manifest = json.loads((directory / "cluster.json").read_text())
        node = manifest["nodes"][node_index % len(manifest["nodes"])]
        self.node_pids: list[int] = [node["pid"] for node in manifest["nodes"]]
        self.connection = http.client.HTTPConnection(node["http_url"].removeprefix("http://"))
        self.headers = {"Authorization": f"Bearer {manifest['token']}"}

    def send_request(self, path: str) -> tuple[int, bytes]:
        self.connection.request("GET", path, headers=self.headers)
        response = self.connection.getresponse()
        return response.status, response.read()

    def fetch_body(self, path: str) -> bytes:
        status, body = self.send_request(path)
        assert status == 200, body
        return body

    def fetch_current_block(self) -> int:
        return int(json.loads(self.fetch_body("/v1/accounts?ids=0"))["block"])


def read_cpu_seconds(pids: list[int]) -> float:
    rows = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return sum(int(row[11]) + int(row[12]) for row in rows) / os.sysconf("SC_CLK_TCK")


def read_partition(options: argparse.Namespace, index: int, last_block: int) -> tuple[int, int]:
    """Returns the counts of operations and of transferred bytes."""
    gateway, cursor, block = Gateway(options.directory, index), "", 0
    operation_count = byte_count = 0
    if options.gzip:
        gateway.headers["Accept-Encoding"] = "gzip"
    query = f"limit=10000&partition={index}&partition_count={options.partition_count}"
    while block < last_block:
        body = gateway.fetch_body(f"/v1/feed?{query}{cursor}")
        byte_count += len(body)
        body = zlib.decompress(body, wbits=31) if options.gzip else body
        operation_count += body.count(b'"status"')
        page_end = FEED_PAGE_END.search(body[-200:])
        assert page_end, body[-200:]
        cursor, block = f"&cursor={page_end[1].decode()}", int(page_end[2])
    return operation_count, byte_count


def measure_feed(options: argparse.Namespace) -> dict[str, Any]:
    gateway, count = Gateway(options.directory), options.partition_count
    last_block, start_cpu = gateway.fetch_current_block(), read_cpu_seconds(gateway.node_pids)
    start_time = time.monotonic()
    with ProcessPoolExecutor(count) as pool:
        arguments = [options] * count, range(count), [last_block] * count
        counts = pool.map(read_partition, *arguments)
        operation_count, byte_count = map(sum, zip(*counts, strict=True))
    cpu_seconds = read_cpu_seconds(gateway.node_pids) - start_cpu
    return {
        "operation_count": operation_count,
        "operations_per_second": round(operation_count / (time.monotonic() - start_time)),
        "server_micros_per_operation": round(1e6 * cpu_seconds / operation_count, 2),
        "bytes_per_operation": round(byte_count / operation_count),
    }


@contextmanager
def run_indexers(options: argparse.Namespace) -> Iterator[list[int]]:
    """Yields their process IDs. Each of `options.stores` is a file or a ClickHouse URL."""
    profile, processes = options.directory / "indexer.toml", []
    command = [options.binary, "--profile", profile, "indexer"]
    for index, store in enumerate(options.stores):
        arguments = ["--clickhouse" if "://" in store else "--sqlite", store]
        arguments += ["--listen", f"127.0.0.1:{FIRST_INDEXER_PORT + index}"]
        if len(options.stores) > 1:
            arguments += ["--partition", str(index), "--partition-count", str(len(options.stores))]
        processes.append(subprocess.Popen([*command, *arguments], stderr=subprocess.DEVNULL))
    try:
        gateway = Gateway(options.directory)
        path = f"/v1/payments?reference=1&min_block={gateway.fetch_current_block()}"
        while gateway.send_request(path)[0] != 200:
            assert all(process.poll() is None for process in processes), "an indexer has exited"
            time.sleep(0.05)
        yield [process.pid for process in processes]
    finally:
        for process in processes:
            process.terminate()
            process.wait()
        subprocess.run([*command, "--unregister"], check=True, stdout=subprocess.DEVNULL)


def measure_ingestion(options: argparse.Namespace) -> dict[str, Any]:
    start_time, start_cpu = time.monotonic(), [read_cpu_seconds([pid]) for pid in options.store_pid]
    with run_indexers(options) as pids:
        store_cpu = zip(options.store_pid, start_cpu, strict=True)
        return {
            "seconds": round(time.monotonic() - start_time, 1),
            "indexer_cpu_seconds": [read_cpu_seconds([pid]) for pid in pids],
            "store_cpu_seconds": [
                round(read_cpu_seconds([pid]) - cpu, 2) for pid, cpu in store_cpu
            ],
        }


def read_pages(options: argparse.Namespace, accounts: list[str]) -> list[float]:
    """Returns each page's milliseconds."""
    gateway, deadline, latencies = Gateway(options.directory), time.monotonic() + 10, []
    while (start_time := time.monotonic()) < deadline:
        gateway.fetch_body(f"/v1/accounts/{random.choice(accounts)}/entries?limit=20&min_block=0")
        latencies.append(1000 * (time.monotonic() - start_time))
        time.sleep(random.uniform(0, 2 * options.pause))
    return latencies


def measure_pages(options: argparse.Namespace) -> dict[str, Any]:
    operations = json.loads(Gateway(options.directory).fetch_body("/v1/feed?limit=10000"))
    accounts = [row["account"] for row in operations["operations"] if "account" in row]
    with run_indexers(options) as pids, ThreadPoolExecutor(options.caller_count) as pool:
        pids += options.store_pid
        start_cpu = read_cpu_seconds(pids)
        reads = [pool.submit(read_pages, options, accounts) for _ in range(options.caller_count)]
        latencies = [latency for read in reads for latency in read.result()]
        cpu_seconds = read_cpu_seconds(pids) - start_cpu
    percentiles = statistics.quantiles(latencies, n=100, method="inclusive")
    return {
        "page_count": len(latencies),
        "cpu_millis_per_page": round(1000 * cpu_seconds / len(latencies), 2),
        "latency_millis": {"p50": round(percentiles[49], 1), "p99": round(percentiles[98], 1)},
    }


def main() -> None:
    measurements = {"feed": measure_feed, "ingestion": measure_ingestion, "pages": measure_pages}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="of `local start`, with indexer.toml")
    parser.add_argument("measurement", choices=measurements)
    parser.add_argument("stores", nargs="*", help="a SQLite file or ClickHouse URL per partition")
    parser.add_argument("--binary", default="mergeledger")
    parser.add_argument("--partition-count", type=int, default=4, help="of the feed")
    parser.add_argument("--gzip", action="store_true")
    parser.add_argument("--caller-count", type=int, default=1)
    parser.add_argument("--pause", type=float, default=0, help="mean seconds between two pages")
    parser.add_argument("--store-pid", type=int, action="append", default=[], help="of ClickHouse")
    options = parser.parse_args()
    print(json.dumps(measurements[options.measurement](options)))


if __name__ == "__main__":
    main()
