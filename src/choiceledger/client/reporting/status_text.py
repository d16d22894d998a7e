"""The consortium's status as terminal text."""

from collections.abc import Iterable

from choiceledger.api.governance import InstitutionUsage
from choiceledger.api.status import JobReport, NodeReport
from choiceledger.api.times import format_time
from choiceledger.client.reporting.formatting import format_table
from choiceledger.client.status import ConsortiumStatus, OperatorProbe
from choiceledger.ledger.faults import FaultSummary

_MAX_NAME_LENGTH = 32
_MAX_NODE_ROW_COUNT = 100


def format_status(status: ConsortiumStatus) -> str:
    health = status.health
    lines = [f"Health:  {health.state}"]
    for problem in health.problems:
        lines += [f"  Cause:   {problem.cause}", f"  Action:  {problem.action}"]
    if status.leader is None:
        lines += [
            "Leader:  none; nothing can be committed",
            f"Nodes:   {status.registered_node_count} registered; a leader tracks who is online",
        ]
    else:
        lines += [
            f"Leader:  {status.leader}",
            f"Nodes:   {status.ready_node_count} of {status.registered_node_count} online through "
            f"{status.relay_count} relays; {status.resident_count} residents enrolled",
        ]
    counts = [f"{count} {state}" for state, count in status.job_counts.items() if count]
    stoppable = ", ".join(health.stoppable_operators)
    lines += [
        f"Jobs:    {', '.join(counts) or 'none'}",
        f"Safe to stop: {f'any one of {stoppable}' if stoppable else 'no operator'}",
    ]
    nodes, jobs = status.nodes or [], status.jobs or []
    for header, rows in (
        (
            ["OPERATOR", "ADDRESS", "STATE", "ROLE", "TERM", "COMMITTED", "APPLIED", "DETAIL"],
            list(map(_format_operator, status.operators)),
        ),
        (
            ["JOB", "NAME", "RESEARCHER", "STATE", "STEP", "PROGRESS", "LAST STEP", "REASON"],
            list(map(_format_job, jobs)),
        ),
        (
            ["FAULTY", "FAULTS", "LAST FAULT", "QUARANTINED UNTIL", "CAUSE"],
            list(map(_format_fault, status.faults or [])),
        ),
        (
            ["SUSPENDED NODE", "RESIDENTS"],
            [[node.name, str(node.resident_count)] for node in status.suspended_nodes or []],
        ),
        (
            ["NODE", "STATE", "RESIDENTS", "LAST HEARD"],
            list(map(_format_node, nodes[:_MAX_NODE_ROW_COUNT])),
        ),
    ):
        if rows:
            lines += ["", format_table([header, *rows], len(header))]
    if len(nodes) > _MAX_NODE_ROW_COUNT:
        lines.append(f"and {len(nodes) - _MAX_NODE_ROW_COUNT} more, which --json lists")
    if status.institutions:
        lines += ["", format_institutions(status.institutions)]
    return "\n".join(lines)


def format_institutions(institutions: Iterable[InstitutionUsage]) -> str:
    rows = [["INSTITUTION", "JOBS", "EPSILON SPENT", "QUOTA", "USED", "RESERVED", "EPSILON LEFT"]]
    for each in institutions:
        quota = ["none", "", "", ""]
        if each.rho_quota is not None:
            amounts = each.rho_spent, each.rho_reserved
            shares = [f"{rho / each.rho_quota:.0%}" if each.rho_quota else "" for rho in amounts]
            quota = [f"{each.epsilon_quota:g}", *shares, f"{each.epsilon_left:.3g}"]
        rows.append([each.name, str(each.job_count), f"{each.epsilon_spent:.3g}", *quota])
    return format_table(rows, 1)


def _format_operator(probe: OperatorProbe) -> list[str]:
    report = probe.report
    if report is None:
        return [probe.name, probe.address, probe.state, "", "", "", "", probe.error or ""]
    unreachable = sorted(report.members.keys() - {report.name, *report.reachable_operators})
    detail = report.recovery_detail
    if unreachable and not detail:
        detail = f"cannot reach {', '.join(unreachable)}"
    numbers = map(str, (report.term, report.commit_index, report.applied_index))
    return [probe.name, probe.address, probe.state, report.role, *numbers, detail]


def _format_job(job: JobReport) -> list[str]:
    name = job.name if len(job.name) <= _MAX_NAME_LENGTH else f"{job.name[:_MAX_NAME_LENGTH]}..."
    return [
        job.job_id,
        name and repr(name),  # repr escapes the control characters in a researcher's text.
        job.researcher,
        "stalled" if job.is_stalled else job.state,
        str(job.step),
        "" if job.progress is None else f"{job.progress:.0%}",
        format_time(job.updated_at_ms) if job.step else "",
        job.reason,
    ]


def _format_fault(fault: FaultSummary) -> list[str]:
    end = "" if fault.quarantine_end_ms is None else format_time(fault.quarantine_end_ms)
    return [fault.name, str(fault.fault_count), format_time(fault.time_ms), end, fault.cause]


def _format_node(node: NodeReport) -> list[str]:
    return [node.name, node.state, str(node.resident_count), format_time(node.last_heard_ms)]
