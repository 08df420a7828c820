"""Exceptions. A refusal and an unknown outcome are results, not exceptions."""

from typing import Any


class LedgerError(Exception):
    """Base class of this package's exceptions."""


class ApiError(LedgerError):
    """The gateway rejected a request for a reason that a retry cannot fix.

    `fields` is the whole reply.
    """

    def __init__(
        self, status: int, code: str, detail: str, fields: dict[str, Any] | None = None
    ) -> None:
        super().__init__(status, code, detail)
        self.status = status
        self.code = code
        self.detail = detail
        self.fields = fields or {}

    def __str__(self) -> str:
        return f"{self.status} {self.code}: {self.detail}"


class UnavailableError(LedgerError):
    """No gateway answered before the timeout."""


class CertificateError(LedgerError):
    """The certificate of every gateway failed verification, and the call has sent nothing."""
