"""The README lists exactly the tests that are expected to fail, and the journal all its entries."""

import re
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[1]


def test_readme_names_every_expected_failure_and_no_other_test():
    command = [sys.executable, "-m", "pytest", "--collect-only", "--quiet", "-m", "xfail"]
    output = subprocess.run(command, cwd=ROOT, capture_output=True, text=True, check=True).stdout
    section = (ROOT / "README.md").read_text().partition("## Known issues")[2]
    assert set(re.findall(r"`(test_\w+)`", section)) == set(re.findall(r"::(test_\w+)", output))


def test_journal_index_lists_every_entry():
    links = re.findall(r"\]\(([\w-]+\.md)\)", (ROOT / "journal" / "README.md").read_text())
    assert {*links, "README.md"} == {path.name for path in ROOT.glob("journal/*.md")}
