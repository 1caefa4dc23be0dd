"""Starts on a data directory that was copied file by file."""

import os
import shutil
import signal
import subprocess

from .cluster import TIMEOUT_S, Cluster


def copy_directories(cluster, members):
    for home in map(cluster.get_home, members):
        shutil.copytree(home / "data", home / "copy")


def restore_directories(cluster, members):
    for home in map(cluster.get_home, members):
        shutil.rmtree(home / "data")
        (home / "copy").rename(home / "data")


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


def test_search_ignores_an_abandoned_chain_whose_heights_are_pruned(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        cluster.start_replicas(cluster.members)
        cluster.pay_transfers(0, 1, 1, 100)
        cluster.stop_replicas(cluster.members, signal.SIGTERM)
        copy_directories(cluster, cluster.members)
        cluster.start_replicas(cluster.members)
        cluster.start_archives([3])
        earlier = set(cluster.payments[0])
        cluster.wait_for_archive(cluster.pay_transfers(0, 1, 1, 100), 3)
        [abandoned] = set(cluster.payments[0]) - earlier
        cluster.stop_members(cluster.members, signal.SIGTERM)
        restore_directories(cluster, cluster.members)
        cluster.start_replicas(cluster.members)
        cluster.start_pruning("--waive-archives")
        paths = cluster.get_home(3).glob("archive/**/*.blocks")
        archive_end = max(int(own.name[13:25]) for own in paths)
        # From this power of two on, no peak of a block ends in the archive.
        cluster.wait_for_pruning(1 << archive_end.bit_length())
        search = ("find-payment", "--bank", 0, "--reference", abandoned)
        assert cluster.run_command(3, *search).returncode == 5


def test_change_of_an_abandoned_chain_stops_the_start_and_no_archive_restores_it(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        homes = [cluster.get_home(member) for member in cluster.members]
        cluster.start_replicas(cluster.members)
        cluster.pay_transfers(0, 1, 1, 100)
        cluster.stop_replicas(cluster.members, signal.SIGTERM)
        copy_directories(cluster, cluster.members)
        cluster.start_replicas(cluster.members)
        cluster.start_archives([0])
        cluster.wait_for_snapshot(0)
        ports = [line.strip('"').rsplit(":")[1] for line in cluster.listen_settings[1][:2]]
        addresses = ("--peer-address", f"localhost:{ports[0]}")
        addresses += ("--client-address", f"localhost:{ports[1]}")
        cluster.expect_exit(
            0, 1, "admin", "set-addresses", "--key", homes[1] / "admin.key", *addresses
        )
        paths = [home / "genesis.changes.json" for home in homes]
        cluster.pay_until("all know the change", lambda: all(own.exists() for own in paths))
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


def test_copy_of_a_running_replica_is_detected_and_its_proven_loss_disputes_no_block(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        data, copy = cluster.get_home(3) / "data", cluster.get_home(3) / "copy"
        cluster.start_replicas(cluster.members)
        cluster.pay_transfers(0, 1, 1, 100)
        cluster.wait_until("origin exists", (data / "origin").exists)
        cluster.processes[3].send_signal(signal.SIGSTOP)
        os.waitpid(cluster.processes[3].pid, os.WUNTRACED)
        copy_directories(cluster, [3])
        cluster.processes[3].send_signal(signal.SIGCONT)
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
        rsync = ["rsync", "--archive", "--checksum", "--delete", f"{copy}/", f"{data}/"]
        subprocess.run(rsync, check=True)
        cluster.start_members([3])
        assert "is a copy, so" in read_log(cluster, 3)
        cluster.wait_until("origin is renewed again", is_renewed)
        assert not (data / "restorations").exists()
        cluster.expect_exit(0, 3, "find-payment", "--bank", 3, "--reference", reference)
