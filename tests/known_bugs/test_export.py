"""`export`, and `audit`, which reads the same pages."""

import contextlib
import os
import resource
import signal
import subprocess
import time

import pytest

from harness.checks import check_promise, check_success, require_condition
from harness.deployment import Deployment
from harness.disks import mount_image, mount_tmpfs
from harness.local_cluster import start_local_cluster
from harness.network import start_distant_host
from harness.operations import build_mint
from harness.programs import resolve_path, run_program


def export_with_cursor(cluster, path, flags=os.O_APPEND, **options):
    """Returns the exit code."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | flags)
    arguments = ["export", "payments", "--cursor", resolve_path("feed.cursor")]
    process = cluster.start_command(*arguments, stdout=descriptor, **options)
    os.close(descriptor)
    return process.wait(60)


def check_exported_file(cluster, path, exit_code):
    actual, expected = path.read_text(), cluster.run_command("export", "payments").stdout
    missing_count = len(set(expected.splitlines()) - set(actual.splitlines()))
    message = f"exit code 0, but {missing_count} lines are missing or corrupt"
    check_promise(exit_code != 0 or actual == expected, message)


def check_resumed_export(flags, **first_run_options):
    cluster, path = start_local_cluster("--nodes", 1, "--workers", 1), resolve_path("feed.csv")
    cluster.create_accounts(7)
    cluster.commit_operations([build_mint(7, 100)])
    export_with_cursor(cluster, path, flags, **first_run_options)
    cluster.commit_operations([build_mint(7, 1)])
    check_exported_file(cluster, path, export_with_cursor(cluster, path, flags))


@pytest.mark.known_bug("connectors-10")
def test_resumed_export_without_o_append_keeps_earlier_rows():
    check_resumed_export(flags=0)


@pytest.mark.known_bug("connectors-10")
def test_resumed_export_replaces_a_partial_header():
    def limit_file_size():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (40, 40))

    check_resumed_export(os.O_APPEND, preexec_fn=limit_file_size)


@pytest.mark.known_bug("connectors-17")
@pytest.mark.timing_dependent
def test_export_that_resumes_after_a_failed_sync_loses_no_row():
    """The output is on a thinly provisioned volume whose backing store is full for one run."""
    backing_directory, volume = resolve_path("backing"), resolve_path("volume")
    image_path, filler_path = backing_directory / "volume.img", backing_directory / "filler"
    mount_tmpfs(backing_directory, "80M")
    image_path.write_bytes(bytes(64 << 20))
    run_program("mkfs.ext4", "-q", "-b", 4096, "-E", "lazy_itable_init=0", image_path)
    # All metadata blocks are allocated. Only the free data blocks become holes.
    image_path.write_bytes(image_path.read_bytes())
    mount_image(image_path, volume)
    run_program("fstrim", volume)
    cluster, path = start_local_cluster("--nodes", 1, "--workers", 1), volume / "feed.csv"

    def export_new_mints():
        cluster.commit_operations([build_mint(7, 1) for _ in range(1000)])
        return export_with_cursor(cluster, path)

    cluster.create_accounts(7)
    require_condition(export_new_mints() == 0, "the first export failed")
    with contextlib.suppress(OSError):
        filler_path.write_bytes(bytes(80 << 20))
    require_condition(export_new_mints() == 1, "the full backing store did not fail the export")
    filler_path.unlink()
    exit_code = export_new_mints()
    run_program("umount", volume)
    mount_image(image_path, volume)
    check_exported_file(cluster, path, exit_code)


@pytest.mark.known_bug("connectors-6")
@pytest.mark.timing_dependent
@pytest.mark.resources(core_share=0.75)
def test_export_of_balances_outlasts_a_slow_reader():
    """The reader takes the time of 3,000 blocks."""
    cluster, account_count = (
        start_local_cluster("--workers", 1, "--block-interval", "10ms"),
        200_000,
    )
    cluster.import_accounts(range(account_count), opening_balance=100)
    export = cluster.start_command(
        "export", "balances", stdout=subprocess.PIPE, stderr=subprocess.PIPE
    )
    export.stdout.readline()
    start_time, row_count = time.monotonic(), 0
    for row_count, _ in enumerate(export.stdout, 1):
        if row_count % 1000 == 0:
            time.sleep(max(0, start_time + 30 * row_count / account_count - time.monotonic()))
    message = f"{row_count} of {account_count} rows: {export.stderr.read()}"
    check_promise(row_count == account_count, message)


@pytest.mark.known_bug("review-2")
@pytest.mark.timing_dependent
@pytest.mark.resources(seconds=40)
def test_audit_and_export_start_from_a_distant_host_with_short_blocks():
    cluster = Deployment([{}] * 3, shard_count=6, block_interval="10ms")
    cluster.bootstrap_ledger()
    cluster.create_accounts(7)
    cluster.client_prefix = start_distant_host(cluster.ports.values(), [], round_trip_seconds=0.06)
    cluster.try_mint(7).check_returncode()
    cluster.run_command("export", "payments")
    for command in (["audit"], ["export", "balances"]):
        check_success(cluster.run_command(*command, check=False), "can serve the block")
