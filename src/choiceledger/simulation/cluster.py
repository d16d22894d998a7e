"""The directory of a simulated consortium.

    cluster.json        the manifest: processes, addresses and settings
    client.toml         the credentials of every client role and of the simulated residents
    dictionary.toml     the data dictionary with which the population was imported
    consortium/         the administrator's directory
    credentials/NAME/   each party's credentials, which survive the loss of its data directory
    data/NAME/          each process's data directory
    logs/NAME.log       each process's output
    run/                pid files, and each node's last import counter and offline probabilities

To spread a cluster over machines, create it with their addresses, copy the directory to each,
and pass `launcher.start_processes` the names that run there.
"""

import math
import secrets
import shutil
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Literal, Self

import msgspec
import tomli_w

from choiceledger.consensus.entries import Member
from choiceledger.consortium import CLIENT_ROLES, create_consortium
from choiceledger.dictionary.files import DICTIONARY_FILE_NAME
from choiceledger.errors import ChoiceLedgerError
from choiceledger.simulation.local.link_profiles import LINK_PROFILES
from choiceledger.simulation.local.ports import LOOPBACK_HOST, assign_ports, reserve_ports
from choiceledger.simulation.local.processes import PidFile
from choiceledger.transport.addresses import parse_address
from choiceledger.transport.credentials import CREDENTIALS_DIRECTORY_NAME
from choiceledger.transport.files import create_directory, write_file_atomically
from choiceledger.transport.identity import Role

INSTITUTION = "simulation"
AGENT_NAME = "revocation-agent"
CHURN_NAME = "node-churn"
NODE_LAUNCHER_NAME = "node-launcher"

_NODES_PER_RELAY = 128
_MIN_RELAY_COUNT = 2
_STATE_ENTRIES = (
    "cluster.json",
    "client.toml",
    DICTIONARY_FILE_NAME,
    "consortium",
    "credentials",
    "data",
    "run",
)


class ClusterError(ChoiceLedgerError):
    """A simulated cluster cannot be created, found or started."""


class ProcessSpec(msgspec.Struct, frozen=True, omit_defaults=True):
    """address is an operator's HTTP address or a relay's listening address.

    proxy_addresses lead to a relay, one over each class of link in the workload's link profile.
    """

    name: str
    role: Role
    address: str | None = None
    peer_address: str | None = None
    proxy_addresses: tuple[str, ...] = ()

    @property
    def proxy_name(self) -> str:
        return f"{self.name}-links"


class Workload(msgspec.Struct, frozen=True):
    """The simulated residents and nodes, and their behaviour.

    frozen_probabilities replace frozen_fraction for the nodes that they name.

    A nodes_per_process above 1 saves memory and CPU time. It is off by default because such nodes
    fail together, and do not pad; use it when a population does not fit the machine otherwise.
    See journal/nodes-per-process.md.
    """

    population_directory: str
    resident_count: int
    offline_fraction: float = 0.0
    revocations_per_hour: float = 0.0
    frozen_fraction: float = 0.0
    link_profile: str = "loopback"
    frozen_probabilities: dict[str, float] = {}
    nodes_per_process: int = 1

    def get_frozen_probability(self, name: str) -> float:
        return self.frozen_probabilities.get(name, self.frozen_fraction)


class _Manifest(msgspec.Struct, frozen=True):
    format_version: Literal[1]
    workload: Workload
    resident_secret: bytes
    processes: list[ProcessSpec]


class Cluster:
    def __init__(self, directory: Path, manifest: _Manifest) -> None:
        self.directory = directory.absolute()
        self.manifest_path = self.directory / "cluster.json"
        self.config_path = self.directory / "client.toml"
        self.dictionary_path = self.directory / DICTIONARY_FILE_NAME
        self.workload = manifest.workload
        self.resident_secret = manifest.resident_secret
        self.processes = {process.name: process for process in manifest.processes}

    @classmethod
    def load(cls, directory: Path) -> Self:
        path = directory / "cluster.json"
        try:
            return cls(directory, msgspec.json.decode(path.read_bytes(), type=_Manifest))
        except FileNotFoundError:
            raise ClusterError(
                f"{directory} holds no cluster; `choiceledger local up` creates one"
            ) from None
        except msgspec.DecodeError as error:
            raise ClusterError(f"{path} is malformed: {error}") from error

    def select_processes(self, role: Role) -> list[ProcessSpec]:
        return [process for process in self.processes.values() if process.role == role]

    def get_data_directory(self, name: str) -> Path:
        return self.directory / "data" / name

    def get_credentials_directory(self, name: str) -> Path:
        return self.directory / "credentials" / name

    def get_log_path(self, name: str) -> Path:
        return self.directory / "logs" / f"{name}.log"

    def get_pid_file(self, name: str) -> PidFile:
        return PidFile(self.directory / "run" / f"{name}.pid")

    def get_import_counter_path(self, name: str) -> Path:
        return self.directory / "run" / f"{name}.import-counter"

    def get_offline_probabilities_path(self, name: str) -> Path:
        return self.directory / "run" / f"{name}.offline-probabilities.npy"

    def register_ports(self) -> None:
        """Keep new clusters off this one's loopback ports for as long as its manifest exists."""
        endpoints = [
            parse_address(address)
            for process in self.processes.values()
            for address in (process.address, process.peer_address, *process.proxy_addresses)
            if address
        ]
        ports = [port for host, port in endpoints if host == LOOPBACK_HOST]
        assign_ports(ports, self.manifest_path)

    def restore_credentials(self, name: str) -> None:
        """Put the issued credentials into a data directory that lacks them, durably."""
        destination = self.get_data_directory(name) / CREDENTIALS_DIRECTORY_NAME
        for source in (self.get_credentials_directory(name) / CREDENTIALS_DIRECTORY_NAME).iterdir():
            if not (destination / source.name).exists():
                create_directory(destination)
                write_file_atomically(destination / source.name, source.read_bytes())


