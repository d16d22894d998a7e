"""Reserves loopback ports for simulated clusters.

A cluster's ports are unbound until its servers have started, and while any is stopped, so a probe
alone would give them to a second cluster. A registry, shared by all of a user's processes, records
each port's owner: a process id, or a file's path. A reservation ends when its owner is gone.
"""

import contextlib
import fcntl
import os
import random
import socket
from collections.abc import Iterable, Iterator
from itertools import islice
from pathlib import Path

import msgspec
import psutil

from choiceledger.errors import ChoiceLedgerError

LOOPBACK_HOST = "127.0.0.1"

_PORT_RANGE = range(11_000, 32_768)
_EPHEMERAL_RANGE_PATH = Path("/proc/sys/net/ipv4/ip_local_port_range")
# Ports belong to the machine, so the path does not depend on TMPDIR or HOME.
_REGISTRY_PATH = Path(f"/tmp/choiceledger-ports-{os.getuid()}.json")

_Registry = dict[int, int | str]


class PortError(ChoiceLedgerError):
    """Too few loopback ports are available."""


def reserve_ports(port_count: int) -> list[int]:
    """Return free ports, which are reserved until this process exits."""
    ephemeral_ports = _read_ephemeral_range()
    candidates = random.Random().sample(_PORT_RANGE, len(_PORT_RANGE))
    # Any outgoing connection may take an unbound ephemeral port, so those come last.
    candidates.sort(key=ephemeral_ports.__contains__)
    with _edit_registry() as registry:
        available = (port for port in candidates if port not in registry and _is_port_free(port))
        ports = sorted(islice(available, port_count))
        if len(ports) < port_count:
            raise PortError(
                f"fewer than {port_count} ports from {_PORT_RANGE[0]} to {_PORT_RANGE[-1]} are "
                f"free; delete unused clusters, which {_REGISTRY_PATH} lists"
            )
        registry.update(dict.fromkeys(ports, os.getpid()))
    return ports


def assign_ports(ports: Iterable[int], owner_path: Path) -> None:
    """Keep ports reserved for as long as owner_path exists."""
    with _edit_registry() as registry:
        registry.update(dict.fromkeys(ports, str(owner_path.absolute())))


@contextlib.contextmanager
def _edit_registry() -> Iterator[_Registry]:
    """Lock the registry, yield the reservations that are in force, and store the changes."""
    descriptor = os.open(_REGISTRY_PATH, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
    with os.fdopen(descriptor, "r+b") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        registry: _Registry = {}
        with contextlib.suppress(msgspec.DecodeError):  # The file is new, or its writer was killed.
            registry = msgspec.json.decode(file.read(), type=_Registry)
        owners = set(filter(_is_owner_present, set(registry.values())))
        registry = {port: owner for port, owner in registry.items() if owner in owners}
        yield registry
        file.seek(0)
        file.write(msgspec.json.encode(registry))
        file.truncate()


def _is_owner_present(owner: int | str) -> bool:
    return psutil.pid_exists(owner) if isinstance(owner, int) else os.access(owner, os.F_OK)


def _read_ephemeral_range() -> range:
    try:
        first_port, last_port = map(int, _EPHEMERAL_RANGE_PATH.read_text().split())
    except OSError:
        return range(49_152, 65_536)  # RFC 6335, which systems other than Linux follow.
    return range(first_port, last_port + 1)


def _is_port_free(port: int) -> bool:
    with socket.socket() as probe:
        try:
            probe.bind((LOOPBACK_HOST, port))
        except OSError:
            return False
    return True
