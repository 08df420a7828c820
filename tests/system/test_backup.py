"""Backups, their verification, and restores."""

import json
import os
import random
import re
import shutil
import signal
import subprocess
import threading
import time
import uuid
from functools import partial

import pytest

from harness.checks import (
    BugDetectedError,
    check_promise,
    check_success,
    format_result,
    poll_until,
    require_condition,
    wait_until,
)
from harness.deployment import Deployment
from harness.disks import flip_first_bit, format_strace_options, mount_image
from harness.load import Bench
from harness.local_cluster import LocalCluster, start_local_cluster
from harness.operations import build_incompressible_mints, build_mint, build_operation
from harness.programs import (
    BINARY,
    resolve_path,
    run_command,
    run_program,
    start_program,
    start_thread,
)
from harness.s3_server import S3Handler, S3Server

SMALL_HISTORY_OPTIONS = ["--shards", 1, "--local-history-mib", 1, "--block-interval", "50ms"]


def verify_backup(archive):
    return run_command("backup", "verify", "--archive", archive, check=False)


def accept_loss(run_with_options):
    """Repeats a command that names its last block, and accepts the loss of later ones."""
    result = run_with_options("--json")
    if result.returncode == 1 and result.stdout:
        block = json.loads(result.stdout)["last_block"]
        return run_with_options("--json", "--accept-loss-after", block)
    return result


def restore_backup(archive, *options, name="restored"):
    start_nodes = LocalCluster(name).start_nodes
    return accept_loss(partial(start_nodes, "--restore-from", archive, *options, check=False))


def start_restored_cluster(archive, *options, name="restored"):
    result = restore_backup(archive, *options, name=name)
    require_condition(result.returncode == 0, format_result(result))
    cluster = LocalCluster(name)
    cluster.load_manifest()
    return cluster


def back_up_directories(cluster, archive, *nodes, accepts_loss=False):
    """`accepts_loss` is for the directories of a minority. Any other refusal is needless."""
    directories = map(cluster.get_data_directory, nodes)
    arguments = ["backup", "create", "--archive", archive, "--data-directory", *directories]
    create_backup = partial(run_command, *arguments, check=False)
    return accept_loss(create_backup) if accepts_loss else create_backup("--json")


def back_up_first_row_stopped_in_turn(cluster, archive):
    """Node 4 stops only after its next periodic checkpoint, at most 20 s after node 1."""

    def get_checkpoint_count():
        return cluster.fetch_metrics(4)["checkpoints_total"]

    cluster.signal_nodes(signal.SIGTERM, 1)
    time.sleep(3)
    initial_count = get_checkpoint_count()
    wait_until(lambda: get_checkpoint_count() > initial_count, 90, "a checkpoint of node 4")
    cluster.stop_nodes()
    return back_up_directories(cluster, archive, 1, 4, accepts_loss=True)


def has_deleted_history(cluster):
    return all(cluster.fetch_metrics(node)["deleted_history_bytes_total"] for node in (1, 2, 3))


def create_declared_loss(archive):
    """Moves a locally deleted history object to `saved-object`, and declares it lost.

    Returns the object's path and a committed payment that it holds.
    """
    cluster = start_local_cluster("--archive", archive, *SMALL_HISTORY_OPTIONS)
    cluster.create_accounts(1)
    cluster.run_command("backup", "create")
    (payment,) = cluster.commit_operations([build_mint(1, 5)])
    cluster.run_command("backup", "create")
    object_path = max(archive.glob("*/history/00000/*"))

    def grow_history():
        cluster.commit_operations(build_incompressible_mints(10_000))
        cluster.run_command("backup", "create")
        return has_deleted_history(cluster)

    wait_until(grow_history, 180, "every node to delete local history")
    object_path.rename("saved-object")
    cluster.run_command("backup", "recreate", "--declare-lost")
    cluster.stop_nodes()
    require_condition(any(archive.glob("*/repairs/*/*.lost")), "a replica repaired the object")
    return object_path, payment


def create_history(*options):
    """Gives every shard three history objects."""
    cluster = start_local_cluster(*options)
    cluster.create_accounts(*range(100))
    for _ in range(3):
        cluster.commit_operations([build_mint(account, 5) for account in range(100)])
        cluster.run_command("backup", "create")
    cluster.stop_nodes()