def require_unused_directory(directory: Path) -> None:
    for entry in _STATE_ENTRIES:
        if (directory / entry).exists():
            raise ClusterError(
                f"{directory / entry} already exists; use a new directory, "
                "or `choiceledger local start` to restart a cluster"
            )


def create_cluster(
    directory: Path,
    workload: Workload,
    operators: Sequence[Member],
    relay_addresses: Sequence[str],
    node_names: Sequence[str],
) -> Cluster:
    """Found a consortium and issue every party's credentials. Nothing is started."""
    relays = _create_relays(workload, relay_addresses)
    processes = [
        *(ProcessSpec(m.name, Role.OPERATOR, m.http_address, m.peer_address) for m in operators),
        *relays,
    ]
    reserved_names = {
        AGENT_NAME,
        CHURN_NAME,
        NODE_LAUNCHER_NAME,
        *CLIENT_ROLES,
        *(process.name for process in processes),
        *(relay.proxy_name for relay in relays),
    }
    if conflicts := reserved_names.intersection(node_names):
        raise ClusterError(f"the node name {min(conflicts)!r} is reserved; rename its diary file")
    processes += [ProcessSpec(name, Role.NODE) for name in node_names]
    manifest = _Manifest(1, workload, secrets.token_bytes(32), processes)
    cluster = Cluster(directory, manifest)

    require_unused_directory(directory)
    for name in ("credentials", "data", "logs", "run"):
        (directory / name).mkdir(parents=True, exist_ok=True)
    consortium = create_consortium(directory / "consortium", operators, relay_addresses)

    def issue_credentials(process: ProcessSpec) -> None:
        output_directory = cluster.get_credentials_directory(process.name)
        if process.role == Role.OPERATOR:
            data_directory = cluster.get_data_directory(process.name)
            consortium.get_operator_directory(process.name).rename(data_directory)
            shutil.copytree(
                data_directory / CREDENTIALS_DIRECTORY_NAME,
                output_directory / CREDENTIALS_DIRECTORY_NAME,
            )
        else:
            consortium.issue_credentials(
                process.role, process.name, output_directory, institution=INSTITUTION
            )

    clients = [ProcessSpec(str(role), role) for role in CLIENT_ROLES]
    with ThreadPoolExecutor() as pool:  # The time goes into fsync.
        list(pool.map(issue_credentials, [*processes, *clients]))

    config = {client.name: f"credentials/{client.name}" for client in clients}
    config["resident_secret"] = manifest.resident_secret.hex()
    write_file_atomically(cluster.config_path, tomli_w.dumps(config).encode())
    write_file_atomically(cluster.manifest_path, msgspec.json.format(msgspec.json.encode(manifest)))
    cluster.register_ports()
    return cluster


def _create_relays(workload: Workload, addresses: Sequence[str]) -> list[ProcessSpec]:
    class_count = len(LINK_PROFILES[workload.link_profile])
    return [
        ProcessSpec(f"relay-{index}", Role.RELAY, address, None, (*reserve_addresses(class_count),))
        for index, address in enumerate(addresses)
    ]


def delete_cluster_state(directory: Path) -> None:
    """Delete everything that create_cluster wrote, except the logs."""
    for entry in _STATE_ENTRIES:
        if (directory / entry).is_dir():
            shutil.rmtree(directory / entry)
        else:
            (directory / entry).unlink(missing_ok=True)


def allocate_addresses(operator_count: int, node_count: int) -> tuple[list[Member], list[str]]:
    """Return operators and relay addresses on reserved loopback ports."""
    relay_count = max(_MIN_RELAY_COUNT, math.ceil(node_count / _NODES_PER_RELAY))
    addresses = iter(reserve_addresses(2 * operator_count + relay_count))
    operators = [
        Member(f"operator-{index}", next(addresses), next(addresses))
        for index in range(operator_count)
    ]
    return operators, list(addresses)


def reserve_addresses(address_count: int) -> list[str]:
    return [f"{LOOPBACK_HOST}:{port}" for port in reserve_ports(address_count)]
