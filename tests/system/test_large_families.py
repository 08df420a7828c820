"""The cost of settlements and reads in a large family, and the memory of answers."""

import os
import socket
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.checks import check_promise, require_condition, wait_until
from harness.deployment import Deployment
from harness.local_cluster import start_local_cluster
from harness.operations import build_mint, build_operation
from harness.programs import resolve_path

HOLD_FIELDS = {"from": "1", "to": "2", "amount": "1000000", "asset": 1, "expires_in_seconds": 3600}


def start_cluster_with_hold():
    cluster = start_local_cluster("--nodes=1", "--shards=1", "--workers=2", "--block-interval=50ms")
    cluster.create_accounts(1, 2)
    cluster.commit_operations([build_mint(1, 2_000_000)])
    cluster.commit_operations([{"id": "hold", "type": "hold", **HOLD_FIELDS}])
    return cluster


def build_captures(prefix, count, hold_id="hold", **fields):
    fields = {"type": "capture", "hold_id": hold_id, "amount": "100", **fields}
    return [{"key": f"{prefix}-{index}", **fields} for index in range(count)]


def freeze_payee(cluster):
    cluster.commit_operations([build_operation("update_account", account="2", credits_frozen=True)])


def read_peak_mebibytes(cluster):
    lines = Path(f"/proc/{cluster.get_process_id(1)}/status").read_text().splitlines()
    return next(int(line.split()[1]) >> 10 for line in lines if line.startswith("VmHWM"))


