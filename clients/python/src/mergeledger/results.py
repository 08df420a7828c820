"""What submissions and reads return."""

from dataclasses import dataclass, replace
from datetime import datetime
from typing import Any, Literal, Self

from mergeledger.operations import Leg

Status = Literal["committed", "refused", "invalid", "unknown"]


def _parse_optional_integer(text: str | None) -> int | None:
    return None if text is None else int(text)


def _decode_legs(fields: dict[str, Any]) -> tuple[Leg, ...]:
    return tuple(
        Leg(int(leg["from"]), int(leg["to"]), int(leg["amount"]), leg["asset"])
        for leg in fields.get("legs", ())
    )


@dataclass(frozen=True)
class Result:
    """`committed` and `refused` are final. After `unknown`, resend or cancel the same ID.

    Among the results of submissions, only a committed sweep or settlement has an `amount`.
    A settlement's result has its `key`, which only a repeat resolves after `unknown`. Its `id` is
    its `settlement_id` if it has committed, and empty if it is not known to be stored.
    """

    id: str
    status: Status
    block: int | None = None
    replayed: bool = False
    reason: str | None = None
    account: int | None = None
    field: str | None = None
    message: str | None = None
    amount: int | None = None
    key: str | None = None
    settlement_id: str | None = None

    @classmethod
    def decode_json(cls, fields: dict[str, Any]) -> Self:
        if cls is Result and fields.keys() == _COMMIT_FIELD_NAMES:
            # The constructor of a frozen dataclass takes five times as long.
            result = object.__new__(cls)
            object.__setattr__(result, "__dict__", _DEFAULT_RESULT_FIELDS | fields)
            return result
        return cls(
            id=fields["id"] or fields.get("settlement_id", ""),
            status=fields["status"],
            block=fields.get("block"),
            replayed=fields.get("replayed", False),
            reason=fields.get("reason"),
            account=_parse_optional_integer(fields.get("account")),
            field=fields.get("field"),
            message=fields.get("message"),
            amount=_parse_optional_integer(fields.get("amount")),
            key=fields.get("key"),
            settlement_id=fields.get("settlement_id"),
        )


_COMMIT_FIELD_NAMES = {"id", "status", "block"}
_DEFAULT_RESULT_FIELDS = vars(Result("", "unknown"))


@dataclass(frozen=True)
class Account:
    """An account as of `block`, in minor units. A usage is `None` without its limit.

    `balance` includes `held`, and the floor bounds `available`, which is their difference.
    """

    id: int
    asset: int
    balance: int
    block: int
    floor: int
    ceiling: int
    debit_cap_per_block: int | None
    credit_cap_per_block: int | None
    debits_frozen: bool
    credits_frozen: bool
    reference: int
    debit_cap_per_day: int | None
    credit_cap_per_day: int | None
    debit_cap_per_month: int | None
    credit_cap_per_month: int | None
    utc_offset_seconds: int
    debited_this_day: int | None
    credited_this_day: int | None
    debited_this_month: int | None
    credited_this_month: int | None
    debit_count_per_day: int | None
    credit_count_per_day: int | None
    debit_count_this_day: int | None
    credit_count_this_day: int | None
    held: int
    available: int

    @classmethod
    def decode_json(cls, fields: dict[str, Any]) -> Self:
        return cls(
            id=int(fields["id"]),
            asset=fields["asset"],
            balance=int(fields["balance"]),
            block=fields["block"],
            floor=int(fields["floor"]),
            ceiling=int(fields["ceiling"]),
            debit_cap_per_block=_parse_optional_integer(fields["debit_cap_per_block"]),
            credit_cap_per_block=_parse_optional_integer(fields["credit_cap_per_block"]),
            debits_frozen=fields["debits_frozen"],
            credits_frozen=fields["credits_frozen"],
            reference=int(fields["reference"]),
            utc_offset_seconds=fields["utc_offset_seconds"],
            debit_cap_per_day=_parse_optional_integer(fields["debit_cap_per_day"]),
            credit_cap_per_day=_parse_optional_integer(fields["credit_cap_per_day"]),
            debit_cap_per_month=_parse_optional_integer(fields["debit_cap_per_month"]),
            credit_cap_per_month=_parse_optional_integer(fields["credit_cap_per_month"]),
            debited_this_day=_parse_optional_integer(fields["debited_this_day"]),
            credited_this_day=_parse_optional_integer(fields["credited_this_day"]),
            debited_this_month=_parse_optional_integer(fields["debited_this_month"]),
            credited_this_month=_parse_optional_integer(fields["credited_this_month"]),
            debit_count_per_day=fields["debit_count_per_day"],
            credit_count_per_day=fields["credit_count_per_day"],
            debit_count_this_day=fields["debit_count_this_day"],
            credit_count_this_day=fields["credit_count_this_day"],
            held=int(fields["held"]),
            available=int(fields["available"]),
        )


