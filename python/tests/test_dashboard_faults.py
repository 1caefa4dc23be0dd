"""The dashboard names the cause of each fault that the lab injects. Needs Chromium."""

import contextlib
import json
import os
import re
import signal
import subprocess
from pathlib import Path

import pytest
from dashboard_browser import browser, fetch_json, open_page, pytestmark  # noqa: F401
from local_cluster import TEST_TIMEOUT_S, wait_until
from playwright.sync_api import expect

SCENARIO = """
name = "dashboard"
seed = 1
replicas = 4
terminals = 8
accounts = 100
request_bytes = 1024
[workload]
account_zipf = 0.99
bank_zipf = 1.0
retry_fraction = 0.0
read_fraction = 0.0
overdraft_fraction = 0.0
[[phase]]
name = "fault"
"""


@pytest.fixture
def page(browser):  # noqa: F811
    with open_page(browser) as page:
        yield page


@contextlib.contextmanager
def run_lab(page, directory, phase, *options, rate=200, duration_s=TEST_TIMEOUT_S, rtt_ms=10):
    """Show bank 0's dashboard during a run, which ends with the context."""
    path = directory / "scenario.toml"
    path.write_text(
        f"{SCENARIO}rate = {rate}\nduration_s = {duration_s}\nrtt_ms = {rtt_ms}\n{phase}"
    )
    command = [
        os.environ["WULAN_BINARY"],
        "lab",
        "run",
        path,
        "--output-directory",
        directory / "run",
    ]

    def find_url():
        configs = sorted(directory.glob("run/**/config.toml"))
        match = configs and re.search('operator_listen_address = "(.*)"', configs[0].read_text())
        return match and f"http://{match[1]}/"

    with subprocess.Popen([*command, *options], stdout=subprocess.DEVNULL) as process:
        try:
            wait_until(lambda: find_url() and fetch_json(find_url() + "status"))
            page.goto(find_url())
            yield process
        finally:
            process.terminate()


def find_replica(process, bank):
    """Return the id of the replica process of `bank` that the lab `process` has started."""
    tasks = Path(f"/proc/{process.pid}/task").glob("*/children")
    for process_id in " ".join(task.read_text() for task in tasks).split():
        arguments = Path(f"/proc/{process_id}/cmdline").read_text()
        if "--home\0" in arguments and f"/replica-{bank}\0" in arguments:
            return int(process_id)
    raise LookupError(f"no replica of bank {bank}")


@contextlib.contextmanager
def pause_replicas(process, banks):
    process_ids = [find_replica(process, bank) for bank in banks]
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)


def count_executed(page):
    samples = fetch_json(page.url + "timeline").get("samples", [])
    return sum(sample["executed_per_s"] for sample in samples)


def get_cells(page, heading):
    return page.locator(f"#members td[data-heading='{heading}']")


@pytest.mark.parametrize(
    ("fault", "member", "health", "mark"),
    [
        ('kind = "slow_votes", delay_ms = 400', 2, "late", "member 2 votes late"),
        ('kind = "flood"', 3, "invalid_signature", "it sent an invalid signature"),
    ],
)
def test_a_faulty_member_gets_its_label_a_row_and_a_mark(
    page, tmp_path, fault, member, health, mark
):
    phase = f"fault = [{{{fault}, replicas = [{member}]}}]"
    with run_lab(page, tmp_path, phase, "--policy", "fixed:pbft"):
        expect(get_cells(page, "Health").nth(member)).to_have_text(health)
        expect(get_cells(page, "Latest mark").nth(member)).to_contain_text("UTC")
        expect(page.locator("#events")).to_contain_text(mark)
        assert "cluster id" not in page.locator("body").text_content()


def test_a_late_member_that_crashes_has_not_recovered(page, tmp_path):
    phase = 'fault = [{kind = "slow_votes", delay_ms = 400, replicas = [2]}]'
    with run_lab(page, tmp_path, phase, "--policy", "fixed:pbft") as process:
        expect(get_cells(page, "Health").nth(2)).to_have_text("late")
        with pause_replicas(process, "2"):
            paused_at = fetch_json(page.url + "status")["epoch"]
            expect(get_cells(page, "Health").nth(2)).to_have_text("silent")
            wait_until(lambda: fetch_json(page.url + "status").get("epoch", 0) > paused_at + 8)
            events = fetch_json(page.url + "timeline")["events"]
            page.reload()
            expect(page.locator("#events")).to_contain_text("health changes to silent")
            text = page.locator("#events").text_content()
    recovery = "member 2 no longer counts as late"
    earlier_count = sum(own["change"] == recovery and own["epoch"] <= paused_at for own in events)
    assert text.count(recovery) == earlier_count


