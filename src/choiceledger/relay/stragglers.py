"""The nodes that one job's queries do not wait for.

A node becomes a straggler when it exceeds the job's timeout, or declines two queries in a row. It
then gets one query at a time, as a probe: a newer query would supersede that one before the node
could finish it. An answer within the timeout ends the exclusion, even if its query has been sealed.
"""

from collections.abc import Iterable
from typing import NamedTuple

from choiceledger.protocol.queries import NodeAnswer


class _Probe(NamedTuple):
    query_hash: bytes
    deadline_ms: float


_NO_PROBE = _Probe(b"", 0)


class Stragglers:
    """probes holds the latest query that each straggler was sent."""

    def __init__(self) -> None:
        self.probes: dict[str, _Probe] = {}
        self._declined_hashes: dict[str, bytes] = {}

    def add_nodes(self, names: Iterable[str]) -> None:
        self.probes.update(dict.fromkeys(names, _NO_PROBE))

    def admit_query(self, name: str, query_hash: bytes, deadline_ms: float, now_ms: float) -> bool:
        """Return whether to send the query to name. For a straggler, it becomes the probe."""
        probe = self.probes.get(name)
        if probe is None:
            return True
        if now_ms >= probe.deadline_ms:
            self.probes[name] = probe = _Probe(query_hash, deadline_ms)
        return probe.query_hash == query_hash

    def is_probe(self, name: str, query_hash: bytes) -> bool:
        return name in self.probes and self.probes[name].query_hash == query_hash

    def cancel_probe(self, name: str) -> None:
        if name in self.probes:
            self.probes[name] = _NO_PROBE

    def record_answer(self, name: str, answer: NodeAnswer, now_ms: float) -> bool:
        """Return whether name became a straggler, or stopped being one."""
        probe = self.probes.get(name)
        if answer.masked_words:
            self._declined_hashes.pop(name, None)
            if probe and probe.query_hash == answer.query_hash and now_ms < probe.deadline_ms:
                del self.probes[name]
        elif self._declined_hashes.setdefault(name, answer.query_hash) != answer.query_hash:
            self.add_nodes([name])
        else:
            self.cancel_probe(name)
        return (probe is not None) != (name in self.probes)
