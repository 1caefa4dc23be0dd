"""Keeps the child of a fork from holding a payment file's lock after its parent is killed."""

import contextlib
import os
from collections.abc import Iterator

# One entry for each call of `pay_message` that is running.
_lock_paths: list[str] = []


@contextlib.contextmanager
def close_lock_after_forks(message_path: str | os.PathLike[str]) -> Iterator[None]:
    lock_path = os.path.realpath(message_path) + ".results.lock"
    _lock_paths.append(lock_path)
    try:
        yield
    finally:
        _lock_paths.remove(lock_path)


def _close_inherited_locks() -> None:
    for lock_path in _lock_paths:
        with contextlib.suppress(FileNotFoundError), open(os.devnull, "rb") as null_file:
            lock_status = os.stat(lock_path)
            for descriptor in map(int, os.listdir("/dev/fd")):
                with contextlib.suppress(OSError):
                    if os.path.samestat(os.fstat(descriptor), lock_status):
                        # The native module still owns the number, so it must not be reused.
                        os.dup2(null_file.fileno(), descriptor, inheritable=False)


os.register_at_fork(after_in_child=_close_inherited_locks)
