"""Compares the tasks of formats 1 to 4, whose releases wrote out different default values."""

from typing import Any

from choiceledger.queries.records import InlineTask

_DEFAULTS = {"proposer": "surrogate", "cohort_size": 0, "job_id": "", "shortfall": [0.0, 0.0]}


def normalize_task(task: InlineTask) -> dict[str, Any]:
    """Return a value that is equal for two submissions of one request."""
    fields = _omit_defaults(task)
    if task.get("type") in ("predict", "elasticities"):  # The operator added column_ranges.
        fields.pop("column_ranges", None)
    if isinstance(fits := fields.get("fits"), list):
        fields["fits"] = [_omit_defaults(x) if isinstance(x, dict) else x for x in fits]
    return fields


def omit_later_fields(request: dict[str, Any]) -> dict[str, Any]:
    """Drop the unset fields of a task's request that stored request hashes do not cover."""
    later_name = "between" if request["kind"] == "tabulate" else "filter"
    return {name: x for name, x in request.items() if name != later_name or x is not None}


def _omit_defaults(fields: dict[str, Any]) -> dict[str, Any]:
    return {
        name: value
        for name, value in fields.items()
        if value is not False and value not in (_DEFAULTS.get(name), [], {}, b"")
    }
