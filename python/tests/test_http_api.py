"""The HTTP API, driven by the example's independent signer and checked against its OpenAPI."""

import datetime
import http.client
import json
import os
import re
import signal
import ssl
import struct
import subprocess
import sys

import http_terminal
import jsonschema
import openapi_spec_validator
import pytest
import yaml
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from local_cluster import TEST_TIMEOUT_S, create_cluster, run_cluster, wait_until


class Api:
    def __init__(self, network, bank=0, replica=0, role="terminal"):
        self.address = network.api_addresses[replica]
        self.signer = http_terminal.Signer(
            network.cluster.id, network.directory / f"bank-{bank}/{role}.key"
        )
        self.document = yaml.safe_load(self.send_call("GET", "/openapi.yaml")[1])
        self.signer.key_directory = self.send_query(bytes([40]))

    def send_call(self, method, path, body=None, headers=None):
        connection = http.client.HTTPConnection(self.address, timeout=TEST_TIMEOUT_S)
        connection.request(method, path, body, headers or {})
        with connection.getresponse() as response:
            return response.status, response.read()

    def send_json(self, path, body=None, expected_status=200, timeout_ms=60_000):
        """Return the response, which must match the document's schema for its status."""
        method = "get" if body is None else "post"
        data = None if body is None else json.dumps(body)
        status, text = self.send_call(method.upper(), f"{path}?timeout_ms={timeout_ms}", data)
        assert status == expected_status, text
        components = self.document["components"]
        response = self.document["paths"][path][method]["responses"][str(status)]
        if "$ref" in response:
            response = components["responses"][response["$ref"].rpartition("/")[2]]
        schema = {**response["content"]["application/json"]["schema"], "components": components}
        jsonschema.validate(json.loads(text), schema)
        return json.loads(text)

    def send_query(self, encoded_kind):
        return self.send_json("/v1/queries", {"query": self.signer.sign_query(encoded_kind)})


@pytest.fixture(scope="module")
def api(network):
    return Api(network)


def test_the_document_is_valid(api, network):
    openapi_spec_validator.validate(api.document)
    assert api.send_json("/v1/cluster")["cluster_id"] == network.cluster.id


def test_the_example_gets_a_valid_receipt(network):
    arguments = [f"http://{network.api_addresses[0]}", network.cluster.id, network.key_path]
    output = subprocess.check_output(
        [sys.executable, http_terminal.__file__, *arguments, "0-1", "1-1", "1250"]
    )
    receipt = network.cluster.verify_receipt(json.dumps(json.loads(output)["receipt"]))
    assert (receipt.transfer, receipt.rejection) == (("0-1", "1-1", 1250), None)


def test_a_batch_has_one_result_for_each_request(api, network):
    valid = [api.signer.sign_transfer("0-2", "1-2", 1) for _ in range(100)]
    overdraft = api.signer.sign_transfer("0-2", "1-2", 2**64 - 1)
    forged = api.signer.sign_transfer("0-2", "1-2", 9)[:-128] + valid[0][-128:]
    body = {"requests": [overdraft, forged, *valid, valid[0]]}
    results = api.send_json("/v1/requests/batch", body)["results"]
    expected_codes = ["insufficient_funds", "invalid_signature"] + [None] * 101
    assert [result.get("code") for result in results] == expected_codes
    entry = results[0]["receipt"]["proof"]["entry"]
    assert entry["operation"]["transfer"]["amount"] == str(2**64 - 1)
    assert results[-1]["receipt"]["proof"] == results[2]["receipt"]["proof"]
    assert network.read_credit("1-2") == 100
    assert api.send_json("/v1/requests/batch", {"requests": []}) == {"results": []}


def test_a_forged_copy_does_not_hide_a_receipt(api):
    valid = api.signer.sign_transfer("0-6", "1-6", 1)
    body = {"requests": [valid[:-128] + "00" * 64, valid]}
    assert "another signature" in api.send_json("/v1/requests/batch", body, 400)["error"]


