"""The sequencer: recovery, leadership, routes and block time."""

import contextlib
import json
import os
import signal
import socket
import subprocess
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

import pytest

from harness.checks import check_promise, poll_until, require_condition, wait_until
from harness.deployment import Deployment, create_row_deployment
from harness.disks import fill_tmpfs, format_fsync_delay_prefix, format_strace_options, mount_tmpfs
from harness.load import Bench
from harness.network import Firewall, start_distant_host
from harness.operations import build_accounts, build_mint
from harness.programs import allocate_port, format_clock_prefix, start_program, start_thread

SLOW_FOLLOWER_SHARD_COUNT = 12
SLOW_FOLLOWER_LOAD = ["--rate", "300k", "--clients", 2]


def check_commits_resume(cluster, nodes, timeout):
    has_commit = cluster.poll_for_commit(nodes, timeout)
    reasons = cluster.get_status()["waiting_for"]
    check_promise(has_commit, f"no commit within {timeout} s; status waits for {reasons}")


def kill_row_beside_slow_follower():
    """Returns the cluster, the `bench` process, and the last block before the kill of node 3.

    Node 2 runs for 9% of the time, so it can follow, but can barely execute.
    """
    cluster = create_row_deployment([0, 1, 2], shard_count=SLOW_FOLLOWER_SHARD_COUNT)
    cluster.bootstrap_ledger()
    load = ["--accounts", "100k", "--duration", "30s", *SLOW_FOLLOWER_LOAD]
    bench = cluster.start_command("bench", "--json", *load, stdout=subprocess.PIPE)

    def throttle_node():
        while True:
            cluster.signal_nodes(signal.SIGSTOP, 2)
            time.sleep(0.02 * 0.91)
            cluster.signal_nodes(signal.SIGCONT, 2)
            time.sleep(0.02 * 0.09)

    time.sleep(3)
    start_thread(throttle_node)
    time.sleep(6)
    status = cluster.get_status()
    require_condition(status["substituted_nodes"] == [2], "node 2 is not substituted")
    cluster.kill_nodes(3)
    return cluster, bench, status["block"]


@pytest.mark.exclusive
@pytest.mark.resources(seconds=40, memory_gib=3)
def test_failed_row_is_substituted_beside_a_slow_follower():
    cluster, _, initial_block = kill_row_beside_slow_follower()
    time.sleep(20)
    block_count = cluster.get_status()["block"] - initial_block
    check_promise(block_count >= 80, f"{block_count} of 100 blocks were cut after the kill")


def wait_for_node_status(cluster, node):
    status = poll_until(lambda: cluster.get_node_status(node), 30)
    require_condition(status, f"node {node} gave no status within 30 s")
    return status


@pytest.mark.exclusive
@pytest.mark.resources(seconds=60, memory_gib=3)
def test_commits_wait_for_a_slow_follower_and_resume_with_the_failed_row():
    cluster, bench, _ = kill_row_beside_slow_follower()
    # In this order, node 2 has executed no block after `first_block`, and all through `watermark`.
    initial_count = wait_for_node_status(cluster, 2)["counters"]["executed_block_count"]
    first_block = max(wait_for_node_status(cluster, node)["last_cut_block"] for node in (1, 2))
    time.sleep(10)
    watermark = wait_for_node_status(cluster, 1)["watermark"]
    final_count = wait_for_node_status(cluster, 2)["counters"]["executed_block_count"]
    block_count = watermark - first_block
    executed_count = (final_count - initial_count) // SLOW_FOLLOWER_SHARD_COUNT
    message = f"{block_count} blocks were committed, and node 2 executed {executed_count}"
    check_promise(0 < block_count <= executed_count, message)

    cluster.start_nodes(3)
    report = json.loads(bench.communicate(timeout=120)[0])
    is_complete = report["is_verified"] and report["violations"] == report["unknown"] == 0
    check_promise(is_complete, f"bench reports {report}")

    def has_normal_latency():
        options = [*SLOW_FOLLOWER_LOAD, "--duration", "5s"]
        report = Bench(cluster, *options, account_count="100k").wait_for_report()
        p99_millis, gap_millis = report["latency_ms"]["p99"], report["max_commit_gap_ms"]
        print(f"p99 is {p99_millis:.0f} ms, and the longest commit gap {gap_millis:.0f} ms")
        return p99_millis <= 1300 and gap_millis <= 500

    check_promise(poll_until(has_normal_latency, 60), "the latency is not normal after 60 s")


