"""Fixtures that run clusters of real processes. None outlives pytest, however that ends."""

import contextlib
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from choiceledger.simulation.local.workspace import open_workspace

pytest.register_assert_rewrite("tests.cluster.harness")


@contextlib.contextmanager
def _open_cluster_factory(directory: Path) -> Iterator[Callable]:
    from tests.cluster.harness import RunningCluster
    from tests.cluster.population import write_small_population

    with open_workspace() as workspace:

        def start_cluster(
            *options: object, population: Path | None = None, operator_count: int = 3
        ) -> RunningCluster:
            parent = directory / str(len(list(directory.iterdir())))
            population = population or write_small_population(parent / "population")
            options = ("--operators", operator_count, *options)
            return RunningCluster(parent / "cluster", population, workspace.environment, *options)

        yield start_cluster


@pytest.fixture
def start_cluster(tmp_path_factory):
    """start_cluster(*local_up_options, population=None, operator_count=3) -> RunningCluster"""
    with _open_cluster_factory(tmp_path_factory.mktemp("clusters")) as factory:
        yield factory


@pytest.fixture(scope="module")
def start_shared_cluster(tmp_path_factory):
    """Like start_cluster, for a module-scoped fixture."""
    with _open_cluster_factory(tmp_path_factory.mktemp("clusters")) as factory:
        yield factory


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster):
    """The default small cluster, shared by the tests of one module."""
    return start_shared_cluster()