@dataclass(frozen=True)
class Asset:
    """An amount of 1 is 10^-`scale` of the unit `code`."""

    id: int
    code: str
    scale: int


@dataclass(frozen=True)
class Payment:
    """A stored operation. `fields` is the whole reply.

    Only the type `transfer`, which includes captures and refunds, has `legs`.
    """

    type: str
    result: Result
    legs: tuple[Leg, ...]
    fields: dict[str, Any]

    @classmethod
    def decode_json(cls, fields: dict[str, Any]) -> Self:
        return cls(fields["type"], Result.decode_json(fields), _decode_legs(fields), fields)

    @property
    def leg_indices(self) -> tuple[int, ...]:
        """The index by which a settlement selects each of `legs`. Read ranges can hide some."""
        legs = self.fields.get("legs", ())
        return tuple(leg.get("leg", index) for index, leg in enumerate(legs))

    @property
    def memo(self) -> str:
        """The caller's text, or an empty string."""
        return str(self.fields.get("memo", ""))

    @property
    def actor(self) -> str | None:
        """The name of the credential that submitted the operation, if that is recorded."""
        return self.fields.get("actor")

    @property
    def timestamp(self) -> datetime:
        """The time of the block that decided the operation."""
        return datetime.fromisoformat(self.fields["timestamp"])

    @property
    def settlement_type(self) -> Literal["capture", "void", "refund", "expiry"] | None:
        return self.fields.get("settlement_type")

    @property
    def settled_payment_id(self) -> str | None:
        """The UUID of the hold or payment that a settlement settles."""
        return self.fields.get("settled_payment_id")

    @property
    def released_amount(self) -> int:
        """What a settlement has released of a hold."""
        return int(self.fields.get("released_amount", 0))

    @property
    def expires_at(self) -> datetime | None:
        """The expiry of a hold."""
        text = self.fields.get("expires_at")
        return None if text is None else datetime.fromisoformat(text)

    @property
    def remainder(self) -> int | None:
        """What a committed hold still reserves. Only a lookup by ID has it."""
        return _parse_optional_integer(self.fields.get("remainder"))

    @property
    def state(self) -> Literal["open", "captured", "voided", "expired"] | None:
        """The state of a committed hold. Only a lookup by ID has it."""
        return self.fields.get("state")


@dataclass(frozen=True)
class SettlementResult(Result):
    """The result of a single settlement. After `unknown`, repeat the call with the same key.

    A commit has moved `legs` between accounts, and has released `released_amount` of a hold.
    """

    legs: tuple[Leg, ...] = ()
    released_amount: int = 0

    @classmethod
    def decode_json(cls, fields: dict[str, Any]) -> Self:
        result, released_amount = super().decode_json(fields), int(fields.get("released_amount", 0))
        return replace(result, legs=_decode_legs(fields), released_amount=released_amount)


@dataclass(frozen=True)
class SettlementList:
    """The remainder of each leg, and the committed and refused settlements, oldest first.

    `leg_indices` has the leg of each remainder, because a credential may see only some legs.
    """

    remainders: list[int]
    settlements: list[Payment]
    leg_indices: list[int]


@dataclass(frozen=True)
class FeedPage:
    """This page and the earlier ones hold every operation through `block`."""

    operations: list[Payment]
    next_cursor: str
    block: int


@dataclass(frozen=True)
class Entry:
    """One account's side of a committed payment's leg. A debit's `amount` is negative."""

    payment_id: str
    leg: int
    type: str
    block: int
    timestamp: datetime
    amount: int
    asset: int
    counterparty: int | None
    code: int
    reference: int
    memo: str = ""
    settlement_type: Literal["capture", "refund"] | None = None
    settled_payment_id: str | None = None

    @classmethod
    def decode_json(cls, fields: dict[str, Any]) -> Self:
        return cls(
            payment_id=fields["payment_id"],
            leg=fields["leg"],
            type=fields["type"],
            block=fields["block"],
            timestamp=datetime.fromisoformat(fields["timestamp"]),
            amount=int(fields["amount"]),
            asset=fields["asset"],
            counterparty=_parse_optional_integer(fields["counterparty"]),
            code=fields["code"],
            reference=int(fields["reference"]),
            memo=fields.get("memo", ""),
            settlement_type=fields.get("settlement_type"),
            settled_payment_id=fields.get("settled_payment_id"),
        )


@dataclass(frozen=True)
class EntryPage:
    """`next_cursor` is `None` on the last page. The index was complete through `block`."""

    entries: list[Entry]
    next_cursor: str | None
    block: int
