"""Pay through the HTTP API without the SDK, as a client in any language would.

Usage: http_terminal.py API_URL CLUSTER_ID KEY_FILE FROM TO AMOUNT

It prints the result. Trust its receipt only after verifying it, as `wulan verify-receipt` does.
"""

import hashlib
import json
import struct
import sys
import time
import urllib.request
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey


def encode_account(account: str) -> bytes:
    bank, number = account.split("-")
    return struct.pack("<HI", int(bank), int(number))


class Signer:
    """Creates the hexadecimal messages of docs/wire-format.md."""

    def __init__(self, cluster_id: str, key_path: Path) -> None:
        self.cluster_id = bytes.fromhex(cluster_id)
        self.key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(key_path.read_text()))
        self.last_created_at = 0

    def create_id(self) -> bytes:
        self.last_created_at = max(time.time_ns() // 1_000, self.last_created_at + 1)
        return self.key.public_key().public_bytes_raw() + struct.pack("<Q", self.last_created_at)

    def create_signature(self, tag: bytes, data: bytes) -> bytes:
        digest = hashlib.sha256(bytes([len(tag)]) + tag + data).digest()
        return self.key.sign(b"\x05wulan" + digest)

    def sign_transfer(self, from_account: str, to_account: str, amount: int) -> str:
        accounts = encode_account(from_account) + encode_account(to_account)
        operation = b"\x00" + accounts + struct.pack("<Q", amount)
        empty_remittance = struct.pack("<I", 0)
        body = b"\x01" + self.cluster_id + self.create_id() + operation + empty_remittance
        return (body + self.create_signature(b"request", body)).hex()

    def sign_query(self, encoded_kind: bytes) -> str:
        query = self.create_id() + encoded_kind
        return (query + self.create_signature(b"query", self.cluster_id + query)).hex()


def run_example() -> None:
    api_url, cluster_id, key_path, from_account, to_account, amount = sys.argv[1:]
    signer = Signer(cluster_id, Path(key_path))
    body = json.dumps({"request": signer.sign_transfer(from_account, to_account, int(amount))})
    headers = {"Content-Type": "application/json"}
    call = urllib.request.Request(f"{api_url}/v1/requests", body.encode(), headers)
    with urllib.request.urlopen(call) as response:
        print(response.read().decode())


if __name__ == "__main__":
    run_example()
