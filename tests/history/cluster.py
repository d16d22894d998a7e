"""A local cluster whose processes can be killed, paused, restored and partitioned.

This module uses the product's launcher to start processes. No verdict depends on it.
"""

import contextlib
import json
import os
import shutil
import signal
import ssl
import threading
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import httpx
import psutil

from choiceledger.simulation.cluster import (
    Cluster,
    Workload,
    allocate_addresses,
    create_cluster,
)
from choiceledger.simulation.local.ports import reserve_ports
from choiceledger.simulation.local.processes import get_state
from choiceledger.simulation.local.workspace import Workspace
from choiceledger.simulation.population_files import read_population
from tests.cluster.harness import run_command, wait_until
from tests.history.proxy import Proxies

_TCP_TABLE_PATH = Path("/proc/net/tcp")


class FaultyCluster:
    def __init__(self, layout: Cluster, workspace: Workspace) -> None:
        self.layout, self._workspace = layout, workspace
        self.operators, self.relays, self.nodes = (
            [process.name for process in layout.select_processes(role)]
            for role in ("operator", "relay", "node")
        )
        self.proxies = Proxies(self._find_port_owner)
        self._tcp_table, self._tcp_table_lock = [], threading.Lock()
        self.killed_names: set[str] = set()
        credentials = layout.get_credentials_directory("researcher") / "credentials"
        context = ssl.create_default_context(cafile=credentials / "authority.pem")
        context.load_cert_chain(credentials / "identity.pem")
        self.http = httpx.Client(verify=context, timeout=2, trust_env=False)

    def read_document(self, operator: str, path: str) -> dict[str, Any] | None:
        try:
            response = self.http.get(f"https://{self.layout.processes[operator].address}{path}")
        except httpx.TransportError:
            return None
        return response.json() if response.is_success else None

    def read_statuses(self) -> list[dict[str, Any]]:
        statuses = [self.read_document(operator, "/v1/status") for operator in self.operators]
        return list(filter(None, statuses))

    def count_steps(self, operator: str) -> int:
        """Return the committed steps of all jobs, read through operator."""
        jobs = wait_until(lambda: self.read_document(operator, "/v1/jobs"))["jobs"]
        return sum(job["step"] for job in jobs)

    def list_exited_processes(self) -> list[str]:
        """Return the processes that are not running although no fault killed them."""
        names = self.layout.processes.keys() - self.killed_names
        return sorted(name for name in names if not self._find_process(name))

    def send_signal(self, signal_number: int, *names: str) -> None:
        processes = {name: self._find_process(name) for name in names}
        for name, process in processes.items():
            assert process, f"{name} exited by itself"
            os.kill(process.pid, signal_number)

    @contextlib.contextmanager
    def impair_process(self, name: str, fault_name: str) -> Iterator[None]:
        """The cluster's workspace needs `enable_gray_faults`."""
        path = self._workspace.directory / f"{fault_name}.{self._find_process(name).pid}"
        path.touch()
        try:
            yield
        finally:
            path.unlink()

    def signal_children(self, signal_number: int, names: Sequence[str], kind: str = "") -> int:
        """Signal the children of the operators among names, and return how many were of kind."""
        child_count = 0
        for name in set(names) & set(self.operators):
            for child in self._find_process(name).children():
                with contextlib.suppress(psutil.NoSuchProcess):
                    if not kind or child.cmdline()[-1:] == [kind]:
                        child.send_signal(signal_number)
                        child_count += 1
        return child_count

    def run_operator_command(self, command: str, name: str, *file_names: str) -> None:
        paths = [self.layout.get_data_directory(name)]
        paths += map(self._workspace.directory.joinpath, file_names)
        result = run_command("operator", command, *paths, environment=self._workspace.environment)
        assert result.returncode == 0, result.stderr

    def kill_processes(self, *names: str) -> None:
        self.send_signal(signal.SIGKILL, *names)
        self.killed_names.update(names)
        wait_until(lambda: not any(map(self._find_process, names)))

    def start_processes(self, *names: str) -> None:
        """Without names, start every process and wait for enrolment."""
        result = run_command(
            "local", "start", self.layout.directory, *names, environment=self._workspace.environment
        )
        assert result.returncode == 0, result.stderr
        self.killed_names.difference_update(names)

    def start_node_unrepaired(self, name: str) -> None:
        """Start a node on its directory as it is; `local start` would import its diaries again."""
        self.layout.get_import_counter_path(name).write_text("1")
        self.start_processes(name)

    def import_diaries(self, name: str) -> None:
        """Import a node's diaries again, which advances its import counter."""
        self.kill_processes(name)
        self.layout.get_import_counter_path(name).unlink()
        self.start_processes(name)

    def copy_directory(self, name: str) -> Path:
        """Return a snapshot of a running process's data directory."""
        copy = self._workspace.directory / "copies" / name
        self.send_signal(signal.SIGSTOP, name)
        wait_until(lambda: get_state(self._find_process(name)) == "paused")
        # An operator's forked child may rename its cache file meanwhile.
        with contextlib.suppress(shutil.Error):
            shutil.copytree(self.layout.get_data_directory(name), copy)
        self.send_signal(signal.SIGCONT, name)
        return copy

    def replace_directory(self, name: str, copy: Path | None) -> None:
        """Replace a killed process's data directory with copy, or delete it."""
        shutil.rmtree(self.layout.get_data_directory(name))
        if copy:
            shutil.move(copy, self.layout.get_data_directory(name))

    def _find_process(self, name: str) -> psutil.Process | None:
        return self.layout.get_pid_file(name).find_process()

    def _find_port_owner(self, port: int) -> str | None:
        """Reading the machine's socket table is slow, so simultaneous connections share a read."""
        with self._tcp_table_lock:
            if name := self._search_tcp_table(port):
                return name
            self._tcp_table = _TCP_TABLE_PATH.read_text().splitlines()
            return self._search_tcp_table(port)

    def _search_tcp_table(self, port: int) -> str | None:
        address = f"0100007F:{port:04X}"
        rows = (line.split() for line in self._tcp_table if address in line)
        targets = {f"socket:[{row[9]}]" for row in rows if row[1] == address}
        for name in self.operators + self.relays:
            if process := self._find_process(name):
                for descriptor in Path(f"/proc/{process.pid}/fd").glob("*"):
                    with contextlib.suppress(OSError):
                        if str(descriptor.readlink()) in targets:
                            return name
        return None


