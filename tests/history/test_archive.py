"""Archives of four members, of which one is absent, lost or unavailable."""

import contextlib
import json
import shutil
import signal
from operator import itemgetter
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from .cluster import Cluster

POLICIES = ["fixed:pbft:full", "fixed:pbft:coded"]


def pay_absent_member(cluster, is_heard=True):
    """Return the height of 20 credits of bank 0, which only the others' archives then hold."""
    cluster.start_members(cluster.members if is_heard else [1, 2, 3])
    cluster.start_pruning()
    if is_heard:
        cluster.wait_for_archive(1, 0)
        cluster.stop_members([0])
    height = cluster.pay_transfers(2, 0, 20, 50_000)
    # The restarted peers have not heard member 0.
    cluster.stop_members([1, 2, 3])
    cluster.start_members([1, 2, 3])
    cluster.wait_for_pruning(height)
    return height


def assert_own_archive_suffices(cluster):
    cluster.wait_for_full_margin()
    cluster.set_retention("--forever")
    cluster.wait_for_archive(cluster.get_status(0)["certified_height"], 0)
    cluster.stop_archives(set(cluster.archives) - {0})
    assert cluster.assert_payments(0) == 20
    assert cluster.expect_exit(0, 0, "audit")["missing_own_request_count"] == 0


@pytest.mark.parametrize("policy", POLICIES)
def test_archive_fetches_the_blocks_of_an_outage_beyond_the_retention(tmp_path, policy):
    with Cluster(tmp_path, 4, policy) as cluster:
        pay_absent_member(cluster)
        cluster.start_members([0])
        assert_own_archive_suffices(cluster)


@pytest.mark.parametrize("policy", POLICIES)
def test_one_command_restores_a_member_that_has_never_run(tmp_path, policy):
    with Cluster(tmp_path, 4, policy) as cluster:
        height = pay_absent_member(cluster, is_heard=False)
        [run] = cluster.expect_exit(0, 0, "archive", "restore")["archived_heights"]
        assert run["start"] == 1
        assert run["end"] >= height
        cluster.start_members([0])
        assert_own_archive_suffices(cluster)
        reference = next(iter(cluster.payments[0]))
        found = cluster.expect_exit(0, 0, "find-payment", "--bank", 2, "--reference", reference)
        assert (len(found["receipts"]), found["missing_heights"]) == (1, [])
        cluster.expect_exit(3, 0, "find-payment", "--bank", 1, "--reference", reference)


@pytest.mark.parametrize("policy", POLICIES)
def test_stopped_payee_without_an_archive_gets_its_remittances(tmp_path, policy):
    with Cluster(tmp_path, 4, policy) as cluster:
        pay_absent_member(cluster, is_heard=False)
        cluster.start_replicas([0])
        cluster.wait_for_full_margin()
        assert cluster.assert_payments(0) == 20


def read_ciphertexts(cluster, bank):
    """Return each text of the bank's feed as the members store it, by reference."""
    output = cluster.run_command(bank, "feed", bank, "--all", "--with-receipts").stdout
    ciphertexts = {}
    for row in (row for line in output.splitlines() for row in json.loads(line)["rows"]):
        key, nonce = map(bytes.fromhex, itemgetter("key", "nonce")(row["receipt"]["disclosure"]))
        text = row["remittance"].encode()
        ciphertexts[row["reference"]] = AESGCM(key).encrypt(nonce, text, None)[: len(text)]
    return ciphertexts


