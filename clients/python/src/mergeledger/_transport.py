"""HTTP requests with retries and failover. Every request that is sent here is idempotent."""

import ipaddress
import json
import os
import random
import ssl
import time
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import urllib3

from mergeledger._connections import create_pool, create_ssl_context
from mergeledger.errors import ApiError, CertificateError, UnavailableError

_FIRST_BACKOFF_SECONDS = 0.05
_MAX_BACKOFF_SECONDS = 1.0

_UNSUBMITTED_STATUSES = (408, 429)
"""The transient statuses of an attempt that has submitted nothing."""

_NON_FINAL_STATUSES = (401, 403, 404)
"""The rejections that another attempt of the same request may have passed, or may still pass."""


@dataclass
class AttemptHistory:
    may_apply: bool = False
    """Whether an attempt of the request has an unknown outcome."""


class Transport:
    def __init__(
        self, urls: Sequence[str], token: str, attempt_timeout: float, ca_file: str | None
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
        self._ssl_context = create_ssl_context(ca_file) if ca_file else None
        self._pools: dict[int, urllib3.PoolManager] = {}

    def close(self) -> None:
        self._get_pool().clear()

    def _get_pool(self) -> urllib3.PoolManager:
        """Return this process's pool. After a fork, shared sockets would mix up replies."""
        process_id = os.getpid()
        if (pool := self._pools.get(process_id)) is None:
            pool = create_pool(len(self._urls), self._ssl_context)
            self._pools = {process_id: pool}
        return pool

    def send_request(
        self,
        path: str,
        body: bytes | None,
        deadline: float,
        wait_seconds: float = 0,
        *,
        has_sent: bool = False,
        is_read: bool = False,
        attempts: AttemptHistory | None = None,
        idempotency_key: str | None = None,
    ) -> dict[str, Any]:
        """Send a GET, or a POST of `body`, until a gateway answers or `deadline` passes.

        `wait_seconds` extends the timeout of each attempt, for long polling.
        `CertificateError` promises that nothing was sent, so `has_sent` rules it out.
        This updates `attempts`. After an attempt with an unknown outcome, a POST raises
        `UnavailableError` for a rejection that is not final, unless `is_read`.
        """
        attempts = attempts or AttemptHistory()
        is_write = body is not None and not is_read
        attempt_timeout = self._attempt_timeout + max(wait_seconds, 0)
        key_header = {} if idempotency_key is None else {"Idempotency-Key": idempotency_key}
        backoff = _FIRST_BACKOFF_SECONDS
        failure = "no attempt was made"
        untrusted_indices = set()
        retry_times = [0.0] * len(self._urls)
        url_index = self._url_index
        while (remaining := deadline - time.monotonic()) > 0:
            try:
                response = self._get_pool().request(
                    "GET" if body is None else "POST",
                    self._urls[url_index] + path,
                    body=body,
                    headers=self._headers | key_header,
                    timeout=urllib3.Timeout(total=min(remaining, attempt_timeout)),
                    retries=False,
                )
            except urllib3.exceptions.HTTPError as error:
                failure = f"{self._urls[url_index]}: {error}"
                if self._url_index == url_index:
                    self._url_index = (url_index + 1) % len(self._urls)
                if error.args and isinstance(error.args[0], ssl.SSLCertVerificationError):
                    untrusted_indices.add(url_index)
                    if len(untrusted_indices) == len(self._urls) and not has_sent:
                        raise CertificateError(f"{failure}; check ca_file") from error
                else:
                    has_sent = True
                    # This class includes refused connections and failed name lookups.
                    is_unsent = isinstance(error, urllib3.exceptions.ConnectTimeoutError)
                    attempts.may_apply |= not is_unsent
            else:
                has_sent = True
                failure = f"{self._urls[url_index]}: status {response.status}"
                if _is_truncated(response):
                    failure += ", in an incomplete reply"
                elif not _is_transient(response.status):
                    self._url_index = url_index
                    if is_write and attempts.may_apply and response.status in _NON_FINAL_STATUSES:
                        raise UnavailableError(
                            f"an earlier attempt may still apply; last failure: {failure}, "
                            + response.data[:200].decode(errors="replace")
                        )
                    return _decode_response(response)
                attempts.may_apply |= response.status not in _UNSUBMITTED_STATUSES
                retry_times[url_index] = time.monotonic() + _parse_retry_delay(response)
            # An error status may not be the gateway's fault, so it moves only this call.
            url_index = (url_index + 1) % len(self._urls)
            backoff_time = time.monotonic() + random.uniform(0.5, 1) * backoff
            retry_time = min(max(backoff_time, retry_times[url_index]), deadline)
            time.sleep(max(0, retry_time - time.monotonic()))
            backoff = min(2 * backoff, _MAX_BACKOFF_SECONDS)
        raise UnavailableError(f"no answer before the timeout; last failure: {failure}")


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


def _is_truncated(response: urllib3.BaseHTTPResponse) -> bool:
    """urllib3 checks a body against its length. Without one, a closed connection ends the headers
    or the body at any byte, and only complete JSON shows that the reply is whole.
    """
    if response.chunked or response.headers.get("Content-Length", "").isdigit():
        return False
    try:
        json.loads(response.data)
    except ValueError:
        return True
    return False


def _parse_retry_delay(response: urllib3.BaseHTTPResponse) -> float:
    try:
        return urllib3.Retry().get_retry_after(response) or 0.0
    except urllib3.exceptions.InvalidHeader:
        return 0.0


def _decode_response(response: urllib3.BaseHTTPResponse) -> dict[str, Any]:
    try:
        fields: dict[str, Any] = json.loads(response.data)
    except ValueError as error:
        raise ApiError(response.status, "not_json", repr(response.data[:200])) from error
    if response.status >= 300:
        raise ApiError(response.status, fields.get("code", ""), fields.get("detail", ""), fields)
    return fields
