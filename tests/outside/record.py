"""The record file: the genesis and every event, Borsh-encoded and compressed with xz."""

import lzma
from dataclasses import dataclass
from enum import IntEnum
from pathlib import Path

from .encoding import Reader, decode_value, encode_bytes, encode_integer, encode_list
from .genesis import Genesis

RECORD_FILE_NAME = "record.xz"


class EventKind(IntEnum):
    """The comment on each kind gives the content of `Event.data`, in the wire format."""

    SENT_REQUEST = 0  # Request
    RECEIPT = 1  # Receipt, in reply to a request
    LOOKUP_RECEIPT = 2  # Receipt, in reply to a lookup
    FINAL_RECEIPT = 3  # Receipt, in reply to a lookup after the traffic has ended
    ABSENCE = 4  # RequestId, signer, signature
    REFUSAL = 5  # Digest and Refusal, in reply to a request
    LOOKUP_REFUSAL = 6  # RequestId and Refusal
    STATEMENT = 7  # Account and [Row]: all pages
    PROTOCOL_ERROR = 8  # UTF-8 text
    SENT_PROBE = 9  # Request, which goes only to the replica of its bank
    REMITTANCE = 10  # Receipt and remittance, in reply to a `receipts` query
    FINAL_REMITTANCE = 11  # The same, after the traffic has ended
    REFERENCE_RECEIPT = 12  # The bank and reference of a `reference` query, and its Receipt
    UNUSED_REFERENCE = 13  # The same bank and reference, and the height of the answer
    KEY_CHANGE = 14  # CertifiedChange
    CLOSED_DAY = 15  # ClosedDay
    SUMMARY = 16  # A statement's Summary, signer, signature
    INVALID_REMITTANCE = 17  # Receipt and record, in reply to a `receipts` query
    FINAL_INVALID_REMITTANCE = 18  # The same, after the traffic has ended
    FEED_PAGE = 19  # The bank and start of a `proven_feed` query, and its FeedPage


@dataclass(frozen=True)
class Event:
    kind: EventKind
    time_us: int
    replica: int
    data: bytes
    is_accepted: bool = True
    """Whether the client verified the reply and acted on it."""


@dataclass
class Record:
    genesis: Genesis
    events: list[Event]


def encode_event(event: Event) -> bytes:
    return (
        bytes([event.kind])
        + encode_integer(event.time_us, 8)
        + encode_integer(event.replica, 2)
        + encode_bytes(event.data)
        + bytes([event.is_accepted])
    )


def read_event(reader: Reader) -> Event:
    kind, time_us = reader.read_tag(EventKind), reader.read_integer(8)
    return Event(kind, time_us, reader.read_integer(2), reader.read_bytes(), reader.read_bool())


def save_record(record: Record, directory: Path) -> None:
    events = encode_list([encode_event(event) for event in record.events])
    # The dictionary spans the whole record, so a repeated certificate takes a few bytes.
    filters = [{"id": lzma.FILTER_LZMA2, "preset": 3, "dict_size": 64 << 20}]
    data = lzma.compress(encode_bytes(record.genesis.text.encode()) + events, filters=filters)
    directory.mkdir(parents=True, exist_ok=True)
    (directory / RECORD_FILE_NAME).write_bytes(data)


def load_record(directory: Path) -> Record:
    def read_record(reader: Reader) -> Record:
        return Record(Genesis(reader.read_bytes().decode()), list(reader.read_list(read_event)))

    return decode_value(lzma.decompress((directory / RECORD_FILE_NAME).read_bytes()), read_record)
