"""The client: batching, retries under the same IDs, and monotonic reads."""

import bisect
import itertools
import json
import threading
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from datetime import datetime
from typing import Any, NamedTuple, Self
from urllib.parse import urlencode

from mergeledger._transport import AttemptHistory, Transport
from mergeledger.errors import ApiError, UnavailableError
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
    Entry,
    EntryPage,
    FeedPage,
    Payment,
    Result,
    SettlementList,
    SettlementResult,
    Status,
)

_MAX_REQUEST_BYTES = 32 << 20
_MAX_URL_ID_COUNT = 100
"""More account IDs could exceed a proxy's limit on the request line."""
_MAX_LOOKUP_ID_COUNT = 10_000
_UNKNOWN_RETRY_SECONDS = 0.1


class _EncodedOperation(NamedTuple):
    identity: dict[str, str | None]
    """The fields `id` and `key` as they are sent. An operation has one of them."""
    text: str


class Client:
    """A connection to one cluster. Threads and forked processes may share it.

    `urls` are the gateways of one or more nodes. The client retries each request for `timeout`
    seconds, and moves to the next gateway after `attempt_timeout`, which includes the transfer of
    the reply. `ca_file` holds the certificate authority of an HTTPS gateway. Only a URL on loopback
    may use `http://`. A fork waits for the TLS handshakes of other threads.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        token: str,
        *,
        timeout: float = 30.0,
        attempt_timeout: float = 5.0,
        batch_size: int = 50_000,
        ca_file: str | None = None,
    ) -> None:
        if not 1 <= batch_size <= 100_000:
            raise ValueError(f"batch_size must be between 1 and 100000, got {batch_size}")
        urls = [urls] if isinstance(urls, str) else urls
        self._transport = Transport(urls, token, attempt_timeout, ca_file)
        self._timeout = timeout
        self._batch_size = batch_size
        self._max_request_bytes = _MAX_REQUEST_BYTES
        self._newest_block: int | None = None
        self._newest_block_lock = threading.Lock()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._transport.close()

    @property
    def newest_block(self) -> int | None:
        """The newest block in any reply. No later read of this client is older."""
        return self._newest_block

    def submit(self, operation: Operation | Settlement) -> Result:
        """Submit one operation. The gateway batches it with those of other callers."""
        return self.submit_batch([operation])[0]

    def submit_batch(self, operations: Iterable[Operation | Settlement]) -> list[Result]:
        """Submit any number of operations, and return their results in the same order.

        The operations are unordered: await an account's creation or funding, or a hold, before
        using it.
        After an `ApiError`, some of them may have been applied; resending all of them is safe.
        """
        results: list[Result] = []
        is_available = True
        for batch in self._split_batches(operations):
            # After one timeout, each further batch would only add another.
            deadline = time.monotonic() + (self._timeout if is_available else 0)
            batch_results = self._submit_until(batch, deadline, has_sent=bool(results))
            is_available = all(result.status != "unknown" for result in batch_results)
            results += batch_results
        return results

    def cancel_payment(self, payment_id: str) -> Result:
        """Return the final outcome of `payment_id`, which is `cancelled` if it had none."""
        return self.submit(Cancel(id=payment_id))

    def refund_payment(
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
        return self._settle_payment(payment_id, refund)

    def capture_payment(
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
        return self._settle_payment(payment_id, capture)

    def void_hold(self, hold_id: str, *, key: str, memo: str | None = None) -> SettlementResult:
        """Submit one `Void`."""
        return self._settle_payment(hold_id, Void(hold_id, key=key, memo=memo or ""))

    def list_settlements(self, payment_id: str) -> SettlementList:
        """Read a payment's settlements. Raise `ApiError` unless it can be settled."""
        reply = self._read_path(f"/v1/payments/{derive_uuid(payment_id)}/settlements", current=True)
        remainders = [int(leg["remainder"]) for leg in reply["legs"]]
        return SettlementList(remainders, list(map(Payment.decode_json, reply["settlements"])))

    def get_account(self, account_id: int, *, current: bool = True) -> Account | None:
        """Read one account. See `get_accounts`."""
        return self.get_accounts([account_id], current=current)[0]

    def get_accounts(
        self, account_ids: Sequence[int], *, current: bool = True
    ) -> list[Account | None]:
        """Read up to 10,000 accounts at one block, which is at least `newest_block`.

        Unless `current` is false, it also includes every commit that other clients have seen.
        """
        if not account_ids:
            return []
        if len(account_ids) <= _MAX_URL_ID_COUNT:
            reply = self._read_path("/v1/accounts", current, ids=",".join(map(str, account_ids)))
        else:
            reply = self._look_up_ids("accounts", map(str, account_ids), current)
            self._observe_block(reply["block"])
        accounts = {account.id: account for account in map(Account.decode_json, reply["accounts"])}
        return [accounts.get(int(account_id)) for account_id in account_ids]

    def get_payment(self, payment_id: str) -> Payment | None:
        """Look up an operation. `None` is not a refusal: the operation may still commit."""
        try:
            reply = self._read_path(f"/v1/payments/{derive_uuid(payment_id)}", current=True)
        except ApiError as error:
            if error.code == "payment_not_found":
                return None
            raise
        return Payment.decode_json({**reply, "id": payment_id})

    def get_payments(self, payment_ids: Sequence[str]) -> list[Payment | None]:
        """Like `get_payment` for any number of IDs, in one request per 10,000."""
        uuids, found = list(map(derive_uuid, payment_ids)), {}
        for start in range(0, len(uuids), _MAX_LOOKUP_ID_COUNT):
            ids = uuids[start : start + _MAX_LOOKUP_ID_COUNT]
            for fields in self._look_up_ids("payments", ids, current=True)["payments"]:
                found[fields["id"]] = fields
                self._observe_block(fields["block"])
        return [
            Payment.decode_json({**found[uuid], "id": payment_id}) if uuid in found else None
            for payment_id, uuid in zip(payment_ids, uuids, strict=True)
        ]

    def read_feed(
        self, cursor: str | None = None, *, from_block: int = 1, limit: int = 1000, wait: int = 0
    ) -> FeedPage:
        """Read the outcomes after `cursor`, or from `from_block` on if there is no cursor yet.

        If there is none, wait up to `wait` seconds (at most 25). Store `next_cursor` in one
        transaction with your own effects, to process each operation exactly once.
        """
        start = {"from_block": str(from_block)} if cursor is None else {"cursor": cursor}
        url = "/v1/feed?" + urlencode({**start, "limit": limit, "wait": wait})
        deadline = time.monotonic() + self._timeout + wait
        reply = self._transport.send_request(url, None, deadline, wait_seconds=wait)
        operations = [Payment.decode_json(fields) for fields in reply["operations"]]
        self._observe_block(max([reply["block"], *(item.fields["block"] for item in operations)]))
        return FeedPage(operations, reply["next_cursor"], reply["block"])

    def list_entries(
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
        reply = self._read_path(f"/v1/accounts/{int(account_id)}/entries", current, **parameters)
        entries = [Entry.decode_json(fields) for fields in reply["entries"]]
        return EntryPage(entries, reply["next_cursor"], reply["block"])

    def get_balance(
        self, account_id: int, *, at_block: int | None = None, at_time: datetime | None = None
    ) -> int:
        """Read the balance after `at_block`, or before `at_time`. The cluster needs an indexer.

        A future `at_time` raises `ApiError` with the code `period_not_closed`.
        """
        parameters = _encode_parameters(at_block=at_block, at_time=at_time)
        path = f"/v1/accounts/{int(account_id)}/balance"
        return int(self._read_path(path, current=True, **parameters)["balance"])

    def find_payments(self, reference: int) -> Iterator[Payment]:
        """Yield the committed and refused payments with `reference`, newest first.

        The cluster needs an indexer.
        """
        cursor = None
        while True:
            parameters = _encode_parameters(reference=reference, cursor=cursor)
            reply = self._read_path("/v1/payments", current=cursor is None, **parameters)
            yield from map(Payment.decode_json, reply["payments"])
            if (cursor := reply["next_cursor"]) is None:
                return

    def _settle_payment(self, payment_id: str, settlement: Settlement) -> SettlementResult:
        key, body = settlement.key, settlement.encode_json()
        # The header carries the key's UUID, so the gateway cannot detect an empty key.
        if not key:
            return SettlementResult("", "invalid", field="key", message="key must not be empty")
        for name in ("type", "key", "hold_id", "payment_id"):
            body.pop(name, None)
        try:
            reply = self._transport.send_request(
                f"/v1/payments/{derive_uuid(payment_id)}/{settlement.type}s",
                json.dumps(body).encode(),
                time.monotonic() + self._timeout,
                idempotency_key=derive_uuid(key),
            )
        except UnavailableError as error:
            return SettlementResult("", "unknown", message=str(error), key=key)
        except ApiError as error:
            is_refusal = error.status == 422 and "code" in error.fields
            if not is_refusal and error.code not in ("invalid_request", "payment_not_found"):
                raise
            status: Status = "refused" if error.status == 422 else "invalid"
            reply = {"id": "", **error.fields}
            reply.update(status=status, reason=error.code, message=error.detail)
        self._observe_block(reply.get("block", 0))
        return SettlementResult.decode_json({**reply, "key": key})

    def _split_batches(
        self, operations: Iterable[Operation | Settlement]
    ) -> Iterator[list[_EncodedOperation]]:
        batch: list[_EncodedOperation] = []
        byte_count = 0
        for operation in operations:
            fields = operation.encode_json()
            text = json.dumps(fields)
            byte_count += len(text)
            if batch and (len(batch) == self._batch_size or byte_count > _MAX_REQUEST_BYTES):
                yield batch
                batch, byte_count = [], len(text)
            identity = {"id": fields.get("id"), "key": fields.get("key")}
            batch.append(_EncodedOperation(identity, text))
        if batch:
            yield batch

    def _submit_until(
        self, batch: list[_EncodedOperation], deadline: float, *, has_sent: bool
    ) -> list[Result]:
        decided: dict[int, Result] = {}
        pending = list(range(len(batch)))
        failure = None
        attempts = AttemptHistory()
        while pending:
            sizes = itertools.accumulate(len(batch[index].text) for index in pending)
            sent = pending[: bisect.bisect(list(sizes), self._max_request_bytes) or 1]
            body = '{"operations":[' + ",".join(batch[index].text for index in sent) + "]}"
            try:
                reply = self._transport.send_request(
                    "/v1/operations",
                    body.encode(),
                    deadline,
                    has_sent=has_sent,
                    attempts=attempts,
                )
            except UnavailableError as error:
                failure = str(error)
                break
            except ApiError as error:
                if error.status != 413 or len(sent) == 1:
                    raise
                # A proxy has a lower limit than the gateway.
                self._max_request_bytes = min(self._max_request_bytes, len(body) // 2)
                continue
            has_sent = True
            for index, fields in zip(sent, reply["results"], strict=True):
                identity = batch[index].identity
                actual = {name: fields.get(name) for name in identity}
                if fields["status"] != "invalid" and actual != identity:
                    detail = f"the result of {actual} answers the operation {identity}"
                    raise ApiError(200, "wrong_result", detail)
                if fields.get("reason") == "payment_not_found" and attempts.may_apply:
                    message = "the payment had no outcome, but an earlier attempt may still find it"
                    fields.update(status="unknown", message=message)
                    decided[index] = Result.decode_json(fields | identity)
                elif fields["status"] != "unknown":
                    decided[index] = Result.decode_json(fields | identity)
            self._observe_block(max(fields.get("block", 0) for fields in reply["results"]))
            pending = [index for index in pending if index not in decided]
            if any(index not in decided for index in sent):
                attempts.may_apply = True
                time.sleep(_UNKNOWN_RETRY_SECONDS)
        return [
            decided.get(index)
            or Result.decode_json({"status": "unknown", "message": failure, **operation.identity})
            for index, operation in enumerate(batch)
        ]

    def _look_up_ids(self, resource: str, ids: Iterable[str], current: bool) -> dict[str, Any]:
        min_block = None if current else self._newest_block
        body = json.dumps({"ids": list(ids), **_encode_parameters(min_block=min_block)}).encode()
        deadline = time.monotonic() + self._timeout
        return self._transport.send_request(f"/v1/{resource}/lookup", body, deadline, is_read=True)

    def _read_path(self, path: str, current: bool, **parameters: str) -> dict[str, Any]:
        if not current and self._newest_block is not None:
            parameters["min_block"] = str(self._newest_block)
        url = f"{path}?{urlencode(parameters, safe=',')}"
        try:
            reply = self._transport.send_request(url, None, time.monotonic() + self._timeout)
        except ApiError as error:
            self._observe_block(error.fields.get("block", 0))
            raise
        self._observe_block(reply["block"])
        return reply

    def _observe_block(self, block: int) -> None:
        with self._newest_block_lock:
            if block > (self._newest_block or 0):
                self._newest_block = block


def _encode_parameters(**parameters: int | str | datetime | None) -> dict[str, str]:
    return {
        name: value.isoformat() if isinstance(value, datetime) else str(value)
        for name, value in parameters.items()
        if value is not None
    }
