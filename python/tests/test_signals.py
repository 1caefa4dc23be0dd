"""SIGTERM and SIGINT end a command, also as process 1 of a container."""

import contextlib
import fcntl
import os
import signal
import subprocess
from pathlib import Path

import pytest
from local_cluster import wait_until
from payment_lists import write_list

pytestmark = [
    pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGINT]),
    pytest.mark.parametrize("is_process_1", [False, True]),
]
NAMESPACE_COMMAND = ["unshare", "--map-root-user", "--pid", "--fork", "--kill-child"]


@contextlib.contextmanager
def stop_at_exit(command, stop_signal, is_process_1, is_service=False, **pipes):
    """Run `command` during the block, then check that `stop_signal` ends it."""
    with subprocess.Popen(NAMESPACE_COMMAND * is_process_1 + command, **pipes) as process:
        try:
            yield process
            children = Path(f"/proc/{process.pid}/task/{process.pid}/children")
            os.kill(int(children.read_text()) if is_process_1 else process.pid, stop_signal)
            signal_code = 128 + stop_signal if is_process_1 else -stop_signal
            assert process.wait(60) == (0 if is_service else signal_code)
        finally:
            process.kill()


def test_a_signal_ends_the_wait_for_a_lock(network, tmp_path, stop_signal, is_process_1):
    path = tmp_path / "payments.csv"
    write_list(path, "locked", "from,to,amount\n0-1,1-1,1\n")
    command = network.create_command("transfer", "--file", path)
    with open(f"{path}.results.lock", "a") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        with stop_at_exit(command, stop_signal, is_process_1, stderr=subprocess.PIPE) as process:
            assert b"waiting" in process.stderr.readline()
    assert network.read_credit("1-1") == 0


def test_a_signal_ends_a_blocked_summary(network, tmp_path, stop_signal, is_process_1):
    path = tmp_path / "payments.csv"
    write_list(path, "blocked", "from,to,amount\n0-1,1-2,1\n")
    command = network.create_command("transfer", "--file", path)
    reader, writer = os.pipe()
    with open(reader), open(writer, "wb", buffering=0) as output:
        output.write(bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
        with stop_at_exit(command, stop_signal, is_process_1, stdout=output):
            wait_until(Path(f"{path}.results.csv").exists)


def test_a_signal_ends_the_start_of_a_replica(tmp_path, stop_signal, is_process_1):
    os.mkfifo(tmp_path / "config.toml")
    command = [os.environ["WULAN_BINARY"], "start", "--home", tmp_path]
    with (
        contextlib.ExitStack() as stack,
        stop_at_exit(command, stop_signal, is_process_1, is_service=True),
    ):
        # This returns once the replica reads its configuration.
        stack.enter_context(open(tmp_path / "config.toml", "w"))
