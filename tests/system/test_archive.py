"""The archive's server, its scrub, and loss declarations."""

import os
import time
from pathlib import Path

import pytest

from harness.checks import check_promise, check_success, format_result, poll_until, wait_until
from harness.deployment import Deployment
from harness.local_cluster import LocalCluster, start_local_cluster
from harness.operations import build_accounts, build_incompressible_mints
from harness.programs import allocate_port, run_command
from harness.s3_server import S3Server
from harness.small_ledger import start_archived_ledger


@pytest.mark.resources(seconds=30)
def test_truncated_s3_listing_fails_verification_and_restore():
    server = S3Server()
    cluster = start_local_cluster("--nodes", 1, "--shards", 1, "--archive", server.archive_url)
    cluster.create_accounts(8)
    for _ in range(4):
        block = cluster.run_json_command("mint", "--to", 8, "--amount", 100)["block"]
        cluster.run_command("backup", "create")
    cluster.stop_nodes()
    verify_arguments = ("backup", "verify", "--archive", server.archive_url)
    expected = run_command(*verify_arguments).stdout
    server.page_size = 2
    actual = run_command(*verify_arguments).stdout
    check_promise(actual == expected, f"block {block}: expected {expected!r}, got {actual!r}")

    server.token_element = "NextMarker"
    for result in [
        run_command(*verify_arguments, check=False),
        LocalCluster("restored").start_nodes("--restore-from", server.archive_url, check=False),
    ]:
        is_rejected = result.returncode != 0 and "IsTruncated is true" in result.stderr
        check_promise(is_rejected, format_result(result))


@pytest.mark.resources(seconds=20)
def test_plain_http_of_the_archive_and_of_bench_goes_to_no_proxy():
    server, proxy = S3Server(), S3Server()
    proxy.objects = server.objects
    for name in ["http_proxy", "all_proxy", "no_proxy"]:
        os.environ[name] = os.environ[name.upper()] = "" if name == "no_proxy" else proxy.endpoint
    cluster = start_local_cluster("--nodes", 1, "--shards", 1, "--archive", server.archive_url)
    http_options = ("--http-url", cluster.urls[0], "--token", cluster.token, "--connections", 2)
    cluster.run_command("bench", "--accounts", 2000, "--rate", 100, "--duration=1s", *http_options)
    cluster.run_command("backup", "create")
    check_promise(not proxy.request_lines, f"the proxy got {proxy.request_lines[:3]}")


@pytest.mark.resources(seconds=60)
def test_loss_declaration_needs_every_id_of_the_lost_blocks():
    archive = Path("archive").resolve()
    options = ("--nodes", 1, "--shards", 2, "--archive", archive, "--local-history-mib", 1)
    cluster = start_local_cluster(*options)
    cluster.create_accounts(7, 8)
    cluster.run_command("mint", "--to", 7, "--amount", 10_000)
    cluster.run_command("backup", "create")
    Path("outdated.csv").write_text(cluster.run_command("export", "payments").stdout)

    def pay_orders():
        arguments = ("pay", "--from", 7, "--to", 8, "--amount", 100, "--timeout", "3s", "--id")
        for index in range(6):
            cluster.run_command(*arguments, f"order-{index}", check=False)

    def list_objects():
        return sorted(archive.glob("*/history/00000/*"))

    object_index = len(list_objects())
    pay_orders()
    cluster.run_command("backup", "create")
    lost_path = list_objects()[object_index]
    Path("complete.csv").write_text(cluster.run_command("export", "payments").stdout)
    for first_account in range(100, 160_100, 20_000):
        cluster.commit_operations(build_accounts(range(first_account, first_account + 20_000)))
    cluster.run_command("backup", "create")
    data_directory = cluster.get_data_directory(1)
    wait_until(lambda: any(data_directory.glob("shard-00000-*.catalog")), 90, "a deletion")
    cluster.stop_nodes()
    last_block = int(list_objects()[object_index + 1].name) - 1
    for path in [lost_path, *data_directory.glob("*.index")]:
        path.unlink()

    arguments = ["archive", "declare-lost", lost_path.relative_to(archive), "--archive", archive]
    arguments += ["--last-block", last_block]
    for options, message in [
        (["--ids", "complete.csv"], "--cluster-lost"),
        (["--cluster-lost"], "no replica has listed the IDs"),
        (["--cluster-lost", "--ids", "outdated.csv"], "the 0 saved IDs"),
    ]:
        result = run_command(*arguments, *options, check=False)
        check_promise(result.returncode == 1 and message in result.stderr, format_result(result))
    check_promise(not any(archive.glob("*/repairs/*/*")), "a refused declaration wrote an object")
    run_command(*arguments, "--cluster-lost", "--ids", "complete.csv")
    cluster.start_nodes()
    pay_orders()
    cluster.create_accounts(*range(10, 30))
    balance = cluster.fetch_json("/v1/accounts/8")["balance"]
    check_promise(balance == "600", f"expected the balance 600 after the retries, got {balance}")


