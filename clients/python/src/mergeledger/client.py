"""The client for threads."""

import functools
from collections.abc import Callable, Coroutine, Iterator, Sequence
from typing import Any, Concatenate, ParamSpec, Self

from mergeledger._backend import Value
from mergeledger._blocking import BlockingBackend, run_coroutine
from mergeledger._core import ClientCore
from mergeledger.results import Payment

_Parameters = ParamSpec("_Parameters")


def _wrap_method(
    method: Callable[Concatenate[ClientCore, _Parameters], Coroutine[Any, Any, Value]],
) -> Callable[Concatenate["Client", _Parameters], Value]:
    @functools.wraps(method)
    def call_method(
        client: "Client", /, *arguments: _Parameters.args, **options: _Parameters.kwargs
    ) -> Value:
        return run_coroutine(method(client._core, *arguments, **options))

    return call_method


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
        self._backend = BlockingBackend(1 if isinstance(urls, str) else len(urls), ca_file)
        self._core = ClientCore(self._backend, urls, token, timeout, attempt_timeout, batch_size)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._backend.close()

    @property
    def newest_block(self) -> int | None:
        """The newest block in any reply. No later read of this client is older."""
        return self._core.newest_block

    submit = _wrap_method(ClientCore.submit)
    submit_batch = _wrap_method(ClientCore.submit_batch)
    cancel_payment = _wrap_method(ClientCore.cancel_payment)
    refund_payment = _wrap_method(ClientCore.refund_payment)
    capture_payment = _wrap_method(ClientCore.capture_payment)
    void_hold = _wrap_method(ClientCore.void_hold)
    list_settlements = _wrap_method(ClientCore.list_settlements)
    get_account = _wrap_method(ClientCore.get_account)
    get_accounts = _wrap_method(ClientCore.get_accounts)
    get_payment = _wrap_method(ClientCore.get_payment)
    get_payments = _wrap_method(ClientCore.get_payments)
    read_feed = _wrap_method(ClientCore.read_feed)
    list_entries = _wrap_method(ClientCore.list_entries)
    get_balance = _wrap_method(ClientCore.get_balance)
    list_assets = _wrap_method(ClientCore.list_assets)

    def find_payments(self, reference: int) -> Iterator[Payment]:
        """Yield the committed and refused payments with `reference`, newest first.

        The cluster needs an indexer.
        """
        payments, cursor = run_coroutine(self._core._find_payment_page(reference, None))
        yield from payments
        while cursor is not None:
            payments, cursor = run_coroutine(self._core._find_payment_page(reference, cursor))
            yield from payments
