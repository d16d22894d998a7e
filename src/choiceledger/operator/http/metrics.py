"""Prometheus metrics. None is derived from a diary or concerns one resident."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass

import prometheus_client
from aiohttp import web
from prometheus_client.core import GaugeMetricFamily, Metric

from choiceledger.api.health import HealthState, OperatorState
from choiceledger.api.status import JobReport, NodeReport, NodeState, OperatorReport
from choiceledger.consensus.forced_recovery import TERMS_PER_RECOVERY
from choiceledger.consensus.replica import ReplicaRole


@dataclass
class _FixedCollector(prometheus_client.registry.Collector):
    families: Iterable[Metric]

    def collect(self) -> Iterable[Metric]:
        return self.families


def collect_operator_metrics(report: OperatorReport) -> Iterator[Metric]:
    health = report.health
    assert health is not None, "only an earlier release omits the health"
    is_ready = report.operator_states[report.name] is OperatorState.READY
    is_stoppable = report.name in health.stoppable_operators
    for name, documentation, value in (
        ("ready", "Whether this operator has recovered and applied the log.", is_ready),
        ("safe_to_stop", "Whether the other ready operators are a majority.", is_stoppable),
        ("has_leader", "Whether this operator knows a leader.", report.leader_name is not None),
        ("term", "The Raft term, modulo 10^9.", report.term % TERMS_PER_RECOVERY),
        ("commit_index", "The last log index known to be committed.", report.commit_index),
        ("applied_index", "The last log index applied.", report.applied_index),
        ("relays", "Relays connected to the leader.", report.relay_count),
        ("registered_nodes", "Data nodes on the ledger.", report.registered_node_count),
        ("ready_nodes", "Data nodes that can answer a query.", report.ready_node_count),
        ("slow_nodes", "Ready data nodes that delay queries.", report.slow_node_count),
        ("quarantined", "Quarantined nodes, relays and operators.", report.quarantined_count),
        ("enrolled_residents", "Residents on the ledger.", report.resident_count),
        ("ready_residents", "Residents of ready data nodes.", report.ready_resident_count),
        (
            "certificate_expiry_timestamp_seconds",
            "When this operator's certificate expires.",
            report.certificate_expires_at_ms / 1000,
        ),
    ):
        yield GaugeMetricFamily(f"choiceledger_{name}", documentation, value)
    roles = {role.value: role is report.role for role in ReplicaRole}
    yield _create_family("role", "1 for this operator's role.", "role", roles)
    peers = {
        name: name in report.reachable_operators for name in report.members if name != report.name
    }
    yield _create_family("peer_reachable", "Whether a peer is reachable.", "operator", peers)
    yield _create_family("jobs", "Jobs by state.", "state", report.count_jobs())
    states = {state.value: state is health.state for state in HealthState}
    yield _create_family("health", "1 for the consortium's health.", "state", states)
    problems = {problem.code: 1 for problem in health.problems}
    yield _create_family("problem", "1 for each present problem.", "code", problems)


def collect_job_metrics(jobs: Iterable[JobReport]) -> list[Metric]:
    information = GaugeMetricFamily(
        "choiceledger_job_info",
        "A job's description.",
        labels=["job_id", "name", "researcher", "state"],
    )
    steps, update_times = {}, {}
    for job in jobs:
        state = "stalled" if job.is_stalled else job.state
        information.add_metric([job.job_id, job.name, job.researcher, state], 1)
        steps[job.job_id], update_times[job.job_id] = job.step, job.updated_at_ms / 1000
    return [
        information,
        _create_family("job_step", "Committed steps.", "job_id", steps),
        _create_family(
            "job_update_timestamp_seconds",
            "The time of the job's submission, latest step or end.",
            "job_id",
            update_times,
        ),
    ]


def collect_node_metrics(nodes: Sequence[NodeReport]) -> Iterator[Metric]:
    """A healthy node has no series, so that thousands of nodes do not cost thousands of series."""
    for state in NodeState:
        values = {node.name: 1 for node in nodes if node.state == state}
        yield _create_family(f"node_{state}", f"1 for each {state} data node.", "node", values)
    yield _create_family(
        "node_last_heard_timestamp_seconds",
        "When such a data node was last heard.",
        "node",
        {node.name: node.last_heard_ms / 1000 for node in nodes if node.last_heard_ms},
    )


def create_response(families: Iterable[Metric]) -> web.Response:
    return web.Response(
        body=prometheus_client.generate_latest(_FixedCollector(families)),
        headers={"Content-Type": "text/plain; version=0.0.4; charset=utf-8"},
    )


def _create_family(
    name: str, documentation: str, label: str, values: Mapping[str, float]
) -> Metric:
    family = GaugeMetricFamily(f"choiceledger_{name}", documentation, labels=[label])
    for label_value, value in values.items():
        family.add_metric([label_value], value)
    return family
