"""The files that the `wulan` command writes."""

import os
from pathlib import Path

from wulan._native import Cluster, Key


def read_cluster(genesis_path: str | os.PathLike[str]) -> Cluster:
    """Read and validate a genesis file, and follow its key changes in NAME.changes.json."""
    cluster = Cluster(Path(genesis_path).read_text(encoding="utf-8-sig"))
    cluster.attach_change_file(Path(genesis_path).with_suffix(".changes.json"))
    return cluster


def read_key(path: str | os.PathLike[str]) -> Key:
    """Read a key file that only its owner can access."""
    mode = Path(path).stat().st_mode & 0o777
    if os.name == "posix" and mode & 0o077:
        raise PermissionError(f"key file {path} has mode {mode:03o}, expected 600")
    try:
        return Key(bytes.fromhex(Path(path).read_text(encoding="utf-8-sig")))
    except ValueError:
        # The original error could quote the seed.
        raise ValueError(f"{path} is not a terminal key: expected 64 hexadecimal digits") from None
