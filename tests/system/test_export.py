"""`export`, and `audit`, which reads the same pages."""

import contextlib
import os
import random
import re
import resource
import signal
import subprocess
import time

import pytest

from harness.checks import check_promise, check_success, require_condition
from harness.deployment import Deployment
from harness.disks import mount_image, mount_tmpfs
from harness.local_cluster import start_local_cluster
from harness.network import limit_reply_bandwidth, start_distant_host
from harness.operations import build_mint
from harness.programs import resolve_path, run_program


def start_export(cluster, path, *arguments, flags=os.O_APPEND, cursor="feed.cursor", **options):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | flags)
    arguments = ["export", "payments", "--cursor", resolve_path(cursor), *arguments]
    process = cluster.start_command(*arguments, stdout=descriptor, **options)
    os.close(descriptor)
    return process


def limit_file_size(max_bytes):
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (max_bytes, max_bytes))


def check_exported_file(cluster, path, exit_code):
    actual, expected = path.read_text(), cluster.run_command("export", "payments").stdout
    missing_count = len(set(expected.splitlines()) - set(actual.splitlines()))
    message = f"exit code 0, but {missing_count} lines are missing or corrupt"
    check_promise(exit_code != 0 or actual == expected, message)


def check_resumed_export(flags, **first_run_options):
    cluster, path = start_local_cluster("--nodes", 1, "--workers", 1), resolve_path("feed.csv")
    cluster.create_accounts(7)
    cluster.commit_operations([build_mint(7, 100)])
    start_export(cluster, path, flags=flags, **first_run_options).wait(60)
    cluster.commit_operations([build_mint(7, 1)])
    check_exported_file(cluster, path, start_export(cluster, path, flags=flags).wait(60))


def test_resumed_export_without_o_append_keeps_earlier_rows():
    check_resumed_export(flags=0)


def test_resumed_export_replaces_a_partial_header():
    check_resumed_export(os.O_APPEND, preexec_fn=lambda: limit_file_size(40))


def create_append_only_export():
    image_path, volume = resolve_path("volume.img"), resolve_path("volume")
    image_path.write_bytes(bytes(16 << 20))
    run_program("mkfs.ext4", "-q", image_path)
    mount_image(image_path, volume)
    cluster, path = start_local_cluster("--nodes", 1, "--workers", 1), volume / "feed.csv"
    cluster.create_accounts(7)
    require_condition(start_export(cluster, path).wait(60) == 0, "the first export failed")
    run_program("chattr", "+a", path)
    return cluster, path


def test_error_message_does_not_complete_a_partial_row():
    cluster, path = create_append_only_export()
    cluster.commit_operations([build_mint(7, 1)])
    with path.open("a") as file:
        file.write(cluster.run_command("export", "payments").stdout.splitlines()[-1][:-5])
    for _ in range(2):
        exit_code = start_export(cluster, path, stderr=subprocess.STDOUT).wait(60)
        check_promise(exit_code == 1, f"the export exited with code {exit_code}")
    run_program("chattr", "-a", path)
    check_promise(start_export(cluster, path).wait(60) == 0, "the export does not resume")
    check_exported_file(cluster, path, 0)


def test_export_resumes_in_an_append_only_file():
    cluster, path = create_append_only_export()
    cursor = resolve_path("feed.cursor").read_text()
    cluster.commit_operations([build_mint(7, 1)])
    require_condition(start_export(cluster, path).wait(60) == 0, "the second export failed")
    # A kill before the cursor advances leaves this state.
    resolve_path("feed.cursor").write_text(cursor)
    exit_code = start_export(cluster, path).wait(60)
    check_promise(exit_code == 0, f"the resumed export exited with code {exit_code}")
    check_exported_file(cluster, path, exit_code)


def test_export_that_resumes_after_a_failed_sync_loses_no_row():
    check_export_after_failed_sync(is_append_only=False)


def test_append_only_export_that_resumes_after_a_failed_sync_loses_no_row():
    check_export_after_failed_sync(is_append_only=True)


def check_export_after_failed_sync(is_append_only):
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
        return start_export(cluster, path).wait(60)

    cluster.create_accounts(7)
    require_condition(export_new_mints() == 0, "the first export failed")
    if is_append_only:
        run_program("chattr", "+a", path)
    with contextlib.suppress(OSError):
        filler_path.write_bytes(bytes(80 << 20))
    require_condition(export_new_mints() == 1, "the full backing store did not fail the export")
    filler_path.unlink()
    exit_code = export_new_mints()
    run_program("umount", volume)
    mount_image(image_path, volume)
    check_exported_file(cluster, path, exit_code)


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


