"""The Python client of Meridian. Start with `Client`."""

from meridian._client import Client
from meridian._errors import Conflict, Denied, HalfApplied, Invalid, MeridianError, Refused, Unknown
from meridian._values import (
    UNBLOCKED,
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
    "Audit",
    "Client",
    "Commit",
    "Conflict",
    "Denied",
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
