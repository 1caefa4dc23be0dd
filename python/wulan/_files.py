"""The files that the `wulan` command writes."""

import json
import os
from pathlib import Path

from wulan._native import Cluster, Key


def read_cluster(genesis_path: str | os.PathLike[str]) -> Cluster:
    """Read and validate a genesis file, and follow its key changes in NAME.changes.json."""
    cluster = Cluster(Path(genesis_path).read_text(encoding="utf-8-sig"))
    cluster.attach_change_file(Path(genesis_path).with_suffix(".changes.json"))
    return cluster


def read_key(path: str | os.PathLike[str], *, pin: str | None = None) -> Key:
    """Read a key file that only its owner can access. `pin` is for a key in a token.

    A `Client` with this key uses the `reading.key` and `tag.key` in the same directory.
    """
    directory = Path(path).absolute().parent
    mode = Path(path).stat().st_mode & 0o777
    if os.name == "posix" and mode & 0o077:
        raise PermissionError(f"key file {path} has mode {mode:03o}, expected 600")
    try:
        text = Path(path).read_text(encoding="utf-8-sig")
        if text.lstrip().startswith("{"):
            return Key.open_token(**json.loads(text), pin=pin, directory=directory)
        return Key(bytes.fromhex(text), directory=directory)
    except (TypeError, ValueError):
        # The original error could quote the seed.
        expected = "64 hexadecimal digits, or JSON with module, token and label"
        raise ValueError(f"{path} is not a terminal key: expected {expected}") from None