def check_verified_block(archive, bug_text, *options):
    verification = run_command("--json", "backup", "verify", "--archive", archive, check=False)
    if block := json.loads(verification.stdout or "{}").get("block"):
        check_success(restore_backup(archive, "--to-block", block, *options), bug_text)


@pytest.mark.resources(seconds=40)
def test_backup_of_nodes_stopped_in_turn_is_restorable():
    first_archive, archive = resolve_path("archive-1"), resolve_path("archive-2")
    first = start_local_cluster("--archive", first_archive, name="first")
    accounts = range(600)
    first.create_accounts(*accounts)
    first.commit_operations(
        [
            build_operation("update_account", account=account, ceiling=ceiling)
            for account in accounts
            for ceiling in (100, 200)
        ]
    )
    first.run_command("backup", "create")
    first.stop_nodes()
    second = start_restored_cluster(first_archive, "--nodes", 6, name="second")
    second.commit_operations([build_mint(account, 5) for account in accounts])
    time.sleep(1)
    if back_up_first_row_stopped_in_turn(second, archive).returncode == 0:
        check_success(restore_backup(archive), "does not record the order of the updates")


@pytest.mark.resources(seconds=40)
def test_restore_without_a_checkpoint_keeps_the_supply():
    first_archive, archive = resolve_path("archive-1"), resolve_path("archive-2")
    first = start_local_cluster("--archive", first_archive, "--shards", 12, name="first")
    first.create_accounts(*range(1000))
    first.commit_operations([build_mint(account, 1000) for account in range(1000)])
    first.run_command("backup", "create")
    first.stop_nodes()
    second = start_restored_cluster(first_archive, "--nodes", 6, name="second")
    second.run_command("audit")
    back_up_first_row_stopped_in_turn(second, archive).check_returncode()
    verify_backup(archive).check_returncode()
    third = start_restored_cluster(archive, name="third")
    check_success(third.run_command("audit", check=False), "was minted")


@pytest.mark.resources(seconds=70)
def test_lost_object_can_be_put_back_after_a_restore():
    archive = resolve_path("archive")
    object_path, payment = create_declared_loss(archive)
    options = ["--archive", archive, *SMALL_HISTORY_OPTIONS]
    restored = start_restored_cluster(archive, *options)
    os.rename("saved-object", object_path)
    for path in archive.glob("*/repairs/*/*.lost"):
        path.unlink()
    # The restart excludes a cached error as the cause.
    restored.stop_nodes()
    restored.start_nodes()
    restored.run_command("backup", "create")
    restored.run_command("backup", "verify")
    lookup = restored.run_command("--timeout", "30s", "payment", "get", payment["id"], check=False)
    check_success(lookup, "did not answer")


def test_verified_block_is_restorable_beside_a_corrupt_id_list():
    archive = resolve_path("archive")
    create_declared_loss(archive)
    flip_first_bit(max(archive.glob("*/repairs/*/*.ids")))
    check_verified_block(archive, ".ids is", "--archive", archive, *SMALL_HISTORY_OPTIONS)


def test_verified_block_is_restorable_with_inherited_history():
    archive = resolve_path("archive")
    options = ["--archive", archive, "--shards", 4, "--local-history-mib", 1024]
    create_history(*options)
    flip_first_bit(max(archive.glob("*/history/00001/*")))
    check_verified_block(archive, "is corrupt", *options)


def test_verified_block_is_not_one_that_a_restore_skipped():
    first_archive, archive = resolve_path("archive-1"), resolve_path("archive-2")
    create_history("--archive", first_archive, "--shards", 4)
    options = ["--archive", archive, "--shards", 4]
    second = start_restored_cluster(first_archive, *options, name="second")
    second.run_command("backup", "create")
    second.stop_nodes()
    flip_first_bit(max(archive.glob("*/backup/checkpoints/00001/*")))
    check_verified_block(archive, "skip from block")


