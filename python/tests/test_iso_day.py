"""A business day of two banks that use only ISO 20022, with their terminal keys in SoftHSM."""

import datetime

from iso_messages import (
    ACCOUNT_MAP,
    BICS,
    IBAN,
    create_uetr,
    format_pacs_004,
    format_pacs_008,
    read_fields,
)

GENESIS_PARAMETERS = {"currency": {"code": "EUR", "exponent": 2}}


def test_two_banks_settle_a_day(network, token_directory, tmp_path):
    key_paths = [
        network.enrol_token_key(bank, token_directory / f"bank-{bank}/{bank}.key")
        for bank in (0, 1)
    ]
    map_path = tmp_path / "map.csv"
    map_path.write_text(ACCOUNT_MAP)

    def run_command(bank, *arguments, exit_code=0):
        return network.run_command(
            *arguments, "--account-map", map_path, key_path=key_paths[bank], exit_code=exit_code
        )

    def deliver_twice(bank, text, exit_code):
        """Return the transactions of the pacs.002, which must be equal for both deliveries."""
        reports = []
        for is_repeat in (False, True):
            path = tmp_path / f"{bank}-{is_repeat}.xml"
            path.write_text(text)
            result = run_command(bank, "transfer", "--file", path, exit_code=exit_code)
            assert result["rows"]["settled_earlier"] == is_repeat * result["rows"]["settled"]
            fields = ["OrgnlUETR", "OrgnlEndToEndId", "OrgnlTxId", "TxSts", "Cd", "ClrSysRef"]
            reports.append(read_fields(result["status_report_file"], "TxInfAndSts", *fields))
        assert reports[0] == reports[1]
        return reports[0]

    transfers = [(1, "12.50", "=1 &lt;/Ustrd&gt; &amp;"), (2, "700", "rent", IBAN), (3, "9000000")]
    statuses = deliver_twice(0, format_pacs_008(*transfers), exit_code=3)
    statuses += deliver_twice(1, format_pacs_004("RET-1", 2, "200.01"), exit_code=0)
    assert [status[:5] for status in statuses] == [
        (create_uetr(1), "E1", None, "ACSC", None),
        (create_uetr(2), "E2", None, "ACSC", None),
        (create_uetr(3), "E3", None, "RJCT", "AM04"),
        (create_uetr(2), None, "RET-1", "ACSC", None),
    ]
    positions = [status[5] for status in statuses]

    network.submit_proposal(tmp_path, "close-day", "--day", 1)
    for bank, (transfer_side, return_side) in enumerate([("DBIT", "CRDT"), ("CRDT", "DBIT")]):
        path = tmp_path / f"statement-{bank}.xml"
        command = ["statement", bank, "--day", 1, "--output", path]
        assert "needs the calendar date" in run_command(bank, *command, exit_code=1)["error"]
        run_command(bank, *command, "--date", "2025-01-08")
        fields = ["ClrSysRef", "UETR", "CdtDbtInd", "Amt", "Ustrd", "IBAN"]
        assert set(read_fields(path, "Ntry", *fields)) == {
            (positions[0], create_uetr(1), transfer_side, "12.50", "=1 </Ustrd> &", None),
            (positions[1], create_uetr(2), transfer_side, "700.00", "rent", IBAN),
            (positions[3], create_uetr(2), return_side, "200.01", "closed", IBAN),
        }
        assert read_fields(path, "RtrInf", "Cd", "AddtlInf") == [("AC04", positions[1])]
        assert read_fields(path, "Acct", "Ccy", "BICFI") == [("EUR", BICS[bank])]
        balances = {
            code: int(text.replace(".", "")) for code, text in read_fields(path, "Bal", "Cd", "Amt")
        }
        assert balances["CLBD"] - balances["OPBD"] == [-51249, 51249][bank]

        statement = network.create_client(bank).export_statement(bank, day=1)
        text = statement.to_camt053(account_map=map_path, date=datetime.date(2025, 1, 8))
        assert text.split("</GrpHdr>")[1] == path.read_text().split("</GrpHdr>")[1]