@pytest.mark.resources(seconds=45, core_share=0.125)
def test_followed_export_outlasts_a_halt():
    cluster = start_local_cluster()
    cluster.create_accounts(7)
    export = start_export(cluster, resolve_path("feed.jsonl"), "--format", "jsonl", "--follow")
    time.sleep(2)
    cluster.signal_nodes(signal.SIGSTOP, 1, 2)
    time.sleep(35)
    cluster.signal_nodes(signal.SIGCONT, 1, 2)
    payment_id = cluster.run_json_command("mint", "--to", 7, "--amount", 5)["id"]
    time.sleep(5)
    is_saved = payment_id in resolve_path("feed.jsonl").read_text()
    check_promise(is_saved, f"the feed lacks a later payment; exit code {export.poll()}")


def check_unique_rows(text):
    ids = re.findall(r"\w{8}(?:-\w{4}){3}-\w{12}", text)
    check_promise(len(ids) == len(set(ids)), f"{len(ids) - len(set(ids))} rows are repeated")


def test_resumed_export_whose_file_has_its_errors_repeats_no_row():
    cluster = start_local_cluster("--nodes", 1, "--block-interval", "20ms")
    path = resolve_path("feed.csv")

    def run_export(**options):
        return start_export(cluster, path, stderr=subprocess.STDOUT, **options).wait(60)

    cluster.create_accounts(7)
    require_condition(run_export() == 0, "the first export failed")
    cluster.commit_operations([build_mint(7, 125) for _ in range(1000)])
    require_condition(run_export(preexec_fn=lambda: limit_file_size(50_000)), "no write failed")
    cluster.stop_nodes()
    require_condition(run_export() == 1, "the export did not fail without the cluster")
    cluster.start_nodes()
    if run_export() == 0:
        check_unique_rows(path.read_text())


def check_export_after_failed_cursor_write(file_mode, is_rotated):
    cluster = Deployment([{}], shard_count=1, block_interval="2s")
    cluster.bootstrap_ledger()
    cluster.create_accounts(7)
    path, cursor_directory = resolve_path("feed.jsonl"), resolve_path("cursors")
    path.touch()
    cursor_directory.mkdir()
    path.chmod(file_mode)
    # Without these capabilities, file modes apply to root too.
    cluster.client_prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]

    def commit_mints(mint_count):
        cluster.commit_operations([build_mint(7, 1) for _ in range(mint_count)])

    commit_mints(100)
    export = start_export(cluster, path, "--json", "--follow", cursor="cursors/cursor")
    # Blocks are 2 s apart, so the export is idle from shortly after this commit until the next.
    commit_mints(1)
    time.sleep(0.5)
    rotated_text = path.read_text() if is_rotated else ""
    if is_rotated:
        os.truncate(path, 0)
    cursor_directory.chmod(0o555)
    commit_mints(10)
    require_condition(export.wait(10) == 1, "the write of the cursor did not fail")
    cursor_directory.chmod(0o755)
    commit_mints(10)
    if start_export(cluster, path, "--json", cursor="cursors/cursor").wait(60) == 0:
        check_unique_rows(rotated_text + path.read_text())


def test_resumed_export_repeats_no_row_after_copytruncate():
    check_export_after_failed_cursor_write(0o600, is_rotated=True)


def test_resumed_export_repeats_no_row_in_an_unreadable_file():
    check_export_after_failed_cursor_write(0o200, is_rotated=False)


@pytest.mark.resources(seconds=45)
def test_export_of_balances_finishes_over_a_slow_link():
    """The export's 3 MB take 12 s at 2 Mbit/s."""
    group_id, generator = 2000, random.Random(1)
    limit_reply_bandwidth(group_id, megabits_per_second=2)
    cluster = start_local_cluster("--shards", 6)
    rows = [f"{generator.getrandbits(50)},1,{generator.randrange(10**7)}" for _ in range(100_000)]
    path = resolve_path("accounts.csv")
    path.write_text("\n".join(["id,asset,opening_balance", *rows, ""]))
    total = sum(int(row.rpartition(",")[2]) for row in rows)
    cluster.run_command("import", "accounts", path, "--expected-total", total)
    export = cluster.run_command("export", "balances", check=False, group=group_id, timeout=200)
    check_success(export, "can serve the block")
