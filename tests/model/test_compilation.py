"""The disk cache of compiled functions."""

import os
import runpy
import subprocess
import sys
import tomllib
from pathlib import Path

import numba
import pytest

from choiceledger.likelihood.compilation import compile_cached


@pytest.fixture
def is_loaded_from_cache(tmp_path, monkeypatch):
    monkeypatch.setattr(numba.config, "CACHE_DIR", str(tmp_path / "cache"))
    (path := tmp_path / "functions.py").write_text("def add_one(value):\n    return value + 1\n")

    def call_function():
        function = compile_cached(runpy.run_path(str(path), run_name="math")["add_one"])
        assert function(2) == 3
        return bool(function.stats.cache_hits)

    assert not call_function()
    return call_function


@pytest.mark.parametrize(
    "damage",
    [lambda _: b"", lambda content: content[:-100], lambda content: content[:-1] + b"\xff"],
    ids=["empty", "truncated", "changed"],
)
def test_damaged_file_is_replaced(is_loaded_from_cache, tmp_path, damage):
    [path] = tmp_path.rglob("*.nb?")
    path.write_bytes(damage(path.read_bytes()))
    assert [is_loaded_from_cache() for _ in range(2)] == [False, True]


def test_change_to_a_neighbouring_source_file_invalidates_the_cache(is_loaded_from_cache, tmp_path):
    (tmp_path / "callee.py").write_text("LIMIT = 2\n")
    assert [is_loaded_from_cache() for _ in range(2)] == [False, True]


def test_function_runs_if_its_file_cannot_be_written(is_loaded_from_cache, tmp_path):
    [path] = tmp_path.rglob("*.nb?")
    path.unlink()
    path.mkdir()
    assert not is_loaded_from_cache()
    assert list(path.parent.iterdir()) == [path]


def test_change_to_the_simd_module_invalidates_the_cache(is_loaded_from_cache, monkeypatch):
    def read_changed_bytes(path, read_bytes=Path.read_bytes):
        return read_bytes(path) + b"\n" * (path.name == "simd.py")

    assert is_loaded_from_cache()
    monkeypatch.setattr(Path, "read_bytes", read_changed_bytes)
    assert [is_loaded_from_cache() for _ in range(2)] == [False, True]


def test_lane_count_of_a_portable_cache_does_not_depend_on_the_host():
    code = """
from llvmlite import binding
binding.get_host_cpu_features = lambda: binding.FeatureMap(avx512f=True)
from choiceledger.likelihood.kernel.simd import LANE_COUNT
print(LANE_COUNT)
"""
    environment = os.environ | {"NUMBA_CPU_NAME": "generic"}
    environment.pop("NUMBA_CPU_FEATURES", None)
    assert int(subprocess.check_output([sys.executable, "-c", code], env=environment)) == 8


def test_required_numba_has_opaque_pointers():
    project = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
    [version] = (x.removeprefix("numba>=") for x in project["dependencies"] if "numba" in x)
    assert tuple(map(int, version.split("."))) >= (0, 62)
