"""The client for asyncio. It needs the extra `asyncio`, which installs aiohttp."""

import asyncio
import math
import ssl
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from functools import partial
from typing import Any, Generic, Self

import aiohttp

from mergeledger._backend import (
    DELAY_SECONDS_PER_ACTIVE_BATCH,
    MAX_MERGED_CALL_COUNT,
    AttemptError,
    BatchHandler,
    Item,
    Response,
    Value,
)
from mergeledger._core import ClientCore
from mergeledger.errors import UnavailableError


class AsyncClient(ClientCore):
    """A connection to one cluster, for one event loop. The arguments are those of `Client`.

    Cancelling a call does not withdraw its operation, whose outcome is then unknown.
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
        self._backend = _AsyncBackend(ca_file)
        super().__init__(self._backend, urls, token, timeout, attempt_timeout, batch_size)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Wait for the merged calls in flight, and close the connections."""
        await self._backend.close()


class _AsyncBackend:
    def __init__(self, ca_file: str | None) -> None:
        self._ssl_context = ssl.create_default_context(cafile=ca_file) if ca_file else None
        self._session: aiohttp.ClientSession | None = None
        self._tasks: set[asyncio.Task[Any]] = set()

    async def close(self) -> None:
        while self._tasks:
            await asyncio.wait(self._tasks)
        if (session := self._session) is not None:
            self._session = None
            await session.close()

    async def send_attempt(
        self, url: str, body: bytes | None, headers: dict[str, str], timeout: float
    ) -> Response:
        if self._session is None:
            connector = aiohttp.TCPConnector(limit=0, limit_per_host=256)
            self._session = aiohttp.ClientSession(connector=connector)
        try:
            async with self._session.request(
                "GET" if body is None else "POST",
                url,
                data=body,
                headers=headers,
                ssl=self._ssl_context or True,
                allow_redirects=False,
                timeout=aiohttp.ClientTimeout(total=timeout, ceil_threshold=math.inf),
            ) as response:
                return Response(response.status, response.headers, await response.read())
        except aiohttp.ClientConnectorCertificateError as error:
            raise AttemptError("verify", str(error)) from error
        except aiohttp.ClientConnectorError as error:
            raise AttemptError("connect", str(error)) from error
        except (aiohttp.ClientError, OSError) as error:
            # The `repr` of an error of aiohttp can include the token.
            raise AttemptError("exchange", f"{type(error).__name__}: {error}") from None

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    async def run_pair(
        self, first: Coroutine[Any, Any, Value], second: Coroutine[Any, Any, Value]
    ) -> tuple[Value, Value]:
        first_value, second_value = await asyncio.gather(first, second)
        return first_value, second_value

    def start_task(self, coroutine: Coroutine[Any, Any, Value]) -> Callable[[], Awaitable[Value]]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

        async def get_value() -> Value:
            # `wait` passes a cancellation neither from a caller to `task`, nor in reverse.
            await asyncio.wait([task])
            if task.cancelled():
                raise UnavailableError("the retry's task was interrupted")
            return task.result()

        return get_value

    def create_batcher(
        self, handle_batch: BatchHandler[Item, Value]
    ) -> Callable[[Item], Awaitable[Value]]:
        return _Batcher(handle_batch, self._tasks).add_item


class _Batcher(Generic[Item, Value]):
    """Each batch has its own task, so that a cancelled call affects no other."""

    def __init__(
        self, handle_batch: BatchHandler[Item, Value], tasks: set[asyncio.Task[Any]]
    ) -> None:
        self._handle_batch, self._tasks = handle_batch, tasks
        self._items: list[Item] = []
        self._futures: list[asyncio.Future[Value]] = []
        self._active_count = 0

    def add_item(self, item: Item) -> asyncio.Future[Value]:
        if len(self._items) in (0, MAX_MERGED_CALL_COUNT):
            self._items, self._futures = [], []
            self._loop = asyncio.get_running_loop()
            task = self._loop.create_task(self._send_batch(self._items))
            self._tasks.add(task)
            task.add_done_callback(partial(self._finish_batch, self._items, self._futures))
        future = self._loop.create_future()
        self._items.append(item)
        self._futures.append(future)
        return future

    async def _send_batch(self, items: list[Item]) -> Sequence[Value | Exception]:
        self._active_count += 1
        try:
            await asyncio.sleep((self._active_count - 1) * DELAY_SECONDS_PER_ACTIVE_BATCH)
            self._close_batch(items)
            return await self._handle_batch(items)
        finally:
            self._active_count -= 1

    def _close_batch(self, items: list[Item]) -> None:
        if self._items is items:
            self._items, self._futures = [], []

    def _finish_batch(
        self,
        items: list[Item],
        futures: list[asyncio.Future[Value]],
        task: asyncio.Task[Sequence[Value | Exception]],
    ) -> None:
        """Run also for a task that is cancelled before its first step, unlike a `finally`."""
        self._tasks.discard(task)
        self._close_batch(items)
        outcomes: Sequence[Value | Exception]
        outcomes = [UnavailableError("the batch's task was interrupted")] * len(futures)
        try:
            if not task.cancelled():
                outcomes = task.result()
        finally:
            for future, outcome in zip(futures, outcomes, strict=True):
                if future.cancelled():
                    continue
                if isinstance(outcome, Exception):
                    future.set_exception(outcome)
                else:
                    future.set_result(outcome)
