"""Runs one operator on its directory: the consensus process, which supervises the others."""

import contextlib
import gc
import logging
import os
import resource
import sys
from dataclasses import replace
from pathlib import Path

from choiceledger.base.runtime import run_periodically
from choiceledger.consensus.sqlite_storage import SqliteLogStorage
from choiceledger.consortium import LEDGER_FILE_NAME
from choiceledger.errors import ChoiceLedgerError
from choiceledger.operator.core import TICK_INTERVAL_MS
from choiceledger.operator.http.certificates import ContextTable
from choiceledger.operator.http.messages import HttpSettings
from choiceledger.operator.runtime.consensus_interface import HttpSupervisor
from choiceledger.operator.runtime.coroutines import run_until_first_exit
from choiceledger.operator.runtime.service import OperatorService
from choiceledger.operator.storage.backup import remove_partial_copies
from choiceledger.operator.storage.initial_lease import store_initial_lease
from choiceledger.operator.storage.prepared_caches import adopt_prepared_caches
from choiceledger.operator.workers.messages import WorkerKind
from choiceledger.transport.credentials import Credentials
from choiceledger.transport.files import lock_directory
from choiceledger.transport.identity import Role
from choiceledger.transport.links import serve_links
from choiceledger.transport.listener import bind_sockets

logger = logging.getLogger(__name__)

# Covers the limits on open and queued connections. The usual soft limit of 1,024 does not.
_DESCRIPTOR_LIMIT = 16_384


async def run_operator(
    directory: Path,
    peer_address: str | None = None,
    http_address: str | None = None,
    public_certificates: tuple[tuple[Path, Path], ...] = (),
    public_addresses: tuple[str, ...] = (),
    http_process_count: int | None = None,
) -> None:
    """Run until cancelled. The addresses default to those in the operator's credentials."""
    credentials = Credentials.load(directory, Role.OPERATOR)
    name = credentials.identity.name
    if public_certificates:
        public_addresses = public_addresses or credentials.public_addresses
    for member in credentials.operators:
        if member.name == name:
            peer_address = peer_address or member.peer_address
            http_address = http_address or member.http_address
    if not peer_address or not http_address:
        raise ChoiceLedgerError(
            f"the credentials give no address for operator {name}; pass --listen and --http"
        )
    ContextTable(credentials, public_certificates)  # Fails the command on an unusable certificate.
    _raise_descriptor_limit()
    with contextlib.ExitStack() as stack:
        stack.enter_context(lock_directory(directory))
        storage = SqliteLogStorage(directory / LEDGER_FILE_NAME)
        stack.callback(storage.close)
        store_initial_lease(storage, credentials.authority_der)
        remove_partial_copies(directory)
        adopt_prepared_caches(directory)
        service = OperatorService(directory, credentials, storage)
        server = await serve_links(peer_address, credentials, {Role.OPERATOR, Role.RELAY}, service)
        stack.callback(server.close)
        sockets = [stack.enter_context(each) for each in await bind_sockets(http_address)]
        settings = HttpSettings(
            directory,
            tuple(each.fileno() for each in sockets),
            public_certificates,
            public_addresses,
            http_process_count or _choose_http_process_count(),
        )
        supervisors = [
            HttpSupervisor(service, replace(settings, process_index=index))
            for index in range(settings.process_count)
        ]
        stack.callback(service.stop)

        def tick() -> None:
            service.tick()
            for supervisor in supervisors:
                supervisor.tick()

        # A full collection that visits every imported module would stall consensus.
        gc.freeze()
        logger.info("Operator %s listens on %s and https://%s", name, peer_address, http_address)
        await run_until_first_exit(
            [
                run_periodically(TICK_INTERVAL_MS, tick),
                *(supervisor.run() for supervisor in supervisors),
                *map(service.run_worker, WorkerKind),
            ],
            service.stop,
        )


def _choose_http_process_count() -> int:
    """Each holds a copy of the state, so a second is worthwhile only with a core to spare."""
    core_count = len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1
    return 2 if core_count >= 4 else 1


def _raise_descriptor_limit() -> None:
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    new_limit = max(soft_limit, min(hard_limit, _DESCRIPTOR_LIMIT))
    with contextlib.suppress(ValueError):  # macOS has a lower limit than the one that it reports.
        resource.setrlimit(resource.RLIMIT_NOFILE, (new_limit, hard_limit))
