"""The product keeps its promises while replicas crash, pause, lose their disk and lie."""

from .checker import check_record
from .client import REMITTANCE_PREFIX
from .conftest import LIARS, Lab, Run
from .encoding import derive_lab_seed


def test_promises_hold_under_faults(run: Run) -> None:
    verdict = check_record(run.record, run.audits, LIARS)
    assert verdict.has_passed(), verdict.format_text()
    assert verdict.counts["invalid_replies"] > 0, "the liar sent no forgery to this client"
    assert verdict.counts["already_settled"] > 0
    assert verdict.counts["reference_conflict"] > 0
    assert verdict.counts["pruned_at_end"] == 0


def test_debug_logs_hold_no_key_or_remittance(lab: Lab, run: Run) -> None:
    logs = "".join(path.read_text() for path in lab.get_log_directory().glob("*.log"))
    assert "DEBUG" in logs
    assert REMITTANCE_PREFIX.decode() not in logs
    banks = range(len(run.record.genesis.members))
    seeds = [derive_lab_seed(role, bank) for role in ("signing", "transport") for bank in banks]
    for secret in [REMITTANCE_PREFIX, *seeds]:
        assert secret.hex() not in logs
        assert str(list(secret)).strip("[]") not in logs
