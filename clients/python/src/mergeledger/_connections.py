"""Connections whose timeout covers a whole transfer, and whose TLS handshakes exclude a fork."""

import contextlib
import http.client
import io
import os
import socket
import ssl
import threading
import time
from collections.abc import Iterator
from typing import Any

import urllib3
from urllib3.connection import HTTPConnection, HTTPSConnection
from urllib3.util.connection import create_connection

from mergeledger._resolver import resolve_host

_POOL_SIZE = 64
_TLS_RECORD_BYTES = 16384


def create_pool(url_count: int, ssl_context: ssl.SSLContext | None) -> urllib3.PoolManager:
    pool = urllib3.PoolManager(url_count, maxsize=_POOL_SIZE, ssl_context=ssl_context)
    pool.pool_classes_by_scheme = {"http": _HttpPool, "https": _HttpsPool}
    return pool


def create_ssl_context(ca_file: str) -> ssl.SSLContext:
    with _FORK_LOCK.exclude_fork():
        return ssl.create_default_context(cafile=ca_file)


class _ForkLock:
    """OpenSSL takes global locks without the GIL, and a child would inherit them locked."""

    def __init__(self) -> None:
        self._reset_state()
        if hasattr(os, "register_at_fork"):
            os.register_at_fork(
                before=self._begin_fork,
                after_in_parent=self._end_fork,
                after_in_child=self._reset_state,
            )

    @contextlib.contextmanager
    def exclude_fork(self) -> Iterator[None]:
        with self._entry_lock, self._condition:
            self._holder_count += 1
        try:
            yield
        finally:
            with self._condition:
                self._holder_count -= 1
                self._condition.notify_all()

    def _reset_state(self) -> None:
        self._entry_lock, self._condition = threading.Lock(), threading.Condition()
        self._holder_count = 0

    def _begin_fork(self) -> None:
        self._entry_lock.acquire()
        with self._condition:
            self._condition.wait_for(lambda: self._holder_count == 0)

    def _end_fork(self) -> None:
        self._entry_lock.release()


_FORK_LOCK = _ForkLock()


class _SocketDeadline:
    """Turns a socket's timeout, which is per system call, into one for all further calls."""

    def __init__(self, sock: socket.socket) -> None:
        self._socket, self._deadline = sock, time.monotonic() + (sock.gettimeout() or 0)

    def update_timeout(self) -> None:
        if (remaining := self._deadline - time.monotonic()) <= 0:
            raise TimeoutError("timed out")
        self._socket.settimeout(remaining)


class _DeadlineReader(io.RawIOBase):
    def __init__(self, reader: io.RawIOBase, deadline: _SocketDeadline) -> None:
        self._reader, self._deadline = reader, deadline

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int | None:
        self._deadline.update_timeout()
        return self._reader.readinto(buffer)

    def close(self) -> None:
        self._reader.close()
        super().close()


class _Response(http.client.HTTPResponse):
    def __init__(self, sock: socket.socket, *arguments: Any, **options: Any) -> None:
        super().__init__(sock, *arguments, **options)
        self.fp = io.BufferedReader(_DeadlineReader(self.fp.detach(), _SocketDeadline(sock)))


class _HttpConnection(HTTPConnection):
    response_class = _Response

    def _new_conn(self) -> socket.socket:
        assert isinstance(self.timeout, int | float)
        deadline = time.monotonic() + self.timeout
        error: OSError = TimeoutError("timed out")
        addresses = resolve_host(self._dns_host, self.timeout)
        for index, address in enumerate(addresses):
            # A silent address must leave time for the others.
            timeout = (deadline - time.monotonic()) / (len(addresses) - index)
            try:
                if timeout > 0:
                    sock = create_connection(
                        (address, self.port), timeout, None, self.socket_options
                    )
                    sock.settimeout(max(timeout, deadline - time.monotonic()))
                    return sock
            except OSError as address_error:
                error = address_error
        # urllib3 ignores a plain `ConnectionResetError`, and then reads from the missing socket.
        raise urllib3.exceptions.NewConnectionError(self, str(error)) from error

    def send(self, data: Any) -> None:
        if self.sock is None:
            self.connect()
        deadline = _SocketDeadline(self.sock)
        for offset in range(0, len(data), _TLS_RECORD_BYTES):
            deadline.update_timeout()
            super().send(data[offset : offset + _TLS_RECORD_BYTES])


class _HttpsConnection(_HttpConnection, HTTPSConnection):
    def connect(self) -> None:
        with _FORK_LOCK.exclude_fork():
            super().connect()


class _HttpPool(urllib3.HTTPConnectionPool):
    ConnectionCls = _HttpConnection


class _HttpsPool(urllib3.HTTPSConnectionPool):
    ConnectionCls = _HttpsConnection
