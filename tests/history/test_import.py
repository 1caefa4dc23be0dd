"""The archives in the stored samples of earlier releases."""

import json
import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from .cluster import TIMEOUT_S

SAMPLE_DIRECTORY = Path(__file__).parents[2] / "crates/cli/tests/upgrade"
COMPARED_KEYS = ("block_count", "entry_count", "batch_count", "missing_heights")


def run_command(home, *arguments):
    command = [os.environ["WULAN_BINARY"], "--json", *arguments, "--home", home]
    return json.loads(subprocess.run(command, capture_output=True, timeout=TIMEOUT_S).stdout)


def is_import_finished(status):
    return status.get("archived_heights") and not status["missing_heights"]


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


@pytest.mark.parametrize("bank", [1, 2])
@pytest.mark.parametrize("version", [1, 2, 3, 4])
def test_imported_archive_has_all_that_the_old_one_has(tmp_path, version, bank):
    sample = SAMPLE_DIRECTORY / f"version-{version}.tar.xz"
    subprocess.run(["tar", "--extract", "--file", sample, "--directory", tmp_path], check=True)
    home = tmp_path / f"bank-{bank}"
    old_archive = (home / "archive").rename(home / "old-archive")
    old_files = read_files(old_archive)
    (home / "config.toml").write_text("")
    # Only the sample of version 2 had pruned nothing.
    gaps = run_command(home, "audit")["missing_heights"]
    assert [run["start"] for run in gaps] == ([] if version == 2 else [1])
    expected = run_command(home, "audit", "--archive", old_archive)
    assert expected["status"] == "passed", expected

    (home / "config.toml").write_text('archive.import_directory = "old-archive"')
    with subprocess.Popen([os.environ["WULAN_BINARY"], "archive", "--home", home]) as process:
        try:
            deadline = time.monotonic() + TIMEOUT_S
            while not is_import_finished(status := run_command(home, "archive", "status")):
                assert time.monotonic() < deadline and process.poll() is None, status
                time.sleep(0.05)
        finally:
            process.terminate()
    assert [run["start"] for run in status["archived_heights"]] == [1]
    assert read_files(old_archive) == old_files
    shutil.rmtree(old_archive)
    assert "import_directory" in run_command(home, "archive")["error"]
    (home / "config.toml").write_text("")
    audit = run_command(home, "audit")
    assert [audit[key] for key in COMPARED_KEYS] == [expected[key] for key in COMPARED_KEYS], audit
    # That member had not fetched all of its remittances when the sample was taken.
    lacks_request = (version, bank) == (3, 2)
    assert audit["missing_own_request_count"] == lacks_request
    assert (audit["status"] == "passed") != lacks_request, audit
    for key in ("unchecked_request_count", "sharded_request_count"):
        assert audit[key] <= expected[key]
