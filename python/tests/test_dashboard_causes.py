"""The status and the dashboard name no false cause. Needs Chromium."""

import os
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


@pytest.mark.parametrize("testnet", ["fixed:pbft"], indirect=True)
def test_paused_members_are_marked_and_fill_no_uplink(testnet):
    wait_until(lambda: testnet.fetch_json("status").get("fault_margin") == 1)
    testnet.send_signal(signal.SIGSTOP, 2, 3)
    try:
        wait_until(lambda: any("(stalled)" in row for row in list_rows(testnet)))
        wait_until(
            lambda: all(own["mark"] for own in testnet.fetch_json("status")["member_notes"][2:])
        )
        samples = testnet.fetch_json("timeline")["samples"]
    finally:
        testnet.send_signal(signal.SIGCONT, 2, 3)
    assert samples[-1]["uplink_queue_us"] == 0


def test_a_paused_replica_names_its_own_pause_and_its_stop(testnet):
    wait_until(lambda: testnet.fetch_json("status").get("is_ready"))
    testnet.send_signal(signal.SIGSTOP, 0)
    time.sleep(6)
    testnet.send_signal(signal.SIGCONT, 0)
    wait_until(lambda: any("this replica was paused" in row for row in list_rows(testnet)))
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
