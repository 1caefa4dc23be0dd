"""A replica that lies to terminals: a proxy with its transport key, in front of its client port."""

import asyncio
import collections
import contextlib
import datetime
import hashlib
import json
import random
import re
import ssl
import struct
import threading
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.bindings.openssl.binding import Binding
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

FFI, OPENSSL = Binding.ffi, Binding().lib
BUFFER_BYTES = 1 << 16
# A free port would be an ephemeral one, which a connection can take while the cluster restarts.
REPLICA_HOST = "127.0.0.2"
# These numbers are those of docs/wire-format.md.
QUERY_MESSAGE, REFUSAL_MESSAGE, ANSWER_MESSAGE = 1, 2, 3
RECEIPTS, ROW_RECEIPT, STATUSES, PAYMENT_RECEIPT = 6, 13, 16, 17
CREDIT, AGENT_DIRECTORY, RESOLUTIONS = 45, 60, 61
LOOKUPS = [RECEIPTS, ROW_RECEIPT, STATUSES, PAYMENT_RECEIPT, CREDIT, AGENT_DIRECTORY, RESOLUTIONS]
STATUSES_ANSWER = 17
TOO_OLD, NOT_AUTHORIZED = 4, 7
# Unused, settled at 1:0, and expired.
FALSE_STATUSES = [b"\0", b"\1" + struct.pack("<QI", 1, 0), b"\6"]


class TerminalStream:
    """The server's end of TLS. Terminals require X25519MLKEM768, which `ssl` may lack."""

    def __init__(self, context, reader, writer):
        self.reader, self.writer, self.plaintext = reader, writer, b""
        self.buffer = FFI.new("char[]", BUFFER_BYTES)
        self.session = FFI.gc(OPENSSL.SSL_new(context), OPENSSL.SSL_free)
        self.input, self.output = (OPENSSL.BIO_new(OPENSSL.BIO_s_mem()) for _ in range(2))
        OPENSSL.SSL_set_bio(self.session, self.input, self.output)
        OPENSSL.SSL_set_accept_state(self.session)

    def flush_output(self):
        while (count := OPENSSL.BIO_read(self.output, self.buffer, BUFFER_BYTES)) > 0:
            if not self.writer.is_closing():
                self.writer.write(FFI.buffer(self.buffer, count)[:])

    def write(self, data):
        OPENSSL.SSL_write(self.session, data, len(data))
        self.flush_output()

    async def readexactly(self, length):
        while len(self.plaintext) < length:
            if (count := OPENSSL.SSL_read(self.session, self.buffer, BUFFER_BYTES)) > 0:
                self.plaintext += FFI.buffer(self.buffer, count)[:]
                continue
            OPENSSL.ERR_clear_error()
            self.flush_output()
            if not (data := await self.reader.read(BUFFER_BYTES)):
                raise ConnectionResetError("the terminal has closed the connection")
            OPENSSL.BIO_write(self.input, data, len(data))
        data, self.plaintext = self.plaintext[:length], self.plaintext[length:]
        return data


def create_server_context(home):
    seed = json.loads((home / "replica.key").read_text())["transport_seed"]
    key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(seed))
    name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "replica")])
    validity = [datetime.datetime(year, 1, 1, tzinfo=datetime.UTC) for year in (2020, 2049)]
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, *validity)
    pem, path = serialization.Encoding.PEM, home / "proxy.pem"
    secret = key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    path.write_bytes(builder.sign(key, None).public_bytes(pem) + secret)
    context = OPENSSL.SSL_CTX_new(OPENSSL.TLS_server_method())
    assert OPENSSL.SSL_CTX_use_certificate_chain_file(context, bytes(path)) == 1
    assert OPENSSL.SSL_CTX_use_PrivateKey_file(context, bytes(path), OPENSSL.SSL_FILETYPE_PEM) == 1
    return context


async def read_frame(stream):
    return await stream.readexactly(struct.unpack("<I", await stream.readexactly(4))[0])


def write_frame(stream, message):
    stream.write(struct.pack("<I", len(message)) + message)


