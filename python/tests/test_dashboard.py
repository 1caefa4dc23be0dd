"""The dashboard in a real browser. Needs `chromium` on the path, or its location in `CHROMIUM`."""

import json
import os
import re
import signal
import subprocess
import time

import pytest
from dashboard_browser import browser, fetch_json, open_page, pytestmark  # noqa: F401
from local_cluster import RESERVE_OPTION, wait_until
from playwright.sync_api import expect

# These warnings depend on the machine that runs the tests, but need 100 ms and 1 s.
SPEED_PATTERN = r"(; its disk takes \d{3,} ms to sync)?(; its p99 is \d{4,} ms[^;]*)?"
END_PATTERN = "(; disk space is low[^;]*)?$"
TIME_PATTERN = r"\d{4}-\d\d-\d\d \d\d:\d\d:\d\d UTC"


class RunningTestnet:
    """A running `wulan testnet`, with bank 0's operator port."""

    def __init__(self, directory, description):
        self.directory = directory
        self.process_ids = description["process_ids"]
        self.url = f"http://{description['operator_addresses'][0]}/"

    def send_signal(self, signal_number, *banks):
        for bank in banks:
            os.kill(self.process_ids[bank], signal_number)

    def wait_for_exit(self, bank):
        """A killed replica may close its operator port before it releases its data directory."""
        wait_until(lambda: not os.path.exists(f"/proc/{self.process_ids[bank]}"))

    def fetch_json(self, path):
        return fetch_json(self.url + path)

    def read_balance(self):
        command = [os.environ["WULAN_BINARY"], "balance", "1-1", "--genesis", "genesis.json"]
        command += ["--key", "bank-1/terminal.key"]
        subprocess.run(command, cwd=self.directory, check=True, capture_output=True)


@pytest.fixture
def testnet(request, tmp_path):
    command = [os.environ["WULAN_BINARY"], "testnet", "--json", "--directory", tmp_path]
    command += ["--without-gateways", RESERVE_OPTION]
    command += ["--policy", *getattr(request, "param", "rotate").split()]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            yield RunningTestnet(tmp_path, json.loads(process.stdout.readline()))
        finally:
            process.terminate()


@pytest.fixture
def page(browser, testnet):  # noqa: F811
    with open_page(browser) as page:
        page.goto(testnet.url)
        expect(page.get_by_role("status")).to_have_text(
            re.compile(f"^ready: it votes, and requests settle{SPEED_PATTERN}{END_PATTERN}")
        )
        yield page


def list_switches(timeline):
    return [event for event in timeline["events"] if event["kind"] in ("switch", "gap")]


def test_the_timeline_has_current_times_before_the_first_request(testnet):
    wait_until(lambda: list_switches(testnet.fetch_json("timeline")))
    timeline = testnet.fetch_json("timeline")
    assert testnet.fetch_json("status")["ledger_time"] == 0
    assert all(event["time"] > 0 for event in timeline["events"])


def test_a_stall_names_its_duration_and_the_members_that_are_down(testnet, page):
    testnet.send_signal(signal.SIGKILL, 2, 3)
    expect(page.get_by_role("status")).to_have_text(
        re.compile(
            rf"cluster has stalled, with no block for \d+ s{SPEED_PATTERN}"
            f"; silent: bank-2, bank-3{END_PATTERN}"
        )
    )
    expect(page.locator("#members .bad")).to_have_text(["silent", "silent"])
    expect(page.locator("#events")).to_contain_text("not ready (stalled)")
    # Every row with a suspect is a member's mark for a while.
    events = testnet.fetch_json("timeline")["events"]
    marks = [event["reason"] for event in events if event["suspects"]]
    assert [mark for mark in marks if "not ready" in mark] == []


