"""This implementation reproduces the test vectors of docs/wire-format.md."""

import re
from dataclasses import replace
from pathlib import Path

import pytest

from .coding import NODE_BYTES, commit_shards, encode_root, encode_shards
from .encoding import DecodeError, Signer, compute_hash, decode_value, derive_lab_signer
from .genesis import Genesis
from .invalid_remittances import CONTENT_MASK, find_record_error, read_invalid_remittance
from .messages import ReplyDecoder, encode_lookup, sign_query
from .operations import Account, Transfer, encode_request_id, read_request, sign_request
from .receipts import Receipt, compute_header_digest, encode_receipt, find_receipt_error

PAGE = (Path(__file__).parents[2] / "docs" / "wire-format.md").read_text()
VECTORS = dict(re.findall(r"^(\w+) = (.+)$", PAGE, re.MULTILINE))
GENESIS = Genesis(VECTORS["genesis"])


def get_vector(name: str) -> bytes:
    return bytes.fromhex(VECTORS[name])


def test_request_and_lookup_match_vectors() -> None:
    assert GENESIS.cluster_id == get_vector("cluster_id")
    signer = Signer(get_vector("terminal_seed"))
    assert derive_lab_signer("terminal", 0).public_key == signer.public_key
    created_at = decode_value(get_vector("request"), read_request).id.created_at
    transfer = Transfer(Account(0, 1), Account(2, 0), 250)
    request = sign_request(GENESIS.cluster_id, signer, created_at, transfer, b"invoice 7")
    assert request.encoding == get_vector("request")
    assert request.digest == get_vector("request_digest")
    _, message = sign_query(GENESIS.cluster_id, signer, created_at, encode_lookup(request.id))
    assert message == get_vector("lookup_message")


@pytest.mark.parametrize("shard_count", [4, 7, 31])
def test_coded_request_matches_vector(shard_count: int) -> None:
    template = decode_value(get_vector("request"), read_request)
    remittance = bytes(index % 251 for index in range(854))
    signer = Signer(get_vector("terminal_seed"))
    root = encode_root(encode_request_id(template.id._replace(nonce=1)), remittance, shard_count)
    request = sign_request(
        GENESIS.cluster_id, signer, template.id.created_at, template.operation, remittance, 1, root
    )
    assert root[1:] + request.digest == get_vector(f"coded_{shard_count}")
    assert decode_value(request.encoding, read_request) == request


def test_bundle_and_extracted_payment_match_vectors() -> None:
    first = decode_value(get_vector("request"), read_request)
    signer, seed, remittance = (
        Signer(get_vector("terminal_seed")),
        bytes([7] * 16),
        bytes(range(120)),
    )
    root = encode_root(encode_request_id(first.id._replace(nonce=1)), remittance, 4)
    second = sign_request(
        GENESIS.cluster_id, signer, first.id.created_at, first.operation, remittance, 1, root
    )
    salts = [compute_hash("item-salt", seed + bytes([index]))[:NODE_BYTES] for index in (0, 1)]
    leaves = [
        compute_hash("item", salt + payment.digest)
        for salt, payment in zip(salts, [first, second], strict=True)
    ]
    payments_root = compute_hash("node", b"".join(leaves))
    shard_salt = compute_hash("bundle-salt", seed + payments_root)[:NODE_BYTES]
    bundle_root = commit_shards(shard_salt, encode_shards(remittance, 4))
    digest = compute_hash("bundle", payments_root + b"\x01" + bundle_root)
    assert digest == get_vector("bundle_digest")
    bodies, signature = [first.encoding[:-64], second.encoding[:-64]], signer.sign_digest(digest)
    payments = b"".join(len(body).to_bytes(4, "little") + body for body in bodies)
    bundle = b"\x04" + seed + bundle_root + (2).to_bytes(4, "little") + payments + signature
    assert bundle == get_vector("bundle")
    path = salts[0] + b"\x00\x01" + bundle_root + (1).to_bytes(4, "little") + leaves[1]
    assert b"\x05" + path + bodies[0] + signature == get_vector("extracted")


def test_receipt_vector_verifies() -> None:
    digest, receipt = decode_value(get_vector("receipt_message"), ReplyDecoder().read_message)
    assert isinstance(receipt, Receipt)
    assert digest == get_vector("request_digest")
    assert compute_header_digest(GENESIS, receipt.certificate.header) == get_vector("header_digest")
    assert find_receipt_error(GENESIS, receipt) is None
    assert b"\x00" + encode_receipt(receipt) == get_vector("receipt_message")


def test_every_changed_byte_invalidates_receipt() -> None:
    message = get_vector("receipt_message")
    for offset in range(len(message)):
        changed = message[:offset] + bytes([message[offset] ^ 1]) + message[offset + 1 :]
        try:
            _, receipt = decode_value(changed, ReplyDecoder().read_message)
        except DecodeError:
            continue
        assert isinstance(receipt, Receipt)
        assert find_receipt_error(GENESIS, receipt) is not None, f"offset {offset}"


def test_truncated_message_is_rejected() -> None:
    message = get_vector("receipt_message")
    for length in range(len(message)):
        with pytest.raises(DecodeError):
            decode_value(message[:length], ReplyDecoder().read_message)


def test_verifies_the_products_proofs_of_inconsistent_encodings() -> None:
    """crates/types/tests/wire_format.rs checks that the product writes these bytes."""
    lines = Path(__file__).with_name("invalid_remittances.txt").read_text().split()
    proofs = [decode_value(bytes.fromhex(line), read_invalid_remittance) for line in lines]
    assert [proof.record[2] & CONTENT_MASK for proof in proofs] == [3, 3, 1] * 2
    for proof in proofs:
        assert find_record_error(GENESIS, proof) is None
        changed = proof.record[:-1] + bytes([proof.record[-1] ^ 1])
        assert find_record_error(GENESIS, replace(proof, record=changed)) is not None