@pytest.mark.resources(seconds=40)
def test_verification_as_root_does_not_block_the_repair():
    user_id, archive, cluster = 65534, resolve_path("archive"), LocalCluster("ledger")
    os.chown(".", user_id, user_id)
    node_binary = shutil.copy(BINARY, resolve_path("mergeledger"))

    def start_as_node_user(*options):
        command = [node_binary, "local", "start", "--directory", cluster.directory, *options]
        run_program(*command, user=user_id, group=user_id, extra_groups=[])
        cluster.load_manifest()

    start_as_node_user("--archive", archive, "--shards", 4)
    cluster.create_accounts(*range(100))
    cluster.run_command("backup", "create")
    object_path = max(archive.glob("*/history/00001/*"))
    cluster.stop_nodes()
    os.truncate(object_path, 10)
    verify_backup(archive)
    start_as_node_user()
    backup = cluster.run_command("--timeout", "30s", "backup", "create", check=False)
    check_promise(object_path.stat().st_size > 10, f"no repair; {format_result(backup)}")


@pytest.mark.resources(seconds=40)
def test_overlapping_backup_does_not_skip_the_audit():
    archive = resolve_path("archive")
    cluster = start_local_cluster("--archive", archive)
    cluster.create_accounts(*range(2000))
    for attempt in range(12):
        cluster.run_command("backup", "create")
        min(archive.glob(f"*/history/{59 - attempt:05}/*")).unlink()
        time.sleep(random.random())
        backup, other_backups = cluster.start_command("backup", "create"), []
        for _ in range(3):
            time.sleep(0.3)
            other_backups.append(cluster.start_command("backup", "create"))
        backup.wait(120)
        # The archive is now as it would be after the loss of the cluster.
        cluster.signal_nodes(signal.SIGSTOP, 1, 2, 3)
        verification = verify_backup(archive)
        cluster.signal_nodes(signal.SIGCONT, 1, 2, 3)
        if backup.returncode == 0:
            check_success(verification, "is missing")
        for other_backup in other_backups:
            other_backup.wait(120)


def test_corrupt_backup_leaves_an_earlier_one_restorable():
    archive, cluster = resolve_path("archive"), start_local_cluster("--shards", 2)

    def back_up_stopped_node():
        time.sleep(1)
        cluster.stop_nodes()
        backup = back_up_directories(cluster, archive, 1, accepts_loss=True)
        return json.loads(backup.stdout)["block"]

    cluster.create_accounts(*range(50))
    first_block = back_up_stopped_node()
    first_paths = set(archive.glob("*/history/00000/*"))
    cluster.start_nodes()
    cluster.commit_operations([build_mint(1, 5)])
    back_up_stopped_node()
    os.truncate((set(archive.glob("*/history/00000/*")) - first_paths).pop(), 100)
    check_success(restore_backup(archive, "--to-block", first_block), "is corrupt")


@pytest.mark.resources(seconds=20)
def test_backup_needs_no_permission_to_overwrite():
    """heads-4"""

    class WriteOnceHandler(S3Handler):
        def do_PUT(self):
            key = self.path.removeprefix("/bucket/")
            if "If-None-Match" in self.headers or key not in self.server.objects:
                return self.handle_request()
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_s3_error(403, "AccessDenied")

    server = S3Server()
    server.RequestHandlerClass = WriteOnceHandler
    cluster = start_local_cluster("--nodes", 1, "--shards", 1, "--archive", server.archive_url)
    cluster.create_accounts(1)
    for _ in range(2):
        cluster.commit_operations([build_mint(1, 5)])
        check_success(cluster.run_command("backup", "create", check=False), "AccessDenied")


@pytest.mark.resources(seconds=40)
def test_verification_rejects_an_outdated_copy_that_the_leader_has_audited():
    """heads-5"""
    archive = resolve_path("archive")
    cluster = start_local_cluster("--nodes", 1, "--shards", 1, "--archive", archive)
    cluster.create_accounts(1)
    cluster.run_command("backup", "create")
    cluster.stop_nodes()
    shutil.copytree(archive, "copy")
    verification = run_command("--json", "backup", "verify", "--archive", resolve_path("copy"))
    copied_block = json.loads(verification.stdout)["block"]
    cluster.start_nodes()
    cluster.commit_operations([build_mint(1, 5)])
    cluster.run_command("backup", "create")
    cluster.run_command("backup", "verify")
    archive.rename("lost-archive")
    resolve_path("copy").rename(archive)

    def get_restorable_block():
        status = cluster.run_command("--json", "status", check=False)
        return json.loads(status.stdout)["restorable_block"] or 0

    wait_until(lambda: get_restorable_block() <= copied_block, 120, "the audit of the copy")
    result = cluster.run_command("backup", "verify", check=False)
    check_promise(
        result.returncode == 1 and "outdated copy" in result.stdout, format_result(result)
    )


