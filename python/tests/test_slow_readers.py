"""HTTP callers that do not read their answers."""

import json

from test_service import replica, stop_first_replica  # noqa: F401

# Only plaintext has escapes, with which an answer exceeds the sockets' buffers.
GENESIS_PARAMETERS = {"is_encrypted": False}


def test_unread_answers_block_neither_a_batch_nor_a_query(replica):  # noqa: F811
    replica.signer.key_directory = {"required_since": None}
    replica.start_process()

    def pay_batch():
        requests = [
            replica.signer.sign_transfer("0-2", "1-2", 1, None, "\x01" * 900) for _ in range(1_000)
        ]
        response = replica.start_call("/v1/requests/batch", {"requests": requests}).getresponse()
        assert response.status == 200
        return [
            result["receipt"] for result in json.load(response)["results"] if "receipt" in result
        ]

    positions = [
        {"height": receipt["certificate"]["header"]["height"], "index": receipt["proof"]["index"]}
        for receipt in pay_batch()
    ]
    positions.sort(key=lambda position: tuple(position.values()))
    # With its escapes, each answer exceeds the sockets' buffers.
    responses = [
        replica.start_call(
            "/v1/queries", {"query": replica.signer.sign_receipts_query(positions)}
        ).getresponse()
        for _ in range(32)
    ]
    assert all(response.length > 5_000 * len(positions) for response in responses)
    assert pay_batch()
    assert 'wulan_refusals_total{reason="http_overload"} 0' in replica.fetch_page("/metrics")
