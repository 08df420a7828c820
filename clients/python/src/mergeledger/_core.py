"""The logic of both clients, written once as coroutines over a `Backend`."""

import json
import time
from collections import defaultdict
from collections.abc import (
    AsyncIterator,
    Awaitable,
    Callable,
    Coroutine,
    Iterable,
    Iterator,
    Mapping,
    Sequence,
)
from dataclasses import replace
from datetime import datetime
from functools import partial
from typing import Any
from urllib.parse import urlencode

from mergeledger._backend import Backend, DeferredOutcome, Item, Value, resolve_outcome
from mergeledger._submission import (
    ROW_ERROR_STATUSES,
    Row,
    RowOutcome,
    Submitter,
    create_unknown_result,
    encode_row,
    split_batches,
)
from mergeledger._transport import REMAINDER_RETRY_SECONDS, AttemptHistory, Transport
from mergeledger.errors import ApiError, LedgerError, UnavailableError
from mergeledger.operations import (
    Cancel,
    Capture,
    Leg,
    Operation,
    Refund,
    Settlement,
    Void,
    derive_uuid,
)
from mergeledger.results import (
    Account,
    Asset,
    Entry,
    EntryPage,
    FeedPage,
    Payment,
    Result,
    SettlementList,
    SettlementResult,
    Status,
)

_MAX_ID_BYTES = 255
_MAX_URL_ID_COUNT = 100
"""More account IDs could exceed a proxy's limit on the request line."""
_MAX_LOOKUP_ID_COUNT = 10_000
_MAX_LOOKUP_BYTES = 1_000_000
"""By default, nginx rejects a body over 1 MiB."""


