"""Operations. Each gets its ID when it is created, so resending the same object is always safe."""

import os
import re
import time
import uuid
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any, ClassVar, Literal

_ID_NAMESPACE = uuid.UUID("6d657267-656c-4564-a765-722d69647331")
_UUID_PATTERN = re.compile(r"[0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12}")


def generate_id() -> str:
    """Return a UUIDv7. The ledger checks time-ordered IDs for duplicates fastest."""
    milliseconds = f"{time.time_ns() // 1_000_000:012x}"
    random = os.urandom(9).hex()
    return f"{milliseconds[:8]}-{milliseconds[8:]}-7{random[:3]}-8{random[3:6]}-{random[6:]}"


def derive_uuid(operation_id: str) -> str:
    """Return the UUID under which the ledger stores and exports `operation_id`."""
    if _UUID_PATTERN.fullmatch(operation_id):
        return operation_id.lower()
    return str(uuid.uuid5(_ID_NAMESPACE, operation_id))


def _encode_fields(fields: dict[str, Any]) -> dict[str, Any]:
    """Send numbers as strings, so that the gateway sees every digit and validates the value."""
    return {
        name.removesuffix("_account"): (
            value if value is None or isinstance(value, bool) else str(value)
        )
        for name, value in fields.items()
    }


@dataclass(frozen=True)
class Leg:
    """Moves `amount` minor units of `asset` between two accounts."""

    from_account: int
    to_account: int
    amount: int
    asset: int


@dataclass(frozen=True, kw_only=True)
class Operation:
    """Base class of operations. `id` is a UUID, or any other string of up to 255 bytes."""

    type: ClassVar[str]
    id: str = field(default_factory=generate_id)

    def encode_json(self) -> dict[str, Any]:
        return {"type": self.type, **_encode_fields(vars(self))}


@dataclass(frozen=True)
class Transfer(Operation):
    """Applies all of 1 to 16 legs, or none."""

    type = "transfer"
    legs: Sequence[Leg]
    code: int = 0
    reference: int = 0
    memo: str = ""

    def encode_json(self) -> dict[str, Any]:
        fields = _encode_fields({"id": self.id, "code": self.code, "reference": self.reference})
        if self.memo:
            fields["memo"] = self.memo
        legs = [_encode_fields(vars(leg)) for leg in self.legs]
        return {"type": self.type, "legs": legs, **fields}


@dataclass(frozen=True)
class Mint(Operation):
    """Credits one account and increases the asset's supply."""

    type = "mint"
    to_account: int
    amount: int
    asset: int
    code: int = 0
    reference: int = 0
    memo: str = ""


@dataclass(frozen=True)
class Burn(Operation):
    """Debits one account and decreases the asset's supply."""

    type = "burn"
    from_account: int
    amount: int
    asset: int
    code: int = 0
    reference: int = 0
    memo: str = ""


@dataclass(frozen=True)
class Sweep(Operation):
    """Moves the balance above `keep`, as far as `max_amount` and the accounts' limits allow.

    The result has the `amount`, which may be 0. It needs the role admin.
    """

    type = "sweep"
    from_account: int
    to_account: int
    asset: int
    keep: int = 0
    max_amount: int | None = None
    code: int = 0
    reference: int = 0
    memo: str = ""

    def encode_json(self) -> dict[str, Any]:
        fields = super().encode_json()
        if self.max_amount is None:
            del fields["max_amount"]
        return fields


@dataclass(frozen=True)
class CreateAccount(Operation):
    """Creates an account with balance 0. Limits other than the defaults need the role admin."""

    type = "create_account"
    account: int
    asset: int
    floor: int = 0
    ceiling: int = 2**63 - 1
    debit_cap_per_block: int | None = None
    credit_cap_per_block: int | None = None
    debits_frozen: bool = False
    credits_frozen: bool = False
    reference: int = 0
    debit_cap_per_day: int | None = None
    credit_cap_per_day: int | None = None
    debit_cap_per_month: int | None = None
    credit_cap_per_month: int | None = None
    utc_offset_seconds: int = 0


@dataclass(frozen=True)
class UpdateAccount(Operation):
    """Changes the limits that are given. `None` removes a cap."""

    type = "update_account"
    account: int
    floor: int | Literal["keep"] = "keep"
    ceiling: int | Literal["keep"] = "keep"
    debit_cap_per_block: int | Literal["keep"] | None = "keep"
    credit_cap_per_block: int | Literal["keep"] | None = "keep"
    debits_frozen: bool | Literal["keep"] = "keep"
    credits_frozen: bool | Literal["keep"] = "keep"
    debit_cap_per_day: int | Literal["keep"] | None = "keep"
    credit_cap_per_day: int | Literal["keep"] | None = "keep"
    debit_cap_per_month: int | Literal["keep"] | None = "keep"
    credit_cap_per_month: int | Literal["keep"] | None = "keep"
    utc_offset_seconds: int | Literal["keep"] = "keep"

    def encode_json(self) -> dict[str, Any]:
        fields = super().encode_json()
        return {name: value for name, value in fields.items() if name == "id" or value != "keep"}


@dataclass(frozen=True)
class Cancel(Operation):
    """Makes the outcome of `id` definite: `cancelled` if it has none, and else unchanged."""

    type = "cancel"
    id: str = field()
