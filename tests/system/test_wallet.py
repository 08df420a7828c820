"""Holds, settlements and daily limits across faults, restores and incomplete requests."""

import json
import time
from pathlib import Path

import pytest

from harness.checks import check_promise, poll_until, require_condition, wait_until
from harness.deployment import Deployment
from harness.http2 import ErrorCode, FrameType, Http2Connection
from harness.local_cluster import start_local_cluster
from harness.node_faults import inject_fault
from harness.operations import build_mint, build_operation
from harness.programs import resolve_path
from harness.wallet_load import WalletLoad, build_leg


@pytest.mark.resources(seconds=100)
def test_settlement_races_are_exact_across_kills_pauses_and_emptied_nodes():
    cluster = Deployment([{}] * 3, shard_count=4, block_interval="50ms")
    cluster.bootstrap_ledger()
    load = WalletLoad(cluster)
    with load.run_callers():
        for fault in ["kill", "pause", "empty", "kill_all", "empty", "pause", "kill"]:
            time.sleep(3)
            inject_fault(cluster, fault)
    load.check_ledger()
    for node, process in cluster.processes.items():
        check_promise(process.poll() is None, f"node {node}: {cluster.read_log(node)[-900:]}")


@pytest.mark.resources(seconds=120)
def test_open_holds_and_remainders_survive_restores_into_other_shard_counts():
    def start_cluster(shard_count, *options):
        options += ("--nodes", 1, "--workers", 2, "--shards", shard_count, "--block-interval=50ms")
        archive = resolve_path(f"archive-{shard_count}")
        return start_local_cluster("--archive", archive, *options, name=f"ledger-{shard_count}")

    load = WalletLoad(start_cluster(3))
    for old_count, new_count in [(3, 7), (7, 2)]:
        with load.run_callers():
            time.sleep(5)
            load.cluster.run_command("backup", "create")
            time.sleep(3)
        load.cluster.run_command("backup", "seal")
        load.cluster.stop_nodes()
        load.cluster = start_cluster(
            new_count, "--restore-from", resolve_path(f"archive-{old_count}")
        )
    with load.run_callers():
        time.sleep(5)
    load.check_ledger()


def start_funded_cluster(**payer_limits):
    """The hold `hold` reserves 100 of the balance 1,000 of account 1. Account 2 is empty."""
    cluster = start_local_cluster("--nodes=1", "--shards=1", "--workers=2", "--block-interval=50ms")
    cluster.create_accounts(1, **payer_limits)
    cluster.create_accounts(2)
    cluster.commit_operations([build_mint(1, 1000)])
    fields = {"from": "1", "amount": "100", "asset": 1, "expires_in_seconds": 3600}
    cluster.commit_operations([build_operation("hold", id="hold", **fields)])
    return cluster


def build_capture(key, **fields):
    return {"key": key, "type": "capture", "hold_id": "hold", "to": "2", **fields}


@pytest.mark.resources(seconds=10)
def test_http2_stream_that_is_reset_before_its_body_refunds_nothing():
    """An empty body would refund the whole remainder."""
    cluster = start_funded_cluster()
    connection = Http2Connection(cluster.http_ports[1])

    def start_refund(key):
        headers = {"authorization": f"Bearer {cluster.token}", "idempotency-key": key}
        return connection.start_post("/v1/payments/hold/refunds", headers)

    def get_remainder():
        return int(cluster.fetch_json("/v1/payments/hold")["remainder"])

    for code in ErrorCode:
        for delay in (0, 0.2):
            stream = start_refund(f"{code.name}-{delay}")
            time.sleep(delay)
            connection.reset_stream(stream, code)
    connection.finish_body(start_refund("complete"), b'{"amount": "1"}')
    wait_until(lambda: get_remainder() < 100, 60, "the complete refund")
    time.sleep(1)
    check_promise(get_remainder() == 99, f"expected the remainder 99, got {get_remainder()}")


