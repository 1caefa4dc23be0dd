"""Changes of the members' keys and addresses, through the package and the HTTP API."""

import json
import os
import struct
import subprocess

import pytest
from local_cluster import TEST_TIMEOUT_S, wait_until
from test_http_api import Api

import wulan

KEY_CHANGES_QUERY = b"\x0a" + struct.pack("<I", 0)


def read_changes(api):
    return api.send_query(KEY_CHANGES_QUERY).get("changes", [])


def test_a_client_submits_follows_and_stores_changes(network, tmp_path):
    proposal, *approvals = paths = [tmp_path / f"{index}.json" for index in range(4)]
    new_key_path = tmp_path / "new.key"
    command = [os.environ["WULAN_BINARY"], "admin", "propose", "replace-keys", "--bank", "3"]
    command += ["--new-admin-key", new_key_path, "--genesis", network.genesis_path]
    command += ["--keep-genesis-terminals"]
    subprocess.run([*command, "--output", proposal], check=True)
    for bank, approval in enumerate(approvals):
        key_path = network.directory / f"bank-{bank}/admin.key"
        arguments = ["admin", "approve", proposal, "--output", approval]
        subprocess.run(network.create_command(*arguments, key_path=key_path), check=True)
    admin, successor = [
        wulan.Client(network.cluster, wulan.read_key(path), replica=0, timeout_s=TEST_TIMEOUT_S)
        for path in [key_path, new_key_path]
    ]
    proposal, *approvals = [path.read_text() for path in paths]
    with pytest.raises(TimeoutError, match="keep the old keys"):
        admin.confirm_replacement(proposal, timeout_s=0.5)
    assert admin.submit_request(admin.sign_proposal(proposal, approvals)).status == "settled"
    admin.confirm_replacement(proposal, timeout_s=TEST_TIMEOUT_S)
    assert network.cluster.key_change_count == 1
    wait_until(lambda: admin.refresh_keys() == 1)

    member = json.loads(network.genesis_path.read_text())["members"][3]
    addresses = [
        member[name].replace("127.0.0.1", "localhost")
        for name in ["peer_address", "client_address"]
    ]
    assert successor.submit_request(successor.sign_addresses("a", "b")).code == "invalid_argument"
    assert successor.submit_request(successor.sign_addresses(*addresses)).status == "settled"
    wait_until(lambda: admin.refresh_keys() == 2)
    wait_until(lambda: wulan.read_cluster(network.genesis_path).key_change_count == 2)

    changes = json.loads((network.directory / "genesis.changes.json").read_text())
    # Each replica has its own choice of signatures, and any of them may have supplied a change.
    apis = [Api(network, replica=replica) for replica in range(4)]
    wait_until(lambda: all(len(read_changes(api)) == len(changes) for api in apis))
    for change, *served_changes in zip(changes, *map(read_changes, apis), strict=True):
        assert change in served_changes
    (tmp_path / "gap.json").write_text(json.dumps(changes[1:]))
    with pytest.raises(ValueError, match="key change 2 is out of sequence"):
        wulan.Cluster(network.genesis_path.read_text()).attach_change_file(tmp_path / "gap.json")


def test_an_admin_key_confirms_its_own_replacement_and_reads_nothing_else(network, tmp_path):
    old_path, new_path = network.directory / "bank-1/admin.key", tmp_path / "new.key"
    network.run_command("keygen", "--terminal", new_path)
    options = ["--bank", 1, "--new-admin-key", new_path, "--keep-all-terminals"]
    paths = network.create_approved_proposal(tmp_path, "replace-keys", *options)
    network.run_command("admin", "submit", *paths, key_path=old_path)
    network.run_command("admin", "confirm", paths[0], key_path=old_path)
    result = network.run_command("admin", "list", "caps", key_path=old_path, exit_code=4)
    assert result["code"] == "unknown_terminal"
