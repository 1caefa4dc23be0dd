"""The S3 server of `scripts/with-s3-server`, behind a relay that a test can stop."""

import contextlib
import json
import os
import socket
import subprocess
import threading
import uuid
from pathlib import Path

IS_S3_SERVER_RUNNING = "WULAN_TEST_S3_BUCKET" in os.environ


def copy_stream(source: socket.socket, destination: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            destination.sendall(data)
        destination.shutdown(socket.SHUT_WR)


class S3Relay:
    """One member's route to its own prefix of the bucket."""

    def __init__(self) -> None:
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.prefix = uuid.uuid4().hex
        self.sockets: list[socket.socket] = []
        self.is_available = True
        self.lock = threading.Lock()
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def write_settings(self, home: Path) -> dict[str, str]:
        """Write the credentials file, and return the keys of `[archive]`."""
        path = home / "s3-credentials.json"
        path.touch(mode=0o600)
        key, secret = (os.environ[f"WULAN_TEST_S3_{name}"] for name in ("KEY", "SECRET"))
        path.write_text(json.dumps({"access_key_id": key, "secret_access_key": secret}))
        return {
            "location": f"s3://{os.environ['WULAN_TEST_S3_BUCKET']}/{self.prefix}",
            "s3_endpoint": f"http://127.0.0.1:{self.listener.getsockname()[1]}",
            "s3_credentials_file": path.name,
        }

    def delete_object(self, name: str) -> None:
        port, bucket, key, secret = (
            os.environ[f"WULAN_TEST_S3_{suffix}"] for suffix in ("PORT", "BUCKET", "KEY", "SECRET")
        )
        command = ["curl", "--silent", "--fail", "--noproxy", "*", "--request", "DELETE"]
        command += ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{key}:{secret}"]
        command += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
        url = f"http://127.0.0.1:{port}/{bucket}/{self.prefix}/{name}"
        subprocess.run([*command, url], check=True)

    def accept_connections(self) -> None:
        address = ("127.0.0.1", int(os.environ["WULAN_TEST_S3_PORT"]))
        with contextlib.suppress(OSError):
            while True:
                client, _ = self.listener.accept()
                with self.lock:
                    if not self.is_available:
                        client.close()
                        continue
                    ends = (client, socket.create_connection(address))
                    self.sockets += ends
                    for pair in (ends, ends[::-1]):
                        pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                        threading.Thread(target=copy_stream, args=pair, daemon=True).start()

    def set_availability(self, is_available: bool) -> None:
        with self.lock:
            self.is_available = is_available
            while self.sockets:
                with self.sockets.pop() as connection, contextlib.suppress(OSError):
                    connection.shutdown(socket.SHUT_RDWR)

    def close_sockets(self) -> None:
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()
        self.set_availability(False)