@pytest.mark.resources(seconds=120)
def test_status_is_degraded_while_the_archive_verification_exceeds_its_maximum_age():
    max_age_seconds = 30
    archive = Path("archive").resolve()
    cluster = Deployment([{}] * 3, archive=str(archive), shard_count=1)
    for path in map(cluster.get_node_file, [1, 2, 3]):
        path.write_text(f'max_verification_age = "{max_age_seconds}s"\n{path.read_text()}')
    cluster.bootstrap_ledger()
    cluster.create_accounts(7)
    cluster.run_command("backup", "create")

    def get_verification():
        return cluster.get_status()["archive"]["verification"]

    def is_overdue_on_node_1():
        metrics = cluster.fetch_metrics(1)
        age = metrics["archive_verification_age_seconds"]
        return age > metrics["archive_max_verification_age_seconds"]

    wait_until(lambda: (get_verification() or {}).get("is_complete"), 60, "the first pass")
    # Neither the size nor the time changes, so only a read of the content finds this.
    path = min(archive.glob("*/history/00000/*"))
    content, metadata = path.read_bytes(), path.stat()
    path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    os.utime(path, ns=(metadata.st_atime_ns, metadata.st_mtime_ns))
    corruption_time = time.monotonic()

    def is_verified_after_corruption():
        elapsed_seconds = time.monotonic() - corruption_time
        return get_verification()["age_millis"] / 1000 + 1 < elapsed_seconds

    is_verified = poll_until(is_verified_after_corruption, max_age_seconds)
    check_promise(is_verified, f"no pass has ended in {max_age_seconds} s")
    check_promise(path.read_bytes() == content, "a verified object is still corrupt")

    # Node 3 scrubs shard 0.
    cluster.stop_nodes(3)
    check_promise(poll_until(is_overdue_on_node_1, 2 * max_age_seconds), "the age does not grow")
    text = cluster.run_command("status", check=False).stdout
    check_promise("exceeds max_verification_age" in text, text)
    cluster.start_nodes(3)
    cluster.wait_for_healthy_state()
    check_promise(not is_overdue_on_node_1(), "status is healthy with an overdue verification")


@pytest.mark.resources(seconds=40)
def test_parallel_scrub_of_many_shards_completes_after_each_restart():
    options = ("--nodes", 1, "--shards", 16, "--archive", Path("archive").resolve())
    cluster = start_local_cluster(*options)
    cluster.create_accounts(*range(1, 200))
    cluster.run_command("backup", "create")
    for _ in range(3):
        cluster.stop_nodes()
        start_time = time.monotonic()
        cluster.start_nodes()

        def has_new_pass(start_time=start_time):
            verification = (cluster.get_status().get("archive") or {}).get("verification") or {}
            elapsed_millis = (time.monotonic() - start_time) * 1000
            return (
                verification.get("is_complete")
                and verification["age_millis"] < elapsed_millis + 1000
            )

        check_promise(poll_until(has_new_pass, 60), "no pass has ended after the restart")


@pytest.mark.resources(seconds=60)
def test_restart_commits_beside_a_slow_archive_whichever_node_lacks_it():
    server = S3Server()
    cluster = Deployment([{}] * 3, archive=server.archive_url, shard_count=3)
    cluster.bootstrap_ledger()
    cluster.run_command("backup", "create")
    server.delay_seconds = 0.75
    for node in cluster.ports:
        cluster.stop_nodes(*cluster.ports)
        path = cluster.get_node_file(node)
        text = path.read_text()
        path.write_text(text.replace(server.endpoint, f"http://127.0.0.1:{allocate_port()}"))
        cluster.start_nodes(*cluster.ports)
        has_committed = cluster.poll_for_commit(list(cluster.ports), 40)
        check_promise(has_committed, f"no commit for 40 s while node {node} lacks the archive")
        path.write_text(text)


@pytest.mark.resources(seconds=150, core_count=2)
def test_backup_and_seal_find_silent_corruption_of_old_history():
    """known-6. With 128 shards, the newest 64 MiB are at most 8 objects of each."""
    cluster, archive = start_archived_ledger({1: 0}, shard_count=128)

    def grow_history():
        cluster.commit_operations(build_incompressible_mints(2000))
        cluster.run_command("backup", "create")
        return len(list(archive.glob("*/history/00000/*"))) >= 10

    wait_until(grow_history, 270, "10 objects of shard 0")
    path = min(archive.glob("*/history/00000/*"))
    for command in ("create", "seal"):
        status, content = path.stat(), path.read_bytes()
        with path.open("r+b") as file:
            file.write(content[:-1] + bytes([content[-1] ^ 1]))
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
        cluster.run_command("backup", command)
        check_promise(path.read_bytes() == content, f"`backup {command}` left {path} corrupt")
    cluster.kill_nodes(1)
    check_success(run_command("backup", "verify", "--archive", archive, check=False), "is corrupt")
