"""History that was certified before a key change, or by keys that the replica has forgotten."""

import shutil
import signal

from .cluster import Cluster, flip_byte


def replace_keys(cluster, member):
    path = cluster.directory / f"new-{member}.key"
    cluster.submit_proposal("replace-keys", "--bank", member, "--new-replica-key", path)
    cluster.stop_members([member], signal.SIGTERM)
    path.replace(cluster.get_home(member) / "replica.key")
    cluster.start_members([member])
    cluster.pay_until("the margin is f", lambda: all(map(cluster.has_full_margin, cluster.members)))


def test_older_copy_of_an_archive_passes_after_its_signers_have_replaced_their_keys(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        cluster.start_members(cluster.members)
        cluster.wait_for_archive(cluster.pay_transfers(0, 1, 1, 1_000), 0)
        reference = min(cluster.payments[0])
        cluster.stop_archives([0], signal.SIGTERM)
        copy = shutil.copytree(cluster.get_home(0) / "archive", tmp_path / "copy")
        cluster.start_archives([0])
        cluster.start_pruning()
        cluster.wait_for_pruning(cluster.get_status(0)["certified_height"] + 20)
        cluster.set_retention("--forever")
        for member in (1, 2, 3):
            replace_keys(cluster, member)
        cluster.expect_exit(0, 0, "audit", "--archive", copy)
        search = ("find-payment", "--bank", 0, "--reference", reference)
        cluster.expect_exit(0, 0, *search, "--archive", copy)


def test_damaged_file_of_key_changes_is_replaced_from_the_other(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        home = cluster.get_home(0)
        paths = [home / "genesis.changes.json", home / "data" / "key-changes.json"]
        cluster.start_members(cluster.members)
        replace_keys(cluster, 1)
        contents = paths[0].read_bytes()
        for path in paths:
            flip_byte(path, len(contents) // 2)
            cluster.wait_for_archive(cluster.pay_transfers(2, 3, 1, 100), 0)
            cluster.stop_replicas([0], signal.SIGTERM)
            cluster.start_replicas([0])
            assert path.read_bytes() == contents

        # A longer file may have a later change.
        cluster.stop_members([0], signal.SIGTERM)
        paths[0].write_bytes(contents + b",")
        assert cluster.run_command(0, "start").returncode == 1


def test_scrub_keeps_the_states_that_unknown_keys_have_signed(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        home = cluster.get_home(0)
        cluster.start_members(cluster.members)
        for member in (1, 2, 3):
            replace_keys(cluster, member)
        for _ in range(4):
            cluster.wait_for_snapshot(0)
        cluster.stop_members(cluster.members, signal.SIGTERM)
        states = list(home.glob("data/states/*.state"))
        paths = [home / "genesis.changes.json", home / "data" / "key-changes.json"]
        contents = [path.read_bytes() for path in paths]
        for path in paths:
            path.unlink()
        cluster.spawn_replicas([0])
        cluster.wait_until("the scrub rejects a state", lambda: not max(states).exists())
        cluster.stop_replicas([0], signal.SIGTERM)
        assert {path.name for path in states} <= {own.name for own in home.rglob("*.state")}

        for path, content in zip(paths, contents, strict=True):
            path.write_bytes(content)
        cluster.spawn_replicas([0])
        cluster.wait_until("the states are back", lambda: all(path.exists() for path in states))
