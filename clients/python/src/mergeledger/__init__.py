"""Client for the mergeledger HTTP API, with batching, safe retries and monotonic reads."""

from mergeledger.client import Client
from mergeledger.errors import ApiError, CertificateError, LedgerError, UnavailableError
from mergeledger.operations import (
    Burn,
    Cancel,
    CreateAccount,
    Leg,
    Mint,
    Operation,
    Sweep,
    Transfer,
    UpdateAccount,
    derive_uuid,
    generate_id,
)
from mergeledger.results import (
    Account,
    Entry,
    EntryPage,
    FeedPage,
    Payment,
    Result,
    SettlementList,
    SettlementResult,
    Status,
)

__all__ = [
    "Account",
    "ApiError",
    "Burn",
    "Cancel",
    "CertificateError",
    "Client",
    "CreateAccount",
    "Entry",
    "EntryPage",
    "FeedPage",
    "LedgerError",
    "Leg",
    "Mint",
    "Operation",
    "Payment",
    "Result",
    "SettlementList",
    "SettlementResult",
    "Status",
    "Sweep",
    "Transfer",
    "UnavailableError",
    "UpdateAccount",
    "derive_uuid",
    "generate_id",
]
