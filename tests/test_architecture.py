"""Enforces the import directions of docs/architecture.md."""

import ast
import re
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]
SOURCE = ROOT / "src" / "choiceledger"
STATISTICS = {"errors", "base", "model", "likelihood", "privacy", "queries"}
LIBRARIES = STATISTICS | {"dictionary", "estimation", "tasks", "consensus", "transport", "ledger"}
SERVERS = LIBRARIES | {"protocol"}
CLIENTS = LIBRARIES | {"api", "consortium"}
ALLOWED_IMPORTS = {
    "errors": set(),
    "base": {"errors"},
    "model": {"errors", "base"},
    "likelihood": {"errors", "base", "model"},
    "privacy": {"errors"},
    "consensus": {"errors"},
    "queries": {"errors", "base", "privacy"},
    "dictionary": STATISTICS,
    "estimation": STATISTICS | {"dictionary"},
    "tasks": STATISTICS | {"dictionary", "estimation"},
    "transport": {"errors", "consensus"},
    "ledger": LIBRARIES - {"model", "likelihood", "estimation", "tasks"},
    "protocol": LIBRARIES,
    "api": LIBRARIES,
    "consortium": LIBRARIES,
    "operator": SERVERS | CLIENTS,
    "relay": SERVERS,
    "node": SERVERS,
    "importer": SERVERS | {"node"},
    "client": CLIENTS,
    "simulation": SERVERS | CLIENTS | {"client", "node", "importer"},
    "cli": SERVERS | CLIENTS | {"client", "node", "importer", "operator", "relay", "simulation"},
}


def list_imports(component):
    """Return the names of all modules that the component imports, anywhere in its files."""
    modules = set()
    for path in [*SOURCE.glob(f"{component}.py"), *SOURCE.glob(f"{component}/**/*.py")]:
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.Import):
                modules.update(alias.name for alias in node.names)
            elif isinstance(node, ast.ImportFrom):
                assert node.level == 0, f"{path} has a relative import"
                modules.update(f"{node.module}.{alias.name}" for alias in node.names)
    return modules


def test_every_component_has_a_rule_and_a_row_in_the_architecture_page():
    components = {path.stem for path in SOURCE.glob("[a-z]*") if path.suffix in ("", ".py")}
    page = (ROOT / "docs" / "architecture.md").read_text().split("## One iteration")[0]
    assert components == set(ALLOWED_IMPORTS)
    assert components == set(re.findall(r"^\| `(\w+)(?:/|\.py)` \|", page, re.MULTILINE))


@pytest.mark.parametrize("component", ALLOWED_IMPORTS)
def test_imports_point_downward(component):
    imported = {
        module.split(".")[1]
        for module in list_imports(component)
        if module.startswith("choiceledger.")
    }
    assert imported - {component} <= ALLOWED_IMPORTS[component]


@pytest.mark.parametrize(
    "component", ["model", "likelihood", "dictionary", "estimation", "tasks", "node", "importer"]
)
def test_names_are_compared_only_through_their_keys(component):
    """A file's suffix is no name, and neither is a cell's text, which values.py parses."""
    paths = [path for path in SOURCE.glob(f"{component}/**/*.py") if path.name != "values.py"]
    assert [path for path in paths if re.search(r"(?<!suffix)\.casefold", path.read_text())] == []


@pytest.mark.parametrize("component", ["consensus", "ledger"])
def test_replicated_logic_has_no_clock_or_network(component):
    imported = {module.split(".")[0] for module in list_imports(component)}
    assert not imported & {"asyncio", "datetime", "secrets", "socket", "threading", "time"}


def test_no_test_imports_another():
    """What tests share is in support modules, so that a test can be moved or deleted alone."""
    pattern = re.compile(r"^\s*(?:from|import) tests\.[\w.]*\btest_", re.MULTILINE)
    assert [path for path in ROOT.glob("tests/**/*.py") if pattern.search(path.read_text())] == []