def test_a_paused_replica_blames_only_its_pause(testnet, page):
    false_cause = re.compile("clock|uplink|batches|silent|unreachable|lagging|lane_|link_")
    for _ in range(3):
        testnet.read_balance()
        wait_until(lambda: testnet.fetch_json("status")["fault_margin"] == 1)
        expect(page.get_by_role("status")).not_to_contain_text("did not run")
        testnet.send_signal(signal.SIGSTOP, 0)
        try:
            expect(page.get_by_role("status")).to_contain_text(
                re.compile(r"are ([5-9]|\d\d) s old")
            )
        finally:
            testnet.send_signal(signal.SIGCONT, 0)
        # The page shows one status a second, and a false cause lasts for about 100 ms.
        statuses = [testnet.fetch_json("status")]
        assert "did not run" in statuses[0]["summary"]
        while "did not run" in (status := testnet.fetch_json("status"))["summary"]:
            statuses.append(status)
        texts = {status["summary"] for status in statuses}
        texts |= {notes["label"] for status in statuses for notes in status["member_notes"]}
        assert [text for text in texts if false_cause.search(text)] == []
        expect(page.get_by_role("status")).to_contain_text("requests settle")
        expect(page.locator("#members .bad")).to_have_count(0)
    expect(page.locator("#events")).to_contain_text("this replica was paused")


def test_figures_are_marked_stale_while_the_replica_is_stopped(testnet, page):
    testnet.send_signal(signal.SIGSTOP, 0)
    try:
        stale_pattern = rf"^Stale: the figures below are ([4-9]|\d\d+) s old, from {TIME_PATTERN}"
        expect(page.get_by_role("status")).to_have_text(re.compile(stale_pattern))
        expect(page.locator("main")).to_have_css("filter", "grayscale(1)")
    finally:
        testnet.send_signal(signal.SIGCONT, 0)
    expect(page.get_by_role("status")).to_contain_text("requests settle")
    expect(page.locator("main")).to_have_css("filter", "none")


def test_a_phone_shows_every_value_and_a_refresh_keeps_the_selection(page):
    page.set_viewport_size({"width": 390, "height": 800})
    expect(page.locator("#events td").first).to_have_text(re.compile(TIME_PATTERN))
    page.locator("#members td.wrap").first.evaluate(
        "({firstChild: text}) => getSelection().setBaseAndExtent(text, 0, text, text.length)"
    )
    time_label = page.locator("#throughput text", has_text="UTC").last
    expect(time_label).not_to_have_text(time_label.text_content())
    assert page.evaluate("getSelection().toString()") == "bank-0"
    # A phone omits the cell of an event without a reason, such as the end of a warning.
    boxes = page.evaluate(
        "[...document.querySelectorAll('td:not(#events .reason:empty), svg text')]"
        ".map((element) => element.getBoundingClientRect().toJSON())"
    )
    assert [
        box for box in boxes if box["left"] < 0 or box["right"] > 390 or box["height"] < 12
    ] == []


@pytest.mark.parametrize("testnet", ["rotate", "fixed:pbft"], indirect=True)
def test_a_restart_keeps_the_switches_and_adds_neither_switches_nor_throughput(testnet):
    wait_until(lambda: testnet.fetch_json("status")["epoch"] >= 3)
    switches = list_switches(testnet.fetch_json("timeline"))
    testnet.send_signal(signal.SIGKILL, 0)
    testnet.wait_for_exit(0)
    testnet.read_balance()
    command = [os.environ["WULAN_BINARY"], "start", "--home", testnet.directory / "bank-0"]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as replica:
        try:
            wait_until(lambda: testnet.fetch_json("status").get("is_ready"))
            sample_count = len(testnet.fetch_json("timeline")["samples"])
            wait_until(lambda: len(testnet.fetch_json("timeline")["samples"]) > sample_count)
            wait_until(lambda: testnet.fetch_json("timeline")["newest_decision"])
            timeline, status = testnet.fetch_json("timeline"), testnet.fetch_json("status")
        finally:
            replica.terminate()
    assert {sample["executed_per_s"] for sample in timeline["samples"]} == {0}
    assert list_switches(timeline)[: len(switches)] == switches
    assert bool(switches) == bool(list_switches(timeline)) == (status["policy"] == "rotate")