def test_the_example_signs_a_long_remittance_as_version_3(network):
    api = Api(network)
    api.signer.member_count = api.send_json("/v1/cluster")["member_count"]
    request = api.signer.sign_transfer("0-9", "1-9", 1, remittance="invoice 7\0" * 85 + "!")
    assert request.startswith("03")
    assert api.send_json("/v1/requests", {"request": request})["status"] == "settled"


def test_reads_cover_only_the_own_bank(api):
    request = api.signer.sign_transfer("0-3", "1-3", 42)
    receipt = api.send_json("/v1/requests", {"request": request})["receipt"]
    request_id = bytes.fromhex(request)[33:81]
    assert api.send_query(b"\x00" + request_id)["receipt"]["proof"] == receipt["proof"]
    assert api.send_query(b"\x00" + request_id[:32] + struct.pack("<Q", 1))["status"] == "absent"
    # A page that takes too long ends early, and may be empty.
    rows, page = [], {"next": {"height": 0, "index": 0}, "is_complete": False}
    while not page["is_complete"]:
        bounds = struct.pack("<QII", page["next"]["height"], page["next"]["index"], 100)
        page = api.send_query(b"\x01" + http_terminal.encode_account("0-3") + bounds)
        rows += page["rows"]
    assert [row["entry"] for row in rows] == [receipt["proof"]["entry"]]
    foreign = api.send_query(b"\x01" + http_terminal.encode_account("1-3") + bounds)
    assert foreign["code"] == "not_authorized"
    own_position, *others = api.send_query(b"\x0b\x00")["positions"]
    assert int(own_position) <= -42 and others == [None] * 3
    assert api.send_query(b"\x03\x00")["code"] == "malformed"


def test_a_reference_pays_once_and_can_be_looked_up(api, network):
    today = datetime.datetime.now(datetime.UTC).date().isoformat()

    def send_transfer(amount):
        request = api.signer.sign_transfer("0-7", "1-7", amount, "INV-7", "chairs", today)
        return api.send_json("/v1/requests", {"request": request})

    lookup = struct.pack("<BIB", 16, 1, 0) + http_terminal.encode_bytes(b"INV-7")
    assert api.send_query(lookup)["statuses"] == ["unused"]
    first, repeat = send_transfer(70), send_transfer(70)
    assert "first_position" not in first and repeat["status"] == "settled"
    query = api.signer.sign_receipts_query([repeat["first_position"]])
    (receipt,) = api.send_json("/v1/queries", {"query": query})["receipts"]
    assert receipt["proof"] == first["receipt"]["proof"]
    assert api.send_query(lookup)["statuses"] == [{"settled": repeat["first_position"]}]
    assert api.send_query(b"\x12")["time_zone"] == "UTC0"
    lookup = struct.pack("<BQI", 17, *repeat["first_position"].values())
    assert api.send_query(lookup)["receipt"]["proof"] == first["receipt"]["proof"]
    assert send_transfer(71)["code"] == "reference_conflict"
    expired = api.signer.sign_transfer("0-7", "1-7", 1, "INV-6", "", "2020-01-01")
    reply = api.send_json("/v1/requests", {"request": expired})
    assert (reply["status"], reply["code"]) == ("unknown", "payment_expired")
    assert network.read_credit("1-7") == 70


