"""Indexers and their ClickHouse server."""

import socket
import threading
import urllib.request

from harness.checks import wait_until
from harness.cluster import Cluster
from harness.network import forward_data, start_proxy
from harness.programs import SOURCE_DIRECTORY, Process, allocate_port, resolve_path, start_program


class ClickHouse:
    def __init__(self) -> None:
        self.port = allocate_port()
        self.start_server()

    def start_server(self) -> None:
        script = SOURCE_DIRECTORY / "scripts/run-clickhouse"
        self.process = start_program(script, resolve_path("clickhouse"), self.port)
        wait_until(self.is_listening, 60, "ClickHouse to listen", 0.02)

    def is_listening(self) -> bool:
        with socket.socket() as connection:
            return connection.connect_ex(("127.0.0.1", self.port)) == 0

    def run_statement(self, statement: str) -> None:
        url = f"http://127.0.0.1:{self.port}/?user=default&password=secret"
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        opener.open(url, statement.encode()).close()

    def start_insert_proxy(self, insert_permission: threading.Event) -> int:
        """Returns the port of a proxy that delays each INSERT until `insert_permission` is set."""

        def forward_request(source: socket.socket, destination: socket.socket, data: bytes) -> bool:
            if b".entries FORMAT Native" in data:
                insert_permission.wait(100)
            return forward_data(source, destination, data)

        return start_proxy(self.port, forward_request)


class Indexer:
    """Uses the ClickHouse server at `clickhouse_port`, or else the SQLite file index.sqlite."""

    def __init__(
        self,
        cluster: Cluster,
        clickhouse_port: int | None = None,
        group: int | None = None,
        clickhouse_host: str = "127.0.0.1",
    ) -> None:
        self.cluster, self.port, self.group = cluster, allocate_port(), group
        self.address = f"127.0.0.1:{self.port}"
        self.store_options = (
            ["--clickhouse", f"http://default:secret@{clickhouse_host}:{clickhouse_port}"]
            if clickhouse_port
            else ["--sqlite", str(resolve_path("index.sqlite"))]
        )
        if not cluster.get_profile("indexer").exists():
            cluster.issue_server_certificate("indexer")
        self.start_process()

    def start_process(self) -> None:
        arguments = ["indexer", "--listen", self.address, *self.store_options]
        self.process: Process = self.cluster.start_command(
            *arguments, profile="indexer", log_name="indexer", group=self.group
        )

    def stop_process(self) -> None:
        self.process.terminate()
        self.process.wait(60)

    def is_registered(self) -> bool:
        status = self.cluster.run_command("status", check=False).stdout
        return f"{self.address}, through block" in status


def is_index_current(cluster: Cluster) -> bool:
    return cluster.is_ok("/v1/payments?reference=1")


def wait_for_index(cluster: Cluster) -> None:
    wait_until(lambda: is_index_current(cluster), 60, "the index to reach the current block", 0.02)
