"""The status and the dashboard name no false cause. Needs Chromium."""

import os
import re
import signal
import time

import pytest
from dashboard_browser import browser, pytestmark  # noqa: F401
from local_cluster import wait_until
from playwright.sync_api import expect
from test_dashboard import page, render_figures, testnet  # noqa: F401

# ruff: noqa: F811

EVENT = {"epoch": 1, "protocol": "pbft", "change": "x", "reason": "", "suspects": []}


def list_rows(testnet):
    return [f"{own['change']}: {own['reason']}" for own in testnet.fetch_json("timeline")["events"]]


def get_mark(page, member):
    return page.locator("#members td[data-heading='Latest mark']").nth(member)


def test_speed_warnings_follow_the_charted_figures(testnet, page):
    """The other tests accept these warnings, so this one shows that they have a cause."""
    wait_until(lambda: len(testnet.fetch_json("timeline")["samples"]) > 5)
    text = page.get_by_role("status").text_content()
    samples = testnet.fetch_json("timeline")["samples"]
    for pattern, field in [(r"disk takes (\d+) ms", "sync_us"), (r"p99 is (\d+) ms", "p99_us")]:
        for stated_ms in re.findall(pattern, text):
            assert int(stated_ms) in [(own[field] or 0) // 1000 for own in samples]


@pytest.mark.parametrize("testnet", ["fixed:pbft"], indirect=True)
def test_paused_members_are_marked_and_fill_no_uplink(testnet, page):
    wait_until(lambda: testnet.fetch_json("status").get("fault_margin") == 1)
    testnet.send_signal(signal.SIGSTOP, 2, 3)
    try:
        wait_until(lambda: any("(stalled)" in row for row in list_rows(testnet)))
        for member in (2, 3):
            expect(get_mark(page, member)).to_contain_text("UTC")
        expect(page.get_by_role("status")).to_contain_text("silent: bank-2, bank-3")
        assert "uplink" not in page.get_by_role("status").text_content()
        samples = testnet.fetch_json("timeline")["samples"]
    finally:
        testnet.send_signal(signal.SIGCONT, 2, 3)
    assert samples[-1]["uplink_queue_us"] == 0


@pytest.mark.parametrize("testnet", ["fixed:pbft --replicas 7"], indirect=True)
def test_the_leader_is_not_marked_for_the_pause_of_three_other_members(testnet, page):
    wait_until(lambda: testnet.fetch_json("status").get("fault_margin") == 2)
    leader = testnet.fetch_json("status")["leader"]
    members = [member for member in range(1, 7) if member != leader][:3]
    testnet.send_signal(signal.SIGSTOP, *members)
    try:
        for member in members:
            expect(get_mark(page, member)).to_contain_text("UTC")
        expect(page.get_by_role("status")).to_contain_text("stalled")
        epoch = testnet.fetch_json("status")["epoch"]
    finally:
        testnet.send_signal(signal.SIGCONT, *members)
    testnet.read_balance()
    expect(page.get_by_role("status")).to_contain_text("requests settle")
    mark = get_mark(page, leader).text_content()
    # On a busy machine, the leader may really be slow in another epoch.
    events = testnet.fetch_json("timeline")["events"]
    assert mark == "none" or any(
        leader in own["suspects"] and not epoch <= own["epoch"] <= epoch + 1 for own in events
    )


@pytest.mark.parametrize("testnet", ["fixed:hotstuff2"], indirect=True)
def test_the_mark_of_a_stopped_member_gives_no_unrelated_reason(testnet, page):
    wait_until(lambda: testnet.fetch_json("status").get("fault_margin") == 1)
    testnet.send_signal(signal.SIGKILL, 3)
    testnet.read_balance()
    expect(get_mark(page, 3)).to_contain_text(re.compile("silent|(member|lane) 3"))
    assert "next in the rotation" not in get_mark(page, 3).text_content()


def test_a_paused_replica_names_its_own_pause_and_its_stop(testnet, page):
    wait_until(lambda: testnet.fetch_json("status").get("is_ready"))
    testnet.send_signal(signal.SIGSTOP, 0)
    time.sleep(6)
    testnet.send_signal(signal.SIGCONT, 0)
    expect(page.locator("#events")).to_contain_text("this replica was paused")
    testnet.send_signal(signal.SIGTERM, 0)
    wait_until(lambda: not os.path.exists(f"/proc/{testnet.process_ids[0]}"))
    assert (
        "this replica stops" in next(testnet.directory.glob("bank-0/**/events.jsonl")).read_text()
    )


def test_zero_has_its_own_line_on_a_logarithmic_axis(testnet, page):
    rates = [0, 10, 10, 10, 5_000]
    samples = [{"time": index * 10**6, "executed_per_s": own} for index, own in enumerate(rates)]
    render_figures(page, testnet.fetch_json("status"), {"samples": samples, "events": []})
    expect(page.locator("#throughput text").first).to_have_text("0")
    points = page.locator("#throughput path").get_attribute("d").replace("h0", "").split("L")
    assert points[0].split(",")[1] != points[1].split(",")[1]


def test_a_selected_row_keeps_its_focus_and_shows_no_figures_of_another_second(testnet, page):
    samples = [{"time": second * 10**6, "executed_per_s": 5} for second in range(60, 70)]
    timeline = {"samples": samples, "events": [EVENT | {"time": 30 * 10**6}]}
    render_figures(page, testnet.fetch_json("status"), timeline)
    page.locator("#events button").press("Enter")
    expect(page.locator("#throughput-readout")).to_have_text("executed \N{EN DASH}00:00:30")
    timeline["events"].append(EVENT | {"time": 65 * 10**6})
    expect(page.locator("#events button")).to_have_count(2)
    expect(page.locator("#events button").last).to_be_focused()
    page.get_by_text("Show the live figures").click()
    expect(page.locator("#throughput-readout")).to_have_text("executed 500:01:09")


def test_leaderless_rounds_have_no_leader(testnet, page):
    status = testnet.fetch_json("status") | {"protocol": "leaderless", "view": 0}
    render_figures(page, status, {"samples": [], "events": []})
    expect(page.locator("#tiles")).to_contain_text("leaderless")
    expect(page.locator("#tiles")).not_to_contain_text("led by")