def test_verification_rejects_the_backup_of_another_ledger():
    archive = resolve_path("archive")
    origin = start_local_cluster("--archive", archive, "--shards", 2)
    origin.create_accounts(1)
    origin.run_command("backup", "create")
    origin.stop_nodes()
    options = ["--archive", archive, "--shards", 2]
    restored = start_restored_cluster(archive, *options)
    restored.commit_operations([build_mint(1, 5)])
    lineage = restored.run_json_command("backup", "create")["lineage"]
    (archive / lineage).rename("lost-objects")
    verification = restored.run_command("backup", "verify", check=False)
    message = f"lineage {lineage} has no object, but got {format_result(verification)}"
    check_promise(verification.returncode != 0, message)


def test_row_gives_a_backup_if_its_voter_stopped_first():
    cluster = Deployment([{"sequencer_only": True}] * 3 + [{}] * 3)
    cluster.bootstrap_ledger()
    time.sleep(1)
    for node in (3, 6):
        cluster.stop_nodes(node)
        time.sleep(1)
    cluster.kill_nodes(1, 2, 4, 5)
    backup = back_up_directories(cluster, resolve_path("archive"), 3, 6, accepts_loss=True)
    check_success(backup, "the sequencer's log ends at block")


@pytest.mark.resources(seconds=150, core_share=0.125)
def test_loss_of_inherited_history_is_declared_promptly():
    archive = resolve_path("archive")
    options = ["--archive", archive, *SMALL_HISTORY_OPTIONS]
    origin = start_local_cluster(*options)
    origin.create_accounts(1)
    for _ in range(40):
        origin.commit_operations(build_incompressible_mints(5000))
        origin.run_command("backup", "create")
    require_condition(has_deleted_history(origin), "a node has deleted no local history")
    origin.stop_nodes()
    restored = start_restored_cluster(archive, *options)
    restored.run_command("backup", "create")
    archive.rename("lost-archive")
    try:
        restored.run_command("backup", "recreate", "--declare-lost", timeout=110)
    except subprocess.TimeoutExpired as error:
        loss_count = len(list(archive.glob("*/repairs/00000/*.lost")))
        raise BugDetectedError(f"{loss_count} declarations for 40 objects in 110 s") from error


@pytest.mark.resources(seconds=50)
def test_archive_object_with_an_unreadable_sector_is_repaired():
    image_path, mount_path, last_block = resolve_path("image"), resolve_path("mount"), 16383
    archive = mount_path / "archive"
    run_program("mkfs.ext4", "-q", "-b", 4096, image_path, last_block + 1)
    mount_image(image_path, mount_path)
    cluster = start_local_cluster("--archive", archive, "--shards", 2)
    cluster.create_accounts(1)
    cluster.commit_operations(build_incompressible_mints(40_000))
    cluster.run_command("backup", "create")
    cluster.stop_nodes()

    # One data block of the object is mapped to the file system's last block, which is unused.
    object_path = max(archive.glob("*/history/00001/*"), key=os.path.getsize)
    status = object_path.stat()
    run_program("umount", mount_path)
    request = f"bmap <{status.st_ino}> {status.st_size // 4096 - 1} {last_block}"
    run_program("debugfs", "-w", "-R", request, image_path)
    run_program("e2fsck", "-fy", image_path, check=False)
    run_program("e2fsck", "-fn", image_path)
    mount_image(image_path, mount_path)
    # A read of that block now fails with EIO.
    os.truncate(image_path, last_block * 4096)
    device = run_program("findmnt", "--noheadings", "--output=SOURCE", mount_path).stdout.strip()
    run_program("losetup", "--set-capacity", device)

    cluster.start_nodes()
    for _ in range(2):
        cluster.run_command("--timeout", "20s", "backup", "create", check=False)
        if cluster.run_command("backup", "verify", check=False).returncode == 0:
            break
        time.sleep(15)
    cluster.stop_nodes()
    check_success(restore_backup(archive), "Input/output error")


