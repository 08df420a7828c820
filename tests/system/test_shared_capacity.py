"""One token's requests must leave a share of each bounded resource to the other tokens."""

import json
import re
import signal
import statistics
import time
from collections import Counter
from pathlib import Path

import pytest

from harness.checks import check_promise, poll_until, require_condition, wait_until
from harness.isolation import read_kibibytes
from harness.load import CORES
from harness.network import bind_file
from harness.operations import build_hold, build_transfer, create_uuid7
from harness.programs import format_cpu_prefix, read_log, start_program
from harness.small_ledger import start_small_ledger

pytestmark = pytest.mark.resources(seconds=25, memory_gib=2)

LOAD_SECONDS = 8


def start_one_core_gateway(cluster):
    cluster.client_prefix = format_cpu_prefix(CORES[:1])
    gateway = cluster.start_gateway()
    cluster.client_prefix = []
    return gateway


def start_h2load(cluster, token, path, *options):
    header, url = f"Authorization: Bearer {token}", cluster.get_url("gateway") + path
    return start_program("h2load", *options, "--header", header, url, log_name="h2load")


def commit_batches(cluster, batch_count):
    """Returns the results of `batch_count` batches of 100,000 transfers."""
    batches = ([build_transfer(7, 8) for _ in range(100_000)] for _ in range(batch_count))
    return [result for batch in batches for result in cluster.commit_operations(batch)]


def check_read_latency(cluster, load, max_seconds):
    """Reads a balance with the admin's token, which `load` does not use, until `load` exits."""
    latencies = []
    while load.poll() is None:
        status, seconds = cluster.measure_request("/v1/accounts/7", node="gateway")
        check_promise(status == 200, f"another token's read got status {status}")
        latencies.append(seconds)
        time.sleep(0.02)
    require_condition(load.returncode == 0, read_log("h2load"))
    # Each read stands for the callers that arrive during it.
    mean = statistics.fmean(latencies, weights=[seconds + 0.02 for seconds in latencies])
    print(f"mean latency {mean:.3f} s;", *re.findall("status codes.*", read_log("h2load")))
    check_promise(mean <= max_seconds, f"another token's reads wait {mean:.2f} s on average")


@pytest.mark.known_bug("scopes-16")
def test_one_tenant_cannot_take_every_hold_of_a_shard():
    cluster = start_small_ledger({7: 1, 66: 1000}, shard_count=1, max_open_holds_per_shard=1000)
    tokens = {
        account: cluster.create_token(name, "pay", "--debit-accounts", account, "--namespace", name)
        for account, name in [(7, "shop"), (66, "other")]
    }
    results = cluster.submit_operations([build_hold(66, 1) for _ in range(1000)], token=tokens[66])
    require_condition(results[0]["status"] != "invalid", f"a hold got {results[0]}")
    (result,) = cluster.submit_operations([build_hold(7, 1)], token=tokens[7])
    check_promise(result["status"] == "committed", f"the other tenant's hold got {result}")


@pytest.mark.exclusive
def test_small_feed_pages_do_not_delay_another_token():
    cluster = start_small_ledger({7: 10**9, 8: 0}, block_interval="1s")
    token = cluster.create_token("reader", "read")
    start_one_core_gateway(cluster)
    counts = Counter(result["block"] for result in commit_batches(cluster, 3))
    [(block, payment_count)] = counts.most_common(1)
    require_condition(payment_count >= 10_000, f"the largest block has {payment_count} payments")
    path = f"/v1/feed?from_block={block}&limit=1"
    load = start_h2load(cluster, token, path, "-D", LOAD_SECONDS, "-m", 5000)
    check_read_latency(cluster, load, max_seconds=0.1)


@pytest.mark.exclusive
def test_feed_scans_of_a_token_with_read_ranges_do_not_delay_another_token():
    cluster = start_small_ledger({7: 10**9, 8: 0, 9: 0}, block_interval="1s")
    token = cluster.create_token("shop", "read", "--read-accounts", 9, "--namespace", "shop")
    start_one_core_gateway(cluster)
    commit_batches(cluster, 3)
    load = start_h2load(cluster, token, "/v1/feed?limit=100", "-D", LOAD_SECONDS, "-m", 1000)
    check_read_latency(cluster, load, max_seconds=0.1)


