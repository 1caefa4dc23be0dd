"""The shards of a version 3 request and their hash tree, as docs/wire-format.md specifies them."""

from functools import cache, lru_cache
from itertools import accumulate

from .encoding import compute_hash, encode_integer

NODE_BYTES = 16
POWERS = list(accumulate(range(254), lambda x, _: (x << 1) ^ (0x11D if x & 0x80 else 0), initial=1))
LOGARITHMS = {power: exponent for exponent, power in enumerate(POWERS)}


def count_data_shards(shard_count: int) -> int:
    weak_quorum = (shard_count - 1) // 3 + 1
    return weak_quorum - weak_quorum // 5


@cache
def create_weight_table(indexes: tuple[int, ...], index: int, point: int) -> bytes:
    """Maps each byte of shard `index` to its term in the Lagrange interpolation at `point`."""
    others = (other for other in indexes if other != index)
    weight = sum(LOGARITHMS[point ^ other] - LOGARITHMS[index ^ other] for other in others)
    return bytes([0, *(POWERS[(weight + LOGARITHMS[value]) % 255] for value in range(1, 256))])


def interpolate_shard(shards: dict[int, bytes], point: int) -> bytes:
    if point in shards:
        return shards[point]
    total = 0
    for index, shard in shards.items():
        terms = shard.translate(create_weight_table(tuple(shards), index, point))
        total ^= int.from_bytes(terms, "little")
    return encode_integer(total, len(shard))


def encode_shards(remittance: bytes, shard_count: int) -> list[bytes]:
    data_count = count_data_shards(shard_count)
    length = -(-len(remittance) // data_count)
    padded = remittance.ljust(data_count * length, b"\0")
    data = {index: padded[index * length : (index + 1) * length] for index in range(data_count)}
    return [interpolate_shard(data, index) for index in range(shard_count)]


def derive_salt(encoded_id: bytes, remittance_digest: bytes) -> bytes:
    return compute_hash("salt", encoded_id + remittance_digest)[:NODE_BYTES]


def compute_salt(encoded_id: bytes, remittance: bytes) -> bytes:
    return derive_salt(encoded_id, compute_hash("remittance", remittance))


def hash_node(salt: bytes, node_index: int, data: bytes) -> bytes:
    return compute_hash("code", salt + bytes([node_index]) + data)[:NODE_BYTES]


def compute_path_root(salt: bytes, index: int, shard: bytes, path: list[bytes]) -> bytes:
    node_index = (1 << len(path)) + index
    node = hash_node(salt, node_index, shard)
    for sibling in path:
        node_index, is_right = divmod(node_index, 2)
        node = hash_node(salt, node_index, sibling + node if is_right else node + sibling)
    return node


def compute_node(salt: bytes, shards: list[bytes], node_index: int) -> bytes:
    index = node_index - (1 << (len(shards) - 1).bit_length())
    if index >= 0:
        data = shards[index] if index < len(shards) else b""
    else:
        data = b"".join(compute_node(salt, shards, 2 * node_index + side) for side in (0, 1))
    return hash_node(salt, node_index, data)


def commit_shards(salt: bytes, shards: list[bytes]) -> bytes:
    return bytes([len(shards)]) + compute_node(salt, shards, 1)


@lru_cache(maxsize=1 << 16)
def encode_root(encoded_id: bytes, remittance: bytes, shard_count: int) -> bytes:
    salt = compute_salt(encoded_id, remittance)
    return commit_shards(salt, encode_shards(remittance, shard_count))