def test_restore_point_whose_read_fails_is_not_deleted():
    archive = resolve_path("archive")
    cluster = start_local_cluster("--nodes", 1, "--shards", 1, "--archive", archive)
    cluster.create_accounts(1)
    cluster.run_command("backup", "create")
    cluster.signal_nodes(signal.SIGSTOP, 1)
    paths = list(archive.glob("*/backup/points/0*"))
    # Without a readable marker, the node writes no newer point.
    options = [f"--trace-path={path}" for path in archive.rglob("*") if path.is_file()]
    options += ["-y", "-f", "-qq", "-o", "trace", "-e", "trace=read", "-e", "inject=read:error=EIO"]
    start_program("strace", *options, "-p", cluster.get_process_id(1))
    wait_until(resolve_path("trace").exists, 30, "the start of strace")
    time.sleep(1)
    cluster.signal_nodes(signal.SIGCONT, 1)
    wait_until(lambda: "/points/" in resolve_path("trace").read_text(), 120, "a read of a point")
    is_deleted = poll_until(lambda: not all(path.exists() for path in paths), 5)
    check_promise(not is_deleted, "the audit has deleted a restore point that it could not read")


def test_node_killed_during_a_local_deletion_gives_a_backup():
    archive = resolve_path("archive")
    cluster = start_local_cluster("--archive", archive, *SMALL_HISTORY_OPTIONS)
    options = format_strace_options("unlink,unlinkat", "delay_enter=1s")
    tracer = start_program("strace", *options, "-p", cluster.get_process_id(3))

    def list_ranges(extension):
        names = "\n".join(os.listdir(cluster.get_data_directory(3)))
        matches = re.findall(rf"(?m)(\d+)-(\d+)\.[\w-]+\.{extension}$", names)
        return [(int(first), int(last)) for first, last in matches]

    def has_superseded_segment():
        catalog_end = max((last for _, last in list_ranges("catalog")), default=0)
        return catalog_end > 0 and any(first <= catalog_end for first, _ in list_ranges("segment"))

    cluster.create_accounts(1)
    for _ in range(12):
        cluster.commit_operations(build_incompressible_mints(5000))
    wait_until(has_superseded_segment, 90, "node 3 to delete a segment")
    cluster.signal_nodes(signal.SIGKILL, 3, 2, 1)
    tracer.kill()
    time.sleep(2)
    check_success(back_up_directories(cluster, archive, 3, accepts_loss=True), "the disk is full")


@pytest.mark.resources(seconds=60)
def test_backup_create_finds_corruption_that_keeps_an_object_version():
    """Slow reads stand for an archive that an audit cannot read within its 5 s."""
    archive = resolve_path("archive")
    cluster = start_local_cluster("--archive", archive)
    cluster.create_accounts(*range(2000))
    cluster.run_command("backup", "create")
    paths = sorted(archive.glob("*/history/*/*"))
    options = format_strace_options("openat", "delay_enter=2s")
    options += [f"--trace-path={path}" for path in paths]
    for node in (1, 2, 3):
        start_program("strace", *options, "-p", cluster.get_process_id(node))
    time.sleep(1)
    status = paths[-1].stat()
    flip_first_bit(paths[-1])
    os.utime(paths[-1], ns=(status.st_atime_ns, status.st_mtime_ns))
    backup = cluster.run_command("backup", "create", check=False)
    cluster.signal_nodes(signal.SIGSTOP, 1, 2, 3)
    if backup.returncode == 0:
        check_success(verify_backup(archive), "is corrupt")


