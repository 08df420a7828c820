"""Replays `export payments`, and checks the rules of holds, settlements and daily limits."""

import itertools
import math
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any

from harness.checks import check_promise

Record = dict[str, Any]
DAY_SECONDS = 86_400


def parse_time(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


@dataclass
class Account:
    """`limits` has the fields of `create_account`, with integer values."""

    limits: dict[str, int]
    balance: int = 0
    held: int = 0
    day: int = 0
    usage: Counter[str] = field(default_factory=Counter)

    def compute_day(self, time: float) -> int:
        return int(time + self.limits.get("utc_offset_seconds", 0)) // DAY_SECONDS

    def advance_day(self, time: float) -> None:
        if self.compute_day(time) > self.day:
            self.day, self.usage = self.compute_day(time), Counter()


@dataclass
class ParentLeg:
    source: str
    payer: str
    remainder: int
    # The remainder after each settlement, with that settlement's block.
    history: list[tuple[int, int]] = field(default_factory=list)

    def subtract_amount(self, amount: int, record: Record) -> None:
        check_promise(amount <= self.remainder, f"{record} exceeds remainder {self.remainder}")
        self.remainder -= amount
        self.history.append((record["block"], self.remainder))

    def find_remainder(self, block: int) -> int:
        return min(remainder for end_block, remainder in self.history if end_block <= block)


class WalletModel:
    """The legs of each payment must have distinct payees, and no limit but a freeze may change."""

    def __init__(self, limits: dict[str, dict[str, int]], records: Iterable[Record]) -> None:
        self.accounts = {account: Account(values) for account, values in limits.items()}
        self.records: dict[str, Record] = {}
        self.parents: dict[str, list[ParentLeg]] = {}
        self.block_times: dict[int, float] = {}
        for block, block_records in itertools.groupby(records, lambda record: record["block"]):
            self.apply_block(block, list(block_records))

    def apply_block(self, block: int, records: list[Record]) -> None:
        time = self.block_times[block] = parse_time(records[0]["timestamp"])
        for account in self.accounts.values():
            account.advance_day(time)
        for record in records:
            check_promise(record["id"] not in self.records, f"second outcome: {record}")
            self.records[record["id"]] = record
        commits = [record for record in records if record["status"] == "committed"]
        for record in commits:
            self.apply_commit(record, time)
        # Released funds and allowances are usable only from the next block.
        self.check_limits(block)
        for record in commits:
            if "released_amount" in record:
                self.release_funds(record)

    def check_limits(self, block: int) -> None:
        for account in self.accounts.values():
            limits = account.limits
            is_valid = (
                account.balance - account.held >= limits.get("floor", 0)
                and account.balance <= limits.get("ceiling", math.inf)
                and all(used <= limits.get(name, math.inf) for name, used in account.usage.items())
            )
            check_promise(is_valid, f"block {block} exceeds a limit of {account}")

    def apply_commit(self, record: Record, time: float) -> None:
        legs = [(leg["from"], leg["to"], int(leg["amount"])) for leg in record.get("legs", [])]
        debits = [(source, amount) for source, _, amount in legs]
        credits = [(payee, amount) for _, payee, amount in legs]
        payers = [source for source, _, _ in legs]
        for source, payee, amount in legs:
            self.accounts[source].balance -= amount
            self.accounts[payee].balance += amount
        parent_id = record.get("settled_payment_id", "")
        if expiry := self.records.get(parent_id, {}).get("expires_at"):
            is_due = time >= parse_time(expiry)
            check_promise(is_due == (record["type"] == "expiry"), f"{record}: expiry is {expiry}")
        match record.get("settlement_type", record["type"]):
            case "mint":
                self.accounts[record["to"]].balance += int(record["amount"])
                credits = [(record["to"], int(record["amount"]))]
            case "hold":
                source, amount = record["from"], int(record["amount"])
                self.accounts[source].held += amount
                debits = [(source, amount)]
                self.parents[record["id"]] = [ParentLeg(source, source, amount, [(0, amount)])]
            case "capture":
                parent_leg = self.subtract_leg(record, legs[0][0], legs[0][2])
                payers[0] = parent_leg.payer
                if expiry:
                    self.accounts[parent_leg.source].held -= debits.pop(0)[1]
            case "refund":
                for source, payee, amount in legs:
                    payer = self.subtract_leg(record, source, amount).payer
                    check_promise(payee == payer, f"{record} does not pay {payer}")
                debits, credits, payers = [], [], [payee for _, payee, _ in legs]
        if legs:
            self.parents[record["id"]] = [
                ParentLeg(payee, payer, remainder, [(0, remainder)])
                for (_, payee, amount), payer in zip(legs, payers, strict=True)
                for remainder in [0 if payee == payer else amount]
            ]
        for side, postings in [("debit", debits), ("credit", credits)]:
            for account, amount in postings:
                self.accounts[account].usage[f"{side}_cap_per_day"] += amount
            for account in {account for account, _ in postings}:
                self.accounts[account].usage[f"{side}_count_per_day"] += 1

    def subtract_leg(self, record: Record, source: str, amount: int) -> ParentLeg:
        (leg,) = (leg for leg in self.parents[record["settled_payment_id"]] if leg.source == source)
        leg.subtract_amount(amount, record)
        return leg

    def release_funds(self, record: Record) -> None:
        hold, amount = self.records[record["settled_payment_id"]], int(record["released_amount"])
        self.subtract_leg(record, hold["from"], amount)
        account = self.accounts[hold["from"]]
        account.held -= amount
        if account.compute_day(parse_time(hold["timestamp"])) == account.day:
            account.usage["debit_cap_per_day"] -= amount
