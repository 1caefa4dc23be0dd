"""Every test that docs/guarantee-tests.md names exists."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[2]
SOURCE_PATTERNS = ("crates/**/*.rs", "python/tests/*.py", "tests/**/*.py")


def test_named_tests_exist() -> None:
    sources = [path.read_text() for pattern in SOURCE_PATTERNS for path in ROOT.glob(pattern)]
    functions = set(re.findall(r"\b(?:fn|def|mod) (\w+)(?:\(| \{)", "".join(sources)))
    page = (ROOT / "docs" / "guarantee-tests.md").read_text()
    last_cells = re.findall(r"\|([^|\n]*)\|$", page, re.MULTILINE)
    names = set(re.findall(r"`(\w+)`", "".join(last_cells)))
    assert names, "the page names no test"
    assert names - functions == set()
