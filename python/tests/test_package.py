"""The Python package against real replicas."""

import json
import multiprocessing
import os
import signal
import threading

import pytest
from local_cluster import TEST_TIMEOUT_S

import wulan
from wulan import Status


def test_a_stored_request_pays_once(network):
    request = network.create_client().sign_transfer("0-1", "1-1", 1250, "invoice 7")
    stored = wulan.Request.from_bytes(request.to_bytes())
    first = network.create_client().submit_request(request)
    second = network.create_client(replica=2).submit_request(stored)
    assert (first.status, first.receipt.transfer) == (Status.SETTLED, ("0-1", "1-1", 1250))
    assert second.receipt.position == first.receipt.position
    assert network.create_client().look_up(request.id).receipt.position == first.receipt.position
    assert network.read_credit("1-1") == 1250


def test_a_forged_receipt_is_rejected(network):
    client = network.create_client()
    request = client.sign_transfer("0-2", "1-2", 5)
    text = client.submit_request(request).receipt.to_json()
    assert network.cluster.verify_receipt(text, request).transfer == ("0-2", "1-2", 5)
    changed, truncated, repeated = (json.loads(text) for _ in range(3))
    changed["proof"]["entry"]["operation"]["transfer"]["amount"] = "500"
    del truncated["certificate"]["signatures"][1:]
    repeated["certificate"]["signatures"] = truncated["certificate"]["signatures"] * 2
    for forgery in [changed, truncated, repeated, {}]:
        with pytest.raises(wulan.InvalidReceiptError):
            network.cluster.verify_receipt(json.dumps(forgery))
    with pytest.raises(wulan.InvalidReceiptError, match="is for request digest"):
        network.cluster.verify_receipt(text, client.sign_transfer("0-2", "1-2", 5))


def test_a_batch_returns_results_in_order(network):
    client = network.create_client()
    amounts = [*range(1, 251), 2**64 - 1]
    results = client.submit_requests(client.sign_transfer("0-3", "1-3", n) for n in amounts)
    assert [result.receipt.transfer[2] for result in results] == amounts
    assert (results[-1].status, results[-1].code) == (Status.REJECTED, "insufficient_funds")
    assert network.read_credit("1-3") == sum(amounts[:-1])
    rows, page = [], wulan.Page([], (0, 0), False)
    while not page.is_complete:
        page = client.read_statement("0-3", page.next)
        rows += page.rows
    assert sorted(row.amount for row in rows) == amounts[:-1]
    assert client.read_feed(0, rows[0].position, 1).rows == rows[:1]
    admin = wulan.Client(network.cluster, wulan.read_key(network.directory / "bank-0/admin.key"))
    answer = admin.read_net_positions()
    assert sum(answer.positions) == 0 and answer.positions[1] >= sum(amounts[:-1])
    expected = [answer.positions[0], None, None, None]
    assert client.read_net_positions(answer.height).positions == expected


def test_refusals_and_timeouts_are_not_final(network):
    stranger = wulan.Client(network.cluster, wulan.Key(bytes(32)))
    refused = stranger.submit_request(stranger.sign_transfer("0-4", "1-4", 1))
    assert (refused.code, refused.is_final) == ("unknown_terminal", False)
    with pytest.raises(wulan.RefusedError, match="not_authorized"):
        network.create_client().read_statement("1-4")
    client = network.create_client(timeout_s=0.2)
    request = client.sign_transfer("0-4", "1-4", 7)
    with network.pause_replicas(1, 2):
        unknown = client.submit_request(request)
    assert (unknown.status, unknown.is_final) == (Status.UNKNOWN, False)
    with pytest.raises(TypeError):
        bool(unknown)
    assert network.create_client().submit_request(request).status is Status.SETTLED
    assert network.read_credit("1-4") == 7


def test_a_client_fails_over_from_an_unresponsive_replica(network):
    client = network.create_client(replica=3)
    with network.pause_replicas(3):
        result = client.submit_request(client.sign_transfer("0-5", "1-5", 1))
    assert result.status is Status.SETTLED


def test_a_signal_interrupts_a_waiting_call(network):
    client = network.create_client()
    with network.pause_replicas(0, 1), pytest.raises(KeyboardInterrupt):
        threading.Timer(0.2, os.kill, (os.getpid(), signal.SIGINT)).start()
        client.read_balance("0-6")


def test_a_forked_process_needs_its_own_client(network):
    inherited = network.create_client()

    def run_child():
        with pytest.raises(RuntimeError, match="fork"):
            inherited.read_balance("0-7")
        assert network.read_credit("0-7") == 0

    child = multiprocessing.get_context("fork").Process(target=run_child)
    child.start()
    child.join()
    assert child.exitcode == 0