@pytest.mark.resources(seconds=10)
def test_http2_stream_that_a_proxy_ends_early_refunds_nothing():
    """libraries-11. HAProxy ends an aborted upload like a complete one."""
    cluster = start_funded_cluster()
    connection = Http2Connection(cluster.http_ports[1])
    for key, body in (("empty", b""), ("partial", b'{"amount": '), ("complete", b'{"amount": 4}')):
        headers = {"authorization": f"Bearer {cluster.token}", "idempotency-key": key}
        connection.finish_body(connection.start_post("/v1/payments/hold/refunds", headers), body)
        time.sleep(1)
    wait_until(
        lambda: cluster.fetch_json("/v1/payments/hold")["remainder"] != "100", 60, "a refund"
    )
    remainder = cluster.fetch_json("/v1/payments/hold")["remainder"]
    check_promise(remainder == "96", f"expected the remainder 96, got {remainder}")


@pytest.mark.resources(seconds=15)
def test_http2_rejection_before_the_body_does_not_reset_the_upload():
    """frames-3. curl 7.88 discards a reply that a reset follows."""
    cluster = start_funded_cluster()
    connection = Http2Connection(cluster.http_ports[1])
    for path, key in (("/v1/unknown", "key"), ("/v1/payments/hold/refunds", "a;b")):
        headers = {"authorization": f"Bearer {cluster.token}", "idempotency-key": key}
        frame_types = connection.read_frame_types(connection.start_post(path, headers), 3)
        require_condition(FrameType.HEADERS in frame_types, f"{path} got no reply")
        check_promise(FrameType.RST_STREAM not in frame_types, f"{path} got {frame_types}")


@pytest.mark.resources(seconds=10)
def test_captured_leg_offsets_a_credit_of_its_payer_at_the_ceiling():
    cluster = start_funded_cluster(ceiling="1000")
    capture = build_capture("cashback", extra_legs=[build_leg("2", "1", 5)])
    (result,) = cluster.submit_operations([capture])
    check_promise(result.get("reason") != "ceiling_exceeded", f"the balance would be 905: {result}")
    require_condition(result["status"] == "committed", f"expected a commit, got {result}")


@pytest.mark.resources(seconds=60)
def test_cost_of_captures_does_not_grow_with_the_refusals_of_their_hold():
    cluster = start_funded_cluster()
    cluster.commit_operations([build_operation("update_account", account="2", credits_frozen=True)])

    def read_cpu_ticks():
        fields = Path(f"/proc/{cluster.get_process_id(1)}/stat").read_text().split()
        return int(fields[13]) + int(fields[14])

    def measure_batch(batch_index):
        """Returns the node's CPU time for 10,000 refused captures."""
        captures = [build_capture(f"{batch_index}-{index}") for index in range(10_000)]
        start_ticks = read_cpu_ticks()
        cluster.submit_operations(captures)
        return read_cpu_ticks() - start_ticks

    first_ticks, *_ = map(measure_batch, range(6))
    # After 200 further blocks, the refusals need a lookup on disk.
    for _ in range(200):
        cluster.commit_operations([build_mint(1, 1)])
    last_ticks = measure_batch(6)
    message = f"the first batch took {first_ticks} clock ticks, and the last {last_ticks}"
    check_promise(last_ticks < 6 * first_ticks, message)


@pytest.mark.resources(seconds=30)
def test_idle_http2_connection_does_not_delay_the_stop_of_a_gateway():
    cluster = start_funded_cluster()
    gateway = cluster.start_gateway()
    connection = Http2Connection(cluster.http_ports["gateway"])
    stream = connection.start_post("/v1/operations", {"authorization": f"Bearer {cluster.token}"})
    connection.finish_body(stream, json.dumps({"operations": []}).encode())
    wait_until(lambda: b"results" in connection.socket.recv(4096), 30, "the response")
    gateway.terminate()
    has_exited = poll_until(lambda: gateway.poll() is not None, 20)
    check_promise(has_exited, "the gateway still runs 20 s after SIGTERM")
