"""Deployment commands, host names and logging."""

import contextlib
import os
import select
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.checks import check_promise, check_success, poll_until, require_condition, wait_until
from harness.deployment import Deployment
from harness.disks import format_fsync_delay_prefix
from harness.indexers import ClickHouse, Indexer, is_index_current, wait_for_index
from harness.network import bind_file
from harness.programs import run_command, run_program, start_thread


def test_repeated_init_keeps_the_lineage_file():
    cluster = Deployment([{}] * 3, shard_count=6)
    cluster.bootstrap_ledger()
    lineage_file = cluster.directory / "lineage.json"
    expected = lineage_file.read_text()
    cluster.get_profile("authority").rename("authority.toml")
    run_command("init", cluster.topology_file, "--output-directory", cluster.directory, check=False)
    actual = lineage_file.read_text()
    check_promise(actual == expected, f"lineage.json: expected {expected}, got {actual}")


def test_file_of_an_added_node_does_not_grow_with_the_tokens():
    cluster = Deployment([{}] * 3, shard_count=6)
    cluster.bootstrap_ledger()
    token = cluster.create_token("checkout", "read")
    node = cluster.add_node()
    check_promise("secret_hash" not in cluster.get_node_file(node).read_text(), "it has tokens")
    cluster.start_nodes(node)
    wait_until(lambda: cluster.is_ok("/readyz", node), 60, "the added node to be ready")
    status, _ = cluster.measure_request("/v1/assets", node=node, token=token)
    check_promise(status == 200, f"the token got status {status}")


class NameServer:
    """Answers every A query with 127.0.0.1, and other queries with no record."""

    def __init__(self, address):
        self.socket, self.is_responsive = socket.socket(type=socket.SOCK_DGRAM), True
        self.socket.bind((address, 53))
        start_thread(self.answer_queries)

    def answer_queries(self):
        record = struct.pack("!HHHIH", 0xC00C, 1, 1, 30, 4) + socket.inet_aton("127.0.0.1")
        while True:
            query, sender = self.socket.recvfrom(512)
            question = query[12 : query.index(0, 12) + 5]
            answer_count = int(question[-4:-2] == b"\0\1")
            header = query[:2] + struct.pack("!5H", 0x8180, 1, answer_count, 0, 0)
            if self.is_responsive:
                self.socket.sendto(header + question + record * answer_count, sender)


@pytest.mark.resources(seconds=80, core_share=0.125)
def test_rust_client_connects_while_one_of_two_name_servers_is_silent():
    primary_server, _ = NameServer("127.0.0.61"), NameServer("127.0.0.62")
    bind_file("/etc/resolv.conf", "nameserver 127.0.0.61\nnameserver 127.0.0.62\n")
    cluster = Deployment([{"host": f"ledger-{node}.test"} for node in (1, 2, 3)])
    for path in map(cluster.get_node_file, cluster.ports):
        # A loopback `listen_address` avoids HTTPS.
        path.write_text(path.read_text().replace('"0.0.0.0:', '"127.0.0.1:'))
    cluster.bootstrap_ledger()
    cluster.create_accounts(7)
    primary_server.is_responsive = False
    # The C library's resolver fails over.
    socket.create_connection(("ledger-1.test", cluster.http_ports[1])).close()
    cluster.restart_node(3)
    wait_until(lambda: cluster.is_ok("/readyz", 3), 40, "node 3 to be ready")
    with ThreadPoolExecutor() as pool:
        commits = pool.map(lambda node: cluster.poll_for_commit([node], 60, 10), (1, 2, 3))
        check_success(cluster.try_mint(7, "--timeout", "60s"), "unknown outcome")
    check_promise(all(commits), "a node's gateway commits nothing within 60 s")


@pytest.mark.resources(seconds=50, core_share=0.125)
def test_export_finishes_while_the_name_of_a_stopped_node_gets_no_answer():
    name_server = NameServer("127.0.0.61")
    bind_file("/etc/resolv.conf", "nameserver 127.0.0.61\noptions timeout:7 attempts:2\n")
    cluster = Deployment([{}, {}, {"host": "ledger-3.test"}])
    path = cluster.get_node_file(3)
    path.write_text(path.read_text().replace('"0.0.0.0:', '"127.0.0.1:'))
    cluster.bootstrap_ledger()
    cluster.create_accounts(7)
    cluster.stop_nodes(3)
    name_server.is_responsive = False
    check_success(cluster.run_command("export", "balances", check=False), "no longer readable")


@pytest.mark.resources(seconds=40, core_share=0.125)
def test_s3_client_connects_while_one_of_two_name_servers_is_silent():
    primary_server, _ = NameServer("127.0.0.61"), NameServer("127.0.0.62")
    primary_server.is_responsive = False
    bind_file("/etc/resolv.conf", "nameserver 127.0.0.61\nnameserver 127.0.0.62\n")
    os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test", NO_PROXY="*")
    url = "s3://bucket/ledger?endpoint=https://s3.test:8443"
    with socket.create_server(("127.0.0.1", 8443)) as listener:
        start_thread(lambda: run_command("backup", "list", "--archive", url, check=False))
        check_promise(select.select([listener], [], [], 30)[0], "no connection within 30 s")


def test_clickhouse_index_answers_while_one_of_two_name_servers_is_silent():
    primary_server, _ = NameServer("127.0.0.61"), NameServer("127.0.0.62")
    bind_file("/etc/resolv.conf", "nameserver 127.0.0.61\nnameserver 127.0.0.62\n")
    clickhouse, cluster = ClickHouse(), Deployment([{}])
    cluster.bootstrap_ledger()
    # Only this name may use plain HTTP.
    bind_file("/etc/hosts", "")
    Indexer(cluster, clickhouse.port, clickhouse_host="localhost")
    wait_for_index(cluster)
    primary_server.is_responsive = False
    cluster.create_accounts(7)
    check_promise(is_index_current(cluster), "a current read of the index fails")


