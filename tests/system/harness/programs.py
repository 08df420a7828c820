"""Locates and starts programs."""

import itertools
import os
import subprocess
import threading
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

from harness.checks import format_result, require_condition

SOURCE_DIRECTORY = Path(__file__).parents[3]
TARGET_DIRECTORY = Path(os.environ.get("CARGO_TARGET_DIR", SOURCE_DIRECTORY / "target")).resolve()
BINARY = Path(os.environ.get("MERGELEDGER_BINARY", TARGET_DIRECTORY / "release/mergeledger"))
BINARY = BINARY.resolve()

CommandResult = subprocess.CompletedProcess[str]
Process = subprocess.Popen[str]

# Each test has its own network namespace, so these ports are free.
PORTS = itertools.count(2500)


def allocate_port() -> int:
    return next(PORTS)


def resolve_path(name: str) -> Path:
    """Returns the absolute path of `name` in the test's directory."""
    return Path(name).absolute()


def run_program(
    *command: object, check: bool = True, timeout: float = 300, **options: Any
) -> CommandResult:
    arguments = list(map(str, command))
    result = subprocess.run(arguments, capture_output=True, text=True, timeout=timeout, **options)
    require_condition(not check or result.returncode == 0, f"{arguments}: {format_result(result)}")
    return result


def run_command(*arguments: object, **options: Any) -> CommandResult:
    """Runs `mergeledger` without a profile."""
    return run_program(BINARY, *arguments, **options)


def start_program(*command: object, log_name: str = "other", **options: Any) -> Process:
    """Appends stdout and stderr to the log `log_name`, unless `options` redirects them."""
    with open(f"{log_name}.log", "ab") as log_file:
        options = {"stdout": log_file, "stderr": log_file, **options}
        return subprocess.Popen(list(map(str, command)), text=True, **options)


def read_log(log_name: str) -> str:
    return Path(f"{log_name}.log").read_text()


def start_thread(function: Callable[..., object], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def format_cpu_prefix(cores: Iterable[int]) -> list[object]:
    return ["taskset", "--cpu-list", ",".join(map(str, cores))]


def format_clock_prefix(offset: str) -> list[str]:
    """Returns the command prefix that shifts a program's wall clock, as in `-10m`."""
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    return ["env", f"LD_PRELOAD={library}", f"FAKETIME={offset}", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
