"""A replica that has only a shard of a remittance, while its peers are unreachable."""

from local_cluster import wait_until
from test_http_api import Api


def test_a_remittance_whose_holders_are_unreachable_is_not_too_old(network, tmp_path):
    network.submit_proposal(tmp_path, "replication", "--pin", "coded")
    client, api, replies = network.create_client(), Api(network, replica=3), []

    def are_peers_silent():
        status = network.run_command("status", "--home", network.directory / "bank-3")
        return status["member_health"][:3] == ["silent"] * 3

    def query_new_payment():
        """Return false until the pin has taken effect."""
        receipt = client.submit_request(client.sign_transfer("0-1", "1-1", 1, "x" * 900)).receipt
        wait_until(lambda: api.send_query(b"\x0b\x00").get("height", 0) >= receipt.position[0])
        with network.pause_replicas(0, 1, 2):
            wait_until(are_peers_silent)
            height, index = receipt.position
            query = api.signer.sign_receipts_query([{"height": height, "index": index}])
            replies.append(api.send_json("/v1/queries", {"query": query}))
        return replies[-1].get("code") in ("busy", "too_old")

    wait_until(query_new_payment)
    assert replies[-1]["code"] == "busy"