class ClientCore:
    def __init__(
        self,
        backend: Backend,
        urls: str | Sequence[str],
        token: str,
        timeout: float,
        attempt_timeout: float,
        batch_size: int,
    ) -> None:
        if not 1 <= batch_size <= 100_000:
            raise ValueError(f"batch_size must be between 1 and 100000, got {batch_size}")
        urls = [urls] if isinstance(urls, str) else urls
        self._transport = Transport(backend, urls, token, attempt_timeout)
        self._submitter = Submitter(self._transport, backend)
        self._run_pair = backend.run_pair
        self._sleep, self._start_task = backend.sleep, backend.start_task
        self._timeout = timeout
        self._batch_size = batch_size
        self._merge_write: Callable[[Row], Awaitable[Result | DeferredOutcome]]
        self._merge_write = backend.create_batcher(self._submit_merged)
        self._merge_lookup = backend.create_batcher(
            partial(self._read_merged, self._look_up_merged)
        )
        self._merge_current_read, self._merge_monotonic_read = (
            backend.create_batcher(
                partial(self._read_merged, partial(self.get_accounts, current=current))
            )
            for current in (True, False)
        )

    @property
    def newest_block(self) -> int | None:
        """The newest block in any reply. No later read of this client is older."""
        return self._transport.get_newest_block()

    async def submit(self, operation: Operation | Settlement) -> Result:
        """Submit one operation. Concurrent calls share a request, but not each other's errors."""
        row = encode_row(operation)
        del operation  # The garbage collector's time grows with the objects of waiting calls.
        try:
            return await resolve_outcome(await self._merge_write(row))
        except UnavailableError as error:
            return create_unknown_result(row, error)

    async def submit_batch(self, operations: Iterable[Operation | Settlement]) -> list[Result]:
        """Submit any number of operations, and return their results in the same order.

        The operations are unordered: await an account's creation or funding, or a hold, before
        using it.
        After an `ApiError`, some of them may have been applied; resending all of them is safe.
        """
        results: list[Result] = []
        is_available = True
        for batch in split_batches(map(encode_row, operations), self._batch_size):
            # After one timeout, each further batch would only add another.
            deadline = time.monotonic() + (self._timeout if is_available else 0)
            attempts = AttemptHistory(has_sent=bool(results))
            for outcome in await self._submitter.submit_rows(
                batch, deadline, attempts, is_merged=False
            ):
                if isinstance(outcome, LedgerError):
                    raise outcome
                assert isinstance(outcome, Result)
                is_available &= outcome.status != "unknown"
                results.append(outcome)
        return results

    async def cancel_payment(self, payment_id: str) -> Result:
        """Return the final outcome of `payment_id`, which is `cancelled` if it had none."""
        return await self.submit(Cancel(id=payment_id))

    async def refund_payment(
        self,
        payment_id: str,
        *,
        key: str,
        amount: int | None = None,
        legs: Mapping[int, int | None] | None = None,
        code: int | None = None,
        reference: int | None = None,
        memo: str | None = None,
    ) -> SettlementResult:
        """Submit one `Refund`. Unlike `submit`, this also returns the legs that it has moved."""
        refund = Refund(
            payment_id, amount, legs, key=key, code=code, reference=reference, memo=memo or ""
        )
        return await self._settle_payment(payment_id, refund)

    async def capture_payment(
        self,
        payment_id: str,
        *,
        key: str,
        to_account: int | None = None,
        amount: int | None = None,
        leg: int | None = None,
        release_remainder: bool = False,
        extra_legs: Sequence[Leg] = (),
        code: int | None = None,
        reference: int | None = None,
        memo: str | None = None,
    ) -> SettlementResult:
        """Submit one `Capture`. Unlike `submit`, this also returns the legs that it has moved."""
        capture = Capture(payment_id, to_account, amount, release_remainder, extra_legs, leg)
        capture = replace(capture, key=key, code=code, reference=reference, memo=memo or "")
        return await self._settle_payment(payment_id, capture)

    async def void_hold(
        self, hold_id: str, *, key: str, memo: str | None = None
    ) -> SettlementResult:
        """Submit one `Void`."""
        return await self._settle_payment(hold_id, Void(hold_id, key=key, memo=memo or ""))

    async def list_settlements(self, payment_id: str) -> SettlementList:
        """Read a payment's settlements. Raise `ApiError` unless it can be settled."""
        reply = await self._read_path(
            f"/v1/payments/{derive_uuid(payment_id)}/settlements", current=True
        )
        remainders = [int(leg["remainder"]) for leg in reply["legs"]]
        indices = [leg.get("leg", index) for index, leg in enumerate(reply["legs"])]
        settlements = list(map(Payment.decode_json, reply["settlements"]))
        return SettlementList(remainders, settlements, indices)

    async def get_account(self, account_id: int, *, current: bool = True) -> Account | None:
        """Read one account, as in `get_accounts`. Concurrent calls share a request."""
        merge_read = self._merge_current_read if current else self._merge_monotonic_read
        return await merge_read(_parse_account_id(account_id))

    async def get_accounts(
        self, account_ids: Sequence[int], *, current: bool = True
    ) -> list[Account | None]:
        """Read up to 10,000 accounts at one block, which is at least `newest_block`.

        Unless `current` is false, it also includes every commit that other clients have seen.
        """
        if not account_ids:
            return []
        if len(account_ids) <= _MAX_URL_ID_COUNT:
            reply = await self._read_path(
                "/v1/accounts", current, ids=",".join(map(str, account_ids))
            )
        else:
            reply = await self._look_up_ids("accounts", map(str, account_ids), current)
        accounts = {account.id: account for account in map(Account.decode_json, reply["accounts"])}
        return [accounts.get(int(account_id)) for account_id in account_ids]

    async def get_payment(self, payment_id: str) -> Payment | None:
        """Look up an operation. Concurrent calls share a request.

        `None` is not a refusal: the operation may still commit.
        """
        _check_payment_id(payment_id)  # An invalid ID must raise here, and not in the shared batch.
        return await resolve_outcome(await self._merge_lookup(payment_id))

    async def get_payments(self, payment_ids: Sequence[str]) -> list[Payment | None]:
        """Like `get_payment` for any number of IDs, in requests of up to 10,000."""
        replies = [
            await self._look_up_ids("payments", ids, current=True)
            for ids in _split_lookup_ids(payment_ids)
        ]
        return self._decode_payments(payment_ids, replies)

    async def _look_up_merged(
        self, payment_ids: list[str], deadline: float | None = None
    ) -> list[Payment | DeferredOutcome | None]:
        """Defer the IDs that the gateway leaves unanswered, and retry them until `deadline`."""
        deadline = deadline or time.monotonic() + self._timeout
        replies = [
            await self._look_up_ids("payments", ids, True, deadline, allows_partial_reply=True)
            for ids in _split_lookup_ids(payment_ids)
        ]
        outcomes: list[Payment | DeferredOutcome | None]
        outcomes = [*self._decode_payments(payment_ids, replies)]
        unanswered_ids = {item for reply in replies for item in reply.get("unanswered", ())}
        pending = [index for index, item in enumerate(payment_ids) if item in unanswered_ids]

        async def retry_lookups() -> Sequence[object]:
            await self._sleep(REMAINDER_RETRY_SECONDS)
            read_items = partial(self._look_up_merged, deadline=deadline)
            return await self._read_merged(read_items, [payment_ids[index] for index in pending])

        if pending:
            get_outcomes = self._start_task(retry_lookups())
            for retry_index, index in enumerate(pending):
                outcomes[index] = DeferredOutcome(get_outcomes, retry_index)
        return outcomes

    def _decode_payments(
        self, payment_ids: Sequence[str], replies: list[dict[str, Any]]
    ) -> list[Payment | None]:
        # A reply repeats a row as often as the request has its ID, so no results share a value.
        found = defaultdict(list)
        for reply in replies:
            for fields in reply["payments"]:
                found[fields["id"]].append(fields)
        self._transport.observe_block(
            max((rows[-1]["block"] for rows in found.values()), default=0)
        )
        return [
            Payment.decode_json(found[payment_id].pop()) if found[payment_id] else None
            for payment_id in payment_ids
        ]

    async def read_feed(
        self,
        cursor: str | None = None,
        *,
        from_block: int = 1,
        limit: int = 1000,
        wait: int = 0,
        partition: int | None = None,
        partition_count: int | None = None,
    ) -> FeedPage:
        """Read the outcomes after `cursor`, or from `from_block` on if there is no cursor yet.

        If there is none, wait up to `wait` seconds (at most 25). Store `next_cursor` in one
        transaction with your own effects, to process each operation exactly once. Each of
        `partition_count` readers passes its own `partition`, from 0, and keeps its own cursor.
        """
        start = {"from_block": str(from_block)} if cursor is None else {"cursor": cursor}
        start |= _encode_parameters(partition=partition, partition_count=partition_count)
        url = "/v1/feed?" + urlencode({**start, "limit": limit, "wait": wait})
        deadline = time.monotonic() + self._timeout + wait
        reply = await self._transport.send_request(url, None, deadline, wait_seconds=wait)
        operations = [Payment.decode_json(fields) for fields in reply["operations"]]
        self._transport.observe_block(
            max([reply["block"], *(item.fields["block"] for item in operations)])
        )
        return FeedPage(operations, reply["next_cursor"], reply["block"])

    async def list_entries(
        self,
        account_id: int,
        *,
        limit: int = 100,
        cursor: str | None = None,
        from_block: int | None = None,
        to_block: int | None = None,
        from_time: datetime | None = None,
        to_time: datetime | None = None,
        current: bool = True,
    ) -> EntryPage:
        """Read a page of an account's entries, newest first. The cluster needs an indexer.

        `to_time` is excluded, and the other bounds are included. Times need a time zone.
        """
        parameters = _encode_parameters(
            limit=limit,
            cursor=cursor,
            from_block=from_block,
            to_block=to_block,
            from_time=from_time,
            to_time=to_time,
        )
        reply = await self._read_path(
            f"/v1/accounts/{int(account_id)}/entries", current, **parameters
        )
        entries = [Entry.decode_json(fields) for fields in reply["entries"]]
        return EntryPage(entries, reply["next_cursor"], reply["block"])

    async def get_balance(
        self, account_id: int, *, at_block: int | None = None, at_time: datetime | None = None
    ) -> int:
        """Read the balance after `at_block`, or before `at_time`. The cluster needs an indexer.

        A future `at_time` raises `ApiError` with the code `period_not_closed`.
        """
        parameters = _encode_parameters(at_block=at_block, at_time=at_time)
        path = f"/v1/accounts/{int(account_id)}/balance"
        reply = await self._read_path(path, current=True, **parameters)
        return int(reply["balance"])

    async def list_assets(self) -> list[Asset]:
        """Read the registered assets."""
        assets = await self._read_path("/v1/assets", current=True)
        return [Asset(fields["id"], fields["code"], fields["scale"]) for fields in assets["assets"]]

    async def find_payments(self, reference: int) -> AsyncIterator[Payment]:
        """Yield the committed and refused payments with `reference`, newest first.

        The cluster needs an indexer.
        """
        cursor = None
        while True:
            payments, cursor = await self._find_payment_page(reference, cursor)
            for payment in payments:
                yield payment
            if cursor is None:
                return

    async def _find_payment_page(
        self, reference: int, cursor: str | None
    ) -> tuple[list[Payment], str | None]:
        parameters = _encode_parameters(reference=reference, cursor=cursor)
        reply = await self._read_path("/v1/payments", current=cursor is None, **parameters)
        return list(map(Payment.decode_json, reply["payments"])), reply["next_cursor"]

    async def _settle_payment(self, payment_id: str, settlement: Settlement) -> SettlementResult:
        key, body = settlement.key, settlement.encode_json()
        # The header carries the key's UUID, so the gateway cannot check the key's length.
        if not key:
            return SettlementResult("", "invalid", field="key", message="key must not be empty")
        _check_id_length("key", key)
        _check_id_length("the payment's ID", payment_id)
        for name in ("type", "key", "hold_id", "payment_id"):
            body.pop(name, None)
        attempts, key_uuid = AttemptHistory(), derive_uuid(key)
        try:
            reply = await self._transport.send_request(
                f"/v1/payments/{derive_uuid(payment_id)}/{settlement.type}s",
                json.dumps(body).encode(),
                time.monotonic() + self._timeout,
                attempts=attempts,
                idempotency_key=key_uuid,
                check_reply=partial(_check_commit, key_uuid),
            )
        except UnavailableError as error:
            return SettlementResult("", "unknown", message=str(error), key=key)
        except ApiError as error:
            is_refusal = error.status == 422 and "code" in error.fields
            # Only these two answers hold for every attempt of the request.
            is_final = is_refusal or error.code == "invalid_request"
            if attempts.may_apply and not is_final:
                message = f"an earlier attempt may still apply; last failure: {error}"
                return SettlementResult("", "unknown", message=message, key=key)
            if not is_final and error.code != "payment_not_found":
                raise
            status: Status = "refused" if error.status == 422 else "invalid"
            reply = {"id": "", **error.fields}
            reply.update(status=status, reason=error.code, message=error.detail)
        return SettlementResult.decode_json({**reply, "key": key})

    async def _submit_merged(self, rows: list[Row]) -> list[RowOutcome]:
        deadline = time.monotonic() + self._timeout
        return await self._submitter.submit_rows(rows, deadline, AttemptHistory(), is_merged=True)

    async def _read_merged(
        self,
        read_items: Callable[[list[Item]], Coroutine[Any, Any, list[Value]]],
        items: list[Item],
    ) -> list[Value | LedgerError]:
        """Bisect a rejected request, so that only the items that cause the error get it."""
        try:
            return [*await read_items(items)]
        except LedgerError as error:
            is_row_error = isinstance(error, ApiError) and error.status in ROW_ERROR_STATUSES
            if not is_row_error or len(items) == 1:
                return [error] * len(items)
        middle = len(items) // 2
        first, second = await self._run_pair(
            self._read_merged(read_items, items[:middle]),
            self._read_merged(read_items, items[middle:]),
        )
        return first + second

    async def _look_up_ids(
        self,
        resource: str,
        ids: Iterable[str],
        current: bool,
        deadline: float | None = None,
        *,
        allows_partial_reply: bool = False,
    ) -> dict[str, Any]:
        min_block = None if current else self.newest_block
        body = json.dumps({"ids": list(ids), **_encode_parameters(min_block=min_block)}).encode()
        deadline = deadline or time.monotonic() + self._timeout
        return await self._transport.send_request(
            f"/v1/{resource}/lookup", body, deadline, allows_partial_reply=allows_partial_reply
        )

    async def _read_path(self, path: str, current: bool, **parameters: str) -> dict[str, Any]:
        if not current and self.newest_block is not None:
            parameters["min_block"] = str(self.newest_block)
        url = f"{path}?{urlencode(parameters, safe=',')}"
        return await self._transport.send_request(url, None, time.monotonic() + self._timeout)


