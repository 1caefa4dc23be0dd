"""The proof that a payer encoded its remittance inconsistently, by docs/wire-format.md."""

from dataclasses import dataclass

from .coding import (
    NODE_BYTES,
    compute_path_root,
    compute_salt,
    count_data_shards,
    derive_salt,
    encode_root,
    interpolate_shard,
)
from .encoding import DecodeError, Reader, compute_hash, decode_value
from .genesis import Genesis
from .operations import (
    Transfer,
    encode_request_fields,
    encode_request_id,
    read_operation,
    read_terms,
)
from .receipts import Entry, Receipt, read_receipt

CONTENT_MASK, WHOLE_CONTENT, SHARD_CONTENT = 3, 1, 3
HAS_NONCE, IS_EMPTY, HAS_NO_TERMS, HAS_REFERENCE = 4, 32, 64, 128


@dataclass(frozen=True)
class InvalidRemittance:
    receipt: Receipt
    record: bytes


def read_invalid_remittance(reader: Reader) -> InvalidRemittance:
    return InvalidRemittance(read_receipt(reader), reader.read_bytes())


def read_varint(reader: Reader) -> int:
    value = 0
    for shift in range(0, 70, 7):
        byte = reader.read_integer(1)
        value |= (byte & 0x7F) << shift
        if byte < 0x80:
            return value
    raise DecodeError("a varint exceeds 10 bytes")


def read_record_prefix(reader: Reader) -> tuple[int, int]:
    """Returns the content's kind and the remittance's length. The entry has the other fields."""
    _shard_count, _, flags = reader.read_fixed(3)
    _terminal, _created_at = reader.read_fixed(32), read_varint(reader)
    reader.read_fixed(8 if flags & HAS_NONCE else 0)
    if flags & (HAS_NO_TERMS | HAS_REFERENCE):
        for _ in range(5):
            read_varint(reader)
        if flags & HAS_REFERENCE:
            _reference = reader.read_bytes()
            if flags & HAS_NO_TERMS or not read_terms(reader).content_tag:
                _remittance_digest = reader.read_digest()
    else:
        read_operation(reader)
    _cluster_id = reader.read_digest()
    length = 0 if flags & IS_EMPTY else read_varint(reader)
    _signature = reader.read_fixed(64)
    return flags & CONTENT_MASK, length


def decode_shards(
    reader: Reader, salt: bytes, length: int, shard_count: int
) -> tuple[bytes, bytes]:
    """Reads k shards with their paths. Returns their `Root` and the decoded remittance."""
    data_count, depth = count_data_shards(shard_count), (shard_count - 1).bit_length()
    shards: dict[int, bytes] = {}
    nodes = set()
    for _ in range(data_count):
        index = reader.read_integer(1)
        if not max(shards, default=-1) < index < shard_count:
            raise DecodeError(f"shard index {index} does not ascend below {shard_count}")
        shards[index] = reader.read_fixed(-(-length // data_count))
        path = [reader.read_fixed(NODE_BYTES) for _ in range(depth)]
        nodes.add(compute_path_root(salt, index, shards[index], path))
    if len(nodes) > 1:
        raise DecodeError(f"the shards' paths lead to {len(nodes)} nodes")
    remittance = b"".join(interpolate_shard(shards, point) for point in range(data_count))
    return bytes([shard_count]) + nodes.pop(), remittance[:length]


def find_content_error(genesis: Genesis, entry: Entry, reader: Reader) -> str | None:
    shard_count, encoded_id = len(genesis.members), encode_request_id(entry.id)
    content_kind, length = read_record_prefix(reader)
    if content_kind == WHOLE_CONTENT:
        root, remittance = reader.read_fixed(1 + NODE_BYTES), reader.read_fixed(length)
        salt = compute_salt(encoded_id, remittance)
        is_consistent = root == encode_root(encoded_id, remittance, shard_count)
    elif content_kind == SHARD_CONTENT:
        digest = entry.operation.remittance_digest if isinstance(entry.operation, Transfer) else b""
        salt = derive_salt(encoded_id, digest) if digest else reader.read_fixed(NODE_BYTES)
        root, remittance = decode_shards(reader, salt, length, shard_count)
        is_consistent = salt == compute_salt(encoded_id, remittance)
    else:
        return f"the record has the unknown content kind {content_kind}"
    fields = encode_request_fields(3, genesis.cluster_id, entry.id, entry.operation, length)
    if compute_hash("coded-request", fields + salt + root) != entry.request_digest:
        return "the record does not match request_digest"
    return "the record shows a consistent encoding" if is_consistent else None


def find_record_error(genesis: Genesis, proof: InvalidRemittance) -> str | None:
    """Returns why the record proves no fault, or None. The caller verifies the receipt."""
    entry = proof.receipt.proof.entry
    try:
        return decode_value(proof.record, lambda reader: find_content_error(genesis, entry, reader))
    except DecodeError as error:
        return f"the record is malformed: {error}"
