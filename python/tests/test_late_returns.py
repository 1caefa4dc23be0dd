"""Returns and repeats after the end of the reference window."""

import time

from local_cluster import wait_until
from test_http_api import Api

WINDOW_S = 1
GENESIS_PARAMETERS = {"references": {"window_us": WINDOW_S * 10**6, "capacity": 1_000}}


def settle_old_return(network, account):
    """Return 40 of a credit to `account`, and wait until that return's reference has expired."""
    payer, payee = network.create_client(), network.create_client(int(account[0]))
    credits, results = [], []

    def sign_return(reference):
        return payee.sign_return(credits[-1], reason="AC04", reference=reference, amount=40)

    def try_prompt_return():
        credits.append(payer.submit_request(payer.sign_transfer("0-1", account, 100)).receipt)
        results.append(payee.submit_request(sign_return("R1")))
        return results[-1].status == "settled"

    wait_until(try_prompt_return)
    time.sleep(WINDOW_S)
    expires_at = results[-1].receipt.ledger_time_us + WINDOW_S * 10**6
    wait_until(lambda: payee.read_balance(account).receipt.ledger_time_us > expires_at)
    return payee, sign_return, credits, results[-1]


def test_a_late_repeat_of_a_settled_return_is_not_rejected(network):
    payee, sign_return, credits, first = settle_old_return(network, "1-1")
    request = sign_return("R1")
    for repeat in (payee.submit_request(request), payee.look_up(request.id)):
        assert (repeat.status, repeat.is_repeat) == ("settled", True)
        assert repeat.receipt.position == first.receipt.position
    options = ["--reason", "AC04", "--amount", 40, "--reference", "R1", "--original"]
    options.append("{}:{}".format(*credits[-1].position))
    key_path = network.directory / "bank-1/terminal.key"
    assert network.run_command("return", *options, key_path=key_path)["is_repeat"]
    body = {"request": sign_return("R1").to_bytes().hex()}
    reply = Api(network, bank=1).send_json("/v1/requests", body)
    assert (reply["status"], reply["code"]) == ("unknown", "return_window_ended")

    other = payee.submit_request(sign_return("R2"))
    assert (other.status, other.code) == ("rejected", "return_window_ended")
    assert network.read_credit("1-1") == 100 * len(credits) - 40


def test_a_late_repeat_of_a_suspended_bank_is_not_rejected(network, tmp_path):
    payee, sign_return, *_ = settle_old_return(network, "3-1")
    network.submit_proposal(tmp_path, "suspend", "--bank", 3)
    repeat = payee.submit_request(sign_return("R1"))
    assert (repeat.status, repeat.is_repeat) == ("settled", True)