def enable_gray_faults(workspace: Workspace) -> None:
    """Patch the processes that workspace starts from now on. That slows down each start."""
    paths = str(Path(__file__).with_name("gray_faults")), workspace.environment.get("PYTHONPATH")
    workspace.environment["PYTHONPATH"] = os.pathsep.join(filter(None, paths))
    workspace.environment["FAULT_DIRECTORY"] = str(workspace.directory)


@contextlib.contextmanager
def open_cluster(
    workspace: Workspace, population_directory: Path, operator_count: int, offline_fraction: float
) -> Iterator[FaultyCluster]:
    """Start a cluster whose operators listen behind proxies. The workspace stops it."""
    directory, nodes = workspace.directory / "cluster", read_population(population_directory)
    resident_count = sum(len(node.residents) for node in nodes)
    members, relay_addresses = allocate_addresses(operator_count, len(nodes))
    manifest_path = create_cluster(
        directory,
        Workload(str(population_directory.absolute()), resident_count, offline_fraction),
        members,
        relay_addresses,
        [node.name for node in nodes],
    ).manifest_path
    manifest, routes = json.loads(manifest_path.read_text()), {}
    for process, port in zip(manifest["processes"], reserve_ports(operator_count), strict=False):
        routes[process["name"]] = (int(process["peer_address"].split(":")[1]), port)
        process["peer_address"] = f"127.0.0.1:{port}"
    manifest_path.write_text(json.dumps(manifest))
    cluster = FaultyCluster(Cluster.load(directory), workspace)
    with cluster.http, cluster.proxies.serve_ports(routes):
        cluster.start_processes()
        yield cluster
