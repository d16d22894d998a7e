"""The disk cache of compiled functions."""

import runpy

import numba
import pytest

from choiceledger.model.compilation import compile_cached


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
