"""Tokens that lose their sessions, refuse the PIN, disappear or limit their sessions."""

import ctypes
import json
import multiprocessing
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from local_cluster import MODULE, TEST_TIMEOUT_S, TOKEN_OPTIONS, wait_until
from payment_lists import write_list

import wulan


class FaultyToken:
    """A wrapper of a private copy of SoftHSM, which no other test has initialised."""

    def __init__(self, cluster, directory):
        self.cluster, self.path = cluster, directory / "faulty.so"
        target_path = shutil.copy(MODULE, directory)
        source_path = Path(__file__).with_name("faulty_token.c")
        options = ["-std=gnu11", "-shared", "-fPIC", f'-DMODULE="{target_path}"']
        subprocess.run(["cc", *options, "-o", self.path, source_path, "-ldl"], check=True)
        self.library, self.target_path = ctypes.CDLL(str(self.path)), target_path

    def get_variable(self, name):
        return ctypes.c_int.in_dll(self.library, name)

    def open_signer(self, label):
        """Return a function that signs one fixed message."""
        key = wulan.Key.open_token(self.path, "bank", label)
        return lambda: key.request_enrolment(self.cluster, 0)


@pytest.fixture(scope="module", autouse=True)
def key_pairs(network, token_directory):
    for label in ("first", "second"):
        network.run_command("keygen", "--terminal", token_directory / label, *TOKEN_OPTIONS, label)


@pytest.fixture
def token(network, tmp_path):
    return FaultyToken(network.cluster, tmp_path)


def test_a_stale_handle_does_not_sign_with_another_key(token):
    sign_first, sign_second = map(token.open_signer, ("first", "second"))
    expected = (sign_second(), sign_first())
    target = ctypes.CDLL(token.target_path)
    assert (target.C_Finalize(None), target.C_Initialize(None)) == (0, 0)
    assert (sign_second(), sign_first()) == expected


@pytest.mark.parametrize("code", [0x05, 0x30, 0xA0, 0xA1, 0xA2])
def test_a_refused_pin_is_presented_once_whatever_the_code(token, code):
    sign_message = token.open_signer("first")
    token.get_variable("login_code").value = code
    token.library.close_all_sessions()
    for _ in range(3):
        with pytest.raises(wulan.SignerError, match="PIN"):
            sign_message()
    assert token.get_variable("failed_login_count").value == 1


def test_a_module_that_connects_only_when_initialised_recovers(token):
    sign_message = token.open_signer("first")
    expected = sign_message()
    token.get_variable("is_disconnected").value = 1
    token.library.close_all_sessions()
    assert sign_message() == expected


def test_the_child_of_a_fork_recovers_too(token):
    token.open_signer("first")
    test = test_a_module_that_connects_only_when_initialised_recovers
    child = multiprocessing.get_context("fork").Process(target=test, args=(token,))
    child.start()
    child.join()
    assert child.exitcode == 0


def test_an_unreadable_slot_is_reported_with_its_error(token):
    token.get_variable("is_unreadable").value = 1
    with pytest.raises(wulan.SignerError, match="DeviceError from C_GetTokenInfo"):
        token.open_signer("first")


def test_a_token_that_was_absent_at_first_opens_later(token, token_directory, tmp_path):
    (path,) = (token_directory / "tokens").iterdir()
    path.rename(tmp_path / "absent")
    try:
        with pytest.raises(wulan.SignerError, match="found 0 tokens"):
            token.open_signer("first")
    finally:
        (tmp_path / "absent").rename(path)
    assert token.open_signer("first")()


def test_callers_of_two_keys_wait_at_the_session_limit(token):
    token.get_variable("session_limit").value = 2
    keys = [wulan.Key.open_token(token.path, "bank", label) for label in ("first", "second")]
    # Unlike an enrolment, a transfer is signed without the GIL.
    clients = [wulan.Client(token.cluster, key) for key in keys]
    with ThreadPoolExecutor(8) as pool:
        ids = pool.map(lambda client: client.sign_transfer("0-1", "1-1", 1).id, clients * 20)
        assert len(set(ids)) == 40


def test_a_lookup_raises_the_failure_of_its_token(network, token):
    payer = network.create_client()
    request_id = payer.submit_request(payer.sign_transfer("0-1", "1-1", 1)).request_id
    client = wulan.Client(network.cluster, wulan.Key.open_token(token.path, "bank", "first"))
    token.get_variable("login_code").value = 0xA0
    token.library.close_all_sessions()
    with pytest.raises(wulan.SignerError, match="PIN"):
        client.look_up(request_id)


@pytest.fixture
def slow_key_path(network, token, tmp_path, monkeypatch):
    """A key whose calls outside the main thread outlast a command's wait for its tasks."""
    path = network.enrol_token_key(0, tmp_path / f"{tmp_path.name}.key")
    path.write_text(json.dumps(json.loads(path.read_text()) | {"module": str(token.path)}))
    monkeypatch.setenv("SLOW_CALL_MS", "1500")
    monkeypatch.setenv("SLOW_CALL_MARKER", str(tmp_path / "marker"))
    return path


def test_a_token_signs_bundles_and_its_failure_stops_the_file(
    network, slow_key_path, tmp_path, monkeypatch
):
    monkeypatch.delenv("SLOW_CALL_MS")
    path, row_count = tmp_path / "payments.csv", 4000
    rows = "".join(f"B{index},0-2,1-2,1\n" for index in range(row_count))
    write_list(path, "bundles", "reference,from,to,amount\n" + rows)
    command = network.create_command("transfer", "--file", path, key_path=slow_key_path)
    command.remove("--json")
    # The queries for the rows' statuses take about 100.
    monkeypatch.setenv("SIGNATURE_LIMIT", "135")
    failure = subprocess.run(command, capture_output=True, text=True, check=False)
    assert failure.returncode == 5
    assert "Stopped: cannot sign: the token returned" in failure.stdout
    paid_count = network.read_credit("1-2")
    assert 0 < paid_count < row_count - row_count // 4
    monkeypatch.setenv("SIGNATURE_LIMIT", str(row_count // 4))
    subprocess.run(command, check=True)
    assert network.read_credit("1-2") == row_count


def test_a_command_exits_only_after_its_calls_of_the_token(network, slow_key_path, tmp_path):
    path = tmp_path / "payments.csv"
    write_list(path, "exit", "from,to,amount\n0-1,1-1,1\n")
    command = network.create_command("transfer", "--file", path, key_path=slow_key_path)
    with subprocess.Popen(command) as process:
        wait_until((tmp_path / "marker").exists)
        process.terminate()
    # On a slow machine, the row is paid before the signal arrives.
    assert process.returncode in (0, 5)


def test_python_exits_only_after_its_calls_of_the_token(network, slow_key_path, tmp_path):
    script = f"""
import os, threading, time, wulan
cluster, key = wulan.read_cluster("{network.genesis_path}"), wulan.read_key("{slow_key_path}")
client = wulan.Client(cluster, key)
threading.Thread(target=client.sign_transfer, args=("0-1", "1-1", 1), daemon=True).start()
while not os.path.exists("{tmp_path / "marker"}"):
    time.sleep(0.01)
"""
    subprocess.run([sys.executable, "-c", script], check=True, timeout=TEST_TIMEOUT_S)
