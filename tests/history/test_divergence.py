"""A member that keeps its archive when the consortium continues from old copies."""

import json
import shutil
import signal

from .cluster import Cluster


def test_search_ignores_the_archive_of_an_abandoned_chain(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        homes = [cluster.get_home(member) for member in cluster.members]

        def pay_reference():
            earlier = set(cluster.payments[0])
            height = cluster.pay_transfers(0, 1, 1, 100)
            [reference] = set(cluster.payments[0]) - earlier
            return reference, height

        def search_reference(reference):
            search = ("find-payment", "--bank", 0, "--reference", reference)
            return cluster.run_command(3, *search).returncode

        def has_diverged():
            stored = json.loads((homes[3] / "archive" / "inventory.json").read_text())
            return stored["inventory"]["diverged_height"]

        cluster.start_replicas(cluster.members)
        cluster.pay_transfers(0, 1, 1, 100)
        cluster.stop_replicas(cluster.members, signal.SIGTERM)
        for home in homes:
            shutil.copytree(home / "data", home / "copy")
        cluster.start_replicas(cluster.members)
        cluster.start_archives([3])
        abandoned, _ = pay_reference()
        cluster.submit_proposal("close-day", "--day", 1)
        cluster.wait_for_archive(cluster.pay_transfers(0, 1, 1, 100), 3)
        cluster.stop_archives([3], signal.SIGTERM)
        cluster.stop_replicas(cluster.members, signal.SIGTERM)
        for home in homes:
            shutil.rmtree(home / "data")
            (home / "copy").rename(home / "data")
        cluster.start_replicas(cluster.members)
        settled, height = pay_reference()
        archive_end = max(int(own.name[13:25]) for own in homes[3].glob("archive/**/*.blocks"))
        cluster.pay_until(
            "the new chain is longer",
            lambda: cluster.get_status(3)["certified_height"] > archive_end,
        )
        cluster.wait_for_sealing(archive_end, 3)
        cluster.archives[3] = cluster.spawn_process(3, "archive")
        cluster.wait_until("the divergence is recorded", has_diverged)
        assert search_reference(settled) == 0

        cluster.start_archives([0, 1, 2])
        cluster.start_pruning()
        cluster.wait_for_pruning(max(height, archive_end))
        assert [search_reference(own) for own in (abandoned, settled)] == [5, 5]

        archive = ("--archive", homes[3] / "archive")
        for sources, expected_error in [
            (("--home", homes[3]), "pruned or missing"),
            (archive, "abandoned chain"),
            (("--home", homes[0], *archive), "abandoned chain"),
        ]:
            options = ("--day", 1, "--output", tmp_path / "day.csv", *sources)
            result = cluster.run_command(3, "rebuild-statement", "0-1", *options)
            assert result.returncode != 0
            assert expected_error in result.stdout + result.stderr
