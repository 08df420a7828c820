"""Sends encoded operations until each has a result, always under the same IDs."""

import bisect
import itertools
import json
from collections.abc import Iterable, Iterator, Sequence
from functools import partial
from typing import Any

import orjson

from mergeledger._backend import Backend, DeferredOutcome
from mergeledger._transport import REMAINDER_RETRY_SECONDS, AttemptHistory, Transport
from mergeledger.errors import ApiError, LedgerError, UnavailableError
from mergeledger.operations import Operation, Settlement
from mergeledger.results import Result

_MAX_REQUEST_BYTES = 32 << 20

ROW_ERROR_STATUSES = (400, 403, 413)
"""The rejections of a whole request that one of its rows can cause."""


Row = tuple[str | None, str | None, bytes]
"""An operation's ID, key and JSON. The garbage collector skips a plain tuple of such values."""

RowOutcome = Result | LedgerError | DeferredOutcome


def encode_row(operation: Operation | Settlement) -> Row:
    fields = operation.encode_json()
    try:
        data = orjson.dumps(fields)
    except orjson.JSONEncodeError:
        # Only `json` escapes a lone surrogate, for which the gateway then returns `invalid`.
        data = json.dumps(fields).encode()
    return fields.get("id"), fields.get("key"), data


def create_unknown_result(row: Row, cause: object) -> Result:
    return Result(row[0] or "", "unknown", message=str(cause), key=row[1])


def split_batches(rows: Iterable[Row], batch_size: int) -> Iterator[list[Row]]:
    batch: list[Row] = []
    byte_count = 0
    for row in rows:
        byte_count += len(row[2])
        if batch and (len(batch) == batch_size or byte_count > _MAX_REQUEST_BYTES):
            yield batch
            batch, byte_count = [], len(row[2])
        batch.append(row)
    if batch:
        yield batch


def _check_results(rows: Sequence[Row], reply: dict[str, Any]) -> None:
    results = reply.get("results")
    if not isinstance(results, list) or len(results) != len(rows):
        raise ValueError(f"expected {len(rows)} results")
    for (expected_id, expected_key, _), fields in zip(rows, results, strict=True):
        if not isinstance(fields, dict) or "status" not in fields:
            raise ValueError("a result has no status")
        actual, expected = (fields.get("id"), fields.get("key")), (expected_id, expected_key)
        if fields["status"] == "invalid":
            # The gateway omits an ID or key that it cannot parse.
            actual = actual[0] or expected_id, actual[1] or expected_key
        if actual != expected:
            raise ValueError(f"the result for the ID and key {actual} answers {expected}")
    # Another gateway may reach the nodes that this one does not.
    if all(fields["status"] == "unknown" for fields in results):
        raise ValueError("every result is unknown")


class Submitter:
    def __init__(self, transport: Transport, backend: Backend) -> None:
        self._transport, self._backend = transport, backend
        self._max_request_bytes = _MAX_REQUEST_BYTES

    async def submit_rows(
        self, rows: Sequence[Row], deadline: float, attempts: AttemptHistory, *, is_merged: bool
    ) -> list[RowOutcome]:
        """Return a result for each row, or an error if no attempt can have applied it.

        Merged rows are of different callers, so a rejected request is bisected to find the cause.
        For the same reason, only merged rows are deferred, once others have their results.
        """
        outcomes: dict[int, RowOutcome] = {}
        pending = list(range(len(rows)))
        while pending:
            sizes = itertools.accumulate([len(rows[index][2]) for index in pending])
            sent = pending[: bisect.bisect(list(sizes), self._max_request_bytes) or 1]
            body = b'{"operations":[' + b",".join([rows[index][2] for index in sent]) + b"]}"
            check_reply = partial(_check_results, [rows[index] for index in sent])
            try:
                reply = await self._transport.send_request(
                    "/v1/operations",
                    body,
                    deadline,
                    attempts=attempts,
                    allows_partial_reply=True,
                    check_reply=check_reply,
                )
                outcomes |= self._decode_results(rows, sent, reply["results"], attempts)
            except LedgerError as error:
                if isinstance(error, ApiError) and error.status == 413 and len(sent) > 1:
                    # A proxy has a lower limit than the gateway.
                    self._max_request_bytes = min(self._max_request_bytes, len(body) // 2)
                    continue
                pending_rows = [rows[index] for index in pending]
                resolved = await self._resolve_error(
                    error, pending_rows, deadline, attempts, is_merged
                )
                outcomes.update(zip(pending, resolved, strict=True))
                break
            pending = [index for index in pending if index not in outcomes]
            if pending and pending[0] <= sent[-1]:
                attempts.may_apply = True
                if is_merged and outcomes:
                    pending_rows = [rows[index] for index in pending]
                    retry = self.submit_rows(pending_rows, deadline, attempts, is_merged=True)
                    get_outcomes = self._backend.start_task(retry)
                    for retry_index, index in enumerate(pending):
                        outcomes[index] = DeferredOutcome(get_outcomes, retry_index)
                    break
                await self._backend.sleep(REMAINDER_RETRY_SECONDS)
        return [outcomes[index] for index in range(len(rows))]

    async def _resolve_error(
        self,
        error: LedgerError,
        rows: list[Row],
        deadline: float,
        attempts: AttemptHistory,
        is_merged: bool,
    ) -> Sequence[RowOutcome]:
        is_row_error = isinstance(error, ApiError) and error.status in ROW_ERROR_STATUSES
        if is_merged and is_row_error and (middle := len(rows) // 2):
            first, second = await self._backend.run_pair(
                self.submit_rows(rows[:middle], deadline, attempts.copy(), is_merged=True),
                self.submit_rows(rows[middle:], deadline, attempts.copy(), is_merged=True),
            )
            return first + second
        if isinstance(error, UnavailableError):
            return [create_unknown_result(row, error) for row in rows]
        if attempts.may_apply:
            cause = f"an earlier attempt may still apply; last failure: {error}"
            return [create_unknown_result(row, cause) for row in rows]
        return [error] * len(rows)

    def _decode_results(
        self,
        rows: Sequence[Row],
        indices: list[int],
        replies: list[dict[str, Any]],
        attempts: AttemptHistory,
    ) -> dict[int, Result]:
        """Return the results by index, without those of the rows that must be resent."""
        results = {}
        for index, fields in zip(indices, replies, strict=True):
            row, status = rows[index], fields["status"]
            if status == "invalid":
                fields.update(id=row[0], key=row[1])
                # A `reason`, such as a missing parent, depends on the time of the attempt.
                if attempts.may_apply and (reason := fields.get("reason")):
                    message = f"an earlier attempt may still apply; last failure: {reason}"
                    fields.update(status="unknown", message=message)
            if status != "unknown":
                results[index] = Result.decode_json(fields)
        self._transport.observe_block(max([fields.get("block", 0) for fields in replies]))
        return results