@pytest.mark.exclusive
def test_payment_lookups_do_not_delay_the_balance_reads_of_another_token():
    cluster = start_small_ledger({7: 10**9, 8: 0})
    token = cluster.create_token("reader", "read")
    cluster.start_gateway()
    ids = [result["id"] for result in commit_batches(cluster, 3)[::30]]
    Path("ids.json").write_text(json.dumps({"ids": ids}))
    options = ["-D", LOAD_SECONDS, "-c", 20, "-d", "ids.json"]
    load = start_h2load(cluster, token, "/v1/payments/lookup", *options)
    check_read_latency(cluster, load, max_seconds=0.25)


def test_requests_that_wait_for_the_tokens_count_against_the_limit():
    cluster = start_small_ledger({7: 0})
    # With 4 GiB, a gateway admits 65,536 requests.
    bind_file("/proc/meminfo", f"MemTotal: {4 << 20} kB\n")
    cluster.start_gateway()
    cluster.signal_nodes(signal.SIGSTOP, 1)
    time.sleep(2)
    start_h2load(cluster, cluster.token, "/v1/accounts/7", "-D", 10, "-c", 12, "-m", 10_000).wait()
    (rejection_count,) = re.findall(r"(\d+) 4xx", read_log("h2load"))
    check_promise(int(rejection_count) > 0, "none of 120,000 requests got 429 during a halt")


@pytest.mark.exclusive
@pytest.mark.resources(seconds=40, memory_gib=4)
def test_saturated_gateway_commits_in_bounded_memory_after_a_halt():
    """capacity-1 and capacity-4. Up to 1,000,000 reads wait in the sockets of one thread."""
    cluster = start_small_ledger({7: 10**9, 8: 0})
    token = cluster.create_token("reader", "read")
    gateway = start_one_core_gateway(cluster)
    load = start_h2load(cluster, token, "/v1/accounts/7", "-D", 16, "-t", 2, "-c", 200, "-m", 5000)
    start_time = time.monotonic()
    time.sleep(2)
    cluster.signal_nodes(signal.SIGSTOP, 1)
    time.sleep(2)
    cluster.signal_nodes(signal.SIGCONT, 1)
    while load.poll() is None:
        payment = {"id": create_uuid7(), "from": 7, "to": 8, "amount": 1, "asset": 1}
        status, seconds = cluster.measure_request("/v1/payments", payment, node="gateway")
        print(f"{seconds:.1f} s")
        message = f"another token's payment got status {status} after {seconds:.1f} s"
        check_promise(status == 201 and seconds < 8, message)
    require_condition(time.monotonic() - start_time > 15, "h2load has exited early")
    peak_mib = read_kibibytes(f"/proc/{gateway.pid}/status", "VmHWM") >> 10
    print(f"{peak_mib} MiB;", *re.findall("status codes.*", read_log("h2load")))
    check_promise(peak_mib < 1000, f"the gateway took {peak_mib} MiB")


@pytest.mark.exclusive
def test_backlog_of_a_slow_cluster_is_rejected_far_below_the_memory_limit():
    """capacity-1. The 300,000 pending payments take a third of the gateway's memory for batches."""
    cluster = start_small_ledger({7: 0})
    cluster.start_gateway()
    arguments = ["--accounts", 1000, "--rate", "300k", "--duration", "60s", "--clients", 1000]
    arguments += ["--http-url", cluster.get_url("gateway"), "--token", cluster.token]
    cluster.start_command("bench", "--threads", 1, *arguments)

    def count_responses(status):
        text = cluster.send_request("/metrics", node="gateway")[1]
        return sum(map(int, re.findall(rf'requests_total{{status="{status}"}} (\d+)', text)))

    def throttle_node():
        # Each pause is shorter than the lease on the tokens.
        cluster.signal_nodes(signal.SIGSTOP, 1)
        time.sleep(0.25)
        rejection_count = count_responses(429)
        cluster.signal_nodes(signal.SIGCONT, 1)
        time.sleep(0.004)
        return rejection_count

    wait_until(lambda: count_responses(200) > 10, 60, "the load")
    check_promise(poll_until(throttle_node, 15, interval=0), "no request got 429 within 15 s")