@pytest.mark.exclusive
@pytest.mark.resources(seconds=55)
def test_stalling_follower_whose_sibling_fails_does_not_delay_payments():
    # Node 3 runs for 30 ms at a time. A program that takes its core then would prolong the stall.
    with contextlib.suppress(PermissionError):
        os.nice(-19)
    cluster = create_row_deployment([0, 1, 2] * 2)
    cluster.bootstrap_ledger()
    Bench(cluster, "--rate", "5k", "--duration", "200s", "--timeout", "200s", account_count="10k")

    def stall_node():
        while True:
            cluster.signal_nodes(signal.SIGSTOP, 3)
            time.sleep(0.6)
            cluster.signal_nodes(signal.SIGCONT, 3)
            time.sleep(0.03)

    start_thread(stall_node)
    time.sleep(5)
    cluster.kill_nodes(2)
    deadline = time.monotonic() + 35
    while (start_time := time.monotonic()) < deadline:
        check_promise(cluster.try_commit(1, 15), "a payment did not commit within 15 s")
        seconds = time.monotonic() - start_time
        check_promise(seconds <= 3, f"a payment took {seconds:.1f} s")


@pytest.mark.resources(seconds=30, core_share=0.125)
def test_distant_gateway_commits():
    cluster = create_row_deployment([0, 1, 2], shard_count=2)
    cluster.bootstrap_ledger()
    port = cluster.http_ports["gateway"] = allocate_port()
    cluster.client_prefix = start_distant_host(cluster.ports.values(), [port], 0.4)
    cluster.start_command("gateway", "--listen", f"127.0.0.1:{port}")
    wait_until(lambda: cluster.is_ok("/v1/assets", "gateway", timeout=10), 60, "a read")
    check_promise(cluster.try_commit("gateway", 30), "no commit at a round trip of 400 ms")


@pytest.mark.known_bug("feeds-5")
@pytest.mark.resources(seconds=60, core_count=1, core_share=0.125)
def test_gateway_commits_while_a_barrier_outlasts_the_token_lease():
    """The lease lasts 1 s."""
    cluster = create_row_deployment([0], shard_count=1)
    cluster.bootstrap_ledger()
    cluster.create_accounts(7)
    port = cluster.http_ports["gateway"] = allocate_port()
    cluster.client_prefix = start_distant_host(cluster.ports.values(), [port], 1.1)
    cluster.start_command("gateway", "--listen", f"127.0.0.1:{port}")
    wait_until(lambda: cluster.try_mint(7).returncode == 0, 90, "a mint by the command line")
    wait_until(lambda: cluster.is_ok("/v1/assets", "gateway", timeout=20), 90, "a read")
    check_promise(cluster.try_commit("gateway", 20), "no commit at a round trip of 1.1 s")


@pytest.mark.resources(seconds=60, core_share=0.125)
def test_voter_restarts_beside_a_voter_with_a_full_disk():
    cluster = create_row_deployment([0, 1, 2])
    mount_tmpfs(cluster.get_data_directory(3), "2g")
    cluster.bootstrap_ledger()
    fill_tmpfs(cluster.get_data_directory(3))
    time.sleep(12)
    require_condition(cluster.poll_for_commit([1, 2], 5), "no commit before the restart")
    cluster.restart_node(2)
    check_commits_resume(cluster, [1, 2], 40)