def test_restore_reports_each_gap_until_enough_archives_answer(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:coded") as cluster:
        height = pay_absent_member(cluster, is_heard=False)
        # Pruning waits for the shares, but an archive may decode its remittances later.
        cluster.wait_for_archive(height, 2)
        ciphertexts = read_ciphertexts(cluster, 2)
        # A name with "#" is an upload in progress, which the archive may rename at any time.
        paths = cluster.get_home(2).glob("archive/*/*/*.*")
        files = b"".join(path.read_bytes() for path in paths if "#" not in path.name)
        assert all(ciphertexts[name] in files for name in cluster.payments[0])
        cluster.stop_archives([1, 2, 3])
        assert "later blocks may be" in cluster.expect_exit(5, 0, "archive", "restore")["message"]
        cluster.start_replicas([0])
        expected_health = ["healthy", *["missing_history"] * 3]
        cluster.wait_until(
            "only the members with stopped archives count as faulty",
            lambda: all(
                cluster.get_status(member).get("member_health") == expected_health
                for member in cluster.members
            ),
        )

        def restore_and_find_gap():
            runs = cluster.expect_exit(5, 0, "archive", "restore")["missing_heights"]
            return any(run["start"] <= height <= run["end"] for run in runs)

        cluster.wait_until("the gap is known", restore_and_find_gap)
        cluster.expect_exit(5, 0, "find-payment", "--bank", 2, "--reference", "unused")

        def list_lane_payments(member):
            paths = cluster.get_home(member).glob("archive/*/*/*.share")
            shares = b"".join(map(Path.read_bytes, paths))
            return {name for name in cluster.payments[0] if ciphertexts[name] in shares}

        # Member 1 is no party. It has only the remittances that were forwarded to its lane.
        sharded = cluster.payments[0].keys() - list_lane_payments(1)
        # A late request is batched again, and may then be needed from another lane's batch.
        repeated = list_lane_payments(1) & (list_lane_payments(2) | list_lane_payments(3))
        assert sharded, "member 1 has all 20 remittances whole"
        cluster.start_archives([1])
        cluster.wait_until("rows arrive", lambda: not restore_and_find_gap())
        assert cluster.expect_exit(5, 0, "archive", "restore")["heights_without_share"]
        files = b"".join(map(Path.read_bytes, cluster.get_home(0).glob("archive/segments/*/*.*")))
        absent = {name for name in cluster.payments[0] if ciphertexts[name] not in files}
        assert sharded <= absent <= sharded | repeated
        assert cluster.expect_exit(5, 0, "audit")["missing_own_request_count"] == len(absent)
        cluster.start_archives([0, 3])
        cluster.wait_for_archive(height, 0)
        cluster.start_archives([2])
        assert_own_archive_suffices(cluster)


def test_pruning_waits_for_the_archives_of_a_quorum(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:coded") as cluster:
        cluster.start_replicas(cluster.members)
        cluster.start_archives([0, 1, 2])
        cluster.start_pruning()
        cluster.wait_for_pruning(1)
        archive = cluster.get_home(0) / "archive"

        def wait_for_error(text):
            cluster.wait_until(
                text, lambda: text in (cluster.get_status(0)["archive"]["error"] or "")
            )

        with cluster.interrupt_archive(0):
            wait_for_error("has no identity.json")
            height = cluster.pay_transfers(2, 0, 20, 5_000)
            cluster.wait_for_expiry(height, 0)
            shutil.copy(cluster.get_home(1) / "archive/identity.json", archive)
            wait_for_error("belongs to bank 1, expected bank 0")
            cluster.wait_for_expiry(height, 0)
            assert max(map(cluster.get_watermark, cluster.members)) <= height
            assert not cluster.list_segment_files(0, "archive", height)
            assert "belongs to bank 1" in cluster.expect_exit(1, 0, "archive", "init")["error"]
            assert "belongs to bank 1" in cluster.expect_exit(1, 0, "audit")["error"]
        cluster.wait_for_pruning(height)
        assert_own_archive_suffices(cluster)


@contextlib.contextmanager
def pause_archive(cluster, member):
    cluster.archives[member].send_signal(signal.SIGSTOP)
    yield
    cluster.archives[member].send_signal(signal.SIGCONT)


def test_feed_uses_another_archive_while_the_own_is_unavailable(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:coded") as cluster:
        cluster.start_members(cluster.members)
        cluster.start_pruning()
        cluster.wait_for_pruning(cluster.pay_transfers(0, 1, 20, 5_000))
        for outage in (cluster.interrupt_archive(1), pause_archive(cluster, 1)):
            with outage:
                cluster.pay_transfers(0, 1, 5, 100)
                assert cluster.assert_payments(1) > 20


@pytest.mark.parametrize("policy", POLICIES)
def test_archive_gets_the_open_segment_after_the_loss_of_the_data_directory(tmp_path, policy):
    with Cluster(tmp_path, 4, policy) as cluster:
        cluster.start_members(cluster.members)
        cluster.start_pruning()
        cluster.wait_for_pruning(1)
        height = cluster.pay_transfers(2, 0, 20, 50_000)
        cluster.replace_disks([0])
        cluster.wait_for_pruning(height)
        assert_own_archive_suffices(cluster)


def test_lost_archives_withdraw_their_attestations(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:coded") as cluster:
        cluster.start_members(cluster.members)
        height = cluster.pay_transfers(0, 1, 20, 5_000)

        def is_attested():
            return cluster.get_status(0)["history"]["archived_height"] >= height

        cluster.pay_until("a quorum has attested the payments", is_attested)
        for member in cluster.members:
            (cluster.get_home(member) / "archive").rename(tmp_path / f"lost-{member}")
        cluster.pay_until("the attestations are withdrawn", lambda: not is_attested())
        cluster.start_pruning()
        cluster.wait_for_expiry(height, 0)
        assert cluster.assert_payments(1) == 20


def test_one_restore_follows_the_key_changes_of_the_absence(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:coded") as cluster:
        cluster.start_members([1, 2, 3])
        cluster.start_pruning()
        for member in (2, 3):
            key_path = tmp_path / f"new-{member}.key"
            cluster.submit_proposal("replace-keys", "--bank", member, "--new-replica-key", key_path)
            cluster.stop_replicas([member], signal.SIGTERM)
            key_path.replace(cluster.get_home(member) / "replica.key")
            cluster.start_replicas([member])
            cluster.wait_for_pruning(cluster.pay_transfers(1, 0, 10, 5_000))
        # The second process must know the keys that the first has restored.
        for _ in range(2):
            cluster.expect_exit(0, 0, "archive", "restore")
        assert (cluster.get_home(0) / "genesis.changes.json").exists()


def test_search_continues_after_a_truncated_segment(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:coded") as cluster:
        cluster.start_members(cluster.members)
        cluster.start_pruning()
        cluster.wait_for_pruning(5)
        height = cluster.pay_transfers(0, 1, 1, 100)
        cluster.wait_for_pruning(height)
        cluster.wait_for_archive(height, 0)
        cluster.stop_members(cluster.members)
        cluster.list_segment_files(0, "archive", 5)["blocks"].write_bytes(b"truncated")
        [reference] = cluster.payments[0]
        for expected_code, name in [(0, reference), (5, "unused")]:
            cluster.expect_exit(expected_code, 0, "find-payment", "--bank", 0, "--reference", name)