@pytest.mark.resources(seconds=55, core_share=0.125)
def test_blocked_stderr_on_the_leader_does_not_halt_the_ledger():
    cluster = Deployment([{}] * 3)
    read_descriptor, write_descriptor = os.pipe()
    os.set_blocking(read_descriptor, False)
    cluster.start_nodes(1, stderr=write_descriptor)
    cluster.bootstrap_ledger()
    time.sleep(2)
    with contextlib.suppress(BlockingIOError):
        os.read(read_descriptor, 1 << 20)
    # The state of a 64 KiB pipe whose reader has stopped reading.
    os.write(write_descriptor, b"\n" * 65536)
    time.sleep(2)
    require_condition(cluster.get_status()["leader"] == 1, "node 1 does not lead")
    cluster.stop_nodes(3)
    time.sleep(2)
    cluster.start_nodes(3)
    check_promise(cluster.poll_for_commit([1, 2, 3], 40), "no commit within 40 s of the restart")


def test_node_whose_name_has_only_an_ipv6_address_is_reachable():
    run_program("ip", "address", "add", "fd00:10::10", "dev", "lo")
    bind_file("/etc/hosts", "127.0.0.1 localhost\nfd00:10::10 ledger-1.test\n")
    cluster = Deployment([{"host": "ledger-1.test"}])
    cluster.start_nodes(1)
    wait_until(lambda: "listening" in cluster.read_log(1), 60, "node 1 to listen")
    check_success(
        cluster.run_command("bootstrap", "--timeout", "10s", check=False), "Connection refused"
    )


def test_node_whose_own_name_is_a_loopback_address_listens_like_its_peers():
    peers = "fd00::2 ledger-2.test\nfd00::3 ledger-3.test\n"
    bind_file("/etc/hosts", f"127.0.0.1 localhost\n127.0.1.1 ledger-1.test\n{peers}")
    cluster = Deployment([{"host": f"ledger-{node}.test"} for node in (1, 2, 3)])
    cluster.start_nodes(1)
    wait_until(lambda: "listening" in cluster.read_log(1), 60, "node 1 to listen")
    check_promise("[::]" in cluster.read_log(1), "node 1 listens only on IPv4")


def test_bootstrap_refuses_two_names_of_one_machine_in_different_rows():
    bind_file("/etc/hosts", "127.0.0.1 localhost ledger-1.test ledger-2.test ledger-3.test\n")
    cluster = Deployment([{"host": f"ledger-{node}.test"} for node in (1, 2, 3)])
    cluster.start_nodes(1, 2, 3)
    bootstrap = cluster.run_command("bootstrap", "--timeout", "60s", check=False)
    check_promise(bootstrap.returncode != 0, "a ledger has all its rows on one machine")
    require_condition("run on one machine" in bootstrap.stderr, bootstrap.stderr)


def add_node_with_alias(row_node: int) -> tuple[Deployment, int]:
    """Adds a node with a second name of node 1's machine to the row of `row_node`."""
    bind_file("/etc/hosts", "127.0.0.1 localhost ledger-1.test alias.test\n")
    cluster = Deployment([{"host": "ledger-1.test"}, {}, {}], shard_count=6)
    cluster.bootstrap_empty_ledger()
    rows = {entry["id"]: entry["row"] for entry in cluster.get_status()["nodes"]}
    return cluster, cluster.add_node(host="alias.test", row=rows[row_node])


def wait_for_exit_or_replica(cluster: Deployment, node: int) -> bool:
    """Returns whether `node` has a replica."""
    process = cluster.processes[node]
    wait_until(
        lambda: process.poll() is not None or cluster.get_node_status(node).get("replica_count"),
        120,
        f"node {node} to exit or to get a replica",
    )
    return process.poll() is None


def test_added_node_exits_on_the_machine_of_another_row():
    cluster, node = add_node_with_alias(row_node=2)
    for _ in range(2):
        cluster.start_nodes(node)
        check_promise(not wait_for_exit_or_replica(cluster, node), "two rows share a machine")
    require_condition("also runs node 1" in cluster.read_log(node), cluster.read_log(node))


def test_added_node_starts_on_the_machine_of_its_own_row():
    cluster, node = add_node_with_alias(row_node=1)
    cluster.start_nodes(node)
    check_promise(wait_for_exit_or_replica(cluster, node), cluster.read_log(node))


@pytest.mark.known_bug("safety-2")
def test_added_node_gets_no_replica_on_the_machine_of_a_stopped_node_of_another_row():
    cluster, node = add_node_with_alias(row_node=2)
    cluster.stop_nodes(1)
    cluster.start_nodes(node)
    wait_until(lambda: "listening" in cluster.read_log(node), 60, "the added node to listen")
    cluster.start_nodes(1)
    wait_until(lambda: cluster.get_status().get("shared_host_nodes") == [1, node], 60, "a report")
    has_replica = poll_until(lambda: cluster.get_node_status(node).get("replica_count"), 120)
    check_promise(not has_replica, "two rows share a machine")


def test_bootstrap_waits_for_live_nodes_that_are_starting():
    """Slow fsyncs prolong the start of node 3."""
    cluster = Deployment([{}] * 3)
    cluster.node_prefixes[3] = format_fsync_delay_prefix(1000)
    cluster.start_nodes(1, 2, 3)
    wait_until(lambda: all(cluster.is_ok("/livez", node) for node in (1, 2, 3)), 60, "/livez", 0.01)
    bootstrap = cluster.run_command("bootstrap", "--timeout", "60s", check=False)
    check_success(bootstrap, "must be running")
