"""Starts on a data directory that was copied file by file."""

import os
import shutil
import signal
import subprocess
import time

import pytest

from .cluster import TIMEOUT_S, Cluster


def copy_directories(cluster, members):
    for home in map(cluster.get_home, members):
        shutil.copytree(home / "data", home / "copy")


def restore_directories(cluster, members):
    for home in map(cluster.get_home, members):
        shutil.rmtree(home / "data")
        (home / "copy").rename(home / "data")


def copy_running_replica(cluster, member):
    cluster.processes[member].send_signal(signal.SIGSTOP)
    os.waitpid(cluster.processes[member].pid, os.WUNTRACED)
    copy_directories(cluster, [member])
    cluster.processes[member].send_signal(signal.SIGCONT)


def overwrite_directory(source, target):
    rsync = ["rsync", "--archive", "--checksum", "--delete", f"{source}/", f"{target}/"]
    subprocess.run(rsync, check=True)


def change_addresses(cluster):
    """Return the members' files of key changes."""
    ports = [line.strip('"').rsplit(":")[1] for line in cluster.listen_settings[1][:2]]
    options = ["--key", cluster.get_home(1) / "admin.key"]
    options += ["--peer-address", f"localhost:{ports[0]}"]
    options += ["--client-address", f"localhost:{ports[1]}"]
    cluster.expect_exit(0, 1, "admin", "set-addresses", *options)
    paths = [cluster.get_home(member) / "genesis.changes.json" for member in cluster.members]
    cluster.pay_until("all know the change", lambda: all(own.exists() for own in paths))
    return paths


def read_log(cluster, member):
    return (cluster.get_home(member) / "start.log").read_text()