@pytest.mark.resources(seconds=70, core_share=0.125)
def test_routes_apply_after_an_aborted_leadership_transfer():
    """One fsync of the leader takes 0.6 s, and its successor restarts at that time."""
    cluster = create_row_deployment([0, 1, 2] * 2, block_interval="1s")
    cluster.bootstrap_ledger()
    time.sleep(40)
    status = cluster.get_status()
    leader = status["leader"]
    successor = next(node for node in status["voters"] if node != leader)
    # Cuts fall on multiples of the block interval in Unix time.
    cut_time = int(time.time()) + 2
    time.sleep(cut_time - 0.5 - time.time())
    options = format_strace_options("fsync,fdatasync", "delay_exit=600000:when=1")
    tracer = start_program("strace", *options, "-p", cluster.processes[leader].pid)
    time.sleep(cut_time + 0.3 - time.time())
    cluster.kill_nodes(successor)
    time.sleep(0.5)
    tracer.terminate()
    time.sleep(2)
    cluster.start_nodes(successor)
    cluster.wait_for_healthy_state()
    time.sleep(6)
    paused_node = max(set(cluster.ports) - {leader, successor})
    cluster.signal_nodes(signal.SIGSTOP, paused_node)
    time.sleep(10)
    statuses = [node["status"] for node in cluster.get_status()["nodes"] if node["status"]]
    views = [status["routes"]["substituted_nodes"] for status in statuses]
    message = f"node {paused_node} is paused, but the nodes substitute {views}"
    check_promise(all(paused_node in view for view in views), message)


@pytest.mark.resources(seconds=60, core_share=0.125)
def test_voter_restarts_beside_one_failed_link():
    cluster = create_row_deployment([0, 1, 2])
    firewall = Firewall(cluster)
    cluster.bootstrap_ledger()
    if (leader := cluster.get_status()["leader"]) != 3:
        # Only node 3 has the newest log, and so wins the election.
        firewall.cut_links(1, [2])
        time.sleep(1)
        cluster.signal_nodes(signal.SIGSTOP, leader)
        time.sleep(1.5)
        firewall.restore_links()
        cluster.signal_nodes(signal.SIGCONT, leader)
        time.sleep(4)
    cluster.wait_for_healthy_state()
    firewall.cut_links(1, [3])
    time.sleep(4)
    require_condition(cluster.poll_for_commit([2, 3], 5), "no commit before the restart")
    require_condition(cluster.get_status()["leader"] == 3, "node 3 does not lead")
    cluster.restart_node(2)
    check_commits_resume(cluster, [2, 3], 40)


@pytest.mark.resources(seconds=55, core_share=0.125)
def test_voter_that_restarts_during_its_removal_votes_again():
    cluster = create_row_deployment([0, 1, 2])
    cluster.bootstrap_ledger()
    # The new node does not run, so the removal stays pending.
    cluster.add_node(row=2)
    cluster.run_command("node", "remove", 3, "--no-wait")
    cluster.restart_node(3)
    time.sleep(20)
    require_condition(cluster.try_commit(3), "no commit before the kill")
    cluster.kill_nodes(1)
    check_commits_resume(cluster, [2], 30)


@pytest.mark.resources(seconds=140)
def test_only_submission_of_an_id_is_not_marked_as_replayed():
    """Node 1 receives nothing for 0.3 s around a cut, and its sibling restarts meanwhile."""
    node_settings = [{}] * 5 + [{"sequencer_only": True}] * 5
    cluster = create_row_deployment([0, 1, 2, 3, 4] * 2, node_settings, shard_count=1)
    firewall, pool = Firewall(cluster), ThreadPoolExecutor()
    cluster.bootstrap_ledger()
    for account in range(30):
        cluster.try_commit(1)
        operations = build_accounts([account], id=str(uuid.uuid4()))
        future = pool.submit(cluster.submit_operations, operations, timeout=30)
        # Cuts fall on multiples of the block interval in Unix time.
        time.sleep((0.16 - time.time()) % 0.2)
        firewall.block_packets((node, 1) for node in range(2, 11))
        time.sleep(0.1)
        cluster.kill_nodes(2)
        cluster.start_nodes(2)
        time.sleep(0.2)
        firewall.restore_links()
        (result,) = future.result()
        check_promise(not result.get("replayed"), f"the only submission gave {result}")
        time.sleep(4)


