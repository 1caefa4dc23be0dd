"""Who receives an archive's contents, and which names of a bucket it must tolerate."""

import json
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