def test_high_latency_does_not_end_when_receipts_stop(page, tmp_path):
    with run_lab(page, tmp_path, "", "--policy", "fixed:pbft", rate=20, rtt_ms=700) as process:
        expect(page.locator("#events")).to_contain_text("high_latency begins here")
        with pause_replicas(process, "23"):
            expect(page.get_by_role("status")).to_contain_text("stalled")
            expect(page.get_by_role("status")).not_to_contain_text("its p99 is")
            page.reload()
            expect(page.locator("#events")).to_contain_text("stalled")
            assert "high_latency ends here" not in page.locator("#events").text_content()


def test_the_report_of_a_cut_run_has_its_true_rate_and_the_lines_of_the_log(page, tmp_path):
    with run_lab(page, tmp_path, "", rate=50, duration_s=600) as process:
        wait_until(lambda: count_executed(page) > 200)
        os.kill(find_replica(process, "3"), signal.SIGKILL)
        assert process.wait(TEST_TIMEOUT_S) != 0
    page.goto((tmp_path / "run/report.html").as_uri())
    expect(page.locator("body")).to_contain_text("the run ended early")
    assert "\n" in page.locator(".result li", has_text="exited by itself").inner_text()
    summary = json.loads((tmp_path / "run/summary.json").read_text())
    (phase,) = summary["phases"]
    assert phase["saved_per_s"] > 2 * phase["saved"] / 600


def test_a_full_uplink_is_named_and_charted(page, tmp_path):
    with run_lab(page, tmp_path, "bandwidth_mbit = 3", rate=1_000):
        expect(page.get_by_role("status")).to_contain_text("its uplink is full")
        expect(page.locator("#events")).to_contain_text("its uplink is full")
        expect(page.locator("#round-trips-readout")).to_contain_text(re.compile(r"queue [\d,]{3}"))


def test_refusals_get_a_rate_and_a_warning(page, tmp_path):
    with run_lab(page, tmp_path, "", "--set", "replica.terminal_requests_per_s=10", rate=500):
        expect(page.locator("#state.warning")).to_contain_text(
            re.compile(r"refuses \d+% of its requests and queries")
        )
        expect(page.locator("#tiles")).to_contain_text("requests and queries arrive here")
        expect(page.locator("#admission-readout")).to_contain_text(re.compile("refused [1-9]"))


def test_an_isolated_replica_claims_no_stall_of_the_cluster(page, tmp_path):
    with run_lab(page, tmp_path, 'fault = [{kind = "isolate", replicas = [0]}]'):
        expect(page.get_by_role("status")).to_contain_text("this replica is isolated")
        expect(get_cells(page, "Health").last).to_have_text("unreachable")
        expect(get_cells(page, "Blocks behind")).to_have_text(["\N{EN DASH}"] * 4)
        expect(page.get_by_role("status")).not_to_contain_text("uplink")


def test_the_page_and_the_report_list_the_same_rows_for_a_slow_leader(page, tmp_path):
    phase = 'fault = [{kind = "slow_leader", replicas = "leader", delay_ms = 400}]'
    with run_lab(page, tmp_path, phase, "--policy", "fixed:pbft", duration_s=12) as process:
        row = page.locator("#events tr", has_text=re.compile(r"member \d leads")).last
        *_, change, reason = row.inner_text(timeout=TEST_TIMEOUT_S * 1_000).split("\t")
        expect(page.locator("#members")).to_contain_text(re.compile(r"UTC member \d leads"))
        events = fetch_json(page.url + "timeline")["events"]
        assert process.wait(TEST_TIMEOUT_S) == 0
    events = [event for event in events if event["kind"] != "local"]
    reported = json.loads((tmp_path / "run/summary.json").read_text())["events"][: len(events)]
    assert [{key: event[key] for key in events[0]} for event in reported] == events
    page.set_viewport_size({"width": 390, "height": 800})
    page.goto((tmp_path / "run/report.html").as_uri())
    expect(page.locator("#events")).to_contain_text(f"{change}: {reason}")
    assert min(label.bounding_box()["height"] for label in page.locator("svg text").all()) >= 12
