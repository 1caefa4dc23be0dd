"""The terminal SDK of Wulan: signing, retry, failover and receipt verification."""

from wulan._client import Client
from wulan._files import read_cluster, read_key
from wulan._native import (
    ClosedDay,
    Cluster,
    InvalidReceiptError,
    Key,
    Receipt,
    RefusedError,
    Request,
    Statement,
)
from wulan._results import AccountRow, CapRow, NetPositions, Page, Result, Row, Status, TerminalRow

__all__ = [
    "AccountRow",
    "CapRow",
    "Client",
    "ClosedDay",
    "Cluster",
    "InvalidReceiptError",
    "Key",
    "NetPositions",
    "Page",
    "Receipt",
    "RefusedError",
    "Request",
    "Result",
    "Row",
    "Statement",
    "Status",
    "TerminalRow",
    "read_cluster",
    "read_key",
]
