"""Network faults, all within the test's network namespace."""

import contextlib
import json
import socket
import sys
from collections.abc import Callable, Iterable
from pathlib import Path

from harness.checks import wait_until
from harness.deployment import Deployment, get_group_id
from harness.programs import read_log, run_program, start_program, start_thread

# Receives the source socket, the destination socket and the data. Returns whether to continue.
Forwarder = Callable[[socket.socket, socket.socket, bytes], bool]


def run_nft(script: str) -> None:
    run_program("nft", "-f", "-", input=script)


def reject_connections(group_id: int, ports: Iterable[int]) -> None:
    """Resets the connections to `ports` of the processes that run with `group_id`."""
    run_nft(f"""table inet rejections {{
        chain output {{
            type filter hook output priority 0
            meta skgid {group_id} tcp dport {{ {", ".join(map(str, ports))} }} reject with tcp reset
        }}
    }}""")


def limit_reply_bandwidth(group_id: int, megabits_per_second: int) -> None:
    """Limits what the processes that run with `group_id` receive on their connections."""
    run_program("ip", "link", "set", "lo", "mtu", 1500, "gso_max_segs", 1)
    run_nft(f"""table ip shaping {{
        chain output {{
            type filter hook output priority 0
            meta skgid {group_id} ct mark set 1
            ct mark 1 ct direction reply meta priority set 1:1
        }}
    }}""")
    commands = f"""qdisc add dev lo root handle 1: htb
        class add dev lo parent 1: classid 1:1 htb rate {megabits_per_second}mbit quantum 1500
        qdisc add dev lo parent 1:1 handle 2: bfifo limit 100000"""
    run_program("tc", "-batch", "-", input=commands)


class Firewall:
    """Cuts links between nodes. It must exist before they connect, to mark each dialer."""

    def __init__(self, cluster: Deployment) -> None:
        self.cluster = cluster
        marks = ", ".join(f"{get_group_id(node)} : {node}" for node in range(1, 17))
        run_nft(f"""table inet links {{
            chain input {{ type filter hook input priority 0; }}
            chain output {{
                type filter hook output priority 0
                ct state new ct mark set meta skgid map {{ {marks} }}
            }}
        }}""")

    def block_packets(self, directions: Iterable[tuple[int, int]], action: str = "drop") -> None:
        """Applies `action` to the packets of each (sender, receiver), whichever of them dialed."""
        ports = self.cluster.ports
        run_nft(
            "".join(
                f"add rule inet links input ct mark {sender} tcp dport {ports[receiver]} {action}\n"
                f"add rule inet links input ct mark {receiver} tcp sport {ports[sender]} {action}\n"
                for sender, receiver in directions
            )
        )

    def cut_links(self, node: int, peers: Iterable[int], action: str = "drop") -> None:
        self.block_packets(
            [pair for peer in peers for pair in [(node, peer), (peer, node)]], action
        )

    def reset_links(self, node: int, peers: Iterable[int]) -> None:
        """Closes the connections, and refuses new ones."""
        self.cut_links(node, peers, "reject with tcp reset")

    def restore_links(self) -> None:
        run_nft("flush chain inet links input")


def forward_data(_source: socket.socket, destination: socket.socket, data: bytes) -> bool:
    destination.sendall(data)
    return True


def start_proxy(
    server_port: int,
    forward_request: Forwarder = forward_data,
    forward_reply: Forwarder = forward_data,
) -> int:
    """Returns the proxy's port."""
    listener = socket.create_server(("127.0.0.1", 0))

    def copy_stream(source: socket.socket, destination: socket.socket, forward: Forwarder) -> None:
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while (data := source.recv(1 << 16)) and forward(source, destination, data):
                pass
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_WR)

    def accept_connections() -> None:
        while True:
            client, _ = listener.accept()
            try:
                server = socket.create_connection(("127.0.0.1", server_port))
            except OSError:
                client.close()
                continue
            start_thread(copy_stream, client, server, forward_request)
            start_thread(copy_stream, server, client, forward_reply)

    start_thread(accept_connections)
    return int(listener.getsockname()[1])


def start_distant_host(
    near_ports: Iterable[int], distant_ports: Iterable[int], round_trip_seconds: float
) -> list[object]:
    """Returns a command prefix that runs a program in a second network namespace.

    Relays make `near_ports` reachable from there, and `distant_ports` from here.
    """
    near_sockets = {port: f"relay-{port}" for port in near_ports}
    distant_sockets = {port: f"relay-{port}" for port in distant_ports}
    routes = [*near_sockets.items(), *((path, port) for port, path in distant_sockets.items())]
    relay = [sys.executable, "-u", Path(__file__).with_name("relay.py")]
    reverse_routes = [(target, source) for source, target in routes]
    start_program(*relay, json.dumps(reverse_routes), 0, log_name="relay")
    prefix = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    delay = round_trip_seconds / 2
    process = start_program(*prefix, *relay, json.dumps(routes), delay, log_name="relay")
    wait_until(lambda: read_log("relay").count("listening") == 2, 20, "the relays")
    return ["nsenter", "--net", "--target", process.pid]


def bind_file(path: str, text: str) -> None:
    """Replaces the content of `path` within the test's mount namespace."""
    replacement = Path(Path(path).name)
    replacement.write_text(text)
    run_program("mount", "--bind", replacement, path)
