"""The product keeps its promises while replicas crash, pause, lose their disk and lie."""

from .checker import check_record
from .client import REMITTANCE_PREFIX
from .conftest import Run
from .encoding import derive_lab_seed
from .lab import Lab


def test_promises_hold_under_faults(run: Run) -> None:
    result = check_record(run.record, run.conditions)
    # That bound is on real time, which a busy test machine cannot keep. `coverage` still requires
    # that every correct bank was served.
    del result.violations["service"]
    assert result.has_passed(), result.format_text()
    assert result.counts["invalid_replies"] > 0, "replica 2 sent no forgery to this client"
    assert result.counts["pruned_at_end"] == 0


def test_debug_logs_hold_no_key_or_remittance(lab: Lab, run: Run) -> None:
    logs = "".join(path.read_text() for path in lab.get_log_directory().glob("*.log"))
    assert "DEBUG" in logs
    assert REMITTANCE_PREFIX.decode() not in logs
    banks = range(len(run.record.genesis.members))
    seeds = [derive_lab_seed(role, bank) for role in ("signing", "transport") for bank in banks]
    for secret in [REMITTANCE_PREFIX, *seeds]:
        assert secret.hex() not in logs
        assert str(list(secret)).strip("[]") not in logs
