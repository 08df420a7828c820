"""A read at any gateway includes each commit that a caller has seen, also during faults."""

import random
import signal
import threading
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.checks import check_promise, poll_until, require_condition
from harness.deployment import Deployment
from harness.indexers import wait_for_index
from harness.node_faults import inject_fault
from harness.operations import build_mint, build_operation
from harness.programs import allocate_port
from harness.wallet_load import build_leg

CALLER_COUNT = 12
PARTITION_COUNT = 2
HOLD_AMOUNT = 1000
PAYER = 1000


class Caller:
    """Only this caller changes `account`, so each read has one correct answer."""

    def __init__(self, cluster, account):
        self.cluster, self.account, self.read_counts = cluster, account, Counter()
        self.entry_ids = []

    def send_request(self, path, body=None):
        node = random.choice(list(self.cluster.http_ports))
        return self.cluster.send_request(path, body, node=node, timeout=5)

    def commit_operation(self, operation):
        def try_commit():
            status, reply = self.send_request("/v1/operations", {"operations": [operation]})
            is_decided = status == 200 and reply["results"][0]["status"] != "unknown"
            return is_decided and reply["results"][0]

        result = poll_until(try_commit, 90, 0.05)
        check_promise(result and result["status"] == "committed", f"{operation} got {result}")
        return result

    def check_read(self, name, path, extract_value, expected):
        status, reply = self.send_request(path)
        if status not in (0, 429, 503):
            is_current = status == 200 and extract_value(reply) == expected
            check_promise(is_current, f"{path}: expected {expected}, got {status} {reply}")
            self.read_counts[name] += 1

    def run_captures(self, stop_event):
        fields = {"from": str(PAYER), "amount": str(HOLD_AMOUNT), "expires_in_seconds": 3600}
        hold_id = self.commit_operation(build_operation("hold", asset=1, **fields))["id"]
        capture = {"type": "capture", "hold_id": hold_id, "to": str(self.account), "amount": "1"}
        remainder = HOLD_AMOUNT
        while not stop_event.is_set():
            if remainder > HOLD_AMOUNT - 200 and random.random() < 0.5:
                result = self.commit_operation(capture | {"key": str(uuid.uuid4())})
                remainder -= 1
            else:
                leg = build_leg(str(PAYER), str(self.account), 1)
                transfer = build_operation("transfer", id=str(uuid.uuid4()), legs=[leg])
                result = self.commit_operation(transfer)
            self.entry_ids.insert(0, result.get("settlement_id") or result["id"])
            self.check_read(*random.choice(self.list_reads(hold_id, remainder, result["block"])))

    def list_reads(self, hold_id, remainder, block):
        account, hold = f"/v1/accounts/{self.account}", f"/v1/payments/{hold_id}"
        balance = str(len(self.entry_ids))
        return [
            ("account", account, lambda it: it["balance"], balance),
            ("payment", f"/v1/payments/{self.entry_ids[0]}", lambda it: it["block"], block),
            ("hold", hold, lambda it: int(it["remainder"]), remainder),
            ("legs", f"{hold}/settlements", lambda it: int(it["legs"][0]["remainder"]), remainder),
            ("balance", f"{account}/balance", lambda it: it["balance"], balance),
            (
                "entries",
                f"{account}/entries?limit=20",
                lambda it: [entry["payment_id"] for entry in it["entries"]],
                self.entry_ids[:20],
            ),
        ]


@pytest.mark.resources(seconds=60)
def test_reads_are_current_across_faults_of_nodes_and_of_partitioned_indexers():
    cluster = Deployment([{}] * 3, shard_count=4, min_block_interval="5ms")
    cluster.bootstrap_ledger()
    cluster.create_accounts(PAYER, *range(CALLER_COUNT))
    cluster.commit_operations([build_mint(PAYER, 10**9)])
    cluster.issue_server_certificate("indexer")

    def start_indexer(partition):
        port = allocate_port()
        options = [f"--listen=127.0.0.1:{port}", f"--sqlite=index-{port}.sqlite"]
        options += [f"--partition={partition}", f"--partition-count={PARTITION_COUNT}"]
        return cluster.start_command("indexer", *options, profile="indexer", log_name="indexer")

    indexers = [start_indexer(partition) for partition in range(PARTITION_COUNT)]
    wait_for_index(cluster)
    callers = [Caller(cluster, account) for account in range(CALLER_COUNT)]
    stop_event = threading.Event()
    with ThreadPoolExecutor(CALLER_COUNT) as pool:
        futures = [pool.submit(caller.run_captures, stop_event) for caller in callers]
        try:
            for step, fault in enumerate(["pause", "kill", "empty", "kill_all", "pause"]):
                partition = step % PARTITION_COUNT
                predecessor, indexers[partition] = indexers[partition], start_indexer(partition)
                time.sleep(2)
                predecessor.send_signal(random.choice([signal.SIGKILL, signal.SIGSTOP]))
                inject_fault(cluster, fault)
        finally:
            stop_event.set()
    for future in futures:
        future.result()
    read_counts = sum((caller.read_counts for caller in callers), Counter())
    require_condition(len(read_counts) == 6, f"a kind of read has no answer: {read_counts}")
    print(read_counts)
