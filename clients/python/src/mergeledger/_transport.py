"""HTTP requests with retries and failover. Every request that is sent here is idempotent."""

import ipaddress
import random
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from typing import Any, Self

import orjson
import urllib3

from mergeledger._backend import AttemptError, Backend, Response
from mergeledger.errors import ApiError, CertificateError, UnavailableError

_MAX_FAILURE_BYTES = 400
_FIRST_BACKOFF_SECONDS = 0.05
_MAX_BACKOFF_SECONDS = 1.0
_PARTIAL_REPLY_TIME_RATIO = 0.8
"""A partial reply is due after this part of an attempt's time. The rest is for its transfer."""
REMAINDER_RETRY_SECONDS = 0.1
"""Precedes the retry of the part of a request that got no result."""

_UNSUBMITTED_STATUSES = (408, 429)
"""The transient statuses of an attempt that has submitted nothing."""


@dataclass
class AttemptHistory:
    has_sent: bool = False
    """Whether the call has got past a certificate check, which rules out `CertificateError`."""
    may_apply: bool = False
    """Whether an attempt of the request has an unknown outcome."""

    def copy(self) -> Self:
        return replace(self)


class Transport:
    def __init__(
        self, backend: Backend, urls: Sequence[str], token: str, attempt_timeout: float
    ) -> None:
        if not urls:
            raise ValueError("urls must have at least one entry")
        for url in urls:
            _check_url(url)
        self._urls = [url.rstrip("/") for url in urls]
        self._url_index = random.randrange(len(urls))
        self._attempt_timeout = attempt_timeout
        # An HTTP library quotes an invalid header value, and so the token, in its exception.
        token = token.strip()
        if not (token.isascii() and token.isprintable()):
            raise ValueError("token must consist of printable ASCII characters")
        self._headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self._backend = backend
        self._seen_blocks = {0}

    def get_newest_block(self) -> int | None:
        return max(self._seen_blocks.copy()) or None

    def observe_block(self, block: int) -> None:
        """Needs no lock, which a fork could leave locked: it removes only a superseded block."""
        self._seen_blocks.add(block)
        self._seen_blocks.difference_update(sorted(self._seen_blocks.copy())[:-1])

    async def send_request(
        self,
        path: str,
        body: bytes | None,
        deadline: float,
        wait_seconds: float = 0,
        *,
        attempts: AttemptHistory | None = None,
        idempotency_key: str | None = None,
        allows_partial_reply: bool = False,
        check_reply: Callable[[dict[str, Any]], None] = lambda _: None,
    ) -> dict[str, Any]:
        """Send a GET, or a POST of `body`, until a gateway answers or `deadline` passes.

        `wait_seconds` extends the timeout of each attempt, for long polling.
        `allows_partial_reply` asks for the results so far, shortly before an attempt's timeout.
        `check_reply` gets a successful reply. If it raises `ValueError`, the request is retried.
        This updates `attempts`, and the newest block from the field `block` of any reply.
        """
        attempts = attempts or AttemptHistory()
        attempt_timeout = self._attempt_timeout + max(wait_seconds, 0)
        key_header = {} if idempotency_key is None else {"Idempotency-Key": idempotency_key}
        backoff = _FIRST_BACKOFF_SECONDS
        failure = "no attempt was made"
        untrusted_indices = set()
        retry_times = [0.0] * len(self._urls)
        url_index = self._url_index
        while (remaining := deadline - time.monotonic()) > 0:
            url, timeout = self._urls[url_index], min(remaining, attempt_timeout)
            headers = self._headers | key_header
            if allows_partial_reply:
                headers["Prefer"] = f"wait={round(_PARTIAL_REPLY_TIME_RATIO * timeout, 3):g}"
            try:
                response = await self._backend.send_attempt(url + path, body, headers, timeout)
            except AttemptError as error:
                failure = f"{url}: {error}"
                if self._url_index == url_index:
                    self._url_index = (url_index + 1) % len(self._urls)
                attempts.may_apply |= error.stage == "exchange"
                attempts.has_sent |= error.stage != "verify"
                if not attempts.has_sent:
                    untrusted_indices.add(url_index)
                    if len(untrusted_indices) == len(self._urls):
                        raise CertificateError(f"{failure}; check ca_file") from error
            else:
                attempts.has_sent = True
                failure = f"{url}: status {response.status}"
                if _is_truncated(response):
                    failure += ", in an incomplete reply"
                elif not _is_transient(response.status):
                    self._url_index = url_index
                    try:
                        fields = self._decode_response(response)
                        check_reply(fields)
                        return fields
                    except ValueError as error:
                        failure += f", in an unusable reply: {error}"
                else:
                    failure += f": {response.data[:_MAX_FAILURE_BYTES].decode(errors='replace')}"
                attempts.may_apply |= response.status not in _UNSUBMITTED_STATUSES
                retry_times[url_index] = time.monotonic() + _parse_retry_delay(response)
            # An error status may not be the gateway's fault, so it moves only this call.
            url_index = (url_index + 1) % len(self._urls)
            backoff_time = time.monotonic() + random.uniform(0.5, 1) * backoff
            retry_time = min(max(backoff_time, retry_times[url_index]), deadline)
            await self._backend.sleep(max(0, retry_time - time.monotonic()))
            backoff = min(2 * backoff, _MAX_BACKOFF_SECONDS)
        raise UnavailableError(f"no answer before the timeout; last failure: {failure}")

    def _decode_response(self, response: Response) -> dict[str, Any]:
        try:
            fields = orjson.loads(response.data)
        except ValueError:
            fields = None
        if not isinstance(fields, dict):
            if response.status < 300:
                raise ValueError(f"expected a JSON object, got {response.data[:200]!r}")
            raise ApiError(response.status, "not_json", repr(response.data[:200]))
        self.observe_block(fields.get("block") or 0)
        if response.status >= 300:
            code, detail = fields.get("code", ""), fields.get("detail", "")
            raise ApiError(response.status, code, detail, fields)
        return fields


def _check_url(url: str) -> None:
    """urllib3 takes a URL without a scheme for `http://`."""
    parts = urllib3.util.parse_url(url)
    host = (parts.host or "").strip("[]")
    if parts.scheme != "https" and not _is_loopback_host(host):
        raise ValueError(
            f"urls has the host {host!r}, which is not localhost or a loopback address; "
            "use https://, so that the token and payments are encrypted"
        )


def _is_loopback_host(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host.lower() == "localhost"


def _is_transient(status: int) -> bool:
    """501 means that the cluster has no indexer, which a retry cannot change."""
    return status in _UNSUBMITTED_STATUSES or (status >= 500 and status != 501)


def _is_truncated(response: Response) -> bool:
    """A backend checks a body against its length. Without one, a closed connection ends the
    headers or the body at any byte, and only complete JSON shows that the reply is whole.
    """
    if (
        "Transfer-Encoding" in response.headers
        or response.headers.get("Content-Length", "").isdigit()
    ):
        return False
    try:
        orjson.loads(response.data)
    except ValueError:
        return True
    return False


def _parse_retry_delay(response: Response) -> float:
    try:
        return urllib3.Retry().parse_retry_after(response.headers.get("Retry-After", "0"))
    except urllib3.exceptions.InvalidHeader:
        return 0.0
