"""The archive's server, its scrub, and loss declarations."""

import os
from pathlib import Path

import pytest

from harness.checks import check_promise, format_result, wait_until
from harness.local_cluster import LocalCluster, start_local_cluster
from harness.operations import build_accounts
from harness.programs import run_command
from harness.s3_server import S3Server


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