def test_two_old_copies_do_not_fork_the_ledger_while_the_only_witness_is_down(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        cluster.start_replicas(cluster.members)
        cluster.pay_transfers(0, 1, 1, 100)
        cluster.stop_replicas(cluster.members, signal.SIGTERM)
        copy_directories(cluster, [1, 3])
        cluster.start_replicas([0, 1, 3])
        cluster.pay_transfers(0, 1, 1, 100)
        cluster.stop_replicas([0, 1, 3])
        restore_directories(cluster, [1, 3])
        cluster.spawn_replicas([1, 2, 3])
        cluster.wait_until(
            "the intact member votes", lambda: cluster.get_status(2).get("standing") == "voting"
        )
        transfer = ("transfer", "--from", "2-1", "--to", "1-1", "--amount", 1, "--timeout", 5)
        assert cluster.run_command(2, *transfer).returncode in (4, 5)
        assert [cluster.get_status(own)["standing"] for own in (1, 3)] == ["starting"] * 2


def test_moved_directory_rejoins_once_and_waits_for_a_needed_member(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        origin = cluster.get_home(3) / "data" / "origin"

        def move_directory():
            cluster.stop_replicas([3], signal.SIGTERM)
            copy_directories(cluster, [3])
            restore_directories(cluster, [3])
            return origin.read_bytes()

        cluster.start_replicas(cluster.members)
        cluster.pay_transfers(0, 1, 1, 100)
        copied_bytes = move_directory()
        cluster.start_replicas([3])
        cluster.wait_until("origin is renewed", lambda: origin.read_bytes() != copied_bytes)
        cluster.stop_replicas([3], signal.SIGTERM)
        cluster.start_replicas([3])
        assert read_log(cluster, 3).count("is a copy, so") == 1
        cluster.wait_for_full_margin()

        cluster.stop_replicas([0])
        move_directory()
        cluster.spawn_replicas([3])
        cluster.wait_until("the warning", lambda: read_log(cluster, 3).count("is a copy, so") == 2)
        cluster.stop_replicas([3])
        origin.unlink()
        cluster.start_replicas([3])
        cluster.pay_transfers(3, 1, 1, 100)


@pytest.mark.parametrize("copies", ["files", "one older", "volumes"])
def test_search_ignores_an_abandoned_chain_whose_heights_are_pruned(tmp_path, copies):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        cluster.start_replicas(cluster.members)
        for members in [[3], [0, 1, 2]] if copies == "one older" else [cluster.members]:
            cluster.pay_transfers(3, 1, 1, 100)
            cluster.stop_replicas(cluster.members, signal.SIGTERM)
            copy_directories(cluster, members)
            cluster.start_replicas(cluster.members)
        cluster.start_archives([3])
        earlier = set(cluster.payments[0])
        height = cluster.pay_transfers(0, 1, 1, 100)
        [abandoned] = set(cluster.payments[0]) - earlier
        # Unless all copies are detected and equal, the new chain's first blocks must be lower.
        cluster.wait_for_archive(height + (0 if copies == "files" else 150), 3)
        cluster.stop_members(cluster.members, signal.SIGTERM)
        restore_directories(cluster, cluster.members)
        if copies == "volumes":
            for home in map(cluster.get_home, cluster.members):
                (home / "data" / "origin").unlink(missing_ok=True)
        cluster.start_replicas(cluster.members)
        cluster.start_pruning("--waive-archives")
        paths = cluster.get_home(3).glob("archive/**/*.blocks")
        archive_end = max(int(own.name[13:25]) for own in paths)
        # From this power of two on, no peak of a block ends in the archive.
        cluster.wait_for_pruning(1 << archive_end.bit_length())
        search = ("find-payment", "--bank", 0, "--reference", abandoned)
        assert cluster.run_command(3, *search).returncode == 5


def test_search_ignores_an_abandoned_chain_that_the_blocks_of_a_hold_outnumber(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        cluster.start_replicas(cluster.members)
        cluster.pay_transfers(3, 1, 1, 100)
        cluster.stop_replicas(cluster.members, signal.SIGTERM)
        copy_directories(cluster, cluster.members)
        copied_at = time.monotonic()
        cluster.start_replicas(cluster.members)
        cluster.start_archives([3])
        cluster.wait_for_archive(cluster.pay_transfers(0, 1, 1, 100), 3)
        [abandoned] = cluster.payments[0]
        cluster.stop_members(cluster.members, signal.SIGTERM)
        paths = cluster.get_home(3).glob("archive/**/*.blocks")
        archive_end = max(int(own.name[13:25]) for own in paths)
        restore_directories(cluster, cluster.members)
        for home in map(cluster.get_home, cluster.members):
            (home / "data" / "origin").unlink(missing_ok=True)
        # After a jump of over 60 s, ledger time stays until a request confirms it.
        time.sleep(max(0, copied_at + 62 - time.monotonic()))
        cluster.spawn_replicas(cluster.members)
        cluster.wait_until(
            "the new chain is longer",
            lambda: cluster.get_status(3).get("certified_height", 0) > archive_end,
        )
        cluster.stop_replicas([3], signal.SIGTERM)
        cluster.start_replicas([3])
        cluster.pay_transfers(2, 3, 1, 100)
        cluster.start_pruning("--waive-archives")
        cluster.wait_for_pruning(1 << archive_end.bit_length())
        search = ("find-payment", "--bank", 0, "--reference", abandoned)
        assert cluster.run_command(3, *search).returncode == 5


def test_search_needs_no_archived_file_of_blocks_that_the_data_directory_has(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        cluster.start_members(cluster.members)
        height = cluster.pay_transfers(0, 1, 1, 100)
        [reference] = cluster.payments[0]
        cluster.wait_for_archive(height, 0)
        # The search reads no further footer after five errors (B5300).
        for _ in range(6):
            cluster.wait_for_archive(cluster.pay_transfers(0, 1, 1, 100), 0)
        cluster.stop_members(cluster.members, signal.SIGTERM)
        paths = sorted(cluster.get_home(0).glob("archive/segments/*/*.blocks"))
        assert len(paths) > 5
        for unreadable_paths in [*([path] for path in paths), paths]:
            for path in unreadable_paths:
                # Unlike a mode, this also makes the reads of root fail.
                path.rename(tmp_path / path.name)
                path.symlink_to(path.name)
            cluster.expect_exit(0, 0, "find-payment", "--bank", 0, "--reference", reference)
            for path in unreadable_paths:
                (tmp_path / path.name).replace(path)


def test_change_of_an_abandoned_chain_stops_the_start_and_no_archive_restores_it(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        cluster.start_replicas(cluster.members)
        cluster.pay_transfers(0, 1, 1, 100)
        cluster.stop_replicas(cluster.members, signal.SIGTERM)
        copy_directories(cluster, cluster.members)
        cluster.start_replicas(cluster.members)
        cluster.start_archives([0])
        cluster.wait_for_snapshot(0)
        paths = change_addresses(cluster)
        cluster.wait_for_archive(cluster.pay_transfers(0, 1, 1, 100), 0)
        cluster.stop_members(cluster.members, signal.SIGTERM)
        restore_directories(cluster, cluster.members)
        copy_directories(cluster, [0])
        cluster.spawn_replicas(cluster.members)
        assert cluster.processes[0].wait(TIMEOUT_S) == 1
        assert "genesis.changes.json has a change" in read_log(cluster, 0)
        cluster.stop_replicas(cluster.members)

        restore_directories(cluster, [0])
        paths[0].unlink()
        cluster.run_command(0, "archive", "restore", "--verify")
        assert not paths[0].exists()


def test_archives_that_run_through_a_continuation_drop_its_abandoned_change(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        cluster.start_members(cluster.members)
        cluster.pay_transfers(2, 3, 1, 100)
        cluster.stop_replicas(cluster.members, signal.SIGTERM)
        copy_directories(cluster, cluster.members)
        cluster.start_replicas(cluster.members)
        cluster.pay_transfers(0, 1, 1, 100)
        [abandoned] = cluster.payments[0]
        cluster.wait_for_snapshot(0)
        paths = change_addresses(cluster)
        end_height = cluster.pay_transfers(2, 3, 1, 100)
        for member in cluster.members:
            cluster.wait_for_archive(end_height, member)
        cluster.stop_replicas(cluster.members, signal.SIGTERM)
        restore_directories(cluster, cluster.members)
        for path in paths:
            path.unlink()
        cluster.start_replicas(cluster.members)
        cluster.pay_transfers(0, 1, 1, 100)
        del cluster.payments[1][abandoned]
        cluster.start_pruning()
        cluster.wait_for_pruning(end_height)
        cluster.set_retention("--forever")
        cluster.wait_for_archive(cluster.get_status(1)["certified_height"], 1)
        assert cluster.assert_payments(1) == 1
        assert not any(path.exists() for path in paths)


def test_copy_that_is_written_over_its_original_is_detected(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        data, copy = cluster.get_home(3) / "data", cluster.get_home(3) / "copy"
        cluster.start_replicas(cluster.members)
        cluster.wait_until("origin exists", (data / "origin").exists)
        copy_running_replica(cluster, 3)
        copied_bytes, deadline = (copy / "origin").read_bytes(), time.monotonic() + TIMEOUT_S
        while (data / "origin").read_bytes() == copied_bytes and time.monotonic() < deadline:
            time.sleep(0.1)
        cluster.stop_replicas([3])
        overwrite_directory(copy, data)
        cluster.start_replicas([3])
        assert "is a copy, so" in read_log(cluster, 3)


def test_copy_of_a_running_replica_is_detected_and_its_proven_loss_disputes_no_block(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        data, copy = cluster.get_home(3) / "data", cluster.get_home(3) / "copy"
        cluster.start_replicas(cluster.members)
        cluster.pay_transfers(0, 1, 1, 100)
        cluster.wait_until("origin exists", (data / "origin").exists)
        cluster.wait_until("the first start is recorded", (data / "restorations").exists)
        copy_running_replica(cluster, 3)
        cluster.start_archives([3])
        height = cluster.pay_transfers(3, 1, 1, 100)
        [reference] = cluster.payments[3]
        cluster.wait_for_archive(height, 3)

        def is_renewed():
            return (data / "origin").read_bytes() != (copy / "origin").read_bytes()

        cluster.wait_until("origin is renewed", is_renewed)
        cluster.stop_members([3])
        cluster.start_pruning("--waive-archives")
        cluster.wait_for_pruning(cluster.pay_transfers(0, 1, 1, 100) + 100)
        overwrite_directory(copy, data)
        records = data / "restorations"
        record_bytes = records.stat().st_size

        def has_new_record():
            return records.stat().st_size > record_bytes

        cluster.start_members([3])
        assert "is a copy, so" in read_log(cluster, 3)
        cluster.wait_until("origin is renewed again", is_renewed)
        cluster.pay_until("the start is recorded", has_new_record)
        cluster.expect_exit(0, 3, "find-payment", "--bank", 3, "--reference", reference)
