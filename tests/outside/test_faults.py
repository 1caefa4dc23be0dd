"""The product keeps its promises while replicas crash, pause, lose their disk and lie."""

from .checker import check_record
from .conftest import LIARS, Run


def test_promises_hold_under_faults(run: Run) -> None:
    verdict = check_record(run.record, run.audits, LIARS)
    assert verdict.has_passed(), verdict.format_text()
    assert verdict.counts["invalid_replies"] > 0, "the liar sent no forgery to this client"
    assert verdict.counts["pruned_at_end"] == 0
