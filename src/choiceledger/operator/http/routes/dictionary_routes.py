"""Reads and publishes the data dictionary, and checks tasks against it."""

import collections

import numpy as np

from choiceledger.api import dictionary as api
from choiceledger.dictionary.errors import DictionaryError
from choiceledger.dictionary.models import select_constraints
from choiceledger.dictionary.records import ColumnDefinition
from choiceledger.dictionary.tasks import Task, check_task_size
from choiceledger.dictionary.validation import MAX_DICTIONARY_BYTES, validate_dictionary
from choiceledger.ledger.entries import DictionaryPublished
from choiceledger.ledger.state import LedgerState
from choiceledger.operator.http.background import run_in_background
from choiceledger.operator.http.limits.admission import RequestClass
from choiceledger.operator.http.routes.request_routes import submit_request
from choiceledger.operator.http.routing import PUBLIC, Call, Route
from choiceledger.tasks.registry import TaskDescription, describe_task
from choiceledger.transport.identity import Role

CheckedTask = tuple[Task, TaskDescription, tuple[ColumnDefinition, ...]]


async def check_task(call: Call, task: Task) -> CheckedTask:
    """Return the task as a job records it, its description, and its columns' constraints."""
    state = call.service.state
    dictionary, narrowed_columns = state.dictionary, frozenset(state.narrowed_columns)
    # A consortium whose jobs predate dictionaries keeps working until it publishes one.
    if dictionary is None and not state.jobs.summaries:
        raise DictionaryError(
            "the consortium has no data dictionary; before the first job, its administrator must "
            "run `choiceledger dictionary draft` and `choiceledger dictionary publish`"
        )

    def run_checks() -> CheckedTask:
        check_task_size(task)
        resolved = (task).resolve(dictionary, narrowed_columns)
        description = describe_task(resolved)
        return resolved, description, select_constraints(description.column_names, dictionary)

    return await run_in_background(run_checks, call.caller.name)


async def get_dictionary(call: Call) -> api.DictionaryDocument:
    state = call.service.state
    return api.DictionaryDocument(state.dictionary_version, state.dictionary)


async def get_columns(call: Call) -> api.ColumnsDocument:
    state = call.service.state
    return api.ColumnsDocument(state.dictionary_version, state.dictionary, _compute_shares(state))


async def publish_dictionary(call: Call) -> api.DictionaryDocument:
    request = call.decode_body(api.Publication)
    await run_in_background(lambda: validate_dictionary(request.dictionary), call.caller.name)
    await submit_request(
        call, DictionaryPublished(request.replaces_version, request.dictionary, call.caller.name)
    )
    return await get_dictionary(call)


def _compute_shares(state: LedgerState) -> dict[str, float]:
    """Return shares of the residents of nodes with diaries, rounded down to whole percent.

    They follow from the column names that nodes advertise, and from no value of a diary.
    """
    nodes = state.registry.nodes
    resident_counts = np.bincount(state.consent["node_index"], minlength=len(nodes))
    schema_counts = collections.Counter[frozenset[str]]()
    for node, count in zip(nodes, resident_counts.tolist(), strict=True):
        if node.column_names and not node.is_revoked:
            schema_counts[node.column_names] += count
    column_counts = collections.Counter[str]()
    for schema, count in schema_counts.items():
        column_counts.update(dict.fromkeys(schema, count))
    total_count = max(1, schema_counts.total())
    return {name: 100 * count // total_count / 100 for name, count in sorted(column_counts.items())}


ROUTES = (
    Route("GET", api.DICTIONARY_PATH, get_dictionary, PUBLIC, RequestClass.PAGE),
    Route("GET", api.COLUMNS_PATH, get_columns, frozenset({Role.RESEARCHER}), RequestClass.BULK),
    Route(
        "POST",
        api.PUBLICATION_PATH,
        publish_dictionary,
        frozenset({Role.ADMINISTRATOR}),
        RequestClass.ADMINISTRATION,
        max_body_bytes=2 * MAX_DICTIONARY_BYTES,
    ),
)
