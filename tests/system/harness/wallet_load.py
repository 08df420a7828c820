"""Random holds, transfers and settlements that race on few parents. Records each answer."""

import contextlib
import json
import random
import threading
import time
import uuid
from collections import Counter
from collections.abc import Iterator
from typing import Any

from harness.checks import (
    BugDetectedError,
    check_promise,
    format_result,
    poll_until,
    require_condition,
)
from harness.cluster import Cluster
from harness.operations import Operation, build_accounts, build_mint, build_operation
from harness.programs import start_thread
from harness.wallet_model import DAY_SECONDS, Record, WalletModel, parse_time

LONG_HOLD_SECONDS = 3600
USAGE_FIELDS = {
    "debit_cap_per_day": "debited_this_day",
    "credit_cap_per_day": "credited_this_day",
    "debit_count_per_day": "debit_count_this_day",
    "credit_count_per_day": "credit_count_this_day",
}


def build_leg(source: str, payee: str, amount: int) -> dict[str, object]:
    return {"from": source, "to": payee, "amount": str(amount), "asset": 1}


def create_limits(account: int) -> dict[str, int]:
    """An odd `account` has its midnight in `5 * account` seconds."""
    seconds_to_midnight = 5 * account if account % 2 else DAY_SECONDS // 2
    offset = -int(time.time() + seconds_to_midnight) % DAY_SECONDS
    caps = {"debit_cap_per_day": 6000, "credit_cap_per_day": 7000}
    counts = {"debit_count_per_day": 120, "credit_count_per_day": 120}
    unreached = dict.fromkeys(USAGE_FIELDS, 10**9)
    limits = [caps, counts, {"ceiling": 2500}, {"floor": -(10**9)}, {}][account % 5]
    return unreached | limits | {"utc_offset_seconds": offset}


