"""Receipts, absences and statement rows: their encodings and their verification."""

from dataclasses import dataclass
from enum import IntEnum
from functools import lru_cache
from typing import NamedTuple

from .coding import encode_root
from .encoding import (
    Reader,
    compute_hash,
    encode_integer,
    encode_list,
    encode_option,
    verify_signature,
)
from .genesis import Genesis, compute_fault_limit
from .operations import (
    Operation,
    Original,
    ReferenceKey,
    RequestId,
    Transfer,
    encode_operation,
    encode_request_body,
    encode_request_id,
    read_operation,
    read_original,
    read_request_id,
)


class OutcomeKind(IntEnum):
    SETTLED = 0
    BALANCE = 1
    APPLIED = 2
    REJECTED = 3
    ALREADY_SETTLED = 4
    ALREADY_APPLIED = 5


class Rejection(IntEnum):
    INSUFFICIENT_FUNDS = 0
    UNKNOWN_ACCOUNT = 1
    NOT_AUTHORIZED = 2
    ACCOUNT_FROZEN = 3
    INVALID_AMOUNT = 4
    SAME_ACCOUNT = 5
    DEBIT_CAP_EXCEEDED = 6
    CONFLICT = 7
    EXPIRED = 8
    ALREADY_EXISTS = 9
    INSUFFICIENT_APPROVALS = 10
    INVALID_ARGUMENT = 11
    PROPOSAL_EXPIRED = 12
    LIMIT_REACHED = 13
    PROOF_REQUIRED = 14
    REFERENCE_CONFLICT = 15
    REFERENCE_TABLE_FULL = 16
    AMOUNT_LIMIT_EXCEEDED = 17
    WRONG_DAY = 18
    CLOSE_TOO_EARLY = 19
    BANK_SUSPENDED = 20
    SUPERSEDED = 21
    TOO_MANY_KEY_CHANGES = 22
    INVALID_ORIGINAL = 23
    RETURN_WINDOW_ENDED = 24
    RETURN_EXCEEDS_ORIGINAL = 25
    DEADLINE_PASSED = 26
    PAYMENT_EXPIRED = 27
    PAYMENT_POSTDATED = 28
    CONTENT_NOT_COMPARABLE = 29
    RECORD_NOT_RENEWED = 30


class Outcome(NamedTuple):
    kind: OutcomeKind
    value: int = 0
    """The balance, the number of the rejection, or an encoded position."""

    def get_name(self) -> str:
        is_rejected = self.kind == OutcomeKind.REJECTED
        return (Rejection(self.value) if is_rejected else self.kind).name.lower()


SETTLED = Outcome(OutcomeKind.SETTLED)
APPLIED = Outcome(OutcomeKind.APPLIED)
CONFLICT = Outcome(OutcomeKind.REJECTED, Rejection.CONFLICT)
EXPIRED = Outcome(OutcomeKind.REJECTED, Rejection.EXPIRED)
UNRECORDED_REJECTIONS = {
    Rejection.NOT_AUTHORIZED,
    Rejection.CONFLICT,
    Rejection.EXPIRED,
    Rejection.REFERENCE_TABLE_FULL,
    Rejection.BANK_SUSPENDED,
    Rejection.PAYMENT_EXPIRED,
    Rejection.PAYMENT_POSTDATED,
    Rejection.CONTENT_NOT_COMPARABLE,
    Rejection.RECORD_NOT_RENEWED,
}
OUTCOME_VALUE_BYTES = (0, 8, 0, 1, 12, 0)


class Position(NamedTuple):
    height: int
    entry_index: int


@dataclass(frozen=True)
class Entry:
    id: RequestId
    request_digest: bytes
    operation: Operation
    outcome: Outcome

    def is_execution(self) -> bool:
        """Whether the entry consumed its request id."""
        return self.outcome not in (CONFLICT, EXPIRED)

    def is_final_rejection(self) -> bool:
        return (
            isinstance(self.operation, Transfer)
            and self.operation.terms.is_rejection_final
            and self.outcome.kind == OutcomeKind.REJECTED
            and self.outcome.value not in UNRECORDED_REJECTIONS
        )

    def get_settled_reference(self) -> ReferenceKey | None:
        if isinstance(self.operation, Transfer) and self.operation.reference:
            return self.operation.get_reference_key() if self.outcome == SETTLED else None
        return None


