"""The terminal SDK of Wulan: signing, retry, failover and receipt verification."""

from wulan._client import Client
from wulan._files import read_cluster, read_key
from wulan._native import Cluster, InvalidReceiptError, Key, Receipt, RefusedError, Request
from wulan._results import NetPositions, Page, Result, Row, Status

__all__ = [
    "Client",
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
    "Status",
    "read_cluster",
    "read_key",
]
