"""Pay through the HTTP API without the SDK, as a client in any language would.

Usage: http_terminal.py API_URL CLUSTER_ID KEY_FILE FROM TO AMOUNT [REFERENCE [REMITTANCE [DATE]]]

It prints the result. Trust its receipt only after verifying it, as `wulan verify-receipt` does.
API_URL must be the replica of the key's own bank, which states the keys of a remittance's readers.
A remittance also needs `tag.key` beside KEY_FILE.
"""

import hashlib
import json
import secrets
import struct
import sys
import time
import urllib.request
from datetime import date
from itertools import accumulate
from pathlib import Path
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from remittance_encryption import create_content_tag, encode_scope, seal_seed

# Shards of a shorter remittance save no bytes.
MIN_CODED_BYTES = 128
# The powers of 2 in GF(256).
POWERS = list(accumulate(range(254), lambda x, _: x * 2 ^ x // 128 * 0x11D, initial=1))
LOGS = {power: exponent for exponent, power in enumerate(POWERS)}


def encode_account(account: str) -> bytes:
    bank, number = account.split("-")
    return struct.pack("<HI", int(bank), int(number))


def encode_bytes(data: bytes) -> bytes:
    return struct.pack("<I", len(data)) + data


def encode_position(position: dict[str, int]) -> bytes:
    return struct.pack("<QI", position["height"], position["index"])


def encode_positions(positions: list[dict[str, int]]) -> bytes:
    return struct.pack("<I", len(positions)) + b"".join(map(encode_position, positions))


def compute_hash(tag: bytes, data: bytes) -> bytes:
    return hashlib.sha256(bytes([len(tag)]) + tag + data).digest()


def compute_root(remittance: bytes, salt: bytes, member_count: int) -> bytes:
    """Return node 1 of the hash tree over the remittance's Reed-Solomon shards."""
    weak_quorum = (member_count + 2) // 3
    data_count = weak_quorum - weak_quorum // 5
    length, leaf_count = -(-len(remittance) // data_count), 1 << (member_count - 1).bit_length()
    shards = [bytearray(length if index < member_count else 0) for index in range(leaf_count)]
    for source in range(data_count):
        data = remittance[source * length :][:length]
        shards[source][: len(data)] = data
        others = set(range(data_count)) - {source}
        for target in range(data_count, member_count):
            weight = sum(LOGS[target ^ other] - LOGS[source ^ other] for other in others)
            for offset, value in enumerate(data):
                shards[target][offset] ^= POWERS[(weight + LOGS[value]) % 255] if value else 0

    def hash_node(index: int) -> bytes:
        if index < leaf_count:
            content = hash_node(2 * index) + hash_node(2 * index + 1)
        else:
            content = bytes(shards[index - leaf_count])
        return compute_hash(b"code", salt + bytes([index]) + content)[:16]

    return hash_node(1)


class Signer:
    """Creates the hexadecimal messages of docs/wire-format.md."""

    def __init__(self, cluster_id: str, key_path: Path, member_count: int | None = None) -> None:
        """Without `member_count`, every request has version 2."""
        self.member_count = member_count
        self.cluster_id = bytes.fromhex(cluster_id)
        self.key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(key_path.read_text()))
        self.public_key = self.key.public_key().public_bytes_raw()
        self.tag_key_path = key_path.with_name("tag.key")
        self.key_directory: dict[str, Any] | None = None
        """The answer to `sign_directory_query`, which a remittance needs. Renew it each minute."""

    def encrypt_text(
        self, payment: bytes, reference: str | None, text: bytes
    ) -> tuple[bytes, bytes]:
        """Return the remittance, and the content tag if the payment needs one."""
        if text and self.key_directory is None:
            raise ValueError("key_directory is None, expected the ledger's encryption keys")
        if not text or not self.key_directory or self.key_directory["required_since"] is None:
            return text, b""
        scope, slots = encode_scope(self.cluster_id, payment), self.key_directory["banks"]
        payer, payee = (slots[bank]["current"] for bank in struct.unpack("<32xHH", scope))
        keys = [bank["keys"]["reading_key"] for bank in (payer, payee)]
        keys.append(self.key_directory["regulator"]["current"])
        seed = seal_seed(scope, [bytes.fromhex(key) for key in keys if key])
        tag = b""
        if reference is not None:
            tag_keys = map(bytes.fromhex, self.tag_key_path.read_text().split()[1::2])
            keys_by_digest = {compute_hash(b"tag-key", key).hex(): key for key in tag_keys}
            tag_key, generation = (
                keys_by_digest[payer["keys"]["tag_key_digest"]],
                payer["tag_generation"],
            )
            tag = create_content_tag(self.cluster_id, tag_key, generation, reference.encode(), text)
        return seed.encrypt_text(payment, text), tag

    def create_id(self, is_idempotent: bool = False) -> bytes:
        """A top byte of 0x80 in the time announces a nonce, which lets processes share the key."""
        nonce = 1 + secrets.randbelow(2**64 - 1)
        if is_idempotent:
            nonce = int.from_bytes(b"idem" + secrets.token_bytes(4), "little")
        return self.public_key + struct.pack("<QQ", time.time_ns() // 1_000 | 1 << 63, nonce)

    def create_signature(self, tag: bytes, data: bytes) -> bytes:
        return self.key.sign(b"\x05wulan" + compute_hash(tag, data))

    def sign_transfer(
        self,
        from_account: str,
        to_account: str,
        amount: int,
        reference: str | None = None,
        remittance: str = "",
        day: str | None = None,
    ) -> str:
        fields = encode_account(from_account) + encode_account(to_account)
        fields += struct.pack("<Q", amount)
        request_id = self.create_id(reference is not None)
        data, tag = self.encrypt_text(request_id + fields, reference, remittance.encode())
        operation = b"\x00" + fields
        if reference is not None:
            fields += encode_bytes(reference.encode())
            # The terms before the content tag: the day if any, no deadline and no final rejection.
            terms = bytes(3)
            if day is not None:
                terms = struct.pack("<BBI2x", 1, 0, int(date.fromisoformat(day).strftime("%Y%m%d")))
            if tag:
                operation = b"\x0b" + fields + terms + b"\x01" + tag
            elif day is not None:
                operation = b"\x06" + fields + compute_hash(b"remittance", data) + terms + b"\x00"
            else:
                operation = b"\x04" + fields + compute_hash(b"remittance", data)
        head = self.cluster_id + request_id + operation
        if self.member_count is None or len(data) < MIN_CODED_BYTES:
            body = b"\x02" + head + encode_bytes(data)
            return (body + self.create_signature(b"request", body)).hex()
        head = b"\x03" + head + struct.pack("<I", len(data))
        salt = compute_hash(b"salt", request_id + compute_hash(b"remittance", data))[:16]
        root = bytes([self.member_count]) + compute_root(data, salt, self.member_count)
        signature = self.create_signature(b"coded-request", head + salt + root)
        return (head + data + root + signature).hex()

    def sign_answers(self, answers: list[tuple[dict[str, int], str | None]]) -> str:
        """Accept the reservation at each position, or decline it with a reason such as "AC04"."""
        operation = b"\x0d" + struct.pack("<I", len(answers))
        for position, reason in answers:
            operation += encode_position(position)
            operation += b"\x01" + reason.encode() if reason else b"\x00"
        body = b"\x02" + self.cluster_id + self.create_id(True) + operation + encode_bytes(b"")
        return (body + self.create_signature(b"request", body)).hex()

    def sign_query(self, encoded_kind: bytes) -> str:
        query = self.public_key + struct.pack("<Q", time.time_ns() // 1_000) + encoded_kind
        return (query + self.create_signature(b"query", self.cluster_id + query)).hex()

    def sign_directory_query(self) -> str:
        return self.sign_query(bytes([40]))

    def sign_feed_query(
        self, bank: int, start: dict[str, int], row_limit: int = 10_000, max_wait_ms: int = 0
    ) -> str:
        """Ask for the bank's feed from `start` on, with its proofs and remittances."""
        fields = (bank, start["height"], start["index"], row_limit, True, 2**64 - 1, max_wait_ms)
        return self.sign_query(b"\x13" + struct.pack("<HQII?QH", *fields))

    def sign_receipts_query(self, positions: list[dict[str, int]]) -> str:
        """Ask for the receipts and remittances of the rows of a feed at `positions`."""
        return self.sign_query(b"\x06" + encode_positions(positions))

    def sign_resolutions_query(self, positions: list[dict[str, int]], max_wait_ms: int = 0) -> str:
        """Ask for the final results of the reservations at `positions`."""
        fields = encode_positions(positions) + struct.pack("<H", max_wait_ms)
        return self.sign_query(bytes([61]) + fields)


def post_json(url: str, body: dict[str, str]) -> Any:
    headers = {"Content-Type": "application/json"}
    call = urllib.request.Request(url, json.dumps(body).encode(), headers)
    with urllib.request.urlopen(call) as response:
        return json.load(response)


def run_example() -> None:
    api_url, cluster_id, key_path, from_account, to_account, amount, *texts = sys.argv[1:]
    with urllib.request.urlopen(f"{api_url}/v1/cluster") as response:
        signer = Signer(cluster_id, Path(key_path), json.load(response)["member_count"])
    if any(texts[1:2]):
        answer = post_json(f"{api_url}/v1/queries", {"query": signer.sign_directory_query()})
        if answer["status"] != "key_directory":
            sys.exit(f"cannot read the encryption keys: {json.dumps(answer)}")
        signer.key_directory = answer
    request = signer.sign_transfer(from_account, to_account, int(amount), *texts)
    print(json.dumps(post_json(f"{api_url}/v1/requests", {"request": request})))


if __name__ == "__main__":
    run_example()
