"""The terminal SDK of Wulan: signing, retry, failover and receipt verification."""

from wulan._client import Client
from wulan._files import read_cluster, read_key
from wulan._native import (
    ClosedDay,
    Cluster,
    Currency,
    InvalidReceiptError,
    Key,
    Receipt,
    RefusedError,
    Request,
    ReturnLink,
    SignerError,
    Statement,
)
from wulan._results import (
    AccountRow,
    CapRow,
    MessageReport,
    NetPositions,
    Page,
    Result,
    Row,
    Status,
    TerminalRow,
    TransactionResult,
)

__all__ = [
    "AccountRow",
    "CapRow",
    "Client",
    "ClosedDay",
    "Cluster",
    "Currency",
    "InvalidReceiptError",
    "Key",
    "MessageReport",
    "NetPositions",
    "Page",
    "Receipt",
    "RefusedError",
    "Request",
    "Result",
    "ReturnLink",
    "Row",
    "SignerError",
    "Statement",
    "Status",
    "TerminalRow",
    "TransactionResult",
    "read_cluster",
    "read_key",
]
