"""A real browser. Needs `chromium` on the path, or its location in `CHROMIUM`."""

import contextlib
import json
import os
import shutil
import urllib.request

import pytest
from local_cluster import TEST_TIMEOUT_S
from playwright.sync_api import expect, sync_playwright

CHROMIUM_PATH = os.environ.get("CHROMIUM") or shutil.which("chromium")

pytestmark = pytest.mark.skipif(CHROMIUM_PATH is None, reason="needs Chromium")
expect.set_options(timeout=TEST_TIMEOUT_S * 1000)


@pytest.fixture(scope="module")
def browser():
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=CHROMIUM_PATH, args=["--disable-quic"])


@contextlib.contextmanager
def open_page(browser):
    errors = []
    with browser.new_page() as page:
        page.on("pageerror", lambda error: errors.append(error))
        yield page
    assert errors == []


def fetch_json(url):
    try:
        with urllib.request.urlopen(url, timeout=TEST_TIMEOUT_S) as response:
            return json.load(response)
    except OSError:
        return {}
