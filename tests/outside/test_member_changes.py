"""This implementation follows admissions and removals as docs/wire-format.md describes them."""

import asyncio
import os
import random
import time
from dataclasses import replace
from pathlib import Path

from .client import Client
from .encoding import derive_lab_signer
from .genesis import Genesis
from .lab import start_lab, wait_for_genesis
from .operations import Account, Transfer
from .receipts import Receipt, find_certificate_error, find_receipt_error
from .traffic import STAGE_TIMEOUT_S

KEPT_BANK = 6


async def pay_after_changes(genesis: Genesis) -> Receipt:
    client = Client(genesis, random.Random(1))
    signer = derive_lab_signer("admin", KEPT_BANK)
    old_key = genesis.members[1].signing_key
    async with asyncio.timeout(STAGE_TIMEOUT_S), client.open_connections():
        while len(genesis.members) > 5 or genesis.members[0].signing_key == old_key:
            await client.await_key_change(signer)
        while True:
            transfer = Transfer(Account(KEPT_BANK, 0), Account(0, 0), 1)
            request = client.sign_request(signer, transfer)
            await client.send_request(request, 3)
            if receipt := client.executions.get(request.id):
                return receipt
            await asyncio.sleep(0.1)


def test_certificates_verify_with_the_keys_and_the_threshold_of_their_committee(
    tmp_path: Path,
) -> None:
    scenario = str(Path(__file__).with_name("member_changes.toml"))
    with start_lab(os.environ["WULAN_BINARY"], tmp_path, [scenario]) as lab:
        genesis = wait_for_genesis(lab.get_genesis_path(), time.time() + STAGE_TIMEOUT_S)
        receipt = asyncio.run(pay_after_changes(genesis))
    assert [member.bank for member in genesis.members] == [1, 2, 4, 5, 6]
    assert find_receipt_error(genesis, receipt) is None
    assert find_receipt_error(Genesis(genesis.text), receipt) is not None
    signatures = receipt.certificate.signatures
    short = replace(receipt.certificate, signatures=signatures[:2])
    assert find_certificate_error(genesis, short) is None
    backdated = replace(short, header=replace(short.header, epoch=0))
    assert find_certificate_error(genesis, backdated) is not None
