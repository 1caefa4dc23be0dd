"""Who receives an archive's contents, and which names of a bucket it must tolerate."""

import json
import os
import shutil
import signal
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, urlsplit

import pytest

from .cluster import Cluster

FOREIGN_KEY = "prefix/segments/00000000//notes.txt"


class BucketHandler(BaseHTTPRequestHandler):
    """Stores whole objects, and lists only a key with a doubled slash."""

    def log_message(self, *_):
        pass

    def send_body(self, status, body=b""):
        self.server.request_count += 1
        self.send_response(status)
        self.send_header("Content-Length", len(body))
        self.send_header("ETag", '"0"')
        self.send_header("Last-Modified", self.date_time_string())
        self.end_headers()
        self.wfile.write(body)

    def do_PUT(self):
        length = int(self.headers["Content-Length"])
        self.server.objects[urlsplit(self.path).path] = self.rfile.read(length)
        self.send_body(200)

    def do_GET(self):
        url = urlsplit(self.path)
        if prefixes := parse_qs(url.query).get("prefix"):
            name = FOREIGN_KEY.removeprefix(prefixes[0]).partition("/")[0]
            entry = f"<CommonPrefixes><Prefix>{prefixes[0]}{name}/</Prefix></CommonPrefixes>"
            entries = entry if FOREIGN_KEY.startswith(prefixes[0]) else ""
            self.send_body(200, f"<ListBucketResult>{entries}</ListBucketResult>".encode())
        else:
            body = self.server.objects.get(url.path)
            self.send_body(200 if body else 404, body or b"")


@pytest.fixture
def start_bucket():
    servers = []

    def start_server():
        server = ThreadingHTTPServer(("127.0.0.1", 0), BucketHandler)
        server.objects, server.request_count = {}, 0
        server.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()
        servers.append(server)
        return server

    yield start_server
    for server in servers:
        server.shutdown()
        server.server_close()


def test_bucket_on_loopback_is_reached_without_a_proxy_despite_a_foreign_key(
    tmp_path, start_bucket, monkeypatch
):
    bucket, proxy = start_bucket(), start_bucket()
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        path = cluster.get_home(0) / "credentials.json"
        path.touch(mode=0o600)
        path.write_text(json.dumps({"access_key_id": "id", "secret_access_key": "secret"}))
        settings = {"location": "s3://bucket/prefix", "s3_credentials_file": path.name}
        cluster.write_config(0, archive=settings | {"s3_endpoint": bucket.url})
        for name in ("no_proxy", "NO_PROXY"):
            monkeypatch.delenv(name, raising=False)
        for name in ("http_proxy", "HTTP_PROXY"):
            monkeypatch.setenv(name, proxy.url)
        cluster.expect_exit(0, 0, "archive", "init")
        assert (list(bucket.objects), proxy.request_count) == (["/bucket/prefix/identity.json"], 0)


def test_replaced_key_loses_its_open_connections_to_archives(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        old_home = shutil.copytree(cluster.get_home(3), tmp_path / "old-home")
        cluster.start_replicas(cluster.members)
        cluster.start_archives([0])
        for _ in range(2):
            cluster.wait_for_archive(cluster.pay_transfers(1, 2, 5, 1_000), 0)
        command = [os.environ["WULAN_BINARY"], "archive", "restore", "--home", str(old_home)]
        # The restore takes several seconds at this rate, and is paused on its open connection.
        cluster.stop_archives([0], signal.SIGTERM)
        cluster.write_config(0, archive={"served_bytes_per_s": 100_000})
        cluster.start_archives([0])
        cluster.wait_until(
            "the replica reads it", lambda: cluster.get_status(0)["archive"]["is_available"]
        )
        cluster.wait_for_full_margin()
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as restore:
            try:
                cluster.wait_until(
                    "the restore has begun",
                    lambda: any(old_home.glob("archive/segments/*/*.blocks")) or restore.poll(),
                )
                restore.send_signal(signal.SIGSTOP)
                key = tmp_path / "new.key"
                cluster.submit_proposal("replace-keys", "--bank", 3, "--new-replica-key", key)
                cluster.stop_replicas([3], signal.SIGTERM)
                key.replace(cluster.get_home(3) / "replica.key")
                cluster.start_replicas([3])
                cluster.wait_until(
                    "the key is retired", lambda: cluster.get_status(0)["confirmed_change_count"]
                )
                cluster.wait_for_archive(cluster.pay_transfers(1, 2, 1, 100), 0)
                restore.send_signal(signal.SIGCONT)
                restore.wait(60)
            finally:
                restore.kill()
        reference = list(cluster.payments[1])[-1].encode()
        paths = list(old_home.glob("archive/segments/*/*.blocks"))
        assert not any(reference in path.read_bytes() for path in paths)