def measure_timestamp_error(cluster, node):
    """Returns the absolute error in seconds of a new mint to account 7."""
    (result,) = cluster.commit_operations([build_mint(7, 1)], node=node)
    commit_time = time.time()
    timestamp = cluster.fetch_json(f"/v1/payments/{result['id']}", node=node)["timestamp"]
    return abs(commit_time - datetime.fromisoformat(timestamp).timestamp())


@pytest.mark.exclusive
@pytest.mark.resources(seconds=50)
def test_block_time_advances_with_one_voter_down_and_one_clock_behind():
    cluster = Deployment([{}] * 3)
    cluster.node_prefixes[2] = format_clock_prefix("-10m")
    cluster.bootstrap_ledger()
    cluster.create_accounts(7)
    require_condition(measure_timestamp_error(cluster, 1) <= 2, "wrong timestamp with all voters")
    cluster.stop_nodes(3)
    time.sleep(45)
    seconds = measure_timestamp_error(cluster, 1)
    check_promise(seconds <= 5, f"a payment's timestamp is {seconds:.0f} s wrong")


@pytest.mark.resources(seconds=70, core_share=1)
def test_reads_do_not_keep_a_restarted_distant_voter_out():
    cluster = Deployment([{}] * 3, shard_count=6)
    near_ports, distant_ports = [cluster.ports[1], cluster.ports[2]], [cluster.ports[3]]
    cluster.node_prefixes[3] = start_distant_host(near_ports, distant_ports, 0.06)
    cluster.bootstrap_ledger()
    cluster.create_accounts(7)
    for node in [1, 2] * 8:
        start_thread(read_continuously, cluster, node)
    cluster.stop_nodes(3)
    time.sleep(2)
    cluster.start_nodes(3)
    poll_until(lambda: cluster.get_status()["state"] == "healthy", 30)
    victim = 2 if cluster.get_status()["leader"] == 1 else 1
    cluster.kill_nodes(victim)
    check_commits_resume(cluster, [3 - victim], 30)


def read_continuously(cluster, node):
    """Uses a plain socket, because `http.client` would limit the rate."""
    request = (
        f"GET /v1/accounts/7 HTTP/1.1\r\nHost: ledger\r\nAuthorization: Bearer {cluster.token}"
    )
    address = ("127.0.0.1", cluster.http_ports[node])
    with contextlib.suppress(OSError), socket.create_connection(address) as connection:
        response = b"}"
        while response:
            if response.endswith(b"}"):
                connection.sendall(f"{request}\r\n\r\n".encode())
            response = connection.recv(1 << 16)


@pytest.mark.resources(seconds=40)
def test_briefly_paused_non_voter_does_not_abort_a_recovery():
    """Node 4 resumes while the voters write their promises, which slow fsyncs prolong."""
    cluster = create_row_deployment([0, 1, 2, 2], shard_count=2)

    def get_log_versions():
        paths = cluster.get_data_directory(1).glob("sequencer-log-*")
        return {path: path.stat().st_mtime_ns for path in paths}

    cluster.bootstrap_ledger()
    require_condition(cluster.get_status()["voters"] == [1, 2, 3], "expected voters 1, 2 and 3")
    cluster.kill_nodes(3)
    time.sleep(2)
    require_condition(cluster.poll_for_commit([1], 4), "no commit without node 3")
    cluster.signal_nodes(signal.SIGSTOP, 4)
    time.sleep(0.3)
    cluster.stop_nodes(2)
    time.sleep(1)
    versions = get_log_versions()
    cluster.node_prefixes[2] = format_fsync_delay_prefix(50)
    cluster.start_nodes(2)
    wait_until(lambda: get_log_versions() != versions, 20, "the promise of node 1", 0.0002)
    cluster.signal_nodes(signal.SIGCONT, 4)
    check_commits_resume(cluster, [1], 30)


def start_cluster_with_slow_disk():
    """Each fsync of node 1 takes 1.5 s."""
    cluster = create_row_deployment([0, 1, 2], shard_count=2)
    cluster.bootstrap_ledger()
    cluster.create_accounts(1)
    cluster.kill_nodes(1, 2, 3)
    cluster.node_prefixes[1] = format_fsync_delay_prefix(1500)
    cluster.start_nodes(1, 2, 3)
    cluster.wait_for_healthy_state()
    return cluster


