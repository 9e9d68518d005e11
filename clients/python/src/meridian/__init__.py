"""The Python client of Meridian. Start with `Client`."""

from meridian._client import Client
from meridian._errors import Conflict, Denied, Invalid, MeridianError, Refused, Unknown
from meridian._values import (
    UNBLOCKED,
    After,
    Audit,
    Commit,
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
    "Audit",
    "Client",
    "Commit",
    "Conflict",
    "Denied",
    "Interval",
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
