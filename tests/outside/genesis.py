"""The genesis file and the cluster id."""

import json
from dataclasses import dataclass
from typing import Any

from .encoding import compute_hash, encode_bytes, encode_integer, encode_list

PROTOCOLS = ("pbft", "zyzzyva", "sbft", "cheapbft", "prime", "hotstuff2", "leaderless")
REPLICATION_MODES = ("full", "partial", "coded")
POLICY_ENCODINGS = {
    "learned": b"\x00",
    "forest": b"\x01",
    "rotate": b"\x02",
    **{f"fixed:{name}": bytes([3, number]) for number, name in enumerate(PROTOCOLS)},
    "fixed:zyzzyva-wait": b"\x04",
    **{
        f"fixed:{name}:{mode}": bytes([5, number, mode_number])
        for number, name in enumerate(PROTOCOLS)
        for mode_number, mode in enumerate(REPLICATION_MODES)
    },
    **{f"fixed:zyzzyva-wait:{mode}": bytes([6, tag]) for tag, mode in enumerate(REPLICATION_MODES)},
}
DURATION_FIELDS = (
    "validity_before_us",
    "validity_after_us",
    "duplicate_grace_us",
    "epoch_duration_us",
    "snapshot_interval_us",
    "lane_closure_us",
)


@dataclass(frozen=True)
class Member:
    bank: int
    signing_key: bytes
    transport_key: bytes
    admin_key: bytes
    client_address: str

    def get_keys(self) -> list[bytes]:
        return [self.signing_key, self.transport_key, self.admin_key]


@dataclass(frozen=True)
class RetiredKeys:
    """The members before a key change, and the last header that they signed."""

    members: list[Member]
    last_epoch: int
    last_height: int
    last_ledger_time: int


class Genesis:
    """The fields of `genesis.json` that a terminal needs, after the key changes that it knows."""

    def __init__(self, text: str) -> None:
        fields = json.loads(text)
        self.text = text
        self.cluster_id = compute_hash("genesis", encode_genesis(fields))
        self.policy: str = fields["parameters"]["policy"]
        self.validity_before_us: int = fields["parameters"]["validity_before_us"]
        self.validity_after_us: int = fields["parameters"]["validity_after_us"]
        self.duplicate_grace_us: int = fields["parameters"]["duplicate_grace_us"]
        self.first_members = self.members = [
            Member(
                bank,
                bytes.fromhex(member["signing_key"]),
                bytes.fromhex(member["transport_key"]),
                bytes.fromhex(member["admin_key"]),
                member["client_address"],
            )
            for bank, member in enumerate(fields["members"])
        ]
        self.reading_keys = [keys[:32] for keys in list_encryption_keys(fields)]
        """By bank. It is empty unless the cluster encrypts."""
        self.retired_keys: list[RetiredKeys] = []

    @property
    def fault_limit(self) -> int:
        return compute_fault_limit(self.members)

    @property
    def quorum_size(self) -> int:
        return (len(self.members) + self.fault_limit + 2) // 2


def compute_fault_limit(members: list[Member]) -> int:
    return (len(members) - 1) // 3


def encode_genesis(fields: dict[str, Any]) -> bytes:
    parameters = fields["parameters"]
    return (
        encode_bytes(fields["name"].encode())
        + POLICY_ENCODINGS[parameters["policy"]]
        + b"".join(encode_integer(parameters[name], 8) for name in DURATION_FIELDS)
        + encode_list([encode_member(member) for member in fields["members"]])
        + encode_currency(parameters.get("currency"))
        + encode_rules_version(parameters.get("rules_version"))
        + encode_retention(parameters.get("retention"))
        + encode_encryption(fields)
    )


def list_encryption_keys(fields: dict[str, Any]) -> list[bytes]:
    members = filter(None, (member.get("encryption_keys") for member in fields["members"]))
    return [bytes.fromhex(keys["reading_key"] + keys["tag_key_digest"]) for keys in members]


def encode_encryption(fields: dict[str, Any]) -> bytes:
    """The lab's cluster has no regulator."""
    keys = list_encryption_keys(fields)
    return encode_bytes(b"encryption") + encode_list(keys) + b"\0" if keys else b""


def encode_retention(retention: dict[str, Any] | None) -> bytes:
    def encode_optional(value: int | None) -> bytes:
        return b"\0" if value is None else b"\1" + encode_integer(value, 8)

    if retention is None:
        return b""
    return (
        encode_bytes(b"retention")
        + encode_optional(retention["duration_s"])
        + bytes([retention["waives_archives"]])
        + encode_integer(retention["max_segment_duration_s"], 8)
        + encode_optional(retention["quota_bytes"])
        + encode_integer(retention["first_retained_old_height"], 8)
    )


def encode_rules_version(version: int | None) -> bytes:
    return b"" if version is None else encode_bytes(b"rules") + encode_integer(version, 2)


def encode_currency(currency: dict[str, Any] | None) -> bytes:
    if currency is None:
        return b""
    return encode_bytes(b"currency") + currency["code"].encode() + bytes([currency["exponent"]])


def encode_member(member: dict[str, Any]) -> bytes:
    account_ranges = [
        encode_integer(accounts["first_number"], 4)
        + encode_integer(accounts["count"], 4)
        + encode_integer(accounts["balance"], 8)
        for accounts in member["accounts"]
    ]
    return (
        encode_bytes(member["name"].encode())
        + bytes.fromhex(member["signing_key"] + member["transport_key"] + member["admin_key"])
        + encode_bytes(member["peer_address"].encode())
        + encode_bytes(member["client_address"].encode())
        + encode_list(account_ranges)
        + encode_list([bytes.fromhex(key) for key in member["terminals"]])
    )
