"""The HTTP gateway: refunds, isolation between callers, and failover."""

import json
import multiprocessing
import random
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from mergeledger import Client, Leg, Transfer

from harness.checks import check_promise, require_condition, wait_until
from harness.cluster import OVERDRAFT_FLOOR
from harness.deployment import Deployment, create_row_deployment
from harness.local_cluster import start_local_cluster
from harness.operations import build_mint, build_operation, build_transfer
from harness.programs import (
    allocate_port,
    format_clock_prefix,
    resolve_path,
    run_program,
    start_program,
    start_thread,
)


def pay_order(cluster, balance, amount):
    """Pays `amount` from account 7 to account 8, with the ID `order`."""
    cluster.create_accounts(7, 8)
    cluster.commit_operations([build_mint(7, balance)])
    cluster.run_command("pay", "--from", 7, "--to", 8, "--amount", amount, "--id", "order")


def format_multi_leg_batch(payment_count):
    """Returns a request body whose payments have 16 legs, and IDs that start with `PREFIX`."""
    legs = [{"from": 7, "to": 8, "amount": 1, "asset": 1}] * 16
    ids = (f"PREFIX-{index}" for index in range(payment_count))
    operations = [build_operation("transfer", id=payment_id, legs=legs) for payment_id in ids]
    return json.dumps({"operations": operations}, separators=(",", ":"))


def test_refund_key_rejects_another_amount_with_the_same_hash():
    cluster, path = start_local_cluster("--nodes", 1), "/v1/payments/order/refunds"
    pay_order(cluster, 100_000, 100_000)
    first_status, _ = cluster.send_request(path, {"amount": 24_074}, key="return-1")
    status, reply = cluster.send_request(path, {"amount": 27_599}, key="return-1")
    require_condition(first_status == 201 and status in (200, 422), f"got {first_status}, {status}")
    check_promise(status == 422, f"24,074 was refunded, but a refund of 27,599 gave {reply}")


@pytest.mark.exclusive
def test_reads_of_a_future_block_do_not_stall_other_tokens():
    cluster = start_local_cluster()
    pay_order(cluster, 1_000_000, 1000)
    read_token = cluster.create_token("reports", "read")
    pay_token = cluster.create_token("checkout", "pay")
    start_block = cluster.fetch_json("/v1/accounts/7", token=pay_token)["block"]
    start_time, account_ids = time.monotonic(), ",".join(map(str, range(2500)))
    end_time = start_time + 25

    def send_bulk_reads():
        while (now := time.monotonic()) < end_time:
            block = start_block + int((now - start_time) / 0.2) + 10
            path = f"/v1/accounts?ids={account_ids}&min_block={block}"
            cluster.send_request(path, token=read_token)
            time.sleep(max(0, now + 1.5 - time.monotonic()))

    def measure_median_latency(path, body=None):
        time.sleep(3)
        latencies = []
        while time.monotonic() < end_time:
            key = body and f"refund-{len(latencies)}"
            latencies.append(cluster.measure_request(path, body, token=pay_token, key=key)[1])
            time.sleep(0.2)
        return statistics.median(latencies)

    with ThreadPoolExecutor() as pool:
        read = pool.submit(measure_median_latency, "/v1/accounts/7")
        refund = pool.submit(measure_median_latency, "/v1/payments/order/refunds", {"amount": "1"})
        for _ in range(64):
            start_thread(send_bulk_reads)
            time.sleep(1.5 / 68)
    message = f"median latency: read {read.result():.1f} s, refund {refund.result():.1f} s"
    check_promise(read.result() <= 0.4 or refund.result() <= 1.5, message)


@pytest.mark.exclusive
@pytest.mark.resources(seconds=35)
def test_cursors_of_a_future_block_do_not_stall_other_tokens():
    cluster = start_local_cluster("--indexer")
    cluster.create_accounts(7)
    cluster.commit_operations([build_mint(7, 100)])
    read_token = cluster.create_token("reports", "read")
    lineage = cluster.fetch_json("/v1/feed", token=read_token)["next_cursor"].split(".")[0]
    end_time = time.monotonic() + 30

    def send_future_reads():
        while (start_time := time.monotonic()) < end_time:
            path = f"/v1/accounts/7/entries?limit=10000&cursor={lineage}.1000000000.0"
            cluster.send_request(path, token=read_token)
            time.sleep(max(0, start_time + 1 - time.monotonic()))

    for _ in range(12):
        start_thread(send_future_reads)
    latencies = []
    for _ in range(3):
        time.sleep(1)
        latencies.append(cluster.measure_request("/v1/accounts/7/entries?limit=1")[1])
    check_promise(min(latencies) <= 5, f"each of 3 statements took over {min(latencies):.0f} s")


