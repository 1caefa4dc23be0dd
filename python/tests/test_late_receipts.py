"""Receipts of returns that came after the end of the reference window."""

import pytest
from test_late_returns import GENESIS_PARAMETERS, settle_old_return  # noqa: F401

import wulan


def test_a_late_return_is_a_rejection_only_for_the_request_whose_submission_found_it_so(network):
    payee, sign_return, *_ = settle_old_return(network, "1-1")
    request = sign_return("R2")
    result = payee.submit_request(request)
    receipt_json = result.receipt.to_json()
    assert network.cluster.verify_receipt(receipt_json, request).rejection == "return_window_ended"
    for other_request in (None, wulan.Request.from_bytes(request.to_bytes())):
        with pytest.raises(wulan.InvalidReceiptError, match="proves no result"):
            network.cluster.verify_receipt(receipt_json, other_request)
