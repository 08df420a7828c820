"""Name resolution that outlives the attempt that needs it.

With one silent name server of two, every lookup takes 5 s, which is a whole `attempt_timeout`.
So attempts share one lookup per host, and use the previous result while it is slow.
"""

import os
import socket
import threading
from concurrent.futures import Future, wait

from urllib3.util.connection import allowed_gai_family

_STALE_RESULT_DELAY_SECONDS = 0.1


class _Resolver:
    def __init__(self) -> None:
        self._previous_results: dict[str, list[str]] = {}
        self._reset_lookups()
        if hasattr(os, "register_at_fork"):
            os.register_at_fork(after_in_child=self._reset_lookups)

    def resolve_host(self, host: str, timeout: float) -> list[str]:
        """Return the IP addresses of `host`, or raise `OSError` within `timeout` seconds."""
        with self._lock:
            if (lookup := self._lookups.get(host)) is None or lookup.done():
                lookup = Future()
                threading.Thread(target=self._run_lookup, args=(host, lookup), daemon=True).start()
                self._lookups[host] = lookup
        if host not in self._previous_results:
            return lookup.result(timeout)
        wait([lookup], min(timeout, _STALE_RESULT_DELAY_SECONDS))
        return self._previous_results[host]

    def _run_lookup(self, host: str, lookup: Future[list[str]]) -> None:
        try:
            records = socket.getaddrinfo(host, None, allowed_gai_family(), socket.SOCK_STREAM)
        except Exception as error:
            lookup.set_exception(error)
        else:
            self._previous_results[host] = [str(record[4][0]) for record in records]
            lookup.set_result(self._previous_results[host])

    def _reset_lookups(self) -> None:
        self._lock = threading.Lock()
        self._lookups: dict[str, Future[list[str]]] = {}


resolve_host = _Resolver().resolve_host
