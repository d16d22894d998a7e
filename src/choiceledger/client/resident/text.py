"""Operators' statements to a resident, as terminal text and as JSON documents."""

from collections.abc import Sequence
from typing import Any

import msgspec

from choiceledger.api.residents import Confirmation, ResidentRecord, Study
from choiceledger.api.times import format_time
from choiceledger.ledger.entries import Grant, Rule


def create_document(statement: Confirmation | ResidentRecord) -> dict[str, Any]:
    document: dict[str, Any] = msgspec.json.decode(msgspec.json.encode(statement))
    if isinstance(statement, ResidentRecord):
        document["refusals"] = msgspec.to_builtins(statement.refusals)
    return document


def format_statement(statement: Confirmation | ResidentRecord) -> str:
    """Names are quoted with repr, which escapes the control characters in other people's text."""
    if isinstance(statement, ResidentRecord):
        return "\n".join(_format_record(statement))
    subject = repr(statement.resident_id) if statement.is_enrolled else "a key that is not enrolled"
    if isinstance(statement.request, Grant):
        heading = f"Granted for {subject} at index {statement.commit_index}."
        return "\n".join([heading, *_format_rule(statement.request.rule)])
    return f"Revoked for {subject} at index {statement.commit_index}. No later query includes them."


def _format_record(record: ResidentRecord) -> list[str]:
    state = "revoked" if record.is_revoked else "expired" if record.is_expired else "in force"
    if record.revoked_at_ms is not None:
        state += f" on {format_time(record.revoked_at_ms)}"
    if record.is_erased:
        state += ", but the diary is erased, so no study includes it"
    omission = (
        f" (earlier jobs not covered: {count})" if (count := record.earlier_job_count) else ""
    )
    restored = f"  {record.restored_fraction:.1%} was charged by studies that a restore has lost"
    return [
        f"Resident {record.resident_id!r} on node {record.node}, at index {record.commit_index} "
        f"({format_time(record.time_ms)})",
        f"Consent:       {state} (rule version {record.version})",
        *_format_rule(record.rule),
        f"Spent:         epsilon {record.epsilon_spent:.4g} ({record.spent_fraction:.1%})",
        f"Left:          enough for one study of epsilon {record.epsilon_left:.4g}",
        f"Studies:       {len(record.studies)}, of which {len(record.refusals)} refused{omission}",
        *map(_format_study, record.studies),
        *[restored] * bool(record.restored_fraction),
        *(
            f"Change:        {format_time(change.time_ms)}  {change.action} "
            f"at index {change.commit_index}"
            for change in record.changes
        ),
        *(
            f"New link:      {format_time(each.time_ms)}  issued by {each.node} at index "
            f"{each.commit_index}{', while consent was withdrawn' * each.was_revoked}"
            for each in record.link_replacements
        ),
    ]


def _format_rule(rule: Rule) -> list[str]:
    expiry = "never" if rule.expires_at_ms is None else format_time(rule.expires_at_ms)
    increase = "no increase"
    if rule.yearly_epsilon:
        due = format_time(rule.next_increase_at_ms or 0)
        increase = (
            f"enough is added for one study of epsilon {rule.yearly_epsilon:g}, next on {due}"
        )
    return [
        f"Purposes:      {_format_names(rule.purposes)}",
        f"Institutions:  {_format_names(rule.institutions)}",
        f"Columns:       {_format_names(rule.columns)}",
        f"Expires:       {expiry}",
        f"Allowance:     epsilon {rule.epsilon_allowance:g}",
        f"Yearly:        {increase}",
    ]


def _format_study(study: Study) -> str:
    refusal = "" if study.refused_index is None else f", refused at index {study.refused_index}"
    if refusal and study.epsilon_needed is not None:
        refusal += f" (it needed epsilon {study.epsilon_needed:.4g})"
    reserved = f", {study.reserved_fraction:.1%} set aside" if study.reserved_fraction else ""
    absences = "".join(
        template.format(count)
        for count, template in (
            (study.offline_query_count, ", offline for {} of its queries"),
            (study.late_query_count, ", node late for {} of its search queries"),
            (study.unreachable_query_count, ", node unreachable for {} of its queries"),
        )
        if count
    )
    return (
        f"  {format_time(study.submitted_at_ms)}  {study.name or study.job_id!r} by "
        f"{study.institution or study.researcher!r} for {study.purpose!r}: "
        f"charged epsilon {study.epsilon_charged:.4g}{reserved}{refusal}{absences}"
    )


def _format_names(names: Sequence[str] | None) -> str:
    return "any" if names is None else ", ".join(map(repr, names)) or "none"