def test_only_the_two_banks_get_a_remittance(api, network):
    request = api.signer.sign_transfer("0-8", "2-8", 80, "INV-8", "tables")
    api.send_json("/v1/requests", {"request": request})
    payee, stranger = Api(network, 2), Api(network, 3)
    rows, page = [], {"next": {"height": 0, "index": 0}, "is_complete": False}
    while not page["is_complete"]:
        page = payee.send_query(struct.pack("<BHQII", 2, 2, *page["next"].values(), 100))
        rows += page["rows"]
    positions = [row["position"] for row in rows]
    result = payee.send_json("/v1/queries", {"query": payee.signer.sign_receipts_query(positions)})
    (text,) = map(json.dumps, result["receipts"])
    assert network.cluster.verify_receipt(text).is_unreadable
    key_path = network.directory / "bank-2/reading.key"
    receipt = network.cluster.verify_receipt(text, reading_key_file=key_path)
    assert (receipt.reference, receipt.remittance) == ("INV-8", b"tables")
    lookup = b"\x00" + bytes.fromhex(request)[33:81]
    assert payee.send_query(lookup)["receipt"]["proof"] == result["receipts"][0]["proof"]
    body = {"query": stranger.signer.sign_receipts_query(positions)}
    assert stranger.send_json("/v1/queries", body)["code"] == "not_authorized"
    # The refusal is the same for a real id, an undecided one and an expired one.
    for kind in [lookup, lookup[:-8] + b"\x01" * 8, lookup[:33] + struct.pack("<Q", 1)]:
        assert stranger.send_query(kind)["code"] == "not_authorized"
    for invalid in [[], positions * 1_001]:
        body = {"query": payee.signer.sign_receipts_query(invalid)}
        assert payee.send_json("/v1/queries", body)["code"] == "malformed"


def test_a_bank_reads_its_proven_feed_and_any_key_a_block_proof(api, network):
    request = api.signer.sign_transfer("0-8", "3-8", 81, "INV-9", "lamps")
    receipt = api.send_json("/v1/requests", {"request": request})["receipt"]
    height, payee = receipt["certificate"]["header"]["height"], Api(network, 3)
    start = {"height": height, "index": receipt["proof"]["index"]}
    result = {"next": start}
    while result["next"]["height"] <= height:
        result = payee.send_json("/v1/queries", {"query": payee.signer.sign_feed_query(3, start)})
    assert result["page"]["blocks"][0]["rows"][0]["entry"] == receipt["proof"]["entry"]
    foreign = api.send_json("/v1/queries", {"query": api.signer.sign_feed_query(3, start)})
    assert foreign["code"] == "not_authorized"
    assert api.send_query(b"\x14")["summary"]["oldest_height"] == 1
    proof = api.send_query(struct.pack("<BQ", 21, height - 1))["proof"]
    assert proof["header_digest"] == receipt["certificate"]["header"]["parent"]


def test_a_feed_streams_later_credits_and_ends_at_a_refusal(api, network):
    def pay_credit():
        request = api.signer.sign_transfer("0-8", "3-8", 1)
        receipt = api.send_json("/v1/requests", {"request": request})["receipt"]
        return receipt["certificate"]["header"]["height"], receipt["proof"]

    (height, proof), payee = pay_credit(), Api(network, 3)
    query = payee.signer.sign_feed_query(3, {"height": height, "index": proof["index"]})
    connection = http.client.HTTPConnection(api.address, timeout=TEST_TIMEOUT_S)
    connection.request("POST", "/v1/feed?timeout_ms=60000", json.dumps({"query": query}))
    with connection.getresponse() as response:
        blocks = (block for line in response for block in json.loads(line)["page"]["blocks"])
        entries = (row["entry"] for block in blocks for row in block["rows"])
        assert next(entries) == proof["entry"]
        for _ in range(2):
            assert pay_credit()[1]["entry"] == next(entries)
    connection.close()
    _, lines = api.send_call("POST", "/v1/feed", json.dumps({"query": query[:-128] + "01" * 64}))
    assert [json.loads(line)["code"] for line in lines.splitlines()] == ["invalid_signature"]
    api.send_json("/v1/feed", {"query": api.signer.sign_query(b"\x14")}, 400)


def test_invalid_input_submits_nothing(api, network):
    valid = api.signer.sign_transfer("0-4", "1-4", 1)
    path = "/v1/requests/batch"
    assert "requests[1]" in api.send_json(path, {"requests": [valid, "00"]}, 400)["error"]
    assert "2000" in api.send_json(path, {"requests": [valid] * 2_001}, 413)["error"]
    assert "timeout_ms" in api.send_json(path, {"requests": [valid]}, 400, timeout_ms=0)["error"]
    assert "unknown field" in api.send_json(path, {"request": valid}, 400)["error"]
    assert api.send_call("POST", path, headers={"Content-Length": str(2**40)})[0] == 413
    assert network.read_credit("1-4") == 0


