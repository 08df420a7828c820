"""Clusters of `mergeledger init`, whose nodes are child processes."""

import json
import re
import signal
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

from harness.checks import wait_until
from harness.cluster import Cluster
from harness.isolation import read_kibibytes
from harness.programs import (
    BINARY,
    Process,
    allocate_port,
    read_log,
    resolve_path,
    run_command,
    start_program,
)

Settings = Mapping[str, object]


def get_group_id(node: int) -> int:
    """Each node runs with its own group ID, by which firewall rules select its sockets."""
    return 1000 + node


def format_settings(settings: Settings) -> str:
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items())


class Deployment(Cluster):
    """`nodes` has each node's keys of the topology file, and `settings` the cluster's keys."""

    def __init__(self, nodes: Sequence[Settings], name: str = "deployment", **settings: object):
        super().__init__(name)
        self.ports: dict[int, int] = {}
        self.processes: dict[int, Process] = {}
        self.node_prefixes: dict[int, Sequence[object]] = {}
        self.topology_file = resolve_path(f"{name}.toml")
        tables = [f"[[nodes]]\n{format_settings(self.allocate_node(node))}" for node in nodes]
        defaults = {"archive": "none", "row_count": 1 if len(nodes) < 3 else 3}
        self.topology_file.write_text(format_settings(defaults | settings) + "".join(tables))
        run_command("init", self.topology_file, "--output-directory", self.directory)
        self.token = (self.directory / "admin.token").read_text().strip()

    def allocate_node(self, settings: Settings) -> Settings:
        node = len(self.ports) + 1
        self.ports[node], self.http_ports[node] = allocate_port(), allocate_port()
        ports = {"port": self.ports[node], "http_port": self.http_ports[node]}
        return {"host": "127.0.0.1", "worker_count": 1, **ports, **settings}

    def get_node_file(self, node: int) -> Path:
        return self.directory / f"node-{node}.toml"

    def read_log(self, node: int) -> str:
        return read_log(f"{self.directory}/node-{node}")

    def read_anonymous_memory_mib(self, node: int) -> int:
        return read_kibibytes(f"/proc/{self.processes[node].pid}/status", "RssAnon") // 1024

    def start_nodes(self, *nodes: int, **options: Any) -> None:
        for node in nodes:
            command = [*self.node_prefixes.get(node, []), BINARY, "start", self.get_node_file(node)]
            log_name = f"{self.directory}/node-{node}"
            self.processes[node] = start_program(
                *command, log_name=log_name, group=get_group_id(node), **options
            )

    def signal_nodes(self, signal_number: signal.Signals, *nodes: int) -> None:
        for node in nodes:
            self.processes[node].send_signal(signal_number)

    def stop_nodes(self, *nodes: int, signal_number: signal.Signals = signal.SIGTERM) -> None:
        self.signal_nodes(signal_number, *nodes)
        for node in nodes:
            self.processes.pop(node).wait(60)

    def kill_nodes(self, *nodes: int) -> None:
        self.stop_nodes(*nodes, signal_number=signal.SIGKILL)

    def restart_node(self, node: int) -> None:
        self.stop_nodes(node)
        self.start_nodes(node)

    def bootstrap_empty_ledger(self) -> None:
        """Starts the nodes that do not run, and waits until all serve."""
        self.start_nodes(*(node for node in self.ports if node not in self.processes))
        wait_until(
            lambda: self.run_command("bootstrap", check=False).returncode == 0, 60, "bootstrap"
        )
        self.wait_for_healthy_state()

    def bootstrap_ledger(self) -> None:
        """Also creates asset 1."""
        self.bootstrap_empty_ledger()
        self.run_command("asset", "create", "--id", 1, "--code", "XTS", "--scale", 2)
        wait_until(lambda: self.is_ok("/v1/assets"), 30, "the API of node 1")

    def add_node(self, **settings: object) -> int:
        """Runs `node add` with `settings` as its options, and returns the node's ID."""
        options = self.allocate_node(settings).items()
        node = len(self.ports)
        arguments = (f"--{key.replace('_', '-')}={value}" for key, value in options)
        self.run_command("node", "add", "--id", node, *arguments)
        return node

    def set_seed_addresses(self, nodes: Iterable[int]) -> None:
        addresses = [f"127.0.0.1:{self.ports[node]}" for node in nodes]
        setting, profile = f"seed_addresses = {json.dumps(addresses)}", self.get_profile()
        profile.write_text(re.sub(r"(?s)seed_addresses = \[.*?\]", setting, profile.read_text()))


def create_row_deployment(
    rows: Sequence[int], node_settings: Sequence[Settings] = (), **settings: Any
) -> Deployment:
    """`rows` has each node's row index, and `node_settings` its further keys, if any."""
    nodes = [
        {"zone": f"z{row}", "history_cache_mib": 128, **keys}
        for row, keys in zip(rows, node_settings or [{}] * len(rows), strict=True)
    ]
    return Deployment(nodes, **{"row_count": len(set(rows)), "shard_count": 6, **settings})