@dataclass(frozen=True)
class Header:
    height: int
    epoch: int
    slot: int
    protocol: int
    parent: bytes
    cut_digest: bytes
    ledger_time: int
    entry_count: int
    entries_root: bytes
    summary_digest: bytes
    decision_digest: bytes | None
    ends_epoch: bool


@dataclass(frozen=True)
class Proof:
    entry: Entry
    index: int
    path: tuple[bytes, ...]


@dataclass(frozen=True)
class Certificate:
    header: Header
    signatures: tuple[tuple[int, bytes], ...]


@dataclass(frozen=True)
class Receipt:
    proof: Proof
    certificate: Certificate

    def get_position(self) -> Position:
        return Position(self.certificate.header.height, self.proof.index)


@dataclass(frozen=True)
class RemittanceProof:
    receipt: Receipt
    remittance: bytes


@dataclass(frozen=True)
class Absence:
    id: RequestId
    signer: int
    signature: bytes


@dataclass(frozen=True)
class Row:
    position: Position
    ledger_time: int
    entry: Entry


def read_entry(reader: Reader) -> Entry:
    request_id, digest = read_request_id(reader), reader.read_digest()
    operation, kind = read_operation(reader), reader.read_tag(OutcomeKind)
    if kind == OutcomeKind.REJECTED:
        outcome = Outcome(kind, reader.read_tag(Rejection))
    else:
        outcome = Outcome(kind, reader.read_integer(OUTCOME_VALUE_BYTES[kind]))
    return Entry(request_id, digest, operation, outcome)


def encode_entry(entry: Entry) -> bytes:
    kind, value = entry.outcome
    return (
        encode_request_id(entry.id)
        + entry.request_digest
        + encode_operation(entry.operation)
        + bytes([kind])
        + encode_integer(value, OUTCOME_VALUE_BYTES[kind])
    )


def read_header(reader: Reader) -> Header:
    return Header(
        height=reader.read_integer(8),
        epoch=reader.read_integer(8),
        slot=reader.read_integer(8),
        protocol=reader.read_integer(1),
        parent=reader.read_digest(),
        cut_digest=reader.read_digest(),
        ledger_time=reader.read_integer(8),
        entry_count=reader.read_integer(4),
        entries_root=reader.read_digest(),
        summary_digest=reader.read_digest(),
        decision_digest=reader.read_digest() if reader.read_bool() else None,
        ends_epoch=reader.read_bool(),
    )


def encode_header(header: Header) -> bytes:
    return (
        b"".join(encode_integer(value, 8) for value in (header.height, header.epoch, header.slot))
        + bytes([header.protocol])
        + header.parent
        + header.cut_digest
        + encode_integer(header.ledger_time, 8)
        + encode_integer(header.entry_count, 4)
        + header.entries_root
        + header.summary_digest
        + encode_option(header.decision_digest)
        + bytes([header.ends_epoch])
    )


def read_signature(reader: Reader) -> tuple[int, bytes]:
    return reader.read_integer(2), reader.read_fixed(64)


def encode_signature(signer: int, signature: bytes) -> bytes:
    return encode_integer(signer, 2) + signature


def read_proof(reader: Reader) -> Proof:
    return Proof(read_entry(reader), reader.read_integer(4), reader.read_list(Reader.read_digest))


def read_certificate(reader: Reader) -> Certificate:
    return Certificate(read_header(reader), reader.read_list(read_signature))


def read_receipt(reader: Reader) -> Receipt:
    return Receipt(read_proof(reader), read_certificate(reader))


def encode_certificate(certificate: Certificate) -> bytes:
    signatures = [encode_signature(*pair) for pair in certificate.signatures]
    return encode_header(certificate.header) + encode_list(signatures)


def encode_proof(proof: Proof) -> bytes:
    path = encode_list(list(proof.path))
    return encode_entry(proof.entry) + encode_integer(proof.index, 4) + path


def encode_receipt(receipt: Receipt) -> bytes:
    return encode_proof(receipt.proof) + encode_certificate(receipt.certificate)


def create_original(genesis: Genesis, receipt: Receipt) -> Original:
    header = receipt.certificate.header
    retired = (keys.members for keys in genesis.retired_keys if keys.last_epoch >= header.epoch)
    members = next(retired, genesis.members)
    signatures = receipt.certificate.signatures[: compute_fault_limit(members) + 1]
    approvals = [members[signer].signing_key + signature for signer, signature in signatures]
    encoding = encode_proof(receipt.proof) + encode_header(header) + encode_list(approvals)
    return read_original(Reader(encoding))


