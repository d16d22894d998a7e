"""Residents of a running cluster."""

import contextlib
import signal
from collections.abc import Iterator
from pathlib import Path

from choiceledger.client.config import load_config
from choiceledger.client.connection import Connection
from choiceledger.client.resident import ResidentClient
from choiceledger.consortium import Consortium
from choiceledger.simulation.resident_keys import derive_resident_seed
from choiceledger.transport.addresses import format_private_link
from tests.cluster.harness import TIMEOUT_SECONDS, RunningCluster

OPERATOR_NAMES = ("operator-0", "operator-1", "operator-2")
EXAMPLE_FORM_PATH = Path(__file__).parents[2] / "examples" / "consent-form.toml"
MARKUP = '<img src=x onerror="document.title=1"><b>&amp;</b>'


def get_address(cluster: RunningCluster, operator_name: str) -> str:
    operators = Consortium.load(cluster.directory / "consortium").profile.operators
    return next(member.http_address for member in operators if member.name == operator_name)


def derive_seed(cluster: RunningCluster, resident_id: str) -> bytes:
    return derive_resident_seed(load_config(cluster.config_path).resident_secret, resident_id)


def format_link(cluster: RunningCluster, resident_id: str, operator_name="operator-0") -> str:
    address = get_address(cluster, operator_name)
    return format_private_link(address, derive_seed(cluster, resident_id))


@contextlib.contextmanager
def connect_resident(
    cluster: RunningCluster, resident_id: str, operator_name: str | None = None
) -> Iterator[ResidentClient]:
    config = load_config(cluster.config_path)
    with Connection.from_config(config, None, operator_name) as connection:
        yield ResidentClient(derive_seed(cluster, resident_id), connection)


@contextlib.contextmanager
def pause_processes(cluster: RunningCluster, *names: str) -> Iterator[None]:
    """Stop the processes, and afterwards wait until the operators agree on a leader again."""
    cluster.send_signal(signal.SIGSTOP, *names)
    try:
        yield
    finally:
        cluster.send_signal(signal.SIGCONT, *names)
        wait_for_agreement(cluster)


def wait_for_agreement(cluster: RunningCluster) -> None:
    cluster.run_json("status", "--wait", "--timeout", TIMEOUT_SECONDS)
