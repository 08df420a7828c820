"""Per-block caps with early cuts, across faults, changes of the setting and restores."""

import contextlib
import itertools
import json
import random
import threading
import time
import uuid
from collections import Counter, defaultdict
from datetime import UTC, datetime, timedelta

import pytest

from harness.checks import check_promise, format_result, require_condition
from harness.deployment import Deployment
from harness.local_cluster import start_local_cluster
from harness.node_faults import inject_fault
from harness.operations import build_accounts, build_operation
from harness.programs import resolve_path, start_thread
from harness.wallet_load import WalletLoad, build_leg

WINDOW = timedelta(milliseconds=200)
CAP = 300
FLOOR = -(10**12)
LIMITS = {"floor": FLOOR, "debit_cap_per_block": CAP, "credit_cap_per_block": CAP}
UNCAPPED_ACCOUNT = "5"
PARTITION_COUNT = 2
KEY_NAMESPACE = uuid.UUID("6d657267-656c-4564-a765-722d69647331")


class CapLoad(WalletLoad):
    """Each payment is between `UNCAPPED_ACCOUNT` and one of the accounts 1 to 4."""

    def __init__(self, cluster):
        self.cluster, self.parents, self.answers, self.unknown_operations = cluster, [], [], []
        accounts = build_accounts(range(1, 5), **LIMITS)
        cluster.commit_operations(accounts + build_accounts([int(UNCAPPED_ACCOUNT)], floor=FLOOR))

    def create_operation(self):
        account, amount = str(random.randint(1, 4)), random.randint(1, 60)
        source, payee = random.sample([account, UNCAPPED_ACCOUNT], 2)
        choice = random.random()
        if choice < 0.1 and self.answers:
            return random.choice(self.answers[-random.choice([50, len(self.answers)]) :])[0]
        if choice < 0.12:
            return build_operation("update_account", account=account, **LIMITS)
        if choice < 0.2:
            fields = {"from": account, "amount": str(amount), "expires_in_seconds": 3600}
            return build_operation("hold", asset=1, **fields)
        if choice < 0.25:
            fields = {"from": source, "to": payee, "max_amount": str(amount)}
            return build_operation("sweep", asset=1, **fields)
        operation = build_operation("transfer", legs=[build_leg(source, payee, amount)])
        return operation | ({"id": f"order-{random.getrandbits(64)}"} if choice < 0.5 else {})

    def check_ledger(self):
        export = self.cluster.run_command("--json", "export", "payments").stdout
        records = [json.loads(line) for line in export.splitlines()]
        windows = defaultdict(list)
        for record in records:
            age = datetime.fromisoformat(record["timestamp"]) - datetime.fromtimestamp(0, UTC)
            windows[age // WINDOW].append(record)
        for window_records in windows.values():
            check_window(window_records)
        shared_count = sum(len({it["block"] for it in rows}) > 1 for rows in windows.values())
        reasons = Counter(record.get("reason") for record in records)
        print(f"{shared_count} of {len(windows)} windows have several blocks: {reasons}")
        require_condition(shared_count and reasons["debit_cap_exceeded"], "no shared cap binds")
        self.check_answers(records)
        self.check_partitions(records)
        self.check_period_close(records)
        audit = self.cluster.run_command("audit", "--from-block", 1, check=False)
        check_promise(audit.returncode == 0, format_result(audit))

    def check_answers(self, records):
        outcomes = {record["id"]: get_outcome(record) for record in records}
        check_promise(len(outcomes) == len(records), "the export has an ID twice")
        for operation, result in self.answers:
            expected = outcomes.get(convert_to_uuid(operation["id"]))
            check_promise(get_outcome(result) == expected, f"expected {expected}, got {result}")

    def check_partitions(self, records):
        feed_ids = Counter()
        for partition in range(PARTITION_COUNT):
            path = f"/v1/feed?partition={partition}&partition_count={PARTITION_COUNT}&limit=997"
            page = self.cluster.fetch_json(path)
            while page["operations"]:
                feed_ids.update(operation["id"] for operation in page["operations"])
                node = random.choice(list(self.cluster.http_ports))
                page = self.cluster.fetch_json(f"{path}&cursor={page['next_cursor']}", node=node)
        export_ids = Counter(record["id"] for record in records)
        message = f"extra in the feed: {feed_ids - export_ids}; missing: {export_ids - feed_ids}"
        check_promise(feed_ids == export_ids, message[:900])

    def check_period_close(self, records):
        start, end = (records[len(records) * index // 4]["timestamp"] for index in (1, 3))
        sums = defaultdict(Counter)
        for record in records:
            if record["status"] != "committed" or record["type"] == "hold":
                continue
            for leg in list_legs(record) if record["timestamp"] < end else []:
                for field, column, sign in [("from", "debits", -1), ("to", "credits", 1)]:
                    amount, account = int(leg["amount"]), sums[leg[field]]
                    account["closing_balance"] += sign * amount
                    if record["timestamp"] < start:
                        account["opening_balance"] += sign * amount
                    else:
                        account[column] += amount
        options = ["--from-time", start, "--to-time", end]
        export = self.cluster.run_command("--json", "export", "balances", *options).stdout
        columns = ["opening_balance", "debits", "credits", "closing_balance"]
        rows = map(json.loads, export.splitlines())
        actual = {row["id"]: Counter({it: int(row[it]) for it in columns}) for row in rows}
        check_promise(actual == sums, f"expected {sums}, got {actual}")


def convert_to_uuid(operation_id):
    is_key = operation_id.startswith("order-")
    return str(uuid.uuid5(KEY_NAMESPACE, operation_id)) if is_key else operation_id


def get_outcome(record):
    return [record.get(field) for field in ("status", "block", "reason")]


def list_legs(record):
    """A hold's leg has no payee, and a refused sweep has no leg."""
    return record.get("legs") or ([record] if record.get("amount") else [])


def check_window(records):
    """Checks that no cap is exceeded, and that each refusal exceeds what its block leaves."""
    usage = Counter()
    for _, block_records in itertools.groupby(records, lambda record: record["block"]):
        for record in sorted(block_records, key=lambda record: record["status"] == "refused"):
            for leg in list_legs(record):
                is_debit = leg["from"] != UNCAPPED_ACCOUNT
                key = (leg["from" if is_debit else "to"], is_debit)
                total = usage[key] + int(leg["amount"])
                is_commit = record["status"] == "committed"
                check_promise(is_commit == (total <= CAP), f"{record} needs {total} of {CAP}")
                usage[key] = total if is_commit else usage[key]


@contextlib.contextmanager
def change_setting_repeatedly(cluster):
    stop_event = threading.Event()

    def change_setting():
        while not stop_event.wait(random.random()):
            interval = random.choice(["5ms", "5ms", "20ms", "200ms"])
            cluster.run_command("cluster", "set", "--min-block-interval", interval, check=False)

    thread = start_thread(change_setting)
    yield
    stop_event.set()
    thread.join()


@pytest.mark.resources(seconds=80)
def test_window_caps_are_exact_across_faults_and_changes_of_the_setting():
    cluster = Deployment([{}] * 3, shard_count=4, min_block_interval="5ms")
    cluster.bootstrap_ledger()
    load = CapLoad(cluster)
    with load.run_callers(), change_setting_repeatedly(cluster):
        for fault in ["kill", "pause", "empty", "kill_all", "pause", "kill"]:
            time.sleep(3)
            inject_fault(cluster, fault)
    load.check_ledger()
    for node, process in cluster.processes.items():
        check_promise(process.poll() is None, f"node {node}: {cluster.read_log(node)[-900:]}")


@pytest.mark.resources(seconds=60)
def test_window_caps_are_exact_across_restores_into_other_shard_counts():
    def start_cluster(shard_count, *options):
        options += ("--nodes=1", "--workers=2", "--min-block-interval=5ms", "--shards", shard_count)
        archive = resolve_path(f"archive-{shard_count}")
        return start_local_cluster("--archive", archive, *options, name=f"ledger-{shard_count}")

    load = CapLoad(start_cluster(3))
    for old_count, new_count in [(3, 7), (7, 2)]:
        with load.run_callers(), change_setting_repeatedly(load.cluster):
            time.sleep(2)
            load.cluster.run_command("backup", "create")
            time.sleep(3)
        load.cluster.run_command("backup", "seal")
        load.cluster.stop_nodes()
        archive = resolve_path(f"archive-{old_count}")
        load.cluster = start_cluster(new_count, "--restore-from", archive)
    with load.run_callers():
        time.sleep(3)
    load.check_ledger()
