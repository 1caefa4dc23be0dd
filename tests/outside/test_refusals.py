"""A correct replica refuses invalid requests and queries for the documented reason."""

import asyncio
import random

import pytest

from .client import Client
from .coding import commit_shards, compute_salt, encode_shards
from .conftest import Run
from .encoding import Signer, derive_lab_signer
from .messages import (
    Refusal,
    Reply,
    encode_lookup,
    encode_request_message,
    encode_statement_query,
    sign_query,
)
from .operations import Account, ReadBalance, RequestId, encode_request_id, sign_request
from .receipts import Position

REPLICA = 0
ADMIN = derive_lab_signer("admin", 0)
OTHER_ADMIN = derive_lab_signer("admin", 1)
UNENROLLED = Signer(bytes(range(32)))
OWN_STATEMENT = encode_statement_query(Account(0, 0), Position(0, 0))
MAX_REQUEST_BYTES = 131_072
SECOND_US = 1_000_000


@pytest.fixture
def client(run: Run) -> Client:
    """The lab is still running, and its faults have ended."""
    return Client(run.record.genesis, random.Random())


def exchange_message(client: Client, digest: bytes, message: bytes) -> Reply | None:
    async def await_reply() -> Reply | None:
        async with client.open_connections():
            await client.wait_for_connections(len(client.connections))
            return await client.exchange_message(REPLICA, digest, message, timeout_s=30)

    return asyncio.run(asyncio.wait_for(await_reply(), 60))


@pytest.mark.parametrize(
    ("signer", "offset_s", "query_kind", "expected"),
    [
        (ADMIN, -90, OWN_STATEMENT, Refusal.TOO_OLD),
        (ADMIN, 90, OWN_STATEMENT, Refusal.TOO_EARLY),
        (UNENROLLED, 0, OWN_STATEMENT, Refusal.UNKNOWN_TERMINAL),
        (OTHER_ADMIN, 0, OWN_STATEMENT, Refusal.NOT_AUTHORIZED),
        (OTHER_ADMIN, 0, encode_lookup(RequestId(ADMIN.public_key, 1)), Refusal.NOT_AUTHORIZED),
        (ADMIN, 0, encode_lookup(RequestId(ADMIN.public_key, (1 << 64) - 1)), Refusal.UNDECIDED),
    ],
    ids=["stale", "future", "unenrolled", "foreign_statement", "foreign_lookup", "unexpired"],
)
def test_query_is_refused(
    client: Client, signer: Signer, offset_s: int, query_kind: bytes, expected: Refusal
) -> None:
    created_at = client.get_time_us() + offset_s * SECOND_US
    digest, message = sign_query(client.genesis.cluster_id, signer, created_at, query_kind)
    assert exchange_message(client, digest, message) is expected


@pytest.mark.parametrize(
    ("signer", "offset_s", "cluster_id", "expected"),
    [
        (ADMIN, -3600, None, Refusal.TOO_OLD),
        (ADMIN, 3600, None, Refusal.TOO_EARLY),
        (UNENROLLED, 0, None, Refusal.UNKNOWN_TERMINAL),
        (ADMIN, 0, bytes(32), Refusal.INVALID_SIGNATURE),
    ],
    ids=["stale", "future", "unenrolled", "foreign_cluster"],
)
def test_request_is_refused(
    client: Client, signer: Signer, offset_s: int, cluster_id: bytes | None, expected: Refusal
) -> None:
    created_at = client.get_time_us() + offset_s * SECOND_US
    cluster_id = cluster_id or client.genesis.cluster_id
    request = sign_request(cluster_id, signer, created_at, ReadBalance(Account(0, 0)), b"")
    assert exchange_message(client, request.digest, encode_request_message(request)) is expected


@pytest.mark.parametrize("defect", [None, "data_shard", "parity_shard", "shard_count"])
def test_only_a_consistent_encoding_executes(client: Client, defect: str | None) -> None:
    remittance, shard_count = bytes(range(200)), len(client.genesis.members)
    shards = encode_shards(remittance, shard_count + (defect == "shard_count"))
    if defect in ("data_shard", "parity_shard"):
        shards[0 if defect == "data_shard" else -1] = bytes(len(shards[0]))
    created_at = client.get_time_us()
    salt = compute_salt(encode_request_id(RequestId(ADMIN.public_key, created_at)), remittance)
    root = commit_shards(salt, shards)
    arguments = client.genesis.cluster_id, ADMIN, created_at, ReadBalance(Account(0, 0))
    request = sign_request(*arguments, remittance, root=root)
    client.requests[request.digest] = request
    reply = exchange_message(client, request.digest, encode_request_message(request))
    assert (reply is Refusal.INVALID_SIGNATURE) == bool(defect)
    assert (request.id in client.executions) == (not defect)


def test_request_of_the_size_limit_executes(client: Client) -> None:
    arguments = client.genesis.cluster_id, ADMIN, client.get_time_us(), ReadBalance(Account(0, 0))
    remittance_bytes = MAX_REQUEST_BYTES - len(sign_request(*arguments, b"").encoding)
    request = sign_request(*arguments, bytes(remittance_bytes))
    client.requests[request.digest] = request
    exchange_message(client, request.digest, encode_request_message(request))
    assert request.id in client.executions
