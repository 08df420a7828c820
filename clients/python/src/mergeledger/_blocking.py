"""The backend of `Client`. Its coroutines block instead of suspending, so they need no loop."""

import os
import ssl
import threading
import time
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import Any, Generic, cast

import urllib3

from mergeledger._backend import (
    DELAY_SECONDS_PER_ACTIVE_BATCH,
    MAX_MERGED_CALL_COUNT,
    AttemptError,
    BatchHandler,
    Item,
    Response,
    Value,
)
from mergeledger._connections import create_pool, create_ssl_context
from mergeledger.errors import UnavailableError


def run_coroutine(coroutine: Coroutine[Any, Any, Value]) -> Value:
    try:
        coroutine.send(None)
    except StopIteration as stop:
        return cast(Value, stop.value)
    raise AssertionError("a coroutine of the blocking backend has suspended")


class BlockingBackend:
    def __init__(self, url_count: int, ca_file: str | None) -> None:
        self._url_count = url_count
        self._ssl_context = create_ssl_context(ca_file) if ca_file else None
        self._pools: dict[int, urllib3.PoolManager] = {}

    def close(self) -> None:
        self._get_pool().clear()

    def _get_pool(self) -> urllib3.PoolManager:
        """Return this process's pool. After a fork, shared sockets would mix up replies."""
        process_id = os.getpid()
        if (pool := self._pools.get(process_id)) is None:
            pool = create_pool(self._url_count, self._ssl_context)
            self._pools = {process_id: pool}
        return pool

    async def send_attempt(
        self, url: str, body: bytes | None, headers: dict[str, str], timeout: float
    ) -> Response:
        try:
            response = self._get_pool().request(
                "GET" if body is None else "POST",
                url,
                body=body,
                headers=headers,
                timeout=urllib3.Timeout(total=timeout),
                retries=False,
            )
        except urllib3.exceptions.ConnectTimeoutError as error:
            # This class includes refused connections and failed name lookups.
            raise AttemptError("connect", str(error)) from error
        except urllib3.exceptions.HTTPError as error:
            is_untrusted = error.args and isinstance(error.args[0], ssl.SSLCertVerificationError)
            raise AttemptError("verify" if is_untrusted else "exchange", str(error)) from error
        return Response(response.status, response.headers, response.data)

    async def sleep(self, seconds: float) -> None:
        time.sleep(seconds)

    async def run_pair(
        self, first: Coroutine[Any, Any, Value], second: Coroutine[Any, Any, Value]
    ) -> tuple[Value, Value]:
        values: list[Value] = []
        thread = threading.Thread(target=lambda: values.append(run_coroutine(second)), daemon=True)
        thread.start()
        first_value = await first
        thread.join()
        return first_value, values[0]

    def start_task(self, coroutine: Coroutine[Any, Any, Value]) -> Callable[[], Awaitable[Value]]:
        future: Future[Value] = Future()

        def run_task() -> None:
            try:
                future.set_result(run_coroutine(coroutine))
            except BaseException as error:
                future.set_exception(error)

        async def get_value() -> Value:
            return future.result()

        threading.Thread(target=run_task, daemon=True).start()
        return get_value

    def create_batcher(
        self, handle_batch: BatchHandler[Item, Value]
    ) -> Callable[[Item], Awaitable[Value]]:
        batchers: dict[int, _Batcher[Item, Value]] = {}

        def add_item(item: Item) -> Awaitable[Value]:
            # A forked process must not send its parent's calls, or wait for its parent's threads.
            if (process_id := os.getpid()) not in batchers:
                batchers.setdefault(process_id, _Batcher(handle_batch))
            return batchers[process_id].add_item(item)

        return add_item


@dataclass
class _Batch(Generic[Item, Value]):
    items: list[Item] = field(default_factory=list)
    outcomes: Sequence[Value | Exception] | None = None
    outcome_lock: threading.Lock = field(default_factory=threading.Lock)
    """The sender holds it. An event would make all waiters compete for the GIL at once."""


class _Batcher(Generic[Item, Value]):
    """The thread of a batch's first call sends the batch, and the others wait for it."""

    def __init__(self, handle_batch: BatchHandler[Item, Value]) -> None:
        self._handle_batch = handle_batch
        self._lock = threading.Lock()
        self._open_batch: _Batch[Item, Value] | None = None
        self._active_count = 0

    async def add_item(self, item: Item) -> Value:
        batch, index = None, None
        try:
            with self._lock:
                batch = self._open_batch
                if batch is None or len(batch.items) == MAX_MERGED_CALL_COUNT:
                    batch = _Batch()
                    batch.outcome_lock.acquire()
                    index = 0
                    self._open_batch = batch
                    self._active_count += 1
                index = len(batch.items)
                batch.items.append(item)
            if index == 0:
                if (other_count := self._active_count - 1) > 0:
                    time.sleep(other_count * DELAY_SECONDS_PER_ACTIVE_BATCH)
                self._close_batch(batch)
                batch.outcomes = await self._handle_batch(batch.items)
        finally:
            if batch is not None and index == 0:
                self._close_batch(batch)
                with self._lock:
                    self._active_count -= 1
                batch.outcome_lock.release()
        with batch.outcome_lock:
            outcomes = batch.outcomes
        if outcomes is None:
            raise UnavailableError("the thread that sent this call's batch was interrupted")
        if isinstance(outcome := outcomes[index], Exception):
            raise outcome
        return outcome

    def _close_batch(self, batch: _Batch[Item, Value]) -> None:
        with self._lock:
            if self._open_batch is batch:
                self._open_batch = None
