"""Reads and checks the model and the diaries of a pooled fit, as a consortium would."""

import collections
import dataclasses
import functools
import os
from collections.abc import Callable, Sequence
from concurrent.futures import Executor, ThreadPoolExecutor
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from choiceledger.base.names import compute_name_key
from choiceledger.dictionary.constraints import apply_constraints
from choiceledger.dictionary.errors import suggest_name
from choiceledger.dictionary.files import read_dictionary
from choiceledger.dictionary.models import resolve_model
from choiceledger.dictionary.naming import compute_column_key
from choiceledger.dictionary.records import Dictionary
from choiceledger.dictionary.violations import describe_violations
from choiceledger.importer.errors import InputError
from choiceledger.importer.readers.values import ColumnEncoder
from choiceledger.importer.settings import ImportSettings, read_settings
from choiceledger.importer.tables import DiaryTable, profile_file, read_table
from choiceledger.importer.validation.drafting import draft_dictionary, explain_draft
from choiceledger.importer.validation.plausibility import check_plausibility
from choiceledger.model.data.diaries import Diaries
from choiceledger.model.specification import Model, parse_model


@dataclasses.dataclass(frozen=True)
class PooledInputs:
    """dropped_counts holds, by cause, the trips of the files that diaries leaves out."""

    models: list[Model]
    diaries: Diaries
    dropped_counts: dict[str, int]


def read_pooled_inputs(
    model_texts: str | Sequence[str],
    diary_paths: Sequence[Path],
    mapping_path: Path | None = None,
    dictionary_path: Path | None = None,
    thread_count: int | None = None,
    report_progress: Callable[[int, int], None] = lambda done_count, file_count: None,
) -> PooledInputs:
    """Without dictionary_path, a dictionary is drafted from what most of the files agree on."""
    dictionary = read_dictionary(dictionary_path) if dictionary_path else None
    texts = [model_texts] if isinstance(model_texts, str) else model_texts
    models, column_names = _resolve_models(texts, dictionary)
    settings = dataclasses.replace(
        read_settings(mapping_path, dictionary),
        checked_keys=frozenset(map(compute_name_key, column_names)),
    )
    with ThreadPoolExecutor(thread_count or os.cpu_count()) as pool:
        tables = []
        for table in pool.map(lambda path: read_table(settings, [path]), diary_paths):
            check_plausibility(table.profiles[0])
            _require_columns(table, column_names)
            tables.append(table)
            report_progress(len(tables), len(diary_paths))
        if dictionary is None:
            _require_values(tables, column_names)
            profiles = [table.profiles[0] for table in tables]
            dictionary = draft_dictionary(profiles, settings.mapping.modes)
            with explain_draft():
                list(pool.map(functools.partial(_check_table, settings, dictionary), tables))
                models, column_names = _resolve_models(texts, dictionary)
            for table in tables:
                _require_columns(table, column_names)
        dropped_counts = collections.Counter[str]()
        for table in tables:
            dropped_counts.update(table.skipped_counts)
        tables = _merge_shared_residents(settings, tables)
        if overridden_count := sum(table.overridden_trip_count for table in tables):
            dropped_counts["corrected by a later file"] = overridden_count
        diaries = _join_tables(tables, column_names, dictionary, pool)
        return PooledInputs(models, diaries, dropped_counts)


def _resolve_models(
    texts: Sequence[str], dictionary: Dictionary | None
) -> tuple[list[Model], list[str]]:
    """Also return the columns that any of the models reads."""
    models = [parse_model(resolve_model(text, dictionary)) for text in texts]
    return models, [*dict.fromkeys(name for model in models for name in model.column_names)]


def _require_columns(table: DiaryTable, column_names: Sequence[str]) -> None:
    [profile] = table.profiles
    for name in column_names:
        if table.diaries.trip_count and name not in table.diaries.columns:
            suggestion = suggest_name(name, profile.column_names)
            raise InputError(f"{profile.path} has no column {name!r}{suggestion}")


def _require_values(tables: Sequence[DiaryTable], column_names: Sequence[str]) -> None:
    """A draft cannot tell the type of a column that has no value."""
    profiles = [table.profiles[0] for table in tables if table.diaries.trip_count]
    if not profiles:
        raise InputError("the diary files hold no usable trip")
    for key in map(compute_column_key, column_names):
        if not any(profile.columns[key].kind for profile in profiles):
            raise InputError(f"column {profiles[0].columns[key].name} is empty in every diary file")


def _check_table(settings: ImportSettings, dictionary: Dictionary, table: DiaryTable) -> None:
    """Read a file that does not conform again, for an error that names the row."""
    if describe_violations(table.diaries, dictionary):
        settings = dataclasses.replace(settings, dictionary=dictionary)
        check_plausibility(profile_file(settings, table.profiles[0].path))


def _merge_shared_residents(settings: ImportSettings, tables: list[DiaryTable]) -> list[DiaryTable]:
    """Read the files that share a resident again as one table, so that no trip counts twice."""
    file_counts = collections.Counter(each for table in tables for each in table.resident_ids)
    merged, shared_paths = [], []
    for table in tables:
        if any(file_counts[resident_id] > 1 for resident_id in table.resident_ids):
            shared_paths.append(table.profiles[0].path)
        else:
            merged.append(table)
    merged.append(read_table(settings, shared_paths))
    return [table for table in merged if table.diaries.trip_count]


def _join_tables(
    tables: Sequence[DiaryTable],
    column_names: Sequence[str],
    dictionary: Dictionary,
    pool: Executor,
) -> Diaries:
    """Return the named columns of tables without common residents, under the dictionary."""
    if not tables:
        raise InputError("the diary files hold no usable trip")
    parts = [apply_constraints(table.diaries, dictionary.columns) for table in tables]
    encoders = {name: ColumnEncoder() for name in column_names}

    def join_column(name: str) -> NDArray[np.float64]:
        return np.concatenate(
            [
                encoders[name].recode_values(
                    part.columns[name],
                    "text" if name in part.labels else "number",
                    part.labels.get(name, ()),
                    f"{table.profiles[0].path}, column {name}",
                )
                for table, part in zip(tables, parts, strict=True)
            ]
        )

    columns = dict(zip(encoders, pool.map(join_column, encoders), strict=True))
    labels = {
        name: encoder.describe_column(name).labels
        for name, encoder in encoders.items()
        if encoder.kind == "text"
    }
    trip_counts = np.concatenate([np.diff(part.offsets) for part in parts])
    return Diaries(np.cumulative_sum(trip_counts, include_initial=True), columns, labels)
