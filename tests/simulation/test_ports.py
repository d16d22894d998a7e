"""Port reservations, in a range so small that unreserved choices would collide."""

import multiprocessing
import os
import shutil
import socket
from concurrent.futures import ProcessPoolExecutor

import pytest

from choiceledger.simulation.cluster import Cluster, Workload, allocate_addresses, create_cluster
from choiceledger.simulation.local import ports
from choiceledger.simulation.local.launcher import start_processes
from choiceledger.simulation.local.ports import LOOPBACK_HOST, PortError, reserve_ports

PORT_COUNT = 24
# One operator, and two relays with four proxies each.
CLUSTER_PORT_COUNT = 12


@pytest.fixture(autouse=True)
def port_range(monkeypatch, tmp_path):
    port_range = reserve_ports(PORT_COUNT)
    monkeypatch.setattr(ports, "_PORT_RANGE", port_range)
    monkeypatch.setattr(ports, "_REGISTRY_PATH", tmp_path / "ports.json")
    return port_range


def open_process_pool(process_count):
    return ProcessPoolExecutor(process_count, multiprocessing.get_context("fork"))


def create_stopped_cluster(directory):
    workload = Workload("", 0, link_profile="community")
    create_cluster(directory, workload, *allocate_addresses(1, 0), [])


def assert_available_count(expected_count):
    with open_process_pool(1) as pool:
        with pytest.raises(PortError, match=f"fewer than {expected_count + 1} ports"):
            pool.submit(reserve_ports, expected_count + 1).result()
        assert len(pool.submit(reserve_ports, expected_count).result()) == expected_count


def test_concurrent_processes_get_distinct_ports_until_they_exit(port_range):
    with open_process_pool(4) as pool:
        blocks = pool.map(reserve_ports, [2] * (PORT_COUNT // 2))
        assert sorted(port for block in blocks for port in block) == port_range
    assert reserve_ports(PORT_COUNT) == port_range


def test_stopped_cluster_keeps_its_ports_until_it_is_deleted(tmp_path):
    with open_process_pool(1) as pool:
        pool.submit(create_stopped_cluster, tmp_path / "cluster").result()
    assert_available_count(PORT_COUNT - CLUSTER_PORT_COUNT)

    directory = (tmp_path / "cluster").rename(tmp_path / "moved")
    start_processes(Cluster.load(directory), [], print)
    assert_available_count(PORT_COUNT - CLUSTER_PORT_COUNT)

    shutil.rmtree(directory)
    assert_available_count(PORT_COUNT)


def test_port_of_another_program_is_skipped(port_range):
    with socket.create_server((LOOPBACK_HOST, port_range[0])):
        assert reserve_ports(PORT_COUNT - 1) == port_range[1:]


def test_ephemeral_ports_are_chosen_last(port_range, monkeypatch, tmp_path):
    range_path = tmp_path / "ip_local_port_range"
    range_path.write_text(f"{port_range[8]}\t65535\n")
    monkeypatch.setattr(ports, "_EPHEMERAL_RANGE_PATH", range_path)
    assert reserve_ports(8) == port_range[:8]
    assert reserve_ports(PORT_COUNT - 8) == port_range[8:]


def test_truncated_registry_is_replaced():
    ports._REGISTRY_PATH.write_text(f'{{"11000": {os.getpid()}, "11')
    reserve_ports(1)
    assert_available_count(PORT_COUNT - 1)
