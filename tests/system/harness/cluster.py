"""The clients' view of a cluster: commands, HTTP requests and status."""

import contextlib
import csv
import http.client
import json
import re
import time
import uuid
from collections import Counter
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

from harness.checks import poll_until, require_condition, wait_until
from harness.operations import Operation, build_accounts
from harness.programs import (
    BINARY,
    CommandResult,
    Process,
    allocate_port,
    resolve_path,
    run_program,
    start_program,
)

# A node ID, or the name of another HTTP server.
Server = int | str
OVERDRAFT_FLOOR = str(-(10**15))


class Cluster:
    def __init__(self, name: str) -> None:
        self.directory = resolve_path(name)
        self.http_ports: dict[Server, int] = {}
        self.token = ""
        self.client_prefix: list[object] = []

    def get_profile(self, name: str = "admin") -> Path:
        return self.directory / f"{name}.toml"

    def get_url(self, node: Server) -> str:
        return f"http://127.0.0.1:{self.http_ports[node]}"

    def get_data_directory(self, node: int) -> Path:
        return self.directory / f"node-{node}" / "data"

    def format_command(self, arguments: Sequence[object], profile: str = "admin") -> list[object]:
        return [*self.client_prefix, BINARY, "--profile", self.get_profile(profile), *arguments]

    def run_command(
        self, *arguments: object, profile: str = "admin", **options: Any
    ) -> CommandResult:
        return run_program(*self.format_command(arguments, profile), cwd=self.directory, **options)

    def run_json_command(self, *arguments: object) -> Any:
        return json.loads(self.run_command("--json", *arguments).stdout)

    def start_command(self, *arguments: object, profile: str = "admin", **options: Any) -> Process:
        return start_program(*self.format_command(arguments, profile), **options)

    def get_status(self) -> dict[str, Any]:
        output = self.run_command("status", "--json", "--timeout", "2s", check=False).stdout
        status: dict[str, Any] = json.loads(output or "{}")
        return {"state": "no_status", "waiting_for": [], "nodes": []} | status

    def get_node_status(self, node: int) -> dict[str, Any]:
        statuses = {entry["id"]: entry.get("status") for entry in self.get_status()["nodes"]}
        return statuses.get(node) or {}

    def wait_for_healthy_state(self, timeout: float = 90) -> None:
        wait_until(lambda: self.get_status()["state"] == "healthy", timeout, "the state healthy")

    def create_token(self, name: str, role: str, *options: object) -> str:
        arguments = ["token", "create", "--name", name, "--role", role, *options]
        return self.run_command(*arguments).stdout.strip()

    def issue_server_certificate(self, name: str) -> None:
        """Writes the profile `name`, for a gateway or an indexer on loopback."""
        options = ["--name", name, "--role", "admin", "--host", "127.0.0.1"]
        self.run_command("certificate", "issue", *options)

    def start_gateway(self, *options: object) -> Process:
        """Starts a separate gateway, which requests address as the node "gateway"."""
        port = self.http_ports["gateway"] = allocate_port()
        process = self.start_command("gateway", "--listen", f"127.0.0.1:{port}", *options)
        wait_until(lambda: self.try_commit("gateway"), 30, "a commit through the gateway")
        return process

    def send_request(
        self,
        path: str,
        body: object = None,
        *,
        node: Server = 1,
        method: str | None = None,
        token: str | None = None,
        key: str | None = None,
        wait_seconds: float | None = None,
        timeout: float = 90,
    ) -> tuple[int, Any]:
        """Returns the status, which is 0 without a reply, and the decoded JSON or the text."""
        headers = {"Authorization": f"Bearer {token or self.token}"}
        headers |= {"Idempotency-Key": key} if key else {}
        headers |= {"Prefer": f"wait={wait_seconds}"} if wait_seconds else {}
        text = body if body is None or isinstance(body, str) else json.dumps(body)
        connection = http.client.HTTPConnection("127.0.0.1", self.http_ports[node], timeout=timeout)
        try:
            with contextlib.closing(connection):
                connection.request(
                    method or ("GET" if body is None else "POST"), path, text, headers
                )
                response = connection.getresponse()
                reply = response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        return response.status, json.loads(reply) if reply.startswith("{") else reply

    def measure_request(self, path: str, body: object = None, **options: Any) -> tuple[int, float]:
        """Returns the status and the latency in seconds."""
        start_time = time.monotonic()
        status, _ = self.send_request(path, body, **options)
        return status, time.monotonic() - start_time

    def fetch_json(self, path: str, body: object = None, **options: Any) -> Any:
        status, reply = self.send_request(path, body, **options)
        require_condition(status == 200, f"{path}: expected status 200, got {status} {reply}")
        return reply

    def is_ok(self, path: str, node: Server = 1, timeout: float = 30) -> bool:
        return self.send_request(path, node=node, timeout=timeout)[0] == 200

    def fetch_metrics(self, node: int) -> Counter[str]:
        """Returns each metric's sum over its labels, without the prefix `mergeledger_`."""
        text = self.send_request("/metrics", node=node, timeout=3)[1]
        metrics: Counter[str] = Counter()
        for name, value in re.findall(r"(?m)^mergeledger_(\w+)(?:\{.*\})? (\S+)$", text):
            metrics[name] += int(float(value))
        return metrics

    def submit_operations(self, operations: list[Operation], **options: Any) -> list[Any]:
        reply = self.fetch_json("/v1/operations", {"operations": operations}, **options)
        return list(reply["results"])

    def commit_operations(self, operations: list[Operation], **options: Any) -> list[Any]:
        results = self.submit_operations(operations, **options)
        for result in results:
            require_condition(result["status"] == "committed", f"expected a commit, got {result}")
        return results

    def create_accounts(self, *accounts: int, **fields: object) -> None:
        self.commit_operations(build_accounts(accounts, **fields))

    def import_accounts(self, accounts: Iterable[int], **columns: object) -> None:
        """Gives each account the same values of `columns`."""
        rows: list[list[object]] = [
            ["id", "asset", *columns],
            *([account, "XTS", *columns.values()] for account in accounts),
        ]
        path = resolve_path("accounts.csv")
        with path.open("w") as file:
            csv.writer(file).writerows(rows)
        total = (len(rows) - 1) * int(str(columns.get("opening_balance", 0)))
        self.run_command("import", "accounts", path, "--expected-total", total)

    def try_commit(self, node: Server, timeout: float = 5) -> bool:
        """Returns whether the creation of a new account commits through `node`."""
        operations = build_accounts([uuid.uuid4().int >> 66], id=str(uuid.uuid4()))
        body = {"operations": operations}
        status, reply = self.send_request("/v1/operations", body, node=node, timeout=timeout)
        return status == 200 and reply["results"][0]["status"] == "committed"

    def poll_for_commit(
        self, nodes: Sequence[Server], timeout: float, attempt_timeout: float = 2
    ) -> bool:
        def try_nodes() -> bool:
            return any(self.try_commit(node, attempt_timeout) for node in nodes)

        return bool(poll_until(try_nodes, timeout))

    def try_mint(self, account: int, *options: object) -> CommandResult:
        arguments = ["mint", "--to", account, "--amount", 1, "--asset", 1, *options]
        return self.run_command(*arguments, check=False)