class LyingReplica:
    """It denies half of the lookups, or answers them with an old, another or an invented answer."""

    query_numbers = LOOKUPS

    def __init__(self, home: Path, cluster_id: bytes, seed: int):
        """The cluster must be stopped, since its replica moves to another address."""
        self.generator, self.cluster_id = random.Random(seed), cluster_id
        self.lie_counts = collections.Counter()
        # By the number of the kind, and then by the whole kind, the first true answer.
        self.answers = collections.defaultdict(dict)
        # By kind, the latest true refusal.
        self.refusals = {}
        self.context, config = create_server_context(home), home / "config.toml"
        pattern = r'(?m)(?<=^client_listen_address = ")127.0.0.1:(\d+)'
        self.port = int(re.search(pattern, config.read_text())[1])
        config.write_text(re.sub(pattern, f"{REPLICA_HOST}:{self.port}", config.read_text()))

    def is_lie_due(self, kind):
        return self.generator.random() < 0.5

    def create_lie(self, kind):
        """Return the type of a false reply to `kind`, and its bytes after the digest."""
        answers = self.answers[kind[0]]
        lies = [(REFUSAL_MESSAGE, bytes([reason])) for reason in (TOO_OLD, NOT_AUTHORIZED)]
        if answers:
            other_answer = self.generator.choice([*answers.values()])
            lies += [
                (ANSWER_MESSAGE, own) for own in (answers.get(kind, other_answer), other_answer)
            ]
        if kind[0] == STATUSES:
            [count] = struct.unpack_from("<I", kind, 1)
            start = struct.pack("<BQI", STATUSES_ANSWER, 1 << 40, count)
            lies += [(ANSWER_MESSAGE, start + status * count) for status in FALSE_STATUSES]
        return self.generator.choice(lies)

    async def relay_replies(self, replica, terminal, kinds):
        with contextlib.suppress(OSError, EOFError):
            while reply := await read_frame(replica):
                if reply[0] == ANSWER_MESSAGE and (kind := kinds.pop(reply[1:33], None)):
                    self.answers[kind[0]].setdefault(kind, reply[33:])
                elif reply[0] == REFUSAL_MESSAGE and (kind := kinds.pop(reply[1:33], None)):
                    self.refusals[kind] = reply[33]
                write_frame(terminal, reply)
        terminal.writer.close()

    async def relay_messages(self, terminal, replica, kinds):
        while message := await read_frame(terminal):
            # A query has a key and a time before its kind, and a signature after it.
            kind = message[41:-64]
            if message[0] == QUERY_MESSAGE and kind[0] in self.query_numbers:
                digest = hashlib.sha256(b"\5query" + self.cluster_id + message[1:-64]).digest()
                if self.is_lie_due(kind):
                    message_type, content = self.create_lie(kind)
                    write_frame(terminal, bytes([message_type]) + digest + content)
                    self.lie_counts[kind[0]] += 1
                    continue
                kinds[digest] = kind
            write_frame(replica, message)

    async def serve_connection(self, reader, writer):
        terminal, kinds = TerminalStream(self.context, reader, writer), {}
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        with (
            contextlib.suppress(OSError, EOFError, asyncio.CancelledError),
            contextlib.closing(writer),
        ):
            replies, replica = await asyncio.open_connection(REPLICA_HOST, self.port, ssl=context)
            task = asyncio.create_task(self.relay_replies(replies, terminal, kinds))
            try:
                await self.relay_messages(terminal, replica, kinds)
            finally:
                task.cancel()
                replica.transport.abort()

    @contextlib.contextmanager
    def serve_terminals(self):
        stop = threading.Event()

        async def serve_until_stop():
            server = await asyncio.start_server(self.serve_connection, "127.0.0.1", self.port)
            with contextlib.closing(server):
                await asyncio.to_thread(stop.wait)

        thread = threading.Thread(target=asyncio.run, args=[serve_until_stop()])
        thread.start()
        try:
            yield self
        finally:
            stop.set()
            thread.join()