@pytest.mark.exclusive
@pytest.mark.known_bug("known-20")
@pytest.mark.resources(memory_gib=7)
def test_local_history_stays_near_its_limit():
    """Paced deletions may exceed `local_history_mib` by a sixteenth."""
    cluster = start_local_cluster("--archive", resolve_path("archive"), "--local-history-mib", 64)
    Bench(cluster, "--rate", "500k", "--duration", "60s")

    def measure_history_mib():
        return cluster.fetch_metrics(1)["history_bytes"] >> 20

    wait_until(lambda: has_deleted_history(cluster), 60, "the first deletion")
    is_exceeded = poll_until(lambda: measure_history_mib() > 64 + 64 // 16, 20)
    check_promise(not is_exceeded, f"{measure_history_mib()} MiB of history, with a limit of 64")


@pytest.mark.resources(seconds=60, core_count=1, core_share=1)
def test_backup_after_a_clean_stop_has_every_confirmed_payment():
    cluster = Deployment([{}] * 6, shard_count=24, block_interval="20ms")
    cluster.bootstrap_ledger()
    cluster.create_accounts(7)
    confirmed_blocks, is_stopped = set(), threading.Event()

    def submit_mints(node):
        while not is_stopped.is_set():
            mints = [build_mint(7, 1, id=str(uuid.uuid4())) for _ in range(20)]
            status, reply = cluster.send_request("/v1/operations", {"operations": mints}, node=node)
            results = reply["results"] if status == 200 else []
            confirmed_blocks.update(row["block"] for row in results if row["status"] == "committed")

    for attempt in range(12):
        is_stopped.clear()
        threads = [start_thread(submit_mints, node) for node in [*cluster.ports] * 3]
        time.sleep(1.5 + random.random() / 5)
        processes = list(cluster.processes.values())
        cluster.stop_nodes(*cluster.ports)
        is_stopped.set()
        for thread in threads:
            thread.join()
        require_condition(not any(process.returncode for process in processes), "an unclean stop")
        archive = resolve_path(f"archive-{attempt}")
        backup = back_up_directories(cluster, archive, *cluster.ports)
        check_success(backup, "may be lost")
        block, confirmed_block = json.loads(backup.stdout)["block"], max(confirmed_blocks)
        message = f"the backup ends at block {block}, but block {confirmed_block} was confirmed"
        check_promise(block >= confirmed_block, message)
        cluster.start_nodes(*cluster.ports)
        cluster.wait_for_healthy_state()


def start_empty_nodes(**settings):
    cluster = Deployment([{}] * 3, name="restored", **settings)
    cluster.start_nodes(1, 2, 3)
    wait_until(lambda: all(map(cluster.get_node_status, (1, 2, 3))), 60, "the nodes to answer")
    return cluster


def test_repeated_restore_does_not_report_an_earlier_error():
    archive = resolve_path("archive")
    origin = start_local_cluster("--archive", archive, "--shards", 1)
    origin.create_accounts(7)
    origin.run_command("backup", "create")
    origin.stop_nodes()
    object_path = min(archive.glob("*/history/*/*"))
    object_path.rename("saved-object")
    restored = start_empty_nodes()
    arguments = ["bootstrap", "--restore-from", archive, "--rehearsal"]

    def interrupt_restore():
        """The signal must arrive within the command's poll interval of 200 ms."""
        log_length = len(restored.read_log(3))
        process = restored.start_command(*arguments)
        while process.poll() is None and "restoring a" not in restored.read_log(3)[log_length:]:
            time.sleep(0.005)
        process.send_signal(signal.SIGINT)
        return process.wait() == -signal.SIGINT

    require_condition(any(interrupt_restore() for _ in range(5)), "no restore was interrupted")
    time.sleep(2)
    os.rename("saved-object", object_path)
    verify_backup(archive).check_returncode()
    check_success(restored.run_command(*arguments, check=False), "is missing")


def test_stopped_nodes_give_a_backup_after_a_declared_loss():
    archive = resolve_path("archive")
    create_declared_loss(archive)
    check_success(back_up_directories(LocalCluster("ledger"), archive, 1, 2, 3), "is missing")


def test_stopped_nodes_give_a_backup_without_an_index_file():
    origin, archive = start_local_cluster("--nodes", 1, "--shards", 1), resolve_path("archive")
    origin.create_accounts(7)
    for _ in range(15):
        origin.commit_operations([build_mint(7, 1, id=str(uuid.uuid4())) for _ in range(20_000)])
    time.sleep(1)
    origin.stop_nodes()
    back_up_directories(origin, archive, 1).check_returncode()
    # A restore moves the history from the log into segments.
    cluster = start_empty_nodes(shard_count=1)
    cluster.run_command("bootstrap", "--restore-from", archive, "--rehearsal")
    cluster.wait_for_healthy_state()
    cluster.try_mint(7).check_returncode()
    time.sleep(1)
    cluster.stop_nodes(1, 2, 3)
    min(cluster.get_data_directory(3).glob("*.index")).unlink()
    for nodes in ([3], [1, 2, 3]):
        archive = resolve_path(f"archive-{len(nodes)}")
        backup = back_up_directories(cluster, archive, *nodes, accepts_loss=nodes == [3])
        check_success(backup, "corrupt or incomplete")
