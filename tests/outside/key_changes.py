"""Certified changes of the members and their keys: their encoding and their verification."""

from dataclasses import dataclass
from enum import IntEnum

from .encoding import Reader, compute_hash
from .genesis import Genesis, Member, RetiredKeys
from .receipts import Certificate, find_certificate_error, read_certificate


class MemberChangeKind(IntEnum):
    UPDATE = 0
    ADMIT = 1
    REMOVE = 2


@dataclass(frozen=True)
class KeyChange:
    number: int
    updates: tuple[tuple[int, Member | None], ...]
    """Each bank with its next member, or None if it leaves."""
    decision_digest: bytes
    certificate: Certificate
    encoding: bytes


def read_update(reader: Reader) -> tuple[int, Member | None]:
    kind, bank, member = reader.read_tag(MemberChangeKind), reader.read_integer(2), None
    if kind == MemberChangeKind.ADMIT:
        reader.read_integer(2)  # The node.
    if kind != MemberChangeKind.REMOVE:
        signing_key, transport_key, admin_key = (reader.read_fixed(32) for _ in range(3))
        _peer_address, address = reader.read_bytes(), reader.read_bytes().decode(errors="replace")
        member = Member(bank, signing_key, transport_key, admin_key, address)
    reader.read_integer(8)  # The lane position.
    return bank, member


def read_key_change(reader: Reader) -> KeyChange:
    start = reader.offset
    number, _closed_day_count = reader.read_integer(4), reader.read_integer(4)
    updates = reader.read_list(read_update)
    reader.read_digest()  # The record digest.
    digest = compute_hash("key-change", reader.get_bytes_since(start))
    certificate = read_certificate(reader)
    return KeyChange(number, updates, digest, certificate, reader.get_bytes_since(start))


def apply_key_change(genesis: Genesis, change: KeyChange) -> str | None:
    """Applies `change` to the members if it is the next. Returns why it is invalid, or None."""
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
        members = genesis.members
        retired_keys.append(RetiredKeys(members, header.epoch, header.height, header.ledger_time))
        by_bank = {member.bank: member for member in members} | dict(change.updates)
        genesis.members = [member for bank in sorted(by_bank) if (member := by_bank[bank])]
    return None
