"""Disk faults."""

import contextlib
import os
import shutil
from collections.abc import Iterator
from pathlib import Path

from harness.checks import require_condition
from harness.programs import run_program


def mount_tmpfs(directory: Path, size: str) -> None:
    directory.mkdir(parents=True)
    run_program("mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "none", directory)


def resize_tmpfs(directory: Path, free_bytes: int) -> None:
    size = shutil.disk_usage(directory).used + free_bytes
    run_program("mount", "--options-mode=ignore", "-o", f"remount,size={size}", directory)


def fill_tmpfs(directory: Path) -> None:
    resize_tmpfs(directory, free_bytes=2**20)
    with contextlib.suppress(OSError):
        (directory / "filler").write_bytes(bytes(2**21))
    require_condition(shutil.disk_usage(directory).free == 0, f"{directory} is not full")


def mount_image(image_path: Path, directory: Path, options: str = "loop") -> None:
    """The kernel releases the loop device when the test's mount namespace ends."""
    directory.mkdir(parents=True, exist_ok=True)
    run_program("mount", "-o", options, image_path, directory)


def flip_first_bit(path: Path) -> None:
    with path.open("r+b") as file:
        first_byte = file.read(1)[0]
        file.seek(0)
        file.write(bytes([first_byte ^ 1]))


def format_strace_options(calls: str, injection: str) -> list[object]:
    trace_options = ["-e", f"trace={calls}", "-e", f"inject={calls}:{injection}"]
    return ["-qq", "-f", "-o", "/dev/null", *trace_options]


def format_fsync_delay_prefix(delay_millis: int) -> list[object]:
    """Returns a command prefix that delays each fsync. The command keeps the process ID."""
    options = format_strace_options("fsync,fdatasync", f"delay_exit={delay_millis * 1000}")
    return ["strace", "-D", "--seccomp-bpf", *options]


@contextlib.contextmanager
def limit_write_rate(process_ids: dict[Path, int], bytes_per_second: int) -> Iterator[None]:
    """Limits the writes of each process to its directory's device. Needs cgroup v1."""
    entries = [line.split(":") for line in Path("/proc/self/cgroup").read_text().splitlines()]
    (parent_name,) = [name for _, controller, name in entries if controller == "blkio"]
    parent = Path(f"/sys/fs/cgroup/blkio{parent_name}")
    group = parent / f"mergeledger-{Path.cwd().name}"
    group.mkdir()
    try:
        for directory, process_id in process_ids.items():
            device = directory.stat().st_dev
            limit = f"{os.major(device)}:{os.minor(device)} {bytes_per_second}"
            (group / "blkio.throttle.write_bps_device").write_text(limit)
            (group / "cgroup.procs").write_text(str(process_id))
        yield
    finally:
        # No namespace removes a control group.
        for member in (group / "cgroup.procs").read_text().split():
            (parent / "cgroup.procs").write_text(member)
        group.rmdir()