def read_absence(reader: Reader) -> Absence:
    return Absence(read_request_id(reader), *read_signature(reader))


def encode_absence(absence: Absence) -> bytes:
    return encode_request_id(absence.id) + encode_signature(absence.signer, absence.signature)


def read_position(reader: Reader) -> Position:
    return Position(reader.read_integer(8), reader.read_integer(4))


def encode_position(position: Position) -> bytes:
    return encode_integer(position.height, 8) + encode_integer(position.entry_index, 4)


def create_repeat_outcome(position: Position) -> Outcome:
    return Outcome(OutcomeKind.ALREADY_SETTLED, int.from_bytes(encode_position(position), "little"))


def read_row(reader: Reader) -> Row:
    return Row(read_position(reader), reader.read_integer(8), read_entry(reader))


def encode_row(row: Row) -> bytes:
    position = encode_position(row.position)
    return position + encode_integer(row.ledger_time, 8) + encode_entry(row.entry)


def compute_header_digest(genesis: Genesis, header: Header) -> bytes:
    return compute_hash("header", genesis.cluster_id + encode_header(header))


def compute_absence_digest(genesis: Genesis, request_id: RequestId) -> bytes:
    return compute_hash("absence", genesis.cluster_id + encode_request_id(request_id))


@lru_cache(maxsize=1 << 16)
def compute_root(proof: Proof, entry_count: int) -> bytes | None:
    leaf = compute_hash("leaf", encode_entry(proof.entry))
    return compute_path_root(leaf, proof.index, entry_count, proof.path)


def compute_path_root(
    node: bytes, index: int, width: int, siblings: tuple[bytes, ...]
) -> bytes | None:
    """Returns the Merkle root, or None if the index or the path's length does not fit the tree."""
    if not 0 <= index < width:
        return None
    path = list(siblings)
    while width > 1:
        if index % 2 == 1 or index + 1 < width:
            if not path:
                return None
            sibling = path.pop(0)
            node = compute_hash("node", sibling + node if index % 2 == 1 else node + sibling)
        index, width = index // 2, (width + 1) // 2
    return None if path else node


def verify_member_signature(genesis: Genesis, signer: int, digest: bytes, signature: bytes) -> bool:
    """Also accepts a retired key, so that a correct member answers for what it signed earlier."""
    return any(
        signer < len(members) and verify_signature(members[signer].signing_key, digest, signature)
        for members in (genesis.members, *(keys.members for keys in genesis.retired_keys))
    )


def find_certificate_error(genesis: Genesis, certificate: Certificate) -> str | None:
    header, members = certificate.header, genesis.members
    signers = [signer for signer, _ in certificate.signatures]
    if signers != sorted(set(signers)):
        return f"signers {signers} are not strictly increasing"
    for keys in reversed(genesis.retired_keys):
        if keys.last_epoch >= header.epoch:
            if header.height > keys.last_height or header.ledger_time > keys.last_ledger_time:
                return f"the keys of epoch {header.epoch} were retired before this header"
            members = keys.members
    if len(signers) <= compute_fault_limit(members):
        return f"{len(signers)} signatures are fewer than f + 1"
    digest = compute_header_digest(genesis, header)
    for signer, signature in certificate.signatures:
        is_member = signer < len(members)
        if not (is_member and verify_signature(members[signer].signing_key, digest, signature)):
            return f"the signature of member {signer} is invalid"
    return None


def find_receipt_error(genesis: Genesis, receipt: Receipt) -> str | None:
    """Returns why the receipt is invalid, or None. The caller compares the request digest."""
    header = receipt.certificate.header
    if compute_root(receipt.proof, header.entry_count) != header.entries_root:
        return "the Merkle path does not lead to entries_root"
    return find_certificate_error(genesis, receipt.certificate)


def verify_remittance(genesis: Genesis, entry: Entry, remittance: bytes) -> bool:
    fields = genesis.cluster_id, entry.id, entry.operation, remittance
    roots = b"", encode_root(encode_request_id(entry.id), remittance, len(genesis.first_members))
    return any(encode_request_body(*fields, root)[0] == entry.request_digest for root in roots)


def verify_absence(genesis: Genesis, absence: Absence) -> bool:
    digest = compute_absence_digest(genesis, absence.id)
    return verify_member_signature(genesis, absence.signer, digest, absence.signature)