def mint_over_both_protocols(cluster, node, duration):
    """Returns the HTTP statuses from `node`, and the exit codes of `mint`."""

    def repeat_call(call):
        deadline, results = time.monotonic() + duration, []
        while time.monotonic() < deadline:
            results.append(call())
            time.sleep(0.5)
        return results

    def mint_over_http():
        return cluster.send_request("/v1/payments", build_mint(1, 1), node=node, timeout=60)[0]

    with ThreadPoolExecutor() as pool:
        return list(pool.map(repeat_call, [mint_over_http, lambda: cluster.try_mint(1).returncode]))


def mint_in_slow_ledger():
    """Returns the HTTP statuses, and the number of commits of `mint` in the same time."""
    cluster = start_cluster_with_slow_disk()
    cluster.start_gateway("--timeout", "60s")
    cluster.kill_nodes(3)
    time.sleep(15)
    statuses, exit_codes = mint_over_both_protocols(cluster, "gateway", 40)
    require_condition(not any(exit_codes), f"`mint` exited with {exit_codes}")
    return statuses, len(exit_codes)


@pytest.mark.resources(seconds=110, core_share=0.125)
def test_http_payments_commit_while_the_ledger_is_slow():
    statuses, _ = mint_in_slow_ledger()
    check_promise(set(statuses) == {201}, f"`mint` commits, but HTTP gives {statuses}")


@pytest.mark.exclusive
@pytest.mark.resources(seconds=110)
def test_http_payments_keep_up_with_commands_while_the_ledger_is_slow():
    statuses, command_count = mint_in_slow_ledger()
    http_count = statuses.count(201)
    # Each count has about six payments, and either loop can just miss two of the slow commits.
    is_keeping_up = http_count >= max(4, command_count - 2)
    check_promise(is_keeping_up, f"{http_count} HTTP commits, {command_count} others")


@pytest.mark.resources(seconds=140, core_share=0.125)
def test_leadership_is_stable_with_one_voter_down_and_one_slow():
    cluster = start_cluster_with_slow_disk()

    def count_transfers():
        return sum(cluster.read_log(node).count("transfers the leadership") for node in (1, 2))

    time.sleep(5)
    cluster.kill_nodes(3)
    time.sleep(15)
    initial_count = count_transfers()
    mint_over_both_protocols(cluster, 2, 70)
    transfer_count = count_transfers() - initial_count
    check_promise(transfer_count <= 4, f"{transfer_count} leadership transfers in 70 s")


@pytest.mark.known_bug("known-21")
@pytest.mark.resources(seconds=40, core_share=0.125)
def test_crashed_voter_rejoins_while_another_voter_is_down():
    cluster = create_row_deployment([0, 1, 2])
    cluster.bootstrap_ledger()
    cluster.kill_nodes(3)
    require_condition(cluster.poll_for_commit([1], 10), "no commit without node 3")
    cluster.kill_nodes(2)
    cluster.start_nodes(2)
    check_commits_resume(cluster, [1, 2], 30)


def test_wrong_clocks_of_one_row_do_not_move_block_time_when_another_row_restarts():
    cluster = create_row_deployment([0, 1, 2, 0, 1])
    cluster.bootstrap_ledger()
    cluster.create_accounts(7)

    def restart_first_row(prefix):
        for node in (1, 4):
            cluster.node_prefixes[node] = prefix
            cluster.restart_node(node)
            cluster.wait_for_healthy_state()

    restart_first_row(format_clock_prefix("+1d"))
    require_condition(measure_timestamp_error(cluster, 3) <= 2, "wrong timestamp with all voters")
    cluster.stop_nodes(2, 5)
    time.sleep(13)
    cluster.start_nodes(2, 5)
    cluster.wait_for_healthy_state()
    restart_first_row([])
    time.sleep(3)
    seconds = measure_timestamp_error(cluster, 3)
    check_promise(seconds <= 2, f"all clocks are correct, but a timestamp is {seconds:.0f} s wrong")
