"""The I/O that the shared logic needs. Each client has its own implementation."""

from collections.abc import Awaitable, Callable, Coroutine, Mapping, Sequence
from typing import Any, Literal, NamedTuple, Protocol, TypeVar, cast

Item = TypeVar("Item")
Value = TypeVar("Value")

BatchHandler = Callable[[list[Item]], Coroutine[Any, Any, Sequence[Value | Exception]]]
"""Returns one value or exception for each item, in the same order."""

MAX_MERGED_CALL_COUNT = 5000
DELAY_SECONDS_PER_ACTIVE_BATCH = 0.001
"""A new batch collects calls for this long per batch in flight. A lone call is sent at once."""


class Response(NamedTuple):
    status: int
    headers: Mapping[str, str]
    data: bytes


class AttemptError(Exception):
    """An attempt got no complete reply. Only at the stage `exchange` can it have been delivered."""

    def __init__(self, stage: Literal["connect", "verify", "exchange"], message: str) -> None:
        super().__init__(message)
        self.stage = stage


class DeferredOutcome(NamedTuple):
    """The outcome of a merged call that continues after the others of its batch have returned."""

    get_outcomes: Callable[[], Awaitable[Sequence[object]]]
    outcome_index: int


async def resolve_outcome(outcome: Value | DeferredOutcome) -> Value:
    current: object = outcome
    while isinstance(current, DeferredOutcome):
        current = (await current.get_outcomes())[current.outcome_index]
    if isinstance(current, Exception):
        raise current
    return cast(Value, current)


class Backend(Protocol):
    async def send_attempt(
        self, url: str, body: bytes | None, headers: dict[str, str], timeout: float
    ) -> Response:
        """Send a GET, or a POST of `body`. Follow no redirect, and raise `AttemptError`."""

    async def sleep(self, seconds: float) -> None: ...

    async def run_pair(
        self, first: Coroutine[Any, Any, Value], second: Coroutine[Any, Any, Value]
    ) -> tuple[Value, Value]:
        """Run both coroutines concurrently."""

    def start_task(self, coroutine: Coroutine[Any, Any, Value]) -> Callable[[], Awaitable[Value]]:
        """Run `coroutine` concurrently. Any number of callers may await the returned function."""

    def create_batcher(
        self, handle_batch: BatchHandler[Item, Value]
    ) -> Callable[[Item], Awaitable[Value]]:
        """Return a function whose concurrent calls share one call of `handle_batch`.

        No call joins a batch that has started, so a read is never older than its call.
        """
