"""A node directory with the example's zones and skims."""

import json
import shutil

import pytest
from click.testing import CliRunner

from choiceledger.cli.hosting.node import node_command
from tests.node.hosts import EXAMPLES, Host

HEADER = "resident_id,choice,departure_time,x0,y0,x1,y1\n"
TRIP = "r001,drive,2026-03-02 08:00,-105.05,39.75,-104.95,39.75\n"


@pytest.fixture
def host(tmp_path, monkeypatch):
    shutil.copytree(EXAMPLES.parent / "phone-host", tmp_path, dirs_exist_ok=True)
    monkeypatch.chdir(tmp_path)
    host = Host(tmp_path)
    host.write_file('locations = {origin = ["x0", "y0"], destination = ["x1", "y1"]}', "own.toml")
    host.write_file(HEADER + TRIP, "own.csv")
    return host


def run_import(*options, diary="own.csv", mapping="own.toml", skims="skims.toml"):
    arguments = ["import", ".", diary, "--mapping", mapping, "--zones", "zones.geojson", "--json"]
    arguments += ["--skims", skims, "--residents", str(EXAMPLES / "residents.csv"), *options]
    arguments += ["--link-address", "ledger.example:443"]
    return json.loads(CliRunner().invoke(node_command, arguments, catch_exceptions=False).stdout)
