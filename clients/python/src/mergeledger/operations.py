"""Operations. Each gets its ID when it is created, so resending the same object is always safe."""

import hashlib
import os
import re
import time
import uuid
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any, ClassVar, Literal

_ID_NAMESPACE = uuid.UUID("6d657267-656c-4564-a765-722d69647331")
_UUID_PATTERN = re.compile(r"[0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12}")


def generate_id() -> str:
    """Return a UUIDv7. The ledger checks time-ordered IDs for duplicates fastest."""
    digits = ((time.time_ns() // 1_000_000).to_bytes(6) + os.urandom(9)).hex()
    return f"{digits[:8]}-{digits[8:12]}-7{digits[12:15]}-8{digits[15:18]}-{digits[18:]}"


def derive_id(created_at: int, key: str) -> str:
    """Return the UUIDv7 of the business key `key`, which is the same in every library.

    `created_at` is in milliseconds since 1970. Another time is another payment, so take it from
    your stored order, and never from the clock.
    """
    if not (isinstance(created_at, int) and isinstance(key, str)):
        raise TypeError(f"created_at must be an int and key a str, got {created_at!r} and {key!r}")
    if not 10**11 <= created_at < 2**48:
        raise ValueError(f"created_at must be 10^11 to 2^48 - 1 milliseconds, got {created_at}")
    if not key:
        raise ValueError("key must not be empty")
    digest = hashlib.sha256(f"{created_at:d}:{key}".encode()).hexdigest()
    time_digits, variant = f"{created_at:012x}", "89ab"[int(digest[4], 16) & 3]
    return (
        f"{time_digits[:8]}-{time_digits[8:]}-7{digest[1:4]}-{variant}{digest[5:8]}-{digest[8:20]}"
    )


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


def _encode_present_fields(fields: dict[str, Any]) -> dict[str, Any]:
    return _encode_fields({name: value for name, value in fields.items() if value is not None})


@dataclass(frozen=True)
class Leg:
    """Moves `amount` minor units of `asset` between two accounts."""

    from_account: int
    to_account: int
    amount: int
    asset: int

    def encode_json(self) -> dict[str, str]:
        return {
            "from": f"{self.from_account!s}",
            "to": f"{self.to_account!s}",
            "amount": f"{self.amount!s}",
            "asset": f"{self.asset!s}",
        }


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
        # This is the hot path, so it avoids `_encode_fields`, and omits defaults.
        fields: dict[str, Any] = {
            "type": "transfer",
            "id": self.id if self.id is None or isinstance(self.id, bool) else str(self.id),
            "legs": [leg.encode_json() for leg in self.legs],
        }
        if self.code != 0 or self.reference != 0 or self.memo:
            fields |= _encode_fields({"code": self.code, "reference": self.reference})
            if self.memo:
                fields["memo"] = self.memo
        return fields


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
    """Moves the available balance above `keep`, as far as `max_amount` and the limits allow.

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
        return {"type": self.type, **_encode_present_fields(vars(self))}


@dataclass(frozen=True)
class Hold(Operation):
    """Makes `amount` of the balance unavailable until it is captured, voided or expires.

    Pass either `expires_in_seconds` or `expires_at`, which needs a time zone: at most 30 days.
    `to_account` binds the payee.
    """

    type = "hold"
    from_account: int
    amount: int
    asset: int
    expires_in_seconds: int | None = None
    expires_at: datetime | None = None
    to_account: int | None = None
    code: int = 0
    reference: int = 0
    memo: str = ""

    def encode_json(self) -> dict[str, Any]:
        expires_at = self.expires_at and self.expires_at.isoformat()
        fields = {**vars(self), "expires_at": expires_at}
        return {"type": self.type, **_encode_present_fields(fields)}


@dataclass(frozen=True, kw_only=True)
class Settlement:
    """Base class of captures, voids and refunds. Each `key` applies at most once to a payment.

    Without `code` and `reference`, it inherits those of its payment.
    """

    type: ClassVar[str]
    key: str = field(default_factory=generate_id)
    code: int | None = None
    reference: int | None = None
    memo: str = ""

    def encode_json(self) -> dict[str, Any]:
        return {"type": self.type, **_encode_present_fields(vars(self))}


@dataclass(frozen=True)
class Capture(Settlement):
    """Pays `amount` of a hold, by default its remainder, to `to_account` or its bound payee.

    `release_remainder` also releases the rest, and `extra_legs` commit or fail with the capture.
    `hold_id` can also name a transfer, of which `leg` selects one of several legs.
    """

    type = "capture"
    hold_id: str
    to_account: int | None = None
    amount: int | None = None
    release_remainder: bool = False
    extra_legs: Sequence[Leg] = ()
    leg: int | None = None

    def encode_json(self) -> dict[str, Any]:
        extra_legs = [leg.encode_json() for leg in self.extra_legs]
        return {**super().encode_json(), "extra_legs": extra_legs}


@dataclass(frozen=True)
class Void(Settlement):
    """Releases the remainder of a hold. No limit or freeze refuses it."""

    type = "void"
    hold_id: str


@dataclass(frozen=True)
class Refund(Settlement):
    """Pays a transfer or a capture back. The default is the remainder of every leg.

    Pass `amount` for a payment with one leg, or `legs`, which maps a leg's index to an amount or
    to `None` for its remainder.
    """

    type = "refund"
    payment_id: str
    amount: int | None = None
    legs: Mapping[int, int | None] | None = None

    def encode_json(self) -> dict[str, Any]:
        fields = super().encode_json()
        if self.legs is not None:
            portions = ({"leg": leg, "amount": amount} for leg, amount in self.legs.items())
            fields["legs"] = list(map(_encode_present_fields, portions))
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
    debit_count_per_day: int | None = None
    credit_count_per_day: int | None = None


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
    debit_count_per_day: int | Literal["keep"] | None = "keep"
    credit_count_per_day: int | Literal["keep"] | None = "keep"

    def encode_json(self) -> dict[str, Any]:
        fields = super().encode_json()
        return {name: value for name, value in fields.items() if name == "id" or value != "keep"}


@dataclass(frozen=True)
class Cancel(Operation):
    """Makes the outcome of `id` definite: `cancelled` if it has none, and else unchanged."""

    type = "cancel"
    id: str = field()
