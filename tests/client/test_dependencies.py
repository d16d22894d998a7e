"""The lowest versions that pyproject.toml permits."""

import tomllib
from pathlib import Path

import pytest
from packaging.requirements import Requirement


@pytest.mark.parametrize(("name", "unusable_version"), [("shapely", "2.0.3"), ("pandas", "2.2.1")])
def test_minimum_versions_support_numpy_2(name, unusable_version):
    project = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
    [requirement] = (r for r in map(Requirement, project["dependencies"]) if r.name == name)
    assert unusable_version not in requirement.specifier