class WalletLoad:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.limits = {str(account): create_limits(account) for account in range(1, 16)}
        # The ID and the request of each commit that can be settled.
        self.parents: list[tuple[str, Operation]] = []
        self.answers: list[tuple[Operation, Record]] = []
        self.unknown_operations: list[Operation] = []
        for account, limits in self.limits.items():
            cluster.commit_operations(build_accounts([int(account)], **limits))
        cluster.commit_operations([build_mint(int(account), 2000) for account in self.limits])

    def create_operation(self) -> Operation:
        source, payee, third = random.sample(list(self.limits), 3)
        amount, choice = random.randint(20, 200), random.random()
        if choice < 0.15 or not self.parents:
            seconds = random.choice([1, 1, 2, 2, 5, LONG_HOLD_SECONDS])
            fields = {"from": source, "amount": str(amount), "expires_in_seconds": seconds}
            return build_operation("hold", asset=1, **fields)
        if choice < 0.22:
            legs = [build_leg(source, payee, amount), build_leg(payee, third, 7)]
            return build_operation("transfer", legs=legs[: random.randint(1, 2)])
        if choice < 0.23:
            flags = {name: random.random() < 0.1 for name in ("debits_frozen", "credits_frozen")}
            return build_operation("update_account", account=source, **flags)
        if choice < 0.33:
            return random.choice(self.answers[-random.choice([50, len(self.answers)]) :])[0]
        return self.create_settlement(payee, third)

    def create_settlement(self, payee: str, fee_payee: str) -> Operation:
        recent_count = random.choice([5, 20, 300, len(self.parents)])
        parent_id, parent = random.choice(self.parents[-recent_count:])
        is_hold, choice = parent["type"] == "hold", random.random()
        portion = {"amount": str(random.randint(1, 60))} if random.random() < 0.85 else {}
        key = {"key": str(uuid.uuid4())}
        if is_hold and choice < 0.1:
            return key | {"type": "void", "hold_id": parent_id}
        if choice < (0.25 if is_hold else 0.8):
            legs = {"legs": [{"leg": 0, **portion}]} if portion else {}
            return {**key, "type": "refund", "payment_id": parent_id, **legs}
        capture: Operation = key | portion | {"type": "capture", "hold_id": parent_id, "to": payee}
        capture |= {"release_remainder": random.random() < 0.15} if is_hold else {"leg": 0}
        if random.random() < 0.3:
            capture["extra_legs"] = [build_leg(payee, fee_payee, 2)]
        return capture

    def submit_operations(self, operations: list[Operation], timeout: float) -> None:
        node, body = random.choice(list(self.cluster.http_ports)), {"operations": operations}
        status, reply = self.cluster.send_request(
            "/v1/operations", body, node=node, timeout=timeout
        )
        results = reply["results"] if status == 200 else [{"status": "unknown"}] * len(operations)
        for operation, result in zip(operations, results, strict=True):
            if result["status"] == "unknown":
                self.unknown_operations.append(operation)
                continue
            self.answers.append((operation, result))
            is_parent = operation["type"] in ("hold", "transfer", "capture")
            if is_parent and result["status"] == "committed" and not result.get("replayed"):
                self.parents.append((result["id"] or result["settlement_id"], operation))

    @contextlib.contextmanager
    def run_callers(self) -> Iterator[None]:
        """Resolves every unknown outcome at the end."""
        stop_event = threading.Event()

        def run_caller() -> None:
            while not stop_event.wait(0.05):
                self.submit_operations([self.create_operation() for _ in range(20)], 2)

        threads = [start_thread(run_caller) for _ in range(5)]
        yield
        require_condition(all(thread.is_alive() for thread in threads), "a caller has failed")
        stop_event.set()
        for thread in threads:
            thread.join()
        deadline = time.monotonic() + 90
        while operations := self.unknown_operations[:1000]:
            check_promise(time.monotonic() < deadline, f"no outcome in 90 s: {operations[0]}")
            del self.unknown_operations[:1000]
            self.submit_operations(operations, 40)

    def replay_export(self) -> WalletModel | None:
        """Returns None while a hold with a duration below `LONG_HOLD_SECONDS` is open."""
        export = self.cluster.run_command("--json", "export", "payments").stdout
        model = WalletModel(self.limits, map(json.loads, export.splitlines()))
        for parent_id, legs in model.parents.items():
            seconds = model.records[parent_id].get("expires_in_seconds", LONG_HOLD_SECONDS)
            if seconds < LONG_HOLD_SECONDS and legs[0].remainder:
                return None
        return model

    def check_ledger(self) -> None:
        """Checks the export, each answer and the accounts, once the short holds have expired."""
        model = poll_until(self.replay_export, 60, 3)
        if model is None:
            raise BugDetectedError("a hold of at most 5 s is still open after 60 s")
        read_time = time.time()
        accounts = self.cluster.fetch_json(f"/v1/accounts?ids={','.join(self.limits)}")
        settlements = {record.get("key"): record for record in model.records.values()}
        for operation, result in self.answers:
            record = model.records.get(operation.get("id", ""))
            check_answer(
                model, operation, result, settlements.get(operation.get("key", ""), record)
            )
        for account in accounts["accounts"]:
            check_account(model, account, read_time)
        self.check_remainders(model)
        audit = self.cluster.run_command("audit", "--from-block", 1, check=False)
        check_promise(audit.returncode == 0, format_result(audit))
        print(Counter((it["type"], result.get("reason")) for it, result in self.answers))

    def check_remainders(self, model: WalletModel) -> None:
        for parent_id, _ in random.choices(self.parents, k=100):
            reply = self.cluster.fetch_json(f"/v1/payments/{parent_id}/settlements")
            actual = [int(leg["remainder"]) for leg in reply["legs"]]
            expected = [leg.remainder for leg in model.parents[parent_id]]
            check_promise(actual == expected, f"{parent_id}: expected {expected}, got {reply}")


def check_answer(
    model: WalletModel, operation: Operation, result: Record, record: Record | None
) -> None:
    message = f"{operation} got {result}, and the export has {record}"
    parent_id = operation.get("hold_id") or operation.get("payment_id", "")
    if result["status"] == "invalid":
        source = model.parents[parent_id][0].source
        check_promise(operation.get("to") == source and record is None, message)
    elif result.get("reason") == "exceeds_payment":
        amount = int(operation.get("legs", [operation])[0].get("amount", 1))
        remainder = model.parents[parent_id][0].find_remainder(result["block"])
        check_promise(remainder < amount, f"{message}; the remainder is {remainder}")
        check_promise(record is None, message)
    elif result.get("reason") == "hold_expired":
        expiry = parse_time(model.records[parent_id]["expires_at"])
        is_due = model.block_times.get(result["block"], expiry) >= expiry
        check_promise(is_due and record is None, message)
    else:
        fields = ("status", "block", "reason")
        check_promise(record and all(record.get(it) == result.get(it) for it in fields), message)


def check_account(model: WalletModel, actual: dict[str, Any], read_time: float) -> None:
    account = model.accounts[actual["id"]]
    expected = {"balance": account.balance, "held": account.held}
    # A read does not name its block's time, so usage is unknown just after midnight.
    if account.compute_day(time.time()) == account.compute_day(read_time - 30):
        account.advance_day(read_time)
        expected |= {name: account.usage[limit] for limit, name in USAGE_FIELDS.items()}
    is_equal = all(int(actual[name]) == value for name, value in expected.items())
    check_promise(is_equal, f"expected {expected}, got {actual}")