@pytest.mark.exclusive
@pytest.mark.resources(seconds=55)
def test_resent_multi_leg_batches_do_not_block_later_payments():
    cluster = start_local_cluster("--workers", 1)
    cluster.create_accounts(7, 8)
    cluster.commit_operations([build_mint(7, 10**9)])
    template = format_multi_leg_batch(546)

    def submit_batch(caller):
        """Resends after 5 s without a reply, for 30 s, as the Python client does."""
        body = template.replace("PREFIX", str(caller))
        return any(cluster.send_request("/v1/operations", body, timeout=5)[0] for _ in range(6))

    with ThreadPoolExecutor(400) as pool:
        require_condition(sum(pool.map(submit_batch, range(400))), "no batch got a reply")
    start_time = time.monotonic()
    client = Client(cluster.urls[0], cluster.token)
    result = client.submit(Transfer([Leg(7, 8, 970, 1), Leg(7, 8, 30, 1)]))
    seconds = time.monotonic() - start_time
    check_promise(seconds <= 5, f"without load, two legs are {result.status} after {seconds:.0f} s")


class ArchiveOutage:
    """A separate gateway of a cluster that has only the archive's copy of `old_payment`."""

    def __init__(self):
        archive = resolve_path("archive")
        archive.mkdir()
        options = ["--shards", 3, "--archive", archive, "--local-history-mib", 1]
        self.cluster = start_local_cluster(*options)
        self.cluster.start_gateway("--timeout", "8s")
        roles = {"support": "read", "checkout": "pay"}
        self.tokens = {name: self.cluster.create_token(name, role) for name, role in roles.items()}
        self.cluster.create_accounts(7, 8, floor=OVERDRAFT_FLOOR)
        (self.old_payment,) = self.commit_transfers(1)
        wait_until(self.grow_history, 180, "every node to delete 12 MB of history", 0.5)
        archive.rename("unmounted-archive")
        self.new_payments = self.commit_transfers(1000)
        self.pool, self.futures = ThreadPoolExecutor(2000), {name: [] for name in roles}

    def commit_transfers(self, transfer_count, leg_count=1):
        legs = [{"from": "7", "to": "8", "amount": "100", "asset": 1}] * leg_count
        transfers = [build_operation("transfer", legs=legs) for _ in range(transfer_count)]
        return self.cluster.commit_operations(transfers, node="gateway")

    def grow_history(self):
        self.commit_transfers(3000, leg_count=16)
        metrics = map(self.cluster.fetch_metrics, (1, 2, 3))
        return all(values["deleted_history_bytes_total"] > 12e6 for values in metrics)

    def start_request(self, caller, *arguments, **options):
        options |= {"node": "gateway", "token": self.tokens[caller]}
        future = self.pool.submit(self.cluster.measure_request, *arguments, **options)
        self.futures[caller].append(future)

    def check_checkout_replies(self):
        statuses = {future.result()[0] for future in self.futures["support"]}
        require_condition(statuses == {503}, f"the reads of the archive gave {statuses}")
        replies = [future.result() for future in self.futures["checkout"]]
        failure_count = sum(status not in (200, 201) or seconds > 4 for status, seconds in replies)
        message = f"{failure_count} of {len(replies)} other requests failed or took over 4 s"
        check_promise(failure_count == 0, message)


@pytest.mark.resources(seconds=60)
def test_lookup_of_an_archived_id_does_not_fail_other_callers():
    outage = ArchiveOutage()
    for index, payment in enumerate(outage.new_payments[:400]):
        path = f"/v1/payments/{payment['id']}"
        outage.start_request("checkout", "/v1/payments", build_transfer(7, 8))
        outage.start_request("checkout", f"{path}/refunds", {}, key="refund-1")
        if index % 10 == 5:
            outage.start_request("support", f"/v1/payments/{outage.old_payment['id']}")
        outage.start_request("checkout", path)
        if index % 10 == 9:
            time.sleep(0.2)
    outage.check_checkout_replies()


@pytest.mark.exclusive
@pytest.mark.resources(seconds=60)
def test_feed_of_archived_blocks_does_not_stall_the_live_feed():
    outage = ArchiveOutage()
    for offset in range(4):
        block = outage.old_payment["block"] + offset
        outage.start_request("support", f"/v1/feed?limit=1&from_block={block}")
    for _ in range(15):
        time.sleep(0.5)
        block = outage.commit_transfers(1)[0]["block"]
        outage.start_request("checkout", f"/v1/feed?from_block={block}")
    outage.check_checkout_replies()


