"""Pages of a bank's feed, and the proof that they omit no row."""

from dataclasses import dataclass
from typing import NamedTuple

from .days import BlockSummary, read_block_summary
from .encoding import Reader, compute_hash, encode_integer, encode_list
from .genesis import Genesis
from .receipts import (
    Certificate,
    Position,
    Row,
    compute_header_digest,
    compute_path_root,
    encode_entry,
    encode_position,
    find_certificate_error,
    read_certificate,
    read_entry,
    read_position,
)

GROUP_ROW_COUNT = 64
ROW_HASH_BYTES = 4 + 32


class Head(NamedTuple):
    end: Position
    digest: bytes


class OmittedRows(NamedTuple):
    rows: tuple[bytes, ...] = ()
    groups: tuple[bytes, ...] = ()


class Anchor(NamedTuple):
    summary: BlockSummary
    certificate: Certificate


class BlockProof(NamedTuple):
    height: int
    header_digest: bytes
    path: tuple[bytes, ...]
    anchor: Anchor


@dataclass(frozen=True)
class FeedPage:
    previous_head: Head
    leading: OmittedRows
    blocks: tuple[tuple[Row, ...], ...]
    trailing: OmittedRows
    head: Head
    salt: bytes
    path: tuple[bytes, ...]
    anchor: Anchor
    anchor_proof: BlockProof | None
    is_complete: bool
    encoding: bytes

    def list_rows(self) -> list[Row]:
        return [row for rows in self.blocks for row in rows]

    def get_end(self) -> Position:
        if self.trailing != OmittedRows():
            return get_block_end(self.blocks[-1])
        return Position(self.anchor.certificate.header.height + 1, 0)


def get_block_end(rows: tuple[Row, ...]) -> Position:
    return Position(rows[-1].position.height, rows[-1].position.entry_index + 1)


def read_head(reader: Reader) -> Head:
    return Head(read_position(reader), reader.read_digest())


def encode_head(head: Head) -> bytes:
    return encode_position(head.end) + head.digest


def read_digests(reader: Reader) -> tuple[bytes, ...]:
    return reader.read_list(Reader.read_digest)


def read_omitted_rows(reader: Reader) -> OmittedRows:
    rows = reader.read_list(lambda _: reader.read_fixed(ROW_HASH_BYTES))
    return OmittedRows(rows, read_digests(reader))


def read_block_rows(reader: Reader) -> tuple[Row, ...]:
    height, ledger_time = reader.read_integer(8), reader.read_integer(8)

    def read_row(_: Reader) -> Row:
        row = Row(Position(height, reader.read_integer(4)), ledger_time, read_entry(reader))
        _remittance = reader.read_bool() and reader.read_bytes()
        _shard_root = reader.read_bool() and reader.read_fixed(17)
        return row

    return reader.read_list(read_row)


def read_anchor(reader: Reader) -> Anchor:
    return Anchor(read_block_summary(reader), read_certificate(reader))


def read_block_proof(reader: Reader) -> BlockProof:
    height, digest = reader.read_integer(8), reader.read_digest()
    return BlockProof(height, digest, read_digests(reader), read_anchor(reader))


def read_feed_page(reader: Reader) -> FeedPage:
    start = reader.offset
    return FeedPage(
        previous_head=read_head(reader),
        leading=read_omitted_rows(reader),
        blocks=reader.read_list(read_block_rows),
        trailing=read_omitted_rows(reader),
        head=read_head(reader),
        salt=reader.read_digest(),
        path=read_digests(reader),
        anchor=read_anchor(reader),
        anchor_proof=read_block_proof(reader) if reader.read_bool() else None,
        is_complete=reader.read_bool(),
        encoding=reader.get_bytes_since(start),
    )


def encode_row_hash(row: Row) -> bytes:
    leaf = compute_hash("leaf", encode_entry(row.entry))
    return encode_integer(row.position.entry_index, 4) + leaf


def compute_head_digest(page: FeedPage) -> bytes:
    head = page.previous_head
    for number, rows in enumerate(page.blocks):
        leading = page.leading if number == 0 else OmittedRows()
        trailing = page.trailing if number == len(page.blocks) - 1 else OmittedRows()
        hashes = [*leading.rows, *map(encode_row_hash, rows), *trailing.rows]
        groups = [
            compute_hash("feed rows", b"".join(hashes[start : start + GROUP_ROW_COUNT]))
            for start in range(0, len(hashes), GROUP_ROW_COUNT)
        ]
        data = encode_integer(rows[0].position.height, 8) + encode_integer(rows[0].ledger_time, 8)
        data += encode_list([*leading.groups, *groups, *trailing.groups])
        head = Head(get_block_end(rows), compute_hash("feed", encode_head(head) + data))
    return head.digest


def begins_at(page: FeedPage, start: Position) -> bool:
    if page.previous_head.end > start or not all(page.blocks):
        return False
    if not page.blocks:
        return page.previous_head == page.head and page.leading == page.trailing == OmittedRows()
    first = page.blocks[0][0].position
    if not page.leading.rows:
        return not page.leading.groups and start <= first
    last_index = Reader(page.leading.rows[-1]).read_integer(4)
    return Position(first.height, last_index) < start <= first


def proves_header(genesis: Genesis, proof: BlockProof, certificate: Certificate) -> bool:
    base_height = proof.anchor.summary.first_height - 1
    leaf_count = proof.anchor.certificate.header.height - base_height
    digest = compute_header_digest(genesis, certificate.header)
    root = compute_path_root(digest, proof.height - base_height, leaf_count, proof.path)
    return root == proof.anchor.summary.history_root


def find_page_error(genesis: Genesis, page: FeedPage, bank: int, start: Position) -> str | None:
    """Returns why `page` does not prove the rows of `bank` from `start` on, or None."""
    if not begins_at(page, max(start, Position(1, 0))):
        return f"the page does not begin at {start}"
    if compute_head_digest(page) != page.head.digest:
        return "the rows do not lead to the head"
    summary, proof = page.anchor.summary, page.anchor_proof
    leaf = compute_hash("feed leaf", encode_head(page.head) + page.salt)
    if compute_path_root(leaf, bank, summary.bank_count, page.path) != summary.feeds_root:
        return "the Merkle path does not lead to feeds_root"
    if proof and not proves_header(genesis, proof, page.anchor.certificate):
        return "the Merkle path does not lead to history_root"
    anchors = [page.anchor, proof.anchor] if proof else [page.anchor]
    if any(own.summary.digest != own.certificate.header.summary_digest for own in anchors):
        return "the summary does not match summary_digest"
    return find_certificate_error(genesis, anchors[-1].certificate)
