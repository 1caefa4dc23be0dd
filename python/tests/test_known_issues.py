"""Open bugs. Each test is expected to fail at its last assertion, and at no other."""

import http.client
import json

import pytest
from hub import Hub, run_hub_cluster
from local_cluster import TEST_TIMEOUT_S, create_cluster, run_cluster
from test_http_api import Api

INSTANT_LIFETIME_S = 5


def mark_known_issue(bug, message, is_strict=True):
    """Expect an assertion with `message` to fail. Any other failure fails the test."""
    raises = pytest.RaisesExc(AssertionError, match=f"^{message}")
    return pytest.mark.xfail(strict=is_strict, raises=raises, reason=f"{bug}: {message}")


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    with run_hub_cluster(tmp_path_factory.mktemp("cluster"), INSTANT_LIFETIME_S) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def hubs(network):
    return [Hub(url) for url in network.gateway_urls]


@mark_known_issue("B869", "the plaintext payment has settled", is_strict=False)
def test_a_replica_that_was_cut_off_orders_no_plaintext(tmp_path, monkeypatch):
    """The bug shows only if replica 0 admits the request before it executes the requirement."""
    create_cluster(tmp_path / "cluster", is_encrypted=False)
    with run_cluster(tmp_path / "cluster") as network:
        api = Api(network)
        monkeypatch.setenv("WULAN_REPLICA", "1")
        with network.pause_replicas(0):
            for bank in range(4):
                admin_path = network.directory / f"bank-{bank}/admin.key"
                network.run_command("admin", "publish-keys", key_path=admin_path)
            network.submit_proposal(tmp_path, "require-encryption")
            body = {"request": api.signer.sign_transfer("0-1", "1-1", 1, "A", "salary")}
            connection = http.client.HTTPConnection(api.address, timeout=TEST_TIMEOUT_S)
            connection.request("POST", "/v1/requests?timeout_ms=10000", json.dumps(body))
        with connection.getresponse() as response:
            result = json.load(response)
        assert result.get("status") != "settled", "the plaintext payment has settled"
