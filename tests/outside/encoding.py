"""Borsh primitives, tagged hashes and signatures."""

import hashlib
from collections.abc import Callable
from enum import IntEnum
from functools import lru_cache
from typing import TypeVar

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric import ed25519

T = TypeVar("T")
E = TypeVar("E", bound=IntEnum)

SIGNATURE_PREFIX = b"\x05wulan"


class DecodeError(Exception):
    """The bytes are not a valid encoding of the expected type."""


class Reader:
    """Decodes values from the front of a byte string."""

    def __init__(self, data: bytes) -> None:
        self.data = data
        self.offset = 0

    def read_fixed(self, size: int) -> bytes:
        end = self.offset + size
        if end > len(self.data):
            raise DecodeError(f"{size} bytes at offset {self.offset} exceed {len(self.data)} bytes")
        value, self.offset = self.data[self.offset : end], end
        return value

    def get_bytes_since(self, start: int) -> bytes:
        return self.data[start : self.offset]

    def read_integer(self, size: int) -> int:
        return int.from_bytes(self.read_fixed(size), "little")

    def read_bool(self) -> bool:
        value = self.read_integer(1)
        if value > 1:
            raise DecodeError(f"{value} is not a bool")
        return value == 1

    def read_tag(self, enumeration: type[E]) -> E:
        try:
            return enumeration(self.read_integer(1))
        except ValueError as error:
            raise DecodeError(str(error)) from error

    def read_digest(self) -> bytes:
        return self.read_fixed(32)

    def read_bytes(self) -> bytes:
        return self.read_fixed(self.read_integer(4))

    def read_list(self, read_element: Callable[["Reader"], T]) -> tuple[T, ...]:
        return tuple(read_element(self) for _ in range(self.read_integer(4)))


def decode_value(data: bytes, read_value: Callable[[Reader], T]) -> T:
    """Decodes one value that must occupy all of `data`."""
    reader = Reader(data)
    value = read_value(reader)
    if reader.offset != len(data):
        raise DecodeError(f"{len(data) - reader.offset} trailing bytes")
    return value


def encode_integer(value: int, size: int) -> bytes:
    return value.to_bytes(size, "little")


def encode_bytes(value: bytes) -> bytes:
    return encode_integer(len(value), 4) + value


def encode_option(value: bytes | None) -> bytes:
    return b"\x00" if value is None else b"\x01" + value


def encode_list(elements: list[bytes]) -> bytes:
    return encode_integer(len(elements), 4) + b"".join(elements)


def compute_hash(tag: str, data: bytes) -> bytes:
    return hashlib.sha256(bytes([len(tag)]) + tag.encode() + data).digest()


class Signer:
    """An Ed25519 key pair that signs digests."""

    def __init__(self, seed: bytes) -> None:
        self.secret_key = ed25519.Ed25519PrivateKey.from_private_bytes(seed)
        self.public_key = self.secret_key.public_key().public_bytes_raw()

    def sign_digest(self, digest: bytes) -> bytes:
        return self.secret_key.sign(SIGNATURE_PREFIX + digest)


@lru_cache(maxsize=1 << 17)
def verify_signature(public_key: bytes, digest: bytes, signature: bytes) -> bool:
    key = ed25519.Ed25519PublicKey.from_public_bytes(public_key)
    try:
        key.verify(signature, SIGNATURE_PREFIX + digest)
    except InvalidSignature:
        return False
    return True


def derive_lab_seed(role: str, bank: int, index: int = 0) -> bytes:
    """Returns the bank's key of `role` after `index` replacements; see docs/wire-format.md."""
    data = encode_bytes(role.encode()) + encode_integer(bank, 2) + encode_integer(index, 4)
    return compute_hash("test-seed", data)


def derive_lab_signer(role: str, bank: int, index: int = 0) -> Signer:
    return Signer(derive_lab_seed(role, bank, index))
