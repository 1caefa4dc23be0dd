"""A member that keeps its archive when the consortium continues from old copies."""

import shutil
import signal

from .cluster import Cluster


def test_search_ignores_the_archive_of_an_abandoned_chain(tmp_path):
    with Cluster(tmp_path, 4, "fixed:pbft:full") as cluster:
        homes = [cluster.get_home(member) for member in cluster.members]
        archive, joined = homes[3] / "archive", tmp_path / "joined"

        def pay_reference():
            earlier = set(cluster.payments[0])
            height = cluster.pay_transfers(0, 1, 1, 100)
            [reference] = set(cluster.payments[0]) - earlier
            return reference, height

        def search_reference(reference):
            search = ("find-payment", "--bank", 0, "--reference", reference)
            return cluster.run_command(3, *search).returncode

        def has_replaced_blocks():
            return any(archive.glob("damaged/*/*")) and cluster.has_complete_archive(3, archive_end)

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
        shutil.copytree(archive, joined)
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
        cluster.start_archives(cluster.members)
        cluster.pay_until("the archive has the new chain", has_replaced_blocks)
        cluster.wait_for_snapshot(3)
        later, later_height = pay_reference()
        cluster.start_pruning()
        cluster.wait_for_pruning(max(height, later_height))
        cluster.set_retention("--forever")
        cluster.wait_for_archive(cluster.get_status(3)["certified_height"], 3)
        references = (abandoned, settled, later)
        assert [search_reference(own) for own in references] == [3, 0, 0]

        # Release 0.5.0 kept the abandoned segments, and added the later heights.
        cluster.stop_archives(cluster.members, signal.SIGTERM)
        for path in archive.glob("segments/*/*"):
            if int(path.name[:12]) > archive_end:
                shutil.copy(path, joined / path.relative_to(archive))
        (joined / "inventory.json").unlink()
        shutil.rmtree(archive)
        shutil.copytree(joined, archive)
        assert [search_reference(own) for own in references] == [5, 5, 0]
        for sources in [
            ("--home", homes[3]),
            ("--archive", joined),
            ("--home", homes[0], "--archive", joined),
        ]:
            options = ("--day", 1, "--output", tmp_path / "day.csv", *sources)
            result = cluster.run_command(3, "rebuild-statement", "0-1", *options)
            assert result.returncode != 0
            assert "pruned or missing" in result.stdout + result.stderr

        cluster.start_archives([3])
        status = cluster.expect_exit(5, 3, "archive", "restore")
        assert "abandoned chain" in status["error"]
        assert cluster.read_remittances(1, f"{later_height}:0").keys() == {later}
        assert [search_reference(own) for own in references] == [5, 5, 0]

        cluster.start_archives([0, 1, 2])
        cluster.wait_for_archive(later_height, 3)
        cluster.stop_archives([3], signal.SIGTERM)
        assert [search_reference(own) for own in references] == [3, 0, 0]