@pytest.mark.resources(seconds=85, core_share=0.125)
def test_idle_gateway_finds_the_cluster_after_all_nodes_were_replaced():
    cluster = create_row_deployment([0, 1, 2], shard_count=2)
    cluster.bootstrap_ledger()
    cluster.start_gateway("--timeout", "5s")
    time.sleep(5)
    for row in range(3):
        new_node = cluster.add_node(row=row, history_cache_mib=128)
        cluster.set_seed_addresses(cluster.ports)
        cluster.start_nodes(new_node)
        cluster.run_command("node", "remove", row + 1)
        cluster.kill_nodes(row + 1)
        cluster.wait_for_healthy_state()
        time.sleep(3)
    require_condition(cluster.try_commit(new_node), f"no commit through node {new_node}")
    has_commit = cluster.poll_for_commit(["gateway"], 45, attempt_timeout=10)
    check_promise(has_commit, "no commit through the gateway within 45 s")


@pytest.mark.exclusive
@pytest.mark.resources(memory_gib=6)
def test_bulk_batches_do_not_delay_another_token_at_a_separate_gateway():
    cluster = start_local_cluster()
    cluster.start_gateway()
    cluster.create_accounts(7, 8, floor=OVERDRAFT_FLOOR)
    bulk_token = cluster.create_token("payouts", "pay")
    template, deadline = format_multi_leg_batch(60_000), time.monotonic() + 20

    def submit_batches():
        while time.monotonic() < deadline:
            body = template.replace("PREFIX", f"{random.getrandbits(48):x}")
            cluster.send_request("/v1/operations", body, node="gateway", token=bulk_token)

    def run_bulk_callers():
        for thread in [start_thread(submit_batches) for _ in range(12)]:
            thread.join()

    def check_latency(check):
        body = build_transfer(7, 8)
        status, seconds = cluster.measure_request("/v1/payments", body, node="gateway")
        require_condition(status == 201, f"a payment got status {status}")
        check(seconds <= 1, f"another token's payment took {seconds:.1f} s")
        return seconds

    check_latency(require_condition)
    # Formatting a body holds the GIL for up to 0.4 s, which must not count as latency.
    multiprocessing.get_context("fork").Process(target=run_bulk_callers).start()
    time.sleep(2)
    latencies = []
    while time.monotonic() < deadline:
        latencies.append(check_latency(check_promise))
    commit_count = sum(cluster.fetch_metrics(node)["committed_total"] for node in (1, 2, 3))
    print(f"{commit_count} commits, maximum latency {max(latencies):.2f} s")
    require_condition(commit_count >= 120_000, "fewer than two bulk batches committed")


def check_token_expiry(offset):
    """clocks-1. The gateway has a wrong clock, and so has the command for two of the tokens."""
    cluster = start_local_cluster()
    prefix, port = format_clock_prefix(offset), allocate_port()
    cluster.http_ports["gateway"] = port
    arguments = ["gateway", "--listen", f"127.0.0.1:{port}"]
    start_program(*prefix, *cluster.format_command(arguments, "admin"))
    wait_until(lambda: cluster.try_commit("gateway"), 30, "a commit through the gateway")

    def create_token(command_prefix, lifetime):
        name = f"{lifetime}-{len(command_prefix)}"
        arguments = ["token", "create", "--name", name, "--role", "read", "--expires-in", lifetime]
        command = cluster.format_command(arguments, "admin")
        return run_program(*command_prefix, *command).stdout.strip()

    tokens = [create_token(it, lifetime) for it in ([], prefix) for lifetime in ("1h", "1s")]
    time.sleep(3)
    for node in ("gateway", 1):
        statuses = [cluster.send_request("/v1/assets", node=node, token=it)[0] for it in tokens]
        check_promise(statuses == [200, 401] * 2, f"the tokens get {statuses} at {node}")


def test_token_expires_on_time_beside_slow_clocks():
    check_token_expiry("-1d")


def test_token_expires_on_time_beside_fast_clocks():
    check_token_expiry("+1d")


def test_command_on_a_node_with_a_fast_clock_does_not_extend_a_lifetime():
    """parents-2. The command asks a random node, so it creates many tokens."""
    cluster, prefix = Deployment([{}] * 3), format_clock_prefix("+1d")
    cluster.bootstrap_ledger()
    cluster.stop_nodes(2)
    cluster.node_prefixes[2] = prefix
    cluster.start_nodes(2)
    cluster.wait_for_healthy_state()
    tokens = []
    for index in range(30):
        arguments = ["token", "create", "--name", f"t{index}", "--role", "read"]
        command = cluster.format_command([*arguments, "--expires-in", "1s"], "admin")
        tokens.append(run_program(*prefix, *command).stdout.strip())
    time.sleep(3)
    statuses = [cluster.send_request("/v1/assets", token=token)[0] for token in tokens]
    check_promise(set(statuses) == {401}, f"the expired tokens get {statuses}")