def render_figures(page, status, timeline):
    page.route("**/status", lambda route: route.fulfill(json=status | {"summary": "replaced"}))
    page.route("**/timeline", lambda route: route.fulfill(json=timeline))
    page.reload()
    expect(page.get_by_role("status")).to_have_text("replaced")


def test_a_replica_that_returns_into_a_stall_shows_its_lag_and_no_old_protocol(testnet, page):
    testnet.send_signal(signal.SIGKILL, 0)
    testnet.wait_for_exit(0)
    testnet.read_balance()
    settled_at = time.time()
    testnet.read_balance()
    testnet.send_signal(signal.SIGKILL, 2, 3)
    command = [os.environ["WULAN_BINARY"], "start", "--home", testnet.directory / "bank-0"]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as replica:
        try:
            expect(page.get_by_role("status")).to_contain_text("the cluster has stalled")
            status = testnet.fetch_json("status")
            lag = status["members"][1]["certified_height"] - status["certified_height"]
            lags = [f"{lag:,}", "0", "\N{EN DASH}", "\N{EN DASH}"]
            expect(page.locator("td[data-heading='Blocks behind']")).to_have_text(lags)
            assert ("unknown" in page.locator("#tiles").text_content()) == (lag > 0)
            console = subprocess.check_output([command[0], "status", *command[2:]], text=True)
        finally:
            replica.terminate()
    assert re.search(rf"0 +bank-0 +\w+ +\d+ +{lag} ", console), console
    assert status["is_stall_start_unknown"] == (lag > 0)
    assert lag == 0 or status["time"] - status["stall_us"] > settled_at * 1e6


def test_a_spike_flattens_no_chart_and_every_row_can_be_read(testnet, page):
    samples = [
        {"time": second * 10**6, "p99_us": 10**7 if second == 30 else 20_000 + second % 2 * 40_000}
        for second in range(60)
    ]
    event = {"epoch": 1, "protocol": "pbft", "change": "x", "reason": "", "suspects": []}
    events = [event | {"time": sample["time"]} for sample in samples]
    render_figures(page, testnet.fetch_json("status"), {"samples": samples, "events": events})
    path = page.locator("#latency path.warning").get_attribute("d")
    _, high, low = sorted({int(y) for y in re.findall(r",(\d+)", path)})
    assert low - high > 10
    assert page.locator("#events button").count() == 60
    page.locator("#events button", has_text="00:00:30").click()
    expect(page.locator("#latency-readout")).to_contain_text("p99 10,000")
    page.locator("#latency").hover(position={"x": 56, "y": 50})
    expect(page.locator("#sync-readout")).to_contain_text("00:00:00")


def test_gaps_have_no_line_and_no_null(testnet, page):
    sample = {"executed_per_s": 5, "p50_us": None, "p99_us": None, "protocol": "pbft"}
    gap = {"time": 0, "epoch": 9, "protocol": "pbft", "kind": "gap", "reason": "", "suspects": []}
    samples = [sample | {"time": second * 10**6} for second in (1, 2, 22, 23, 24)]
    render_figures(page, testnet.fetch_json("status"), {"samples": samples, "events": [gap]})
    assert "null" not in page.locator("#events").text_content()
    assert page.locator("#throughput path").get_attribute("d").count("M") == 2
    assert page.locator("#throughput rect").count() == 2


def test_a_member_that_is_down_since_before_a_restart_has_no_known_lag(testnet, page):
    testnet.send_signal(signal.SIGKILL, 0, 3)
    testnet.wait_for_exit(0)
    command = [os.environ["WULAN_BINARY"], "start", "--home", testnet.directory / "bank-0"]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as replica:
        try:
            wait_until(lambda: testnet.fetch_json("status").get("is_ready"))
            expect(page.locator("td[data-heading='Blocks behind']").last).to_have_text(
                "\N{EN DASH}"
            )
            metrics = page.request.get(testnet.url + "metrics").text()
        finally:
            replica.terminate()
    assert 'member_lag_blocks{member="3"} NaN' in metrics
