"""Which version of each node's store a job reads. See journal/diary-versions.md.

A job reads the stores as of its first paid query. When a node reports a later import, the job keeps
that node's previous import counter, and the node keeps that store until no job names it.

A node reads its current store instead only if it has lost the job's, or has taken over residents
by a declared move. Its residents then count as changed, and the job has no one version.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass

import msgspec
import numpy as np
from pyroaring import BitMap

from choiceledger.ledger.entries import DiariesImported
from choiceledger.ledger.jobs.job_table import JobTable
from choiceledger.ledger.jobs.records import Job
from choiceledger.ledger.nodes import Node
from choiceledger.ledger.residents.consent import ConsentTable


class RetainedVersion(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """A job's queries with version_index read a node's earlier store with import_counter."""

    job_id: str
    version_index: int
    import_counter: int


@dataclass(frozen=True)
class DiaryVersions:
    """Has no state of its own: a version belongs to its job's population."""

    jobs: JobTable
    consent: ConsentTable

    def list_retained_versions(self, node: Node) -> tuple[RetainedVersion, ...]:
        return tuple(
            RetainedVersion(job.job_id, job.population.version_index, counter)
            for job in self._iterate_readers()
            if (counter := job.population.retained_counters.get(node.index))
        )

    def record_import(self, node: Node, statement: DiariesImported) -> None:
        """Call this before the registry records statement."""
        if statement.import_counter > node.import_counter and not statement.keeps_diaries:
            for job in self._iterate_readers():
                if _count_members(job, self.consent.get_roster(node.index).rows.tolist()):
                    job.population.retained_counters.setdefault(node.index, node.import_counter)

    def record_loss(self, node: Node, import_counter: int) -> bool:
        """Return whether any job read that version."""
        roster = self.consent.get_roster(node.index)
        jobs = [
            job
            for job in self._iterate_readers()
            if job.population.retained_counters.get(node.index) == import_counter
        ]
        for job in jobs:
            self._read_current_store(job, node, _count_members(job, roster.rows.tolist()))
        return bool(jobs)

    def record_move(self, node: Node, source: Node, rows: BitMap, is_rename: bool) -> None:
        """Call this before the residents at rows join the roster of node."""
        for job in self._iterate_readers():
            if not (moved_count := _count_members(job, rows)):
                continue
            counters = job.population.retained_counters
            own_count = _count_members(job, self.consent.get_roster(node.index).rows.tolist())
            if own_count or not is_rename:
                changed_count = moved_count + own_count * (node.index in counters)
                self._read_current_store(job, node, changed_count)
                continue
            # A renamed node has its source's stores.
            counters[node.index] = counters.get(source.index, source.import_counter)
            if counters[node.index] == node.import_counter:
                del counters[node.index]
            self._discard_unsealed_queries(job)

    def _iterate_readers(self) -> Iterator[Job]:
        """A job that has neither a charge nor a query selects its version anew."""
        for job in self.jobs.active.values():
            if job.population.version_index and (job.is_population_fixed or job.queries):
                yield job

    def _read_current_store(self, job: Job, node: Node, changed_count: int) -> None:
        job.population.retained_counters.pop(node.index, None)
        if job.is_population_fixed and changed_count:
            job.population.changed_count += changed_count
            job.population.diary_version = 0
        self._discard_unsealed_queries(job)

    def _discard_unsealed_queries(self, job: Job) -> None:
        """A seal must find its residents on the nodes and in the stores of its opening."""
        if job.query and job.query.seal:
            del job.queries[1:]
        else:
            self.jobs.discard_queries(job)


def _count_members(job: Job, rows: Iterable[int]) -> int:
    """Count those of rows whom an unsealed or later query of job may include."""
    if job.unsealed_queries:
        members, bitmap = job.unsealed_queries[0].eligible, BitMap(rows)
    else:
        members, bitmap = job.population.members, BitMap(rows) - job.refused
    indices = np.asarray(bitmap.to_array(), np.intp)
    return int(np.count_nonzero(members[indices[indices < len(members)]]))
