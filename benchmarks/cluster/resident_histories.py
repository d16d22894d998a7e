"""Times the work of residents' histories on the leader's consensus loop, and on a node.

    python -m benchmarks.cluster.resident_histories --nodes 2000 --residents-per-node 500

The state machine and both ends of the protocol are real, and run in one thread without sockets or
disks. Statements carry no signatures, whose check costs about 0.1 ms for each returned change.
"""

import argparse
import json
import os
import time
from collections import deque
from types import SimpleNamespace

import msgspec

from choiceledger.consensus.entries import LogEntry, Membership
from choiceledger.ledger import entries
from choiceledger.ledger.residents.history_copies import HistoryCopy, encode_history_copy
from choiceledger.ledger.state import LedgerState
from choiceledger.node.history_replica import HistoryReplica
from choiceledger.operator.core import TICK_INTERVAL_MS
from choiceledger.operator.queries.history_server import HistoryServer
from choiceledger.protocol.wire import encode_message

_JOB_SECONDS = 120
_REVOCATION_INTERVAL_MS = 3600


class Ledger:
    """The parts of LocalLedger that a HistoryServer uses."""

    def __init__(self, rosters):
        self.state, self.now_ms, self._log = LedgerState(), 0.0, [None]
        self.apply_entry(entries.Genesis(entries.FORMAT_VERSION, b"", 1e-7, b""))
        rule = entries.Rule(("planning",), 1.0)
        for name, roster in rosters.items():
            self.state.registry.register_node(name, b"")
            ids, _, keys = zip(*roster, strict=True)
            enrolment = entries.ResidentsEnrolled(ids, keys, (0,) * len(ids), (rule,), (10**12,))
            self.apply_statement(name, enrolment)

    def read_entry(self, index):
        return self._log[index]

    def apply_entry(self, entry, membership=None):
        payload = entries.encode_entry(entry) if entry else b""
        self._log.append(LogEntry(len(self._log), 1, payload, membership, b""))
        assert self.state.apply_entry(self._log[-1]).error is None
        return len(payload)

    def apply_statement(self, name, statement):
        return self.apply_entry(entries.NodeSigned(name, entries.encode_entry(statement), b""))

    def charge_everyone(self):
        self.apply_entry(None)
        self.state.consent["spent"][:] += 1000
        self.state.histories.last_charge_index = self.state.applied_index


def measure_job(ledger, rosters):
    """Return the figures, and each node's keeper once it has everything."""
    requests, pages, keepers = deque(), deque(), {}
    server = HistoryServer(ledger, lambda _, page: pages.append((page, len(encode_message(page)))))
    for name, roster in rosters.items():

        def send_request(request, name=name):
            requests.append(msgspec.structs.replace(request, node_name=name))

        keeper = keepers[name] = HistoryReplica(HistoryCopy(b""), send_request, os.urandom)
        keeper.set_view(b"view", 0)
        keeper.follow_roster(roster, 0)
    totals = SimpleNamespace(leader_seconds=0.0, node_seconds=0.0, bytes=0, pages=0, max_tick=0.0)

    def run_tick():
        ledger.now_ms += TICK_INTERVAL_MS
        start = time.process_time()
        while requests:
            server.enqueue_request("relay", requests.popleft())
        server.tick()
        middle = time.process_time()
        while pages:
            page, size = pages.popleft()
            keepers[page.node_name].handle_page(page, ledger.now_ms)
            encode_history_copy(keepers[page.node_name].copy)
            totals.bytes, totals.pages = totals.bytes + size, totals.pages + 1
        totals.node_seconds += time.process_time() - middle
        totals.leader_seconds += middle - start
        totals.max_tick = max(totals.max_tick, middle - start)
        if ledger.now_ms % 500 == 0:
            for keeper in keepers.values():
                keeper.tick(ledger.now_ms)

    def wait_for_nodes():
        start_ms, index = ledger.now_ms, ledger.state.histories.last_charge_index
        while any(each.copy.known_index < max(1, index) for each in keepers.values()):
            run_tick()
        return (ledger.now_ms - start_ms) / 1000

    wait_for_nodes()
    vars(totals).update(dict.fromkeys(vars(totals), 0))
    ledger.state.jobs.active["job"] = None
    for tick in range(_JOB_SECONDS * 1000 // TICK_INTERVAL_MS):
        if tick % 10 == 0:
            ledger.charge_everyone()
        if tick % (_REVOCATION_INTERVAL_MS // TICK_INTERVAL_MS) == 0:
            key = ledger.state.consent.public_keys[tick * 7919 % len(ledger.state.consent)]
            message = msgspec.json.encode(entries.Revocation(str(tick)))
            ledger.apply_entry(entries.ResidentSigned(key, message, bytes(64)))
        run_tick()
    figures = {
        "leader_cpu_percent": 100 * totals.leader_seconds / _JOB_SECONDS,
        "longest_tick_ms": 1000 * totals.max_tick,
        "kilobytes_per_second": totals.bytes / 1000 / _JOB_SECONDS,
        "node_ms_per_page": 1000 * totals.node_seconds / totals.pages,
        "pages_per_node_minute": totals.pages / len(keepers) * 60 / _JOB_SECONDS,
    }
    ledger.state.jobs.active.clear()
    return figures | {"seconds_after_job": wait_for_nodes()}, keepers


def measure_return(rosters, keepers, expected):
    ledger, durations, log_bytes = Ledger(rosters), [], 0
    ledger.apply_entry(None, Membership((), 2, 1))
    for name, keeper in keepers.items():
        while statement := keeper.get_return(1):
            start = time.process_time()
            log_bytes += ledger.apply_statement(name, statement)
            durations.append(time.process_time() - start)
            keeper.confirm_return()
    for column in ("spent", "is_revoked"):
        assert (ledger.state.consent[column] == expected[column]).all(), f"{column} differs"
    return {
        "return_seconds": sum(durations),
        "longest_return_entry_ms": 1000 * max(durations),
        "return_megabytes": log_bytes / 1e6,
        "file_kilobytes": len(encode_history_copy(keeper.copy)) / 1000,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=2000)
    parser.add_argument("--residents-per-node", type=int, default=500)
    options = parser.parse_args()
    size = options.residents_per_node
    rosters = {
        f"node-{index}": [
            (f"r{row}", row, os.urandom(32)) for row in range(index * size, (index + 1) * size)
        ]
        for index in range(options.nodes)
    }
    ledger = Ledger(rosters)
    figures, keepers = measure_job(ledger, rosters)
    figures |= measure_return(rosters, keepers, ledger.state.consent)
    print(json.dumps({name: round(value, 2) for name, value in figures.items()}))


if __name__ == "__main__":
    main()
