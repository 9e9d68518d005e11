"""The Python client of Meridian. Start with `Client`, or with `AsyncClient` for asyncio."""

from meridian._async import AsyncClient
from meridian._client import Client
from meridian._errors import Conflict, Denied, HalfApplied, Invalid, MeridianError, Refused, Unknown
from meridian._values import (
    UNBLOCKED,
    After,
    Audit,
    Commit,
    Failed,
    Interval,
    Lookup,
    Opened,
    Outcome,
    Posting,
    ReadAt,
    Snapshot,
    Stale,
    Total,
    Transfer,
    WalletBalance,
)

__all__ = [
    "UNBLOCKED",
    "After",
    "AsyncClient",
    "Audit",
    "Client",
    "Commit",
    "Conflict",
    "Denied",
    "Failed",
    "Interval",
    "HalfApplied",
    "Invalid",
    "Lookup",
    "MeridianError",
    "Opened",
    "Outcome",
    "Posting",
    "ReadAt",
    "Refused",
    "Snapshot",
    "Stale",
    "Total",
    "Transfer",
    "Unknown",
    "WalletBalance",
]