@pytest.mark.parametrize(
    ("path", "expected_status"),
    [("/v1/requests/batch", 413), ("/v1/requests?timeout_ms=0", 400), ("/v1/unknown", 404)],
)
def test_an_error_reaches_a_caller_that_first_sends_its_whole_body(api, path, expected_status):
    status, text = api.send_call("POST", path, b" " * (16 * 1024 * 1024))
    assert (status, json.loads(text)["status"]) == (expected_status, "error")


def test_an_element_of_another_type_is_named(api):
    body = {"requests": [api.signer.sign_transfer("0-4", "1-4", 1), None]}
    assert "requests[1]" in api.send_json("/v1/requests/batch", body, 400)["error"]


def test_an_error_for_a_malformed_header_has_a_body(api):
    status, text = api.send_call("POST", "/v1/requests", headers={"Content-Length": "x"})
    assert (status, json.loads(text)["status"]) == (400, "error")


def test_a_timeout_is_unknown_and_a_retry_pays_once(api, network):
    body = {"request": api.signer.sign_transfer("0-5", "1-5", 3)}
    with network.pause_replicas(1, 2):
        assert api.send_json("/v1/requests", body, timeout_ms=100)["status"] == "unknown"
    while (result := api.send_json("/v1/requests", body))["status"] == "refused":
        assert result["code"] in ("busy", "not_ready")
    assert (result["status"], network.read_credit("1-5")) == ("settled", 3)


def write_certificate(home_directory):
    key = ec.generate_private_key(ec.SECP256R1())
    name = x509.Name.from_rfc4514_string("CN=localhost")
    now, day = datetime.datetime.now(datetime.timezone.utc), datetime.timedelta(days=1)
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, now - day, now + day)
    pem = serialization.Encoding.PEM
    (home_directory / "api.crt").write_bytes(builder.sign(key, hashes.SHA256()).public_bytes(pem))
    (home_directory / "api.key").touch(0o600)
    (home_directory / "api.key").write_bytes(
        key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    )


def test_the_api_serves_tls(tmp_path):
    create_cluster(tmp_path)
    write_certificate(tmp_path / "bank-0")
    config_path = tmp_path / "bank-0/config.toml"
    settings = '[api]\ntls_certificate_file = "api.crt"\ntls_key_file = "api.key"'
    config_path.write_text(re.sub(r"(?m)^\[api\]", settings, config_path.read_text()))

    def is_certificate_served():
        context = ssl.create_default_context(cafile=tmp_path / "bank-0/api.crt")
        context.check_hostname = False
        connection = http.client.HTTPSConnection(network.api_addresses[0], context=context)
        try:
            connection.request("GET", "/v1/cluster")
        except ssl.SSLCertVerificationError:
            return False
        return json.load(connection.getresponse())["cluster_id"] == network.cluster.id

    with run_cluster(tmp_path) as network:
        assert is_certificate_served()
        write_certificate(tmp_path / "bank-0")
        assert not is_certificate_served()
        os.kill(network.process_ids[0], signal.SIGHUP)
        wait_until(is_certificate_served)

        # The second certificate of the chain lacks one line.
        chain_path = tmp_path / "bank-0/api.crt"
        lines = chain_path.read_text().splitlines(keepends=True)
        chain_path.write_text("".join(lines + lines[:3] + lines[4:]))
        os.kill(network.process_ids[0], signal.SIGHUP)
        log_path = tmp_path / "bank-0/replica.log"
        wait_until(lambda: log_path.read_text().count("the API's certificate") == 2)
        assert "keeping the API's certificate: certificate 2 of" in log_path.read_text()
        chain_path.write_text("".join(lines + lines[1:]))
        os.kill(network.process_ids[0], signal.SIGHUP)
        wait_until(lambda: log_path.read_text().count("the API's certificate") == 3)
        assert "keeping the API's certificate: a BEGIN line of" in log_path.read_text()
        chain_path.write_text("".join(lines))
        assert is_certificate_served()
