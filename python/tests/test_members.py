"""Changes of the members, through the package."""

import contextlib
import json
import os
import socket
import subprocess

import pytest
from local_cluster import TEST_TIMEOUT_S, wait_until

import wulan


def find_free_address():
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{probe.getsockname()[1]}"


@contextlib.contextmanager
def move_seat(network, directory, bank, node):
    directory.mkdir()
    home = directory / "home"
    addresses = ["--peer-address", find_free_address(), "--client-address", find_free_address()]
    options = ["--home", home, "--node", node, "--bank", bank, *addresses]
    network.run_command("register", "node", *options)
    for arguments in [
        ["add-node", home / "node.json"],
        ["set-member", "--bank", bank, "--node", node],
    ]:
        (directory / arguments[0]).mkdir()
        network.submit_proposal(directory / arguments[0], *arguments)
        network.run_command("members")
    with subprocess.Popen([os.environ["WULAN_BINARY"], "start", "--home", home]) as process:
        try:
            yield
        finally:
            process.kill()


def test_a_client_follows_seats_to_new_nodes_and_verifies_both_committees(network, tmp_path):
    genesis_cluster = wulan.Cluster(network.genesis_path.read_text())
    client = network.create_client(timeout_s=TEST_TIMEOUT_S)

    def pay():
        return client.submit_request(client.sign_transfer("0-1", "1-1", 5)).receipt.to_json()

    old_receipt = pay()
    with contextlib.ExitStack() as nodes:
        # Every certificate then has the signature of a new node.
        for bank in range(3):
            nodes.enter_context(move_seat(network, tmp_path / str(bank), bank, 9 - bank))
            wait_until(lambda count=bank + 1: client.refresh_keys() == count)
        with network.pause_replicas(0, 1, 2):
            new_receipt = pay()
            assert network.read_credit("1-1") == 10

    changes = json.loads((network.directory / "genesis.changes.json").read_text())
    assert [list(member) for member in changes[0]["change"]["members"]] == [["remove"], ["admit"]]
    for receipt in [old_receipt, new_receipt]:
        assert wulan.read_cluster(network.genesis_path).verify_receipt(receipt).transfer[2] == 5
    with pytest.raises(wulan.InvalidReceiptError):
        genesis_cluster.verify_receipt(new_receipt)
