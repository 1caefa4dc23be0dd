"""The messages of a client connection."""

from dataclasses import dataclass
from enum import IntEnum

from .days import (
    ClosedDay,
    SignedSummary,
    encode_scope_and_period,
    read_closed_day,
    read_signed_summary,
    read_summary,
)
from .encoding import (
    DecodeError,
    Reader,
    Signer,
    compute_hash,
    encode_bytes,
    encode_integer,
    encode_list,
    encode_option,
)
from .feeds import FeedPage, read_feed_page
from .invalid_remittances import InvalidRemittance, read_invalid_remittance
from .key_changes import KeyChange, read_key_change
from .operations import (
    Account,
    ReferenceKey,
    Request,
    RequestId,
    encode_account,
    encode_request_id,
)
from .receipts import (
    Absence,
    Certificate,
    Position,
    Receipt,
    RemittanceProof,
    Row,
    encode_position,
    read_absence,
    read_certificate,
    read_position,
    read_proof,
    read_receipt,
    read_row,
)

PAGE_ROW_LIMIT = 200
FEED_ROW_LIMIT = 13
"""Small, so that pages start and end inside blocks."""
MAX_QUERIED_POSITIONS = 1000


class Refusal(IntEnum):
    BUSY = 0
    NOT_READY = 1
    TOO_EARLY = 2
    UNKNOWN_TERMINAL = 3
    TOO_OLD = 4
    INVALID_SIGNATURE = 5
    MALFORMED = 6
    NOT_AUTHORIZED = 7
    UNDECIDED = 8
    UNKNOWN_ACCOUNT = 9
    PERIOD_OPEN = 10


@dataclass(frozen=True)
class Page:
    rows: tuple[Row, ...]
    next_position: Position
    is_complete: bool


@dataclass(frozen=True)
class ReferenceStatus:
    height: int
    settlement: Position | None


@dataclass(frozen=True)
class Remittances:
    proofs: tuple[RemittanceProof, ...]


@dataclass(frozen=True)
class SummaryProgress:
    encoding: bytes


@dataclass(frozen=True)
class KeyChanges:
    changes: tuple[KeyChange, ...]


Reply = (
    Receipt
    | Refusal
    | Absence
    | Page
    | FeedPage
    | ReferenceStatus
    | Remittances
    | InvalidRemittance
    | ClosedDay
    | SignedSummary
    | SummaryProgress
    | KeyChanges
)


def encode_request_message(request: Request) -> bytes:
    return b"\x00" + encode_bytes(request.encoding)


def encode_lookup(request_id: RequestId) -> bytes:
    return b"\x00" + encode_request_id(request_id)


def encode_statement_query(account: Account, start: Position) -> bytes:
    limit = encode_integer(PAGE_ROW_LIMIT, 4)
    return b"\x01" + encode_account(account) + encode_position(start) + limit


def encode_feed_query(bank: int, start: Position) -> bytes:
    limit = encode_integer(FEED_ROW_LIMIT, 4)
    options = b"\x01" + encode_integer(2**64 - 1, 8) + encode_integer(0, 2)
    return b"\x13" + encode_integer(bank, 2) + encode_position(start) + limit + options


def encode_reference_query(key: ReferenceKey) -> bytes:
    return b"\x10" + encode_list([b"\x00" + encode_bytes(key.reference)])


def encode_payment_receipt_query(position: Position) -> bytes:
    return b"\x11" + encode_position(position)


def encode_receipts_query(positions: list[Position]) -> bytes:
    return b"\x06" + encode_list(list(map(encode_position, positions[:MAX_QUERIED_POSITIONS])))


def encode_closed_day_query(day: int) -> bytes:
    return b"\x07" + encode_integer(day, 4)


def encode_summary_query(account: Account, day: int, progress: bytes | None) -> bytes:
    return b"\x08" + encode_scope_and_period(account, day) + encode_option(progress)


def encode_key_changes_query(known_count: int) -> bytes:
    return b"\x0a" + encode_integer(known_count, 4)


def sign_query(
    cluster_id: bytes, signer: Signer, created_at: int, query_kind: bytes
) -> tuple[bytes, bytes]:
    """Returns the query digest and the client message."""
    query = signer.public_key + encode_integer(created_at, 8) + query_kind
    digest = compute_hash("query", cluster_id + query)
    return digest, b"\x01" + query + signer.sign_digest(digest)


class ReplyDecoder:
    """Decodes the server messages of one connection, whose short receipts omit the certificate."""

    def __init__(self) -> None:
        self.certificate: Certificate | None = None

    def read_message(self, reader: Reader) -> tuple[bytes, Reply]:
        """Returns the digest of the request or query that the message answers, and the reply."""
        match reader.read_integer(1):
            case 0:
                receipt = read_receipt(reader)
                self.certificate = receipt.certificate
            case 1:
                height = reader.read_integer(8)
                if self.certificate is None or self.certificate.header.height != height:
                    raise DecodeError(f"short receipt at height {height} has no certificate")
                receipt = Receipt(read_proof(reader), self.certificate)
            case 2:
                return reader.read_digest(), reader.read_tag(Refusal)
            case 3:
                return reader.read_digest(), read_answer(reader)
            case tag:
                raise DecodeError(f"unknown server message {tag}")
        return receipt.proof.entry.request_digest, receipt


def read_block_remittances(reader: Reader) -> tuple[RemittanceProof, ...]:
    certificate = read_certificate(reader)
    return reader.read_list(
        lambda _: RemittanceProof(Receipt(read_proof(reader), certificate), reader.read_bytes())
    )


def read_settlement(reader: Reader) -> Position | None:
    """Reads the status of a reference that is unused, settled or finally rejected."""
    match reader.read_integer(1):
        case 0:
            return None
        case 1:
            return read_position(reader)
        case 2:
            _reason, _position = reader.read_integer(1), reader.read_fixed(12 * reader.read_bool())
            return None
        case tag:
            raise DecodeError(f"this client causes no payment status {tag}")


def read_answer(reader: Reader) -> Reply:
    match reader.read_integer(1):
        case 0:
            return read_receipt(reader)
        case 1:
            return read_absence(reader)
        case 2:
            return Page(reader.read_list(read_row), read_position(reader), reader.read_bool())
        case 6:
            return Remittances(sum(reader.read_list(read_block_remittances), ()))
        case 7:
            return read_closed_day(reader)
        case 8:
            return read_signed_summary(reader)
        case 9:
            start, _ = reader.offset, read_summary(reader)
            reader.read_fixed(12 + 8 + 8 + 2 + 64)  # Only its signer reads the other fields.
            return SummaryProgress(reader.get_bytes_since(start))
        case 11:
            return KeyChanges(reader.read_list(read_key_change))
        case 14:
            return read_invalid_remittance(reader)
        case 17:
            height, (settlement,) = reader.read_integer(8), reader.read_list(read_settlement)
            return ReferenceStatus(height, settlement)
        case 19:
            return read_feed_page(reader)
        case tag:
            raise DecodeError(f"this client sends no query with answer {tag}")
