"""The known issues list exactly the expected failures, and the journal all its entries."""

import re
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[1]


def test_known_issues_name_every_expected_failure_and_no_other_test():
    command = [sys.executable, "-m", "pytest", "--collect-only", "--quiet", "-m", "xfail"]
    output = subprocess.run(command, cwd=ROOT, capture_output=True, text=True, check=True).stdout
    section = (ROOT / "docs" / "known-issues.md").read_text()
    assert set(re.findall(r"`(test_\w+)`", section)) == set(re.findall(r"::(test_\w+)", output))


def test_journal_index_lists_every_entry():
    links = re.findall(r"\]\(([\w-]+\.md)\)", (ROOT / "journal" / "README.md").read_text())
    assert {*links, "README.md"} == {path.name for path in ROOT.glob("journal/*.md")}
