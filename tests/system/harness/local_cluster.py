"""Clusters of `mergeledger local start`."""

import json
import os
import signal
from typing import Any
from urllib.parse import urlsplit

from harness.cluster import Cluster
from harness.programs import CommandResult, run_command


class LocalCluster(Cluster):
    def start_nodes(self, *options: object, check: bool = True) -> CommandResult:
        result = run_command("local", "start", "--directory", self.directory, *options, check=check)
        if result.returncode == 0:
            self.load_manifest()
        return result

    def load_manifest(self) -> None:
        self.manifest: dict[str, Any] = json.loads((self.directory / "cluster.json").read_text())
        self.token = self.manifest["token"]
        self.urls = [node["http_url"] for node in self.manifest["nodes"]]
        self.http_ports = {node: urlsplit(url).port for node, url in enumerate(self.urls, 1)}

    def stop_nodes(self) -> None:
        run_command("local", "stop", "--directory", self.directory)

    def get_process_id(self, node: int) -> int:
        return int(self.manifest["nodes"][node - 1]["pid"])

    def signal_nodes(self, signal_number: signal.Signals, *nodes: int) -> None:
        for node in nodes:
            os.kill(self.get_process_id(node), signal_number)


def start_local_cluster(*options: object, name: str = "ledger") -> LocalCluster:
    cluster = LocalCluster(name)
    cluster.start_nodes(*options)
    return cluster
