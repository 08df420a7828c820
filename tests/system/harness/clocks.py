"""Wall clocks that a test changes while their processes run, and the API's time format."""

import functools
import os
import time
from datetime import UTC, datetime

from harness.cluster import Cluster, Server
from harness.operations import build_mint
from harness.programs import format_clock_prefix, resolve_path, run_program

CACHE_SECONDS = 1
DAY_SECONDS = 86_400


@functools.cache
def isolate_shared_memory() -> None:
    """libfaketime names its semaphores by process ID, which repeats across PID namespaces."""
    if not os.getcwd().startswith("/dev/shm"):
        run_program("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")


class WallClock:
    """The wall clock of the programs that start with `prefix`. The monotonic clock is unchanged."""

    def __init__(self, name: str, offset_seconds: int = 0) -> None:
        isolate_shared_memory()
        self.path = resolve_path(f"{name}.clock")
        self.write_offset(offset_seconds)
        # The variable FAKETIME would take precedence over the file.
        self.prefix = [word for word in format_clock_prefix("") if word != "FAKETIME="]
        self.prefix += [f"FAKETIME_TIMESTAMP_FILE={self.path}", "NO_FAKE_STAT=1"]
        self.prefix += [f"FAKETIME_CACHE_DURATION={CACHE_SECONDS}"]

    def write_offset(self, offset_seconds: int) -> None:
        temporary_path = self.path.with_suffix(".new")
        temporary_path.write_text(f"{offset_seconds:+}\n")
        temporary_path.replace(self.path)

    def set_offset(self, offset_seconds: int) -> None:
        """Returns once the programs' cached offset has expired."""
        self.write_offset(offset_seconds)
        time.sleep(CACHE_SECONDS + 1.5)


def parse_time(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def format_time(unix_seconds: float) -> str:
    return datetime.fromtimestamp(unix_seconds, UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def fetch_block_time(cluster: Cluster, node: Server = 1) -> float:
    """Commits a mint to account 1, and returns its timestamp in Unix seconds."""
    (result,) = cluster.commit_operations([build_mint(1, 1)], node=node)
    return parse_time(cluster.fetch_json(f"/v1/payments/{result['id']}", node=node)["timestamp"])