def _check_payment_id(payment_id: str) -> None:
    if not isinstance(payment_id, str):
        raise TypeError(f"payment_id must be a string, got {type(payment_id).__name__}")


def _check_id_length(name: str, text: str) -> None:
    """`invalid` would state that the key is unused, but release 0.5.0 has committed such texts."""
    if (byte_count := len(text.encode())) > _MAX_ID_BYTES:
        raise ValueError(
            f"{name} must have at most {_MAX_ID_BYTES} bytes, got {byte_count}; pass its "
            f"derive_uuid, {derive_uuid(text)}, because any other text can settle twice"
        )


def _split_lookup_ids(payment_ids: Iterable[str]) -> Iterator[list[str]]:
    ids: list[str] = []
    byte_count = 0
    for payment_id in payment_ids:
        _check_payment_id(payment_id)
        id_bytes = len(json.dumps(payment_id)) + len(", ")
        if ids and (len(ids) == _MAX_LOOKUP_ID_COUNT or byte_count + id_bytes > _MAX_LOOKUP_BYTES):
            yield ids
            ids, byte_count = [], 0
        ids.append(payment_id)
        byte_count += id_bytes
    if ids:
        yield ids


def _check_commit(key_uuid: str, reply: dict[str, Any]) -> None:
    if (actual := (reply.get("status"), reply.get("key"))) != ("committed", key_uuid):
        raise ValueError(f"expected a commit of the key {key_uuid}, got {actual}")


def _parse_account_id(account_id: int) -> int:
    """An ID such as "7,8" would be two IDs in a shared request."""
    return int(str(account_id))


def _encode_parameters(**parameters: int | str | datetime | None) -> dict[str, str]:
    return {
        name: value.isoformat() if isinstance(value, datetime) else str(value)
        for name, value in parameters.items()
        if value is not None
    }