def test_forked_workers_that_share_a_key_pay_every_transfer(network):
    worker_count, transfer_count = 3, 2_000
    context = multiprocessing.get_context("fork")
    barrier, queue = context.Barrier(worker_count), context.Queue()
    # The workers inherit whatever state signing leaves in this process.
    network.create_client().sign_transfer("0-9", "1-9", 1)

    def run_worker():
        client = network.create_client()
        barrier.wait()
        requests = [client.sign_transfer("0-9", "1-9", 1) for _ in range(transfer_count)]
        results = client.submit_requests(requests)
        queue.put([result.request_id for result in results if result.status is Status.SETTLED])

    workers = [context.Process(target=run_worker) for _ in range(worker_count)]
    for worker in workers:
        worker.start()
    settled_ids = [item for _ in workers for item in queue.get(timeout=TEST_TIMEOUT_S)]
    for worker in workers:
        worker.join()
    # Distinct nonces separate the ids even if two clocks show the same microsecond.
    assert len({request_id.split(":")[2] for request_id in settled_ids}) == 6_000
    assert network.read_credit("1-9") == 6_000


def test_a_program_that_lost_its_requests_pays_once(network):
    def run_program(client):
        return client.submit_requests(
            client.sign_transfer("0-10", "1-10", 5, "desk", reference=f"R-{n}") for n in range(50)
        )

    first = run_program(network.create_client())
    admin = wulan.Client(network.cluster, wulan.read_key(network.directory / "bank-0/admin.key"))
    for original, repeat in zip(first, run_program(admin), strict=True):
        assert (repeat.status, original.is_repeat, repeat.is_repeat) == (
            Status.SETTLED,
            False,
            True,
        )
        assert repeat.receipt.request_id == original.request_id
    assert admin.look_up(repeat.request_id).receipt.position == original.receipt.position
    request = admin.sign_transfer("0-10", "1-10", 5, "desk", reference="R-0")
    assert admin.submit_request(request).is_repeat
    assert network.cluster.verify_receipt(first[0].receipt.to_json(), request).reference == "R-0"
    changed = admin.sign_transfer("0-10", "1-10", 5, "chair", reference="R-0")
    assert admin.submit_request(changed).code == "reference_conflict"
    with pytest.raises(wulan.InvalidReceiptError):
        network.cluster.verify_receipt(first[0].receipt.to_json(), changed)
    found = admin.look_up_reference("R-0")
    assert (found.request_id, found.remittance) == (first[0].request_id, b"desk")
    assert admin.look_up_reference("R-50") is None
    assert network.read_credit("1-10") == 250


def test_the_payee_gets_each_remittance_with_its_proof(network):
    payer, payee = network.create_client(2), network.create_client(3)
    # The large ones exceed one answer.
    remittances = [b"", "café".encode(), b"\xff\x00", *(bytes([n]) * 130_000 for n in range(20))]
    requests = [
        payer.sign_transfer("2-1", "3-1", 1 + n, data, reference=f"P-{n}" if n % 2 else None)
        for n, data in enumerate(remittances)
    ]
    payer.submit_requests(requests)
    payee.read_balance("3-1")
    rows, page = [], wulan.Page([], (0, 0), False)
    while not page.is_complete:
        page = payee.read_feed(3, page.next)
        rows += page.rows
    rows.sort(key=lambda row: row.amount)
    assert [row.remittance for row in rows] == remittances
    assert [row.reference for row in rows[:2]] == [None, "P-1"]
    for row, request in zip(rows, requests, strict=True):
        assert row.request_id == request.id
        assert network.cluster.verify_receipt(row.receipt.to_json()).remittance == row.remittance
    assert payee.look_up(requests[2].id).receipt.remittance == remittances[2]
    assert network.create_client(1).look_up(requests[2].id).code == "not_authorized"
    rejected = payer.submit_request(payer.sign_transfer("2-1", "3-1", 2**60, "secret"))
    assert payee.look_up(rejected.request_id).code == "not_authorized"
    with pytest.raises(wulan.InvalidReceiptError):
        network.cluster.verify_receipt(rows[1].receipt.to_json().replace("café", "cafe"))
    assert payee.read_feed(3, rows[0].position, 1, with_receipts=False).rows[0].receipt is None
    page = payee.read_feed(3, with_receipts=False, with_remittances=True)
    expected = {(row.position, row.remittance, None) for row in rows}
    assert {(row.position, row.remittance, row.receipt) for row in page.rows} == expected
    streamed = [row for page in payee.stream_feed(3, follow=False) for row in page.rows]
    assert streamed == page.rows
    later_rows = (row for page in payee.stream_feed(3, page.next) for row in page.rows)
    for remittance in [b"first", b"second"]:
        payer.submit_request(payer.sign_transfer("2-1", "3-1", 1, remittance))
        assert next(later_rows).remittance == remittance


@pytest.mark.parametrize("amount", [12.5, 12.0, "12", True, 0, -1, 2**64])
def test_an_amount_is_never_guessed(network, amount):
    with pytest.raises((TypeError, ValueError), match="amount is"):
        network.create_client().sign_transfer("0-8", "1-8", amount)
