"""Derives the candidates that a query does not list.

A Hessian of 40 parameters has 14 iterations. Its query lists the first, which has the centre and a
probe along each axis. Each other probe is a sum of those steps (journal/joint-hessian-release.md).
"""

import msgspec
import numpy as np

from choiceledger.estimation.measurement.statistics import (
    FitStatistic,
    decode_statistic,
    encode_statistic,
)
from choiceledger.queries.radial_code import FloatArray
from choiceledger.queries.records import QueryPlan


def derive_candidates(plan: QueryPlan, statistic: FitStatistic | None = None) -> FloatArray:
    """Return the incumbent and the other 63 candidates of each iteration of plan."""
    statistic, listed = statistic or decode_statistic(plan.statistic), plan.get_candidates()
    if not (probes := statistic.probes) or probes.kind != "second_differences":
        return listed.astype(np.float64)
    start, coordinates = probes.centre_index, statistic.coordinates
    points = coordinates.convert_from_probes(listed[start : start + 1 + probes.size])
    offsets = probes.stencil.offsets[len(listed) - start - 1 :] @ (points[1:] - points[0])
    derived = coordinates.convert_to_probes(points[0] + offsets).astype(np.float32)
    if columns := list(probes.listed_columns):
        derived[:, columns] = np.frombuffer(probes.listed_values, "<f4").reshape(-1, len(columns))
    return np.vstack([listed, derived], dtype=np.float64)


def replace_candidates(
    plan: QueryPlan, candidates: FloatArray, statistic: FitStatistic | None = None
) -> QueryPlan:
    """Return plan with other values for the result of `derive_candidates`, and with statistic.

    They may have other parameters. Those that a node cannot derive are listed in the statistic.
    """
    statistic = statistic or decode_statistic(plan.statistic)
    listed, others = np.split(candidates.astype("<f4"), [len(plan.get_candidates())])
    plan = msgspec.structs.replace(
        plan, candidates=listed.tobytes(), parameter_count=listed.shape[1]
    )
    if statistic.probes and len(others):
        probes = msgspec.structs.replace(statistic.probes, listed_columns=(), listed_values=b"")
        derived = derive_candidates(plan, msgspec.structs.replace(statistic, probes=probes))
        columns = np.flatnonzero((derived[len(listed) :] != others).any(axis=0))
        probes = msgspec.structs.replace(
            probes,
            listed_columns=tuple(columns.tolist()),
            listed_values=others[:, columns].tobytes(),
        )
        statistic = msgspec.structs.replace(statistic, probes=probes)
    return msgspec.structs.replace(plan, statistic=encode_statistic(statistic))
