"""Short faults of a random node, or of all nodes."""

import random
import shutil
import signal
import time

from harness.deployment import Deployment


def inject_fault(cluster: Deployment, fault: str) -> None:
    """`fault` is pause, kill, empty or kill_all. Returns once `cluster` is healthy again."""
    nodes = list(cluster.ports) if fault == "kill_all" else [random.choice(list(cluster.ports))]
    if fault == "pause":
        cluster.signal_nodes(signal.SIGSTOP, *nodes)
        time.sleep(3)
        cluster.signal_nodes(signal.SIGCONT, *nodes)
    else:
        cluster.kill_nodes(*nodes)
        if fault == "empty":
            shutil.rmtree(cluster.get_data_directory(nodes[0]))
        time.sleep(1)
        cluster.start_nodes(*nodes)
    cluster.wait_for_healthy_state()
