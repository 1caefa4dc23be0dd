"""Closed days and the summaries of certified statements: their encodings and verification."""

from collections.abc import Iterable
from dataclasses import dataclass

from .encoding import DecodeError, Reader, compute_hash, encode_bytes, encode_integer, encode_option
from .genesis import Genesis
from .operations import (
    Account,
    CloseDay,
    Issue,
    Operation,
    Proposal,
    Transfer,
    encode_account,
    encode_request_id,
    encode_terms,
    read_account,
)
from .receipts import (
    APPLIED,
    Position,
    Receipt,
    Row,
    encode_position,
    read_receipt,
    read_signature,
    verify_member_signature,
)

BATCH_ID_BYTES = 2 + 8 + 32


@dataclass(frozen=True)
class BlockSummary:
    first_height: int
    oldest_height: int
    bank_count: int
    feeds_root: bytes
    history_root: bytes
    positions_digest: bytes
    digest: bytes


@dataclass(frozen=True)
class ClosedDay:
    day: int
    positions: tuple[int, ...]
    summary_digest: bytes
    receipt: Receipt
    encoding: bytes


@dataclass(frozen=True)
class Summary:
    """The summary of one account's statement for one day."""

    account: Account
    day: int
    opening_height: int
    closing_height: int
    opening_balance: int
    closing_balance: int
    row_count: int
    rows_digest: bytes


@dataclass(frozen=True)
class SignedSummary:
    summary: Summary
    signer: int
    signature: bytes


def read_block_summary(reader: Reader) -> BlockSummary:
    start = reader.offset
    return BlockSummary(
        first_height=reader.read_integer(8),
        oldest_height=reader.read_integer(8),
        bank_count=reader.read_integer(4),
        feeds_root=reader.read_digest(),
        history_root=reader.read_digest(),
        positions_digest=reader.read_digest(),
        digest=compute_hash("block summary", reader.get_bytes_since(start)),
    )


def read_closed_day(reader: Reader) -> ClosedDay:
    start, day = reader.offset, reader.read_integer(4)
    positions = reader.read_list(
        lambda _: int.from_bytes(reader.read_fixed(16), "little", signed=True)
    )
    encoded_positions, batches_start = reader.get_bytes_since(start + 4), reader.offset
    reader.read_list(lambda _: reader.read_fixed(BATCH_ID_BYTES))
    data = reader.get_bytes_since(batches_start) + encoded_positions
    receipt, digest = read_receipt(reader), compute_hash("summary", data)
    if reader.read_bool():
        salt, summary = reader.read_digest(), read_block_summary(reader)
        if summary.positions_digest == compute_hash("positions", data + salt):
            digest = summary.digest
    return ClosedDay(day, positions, digest, receipt, reader.get_bytes_since(start))


def find_closed_day_error(closed_day: ClosedDay) -> str | None:
    """Returns why the receipt does not cover the positions, or None. The caller verifies it."""
    receipt = closed_day.receipt
    match receipt.proof.entry.operation:
        case Proposal(CloseDay(closed_day.day)) if receipt.proof.entry.outcome == APPLIED:
            is_covered = receipt.certificate.header.summary_digest == closed_day.summary_digest
            return None if is_covered else "the positions do not match summary_digest"
        case _:
            return f"the receipt does not close day {closed_day.day}"


def encode_scope_and_period(account: Account, day: int) -> bytes:
    return b"\x00" + encode_account(account) + b"\x00" + encode_integer(day, 4)


def encode_summary(summary: Summary) -> bytes:
    heights = summary.opening_height, summary.closing_height
    integers = *heights, summary.opening_balance, summary.closing_balance, summary.row_count
    return (
        encode_scope_and_period(summary.account, summary.day)
        + b"".join(encode_integer(value, 8) for value in integers)
        + summary.rows_digest
    )


def read_summary(reader: Reader) -> Summary:
    scope_tag, account = reader.read_integer(1), read_account(reader)
    period_tag, day = reader.read_integer(1), reader.read_integer(4)
    if scope_tag or period_tag:
        raise DecodeError("this client asks only for the summary of an account and a day")
    return Summary(account, day, *(reader.read_integer(8) for _ in range(5)), reader.read_digest())


def read_signed_summary(reader: Reader) -> SignedSummary:
    return SignedSummary(read_summary(reader), *read_signature(reader))


def compute_summary_digest(genesis: Genesis, summary: Summary) -> bytes:
    return compute_hash("statement", genesis.cluster_id + encode_summary(summary))


def verify_summary(genesis: Genesis, signed: SignedSummary) -> bool:
    digest = compute_summary_digest(genesis, signed.summary)
    return verify_member_signature(genesis, signed.signer, digest, signed.signature)


def get_movement(row: Row) -> tuple[Account | None, Account, int, bytes]:
    """Returns the payer, the payee, the amount and the reference of a statement's row."""
    match row.entry.operation:
        case Transfer(source, target, amount, reference):
            return source, target, amount, reference
        case Proposal(Issue(account, amount)):
            return None, account, amount, b""
        case operation:
            raise ValueError(f"{operation} moves no money")


def encode_posting(row: Row) -> bytes:
    source, target, amount, reference = get_movement(row)
    return (
        encode_position(row.position)
        + encode_integer(row.ledger_time, 8)
        + encode_request_id(row.entry.id)
        + row.entry.request_digest
        + encode_option(source and encode_account(source))
        + encode_option(encode_account(target))
        + encode_integer(amount, 8)
        + encode_option(encode_bytes(reference) if reference else None)
        + encode_link(row.entry.operation)
        + encode_posting_terms(row.entry.operation)
    )


def encode_posting_terms(operation: Operation) -> bytes:
    terms = encode_terms(operation.terms) if isinstance(operation, Transfer) else b""
    return terms and b"\xff" * 8 + terms


def encode_link(operation: Operation) -> bytes:
    if not isinstance(operation, Transfer) or not operation.original:
        return b""
    height, index, amount, reference, _ = operation.original
    return (
        encode_position(Position(height, index))
        + encode_integer(amount, 8)
        + encode_option(encode_bytes(reference) if reference else None)
        + operation.reason
        + operation.remittance_digest
    )


def compute_summary(
    account: Account, day: int, heights: tuple[int, int], rows: Iterable[Row]
) -> Summary:
    """`rows` are all of the account's, and `heights` the opening and the closing one."""
    opening_balance, balance, row_count, digest = 0, 0, 0, bytes(32)
    for row in rows:
        if row.position.height > heights[1]:
            break
        _, target, amount, _ = get_movement(row)
        balance += amount if target == account else -amount
        if row.position.height <= heights[0]:
            opening_balance = balance
        else:
            row_count, digest = row_count + 1, compute_hash("posting", digest + encode_posting(row))
    return Summary(account, day, *heights, opening_balance, balance, row_count, digest)
