"""Builds operations of the HTTP API, all of asset 1."""

import random
import time
import uuid
from collections.abc import Iterable
from typing import Any

Operation = dict[str, Any]


def format_id(value: int) -> str:
    return str(uuid.UUID(int=value))


def create_uuid7() -> str:
    random_bits = random.getrandbits(12) << 64 | random.getrandbits(62)
    return format_id(int(time.time() * 1000) << 80 | 7 << 76 | 2 << 62 | random_bits)


def build_operation(operation_type: str, **fields: object) -> Operation:
    return {"id": create_uuid7(), "type": operation_type, **fields}


def build_accounts(accounts: Iterable[int], **fields: object) -> list[Operation]:
    return [
        build_operation("create_account", account=str(account), asset=1, **fields)
        for account in accounts
    ]


def build_mint(account: int, amount: int, **fields: object) -> Operation:
    return build_operation("mint", to=account, amount=amount, asset=1, **fields)


def build_transfer(source: int, destination: int, **fields: object) -> Operation:
    leg = {"from": str(source), "to": str(destination), "amount": "1", "asset": 1}
    return build_operation("transfer", **leg | fields)


def build_hold(source: int, amount: int, **fields: object) -> Operation:
    hold = {"from": str(source), "amount": str(amount), "asset": 1, "expires_in_seconds": 3600}
    return build_operation("hold", **hold | fields)


def build_daily_cap(amount: int) -> dict[str, object]:
    """Returns the fields of an account whose current day ends in 12 hours."""
    offset_seconds = 43_200 - int(time.time()) % 86_400
    return {"debit_cap_per_day": str(amount), "utc_offset_seconds": offset_seconds}


def build_incompressible_mints(mint_count: int) -> list[Operation]:
    """Returns mints to account 1 whose random references make history grow."""
    return [build_mint(1, 5, reference=str(random.getrandbits(120))) for _ in range(mint_count)]
