"""HTTP requests with retries and failover. Every request that is sent here is idempotent."""

import json
import random
import time
from collections.abc import Sequence
from typing import Any

import urllib3

from mergeledger.errors import ApiError, UnavailableError

_FIRST_BACKOFF_SECONDS = 0.05
_MAX_BACKOFF_SECONDS = 1.0
_POOL_SIZE = 64


class Transport:
    def __init__(
        self, urls: Sequence[str], token: str, attempt_timeout: float, ca_file: str | None
    ) -> None:
        if not urls:
            raise ValueError("urls must have at least one entry")
        self._urls = [url.rstrip("/") for url in urls]
        self._url_index = random.randrange(len(urls))
        self._attempt_timeout = attempt_timeout
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self._pool = urllib3.PoolManager(
            num_pools=len(urls), headers=headers, maxsize=_POOL_SIZE, ca_certs=ca_file
        )

    def close(self) -> None:
        self._pool.clear()

    def send_request(self, path: str, body: bytes | None, deadline: float) -> dict[str, Any]:
        """Send a GET, or a POST of `body`, until a gateway answers or `deadline` passes."""
        backoff = _FIRST_BACKOFF_SECONDS
        failure = "no attempt was made"
        while (remaining := deadline - time.monotonic()) > 0:
            url_index = self._url_index
            try:
                response = self._pool.request(
                    "GET" if body is None else "POST",
                    self._urls[url_index] + path,
                    body=body,
                    timeout=urllib3.Timeout(total=min(remaining, self._attempt_timeout)),
                    retries=False,
                )
            except urllib3.exceptions.HTTPError as error:
                failure = f"{self._urls[url_index]}: {error}"
            else:
                if response.status < 500 and response.status not in (408, 429):
                    return _decode_response(response)
                failure = f"{self._urls[url_index]}: status {response.status}"
            # Threads that fail on the same gateway all move to the same next one.
            self._url_index = (url_index + 1) % len(self._urls)
            time.sleep(max(0, min(random.uniform(0.5, 1) * backoff, deadline - time.monotonic())))
            backoff = min(2 * backoff, _MAX_BACKOFF_SECONDS)
        raise UnavailableError(f"no answer before the timeout; last failure: {failure}")


def _decode_response(response: urllib3.BaseHTTPResponse) -> dict[str, Any]:
    try:
        fields: dict[str, Any] = json.loads(response.data)
    except ValueError as error:
        raise ApiError(response.status, "not_json", repr(response.data[:200])) from error
    if response.status >= 300:
        raise ApiError(response.status, fields.get("code", ""), fields.get("detail", ""))
    return fields
