"""Certified changes of the members' keys: their encoding and their verification."""

from dataclasses import dataclass

from .encoding import DecodeError, Reader, compute_hash
from .genesis import Genesis, Member, RetiredKeys
from .receipts import Certificate, find_certificate_error, read_certificate


@dataclass(frozen=True)
class KeyChange:
    number: int
    updates: tuple[tuple[int, Member], ...]
    decision_digest: bytes
    certificate: Certificate
    encoding: bytes


def read_update(reader: Reader) -> tuple[int, Member]:
    if tag := reader.read_integer(1):
        raise DecodeError(f"unknown member change {tag}")
    bank, keys = reader.read_integer(2), [reader.read_fixed(32) for _ in range(3)]
    _peer_address, client_address = reader.read_bytes(), reader.read_bytes()
    reader.read_integer(8)  # The lane position.
    return bank, Member(*keys, client_address.decode(errors="replace"))


def read_key_change(reader: Reader) -> KeyChange:
    start = reader.offset
    number, _closed_day_count = reader.read_integer(4), reader.read_integer(4)
    updates = reader.read_list(read_update)
    reader.read_digest()  # The record digest.
    digest = compute_hash("key-change", reader.get_bytes_since(start))
    certificate = read_certificate(reader)
    return KeyChange(number, updates, digest, certificate, reader.get_bytes_since(start))


def apply_key_change(genesis: Genesis, change: KeyChange) -> str | None:
    """Makes the keys of `change` current if it is the next. Returns why it is invalid, or None."""
    header, retired_keys = change.certificate.header, genesis.retired_keys
    if not 1 <= change.number <= len(retired_keys) + 1:
        return f"key change {change.number} does not follow change {len(retired_keys)}"
    if not header.ends_epoch or header.decision_digest != change.decision_digest:
        return f"the header does not end an epoch with key change {change.number}"
    if any(keys.last_epoch >= header.epoch for keys in retired_keys[: change.number - 1]):
        return f"the epoch of key change {change.number} does not increase"
    if error := find_certificate_error(genesis, change.certificate):
        return error
    if change.number > len(retired_keys):
        members, updates = genesis.members, dict(change.updates)
        retired_keys.append(RetiredKeys(members, header.epoch, header.height, header.ledger_time))
        genesis.members = [updates.get(bank, member) for bank, member in enumerate(members)]
    return None
