"""A TLS connection to one replica, with key pinning and reconnection."""

import asyncio
import ssl
from collections.abc import Callable

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from .encoding import DecodeError, decode_value, encode_bytes
from .genesis import Member
from .messages import Reply, ReplyDecoder

MAX_MESSAGE_BYTES = 4 << 20
MAX_QUEUED_MESSAGES = 1024
CONNECT_TIMEOUT_S = 3.0
RECONNECT_DELAY_S = 0.3
# After a partition, a new connection works sooner than TCP's backed-off retransmission.
IDLE_TIMEOUT_S = 15.0


class Connection:
    """Sends messages without waiting, and drops them while the replica is unreachable."""

    def __init__(
        self,
        member: Member,
        handle_reply: Callable[[bytes, Reply], None],
        handle_error: Callable[[str], None],
    ) -> None:
        self.member = member
        self.transport_keys = {member.transport_key}
        self.handle_reply = handle_reply
        self.handle_error = handle_error
        self.queue: asyncio.Queue[bytes] = asyncio.Queue(MAX_QUEUED_MESSAGES)
        self.is_connected = False

    def send_message(self, message: bytes) -> None:
        if self.is_connected and not self.queue.full():
            self.queue.put_nowait(message)

    async def maintain_connection(self) -> None:
        """Connects and reconnects until it is cancelled."""
        while True:
            try:
                await self.serve_connection()
            except* (OSError, EOFError):
                pass
            except* DecodeError as errors:
                self.handle_error(str(errors.exceptions[0]))
            await asyncio.sleep(RECONNECT_DELAY_S)

    async def serve_connection(self) -> None:
        host, _, port = self.member.client_address.rpartition(":")
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        # The pinned key replaces the checks of the chain and the host name.
        context.check_hostname = False
        context.verify_mode = ssl.CERT_NONE
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            reader, writer = await asyncio.open_connection(host.strip("[]"), port, ssl=context)
        try:
            self.verify_pinned_key(writer.get_extra_info("ssl_object").getpeercert(True))
            self.is_connected = True
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self.write_messages(writer))
                tasks.create_task(self.read_messages(reader))
        finally:
            self.is_connected = False
            writer.transport.abort()

    def verify_pinned_key(self, certificate: bytes) -> None:
        key = x509.load_der_x509_certificate(certificate).public_key()
        raw_key = key.public_bytes_raw() if isinstance(key, Ed25519PublicKey) else b""
        if raw_key not in self.transport_keys:
            raise DecodeError(f"the certificate's key {raw_key.hex()} is not transport_key")

    async def write_messages(self, writer: asyncio.StreamWriter) -> None:
        while True:
            writer.write(encode_bytes(await self.queue.get()))
            await writer.drain()
            # `drain` does not always yield, and the loop must run to notice a lost connection.
            await asyncio.sleep(0)

    async def read_messages(self, reader: asyncio.StreamReader) -> None:
        decoder = ReplyDecoder()
        while True:
            async with asyncio.timeout(IDLE_TIMEOUT_S):
                length = int.from_bytes(await reader.readexactly(4), "little")
                if length > MAX_MESSAGE_BYTES:
                    raise DecodeError(f"a message of {length} bytes exceeds {MAX_MESSAGE_BYTES}")
                message = await reader.readexactly(length)
            self.handle_reply(*decode_value(message, decoder.read_message))
