"""Checks that each node answers all of a job's sealed queries from the same diaries."""

from collections import Counter

from choiceledger.ledger import entries
from tests.deterministic.scheduler import require


class VersionChecker:
    """A version is the counter of the latest import that changed a diary."""

    def __init__(self, counts: Counter[str]) -> None:
        self._counts = counts
        # By node name, then by import counter in ascending order.
        self._versions: dict[str, dict[int, int]] = {}
        # By job identifier, then by node name.
        self._job_versions: dict[str, dict[str, int]] = {}

    def record_statement(self, node_name: str, statement: entries.NodeStatement) -> None:
        versions = self._versions.setdefault(node_name, {0: 0})
        match statement:
            case entries.DiariesImported(counter, _, keeps_diaries) if counter not in versions:
                versions[counter] = self._get_latest(node_name) if keeps_diaries else counter
            case entries.DiaryVersionLost(counter):
                self._counts["lost_versions"] += 1
                for job_versions in self._job_versions.values():
                    if job_versions.get(node_name) == versions.get(counter):
                        job_versions[node_name] = self._get_latest(node_name)
            case entries.MoveAccepted():
                self._counts["moves"] += 1
                for job_versions in self._job_versions.values():
                    job_versions.pop(node_name, None)

    def record_unpaid_opening(self, job_id: str) -> None:
        self._job_versions[job_id] = {name: self._get_latest(name) for name in self._versions}

    def check_answer(self, job_id: str, node_name: str, import_counter: int) -> None:
        version = self._versions[node_name].get(import_counter, import_counter)
        expected = self._job_versions[job_id].setdefault(node_name, version)
        require(version == expected, f"P2: {node_name} read {version=}, not {expected}")
        self._counts["answers_from_earlier_versions"] += version != self._get_latest(node_name)

    def _get_latest(self, node_name: str) -> int:
        return next(reversed(self._versions[node_name].values()))