def read_cpu_seconds(cluster):
    fields = Path(f"/proc/{cluster.get_process_id(1)}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def send_concurrent_reads(cluster, path, token, request_count):
    """Sends all requests before it reads a reply, and returns the count of each status."""
    address = ("127.0.0.1", cluster.http_ports[1])
    connections = [socket.create_connection(address, timeout=120) for _ in range(request_count)]
    headers = f"Host: ledger\r\nAuthorization: Bearer {token}\r\nConnection: close"
    for connection in connections:
        connection.sendall(f"GET {path} HTTP/1.1\r\n{headers}\r\n\r\n".encode())

    def read_status(connection):
        with connection, connection.makefile("rb") as reply:
            status = int(reply.readline().split()[1])
            while reply.read(1 << 20):
                pass
            return status

    with ThreadPoolExecutor(request_count) as executor:
        return Counter(executor.map(read_status, connections))


def check_memory_growth(cluster, initial_mebibytes, max_mebibytes):
    growth = read_peak_mebibytes(cluster) - initial_mebibytes
    check_promise(growth < max_mebibytes, f"the node's peak memory has grown by {growth} MiB")


@pytest.mark.resources(seconds=30)
def test_lookup_of_a_family_id_finds_nothing_in_little_memory():
    cluster = start_cluster_with_hold()
    settlement_id = cluster.commit_operations(build_captures("part", 200))[0]["settlement_id"]
    family_id = settlement_id[:-10] + "0" * 10
    initial_mebibytes = read_peak_mebibytes(cluster)
    reply = cluster.fetch_json("/v1/payments/lookup", {"ids": [family_id] * 10_000})
    check_promise(len(reply["missing"]) == 10_000, f"it has found {reply['payments'][:1]}")
    check_memory_growth(cluster, initial_mebibytes, 200)


@pytest.mark.resources(seconds=60)
def test_refund_costs_little_after_many_refunds_in_its_family():
    cluster = start_cluster_with_hold()
    results = cluster.commit_operations(build_captures("part", 1000))

    def build_refund(result, key):
        return {"key": key, "type": "refund", "payment_id": result["settlement_id"], "amount": "1"}

    cluster.commit_operations([build_refund(it, f"a-{key}") for it in results for key in range(20)])
    start_seconds = read_cpu_seconds(cluster)
    for result in results[:20]:
        cluster.commit_operations([build_refund(result, "b")])
    cpu_seconds = read_cpu_seconds(cluster) - start_seconds
    check_promise(cpu_seconds < 5, f"20 refunds took {cpu_seconds} CPU-s")


@pytest.mark.resources(seconds=60)
def test_long_list_is_refused_or_paged_and_does_not_enlarge_other_reads():
    cluster = start_cluster_with_hold()
    cluster.commit_operations(build_captures("first", 40))
    freeze_payee(cluster)
    cluster.submit_operations(build_captures("refused", 9_960))
    path = "/v1/payments/hold/settlements"
    whole_list = cluster.fetch_json(path)
    expected_ids = [it["id"] for it in whole_list["settlements"]]
    check_promise(len(set(expected_ids)) == 10_000, f"the list has {len(expected_ids)} rows")
    check_promise("next_cursor" not in whole_list, "a whole list has a next_cursor")

    cluster.submit_operations(build_captures("last", 1))
    status, problem = cluster.send_request(path)
    check_promise(status == 422 and "list_too_long" in str(problem), f"{status}: {problem!s:.200}")
    pages = [cluster.fetch_json(f"{path}?limit=7")]
    while cursor := pages[-1].get("next_cursor"):
        pages.append(cluster.fetch_json(f"{path}?limit=3000&cursor={cursor}"))
    sizes = [len(page["settlements"]) for page in pages]
    check_promise(sizes == [7, 3000, 3000, 3000, 994], f"the pages have {sizes} rows")
    ids = [it["id"] for page in pages for it in page["settlements"]]
    check_promise(ids[:-1] == expected_ids, "the pages differ from the whole list")
    check_promise({page["legs"][0]["remainder"] for page in pages} == {"996000"}, "a wrong state")
    command_list = cluster.run_json_command("payment", "settlements", "hold")
    check_promise([it["id"] for it in command_list["settlements"]] == ids, "the command differs")

    initial_mebibytes = read_peak_mebibytes(cluster)
    statuses = send_concurrent_reads(cluster, "/v1/payments/hold", cluster.token, 400)
    check_promise(set(statuses) == {200}, f"the statuses are {statuses}")
    check_memory_growth(cluster, initial_mebibytes, 200)


@pytest.mark.resources(seconds=30)
def test_hidden_settlements_count_towards_no_limit_of_a_list():
    cluster = start_cluster_with_hold()
    cluster.create_accounts(3)
    # Account 3 is empty, so its fee refuses the capture, which only its own readers see.
    fee = {"from": "3", "to": "1", "amount": "1", "asset": 1}
    expected_ids = []
    for prefix in "abc":
        result = cluster.commit_operations(build_captures(prefix, 1))[0]
        expected_ids.append(result["settlement_id"])
        cluster.submit_operations(build_captures(f"{prefix}-hidden", 4000, extra_legs=[fee]))
    options = ("--name", "shop", "--role", "read", "--read-accounts", 2)
    token = cluster.run_command("token", "create", *options, "--namespace=shop").stdout.strip()
    hold_id = cluster.fetch_json(f"/v1/payments/{expected_ids[0]}")["settled_payment_id"]
    path = f"/v1/payments/ledger:{hold_id}/settlements"
    pages = [cluster.fetch_json(f"{path}?limit=1", token=token)]
    while cursor := pages[-1].get("next_cursor"):
        pages.append(cluster.fetch_json(f"{path}?limit=1&cursor={cursor}", token=token))
        require_condition(len(pages) < 9, f"the refusals are not hidden: {pages[-1]}")
    pages.append(cluster.fetch_json(path, token=token))
    ids = [[it["id"] for it in page["settlements"]] for page in pages]
    check_promise(ids == [*([it] for it in expected_ids), expected_ids], f"the pages are {ids}")


@pytest.mark.resources(seconds=60)
def test_list_costs_little_after_many_hidden_refusals():
    cluster = start_cluster_with_hold()
    cluster.create_accounts(3)
    settlement_id = cluster.commit_operations(build_captures("visible", 1))[0]["settlement_id"]
    fee = {"from": "3", "to": "1", "amount": "1", "asset": 1}
    cluster.submit_operations(build_captures("hidden", 100_000, extra_legs=[fee]))
    options = ("--name", "shop", "--role", "read", "--read-accounts", 2, "--namespace=shop")
    token = cluster.run_command("token", "create", *options).stdout.strip()
    hold_id = cluster.fetch_json(f"/v1/payments/{settlement_id}")["settled_payment_id"]
    start_seconds = read_cpu_seconds(cluster)
    for _ in range(3):
        page = cluster.fetch_json(f"/v1/payments/ledger:{hold_id}/settlements?limit=1", token=token)
        ids = [it["id"] for it in page["settlements"]]
        require_condition(ids == [settlement_id] and "next_cursor" not in page, f"got {page}")
    cpu_seconds = read_cpu_seconds(cluster) - start_seconds
    check_promise(cpu_seconds < 3, f"3 lists took {cpu_seconds} CPU-s")


@pytest.mark.resources(seconds=60)
def test_concurrent_lists_stay_within_the_budget():
    cluster = start_cluster_with_hold()
    freeze_payee(cluster)
    cluster.submit_operations(build_captures("refused", 5_000, memo="x" * 100))
    initial_mebibytes = read_peak_mebibytes(cluster)
    statuses = send_concurrent_reads(cluster, "/v1/payments/hold/settlements", cluster.token, 400)
    check_promise(200 in statuses and set(statuses) <= {200, 429}, f"got {statuses}")
    check_memory_growth(cluster, initial_mebibytes, 400)


@pytest.mark.resources(seconds=60)
def test_concurrent_scoped_feed_pages_stay_within_the_budget():
    cluster = start_cluster_with_hold()
    cluster.commit_operations([build_mint(2, 1) for _ in range(20_000)])
    options = ("--name", "shop", "--role", "read", "--read-accounts", 2, "--namespace", "shop")
    token = cluster.run_command("token", "create", *options).stdout.strip()
    initial_mebibytes = read_peak_mebibytes(cluster)
    statuses = send_concurrent_reads(cluster, "/v1/feed?limit=10000", token, 400)
    check_promise(200 in statuses and set(statuses) <= {200, 429}, f"got {statuses}")
    check_memory_growth(cluster, initial_mebibytes, 400)


@pytest.mark.resources(seconds=40)
def test_waiting_account_reads_by_url_are_charged_per_id():
    cluster = start_local_cluster("--nodes=1", "--shards=1", "--workers=2", "--block-interval=1s")
    cluster.create_accounts(1)
    block = cluster.fetch_json("/v1/accounts/1")["block"] + 10
    path = f"/v1/accounts?min_block={block}&ids={','.join(map(str, range(1, 2501)))}"
    statuses = send_concurrent_reads(cluster, path, cluster.token, 200)
    # One token's 224 MiB hold 91 reads of 2,500 KiB.
    check_promise(0 < statuses[200] <= 91 and set(statuses) == {200, 429}, f"got {statuses}")


@pytest.mark.resources(seconds=90)
def test_new_key_of_an_open_hold_commits_during_an_archive_outage():
    volume, mount_point = resolve_path("volume"), resolve_path("archive")
    volume.mkdir()
    mount_point.symlink_to(volume)
    nodes = [{"local_history_mib": 1}] * 3
    cluster = Deployment(nodes, archive=str(mount_point), shard_count=1, block_interval="50ms")
    cluster.bootstrap_ledger()
    cluster.create_accounts(1, 2)
    cluster.commit_operations([build_mint(1, 2_000_000)])
    cluster.commit_operations([{"id": "hold", "type": "hold", **HOLD_FIELDS}])
    cluster.commit_operations(build_captures("first", 1))

    def grow_history():
        memos = [os.urandom(64).hex() for _ in range(5000)]
        cluster.commit_operations([build_mint(1, 1, memo=memo) for memo in memos])
        cluster.run_command("backup", "create")
        metrics = [cluster.fetch_metrics(node) for node in (1, 2, 3)]
        return all(it["deleted_history_bytes_total"] > 4 << 20 for it in metrics)

    wait_until(grow_history, 120, "the local deletion of the first blocks")
    mount_point.unlink()
    mount_point.mkdir()
    path, body = "/v1/payments/hold/captures", {"amount": "2000000"}
    status, seconds = cluster.measure_request(path, body, key="excessive")
    # The node's timeout is 30 s.
    check_promise(status == 422 and seconds < 20, f"got {status} after {seconds:.1f} s")
    for operation in [
        *build_captures("second", 1),
        {"key": "a", "type": "void", "hold_id": "hold"},
    ]:
        result = cluster.submit_operations([operation])[0]
        check_promise(result["status"] == "committed", f"{operation}: {result}")
    result = cluster.run_command(
        "payment", "capture", "hold", "--key=first-0", "--amount=100", "--timeout=2s", check=False
    )
    require_condition(result.returncode == 4, "the first capture has not needed the archive")
