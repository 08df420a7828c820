"""A cluster in three regions, whose hosts are network namespaces behind a delaying router."""

import fcntl
import json
import os
import re
import struct
import subprocess
from collections.abc import Iterable, Sequence
from pathlib import Path

from harness.deployment import Deployment
from harness.load import CORES
from harness.programs import TARGET_DIRECTORY, format_cpu_prefix, run_program, start_program

ROUTER_BINARY = Path(
    os.environ.get("DELAY_ROUTER_BINARY", TARGET_DIRECTORY / "debug/examples/delay_router")
).resolve()
ROUND_TRIPS_MILLIS = [[0, 10, 30], [10, 0, 35], [30, 35, 0]]
REGIONS = range(len(ROUND_TRIPS_MILLIS))

# From linux/if_tun.h.
TUNSETIFF, TUNSETOFFLOAD = 0x400454CA, 0x400454D0
IFF_TUN, IFF_NO_PI, IFF_VNET_HDR = 0x1, 0x1000, 0x4000
TUN_F_CSUM, TUN_F_TSO4 = 0x1, 0x2


def format_address(host: int) -> str:
    return f"198.18.0.{host}"


def create_host(host: int) -> tuple[int, list[object]]:
    """Returns the descriptor of the host's TUN device, and the prefix of its commands."""
    holder = start_program(
        "unshare", "--net", "sh", "-c", "echo; exec sleep infinity", stdout=subprocess.PIPE
    )
    assert holder.stdout
    holder.stdout.readline()
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    request = struct.pack("16sH22x", b"wan", IFF_TUN | IFF_NO_PI | IFF_VNET_HDR)
    fcntl.ioctl(descriptor, TUNSETIFF, request)
    fcntl.ioctl(descriptor, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4)
    run_program("ip", "link", "set", "wan", "netns", holder.pid)
    prefix: list[object] = ["nsenter", "--net", "--target", holder.pid]
    commands = f"""link set lo up
        address add {format_address(host)}/24 dev wan
        link set wan mtu 9000 txqueuelen 10000 up"""
    run_program(*prefix, "ip", "-batch", "-", input=commands)
    return descriptor, prefix


class RegionalCluster(Deployment):
    """Each node has one core and one host. Each region has one more host, for callers."""

    def __init__(self, row_regions: Sequence[int], nodes_per_row: int, **settings: object) -> None:
        rows = list(range(len(row_regions))) * nodes_per_row
        self.node_regions = {node: row_regions[row] for node, row in enumerate(rows, 1)}
        self.row_nodes = [
            [node for node, row in enumerate(rows, 1) if row == index]
            for index in range(len(row_regions))
        ]
        self.host_regions = [*self.node_regions.values(), *REGIONS]
        nodes = [
            {"host": format_address(node), "region": f"r{row_regions[row]}", "zone": f"z{row}"}
            for node, row in enumerate(rows, 1)
        ]
        super().__init__(nodes, "deployment", row_count=len(row_regions), **settings)
        hosts = [create_host(host) for host in range(1, len(self.host_regions) + 1)]
        descriptors, prefixes = zip(*hosts, strict=True)
        self.node_prefixes = {
            node: [*prefixes[node - 1], *format_cpu_prefix([CORES[node - 1]])]
            for node in self.node_regions
        }
        shared_cores = format_cpu_prefix(CORES[len(rows) :])
        self.caller_prefixes = [[*prefix, *shared_cores] for prefix in prefixes[len(rows) :]]
        self.select_caller_region(0)
        routes = [
            {"descriptor": descriptor, "delays_micros": self.list_delays_micros(region)}
            for descriptor, region in zip(descriptors, self.host_regions, strict=True)
        ]
        command = [*shared_cores, ROUTER_BINARY, json.dumps(routes)]
        self.router = start_program(*command, stdin=subprocess.PIPE, pass_fds=descriptors)
        self.partitions = [0] * len(hosts)

    def list_delays_micros(self, region: int) -> list[int]:
        return [ROUND_TRIPS_MILLIS[region][other] * 1000 // 2 for other in self.host_regions]

    def select_caller_region(self, region: int) -> None:
        """Commands that start later run in `region`, and prefer its rows."""
        profile = self.get_profile()
        settings = re.sub(r"(?m)^region = .*\n", "", profile.read_text())
        profile.write_text(f'region = "r{region}"\n{settings}')
        self.client_prefix = self.caller_prefixes[region]

    def set_partition(self, hosts: Iterable[int], partition: int) -> None:
        for host in hosts:
            self.partitions[host - 1] = partition
        print(json.dumps(self.partitions), file=self.router.stdin, flush=True)

    def isolate_region(self, region: int) -> None:
        hosts = [host for host, other in enumerate(self.host_regions, 1) if other == region]
        self.set_partition(hosts, len(self.partitions) + region)

    def crash_machines(self, *nodes: int) -> None:
        """Their peers get no reset, as after a power loss."""
        for node in nodes:
            self.set_partition([node], node)
        self.kill_nodes(*nodes)

    def recover_machines(self) -> None:
        """Ends every partition, and starts the nodes that do not run."""
        self.set_partition(range(1, len(self.partitions) + 1), 0)
        self.start_nodes(*(node for node in self.ports if node not in self.processes))
