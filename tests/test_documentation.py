"""The manual's links, and the tests and commands that it names, exist."""

import re
from pathlib import Path

import click
import pytest

from choiceledger.cli.main import root_command

ROOT = Path(__file__).parents[1]
PAGES = sorted([*ROOT.glob("*.md"), *ROOT.glob("docs/*.md"), *ROOT.glob("tests/**/README.md")])
CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.DOTALL | re.MULTILINE)
for_each_page = pytest.mark.parametrize("page", PAGES, ids=lambda x: str(x.relative_to(ROOT)))


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", CODE_BLOCK.sub("", page.read_text()), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", each.lower()).replace(" ", "-") for each in headings}


def is_valid_link(page, link):
    name, _, anchor = link.partition("#")
    target = page.parent / name if name else page
    return target.exists() and (not anchor or anchor in list_anchors(target))


@for_each_page
def test_links_have_targets(page):
    links = re.findall(r"\]\((?!https?:)([^) ]+)\)", CODE_BLOCK.sub("", page.read_text()))
    assert [link for link in links if not is_valid_link(page, link)] == []


def test_named_tests_exist():
    sources = "".join(path.read_text() for path in ROOT.glob("tests/**/test_*.py"))
    text = "".join(page.read_text() for page in PAGES)
    names = set(re.findall(r"[`:](test_\w+)`", text))
    assert names - set(re.findall(r"def (test_\w+)", sources)) == set()


def list_unknown_words(line):
    """Return the subcommands and options in a command line that the program does not have."""
    command, words = root_command, line.partition(" #")[0].split()
    while isinstance(command, click.Group) and words and not words[0].startswith("-"):
        name = words.pop(0)
        if (command := command.get_command(click.Context(command), name)) is None:
            return [name]
    options = {name for each in command.params for name in (*each.opts, *each.secondary_opts)}
    return [x for x in words if x.startswith("--") and x.split("=")[0] not in {*options, "--help"}]


@for_each_page
def test_commands_and_options_exist(page):
    code = "\n".join(CODE_BLOCK.findall(page.read_text())).replace("\\\n", " ")
    lines = re.findall(r"^ *(?:\$ )?choiceledger (.*)", code, re.MULTILINE)
    assert {line: words for line in lines if (words := list_unknown_words(line))} == {}
